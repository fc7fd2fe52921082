//! What a row of the table can say.

use super::pointer::Pointer;
use cutline_guest::detour::Arguments;
use libc::c_long;

/// Makes a call for the program, and returns what the kernel would.
pub type Handler = unsafe fn(c_long, Arguments) -> isize;

/// One system call, or one command of a call that has many.
pub struct Row {
    pub name: &'static str,
    /// The row is for the numbers that equal `key` in the bits of `mask`.
    pub key: u32,
    pub mask: u32,
    pub action: Action,
    /// The arguments that our own code follows. The kernel checks the others.
    pub pointers: &'static [Pointer],
}

/// Rows to which one rule applies, for one reason.
pub struct Group {
    pub rule: Rule,
    /// For the support page. That of a refusal also goes on from "calls X, which".
    pub note: &'static str,
    pub rows: &'static [Row],
}

/// The promise that is made for a call.
#[derive(Clone, Copy)]
pub enum Rule {
    /// It leaves no state that a restore loses.
    Passes,
    /// Its arguments or its result are changed, so that the program does not notice a snapshot or a restore.
    Translated,
    /// What it sets is saved with a snapshot, and set again by a restore.
    Restored,
    /// What it changes in a file is undone by a rollback.
    Journalled,
    /// What it sets is lost in a restore, which changes no result.
    Hint,
    /// It fails with this error, as on a kernel that lacks it.
    Missing(i32),
    /// It is made, and the first snapshot that finds what it has left ends the job.
    RefusedIfHeld,
    /// It ends the job.
    Refused { scope: Scope, cure: &'static str, unless: Option<Exception> },
    /// Each of its commands has a row.
    ByCommand,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// A rank's children may make the call: it changes no file. Snapshots then wait for their end.
    Rank,
    Everywhere,
}

/// The arguments with which a refused call is harmless, and passes.
#[derive(Clone, Copy)]
pub struct Exception {
    /// Goes on from "unless".
    pub text: &'static str,
    pub applies: fn(c_long, &Arguments) -> bool,
}

/// Who makes a call that is neither missing nor refused.
#[derive(Clone, Copy)]
pub enum Action {
    Kernel,
    /// The file journal.
    Files,
    Run(Handler),
    /// The kernel, with the caller's own registers and stack.
    InPlace,
    /// It starts a thread or a process.
    Clone,
    ByCommand(&'static Commands),
}

/// The rows of a call that has many commands. The first that fits counts.
pub struct Commands {
    /// Which argument holds the command, counted from zero.
    pub argument: usize,
    pub groups: &'static [Group],
}

pub const UNKNOWN_REASON: &str = "cutline does not know";
pub const UNKNOWN_CURE: &str = "run the program without the feature that needs it, or have it added to cutline's table (docs/system-calls.md)";
/// For the last row of a call with commands, none of which could change a file.
pub(super) const UNKNOWN_IN_RANK: Rule = refused(Scope::Rank, UNKNOWN_CURE);

pub(super) const fn refused(scope: Scope, cure: &'static str) -> Rule {
    Rule::Refused { scope, cure, unless: None }
}

/// Writes groups, each as `RULE, ACTION, "note": [ROW, ...];`.
///
/// A row is a constant's name. It may go on with `= KEY` if the `libc` crate lacks that constant, then `& MASK`, then
/// its pointers in parentheses, and then `=> ACTION` if it differs from its group's.
macro_rules! groups {
    ($($rule:expr, $action:expr, $note:tt: [$(
        $name:ident $(= $key:literal $(& $mask:literal)?)? $(($($pointer:expr),+))? $(=> $own_action:expr)?
    ),+ $(,)?];)+) => {
        &[$(Group {
            rule: $rule,
            note: $note,
            rows: &[$(Row {
                name: stringify!($name),
                key: groups!(@first $($key,)? libc::$name as u32),
                mask: groups!(@first $($($mask,)?)? u32::MAX),
                action: groups!(@first $($own_action,)? $action),
                pointers: &[$($($pointer),+)?],
            }),+],
        }),+]
    };
    (@first $first:expr $(, $other:expr)?) => { $first };
}

pub(super) use groups;
