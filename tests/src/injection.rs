//! Makes system calls of running processes fail, by attaching `strace` to them. It needs root.

use crate::patiently;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use tempfile::NamedTempFile;

/// The calls fail until this is dropped.
pub struct Injection {
    strace: Child,
    trace: NamedTempFile,
}

impl Injection {
    /// `fault` is what follows `inject=` for `strace`, such as `fsync,fdatasync:error=EIO:when=1`, where calls are
    /// counted for each thread. If there are `paths`, only calls on those count.
    pub fn start(processes: &[Pid], fault: &str, paths: &[PathBuf]) -> Self {
        let (trace, calls) = (NamedTempFile::new().unwrap(), fault.split(':').next().unwrap());
        let mut strace = Command::new("strace");
        strace.args(["-f", "-qq", "-y", "-e", &format!("trace={calls}"), "-e", &format!("inject={fault}")]);
        strace.arg("-o").arg(trace.path());
        strace.args(processes.iter().map(|pid| format!("--attach={pid}")));
        strace.args(paths.iter().map(|path| format!("--trace-path={}", path.display())));
        let injection = Self { strace: strace.spawn().expect("strace is installed"), trace };
        let is_traced = |pid: &Pid| {
            let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let status = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("status"));
            threads.all(|thread| !status(thread).is_ok_and(|status| status.contains("TracerPid:\t0\n")))
        };
        patiently("strace to attach", || processes.iter().all(is_traced).then_some(()));
        injection
    }

    pub fn has_struck(&self) -> bool {
        self.failed_calls().next().is_some()
    }

    pub fn strikes(&self) -> usize {
        self.failed_calls().count()
    }

    /// Also one that is still being delayed.
    pub fn has_seen_a_call(&self) -> bool {
        fs::read(self.trace.path()).unwrap().contains(&b'(')
    }

    /// Whether a thread is being delayed in a call whose line in the trace `is_it`. Its descriptors are then still open.
    pub fn is_holding(&self, is_it: impl Fn(&str) -> bool) -> bool {
        let trace = String::from_utf8_lossy(&fs::read(self.trace.path()).unwrap()).into_owned();
        let last_lines = BTreeMap::from_iter(trace.lines().map(|line| (line.split(' ').next(), line)));
        last_lines.into_values().any(|line| !line.contains(" = ") && is_it(line))
    }

    /// Waits for a call to fail, and lets all later ones succeed.
    #[track_caller]
    pub fn end_after_first(self) {
        patiently("a call to fail", || self.has_struck().then_some(()));
    }

    /// Waits until a fault with `signal=STOP` has stopped a thread, and returns the one that made the call. It stays
    /// stopped, and all later calls succeed. If the fault is `error=ERESTARTNOINTR`, it makes the call `number` as the
    /// first thing when it goes on.
    #[track_caller]
    pub fn end_once_stopped(self, number: libc::c_long) -> Pid {
        let thread = patiently("a call to be stopped", || {
            let thread = self.failed_calls().next()?.split(' ').next()?.to_owned();
            let trace = String::from_utf8_lossy(&fs::read(self.trace.path()).unwrap()).into_owned();
            let is_its = |line: &&str| line.split(' ').next() == Some(&thread);
            trace.lines().filter(is_its).find(|line| line.contains("stopped by SIGSTOP"))?;
            Pid::from_raw(thread.parse().ok()?)
        });
        // It would wait for ever to let go of a parent whose `vfork` child is stopped.
        kill_process(Pid::from_child(&self.strace), Signal::KILL).unwrap();
        drop(self);
        // `strace` has skipped the call by changing its number, and the kernel restarts none without that.
        let (id, place) = (thread.as_raw_pid(), libc::ORIG_RAX as usize * size_of::<usize>());
        // SAFETY: none of these calls touches our memory.
        unsafe {
            assert_eq!(libc::ptrace(libc::PTRACE_SEIZE, id, 0_usize, 0_usize), 0);
            assert_eq!(libc::waitpid(id, std::ptr::null_mut(), libc::__WALL), id);
            assert_eq!(libc::ptrace(libc::PTRACE_POKEUSER, id, place, number), 0);
            assert_eq!(libc::ptrace(libc::PTRACE_DETACH, id, 0_usize, 0_usize), 0);
        }
        thread
    }

    /// Ends a delay, and returns once the thread has left its call. If asked politely, `strace` would wait for the delay.
    pub fn let_held_calls_go(self) {
        let trace = String::from_utf8_lossy(&fs::read(self.trace.path()).unwrap()).into_owned();
        kill_process(Pid::from_child(&self.strace), Signal::KILL).unwrap();
        drop(self);
        for thread in trace.lines().filter_map(|line| line.split(' ').next()) {
            let is_busy = |stat: String| [") t ", ") R ", ") D "].iter().any(|state| stat.contains(state));
            let stat = || fs::read_to_string(format!("/proc/{thread}/stat"));
            patiently("a call to end", || (!stat().is_ok_and(is_busy)).then_some(()));
        }
    }

    fn failed_calls(&self) -> impl Iterator<Item = String> {
        let trace = String::from_utf8_lossy(&fs::read(self.trace.path()).unwrap()).into_owned();
        Vec::from_iter(trace.lines().filter(|line| line.contains("(INJECTED)")).map(String::from)).into_iter()
    }
}

impl Drop for Injection {
    fn drop(&mut self) {
        // It has ended by itself if its processes have.
        _ = kill_process(Pid::from_child(&self.strace), Signal::TERM);
        // It can wait for ever to detach from a process that is dying.
        let asked = std::time::Instant::now();
        patiently("strace to detach", || {
            (self.strace.try_wait().unwrap().is_some() || asked.elapsed().as_secs() >= 30).then_some(())
        });
        _ = self.strace.kill();
        self.strace.wait().unwrap();
        self.failed_calls().take(10).for_each(|call| eprintln!("{call}"));
    }
}
