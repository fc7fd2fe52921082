//! `srun` may start several tasks on a node, and only the first runs the job. Another may leave with 0 only if it
//! stands for the same job, and no script takes its 0 for that job's end.

use anyhow::{bail, ensure};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const CURE: &str = "start one task on each node (--ntasks-per-node=1), or give each task a job of its own \
                    with --local-nodes";
/// The tasks start together, so one that is not there by now has ended.
const START_MAX: Duration = Duration::from_secs(2);
/// The first task may be a script that has yet to become cutline.
const SCRIPT_MAX: Duration = Duration::from_secs(60);

pub(super) fn leave() -> anyhow::Result<i32> {
    let is_the_task = std::env::var("SLURM_TASK_PID").map_or(true, |it| it == std::process::id().to_string());
    ensure!(
        is_the_task,
        "only a node's first task runs the job, and this task's script would go on before that has ended; \
         have the script `exec` cutline, {CURE}"
    );
    let (ours, started) = (command_of("/proc/self".as_ref()), Instant::now());
    // A script has taken so long that the first task may have run a whole job of its own meanwhile.
    let is_late = age().is_some_and(|it| it > START_MAX);
    loop {
        let commands = Vec::from_iter(processes_of_first_task().iter().filter_map(|it| command_of(it)));
        let is_twin = |it| Some(it) == ours.as_ref();
        if commands.iter().any(is_twin) {
            return Ok(0);
        }
        if commands.is_empty() && started.elapsed() > START_MAX {
            ensure!(!is_late, "only a node's first task runs its job, and that has ended already; {CURE}");
            return Ok(0);
        }
        let is_other_run = |it: &Command| ours.as_ref().is_some_and(|ours| it.is_like(ours));
        if commands.iter().any(is_other_run) || started.elapsed() > SCRIPT_MAX {
            bail!(
                "only a node's first task runs its job, and this task has another command, input or directory; {CURE}"
            );
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[derive(PartialEq)]
struct Command {
    words: Vec<u8>,
    directory: PathBuf,
    /// The device and the inode, if standard input is a file with a name. A shell makes one without for a here-document.
    input: Option<(u64, u64)>,
}

impl Command {
    /// Whether both begin with `cutline run`.
    fn is_like(&self, other: &Self) -> bool {
        let start = |it: &Self| Vec::from_iter(it.words.split(|byte| *byte == 0).take(2).map(Vec::from));
        start(self) == start(other)
    }
}

fn command_of(process: &Path) -> Option<Command> {
    let words = fs::read(process.join("cmdline")).ok().filter(|it| !it.is_empty())?;
    let input = process
        .join("fd/0")
        .metadata()
        .ok()
        .filter(|it| it.is_file() && it.nlink() > 0)
        .map(|it| (it.dev(), it.ino()));
    Some(Command { words, directory: fs::read_link(process.join("cwd")).ok()?, input })
}

/// Since this process was forked.
fn age() -> Option<Duration> {
    const STARTTIME_AFTER_NAME: usize = 19;
    let status = fs::read_to_string("/proc/self/stat").ok()?;
    let ticks: f64 = status.rsplit_once(')')?.1.split_whitespace().nth(STARTTIME_AFTER_NAME)?.parse().ok()?;
    let uptime_s: f64 = fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
    Duration::try_from_secs_f64(uptime_s - ticks / rustix::param::clock_ticks_per_second() as f64).ok()
}

fn processes_of_first_task() -> Vec<PathBuf> {
    let ours = |name| Some(format!("{name}={}", std::env::var(name).ok()?));
    let step = ["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURMD_NODENAME"].into_iter().filter_map(ours);
    let wanted = Vec::from_iter(step.chain(["SLURM_LOCALID=0".into()]));
    let is_first = |process: &PathBuf| {
        let is_own = process.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        is_own
            && fs::read(process.join("environ")).is_ok_and(|all| {
                wanted.iter().all(|one| all.split(|byte| *byte == 0).any(|it| it == one.as_bytes()))
            })
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path()).filter(is_first).collect()
}
