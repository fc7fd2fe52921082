//! The MPI calls that we look in on. We do not implement any: each goes on to the real MPI.
//!
//! Every argument of these calls is an integer or a pointer, whatever the MPI, so each is passed on as a
//! plain word. C reaches a call by its `MPI_` name and the Fortran bindings by its `PMPI_` name.

/// An argument that we need not understand.
pub(crate) type Word = usize;

/// Exports a call under both its names. In the body, `$real()` makes the call that was asked for, and `$with(...)`
/// makes it with other arguments.
///
/// With a list in brackets, the call's form with large counts is exported too. The list has each argument that is
/// wider there, and the method of [`large_counts::Narrowed`] that fits it to the older form. `count_of` reads a count
/// of either form.
macro_rules! intercept {
    ($name:ident $arguments:tt $([$($wide:tt)*])? |$real:ident| $body:expr) => {
        intercept!($name $arguments $([$($wide)*])? |$real, with| $body);
    };
    ($name:ident $arguments:tt |$real:ident, $with:ident| $body:expr) => {
        intercept!(@as stringify!($name), $arguments, [], $real, $with, $body);
        intercept!(@as concat!("P", stringify!($name)), $arguments, [], $real, $with, $body);
    };
    ($name:ident $arguments:tt [$($wide:tt)*] |$real:ident, $with:ident| $body:expr) => {
        intercept!($name $arguments |$real, $with| $body);
        intercept!(@as concat!(stringify!($name), "_c"), $arguments, [stringify!($name), $($wide)*], $real, $with, $body);
        intercept!(@as concat!("P", stringify!($name), "_c"), $arguments, [concat!("P", stringify!($name)), $($wide)*], $real, $with, $body);
    };
    (@as $symbol:expr, $arguments:tt, [$($older:expr, $($wide:ident: $how:ident $(($of:ident))?),*)?], $real:ident, $with:ident, $body:expr) => {
        intercept!(@export $symbol, $arguments, $real, $with, $body, {
            $(
                static IS_THERE: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
                if !*IS_THERE.get_or_init(|| REAL.exists()) {
                    static OLDER: Foreign = Foreign::named(concat!($older, "\0"));
                    let mut narrowed = $crate::calls::large_counts::Narrowed::default();
                    $(let $wide = narrowed.$how($wide $(, $of)?);)*
                    return narrowed.error().unwrap_or_else(|| intercept!(@call OLDER $arguments));
                }
            )?
            intercept!(@call REAL $arguments)
        });
    };
    (@call $function:ident ($($argument:ident)*)) => { $function.get::<Real>()($($argument),*) };
    (@export $symbol:expr, ($($argument:ident)*), $real:ident, $with:ident, $body:expr, $call:block) => {
        const _: () = {
            use $crate::calls::Word;
            use $crate::symbols::Foreign;
            static REAL: Foreign = Foreign::named(concat!($symbol, "\0"));

            #[allow(dead_code, reason = "few bodies read a count")]
            fn count_of(count: Word) -> i64 {
                if $symbol.ends_with("_c") { count as i64 } else { (count as i32).into() }
            }

            #[unsafe(export_name = $symbol)]
            unsafe extern "C" fn intercepted($($argument: Word),*) -> i32 {
                type Real = unsafe extern "C" fn($($argument: Word),*) -> i32;
                // SAFETY: the program's own call, with its own arguments or with ones that mean the same.
                let $with = |$($argument: Word),*| unsafe { $call };
                let $real = || $with($($argument),*);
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
pub(crate) mod large_counts;
