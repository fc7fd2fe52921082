//! Thread-local variables that a signal handler may use.
//!
//! `thread_local!` in a shared library goes through `__tls_get_addr`, which may call malloc. These follow
//! the initial-exec model, which stable Rust cannot ask for: their address costs one addition.

/// Defines a function that returns this thread's instance of a type, under a symbol unique in the library.
///
/// Writing `unsafe` vouches that all zeros are a valid value, which is how each thread starts, and that
/// no reference outlives its thread.
#[macro_export]
macro_rules! per_thread {
    (unsafe $visibility:vis fn $name:ident() -> &$type:ty = $symbol:literal) => {
        ::std::arch::global_asm!(
            ".pushsection .tbss,\"awT\",@nobits",
            concat!(".globl ", $symbol),
            concat!(".hidden ", $symbol),
            concat!(".type ", $symbol, ", @object"),
            ".balign {align}",
            concat!($symbol, ": .zero {size}"),
            ".popsection",
            align = const align_of::<$type>(),
            size = const size_of::<$type>(),
        );

        #[inline]
        $visibility fn $name() -> &'static $type {
            let value: *const $type;
            // SAFETY: this is the psABI's sequence for the address of an initial-exec variable, and the
            // macro's user vouches for the value.
            unsafe {
                ::std::arch::asm!(
                    "mov {0}, qword ptr fs:[0]",
                    concat!("add {0}, qword ptr [rip + ", $symbol, "@GOTTPOFF]"),
                    out(reg) value,
                    options(nostack, readonly, pure),
                );
                &*value
            }
        }
    };
}
