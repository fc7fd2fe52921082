//! What Slurm itself says of this job. Its variables cannot be trusted: `sbatch` and `salloc` pass on those of whoever
//! submits, and Slurm overwrites only the ones that apply to the new job.

use super::allocation::variable;
use super::asking::{answer, ask};
use crate::arguments::Run;
use std::collections::HashSet;
use std::ffi::OsString;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

/// `scontrol` waits for ever for a `slurmstepd` that hangs.
const LOCAL_PATIENCE: Duration = Duration::from_secs(10);
/// The starts of the names of the variables that only a task of a step has.
const OF_A_STEP: [&str; 3] = ["SLURM_STEP_", "SLURM_STEPID", "SLURM_SRUN_COMM_"];

/// What the corrected variables were before.
static INHERITED: Mutex<Vec<(String, OsString)>> = Mutex::new(Vec::new());

pub(crate) fn uncorrected_variables() -> Vec<(String, OsString)> {
    INHERITED.lock().unwrap().clone()
}

/// Makes the variables that cutline goes by describe this job. One stays as it is unless Slurm contradicts it.
///
/// # Safety
/// The process must have only one thread.
pub(crate) unsafe fn correct_variables(run: &Run) {
    let Some(job) = variable("SLURM_JOB_ID") else { return };
    let correct = |name: &str, value: Option<&str>| {
        INHERITED.lock().unwrap().extend(std::env::var_os(name).map(|old| (name.into(), old)));
        match value {
            // SAFETY: there is one thread.
            Some(value) => unsafe { std::env::set_var(name, value) },
            // SAFETY: likewise.
            None => unsafe { std::env::remove_var(name) },
        }
    };
    if variable("SLURM_STEP_NODELIST").is_some() && is_step_inherited(&job) {
        // This job has asked for no number of tasks.
        let slots = variable("SLURM_TASKS_PER_NODE").and_then(|it| super::allocation::sum_of_counts(&it));
        let tasks = variable("SLURM_NTASKS").filter(|it| slots.is_some_and(|slots| slots.to_string() != *it));
        if tasks.is_some() && tasks == variable("SLURM_STEP_NUM_TASKS") {
            ["SLURM_NTASKS", "SLURM_NPROCS"].into_iter().for_each(|name| correct(name, None));
        }
        let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        let names = names.filter(|name| OF_A_STEP.iter().any(|start| name.starts_with(start)));
        names.for_each(|name| correct(&name, None));
    }
    // A step may have thousands of tasks. To them the count is a part of a name that all must share, and only the first
    // few have a use for the array's number.
    let is_alone = variable("SLURM_STEP_NUM_NODES").is_none_or(|count| count == "1");
    let is_among_first = variable("SLURM_NODEID").and_then(|it| it.parse().ok()) < Some(super::slurm::SEEDS);
    if variable("SLURM_RESTART_COUNT").is_some()
        && (is_alone || run.fresh)
        && let Some(count) = ask_of_job("RestartCnt").filter(|it| it.parse::<u32>().is_ok())
    {
        correct("SLURM_RESTART_COUNT", Some(&*count).filter(|it| *it != "0"));
    }
    // The task's own number stays, since a program may take it for the number of its member of an ensemble.
    if variable("SLURM_ARRAY_JOB_ID").is_some() && is_among_first && ask_of_job("JobArrayID") == Some(job) {
        correct("SLURM_ARRAY_JOB_ID", None);
    }
}

/// Whether the step that the variables describe is another job's.
fn is_step_inherited(job: &str) -> bool {
    // Its nodes and its number may agree with this job's by chance. This node's daemons know whose process we are.
    let ask = || {
        variable("SLURM_TASK_PID")?;
        let mut scontrol = Command::new("scontrol");
        scontrol.args(["listpids", "*"]).args(variable("SLURMD_NODENAME"));
        let (table, own) = (answer(&mut scontrol, LOCAL_PATIENCE).ok()?.0, std::process::id().to_string());
        let step = variable("SLURM_STEP_ID")?;
        table.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
            [pid, its_job, its_step, ..] if pid == own => Some((its_job, its_step) != (job, &*step)),
            _ => None,
        })
    };
    let nodes = |name| hostlist_parser::parse(&variable(name)?).ok().map(HashSet::<_>::from_iter);
    let lies_outside = || Some(!nodes("SLURM_STEP_NODELIST")?.is_subset(&nodes("SLURM_JOB_NODELIST")?));
    ask().or_else(lies_outside).unwrap_or(false)
}

/// One of the fields of `squeue --Format`.
pub(super) fn ask_of_job(field: &str) -> Option<String> {
    let job = variable("SLURM_JOB_ID")?;
    let table = squeue(&[&format!("--Format=JobID:0|,{field}:0"), "--jobs", &job]).ok()?;
    // The number of an array's last task also names the whole array.
    table.lines().find_map(|line| Some(line.strip_prefix(&job)?.strip_prefix('|')?.trim().to_owned()))
}

pub(super) fn scontrol(words: &[&str]) -> Option<String> {
    ask(Command::new("scontrol").args(words)).ok()
}

pub(super) fn squeue(options: &[&str]) -> std::io::Result<String> {
    let mut squeue = Command::new("squeue");
    // A user's defaults, such as SQUEUE_PARTITION, could hide the job.
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"SQUEUE_")) {
        squeue.env_remove(name);
    }
    ask(squeue.arg("--noheader").args(options))
}
