//! A disk that really forgets what was not synced: ext4 on a loop device, stopped without flushing.
//!
//! Killing processes cannot show a missing `fsync`, because the kernel still has their writes. Where nothing can
//! be mounted, as without root, a disk is a plain folder and forgets nothing.

use crate::build::run;
use crate::patiently;
use crate::privilege::lacking;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use rustix::mount::{UnmountFlags, unmount};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

/// Sparse.
const SIZE_BYTES: u64 = 2 << 30;
/// With these, ext4 does not come to the help of a program that forgot to sync.
const OPTIONS: &str = "loop,discard,noauto_da_alloc,commit=600";
const SHUT_DOWN: Opcode = opcode::read::<u32>(b'X', 125);
const WITHOUT_FLUSHING: u32 = 2;

pub struct Disk {
    pub folder: PathBuf,
    image: Option<PathBuf>,
}

pub(crate) fn may_mount() -> bool {
    let names_a_device = |free: Output| Path::new(String::from_utf8_lossy(&free.stdout).trim()).exists();
    crate::mounts::go_private()
        && Command::new("/sbin/losetup").arg("--find").output().is_ok_and(names_a_device)
}

impl Disk {
    /// `None`, with a notice, on a machine that cannot make one.
    pub fn forgetful(folder: PathBuf) -> Option<Self> {
        (may_mount() || lacking("loop devices", "none can be mounted")).then(|| Self::at(folder, true))
    }

    pub(crate) fn at(folder: PathBuf, may_mount: bool) -> Self {
        let disk = Self { image: may_mount.then(|| folder.with_extension("ext4")), folder };
        if let Some(image) = &disk.image {
            let owner = disk.folder.metadata().unwrap();
            File::create(image).unwrap().set_len(SIZE_BYTES).unwrap();
            let options = format!("lazy_journal_init,root_owner={}:{}", owner.uid(), owner.gid());
            run(Command::new("/sbin/mkfs.ext4").args(["-q", "-N", "20000", "-E", &options]).arg(image));
            disk.mount(image);
            disk.wipe();
        }
        disk
    }

    /// The first half of [`Self::lose_power`]: nothing more reaches the disk.
    pub fn stop(&self) {
        let root = File::open(&self.folder).unwrap();
        // SAFETY: this request reads one u32, which is what it is given.
        unsafe { ioctl(root, Setter::<SHUT_DOWN, u32>::new(WITHOUT_FLUSHING)) }.unwrap();
    }

    /// Whoever used it must be dead.
    pub fn lose_power(&self) {
        let Some(image) = &self.image else { return };
        self.stop();
        patiently("the disk to be let go", || unmount(&self.folder, UnmountFlags::empty()).ok());
        // It may live on for a moment in the mounts of a dying machine.
        let devices =
            || Command::new("/sbin/losetup").arg("--associated").arg(image).output().unwrap().stdout;
        patiently("its device to go", || devices().is_empty().then_some(()));
        self.mount(image);
    }

    pub(crate) fn is_mounted(&self) -> bool {
        self.image.is_some()
    }

    /// Every write waits, and cannot be interrupted, for as long as the answer is kept.
    pub fn freeze(&self) -> Frozen {
        assert!(self.is_mounted(), "only a disk of the test's own may be frozen");
        run(Command::new("/sbin/fsfreeze").arg("--freeze").arg(&self.folder));
        Frozen(self.folder.clone())
    }

    pub(crate) fn wipe(&self) {
        run(Command::new("find").arg(&self.folder).args(["-mindepth", "1", "-delete"]));
        self.sync();
    }

    /// Files may vanish meanwhile, as under any backup of a machine at work.
    pub(crate) fn back_up(&self) {
        Command::new("cp")
            .args(["-aT", "--sparse=always"])
            .arg(&self.folder)
            .arg(self.backup())
            .output()
            .unwrap();
    }

    pub(crate) fn go_back(&self) {
        self.wipe();
        run(Command::new("cp").arg("-aT").arg(self.backup()).arg(&self.folder));
        fs::remove_dir_all(self.backup()).unwrap();
        self.sync();
    }

    /// Flips a bit in every chunk of any size.
    pub(crate) fn rot(&self) {
        for pack in files_under(&self.folder).iter().filter(|file| file.extension() == Some("pack".as_ref()))
        {
            let Ok(file) = File::options().read(true).write(true).open(pack) else { continue };
            let (mut byte, mut offset) = ([0], 1000);
            while file.read_exact_at(&mut byte, offset).is_ok() {
                file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
                offset += 60_000;
            }
        }
    }

    pub(crate) fn detach(&self) {
        if self.image.is_some() {
            _ = unmount(&self.folder, UnmountFlags::DETACH);
        }
    }

    fn backup(&self) -> PathBuf {
        self.folder.with_extension("backup")
    }

    fn mount(&self, image: &Path) {
        run(Command::new("mount").args(["-o", OPTIONS]).args([image, &self.folder]));
    }

    fn sync(&self) {
        if self.image.is_some() {
            rustix::fs::syncfs(File::open(&self.folder).unwrap()).unwrap();
        }
    }
}

pub struct Frozen(PathBuf);

impl Drop for Frozen {
    fn drop(&mut self) {
        _ = Command::new("/sbin/fsfreeze").arg("--unfreeze").arg(&self.0).status();
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.detach();
    }
}

/// The folder may be changing.
pub(crate) fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
