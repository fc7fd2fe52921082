//! A process with the journal installed, which takes orders on its standard input.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

use cutline_files::{Hooks, hold};
use cutline_guest::JOURNAL_FD;
use cutline_protocol::Epoch;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering::SeqCst};

const ROLE: &str = "CUTLINE_TEST_ROLE";

/// Killed when dropped.
pub(crate) struct Rank {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Rank {
    pub(crate) fn start(journal: OwnedFd, folder: &Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.env(ROLE, "rank").current_dir(folder).stdin(Stdio::piped()).stdout(Stdio::piped());
        // SAFETY: these calls are safe between `fork` and `exec`.
        unsafe {
            command.pre_exec(move || {
                libc::dup2(journal.as_raw_fd(), JOURNAL_FD);
                libc::syscall(libc::SYS_close_range, 3, JOURNAL_FD - 1, libc::CLOSE_RANGE_CLOEXEC);
                Ok(())
            })
        };
        // A pipe, as a real rank has. Whatever file the tests' own errors go to is none of the job's.
        let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
        let errors = BufReader::new(process.stderr.take().unwrap());
        std::thread::spawn(|| errors.lines().map_while(Result::ok).for_each(|line| eprintln!("{line}")));
        Self { answers: BufReader::new(process.stdout.take().unwrap()), process }
    }

    pub(crate) fn tell(&mut self, order: &str) {
        writeln!(self.process.stdin.as_ref().unwrap(), "{order}").unwrap();
    }

    pub(crate) fn answer(&mut self) -> String {
        (&mut self.answers).lines().next().expect("the rank has died").unwrap()
    }

    pub(crate) fn survives(&mut self, order: &str) -> bool {
        self.answer_if_alive(order).is_some()
    }

    pub(crate) fn answer_if_alive(&mut self, order: &str) -> Option<String> {
        self.tell(order);
        (&mut self.answers).lines().next().map(Result::unwrap)
    }

    /// Kills it when its main thread is about to make that system `call` for `order`.
    pub(crate) fn kill_at(mut self, order: &str, call: libc::c_long) {
        self.stop_at(order, call, false);
    }

    /// Likewise for a `write` of one byte, which cannot be that of its last answer.
    pub(crate) fn kill_at_byte(mut self, order: &str) {
        self.stop_with(order, (libc::SYS_write, Some(libc::RDX)), false);
    }

    /// Holds it up for as long as `meanwhile` takes, when it has just made that system `call` for `order`.
    pub(crate) fn hold_after(&mut self, order: &str, call: libc::c_long, meanwhile: impl FnOnce()) -> String {
        self.hold(order, (call, libc::RAX), meanwhile)
    }

    /// Likewise, when it is about to.
    pub(crate) fn hold_before(
        &mut self,
        order: &str,
        call: libc::c_long,
        meanwhile: impl FnOnce(),
    ) -> String {
        self.hold(order, (call, libc::RDX), meanwhile)
    }

    fn hold(&mut self, order: &str, (call, count): (libc::c_long, i32), meanwhile: impl FnOnce()) -> String {
        // None of the journal's own writes is of one byte.
        self.stop_with(order, (call, Some(count)), false);
        meanwhile();
        self.release();
        self.answer()
    }

    /// Lets it go on after it has been stopped.
    pub(crate) fn release(&self) {
        // SAFETY: this request takes no pointer.
        assert_eq!(unsafe { libc::ptrace(libc::PTRACE_DETACH, self.process.id(), 0_i64, 0_i64) }, 0);
    }

    /// Likewise, when that call has been made.
    pub(crate) fn kill_after(mut self, order: &str, call: libc::c_long) {
        self.stop_at(order, call, true);
    }

    pub(crate) fn stop_at(&mut self, order: &str, call: libc::c_long, makes_it: bool) {
        self.stop_with(order, (call, None), makes_it);
    }

    /// Stops it just after it has made or removed so many names, also in the journal. False if it is done sooner.
    pub(crate) fn stop_after_name_changes(&mut self, order: &str, count: u32) -> bool {
        use libc::{SYS_renameat, SYS_renameat2, SYS_symlinkat, SYS_unlink, SYS_unlinkat};
        // Each call stops it twice: before and after.
        let mut stops_left = 2 * count;
        self.stop_when(order, false, |register| {
            let call = register(libc::ORIG_RAX);
            let creates = call == libc::SYS_openat && register(libc::RDX) & i64::from(libc::O_EXCL) != 0;
            let changes =
                [SYS_renameat, SYS_renameat2, SYS_symlinkat, SYS_unlink, SYS_unlinkat].contains(&call)
                    // These make and change a name's sheet.
                    || [libc::SYS_linkat, libc::SYS_lsetxattr].contains(&call);
            stops_left -= u32::from(creates || changes);
            stops_left == 0
        })
    }

    /// How many system calls its main thread makes for `order`.
    pub(crate) fn count_calls(&mut self, order: &str) -> u32 {
        let mut stops = 0;
        self.stop_when(order, false, |_| {
            stops += 1;
            false
        });
        self.release();
        assert_eq!(self.answer(), "ok");
        stops / 2
    }

    /// If there is a `register`, only a call that has 1 in it counts.
    fn stop_with(&mut self, order: &str, (call, register): (libc::c_long, Option<i32>), makes_it: bool) {
        let is_it = |read: &dyn Fn(i32) -> i64| {
            read(libc::ORIG_RAX) == call && register.is_none_or(|it| read(it) == 1)
        };
        assert!(self.stop_when(order, makes_it, is_it), "no such call was made");
    }

    /// `is_it` can read the registers. False if the order has been carried out without such a call.
    fn stop_when(
        &mut self,
        order: &str,
        makes_it: bool,
        mut is_it: impl FnMut(&dyn Fn(i32) -> i64) -> bool,
    ) -> bool {
        let pid = self.process.id() as libc::pid_t;
        // SAFETY: none of these requests takes a pointer into our memory.
        let trace = |request, at: i32, data: i32| unsafe {
            libc::ptrace(request, pid, i64::from(at), i64::from(data))
        };
        let next_signal = || {
            let mut status = 0;
            // SAFETY: the status outlives the call.
            assert!(unsafe { libc::waitpid(pid, &mut status, 0) } == pid && libc::WIFSTOPPED(status));
            Some(libc::WSTOPSIG(status)).filter(|it| *it != libc::SIGTRAP).unwrap_or(0)
        };
        assert_eq!([trace(libc::PTRACE_SEIZE, 0, 0), trace(libc::PTRACE_INTERRUPT, 0, 0)], [0, 0]);
        let mut signal = next_signal();
        self.tell(order);
        while !is_it(&|register| trace(libc::PTRACE_PEEKUSER, register * 8, 0)) {
            if rustix::io::ioctl_fionread(self.answers.get_ref()) != Ok(0) {
                return false;
            }
            assert_eq!(trace(libc::PTRACE_SYSCALL, 0, signal), 0);
            signal = next_signal();
        }
        if makes_it {
            assert_eq!(trace(libc::PTRACE_SYSCALL, 0, signal), 0);
            next_signal();
        }
        true
    }

    pub(crate) fn ask(&mut self, order: &str) -> String {
        self.tell(order);
        self.answer()
    }
}

impl Drop for Rank {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Runs before `main`, as the preloaded library's constructor does, while there is only one thread.
#[used]
#[unsafe(link_section = ".init_array")]
static PLAY_ROLE: extern "C" fn() = play_role;

static CUT_WANTED: AtomicU64 = AtomicU64::new(0);

static MAPPED: AtomicPtr<libc::c_void> = AtomicPtr::new(std::ptr::null_mut());
const MAPPED_BYTES: usize = 1 << 20;

extern "C" fn play_role() {
    let Ok(role) = std::env::var(ROLE) else { return };
    // A real rank's hooks have a heap of their own, but here they use the C library's. When that first shrinks a further
    // arena, it opens a file in `/proc` under the arena's lock, for which the hooks would wait for ever.
    // SAFETY: the call takes only numbers.
    assert_eq!(unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) }, 1);
    let hooks = Hooks {
        leader_killed: |_| {},
        snapshot_wanted: || (),
        cut_wanted: |epoch| CUT_WANTED.store(epoch.0, SeqCst),
        storing_begun: || (),
        arm_lease_timer: |_, _| true,
        disarm_lease_timer: |_| (),
        real_thread_id: |known| known,
        known_id: |real| real,
        received: || 0,
        refuse: |why| {
            eprintln!("{why}");
            std::process::exit(2)
        },
        fail: |why| panic!("{why}"),
        doubt: |why| {
            eprintln!("{why}");
            std::process::exit(65)
        },
    };
    let (input, output, errors) = (std::io::stdin(), std::io::stdout(), std::io::stderr());
    let standard = (role == "rank").then(|| [input.as_fd(), output.as_fd(), errors.as_fd()]);
    cutline_image::install().unwrap();
    cutline_files::install(standard, hooks).unwrap();
    cutline_intercept::install(cutline_intercept::Hooks {
        file_call: cutline_files::file_call,
        ..cutline_intercept::Hooks::PLAIN
    })
    .unwrap();
    let mut open = Vec::new();
    match standard {
        Some(_) => input.lines().for_each(|order| println!("{}", obey(&order.unwrap(), &mut open))),
        None => drop(obey(&role, &mut open)),
    }
    std::process::exit(0);
}

fn obey(order: &str, open: &mut Vec<File>) -> String {
    let number = |word: &str| word.parse::<u64>().unwrap();
    match order.split(' ').collect::<Vec<_>>()[..] {
        ["prepare", epoch] => cutline_files::prepare(Epoch(number(epoch))),
        ["cut", epoch] => cut(number(epoch)),
        ["search"] => cutline_files::find_names(),
        ["search", "again"] => cutline_files::find_names_again(),
        ["pause", epoch] => drop(hold().unwrap().capture(Epoch(number(epoch))).unwrap()),
        ["sealed", epoch] => cutline_files::note_sealed(Epoch(number(epoch))),
        ["ended", epoch] => cutline_files::note_ended(Epoch(number(epoch))),
        ["close", epoch] => {
            return cutline_files::close(Epoch(number(epoch)))
                .map_or_else(|it| it.to_string(), |()| "ok".into());
        }
        ["churn", seed, steps] => super::churn::run(number(seed), number(steps), open),
        ["entangle", seed, steps] => super::churn::entangle(number(seed), number(steps), open),
        ["shuffle", seed, steps] => super::churn::shuffle_folders(number(seed), number(steps)),
        ["open", name] => open.push(File::options().read(true).append(true).create(true).open(name).unwrap()),
        ["consult", name] => open.push(File::open(name).unwrap()),
        ["write", text] => open[0].write_all(text.as_bytes()).unwrap(),
        ["write", text, "with", "RWF_APPEND", "at", offset] => {
            let (fd, offset) = (open[0].as_raw_fd(), offset.parse().unwrap());
            let vector = libc::iovec { iov_base: text.as_ptr().cast_mut().cast(), iov_len: text.len() };
            // SAFETY: the call only reads the vector and its bytes.
            assert!(unsafe { libc::pwritev2(fd, &vector, 1, offset, libc::RWF_APPEND) } > 0);
        }
        ["empty", "read-only", name] => {
            File::options().read(true).custom_flags(libc::O_TRUNC).open(name).unwrap();
        }
        ["shorten", len] => open[0].set_len(number(len)).unwrap(),
        ["rename", from, to] => std::fs::rename(from, to).unwrap(),
        ["try", "rename", from, to] => drop(std::fs::rename(from, to)),
        ["try", "link", from, to] => drop(std::fs::hard_link(from, to)),
        ["try", "create", name] => drop(File::create_new(name)),
        ["link", from, to] => std::fs::hard_link(from, to).unwrap(),
        ["resize", name, mebibytes] => writable(name).set_len(number(mebibytes) << 20).unwrap(),
        ["patch", name, offset, text] => {
            writable(name).write_all_at(text.as_bytes(), number(offset)).unwrap()
        }
        ["race", name] => {
            let start = &std::sync::Barrier::new(4);
            let work = |offset| {
                start.wait();
                let file = File::options().read(true).write(true).create(true).truncate(false).open(name);
                file.unwrap().write_all_at(b"x", offset).unwrap();
            };
            std::thread::scope(|scope| (0..4).for_each(|it| _ = scope.spawn(move || work(it))));
        }
        // SAFETY: null stands for the present time.
        ["touch"] => assert_eq!(unsafe { libc::futimens(open[0].as_raw_fd(), std::ptr::null()) }, 0),
        ["idle", ms] => std::thread::sleep(std::time::Duration::from_millis(number(ms))),
        ["edit", name] => open.push(writable(name)),
        ["chmod", name, mode] => {
            let mode = std::os::unix::fs::PermissionsExt::from_mode(u32::from_str_radix(mode, 8).unwrap());
            std::fs::set_permissions(name, mode).unwrap()
        }
        ["copy", from, to] => drop(std::fs::copy(from, to).unwrap()),
        ["shut"] => open.clear(),
        ["put", offset, text] => open[0].write_all_at(text.as_bytes(), number(offset)).unwrap(),
        ["stat", name] => return std::fs::metadata(name).map_or("none".into(), |it| it.len().to_string()),
        ["changed", ref name @ ..] => {
            let status = name.first().map_or_else(|| open[0].metadata(), std::fs::metadata).unwrap();
            return format!("{}.{}", status.ctime(), status.ctime_nsec());
        }
        ["obstruct"] => cutline_files::tree_state().is_obstructed.store(true, SeqCst),
        ["wants", "cut"] => return (CUT_WANTED.load(SeqCst) > 0).to_string(),
        ["read"] => drop(open[0].read_at(&mut [0], 0).unwrap()),
        ["list", name] => {
            let names =
                std::fs::read_dir(name).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
            return Vec::from_iter(names.collect::<std::collections::BTreeSet<_>>()).join(" ");
        }
        ["crowd", count] => {
            (0..number(count)).for_each(|it| drop(std::fs::remove_file(format!("crowd/{it}"))))
        }
        // SAFETY: there is one thread, and the child only ends.
        ["fork"] => unsafe {
            if cutline_files::around_fork(|| libc::fork()) == 0 {
                libc::_exit(0);
            }
        },
        // SAFETY: no status is asked for.
        ["reap"] => assert!(unsafe { libc::wait(std::ptr::null_mut()) } > 0),
        ["mkdir", name] => std::fs::create_dir(name).unwrap(),
        ["try", "rmdir", name] => drop(std::fs::remove_dir(name)),
        ["lock", "shared"] => open[0].lock_shared().unwrap(),
        ["remove", name] => drop(std::fs::remove_file(name).or_else(|_| std::fs::remove_dir_all(name))),
        ["map"] => MAPPED.store(map(&open[0], libc::MAP_SHARED), SeqCst),
        ["map", "privately"] => MAPPED.store(map(&open[0], libc::MAP_PRIVATE), SeqCst),
        ["store", name] => {
            let file = File::options().read(true).write(true).open(name).unwrap();
            let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
            // SAFETY: the kernel chooses the place, and the file has a first byte.
            unsafe { *libc::mmap(std::ptr::null_mut(), 1, access, libc::MAP_SHARED, fd, 0).cast::<u8>() += 1 }
        }
        ["map", name] => MAPPED.store(map(&File::open(name).unwrap(), libc::MAP_SHARED), SeqCst),
        // SAFETY: nothing refers to the mapping.
        ["unmap"] => assert_eq!(unsafe { libc::munmap(MAPPED.load(SeqCst), MAPPED_BYTES) }, 0),
        ["scratch", name] => {
            open.insert(0, File::options().read(true).write(true).create_new(true).open(name).unwrap())
        }
        ["truncate", name] => drop(File::create(name).unwrap()),
        ["append", name, text] => return append(name, text),
        ["child", ..] => {
            let mut child = Command::new(std::env::current_exe().unwrap());
            assert!(
                child.env(ROLE, &order["child ".len()..]).stdout(Stdio::null()).status().unwrap().success()
            );
        }
        _ => panic!("no such order: {order}"),
    }
    "ok".into()
}

fn writable(name: &str) -> File {
    File::options().write(true).create(true).truncate(false).open(name).unwrap()
}

fn map(file: &File, flags: libc::c_int) -> *mut libc::c_void {
    // SAFETY: the kernel chooses the place.
    unsafe { libc::mmap(std::ptr::null_mut(), MAPPED_BYTES, libc::PROT_READ, flags, file.as_raw_fd(), 0) }
}

fn cut(epoch: u64) {
    cutline_files::find_names();
    hold().unwrap().capture(Epoch(epoch)).unwrap();
}

/// On another thread, so that this one can play the checkpointer.
fn append(name: &str, text: &str) -> String {
    std::thread::scope(|scope| {
        let write = || File::options().append(true).create(true).open(name)?.write_all(text.as_bytes());
        let (appending, mut answer) = (scope.spawn(write), "ok");
        while !appending.is_finished() {
            if let epoch @ 1.. = CUT_WANTED.load(SeqCst)
                && answer == "ok"
            {
                cut(epoch);
                answer = "cut first";
            }
            std::thread::yield_now();
        }
        appending.join().unwrap().unwrap();
        answer.into()
    })
}
