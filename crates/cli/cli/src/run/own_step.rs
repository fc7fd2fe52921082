//! In a Slurm allocation, the command starts a step with one task on each node, and stays to give the job's exit code.
//!
//! `srun` returns the worst code of any task, also of one whose node the job has survived. So each task says on
//! standard error how it has ended, behind a token that is drawn for the step, and the command takes that out again.

use super::configure;
use super::next_step::Steps;
use super::step_nodes::{Listed, Usable};
use crate::arguments::Run;
use crate::{exit, handover, runtime};
use anyhow::{Context, ensure};
use cutline_agent::output::{Destination, complete_output};
use cutline_agent::{Archive, say};
use cutline_protocol::Ending;
use cutline_protocol::signals::Recipients;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use std::ffi::OsString;
use std::io::{BufRead, BufReader, IsTerminal, PipeReader, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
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

const NO_STEP: &[u8] = b"srun: error: Unable to create ";
/// For how long one `srun` waits for its step.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// Set in a task whose node has left because the job has ended or suspended.
static HAS_SEEN_END: AtomicBool = AtomicBool::new(false);

/// How one task has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Verdict {
    code: i32,
    is_the_jobs: bool,
}

enum Outcome {
    Ended(i32),
    /// With Slurm's reason. Nothing has run, and standard input is untouched.
    NoStep(String),
    /// Its tasks are gone, with no word of the job's end.
    Lost(ExitStatus),
}

pub(super) fn note_end_of_job() {
    HAS_SEEN_END.store(true, Relaxed);
}

/// A task's last words.
pub(crate) fn report(token: &str, code: i32) {
    say!("{token}:{code}:{}", HAS_SEEN_END.load(Relaxed));
}

/// An `srun` that runs a command once on each node, with all of the node's share of the allocation.
pub(super) fn srun(nodes: &Usable) -> Command {
    let mut srun = Command::new("srun");
    nodes.choose_for(&mut srun);
    srun.args(["--ntasks-per-node=1", "--cpu-bind=none", "--mpi=none", "--export=ALL", "--disable-status"]);
    srun.arg(format!("--immediate={}", ASK_AGAIN_AFTER.as_secs()));
    srun.args(["--no-kill", "--kill-on-bad-exit=0", "--wait=0", "/usr/bin/env", "-u", "SLURM_WHOLE"]);
    srun.args(std::env::var_os("SLURM_OVERLAP").is_none().then_some("-uSLURM_OVERLAP"));
    // Unlike the option, the variable does not upset a Slurm that is too old to need it.
    srun.env("SLURM_WHOLE", "1");
    for (name, value) in std::env::vars_os() {
        if SRUN_INPUTS.split_whitespace().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes())) {
            srun.env_remove(&name).arg([name, value].join("=".as_ref()));
        }
    }
    srun
}

/// Programs in a container can be checked only from inside it, by the tasks.
pub(super) fn run(run: Run, allocated: u32, has_container: bool) -> anyhow::Result<i32> {
    // Each task would find the same, and say so.
    let spares = run.spares.unwrap_or(0);
    ensure!(
        spares < allocated,
        "--spares {spares} leaves none of the allocation's {allocated} nodes to work"
    );
    if !has_container {
        configure::check_ranks(&run, Some(allocated - spares))?;
    }
    // Not through `srun`, which drops some, and gives the ranks the others before anything is noted.
    let archive = run.archive.clone().context("a job on several nodes of an allocation needs --archive")?;
    runtime::block_on(super::signals::forward_during(
        &archive,
        Recipients::All,
        start_when_free(run, allocated),
    ))?
}

/// Like `srun`, waits for the job's other steps. But no node that is lost meanwhile is waited for.
async fn start_when_free(run: Run, allocated: u32) -> anyhow::Result<i32> {
    let (mut requests, mut steps) = (Requests::listen()?, Steps::begin(&run)?);
    let (mut began, mut run) = (Instant::now(), Arc::new(run));
    let (mut prepared, mut has_told) = (None::<(Listed, Usable, Run)>, false);
    let too_few = |reason| Ok(exit::announce(&Ending::TooFewMachines(reason)));
    loop {
        let (last, whole) = (prepared.take(), run.clone());
        let (listed, nodes, fitted) = tokio::select! {
            prepared = tokio::task::spawn_blocking(move || prepare(&whole, allocated, last)) => match prepared?? {
                Ok(prepared) => prepared,
                Err(reason) => return too_few(reason),
            },
            (_, code) = requests.next() => return Ok(code),
        };
        let asked = Instant::now();
        let refusal = match start(&fitted, &nodes, &steps, &mut requests).await? {
            Outcome::Ended(code) => return Ok(code),
            Outcome::NoStep(refusal) => refusal,
            Outcome::Lost(status) => match steps.next(&run) {
                Ok(next) => {
                    say!(
                        "cutline: warning: the job's step is gone ({status}), so a new one goes on from the newest commit"
                    );
                    (began, run) = (Instant::now(), Arc::new(next));
                    continue;
                }
                Err(reason) => {
                    return too_few(format!(
                        "srun has ended ({status}) before the job's end was reported, and no new step is started, because \
                         {reason}; the same command resumes the job"
                    ));
                }
            },
        };
        // `srun` gives up sooner only for a reason that waiting does not cure.
        let is_busy = asked.elapsed() >= ASK_AGAIN_AFTER - Duration::from_secs(1);
        if (!is_busy && Listed::ask() == listed) || run.wait.is_some_and(|wait| began.elapsed() > wait) {
            return too_few(format!("Slurm has not started the job's step: {refusal}"));
        }
        if is_busy && !std::mem::replace(&mut has_told, true) {
            say!("cutline: waiting for Slurm to start the job's step, for --wait at most: {refusal}");
        }
        prepared = Some((listed, nodes, fitted));
    }
}

/// The nodes that there are now, and the job for them. `last` stands unless Slurm says something new.
fn prepare(
    run: &Run,
    allocated: u32,
    last: Option<(Listed, Usable, Run)>,
) -> anyhow::Result<Result<(Listed, Usable, Run), String>> {
    let listed = Listed::ask();
    if let Some(last) = last.filter(|last| last.0 == listed) {
        return Ok(Ok(last));
    }
    let nodes = listed.call_roll(allocated, srun, run.rank_timeout);
    let mut run = match nodes.fit(run, allocated) {
        Ok(run) => run,
        Err(reason) => return Ok(Err(reason)),
    };
    if nodes.count < allocated {
        say!("cutline: warning: only {} of the allocation's {allocated} nodes are left", nodes.count);
    }
    if run.interface.is_empty() {
        let mut probe = srun(&nodes);
        probe.env("SLURM_OVERLAP", "1").arg(handover::installed_command()).arg("networks");
        run = run.with_options(super::network::choose(nodes.count, vec![probe], run.rank_timeout)?);
    }
    Ok(Ok((listed, nodes, run)))
}

/// The signals that ask this command to stop.
struct Requests([tokio::signal::unix::Signal; 3]);

impl Requests {
    fn listen() -> std::io::Result<Self> {
        let [interrupt, usr1, term] =
            [SignalKind::interrupt(), SignalKind::user_defined1(), SignalKind::terminate()];
        Ok(Self([signal(interrupt)?, signal(usr1)?, signal(term)?]))
    }

    /// What to tell `srun`, and the exit code that is asked for.
    async fn next(&mut self) -> (Signal, i32) {
        let ([interrupt, usr1, term], suspension) =
            (&mut self.0, (Signal::USR1, Ending::Suspended.exit_code()));
        tokio::select! {
            _ = interrupt.recv() => (Signal::INT, exit::INTERRUPTED),
            _ = usr1.recv() => suspension,
            _ = term.recv() => suspension,
        }
    }
}

async fn start(run: &Run, nodes: &Usable, steps: &Steps, requests: &mut Requests) -> anyhow::Result<Outcome> {
    let token = format!("cutline{}", super::slurm::drawn_infix());
    // `srun` would split its line at a colon.
    let hide_colon = |word: &OsString| if word == ":" { token.clone().into() } else { word.clone() };
    let (mut srun, (messages, their_stderr)) = (srun(nodes), std::io::pipe()?);
    srun.envs(run.placing.cpu_freq.as_ref().map(|it| ("SLURM_CPU_FREQ_REQ", it)));
    let words = Run::from_words(&run.words).without_option("--cpu-freq").words;
    srun.arg(handover::installed_command());
    srun.args(["run", crate::arguments::TASK_OF, &token]).args(words.iter().map(hide_colon));
    srun.env(Destination::VARIABLE, Destination::find().for_tasks()).stderr(their_stderr);
    cutline_agent::batch_script::keep_variables(&mut srun);
    if let Some(input) = steps.input()? {
        srun.stdin(input);
    }
    // SIGTERM makes `srun` kill the step, so it is not to get ours. Only the foreground group may read a terminal.
    if !std::io::stdin().is_terminal() {
        srun.process_group(0);
    }
    // SAFETY: between `fork` and `exec` this makes one system call.
    unsafe { srun.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?)) };
    attend(srun, messages, token, run, requests).await
}

async fn attend(
    srun: Command,
    messages: PipeReader,
    token: String,
    run: &Run,
    requests: &mut Requests,
) -> anyhow::Result<Outcome> {
    let mut srun = (tokio::process::Command::from(srun).spawn())
        .context("cannot run srun, which starts the job on the allocation's nodes; put it on PATH")?;
    let pid = srun.id().and_then(|id| Pid::from_raw(id as i32)).context("srun has no process id")?;
    // It fails only if `srun` has ended, which is found out below.
    let tell = |signal| _ = kill_process(pid, signal);
    let (sender, mut news) = mpsc::unbounded_channel();
    let reader = cutline_files::start_thread(move || pass_on_messages(messages, &token, &sender));

    let (mut verdicts, mut ticks) = (Vec::<Verdict>::new(), tokio::time::interval(Duration::from_secs(1)));
    let (mut last_progress, mut has_given_up, mut asked_for) = (Instant::now(), false, None);
    let status = loop {
        tokio::select! {
            status = srun.wait() => break status?,
            Some(verdict) = news.recv() => {
                verdicts.push(verdict);
                last_progress = Instant::now();
            }
            (signal, code) = requests.next() => {
                asked_for = asked_for.max(Some(code));
                tell(signal);
            }
            _ = ticks.tick() => {
                // `srun` waits for ever for a node that hangs. But it may also be holding lines for a slow reader.
                if !verdicts.iter().any(|it| it.is_the_jobs) || is_output_held_up() {
                    last_progress = Instant::now();
                } else if last_progress.elapsed() > run.rank_timeout {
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
    let refusal = reader.join().ok().flatten().filter(|_| verdicts.is_empty());
    let is_left_running = || {
        let note = run.archive.clone().and_then(|it| Archive(it).newest_note().ok()?);
        note.is_some_and(|it| it.may_be_running())
    };
    // Tasks that were killed say nothing. Those of an `srun` that was killed may still be there.
    let has_only_left =
        |it: &Verdict| !it.is_the_jobs && it.code == Ending::TooFewMachines(String::new()).exit_code();
    let are_tasks_lost = verdicts.iter().all(has_only_left) && status.signal().is_none() && refusal.is_none();
    if are_tasks_lost && asked_for.is_none() && (verdicts.is_empty() || is_left_running()) {
        return Ok(Outcome::Lost(status));
    }
    Ok(Outcome::Ended(
        match (conclude(&verdicts).filter(|code| *code != 0 || is_whole), asked_for, refusal) {
            (Some(0), ..) if verdicts.iter().any(|it| it.is_the_jobs) => complete(run),
            (Some(code), ..) => code,
            (None, Some(code), None) if code != exit::INTERRUPTED && is_left_running() => {
                exit::announce(&exit::unconfirmed_suspension())
            }
            (None, Some(code), _) => code,
            (None, None, Some(refusal)) => return Ok(Outcome::NoStep(refusal)),
            (None, None, None) => exit::announce(&Ending::TooFewMachines(format!(
                "srun has ended ({status}) before the job's end was reported; the same command resumes the job"
            ))),
        },
    ))
}

/// For a job that has just ended with 0. Returns the exit code, since zero would say that its output is complete.
fn complete(run: &Run) -> i32 {
    let Some(archive) = run.archive.clone().map(Archive) else { return 0 };
    // The tasks have said so, if the archive has failed.
    let Ok(Some(record)) = archive.newest_note() else { return 0 };
    match complete_output(&archive, &record, run.label) {
        Ok(None) => 0,
        Ok(Some((file, count))) => {
            say!(
                "cutline: {} lacked {count} of the job's lines, which have been added at its end",
                file.display()
            );
            0
        }
        Err(error) => exit::announce(&Ending::InDoubt(format!(
            "the job has ended with 0, but its standard output may lack lines, and cannot be completed ({error}); they are \
             in the ranks' logs in {}",
            archive.logs_of(record.job).display()
        ))),
    }
}

fn is_output_held_up() -> bool {
    let (stdout, stderr) = (rustix::stdio::stdout(), rustix::stdio::stderr());
    poll(
        &mut [stdout, stderr].map(|it| PollFd::from_borrowed_fd(it, PollFlags::OUT)),
        Some(&Timespec::default()),
    ) != Ok(2)
}

/// Returns `srun`'s reason, if it has made no step.
fn pass_on_messages(
    messages: PipeReader,
    token: &str,
    verdicts: &mpsc::UnboundedSender<Verdict>,
) -> Option<String> {
    let (mut messages, mut line, mut refusal) = (BufReader::new(messages), Vec::new(), None);
    // After that, such a line may come from an `srun` that a rank has run.
    let mut has_only_srun_spoken = true;
    while let Ok(1..) = messages.read_until(b'\n', &mut line) {
        has_only_srun_spoken &= line.starts_with(b"srun: ");
        if let Some(rest) = line.strip_prefix(NO_STEP).filter(|_| has_only_srun_spoken) {
            refusal =
                String::from_utf8_lossy(rest).trim_end().split_once(": ").map(|(_, why)| why.to_owned());
            line.clear();
        }
        if let Some((start, verdict)) = find_verdict(&line, token) {
            line.truncate(start);
            if verdicts.send(verdict).is_err() {
                break;
            }
        }
        if line == NEEDLESS_NOTICE {
            line.clear();
        }
        // The exit code matters more than whether anybody still listens.
        let _ = std::io::stderr().write_all(&std::mem::take(&mut line));
    }
    refusal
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
