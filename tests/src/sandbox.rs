//! A folder and the processes started in it, both gone when the test ends.
//!
//! ```text
//! bin/    cutline and the programs, where an unprivileged user can reach them
//! work/   the working folder of everything that runs
//! state/  cutline's --dir        cues/  see cues.h        events, stdout, stderr
//! ```

use crate::Outcome;
use crate::loopback::Loopback;
use crate::procfs::session_of;
use rustix::process::{self, Pid, Signal};
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{Read, Seek};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, thread};
use tempfile::TempDir;

const NOBODY: u32 = 65534;
/// Only a hang takes this long, even on two busy cores.
const PATIENCE: Duration = Duration::from_secs(180);

pub struct Sandbox {
    root: TempDir,
    sessions: Mutex<Vec<Pid>>,
    loopback: Mutex<Vec<Loopback>>,
}

impl Default for Sandbox {
    fn default() -> Self {
        let root = TempDir::with_prefix("cutline-test-").unwrap();
        let sandbox = Self { root, sessions: Mutex::default(), loopback: Mutex::default() };
        for folder in ["", "bin", "work", "cues", "tmp"] {
            sandbox.make_folder(folder);
        }
        sandbox
    }
}

impl Sandbox {
    pub fn path(&self, inside: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(inside)
    }

    /// Makes a folder that belongs to the user who runs the job.
    pub fn make_folder(&self, inside: impl AsRef<Path>) -> PathBuf {
        let path = self.path(inside);
        fs::create_dir_all(&path).unwrap();
        hand_over(&path);
        path
    }

    /// Keeps a block's pieces out of the archive for longer than any test waits. A writer turns to the block's next
    /// store after two seconds.
    pub fn lock_stores(&self, first: &str) -> Vec<fs::File> {
        let lock = |store: String| {
            let path = format!("{store}/lock");
            self.write(&path, "");
            let file = fs::File::open(self.path(path)).unwrap();
            file.lock().map(|()| file).unwrap()
        };
        (2..=100).map(|number| format!("{first}.{number}")).chain([first.into()]).map(lock).collect()
    }

    /// Writes a file that belongs to the user who runs the job.
    pub fn write(&self, inside: impl AsRef<Path>, contents: impl AsRef<[u8]>) {
        let path = self.path(inside);
        // The folders above the sandbox are the machine's, and stay so.
        let folders = path.ancestors().skip(1).take_while(|folder| folder.starts_with(self.root.path()));
        folders.for_each(|folder| drop(self.make_folder(folder)));
        fs::write(&path, contents).unwrap();
        hand_over(&path);
    }

    /// Empty if there is no such file yet.
    pub fn read(&self, inside: impl AsRef<Path>) -> String {
        String::from_utf8_lossy(&fs::read(self.path(inside)).unwrap_or_default()).into_owned()
    }

    /// Puts a file that we built into `bin/`. Any other program is left to be found as it is named.
    pub fn install(&self, program: &Path) -> PathBuf {
        let installed = self.path("bin").join(program.file_name().unwrap());
        // A build that runs beside a long test takes the original away for a while.
        if !program.is_absolute() || program.starts_with("/usr") || !(program.exists() || installed.exists())
        {
            return program.to_owned();
        }
        if !installed.exists() {
            if fs::hard_link(program, &installed).is_err() {
                // Not by this process: a child of another thread could still have it open for writing when it is run.
                crate::build::run(Command::new("cp").args([program, &installed]));
            }
            fs::set_permissions(&installed, Permissions::from_mode(0o755)).unwrap();
        }
        installed
    }

    pub fn cutline(&self) -> Command {
        let [cutline, ..] = crate::build::cutline().map(|file| self.install(&file));
        self.command(cutline)
    }

    /// A command for [`Self::spawn`] or [`Self::run`]: never root, and deaf to the settings of whoever tests.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.path("work")).stdin(Stdio::null()).env_clear();
        command.env("PATH", "/usr/local/bin:/usr/bin:/bin:/usr/sbin:/sbin");
        command.env("HOME", self.path("tmp")).env("TMPDIR", self.path("tmp"));
        // Small disks are made of memory, and on some machines so is `/tmp`.
        command.env("CUTLINE_ALLOW_MEMORY_STORE", "1");
        command
            .envs(env::vars().filter(|(name, _)| name.starts_with("CUTLINE_") || name.starts_with("RUST_")));
        if process::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    /// Starts a session, by which its descendants are known later. It dies with the calling thread.
    pub fn spawn(&self, command: &mut Command) -> Child {
        let detach = || {
            process::setsid()?;
            Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?)
        };
        // SAFETY: the closure makes two system calls, and neither allocates nor locks.
        let child = unsafe { command.pre_exec(detach) }.spawn().expect("the command starts");
        self.sessions.lock().unwrap().push(Pid::from_child(&child));
        child
    }

    /// The first three numbers of some loopback addresses, and the first of ten ports. They are this sandbox's until its
    /// processes have ended.
    pub(crate) fn claim_loopback(&self) -> (String, u16) {
        let claim = Loopback::claim();
        let found = (claim.network.clone(), claim.first_port);
        self.loopback.lock().unwrap().push(claim);
        found
    }

    /// Runs a command to its end.
    pub fn run(&self, command: &mut Command) -> Outcome {
        // Files, because a pipe would stay open in any process that the command leaves running.
        let [stdout, stderr] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let mut child =
            self.spawn(command.stdout(stdout.try_clone().unwrap()).stderr(stderr.try_clone().unwrap()));
        let status = patiently(&format!("{command:?} to end"), || child.try_wait().unwrap());
        Outcome::new(status, contents(stdout), contents(stderr))
    }

    /// The live processes that were started here, directly or not.
    pub fn processes(&self) -> Vec<Pid> {
        let sessions = self.sessions.lock().unwrap();
        // A zombie has neither link.
        let points_here = |pid: Pid, link: &str| {
            fs::read_link(format!("/proc/{pid}/{link}")).is_ok_and(|path| path.starts_with(self.root.path()))
        };
        // The session alone proves nothing: once it is empty, its number may go to a stranger.
        let is_in_our_session = |pid| session_of(pid).is_some_and(|session| sessions.contains(&session));
        let is_ours =
            |&pid: &Pid| points_here(pid, "exe") || points_here(pid, "cwd") && is_in_our_session(pid);
        let names = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?)).filter(is_ours).collect()
    }

    /// Kills every process at once, as a power cut would, and waits until they are gone.
    pub fn kill_all(&self) {
        while let alive @ [_, ..] = &self.processes()[..] {
            for signal in [Signal::STOP, Signal::KILL] {
                alive.iter().for_each(|&pid| _ = process::kill_process(pid, signal));
            }
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.kill_all();
        // Agents that were killed have left the links to their ranks' temporary directories.
        let links = fs::read_dir("/tmp").into_iter().flatten().flatten().map(|entry| entry.path());
        let ours = links.filter(|link| fs::read_link(link).is_ok_and(|it| it.starts_with(self.root.path())));
        ours.for_each(|link| drop(fs::remove_file(link)));
        // `CUTLINE_KEEP` leaves the folder to be looked at; there is no gain to measure. Off because it takes
        // up disk. Set it to trace a failure. No journal entry.
        if env::var_os("CUTLINE_KEEP").is_some() {
            eprintln!("kept {}", self.root.path().display());
            self.root.disable_cleanup(true);
        }
    }
}

/// Polls until `probe` has an answer, and fails the test if it never does.
#[track_caller]
pub fn patiently<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(answer) = probe() {
            return answer;
        }
        assert!(began.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain for {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

fn hand_over(path: &Path) {
    if process::geteuid().is_root() {
        chown(path, Some(NOBODY), Some(NOBODY)).unwrap();
    }
}

fn contents(mut file: File) -> String {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_from_another_file_system_can_be_run_while_other_threads_start_processes() {
        let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
        let program = elsewhere.path().join("true");
        fs::copy("/bin/true", &program).unwrap();
        let install_and_run = || {
            let sandbox = Sandbox::default();
            let mut child = sandbox.spawn(&mut sandbox.command(sandbox.install(&program)));
            assert!(child.wait().unwrap().success());
        };
        thread::scope(|scope| {
            (0..8).for_each(|_| _ = scope.spawn(|| (0..20).for_each(|_| install_and_run())))
        });
    }
}
