//! In a Slurm allocation, the command starts a step with one task on each node, and stays to give the job's exit code.
//!
//! `srun` returns the worst code of any task, also of one whose node the job has survived. So each task says on
//! standard error how it has ended, behind a token that is drawn for the step, and the command takes that out again.

use super::configure;
use crate::arguments::Run;
use crate::{exit, handover, runtime};
use anyhow::{Context, ensure};
use cutline_protocol::Ending;
use cutline_protocol::signals::Recipients;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::HashSet;
use std::ffi::OsString;
use std::io::{BufRead, BufReader, IsTerminal, PipeReader, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

/// The starts of the names of the variables that `srun` would take for options. They describe the ranks, and not our tasks.
const SRUN_INPUTS: &str = "\
    SLURM_CPUS_PER_ SRUN_CPUS_PER_TASK SLURM_TRES_PER_TASK SLURM_NTASKS_PER_ SLURM_GPUS_PER_TASK SLURM_THREADS_PER_CORE \
    SLURM_DISTRIBUTION SLURM_HOSTFILE SLURM_HINT SLURM_CPU_BIND SLURM_MEM_BIND SLURM_EXACT SLURM_EXCLUSIVE SLURM_LABELIO \
    SLURM_STDINMODE SLURM_STDOUTMODE SLURM_STDERRMODE SRUN_INPUT SRUN_OUTPUT SRUN_ERROR SLURM_REMOTE_CWD SLURM_WORKING_DIR";

/// Its answer to our `--cpu-bind=none`, where no task is bound anyway.
const NEEDLESS_NOTICE: &[u8] = b"srun: cluster configuration lacks support for cpu binding\n";

/// Set in a task whose node has left because the job has ended or suspended.
static HAS_SEEN_END: AtomicBool = AtomicBool::new(false);

/// How one task has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Verdict {
    code: i32,
    is_the_jobs: bool,
}

pub(super) fn note_end_of_job() {
    HAS_SEEN_END.store(true, Relaxed);
}

/// A task's last words.
pub(crate) fn report(token: &str, code: i32) {
    cutline_agent::say!("{token}:{code}:{}", HAS_SEEN_END.load(Relaxed));
}

/// An `srun` that runs the installed command once on each node, with all of the node's share of the allocation.
fn srun(nodes: u32) -> Command {
    let mut srun = Command::new("srun");
    srun.args([format!("--nodes={nodes}"), format!("--ntasks={nodes}")]);
    srun.args(["--ntasks-per-node=1", "--cpu-bind=none", "--mpi=none", "--export=ALL", "--disable-status"]);
    srun.args(["--no-kill", "--kill-on-bad-exit=0", "--wait=0", "/usr/bin/env", "-u", "SLURM_WHOLE"]);
    // Unlike the option, the variable does not upset a Slurm that is too old to need it.
    srun.env("SLURM_WHOLE", "1");
    for (name, value) in std::env::vars_os() {
        if SRUN_INPUTS.split_whitespace().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes())) {
            srun.env_remove(&name).arg([name, value].join("=".as_ref()));
        }
    }
    srun.arg(handover::installed_command());
    srun
}

pub(super) fn run(mut run: Run, nodes: u32) -> anyhow::Result<i32> {
    // Each task would find the same, and say so.
    let spares = run.spares.unwrap_or(0);
    ensure!(spares < nodes, "--spares {spares} leaves none of the allocation's {nodes} nodes to work");
    configure::check_ranks(&run, Some(nodes - spares))?;
    if run.interface.is_empty() {
        let mut probe = srun(nodes);
        probe.arg("networks");
        run = run.with_options(super::network::choose(nodes, vec![probe], run.rank_timeout)?);
    }

    let token = format!("cutline{}", super::slurm::drawn_infix());
    // `srun` would split its line at a colon.
    let hide_colon = |word: &OsString| if word == ":" { token.clone().into() } else { word.clone() };
    let (mut srun, (messages, their_stderr)) = (srun(nodes), std::io::pipe()?);
    srun.args(["run", crate::arguments::TASK_OF, &token]).args(run.words.iter().map(hide_colon));
    srun.stderr(their_stderr);
    // SIGTERM makes `srun` kill the step, so it is not to get ours. Only the foreground group may read a terminal.
    if !std::io::stdin().is_terminal() {
        srun.process_group(0);
    }
    // SAFETY: between `fork` and `exec` this makes one system call.
    unsafe { srun.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?)) };
    // Not through `srun`, which would signal the ranks before anything is noted.
    let archive = run.archive.as_ref().context("a job on several nodes of an allocation needs --archive")?;
    let step = attend(srun, messages, token, run.rank_timeout);
    runtime::block_on(super::signals::forward_during(archive, Recipients::All, step))?
}

async fn attend(
    srun: Command,
    messages: PipeReader,
    token: String,
    patience: Duration,
) -> anyhow::Result<i32> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (mut usr1, mut term) = (signal(SignalKind::user_defined1())?, signal(SignalKind::terminate())?);
    let mut srun = (tokio::process::Command::from(srun).spawn())
        .context("cannot run srun, which starts the job on the allocation's nodes; put it on PATH")?;
    let pid = srun.id().and_then(|id| Pid::from_raw(id as i32)).context("srun has no process id")?;
    // It fails only if `srun` has ended, which is found out below.
    let tell = |signal| _ = kill_process(pid, signal);
    let (sender, mut news) = mpsc::unbounded_channel();
    std::thread::spawn(move || pass_on_messages(messages, &token, &sender));

    let (mut verdicts, mut ticks) = (Vec::<Verdict>::new(), tokio::time::interval(Duration::from_secs(1)));
    let (mut last_progress, mut has_given_up, mut asked_for) = (Instant::now(), false, None);
    let status = loop {
        tokio::select! {
            status = srun.wait() => break status?,
            Some(verdict) = news.recv() => {
                verdicts.push(verdict);
                last_progress = Instant::now();
            }
            Some(()) = async { tokio::select! { it = usr1.recv() => it, it = term.recv() => it } } => {
                asked_for.get_or_insert(Ending::Suspended.exit_code());
                tell(Signal::USR1);
            }
            _ = interrupt.recv() => {
                asked_for = Some(exit::INTERRUPTED);
                tell(Signal::INT);
            }
            _ = ticks.tick() => {
                // `srun` waits for ever for a node that hangs. But it may also be holding lines for a slow reader.
                if !verdicts.iter().any(|it| it.is_the_jobs) || is_output_held_up() {
                    last_progress = Instant::now();
                } else if last_progress.elapsed() > patience {
                    tell(if std::mem::replace(&mut has_given_up, true) { Signal::KILL } else { Signal::TERM });
                    last_progress = Instant::now();
                }
            }
        }
    };
    while let Some(verdict) = news.recv().await {
        verdicts.push(verdict);
    }
    // An `srun` that was killed may have had lines left to print.
    let is_whole = status.signal().is_none() || has_given_up;
    Ok(match (conclude(&verdicts).filter(|code| *code != 0 || is_whole), asked_for) {
        (Some(code), _) | (None, Some(code)) => code,
        (None, None) => {
            let ending = Ending::TooFewMachines(format!(
                "srun has ended ({status}) before the job's end was reported; the same command resumes the job"
            ));
            cutline_agent::say!("cutline: {ending}");
            ending.exit_code()
        }
    })
}

fn is_output_held_up() -> bool {
    let (stdout, stderr) = (rustix::stdio::stdout(), rustix::stdio::stderr());
    poll(
        &mut [stdout, stderr].map(|it| PollFd::from_borrowed_fd(it, PollFlags::OUT)),
        Some(&Timespec::default()),
    ) != Ok(2)
}

fn pass_on_messages(messages: PipeReader, token: &str, verdicts: &mpsc::UnboundedSender<Verdict>) {
    let (mut messages, mut line) = (BufReader::new(messages), Vec::new());
    let mut notices = HashSet::new();
    while let Ok(1..) = messages.read_until(b'\n', &mut line) {
        if let Some((start, verdict)) = find_verdict(&line, token) {
            line.truncate(start);
            if verdicts.send(verdict).is_err() {
                return;
            }
        }
        if line == NEEDLESS_NOTICE || is_repeated_notice(&line, &mut notices) {
            line.clear();
        }
        // The exit code matters more than whether anybody still listens.
        let _ = std::io::stderr().write_all(&std::mem::take(&mut line));
    }
}

/// Every node ends with the same notices, and one of each is enough. Any other line may be the job's own.
fn is_repeated_notice(line: &[u8], seen: &mut HashSet<String>) -> bool {
    let notice = str::from_utf8(line).ok().and_then(|it| it.strip_prefix("cutline: ")?.strip_suffix('\n'));
    notice
        .filter(|it| *it == Ending::Suspended.to_string() || it.ends_with(cutline_agent::kept_files::NOTICE))
        .is_some_and(|it| !seen.insert(it.to_owned()))
}

/// It may follow a line of the job's that has no end.
fn find_verdict(line: &[u8], token: &str) -> Option<(usize, Verdict)> {
    let start = line.windows(token.len()).rposition(|it| it == token.as_bytes())?;
    let rest = str::from_utf8(&line[start + token.len()..]).ok()?;
    let (code, is_the_jobs) = rest.trim_end().strip_prefix(':')?.split_once(':')?;
    Some((start, Verdict { code: code.parse().ok()?, is_the_jobs: is_the_jobs.parse().ok()? }))
}

/// The job's own ending outweighs what a node has left for, and one node's failure outweighs the others' 0.
fn conclude(verdicts: &[Verdict]) -> Option<i32> {
    let too_few = Ending::TooFewMachines(String::new()).exit_code();
    // A node that was refused leaves the others too few.
    verdicts.iter().max_by_key(|it| (it.is_the_jobs, it.code != 0, it.code != too_few)).map(|it| it.code)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nodes_last_notices_are_passed_on_once_and_other_lines_each_time() {
        let kept = |place| format!("cutline: {place} {}\n", cutline_agent::kept_files::NOTICE);
        let mut seen = HashSet::new();
        let mut twice = |line: &str| [(); 2].map(|()| is_repeated_notice(line.as_bytes(), &mut seen));
        for notice in [format!("cutline: {}\n", Ending::Suspended), kept("/a"), kept("/b")] {
            assert_eq!(twice(&notice), [false, true]);
        }
        for line in ["step 1\n", "cutline: lost n0\n"] {
            assert_eq!(twice(line), [false, false]);
        }
    }

    #[test]
    fn the_exit_code_is_the_jobs_whatever_single_nodes_have_returned() {
        let code = |lines: &str| {
            let find = |line: &str| Some(find_verdict(line.as_bytes(), "T")?.1);
            conclude(&Vec::from_iter(lines.split(' ').filter_map(find)))
        };
        assert_eq!(code("T:69:false half-a-lineT:0:true\n T:2:false"), Some(0));
        assert_eq!(code("T:0:true T:65:true T:0:true"), Some(65));
        assert_eq!(code("T:2:false T:69:true"), Some(69));
        assert_eq!(code("T:2:false T:69:false"), Some(2));
        assert_eq!(code("T:0:false T:69:false"), Some(69));
        assert_eq!(code("TOKEN=T T:0"), None);
    }
}
