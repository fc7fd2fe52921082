//! Has the kernel kill a command's process group once the agent has died, or has been frozen for too long.
//!
//! A machine that thaws would otherwise go on with its command before the agent could do anything. The switch is a child
//! process with a timer for its own `SIGKILL`, which the agent keeps putting off. It holds both ends of a pipe, whose
//! closing sends `SIGKILL` to the group. So no process has to run for the group to die.

use crate::clock;
use cutline_protocol::Time;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

const PRESS: u8 = 1;
const DISARM: u8 = 0;
const F_SETSIG: i32 = 10;

/// Dropping it kills the group, unless it has been disarmed.
pub(super) struct DeadMansSwitch {
    pid: Pid,
    socket: UnixStream,
    patience: Duration,
    /// Its timer runs at least until then.
    safe_until: Time,
}

impl DeadMansSwitch {
    pub(super) fn arm(patience: Duration) -> io::Result<Self> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(patience))?;
        // SAFETY: the child makes only system calls, and never returns.
        let pid = match unsafe { libc::fork() } {
            // SAFETY: this is that child.
            0 => unsafe { serve(theirs.as_raw_fd(), patience) },
            pid => Pid::from_raw(pid.max(0)).ok_or_else(io::Error::last_os_error)?,
        };
        drop(theirs);
        let mut switch = Self { pid, socket, patience, safe_until: clock::now() + patience };
        switch.ask(PRESS).map(|()| switch)
    }

    /// The process group that it kills, and leads.
    pub(super) fn group(&self) -> Pid {
        self.pid
    }

    pub(super) fn press(&mut self) {
        let began = clock::now();
        if self.ask(PRESS).is_ok() {
            self.safe_until = began + self.patience;
        }
    }

    /// Whether its time may have run out. A command may also kill its own group.
    pub(super) fn has_tripped(&self) -> bool {
        clock::now() >= self.safe_until
    }

    pub(super) fn disarm(&mut self) {
        let _ = self.ask(DISARM);
    }

    fn ask(&mut self, order: u8) -> io::Result<()> {
        self.socket.write_all(&[order]).and_then(|()| self.socket.read_exact(&mut [0]))
    }
}

impl Drop for DeadMansSwitch {
    fn drop(&mut self) {
        let _ = kill_process(self.pid, Signal::KILL);
        while waitpid(Some(self.pid), WaitOptions::empty()).err() == Some(rustix::io::Errno::INTR) {}
    }
}

/// # Safety
/// Only for the child of a `fork`.
unsafe fn serve(socket: i32, patience: Duration) -> ! {
    let descriptors_max = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(0);
    // SAFETY: all zeros are valid for these structures, and the calls touch nothing else.
    unsafe {
        let (mut all, mut event): (libc::sigset_t, libc::sigevent) = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_SETMASK, &all, std::ptr::null_mut());
        libc::prctl(libc::PR_SET_NAME, c"cutline-switch".as_ptr());
        libc::dup2(socket, 0);
        if libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0) != 0 {
            (1..descriptors_max as i32).for_each(|fd| _ = libc::close(fd));
        }
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        let (mut pipe, mut timer, mut order) = ([0; 2], 0_i32, PRESS);
        // The end that is closed last gets the signal.
        let is_armed = libc::setpgid(0, 0) == 0
            && libc::pipe(pipe.as_mut_ptr()) == 0
            && pipe.iter().all(|&end| {
                libc::fcntl(end, libc::F_SETOWN, -libc::getpid()) == 0
                    && libc::fcntl(end, F_SETSIG, libc::SIGKILL) == 0
                    && libc::fcntl(end, libc::F_SETFL, libc::O_ASYNC) == 0
            });
        // A user who has no timer left is still protected against the agent's death.
        let has_timer = libc::syscall(libc::SYS_timer_create, libc::CLOCK_BOOTTIME, &event, &mut timer) == 0;
        let setting = [0, 0, patience.as_secs(), patience.subsec_nanos().into()];
        while is_armed && libc::read(0, (&raw mut order).cast(), 1) == 1 {
            if order == DISARM {
                pipe.iter().for_each(|&end| _ = libc::fcntl(end, libc::F_SETFL, 0));
            } else if has_timer {
                libc::syscall(libc::SYS_timer_settime, timer, 0, setting.as_ptr(), 0_usize);
            }
            libc::write(0, (&raw const order).cast(), 1);
        }
        libc::_exit(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::process::{CommandExt, ExitStatusExt};
    use std::process::{Command, Stdio};

    #[test]
    fn a_group_that_is_frozen_with_its_switch_dies_without_thawing() {
        let switch = DeadMansSwitch::arm(Duration::from_secs(3)).unwrap();
        let group = switch.group();
        let mut child = Command::new("sleep").arg("999").process_group(group.as_raw_pid()).spawn().unwrap();
        rustix::process::kill_process_group(group, Signal::STOP).unwrap();
        assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
        assert!(switch.has_tripped());
    }

    #[test]
    fn only_a_switch_that_has_been_disarmed_leaves_its_group_alive() {
        for is_disarmed in [false, true] {
            let mut switch = DeadMansSwitch::arm(Duration::from_secs(999)).unwrap();
            let mut command = Command::new("cat");
            let mut child =
                command.stdin(Stdio::piped()).process_group(switch.group().as_raw_pid()).spawn().unwrap();
            is_disarmed.then(|| switch.disarm());
            drop(switch);
            assert_eq!(child.wait().unwrap().success(), is_disarmed);
        }
    }
}
