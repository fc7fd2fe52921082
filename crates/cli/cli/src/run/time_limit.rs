//! When a job has to suspend: shortly before its batch job's time limit, or after `--timeout`.

use super::allocation::{BatchSystem, variable};
use super::asking::ask;
use super::slurm_queries::squeue;
use crate::arguments::Run;
use cutline_agent::say;
use std::io;
use std::process::Command;
use std::time::Duration;

const ASK_AGAIN_MIN: Duration = Duration::from_secs(2);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(60);

/// Asks this process to suspend when the time is up. Every kind of launcher takes SIGUSR1 for that.
pub(super) fn suspend_in_time(run: &Run, system: Option<BatchSystem>) -> impl Future<Output = ()> + use<> {
    let (timeout, stop_before) = (run.timeout, run.stop_before);
    async move {
        let at_limit = async {
            sleep(ask_until_answered(system).await.map(|left| time_to_run(left, stop_before))).await
        };
        tokio::select! {
            () = sleep(timeout) => {}
            () = at_limit => {}
        }
        say!("cutline: the job's time is up, so it is being suspended");
        rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::USR1)
            .expect("a process may signal itself");
    }
}

/// It leaves `--stop-before` for the suspension, or a quarter of the time if that is less.
fn time_to_run(left: Duration, stop_before: Duration) -> Duration {
    left - stop_before.min(left / 4)
}

/// For how long the job may run, for a node that cannot ask later.
pub(super) fn ask_once(run: &Run, system: BatchSystem) -> Option<Duration> {
    let warn = |error: &io::Error| {
        say!(
            "cutline: warning: the job's time limit is not known, so the run may not be suspended before it: {error}"
        )
    };
    time_left(system).inspect_err(warn).ok()?.map(|left| time_to_run(left, run.stop_before))
}

async fn sleep(time: Option<Duration>) {
    match time {
        Some(time) => tokio::time::sleep(time).await,
        None => std::future::pending().await,
    }
}

/// The time that is left. A server that does not answer has not said that there is no limit.
async fn ask_until_answered(system: Option<BatchSystem>) -> Option<Duration> {
    let (system, mut pause) = (system?, ASK_AGAIN_MIN);
    loop {
        match tokio::task::spawn_blocking(move || time_left(system)).await.ok()? {
            Ok(left) => return left,
            // One failure is no news, and the pause has this length only once.
            Err(error) if pause == ASK_AGAIN_MIN * 4 => say!(
                "cutline: warning: the job's time limit is not known, so the run may not be suspended before it: \
                 {error}; cutline keeps asking, and --timeout needs no answer"
            ),
            Err(_) => {}
        }
        tokio::time::sleep(pause).await;
        pause = ASK_AGAIN_MAX.min(pause * 2);
    }
}

/// `None` if the batch job has no limit, or the batch system has no way to say.
pub(super) fn time_left(system: BatchSystem) -> io::Result<Option<Duration>> {
    Ok(match system {
        BatchSystem::Slurm => {
            // The number of an array's last task also names the whole array.
            let task = variable("SLURM_ARRAY_JOB_ID").zip(variable("SLURM_ARRAY_TASK_ID"));
            let job =
                task.map(|(array, task)| format!("{array}_{task}")).or_else(|| variable("SLURM_JOB_ID"));
            let answer = job.map(|job| squeue(&["--format=%L", "--jobs", &job])).transpose()?;
            // An array that is used as a chain has unset the task's number, and may get a line for each task.
            answer.and_then(|it| it.split_whitespace().filter_map(parse_clock).min())
        }
        BatchSystem::Pbs => {
            // The server hears of the time used only every few minutes. This file was written when the job began.
            let age = || std::fs::metadata(variable("PBS_NODEFILE")?).ok()?.modified().ok()?.elapsed().ok();
            ask_pbs()?.and_then(|it| parse_qstat(&it, age()))
        }
        BatchSystem::Lsf => {
            let index = variable("LSB_JOBINDEX").filter(|index| index != "0");
            let job = variable("LSB_JOBID")
                .map(|job| job + &index.map_or(String::new(), |index| format!("[{index}]")));
            let show = |job: String| {
                ask(Command::new("bjobs").args(["-noheader", "-o", "runtimelimit run_time", &job]))
            };
            job.map(show).transpose()?.and_then(|it| parse_bjobs(&it))
        }
        BatchSystem::GridEngine => None,
    })
}

/// `None` outside a PBS job.
pub(super) fn ask_pbs() -> io::Result<Option<String>> {
    variable("PBS_JOBID").map(|job| ask(Command::new("qstat").args(["-f", &job]))).transpose()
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
