//! Measures how this processor rounds the instructions whose results no manual fixes.

use std::arch::asm;
use std::arch::x86_64::{_mm_cvtss_f32, _mm_rcp_ps, _mm_rsqrt_ps, _mm_set1_ps};
use std::hint::black_box;

/// The tables behind the estimates are indexed by fewer of the mantissa's leading bits than this.
const MANTISSA_BITS: u32 = 14;
const X87_SAMPLES: u32 = 128;

/// A digest of their results. Those of AVX-512 are left out: they are defined bit for bit, and a rank may move to a
/// processor that has them from one that has not.
pub(crate) fn fingerprint() -> u32 {
    // The roots of [1, 2) and of [2, 4) come from different tables.
    let inputs =
        (0..2 << MANTISSA_BITS).map(|step| f32::from_bits(1f32.to_bits() + (step << (23 - MANTISSA_BITS))));
    // SAFETY: every x86-64 has these, and they neither heed nor change the state of rounding.
    let estimates = inputs.map(|input| unsafe {
        let input = black_box(_mm_set1_ps(input));
        let [reciprocal, root] =
            [_mm_rcp_ps(input), _mm_rsqrt_ps(input)].map(|it| _mm_cvtss_f32(it).to_bits());
        u64::from(reciprocal) << 32 | u64::from(root)
    });
    let functions = (1..=X87_SAMPLES).flat_map(x87_functions);
    let mix = |digest: u64, word: u64| (digest ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let digest = estimates.chain(functions).fold(0, mix);
    (digest ^ digest >> 32) as u32
}

/// The mantissas of the x87's transcendental functions, at a point between 0 and 0.3, where all are defined.
fn x87_functions(sample: u32) -> [u64; 7] {
    let (mut results, mut state) = ([[0u64; 2]; 7], [0u8; 108]);
    let fraction = [sample, 3 * X87_SAMPLES + 61];
    // SAFETY: the unit is left as it was found, and each store has 10 of its 16 bytes.
    unsafe {
        asm!(
            "fnsave [{state}]",
            "fild dword ptr [{fraction}]", "fidiv dword ptr [{fraction} + 4]",
            "fld st(0)", "fsin", "fstp tbyte ptr [{results}]",
            "fld st(0)", "fcos", "fstp tbyte ptr [{results} + 16]",
            "fld st(0)", "fptan", "fstp st(0)", "fstp tbyte ptr [{results} + 32]",
            "fld st(0)", "fld1", "fpatan", "fstp tbyte ptr [{results} + 48]",
            "fld st(0)", "f2xm1", "fstp tbyte ptr [{results} + 64]",
            "fld1", "fld st(1)", "fyl2x", "fstp tbyte ptr [{results} + 80]",
            "fld1", "fld st(1)", "fyl2xp1", "fstp tbyte ptr [{results} + 96]",
            "frstor [{state}]",
            state = in(reg) state.as_mut_ptr(),
            fraction = in(reg) fraction.as_ptr(),
            results = in(reg) results.as_mut_ptr(),
            options(nostack),
        );
    }
    results.map(|[mantissa, _]| mantissa)
}

#[test]
fn the_fingerprint_does_not_depend_on_how_the_program_has_asked_to_round() {
    unsafe extern "C" {
        safe fn fesetround(mode: i32) -> i32;
        safe fn fegetround() -> i32;
    }
    const UPWARD: i32 = 0x800;
    let usual = fingerprint();
    fesetround(UPWARD);
    let (upward, mode) = (fingerprint(), fegetround());
    fesetround(0);
    assert_eq!((upward, mode), (usual, UPWARD));
    let sine = x87_functions(X87_SAMPLES)[0] as f64 / 2f64.powi(65);
    assert!((sine - (128f64 / 445.).sin()).abs() < 1e-15, "{sine}");
}
