//! The line to one host: an ssh that is made again whenever it breaks, so that a rebooted host rejoins.

use super::{Farewell, FromHost, GREETING, HEARTBEAT_EVERY, HostConfig, ToHost};
use crate::handover;
use cutline_agent::Layout;
use cutline_agent::control_socket::{ControlSocket, Request, View};
use cutline_agent::output::{self, Printer};
use cutline_agent::signals::FORWARDED;
use cutline_net::{receive, send};
use cutline_protocol::{Event, Record};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::{mpsc, oneshot, watch};

const REFUSAL_WITHIN: Duration = Duration::from_secs(2);
const REDIAL_AFTER: Duration = Duration::from_secs(5);
/// These come after the user's own, and ssh heeds the first of each.
const SSH_OPTIONS: [&str; 5] =
    ["-T", "-x", "-oBatchMode=yes", "-oConnectTimeout=10", "-oServerAliveInterval=5"];

/// The words of `--ssh`.
#[derive(Clone)]
pub(super) struct RemoteShell {
    words: Vec<String>,
    /// By host.
    users: Arc<BTreeMap<String, String>>,
}

impl RemoteShell {
    pub(super) fn of(run: &crate::arguments::Run, users: &BTreeMap<String, String>) -> anyhow::Result<Self> {
        let words =
            Vec::from_iter(run.ssh.ssh.as_deref().unwrap_or("ssh").split_whitespace().map(String::from));
        anyhow::ensure!(!words.is_empty(), "--ssh names no command");
        Ok(Self { words, users: Arc::new(users.clone()) })
    }

    pub(super) fn command(&self, host: &str, remote_command: &str) -> std::process::Command {
        let mut command = std::process::Command::new(&self.words[0]);
        command.args(&self.words[1..]);
        // LSF's has none of ssh's options.
        if !std::path::Path::new(&self.words[0]).ends_with("blaunch") {
            command.args(SSH_OPTIONS).arg("--");
        }
        let destination = self.users.get(host).map_or(host.into(), |user| format!("{user}@{host}"));
        command.args([&destination, remote_command]);
        // A batch system signals all of the job's processes, and the hosts stop as soon as their lines break.
        let ignore_signals = || {
            for signal in [Signal::TERM, Signal::USR1].into_iter().chain(FORWARDED) {
                // SAFETY: ignoring a signal runs no code.
                unsafe { libc::signal(signal.as_raw(), libc::SIG_IGN) };
            }
            Ok(())
        };
        // SAFETY: between `fork` and `exec` this makes only system calls.
        unsafe { command.pre_exec(ignore_signals) };
        command
    }
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Intent {
    Run,
    Suspend,
    Stop,
}

pub(super) enum News {
    Connected,
    Event(Event),
    /// Answered once it is on the disk.
    Record(Box<Record>, oneshot::Sender<()>),
    /// With what ssh had to say.
    Broken(String),
    Left(Farewell),
}

pub(super) struct Line {
    pub(super) host: String,
    pub(super) shell: RemoteShell,
    pub(super) briefing: HostConfig,
    /// Shared by all lines. See [`HostConfig::is_fresh`].
    pub(super) is_fresh: Arc<AtomicBool>,
    pub(super) layout: Layout,
    pub(super) printer: Printer,
    pub(super) intent: watch::Receiver<Intent>,
    pub(super) news: mpsc::UnboundedSender<(String, News)>,
}

type Visitors = Arc<Mutex<VecDeque<oneshot::Sender<Option<View>>>>>;

/// What earlier calls to a host have come to.
#[derive(Default)]
struct Past {
    has_answered: AtomicBool,
    /// Then a greeting alone does not count as a connection, so that the refusal is not reported at every call.
    is_refused: AtomicBool,
    /// The host has been told that it may remove its directory, so another call would run the job again.
    has_succeeded: AtomicBool,
}

impl Line {
    pub(super) async fn hold(self) {
        let past = Past::default();
        while *self.intent.borrow() == Intent::Run {
            let has_answered = past.has_answered.load(Relaxed);
            match self.call(&past).await {
                // After a reboot, sshd may answer before the file systems are mounted.
                Ok(Farewell::Refused(reason)) if has_answered => {
                    past.is_refused.store(true, Relaxed);
                    self.tell(News::Broken(reason));
                }
                Ok(farewell) => return self.tell(News::Left(farewell)),
                Err(_) if past.has_succeeded.load(Relaxed) => {
                    return self.tell(News::Left(Farewell::HadFinished(0, None)));
                }
                Err(error) => self.tell(News::Broken(error.to_string())),
            }
            let mut intent = self.intent.clone();
            let _ = tokio::time::timeout(REDIAL_AFTER, intent.wait_for(|now| *now > Intent::Run)).await;
        }
    }

    async fn call(&self, past: &Past) -> io::Result<Farewell> {
        let mut command = Command::from(self.shell.command(&self.host, &handover::ssh::remote_command()?));
        // In a group of its own, so that Ctrl-C leaves it time to see the host stop.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
        let mut ssh = (command.kill_on_drop(true).spawn())
            .map_err(|error| io::Error::other(format!("cannot run {}: {error}", self.shell.words[0])))?;
        let (Some(down), Some(up), Some(mut stderr)) =
            (ssh.stdin.take(), ssh.stdout.take(), ssh.stderr.take())
        else {
            unreachable!("all three are piped")
        };
        let mut said = Vec::new();
        let outcome = tokio::select! {
            outcome = self.converse(down, BufReader::new(up), past) => outcome,
            _ = async { (stderr.read_to_end(&mut said).await, std::future::pending::<()>().await) } => unreachable!(),
        };
        let _ = tokio::time::timeout(HEARTBEAT_EVERY, async {
            (stderr.read_to_end(&mut said).await, ssh.wait().await)
        })
        .await;
        let said = String::from_utf8_lossy(&said);
        outcome.map_err(|error| said.lines().last().map_or(error, io::Error::other))
    }

    async fn converse(
        &self,
        mut down: ChildStdin,
        mut up: BufReader<ChildStdout>,
        past: &Past,
    ) -> io::Result<Farewell> {
        let mut line = Vec::new();
        while !line.trim_ascii_end().ends_with(GREETING.as_bytes()) {
            if line.trim_ascii_end().ends_with(handover::ssh::REQUEST.as_bytes()) {
                down.write_all(handover::ssh::packed_runtime()?).await?;
            }
            line.clear();
            if up.read_until(b'\n', &mut line).await? == 0 {
                return Err(io::Error::other(
                    "it does not have this version of cutline, under the same path",
                ));
            }
        }
        send(&mut down, &HostConfig { is_fresh: self.is_fresh.load(Relaxed), ..self.briefing.clone() })
            .await?;
        past.has_answered.store(true, Relaxed);
        // A refusal comes at once, and a node that takes part has nothing to say at first.
        let is_refused = past.is_refused.load(Relaxed);
        if !is_refused || tokio::time::timeout(REFUSAL_WITHIN, up.fill_buf()).await.is_err() {
            past.is_refused.store(false, Relaxed);
            self.tell(News::Connected);
        }

        // The other commands find the host's node here, as if it were local.
        let control_socket = ControlSocket::open(&self.layout.control_socket_socket(&self.host))?;
        let ((outbox, messages), visitors) = (mpsc::unbounded_channel(), Visitors::default());
        let (for_control_socket, queue) = (outbox.clone(), visitors.clone());
        let visits = control_socket.serve(move |request: Request| {
            let (reply, view) = oneshot::channel();
            queue.lock().unwrap().push_back(reply);
            let _ = for_control_socket.send(ToHost::Visit(request));
            async { view.await.ok()? }
        });
        tokio::select! {
            farewell = self.listen(up, &outbox, &visitors, past) => farewell,
            _ = async { tokio::join!(self.speak(down, messages), visits) } => unreachable!("a desk never closes"),
        }
    }

    /// Returns to hang up, which stops the host's node.
    async fn speak(
        &self,
        mut down: ChildStdin,
        mut outbox: mpsc::UnboundedReceiver<ToHost>,
    ) -> io::Result<()> {
        let (mut intent, mut heartbeats) = (self.intent.clone(), tokio::time::interval(HEARTBEAT_EVERY));
        let (spool, mut offset) = (self.layout.input_spool(), Some(0));
        loop {
            let message = tokio::select! {
                Some(message) = outbox.recv() => message,
                _ = heartbeats.tick() => ToHost::Heartbeat,
                _ = intent.changed() => match *intent.borrow() {
                    Intent::Suspend => ToHost::Suspend,
                    _ => return Ok(()),
                },
                bytes = output::read_input(&spool, offset.unwrap_or_default()), if offset.is_some() => {
                    offset = offset.filter(|_| !bytes.is_empty()).map(|offset| offset + bytes.len() as u64);
                    ToHost::Input(bytes)
                }
            };
            send(&mut down, &message).await?;
        }
    }

    async fn listen(
        &self,
        mut up: BufReader<ChildStdout>,
        outbox: &mpsc::UnboundedSender<ToHost>,
        visitors: &Visitors,
        past: &Past,
    ) -> io::Result<Farewell> {
        loop {
            match receive(&mut up).await.map_err(|_| io::Error::other("its node has died"))? {
                FromHost::Event(json) => self.tell(News::Event(serde_json::from_str(&json)?)),
                FromHost::Record(record) => {
                    let ((reply, remembered), exit_code) = (oneshot::channel(), record.exit_code);
                    self.tell(News::Record(record, reply));
                    if remembered.await.is_ok() {
                        past.has_succeeded.store(exit_code == Some(0), Relaxed);
                        let _ = outbox.send(ToHost::Remembered);
                    }
                }
                FromHost::View(view) => {
                    _ = visitors.lock().unwrap().pop_front().map(|reply| reply.send(view))
                }
                FromHost::Output(batch) => _ = outbox.send(ToHost::Printed(self.printer.print(batch).await)),
                FromHost::Farewell(farewell) => return Ok(farewell),
            }
        }
    }

    fn tell(&self, news: News) {
        if matches!(news, News::Event(Event::RankStarted { .. })) {
            self.is_fresh.store(false, Relaxed);
        }
        let _ = self.news.send((self.host.clone(), news));
    }
}
