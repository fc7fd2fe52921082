//! Refuses the sanitizers with which a job could not come to its end.

use crate::Flaw;
use crate::libraries::defines;
use goblin::elf::Elf;

/// The compiler links a sanitizer's runtime into the program, or names its library there.
pub(crate) fn check(elf: &Elf, bytes: &[u8], options: SanitizerOptions) -> Result<(), Flaw> {
    let needs = |name: &str| {
        let stems = [format!("lib{name}.so"), format!("libclang_rt.{name}")];
        elf.libraries.iter().any(|library| stems.iter().any(|stem| library.starts_with(stem)))
    };
    let has = |name: &str| needs(name) || defines(elf, &format!("__{name}_init"));
    if has("tsan") {
        return Err(Flaw::ThreadSanitizer);
    }
    let (variable, given) = match () {
        () if has("asan") => ("ASAN_OPTIONS", [options.address, options.leak].join(":")),
        () if has("lsan") => ("LSAN_OPTIONS", options.leak.into()),
        () => return Ok(()),
    };
    // A program may bring defaults of its own, as a string.
    let is_off =
        |name: &str| match given.rsplit([':', ',', ' ', '\t', '\n']).find_map(|it| it.strip_prefix(name)) {
            Some(value) => ["0", "no", "false"].contains(&value.trim_matches(['"', '\''])),
            None => memchr::memmem::find(bytes, format!("{name}0").as_bytes()).is_some(),
        };
    let checks_leaks = !is_off("detect_leaks=") && !is_off("leak_check_at_exit=");
    if needs("asan") && !is_off("verify_asan_link_order=") {
        return Err(Flaw::SanitizerFirst);
    }
    if checks_leaks { Err(Flaw::LeakCheck(variable)) } else { Ok(()) }
}

/// A rank's `ASAN_OPTIONS` and `LSAN_OPTIONS`.
#[derive(Clone, Copy, Default)]
pub struct SanitizerOptions<'a> {
    pub address: &'a str,
    pub leak: &'a str,
}

impl SanitizerOptions<'_> {
    pub(crate) const SUITABLE: Self = Self { address: "verify_asan_link_order=0", leak: "detect_leaks=0" };
}
