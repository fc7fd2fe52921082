//! Ties a name to the directory that had it when a command took it.
//!
//! Whoever can write to the directory above can give that name to another job's directory, which has the same owner, mode
//! and names. So every way through a pinned name is checked on the descriptor from which it goes on.

use crate::Untrusted;
use rustix::fd::OwnedFd;
use rustix::fs::{AtFlags, fstat, statat};
use rustix::io::Errno;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};

static PINS: Mutex<Vec<Weak<Pinned>>> = Mutex::new(Vec::new());
/// A rank has none, and must take no lock, since it may fork.
static HAS_PINS: AtomicBool = AtomicBool::new(false);

/// In force in this process for as long as it lives.
pub struct Pin(Arc<Pinned>);

pub(crate) struct Pinned {
    pub(crate) path: PathBuf,
    identity: (u64, u64),
    sign: &'static str,
    /// So that its number is not given to another.
    _directory: Option<OwnedFd>,
}

impl Pin {
    /// `sign` names a file that a command makes only as it takes a directory. One without it may take the pinned one's
    /// place, since a directory that has been wiped is made anew.
    pub fn new(path: &Path, directory: OwnedFd, sign: &'static str) -> io::Result<Self> {
        Ok(Self::register(Pinned {
            path: path.into(),
            identity: identity(&directory)?,
            sign,
            _directory: Some(directory),
        }))
    }

    /// For a child process, given the [`identity`](Self::identity) of a pin that its parent holds.
    pub fn inherit(path: &Path, identity: (u64, u64), sign: &'static str) -> Self {
        Self::register(Pinned { path: path.into(), identity, sign, _directory: None })
    }

    pub fn identity(&self) -> (u64, u64) {
        self.0.identity
    }

    fn register(pinned: Pinned) -> Self {
        let (pinned, mut pins) = (Arc::new(pinned), PINS.lock().expect("nothing panics under it"));
        pins.retain(|it| it.strong_count() > 0);
        pins.push(Arc::downgrade(&pinned));
        HAS_PINS.store(true, SeqCst);
        Self(pinned)
    }
}

/// The pin through which `path` leads, and the rest of the way.
pub(crate) fn above(path: &Path) -> Option<(Arc<Pinned>, &Path)> {
    let pins = HAS_PINS.load(SeqCst).then(|| PINS.lock().expect("nothing panics under it"))?;
    let leads_through = |pin: Arc<Pinned>| path.strip_prefix(&pin.path).ok().map(|rest| (pin, rest));
    pins.iter().filter_map(Weak::upgrade).find_map(leads_through)
}

impl Pinned {
    /// `directory` has just been opened by the pinned name.
    pub(crate) fn check(&self, directory: &OwnedFd) -> io::Result<()> {
        if identity(directory)? == self.identity {
            return Ok(());
        }
        match statat(directory, self.sign, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) => Err(Untrusted::OtherJob { path: self.path.clone() }.into()),
        }
    }
}

fn identity(directory: &OwnedFd) -> io::Result<(u64, u64)> {
    Ok(fstat(directory).map(|it| (it.st_dev, it.st_ino))?)
}
