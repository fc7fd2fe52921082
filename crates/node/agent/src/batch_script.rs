//! Gives scripts and their commands the batch script's variables of Slurm, where cutline has made the step itself.
//!
//! Beside `srun` they would be no part of a step. A job that they submit would inherit its one task to a node.

use std::ffi::{OsStr, OsString};
use std::process::Command;

const SLURM: &str = "SLURM_";
/// Put before the name of each of the script's variables.
const KEPT: &str = "CUTLINE_SCRIPT_";

/// For the `srun` that makes the step.
pub fn keep_variables(srun: &mut Command) {
    withhold(srun);
    let slurms = std::env::vars_os().filter(|(name, _)| begins_with(name, SLURM));
    srun.envs(slurms.map(|(name, value)| (kept(&name), value)));
}

/// They are for the node alone.
pub(crate) fn withhold(command: &mut Command) {
    let names = std::env::vars_os().map(|(name, _)| name);
    names.filter(|name| begins_with(name, KEPT)).for_each(|name| _ = command.env_remove(name));
}

/// Of the variables that `command` is to get, by their `names`, puts back those that the step has set.
pub(crate) fn leave_step(command: &mut Command, names: impl Iterator<Item = OsString>) {
    if std::env::var_os(kept("SLURM_JOB_ID".as_ref())).is_none() {
        return;
    }
    for name in names.filter(|name| begins_with(name, SLURM) && std::env::var_os(name).is_some()) {
        command.env_remove(&name).envs(std::env::var_os(kept(&name)).map(|value| (name, value)));
    }
}

fn kept(name: &OsStr) -> OsString {
    [KEPT.as_ref(), name].into_iter().collect()
}

fn begins_with(name: &OsStr, start: &str) -> bool {
    name.as_encoded_bytes().starts_with(start.as_bytes())
}
