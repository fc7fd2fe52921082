//! The time of change that the program is shown, which is the one that a file would have in a plain run.
//!
//! A pin, a rollback and a file that comes from a snapshot all move the kernel's, and nobody can set it back. So each of
//! those leaves the time to show in `times/INODE.shown`. That note holds while the file looks the same, and its real time is
//! no later than the note's own time of modification. So any later change shows. One of the job's that may fall into the
//! same tick of the clock removes the note.
//!
//! Unlike those of [`crate::times`], these notes prove nothing about a file's bytes, and are kept on file servers too.

use crate::disk::{make_directory, open_mark, parent, unless_absent};
use crate::identity::{Inode, Status};
use crate::journal::{DirectoryLock, Journal};
use crate::spare_notes::{self, Spare};
use crate::times::look;
use cutline_private::Anchor;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// As a note's time of modification: a pin is coming or going just now, so the note holds for any real time.
const OPEN_NS: u64 = 0;

fn note_path(journal: &Path, inode_number: u64) -> PathBuf {
    journal.join(format!("times/{inode_number:016x}.shown"))
}

/// The noted time, if the file that it is about has the time `real_ns`, and its `look` is the noted one.
fn read(path: &Path, is_remote: bool, real_ns: u64, look: impl FnOnce() -> Option<u32>) -> Option<u64> {
    if is_remote {
        // Another machine may have made the note since this one last missed it.
        Status::of(&Inode::open(parent(path)).ok()??.fd).ok()?;
    }
    let holds = |until_ns: u64| until_ns == OPEN_NS || real_ns <= until_ns;
    let Ok(note) = (if is_remote { Status::fresh(path) } else { Status::at(path) }) else {
        let spare = spare_notes::read(path).filter(|it| holds(it.until_ns))?;
        return (Some(spare.look) == look()).then_some(spare.shown_ns);
    };
    holds(note.modified_ns()).then_some(())?;
    let target = crate::link::read(path).ok()?;
    let (shown_ns, noted_look) = target.to_str()?.split_once('.')?;
    u64::from_str_radix(shown_ns, 16).ok().filter(|_| u32::from_str_radix(noted_look, 16).ok() == look())
}

fn write(path: &Path, shown_ns: u64, file: Status) -> io::Result<()> {
    let make = || {
        let path = Anchor::private(path)?;
        unless_absent(fs::remove_file(&*path))?;
        crate::link::make(format!("{shown_ns:x}.{:x}", look(file)), &*path).map_err(std::io::Error::from)
    };
    let made = unless_absent(make())
        .and_then(|it| it.map_or_else(|| make_directory(parent(path)).and_then(|()| make()), Ok));
    let spare = Spare { shown_ns, until_ns: file.changed_ns(), look: look(file) };
    made.inspect(|()| spare_notes::remove(path)).or_else(|error| spare_notes::write(path, spare).ok_or(error))
}

/// With no time, the note holds until now, by the clock of its file system.
fn hold_until(path: &Path, time_ns: Option<u64>) -> io::Result<()> {
    let exactly =
        |ns: u64| Timespec { tv_sec: (ns / 1_000_000_000) as i64, tv_nsec: (ns % 1_000_000_000) as i64 };
    let time = time_ns.map_or(Timespec { tv_sec: 0, tv_nsec: UTIME_NOW }, exactly);
    let times = Timestamps { last_access: time, last_modification: time };
    rustix::fs::utimensat(CWD, &*Anchor::private(path)?, &times, AtFlags::SYMLINK_NOFOLLOW)
        .or_else(|errno| spare_notes::hold_until(path, time_ns).ok_or(errno.into()))
}

fn remove(path: &Path) {
    unlink(path);
    spare_notes::remove(path);
}

fn unlink(path: &Path) {
    let _ = Anchor::private(path).and_then(|it| fs::remove_file(&*it));
}

/// Keeps other pins of the file from coming or going, since each would take the time that the other has left for the
/// job's. The holder may be frozen, so the wait has an end.
fn take_turn(journal: &Path, inode_number: u64) -> Option<Turn> {
    let path = journal.join(spare_notes::FILE);
    let file =
        open_mark(&path).or_else(|_| make_directory(parent(&path)).and_then(|()| open_mark(&path))).ok()?;
    spare_notes::reserve(&file);
    let byte = (inode_number % (1 << 30)) as i64;
    match wait_while(libc::EAGAIN, || DirectoryLock::set(&file, (libc::F_OFD_SETLK, libc::F_WRLCK), byte)) {
        Ok(()) => Some(Turn::Lock { _held: DirectoryLock(file) }),
        Err(error) if error.raw_os_error() == Some(libc::EAGAIN) => None,
        Err(_) => take_turn_without_locks(journal, inode_number),
    }
}

/// Only one can make a name. One that stays for too long is a dead holder's, and is taken over.
fn take_turn_without_locks(journal: &Path, inode_number: u64) -> Option<Turn> {
    let path = note_path(journal, inode_number).with_extension("turn");
    match wait_while(libc::EEXIST, || Ok(crate::link::mark(&*Anchor::private(&path)?)?)) {
        Err(error) if error.raw_os_error() != Some(libc::EEXIST) => None,
        _ => Some(Turn::Name(path)),
    }
}

fn wait_while(errno: i32, attempt: impl Fn() -> io::Result<()>) -> io::Result<()> {
    const PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);
    let began = std::time::Instant::now();
    loop {
        match attempt() {
            Err(error) if error.raw_os_error() == Some(errno) && began.elapsed() < PATIENCE => {}
            result => return result,
        }
        let _ = rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: 50_000 });
    }
}

enum Turn {
    Lock { _held: DirectoryLock },
    Name(PathBuf),
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Self::Name(path) = self {
            unlink(path);
        }
    }
}

/// Runs `change`, which makes or removes a pin. `status` asks about the file, and may fail once the pin has gone.
/// A note that cannot be written must not keep a full disk from being freed.
pub(crate) fn around_pin<T, E>(
    (journal, is_remote): (&Path, bool),
    status: impl Fn() -> io::Result<Status>,
    change: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    let Some(first) = status().ok().filter(|it| !it.is_directory()) else { return change() };
    let turn = take_turn(journal, first.inode().1);
    let before = turn.as_ref().and_then(|_| status().ok()).unwrap_or(first);
    let path = note_path(journal, before.inode().1);
    if read(&path, is_remote, before.changed_ns(), || Some(look(before))).is_none() {
        let _ = write(&path, before.changed_ns(), before);
        // The job may have renamed the file just now. If the count of links has changed, that is another rank's pin.
        let has_changed =
            |it: &Status| it.changed_ns() != before.changed_ns() && it.links() == before.links();
        let _ = status().ok().filter(has_changed).map(|now| write(&path, now.changed_ns(), now));
    }
    let _ = hold_until(&path, Some(OPEN_NS));
    let result = change();
    match status() {
        Ok(after) if after.links() == 0 => remove(&path),
        Err(_) if before.links() == 1 => remove(&path),
        after => drop(hold_until(&path, after.ok().map(|it| it.changed_ns()))),
    }
    result
}

/// Runs `link`, which pins `file` in the journal whose directory that is.
pub(crate) fn pin<T, E>(
    journal: &Path,
    file: &Inode<impl AsFd>,
    link: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    around_pin((journal, file.file_system.is_remote()), || file.status(), link)
}

/// Runs `remove`, which removes the pin at `path`.
pub(crate) fn unpin<T, E>(
    journal: &Path,
    path: &Path,
    remove: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    match Inode::open(path) {
        Ok(Some(file)) if !file.file_system.is_remote() => pin(journal, &file, remove),
        Ok(Some(file)) => {
            // A network client would not delete a file that we have open.
            drop(file);
            around_pin((journal, true), || Status::fresh(path), remove)
        }
        _ => remove(),
    }
}

/// What to show for a file with this inode number and time of change. `status` is asked only if a note may apply.
pub fn changed_ns(
    (journal, is_remote): (&Path, bool),
    (inode_number, real_ns): (u64, u64),
    status: impl FnOnce() -> Option<Status>,
) -> Option<u64> {
    read(&note_path(journal, inode_number), is_remote, real_ns, || status().map(look))
}

impl Journal {
    pub(crate) fn shown_changed_ns(&self, file: &Inode<impl AsFd>, now: Status) -> u64 {
        // Its last change has been a write.
        if now.is_regular() && now.changed_ns() == now.modified_ns() {
            return now.changed_ns();
        }
        let real = (now.inode().1, now.changed_ns());
        changed_ns((&self.entrance(), file.file_system.is_remote()), real, || Some(now)).unwrap_or(real.1)
    }

    /// For a file or directory that has just been put back, and that is shown `changed_ns` until it changes.
    pub fn show_changed_ns(&self, now: Status, changed_ns: u64) -> io::Result<()> {
        let path = note_path(&self.entrance(), now.inode().1);
        write(&path, changed_ns, now).and_then(|()| hold_until(&path, Some(now.changed_ns())))
    }

    /// Comes after a call of the job's that has moved a file's time of change, and perhaps nothing else.
    pub fn show_real_time(&self, file: Status) {
        remove(&note_path(&self.entrance(), file.inode().1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pins_that_come_and_go_at_once_leave_the_time_alone() {
        churn_pins(false);
    }

    /// A local disk stands in for the server.
    #[test]
    fn so_do_those_on_a_file_server() {
        churn_pins(true);
    }

    #[test]
    fn a_server_without_locks_gives_one_turn_at_a_time_and_outlasts_a_dead_holder() {
        let top = tempfile::tempdir_in("/dev/shm").unwrap();
        make_directory(&top.path().join("times")).unwrap();
        let name = note_path(top.path(), 7).with_extension("turn");
        std::mem::forget(take_turn_without_locks(top.path(), 7).unwrap());
        let began = std::time::Instant::now();
        let turn = take_turn_without_locks(top.path(), 7).unwrap();
        assert!(began.elapsed().as_secs() >= 1 && crate::link::exists(&name));
        drop(turn);
        assert!(!crate::link::exists(&name));
    }

    /// A directory in the link's place stands for a full disk.
    #[test]
    fn a_spare_note_holds_as_a_link_would() {
        let top = tempfile::tempdir_in("/dev/shm").unwrap();
        drop(take_turn(top.path(), 1));
        let (path, file) = (note_path(top.path(), 1), Status::at(top.path()).unwrap());
        fs::create_dir(&path).unwrap();
        write(&path, 5, file).unwrap();
        fs::remove_dir(&path).unwrap();
        hold_until(&path, Some(10)).unwrap();
        let ask = |real_ns| changed_ns((top.path(), false), (1, real_ns), || Some(file));
        assert_eq!([ask(10), ask(11)], [Some(5), None]);
        remove(&path);
        assert_eq!(ask(10), None);
    }

    fn churn_pins(is_remote: bool) {
        let top = tempfile::tempdir_in("/dev/shm").unwrap();
        let (journal, path) = (top.path(), top.path().join("file"));
        cutline_private::create_file(&path).unwrap();
        let file = Inode::open(&path).unwrap().unwrap();
        let first_ns = file.status().unwrap().changed_ns();
        let churn = |name: &str| {
            let link = journal.join(name);
            for _ in 0..300 {
                let (add, remove) = (|| fs::hard_link(&path, &link), || fs::remove_file(&link));
                if is_remote {
                    around_pin((journal, true), || file.status(), add).unwrap();
                    around_pin((journal, true), || Status::fresh(&link), remove).unwrap();
                } else {
                    pin(journal, &file, add).unwrap();
                    unpin(journal, &link, remove).unwrap();
                }
            }
        };
        std::thread::scope(|scope| drop(["a", "b", "c"].map(|name| scope.spawn(move || churn(name)))));
        let now = file.status().unwrap();
        assert_eq!(
            changed_ns((journal, false), (now.inode().1, now.changed_ns()), || Some(now)),
            Some(first_ns)
        );
    }
}
