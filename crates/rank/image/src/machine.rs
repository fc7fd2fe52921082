//! Which machines can take over from which.
//!
//! Libraries ask the processor what it can do and remember the answer, so an image may use every feature of
//! the machine that saved it. Hiding features would change which routines run, and with them the last bits
//! of results. So nothing is hidden, and a rank only ever moves to a processor that has at least as much.
//!
//! It must be of the same maker too. Approximate instructions, such as `rcpps` and `rsqrtps`, give other last bits on
//! Intel's than on AMD's. Each maker counts as a feature that no other has. Nor does a maker promise the same bits from
//! one generation to the next, so those instructions are tried out as well.

use serde::{Deserialize, Serialize};
use std::arch::x86_64::__cpuid_count;
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Machine {
    /// Bit `i` stands for `FEATURES[i]`.
    features: u128,
    rounding: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("its processor lacks {}", Vec::from_iter(.0.iter().copied()).join(", "))]
pub struct Lacking(pub BTreeSet<&'static str>);

#[derive(Clone, Copy)]
enum Source {
    /// A leaf and subleaf of `cpuid`, and which of `eax`, `ebx`, `ecx` and `edx`.
    Cpuid(u32, u32, usize),
    /// The registers that the kernel has switched on.
    Enabled,
    /// 1 if `cpuid` gives this name.
    Maker(&'static str),
}

const BASIC: Source = Source::Cpuid(1, 0, 2);
const EBX_7: Source = Source::Cpuid(7, 0, 1);
const ECX_7: Source = Source::Cpuid(7, 0, 2);
const EDX_7: Source = Source::Cpuid(7, 0, 3);
const EAX_7_1: Source = Source::Cpuid(7, 1, 0);
const EXTENDED: Source = Source::Cpuid(0x8000_0001, 0, 2);

/// Instructions that compilers and numerical libraries use. Only ever append: positions are stored.
#[rustfmt::skip]
const FEATURES: &[(&str, Source, u32)] = &[
    ("sse3", BASIC, 0), ("pclmulqdq", BASIC, 1), ("ssse3", BASIC, 9), ("fma", BASIC, 12),
    ("cx16", BASIC, 13), ("sse4.1", BASIC, 19), ("sse4.2", BASIC, 20), ("movbe", BASIC, 22),
    ("popcnt", BASIC, 23), ("aes", BASIC, 25), ("xsave", BASIC, 27), ("avx", BASIC, 28),
    ("f16c", BASIC, 29), ("rdrand", BASIC, 30),
    ("bmi1", EBX_7, 3), ("avx2", EBX_7, 5), ("bmi2", EBX_7, 8), ("rtm", EBX_7, 11),
    ("avx512f", EBX_7, 16), ("avx512dq", EBX_7, 17), ("rdseed", EBX_7, 18), ("adx", EBX_7, 19),
    ("avx512ifma", EBX_7, 21), ("clflushopt", EBX_7, 23), ("clwb", EBX_7, 24), ("avx512pf", EBX_7, 26),
    ("avx512er", EBX_7, 27), ("avx512cd", EBX_7, 28), ("sha", EBX_7, 29), ("avx512bw", EBX_7, 30),
    ("avx512vl", EBX_7, 31),
    ("avx512vbmi", ECX_7, 1), ("waitpkg", ECX_7, 5), ("avx512vbmi2", ECX_7, 6), ("gfni", ECX_7, 8),
    ("vaes", ECX_7, 9), ("vpclmulqdq", ECX_7, 10), ("avx512vnni", ECX_7, 11), ("avx512bitalg", ECX_7, 12),
    ("avx512vpopcntdq", ECX_7, 14),
    ("avx512vp2intersect", EDX_7, 8), ("amx-bf16", EDX_7, 22), ("avx512fp16", EDX_7, 23),
    ("amx-int8", EDX_7, 25),
    ("sha512", EAX_7_1, 0), ("avx-vnni", EAX_7_1, 4), ("avx512bf16", EAX_7_1, 5), ("avx-ifma", EAX_7_1, 23),
    ("xsavec", Source::Cpuid(0xd, 1, 0), 1), ("rdtscp", Source::Cpuid(0x8000_0001, 0, 3), 27),
    ("lzcnt", EXTENDED, 5), ("sse4a", EXTENDED, 6), ("xop", EXTENDED, 11), ("fma4", EXTENDED, 16),
    ("avx registers", Source::Enabled, 2), ("avx512 registers", Source::Enabled, 7),
    ("amx registers", Source::Enabled, 18), ("apx registers", Source::Enabled, 19),
    ("Intel's rounding", Source::Maker("GenuineIntel"), 0), ("AMD's rounding", Source::Maker("AuthenticAMD"), 0),
    ("Hygon's rounding", Source::Maker("HygonGenuine"), 0), ("Centaur's rounding", Source::Maker("CentaurHauls"), 0),
    ("Zhaoxin's rounding", Source::Maker("  Shanghai  "), 0),
];

impl Machine {
    pub fn here() -> Self {
        let bit = |(index, &(_, source, bit)): (usize, &(&str, Source, u32))| {
            u128::from(source.read() >> bit & 1) << index
        };
        Self {
            features: FEATURES.iter().enumerate().map(bit).sum(),
            rounding: crate::rounding::fingerprint(),
        }
    }

    /// The features as bits. A machine can resume another's ranks if it has all of the other's bits.
    pub fn feature_words(&self) -> Vec<u32> {
        // Only an equal number has all the bits of a number and of its complement.
        (0..4)
            .map(|word| (self.features >> (32 * word)) as u32)
            .chain([self.rounding, !self.rounding])
            .collect()
    }

    pub fn can_resume(&self, saved_on: &Machine) -> Result<(), Lacking> {
        let missing = saved_on.features & !self.features;
        let name = |index: usize| FEATURES.get(index).map_or("a newer feature", |feature| feature.0);
        match missing {
            0 if self.rounding == saved_on.rounding => Ok(()),
            0 => Err(Lacking(["the same rounding of approximate instructions"].into())),
            _ => Err(Lacking((0..128).filter(|index| missing >> index & 1 == 1).map(name).collect())),
        }
    }
}

impl Source {
    fn read(self) -> u64 {
        match self {
            Self::Enabled => crate::threads::vectors::enabled_components(),
            Self::Maker(name) => {
                let answer = __cpuid_count(0, 0);
                ([answer.ebx, answer.edx, answer.ecx].map(u32::to_le_bytes).as_flattened() == name.as_bytes())
                    .into()
            }
            // Asked about a leaf beyond its last, a processor answers about another.
            Self::Cpuid(leaf, ..) if leaf > __cpuid_count(leaf & 0x8000_0000, 0).eax => 0,
            Self::Cpuid(leaf, subleaf, register) => {
                let answer = __cpuid_count(leaf, subleaf);
                [answer.eax, answer.ebx, answer.ecx, answer.edx][register].into()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(names: &[&str]) -> Machine {
        let position = |name: &&str| FEATURES.iter().position(|feature| feature.0 == *name).unwrap();
        Machine { features: names.iter().map(|name| 1 << position(name)).sum(), ..Machine::here() }
    }

    #[test]
    fn a_rank_moves_up_but_never_down() {
        let (old, new) = (with(&["avx2"]), with(&["avx2", "avx512f", "fma"]));
        assert_eq!(new.can_resume(&old), Ok(()));
        assert_eq!(old.can_resume(&new).unwrap_err().to_string(), "its processor lacks avx512f, fma");
    }

    #[test]
    fn a_rank_does_not_move_to_another_makers_processor_that_has_all_its_instructions() {
        let (here, cpuinfo) = (Machine::here(), std::fs::read_to_string("/proc/cpuinfo").unwrap());
        let is_foreign = |source: &Source| match source {
            Source::Maker(name) => !cpuinfo.contains(name.trim()),
            _ => true,
        };
        let names = FEATURES.iter().filter(|(_, source, _)| is_foreign(source)).map(|feature| feature.0);
        let lacking = with(&Vec::from_iter(names)).can_resume(&here).unwrap_err();
        assert!(lacking.0.len() == 1 && lacking.to_string().ends_with("'s rounding"), "{lacking}");
    }

    #[test]
    fn a_rank_does_not_move_to_a_generation_that_rounds_otherwise() {
        let here = Machine::here();
        for other in (0..32).map(|bit| Machine { rounding: here.rounding ^ 1 << bit, ..here.clone() }) {
            assert!(other.can_resume(&here).is_err() && here.can_resume(&other).is_err());
            // As the coordinator compares them.
            let mut words = here.feature_words().into_iter().zip(other.feature_words());
            assert!(words.any(|(needed, offered)| needed & !offered != 0));
        }
    }

    #[test]
    fn features_agree_with_the_standard_library() {
        let has = |names: &[&str]| Machine::here().can_resume(&with(names)).is_ok();
        assert_eq!(has(&["avx2", "avx registers"]), is_x86_feature_detected!("avx2"));
        assert_eq!(has(&["avx512vl", "avx512 registers"]), is_x86_feature_detected!("avx512vl"));
        assert_eq!(has(&["sse4a"]), is_x86_feature_detected!("sse4a"));
    }
}
