//! Keeps a command from working while another machine may have been given its call.
//!
//! The command runs only under the node's lease, and is stopped while there is none. A lease also lapses when some other
//! machine is lost, so the command is killed only when the protocol [takes its call away](cutline_protocol::Task::EndCall).
//! An agent that is frozen can do neither, and leaves that to a [`DeadMansSwitch`].

use super::dead_mans_switch::DeadMansSwitch;
use crate::clock;
use cutline_protocol::Time;
use cutline_protocol::after_commit::CallId;
use cutline_protocol::time::TICK;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Leash(Mutex<State>);

#[derive(Default)]
struct State {
    lease_end: Time,
    is_taken_away: bool,
    /// The call, once its command has ended and has changed files that travel.
    finished: Option<CallId>,
    /// How many [`Hold`]s there are.
    holds: u32,
    running: Option<Running>,
}

struct Running {
    /// Its leader is the switch.
    group: Pid,
    first: Pid,
    is_stopped: bool,
}

/// No command starts or works while this lasts.
pub(crate) struct Hold<'a>(&'a Leash);

impl Leash {
    pub(crate) fn extend_lease(&self, end: Time) {
        let mut state = self.state();
        state.lease_end = state.lease_end.max(end);
    }

    pub(super) fn give_call(&self) {
        let mut state = self.state();
        (state.is_taken_away, state.finished) = (false, None);
    }

    pub(super) fn note_finished(&self, id: CallId) {
        self.state().finished = Some(id);
    }

    /// A piece whose files are saved from now on has that call's work, and so must lack the call.
    pub(crate) fn finished(&self) -> Option<CallId> {
        let state = self.state();
        state.finished.filter(|_| !state.is_taken_away)
    }

    pub(crate) fn take_call_away(&self) {
        self.state().is_taken_away = true;
    }

    pub(crate) fn hold(&self) -> Hold<'_> {
        let mut state = self.state();
        state.holds += 1;
        state.enforce();
        Hold(self)
    }

    /// False if the call is taken away first.
    pub(super) fn await_lease(&self) -> bool {
        self.await_leave().is_some()
    }

    /// None if the command was kept from starting or was killed, and so is to run again. `patience` is the silence after
    /// which the job gives this node up.
    pub(super) fn run(&self, command: &mut Command, patience: Duration) -> io::Result<Option<ExitStatus>> {
        let Some(mut state) = self.await_leave() else { return Ok(None) };
        let Ok(mut switch) = DeadMansSwitch::arm(patience) else { return Ok(None) };
        let (group, lease_end) = (switch.group(), state.lease_end);
        let require_lease = move || if clock::now() < lease_end { Ok(()) } else { Err(LAPSED.into()) };
        // SAFETY: between `fork` and `exec` this only reads the clock.
        unsafe { command.process_group(group.as_raw_pid()).pre_exec(require_lease) };
        // Starting may wait for a disk, which must not hold up the worker. A hold that comes meanwhile is enforced below.
        drop(state);
        let mut child = match command.spawn() {
            Err(error) if is_passing(&error) || switch.has_tripped() => return Ok(None),
            child => child?,
        };
        state = self.state();
        state.running = Some(Running { group, first: Pid::from_child(&child), is_stopped: false });
        let (mut rest, mut is_killed) = (Duration::from_millis(1), false);
        let status = loop {
            if let Some(status) = child.try_wait().transpose() {
                break status;
            }
            is_killed |= state.is_taken_away || switch.has_tripped();
            match &state.running {
                Some(running) if is_killed => running.signal(Signal::KILL),
                _ => state.enforce(),
            }
            drop(state);
            switch.press();
            std::thread::sleep(rest);
            (rest, state) = (TICK.min(rest * 2), self.state());
        };
        state.running = None;
        drop(state);
        let is_cut_short =
            (is_killed || switch.has_tripped()) && !status.as_ref().is_ok_and(ExitStatus::success);
        if !is_cut_short {
            // What it has left running goes on, such as a mail that is being delivered.
            let _ = kill_process_group(group, Signal::CONT);
            switch.disarm();
        }
        status.map(|it| (!is_cut_short).then_some(it))
    }

    fn await_leave(&self) -> Option<MutexGuard<'_, State>> {
        loop {
            match self.state() {
                state if state.is_taken_away => return None,
                state if state.may_work() => return Some(state),
                _ => {}
            }
            std::thread::sleep(TICK);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

const LAPSED: rustix::io::Errno = rustix::io::Errno::TIMEDOUT;

/// Whether a start has failed for a reason that is the machine's, and not the command's.
fn is_passing(error: &io::Error) -> bool {
    let passing = [LAPSED.raw_os_error(), libc::EAGAIN, libc::ENOMEM, libc::EMFILE, libc::ENFILE];
    error.raw_os_error().is_some_and(|it| passing.contains(&it))
}

impl State {
    fn may_work(&self) -> bool {
        self.holds == 0 && clock::now() < self.lease_end
    }

    fn enforce(&mut self) {
        let must_stop = !self.may_work();
        let Some(running) = &mut self.running else { return };
        // Again and again, since a process may have been forked meanwhile, or woken by a batch system.
        if must_stop || running.is_stopped {
            running.signal(if must_stop { Signal::STOP } else { Signal::CONT });
        }
        running.is_stopped = must_stop;
    }
}

impl Running {
    /// An error means that a process has ended.
    fn signal(&self, signal: Signal) {
        // Such as `timeout` make groups of their own.
        let descendants = descendants(self.first);
        let _ = kill_process_group(self.group, signal);
        let _ = kill_process(self.group, Signal::CONT);
        descendants.into_iter().for_each(|pid| _ = kill_process(pid, signal));
    }
}

/// With `top` itself.
fn descendants(top: Pid) -> Vec<Pid> {
    let (mut found, mut next) = (vec![top], 0);
    while let Some(parent) = found.get(next) {
        for thread in std::fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten() {
            let list = std::fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            found.extend(list.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?)));
        }
        next += 1;
    }
    found
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.0.state().holds -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(1 << 30);

    fn eventually(holds: impl Fn() -> bool) {
        let began = std::time::Instant::now();
        while !holds() {
            assert!(began.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn without_a_lease_a_command_never_starts() {
        let (leash, place) = (Leash::default(), tempfile::tempdir().unwrap());
        std::thread::scope(|scope| {
            let run = || leash.run(Command::new("touch").arg(place.path().join("ran")), FOR_EVER);
            let running = scope.spawn(run);
            leash.take_call_away();
            assert_eq!(running.join().unwrap().unwrap(), None);
        });
        assert!(!place.path().join("ran").exists());
    }

    #[test]
    fn all_of_a_command_stops_with_the_lease_or_for_a_hold_and_dies_when_its_call_is_taken_away() {
        let (leash, place) = (Leash::default(), tempfile::tempdir().unwrap());
        let line = "timeout 999 sh -c 'echo $$ >next; mv next pid; exec sleep 999'; exit";
        let is_in = |states: &str| {
            let pid = std::fs::read_to_string(place.path().join("pid"));
            pid.is_ok_and(|it| states.contains(crate::proc_stat::of(it.trim()).map_or('Z', |it| it.state)))
        };
        leash.extend_lease(Time(FOR_EVER));
        std::thread::scope(|scope| {
            let run = || leash.run(Command::new("sh").args(["-c", line]).current_dir(&place), FOR_EVER);
            let running = scope.spawn(run);
            eventually(|| is_in("S"));
            leash.state().lease_end = Time::default();
            eventually(|| is_in("T"));
            leash.extend_lease(Time(FOR_EVER));
            eventually(|| is_in("S"));
            let _hold = leash.hold();
            eventually(|| is_in("T"));
            leash.take_call_away();
            assert_eq!(running.join().unwrap().unwrap(), None);
            eventually(|| is_in("Z"));
        });
    }
}
