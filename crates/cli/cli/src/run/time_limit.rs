//! When a job has to suspend: shortly before its batch job's time limit, or after `--timeout`.

use super::allocation::{BatchSystem, variable};
use crate::arguments::Run;
use std::process::{Command, Stdio};
use std::time::Duration;

/// How long the job may run. It leaves `--stop-before` for the suspension, or a quarter of the time if that is less.
pub(super) fn time_to_work(run: &Run, system: Option<BatchSystem>) -> Option<Duration> {
    let allowed = system.and_then(time_left).map(|left| left - run.stop_before.min(left / 4));
    allowed.into_iter().chain(run.timeout).min()
}

/// Every kind of launcher takes SIGUSR1 for a request to suspend.
pub(super) async fn suspend_after(time: Option<Duration>) {
    let Some(time) = time else { return };
    tokio::time::sleep(time).await;
    cutline_agent::say!("cutline: the job's time is up, so it is being suspended");
    rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1)
        .expect("a process may signal itself");
}

/// `None` if the batch job has no limit, or the batch system does not say.
pub(super) fn time_left(system: BatchSystem) -> Option<Duration> {
    match system {
        BatchSystem::Slurm => ask_slurm(),
        BatchSystem::Pbs => {
            // The server hears of the time used only every few minutes. This file was written when the job began.
            let age = || std::fs::metadata(variable("PBS_NODEFILE")?).ok()?.modified().ok()?.elapsed().ok();
            parse_qstat(&ask_pbs()?, age())
        }
        BatchSystem::Lsf => {
            let index = variable("LSB_JOBINDEX").filter(|index| index != "0");
            let job = variable("LSB_JOBID")? + &index.map_or(String::new(), |index| format!("[{index}]"));
            parse_bjobs(&ask(Command::new("bjobs").args(["-noheader", "-o", "runtimelimit run_time", &job]))?)
        }
        BatchSystem::GridEngine => None,
    }
}

fn ask(command: &mut Command) -> Option<String> {
    String::from_utf8(command.stdin(Stdio::null()).output().ok()?.stdout).ok()
}

pub(super) fn ask_pbs() -> Option<String> {
    ask(Command::new("qstat").args(["-f", &variable("PBS_JOBID")?]))
}

fn ask_slurm() -> Option<Duration> {
    // The number of an array's last task also names the whole array.
    let task = variable("SLURM_ARRAY_JOB_ID").zip(variable("SLURM_ARRAY_TASK_ID"));
    let job = task.map(|(array, task)| format!("{array}_{task}")).or_else(|| variable("SLURM_JOB_ID"))?;
    // An array that is used as a chain has unset the task's number, and may get a line for each task.
    super::slurm_queries::squeue(&["--format=%L", "--jobs", &job])?
        .split_whitespace()
        .filter_map(parse_clock)
        .min()
}

fn parse_qstat(answer: &str, age: Option<Duration>) -> Option<Duration> {
    let field = |name: &str| {
        answer.lines().find_map(|line| parse_clock(line.trim().strip_prefix(name)?.strip_prefix(" = ")?))
    };
    let used = field("resources_used.walltime").max(age).unwrap_or_default();
    Some(field("Resource_List.walltime")?.saturating_sub(used))
}

/// The limit in minutes and the time used, as in `60.0/host 125 second(s)`.
fn parse_bjobs(answer: &str) -> Option<Duration> {
    let mut words = answer.split_whitespace();
    let minutes: f64 = words.next()?.split('/').next()?.parse().ok()?;
    let used = Duration::from_secs(words.next()?.parse().ok()?);
    Some(Duration::try_from_secs_f64(minutes * 60.0).ok()?.saturating_sub(used))
}

/// `[DAYS-][HOURS:]MINUTES:SECONDS`, or a word such as `UNLIMITED`.
fn parse_clock(text: &str) -> Option<Duration> {
    let fields = text.rsplit(['-', ':']).zip([1, 60, 3600, 86_400]);
    fields
        .map(|(field, seconds)| Some(field.parse::<u64>().ok()? * seconds))
        .sum::<Option<u64>>()
        // Slurm's backfill gives a year to a job that has no limit.
        .filter(|&seconds| seconds < 364 * 86_400)
        .map(Duration::from_secs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_is_read_in_each_of_its_forms() {
        let seconds = |left: Option<Duration>| left.map(|left| left.as_secs());
        assert_eq!(
            ["0:59", "11:59:58", "1-00:00:01", "UNLIMITED", "364-23:59:58", ""].map(parse_clock).map(seconds),
            [Some(59), Some(43_198), Some(86_401), None, None, None]
        );
        let qstat =
            "Job Id: 7.pbs\n    resources_used.walltime = 00:02:00\n    Resource_List.walltime = 48:00:00\n";
        assert_eq!(seconds(parse_qstat(qstat, None)), Some(172_680));
        assert_eq!(seconds(parse_qstat(qstat, Some(Duration::from_secs(200)))), Some(172_600));
        assert_eq!(parse_qstat("Job Id: 7.pbs\n", None), None);
        assert_eq!(
            ["60.0 125 second(s)\n", "1.0/a 61 second(s)", "- 125 second(s)"].map(parse_bjobs).map(seconds),
            [Some(3475), Some(0), None]
        );
    }
}
