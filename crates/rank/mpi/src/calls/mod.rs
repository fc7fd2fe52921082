//! The MPI calls that we look in on. We do not implement any: each goes on to the real MPI.
//!
//! Every argument of these calls is an integer or a pointer, whatever the MPI, so each is passed on as a
//! plain word. C reaches a call by its `MPI_` name and the Fortran bindings by its `PMPI_` name.

/// An argument that we need not understand.
pub(crate) type Word = usize;

/// Exports a call under both its names. In the body, `$real()` makes the call that was asked for.
/// `REAL.get::<Real>()` is its function, for a body that changes an argument.
macro_rules! intercept {
    ($name:ident $arguments:tt |$real:ident| $body:expr) => {
        intercept!(@as stringify!($name), $arguments, $real, $body);
        intercept!(@as concat!("P", stringify!($name)), $arguments, $real, $body);
    };
    (@as $symbol:expr, ($($argument:ident)*), $real:ident, $body:expr) => {
        const _: () = {
            use $crate::symbols::Foreign;
            static REAL: Foreign = Foreign::named(concat!($symbol, "\0"));

            #[unsafe(export_name = $symbol)]
            unsafe extern "C" fn intercepted($($argument: $crate::calls::Word),*) -> i32 {
                type Real = unsafe extern "C" fn($($argument: $crate::calls::Word),*) -> i32;
                // SAFETY: the program's own call, with its own arguments.
                let $real = || unsafe { REAL.get::<Real>()($($argument),*) };
                $body
            }
        };
    };
}

/// Makes an MPI call of our own. Must be used inside `unsafe`.
macro_rules! call {
    ($name:ident($($argument:expr),*)) => {{
        static REAL: $crate::symbols::Foreign = $crate::symbols::Foreign::named(concat!(stringify!($name), "\0"));
        REAL.get::<unsafe extern "C" fn($(call!(@word $argument)),*) -> i32>()($($argument as $crate::calls::Word),*)
    }};
    (@word $argument:expr) => { $crate::calls::Word };
}

pub(crate) use {call, intercept};

mod blocking;
mod guarded;
