//! Keeps the device numbers that the program is shown, which each machine and each mount gives out in its own way.

use cutline_undo::numbers::Numbers;
use std::collections::BTreeMap;

/// A device for each mount point, which is spelled as the kernel lists it.
pub(super) type Mounts = BTreeMap<Vec<u8>, u64>;

/// The list has the numbers, so no file server is asked. Of two mounts on one point, the later hides the other.
pub(super) fn real() -> Mounts {
    let parse = |line: &[u8]| {
        let mut words = line.split(|byte| *byte == b' ');
        let (major, minor) = std::str::from_utf8(words.nth(2)?).ok()?.split_once(':')?;
        let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
        // Programs look those of the system's own file systems up in the kernel's lists.
        let point = words.nth(1)?;
        let is_systems = [&b"/proc"[..], b"/sys", b"/dev"]
            .iter()
            .any(|top| point.strip_prefix(*top).is_some_and(|rest| matches!(rest, [] | [b'/', ..])));
        (!is_systems || point.starts_with(b"/dev/shm")).then(|| (point.to_vec(), device))
    };
    let list = std::fs::read("/proc/thread-self/mountinfo").unwrap_or_default();
    list.split(|byte| *byte == b'\n').filter_map(parse).collect()
}

/// Each of this machine's devices with the number that its mount point has `shown`. Where one device stands for
/// several, or several for one, the deepest mount point comes last, and so counts.
pub(super) fn successors(shown: &Mounts) -> Vec<(u64, u64)> {
    let mut pairs =
        Vec::from_iter(real().into_iter().filter_map(|(at, real)| Some((at.len(), real, *shown.get(&at)?))));
    pairs.sort_unstable();
    pairs.into_iter().map(|(_, real, shown)| (real, shown)).collect()
}

pub(super) fn give(numbers: &mut Numbers, pairs: &[(u64, u64)]) {
    pairs.iter().for_each(|(real, shown)| numbers.give_device(*real, *shown));
}
