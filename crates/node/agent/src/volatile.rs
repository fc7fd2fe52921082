//! Recognises file systems that a power cut empties.

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;
const OVERLAY: u32 = 0x794c_7630;
/// A loop device may be mounted over its own file, whose path then leads back to it.
const LOOPS_MAX: u32 = 8;

/// Whether a directory, which need not exist yet, lies on a file system that a power cut empties.
pub fn is_in_memory(directory: &Path) -> bool {
    let nearest = || directory.ancestors().chain([Path::new(".")]).find(|it| it.exists());
    is_visibly_in_memory(directory) || nearest().is_some_and(|it| hides_memory(it).unwrap_or(false))
}

/// The same, as far as that can be told without waiting for a sync.
pub fn is_visibly_in_memory(directory: &Path) -> bool {
    rests_on_memory(directory, LOOPS_MAX, false)
}

/// Whether a directory lies on a loop device whose file is in memory.
pub fn is_on_an_image_in_memory(directory: &Path) -> bool {
    is_visibly_in_memory(directory) && !rests_on_memory(directory, 0, false)
}

/// Whether a directory lies on a loop device whose file is out of sight, as in a container, and so may be in memory.
pub fn is_on_a_hidden_image(directory: &Path) -> bool {
    !is_visibly_in_memory(directory) && rests_on_memory(directory, LOOPS_MAX, true)
}

/// Follows so many loop devices to their files.
fn rests_on_memory(directory: &Path, loops: u32, counts_hidden: bool) -> bool {
    // A file that this user may not look at is judged by the nearest directory that can be seen.
    let is_in_memory = |image: &Path| {
        loops > 0
            && if !matches!(image.try_exists(), Ok(false)) {
                rests_on_memory(image, loops - 1, counts_hidden)
            } else {
                counts_hidden
            }
    };
    let look =
        |path: &Path| Ok((path.canonicalize()?, rustix::fs::statfs(path)?.f_type, path.metadata()?.dev()));
    let nearest = directory.ancestors().find_map(|it| cutline_private::with_retries(|| look(it)).ok());
    let Some((path, kind, device)) = nearest else { return false };
    match kind as u32 {
        TMPFS | RAMFS => true,
        OVERLAY => {
            let mounts = fs::read_to_string("/proc/self/mounts").unwrap_or_default();
            // In a container, that path is the host's. An overlay cannot be another's upper layer.
            let is_visible =
                |upper: &&Path| rustix::fs::statfs(*upper).is_ok_and(|it| it.f_type as u32 != OVERLAY);
            upper_layer(&mounts, &path)
                .filter(is_visible)
                .is_some_and(|it| rests_on_memory(it, loops, counts_hidden))
        }
        _ => {
            let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
            is_ram_disk(Path::new(&format!("/sys/dev/block/{major}:{minor}")), &is_in_memory)
        }
    }
}

/// Whether `directory` is on an overlay that has nowhere to write a page to, so that it is still dirty after a sync.
fn hides_memory(directory: &Path) -> io::Result<bool> {
    // Memory keeps no blocks in reserve. An ext4 does, and with `data=journal` its pages stay dirty too.
    let upper = rustix::fs::statfs(directory)?;
    if upper.f_type as u32 != OVERLAY || upper.f_bavail != upper.f_bfree {
        return Ok(false);
    }
    // Before Linux 6.10, an overlay's file cannot be made without a name. It then has one for an instant.
    let file = tempfile::tempfile_in(directory)?;
    rustix::io::write(&file, &[1; 4096])?;
    // SAFETY: the mapping is fresh, and only the kernel looks at it.
    let (page, smaps) = unsafe {
        let page =
            mmap(std::ptr::null_mut(), 1, ProtFlags::READ, MapFlags::SHARED | MapFlags::POPULATE, &file, 0)?;
        let synced = msync(page, 1, MsyncFlags::SYNC);
        let smaps = fs::read("/proc/self/smaps");
        munmap(page, 1).and(synced)?;
        (format!("{:08x}-", page as usize), smaps?)
    };
    let smaps = String::from_utf8_lossy(&smaps);
    let mut lines =
        smaps.lines().skip_while(|it| !it.starts_with(&page)).take_while(|it| !it.starts_with("VmFlags"));
    Ok(lines.any(|it| it.starts_with("Private_Dirty:") && !it.ends_with(" 0 kB")))
}

/// Where the overlay that `path` lies in keeps what is written to it.
fn upper_layer<'a>(mounts: &'a str, path: &Path) -> Option<&'a Path> {
    let mounts = mounts.lines().filter_map(|line| Some((line.split(' ').nth(1)?, line.split(' ').nth(3)?)));
    let (_, options) = mounts.filter(|(top, _)| path.starts_with(top)).max_by_key(|(top, _)| top.len())?;
    options.split(',').find_map(|option| option.strip_prefix("upperdir=")).map(Path::new)
}

/// `device` is its directory in sysfs. A partition lies in its disk's, and a volume lists the devices that it is made of.
fn is_ram_disk(device: &Path, is_in_memory: &dyn Fn(&Path) -> bool) -> bool {
    let Ok(device) = device.canonicalize() else { return false };
    let is_ram =
        |name: &str| ["zram", "ram"].contains(&name.trim_end_matches(|it: char| it.is_ascii_digit()));
    let mut parts = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
    device.iter().rev().take(2).any(|name| name.to_str().is_some_and(is_ram))
        || parts.any(|part| is_ram_disk(&part.path(), is_in_memory))
        || device.ancestors().take(2).filter_map(backing_file).any(|it| is_in_memory(&it))
}

/// That of a loop device, or its directory if it has been deleted. In a container the path is the host's, and is not found.
fn backing_file(device: &Path) -> Option<PathBuf> {
    let name = fs::read_to_string(device.join("loop/backing_file")).ok()?;
    let file = Path::new(name.trim_end_matches('\n'));
    Some(if name.ends_with(" (deleted)\n") { file.parent()? } else { file }.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ram_disks_are_known_also_under_a_partition_or_a_volume() {
        let sysfs = cutline_fuzz::scratch_folder();
        let path = |name: &str| sysfs.path().join(name);
        for name in ["zram0", "ram1/ram1p1", "sda/sda1", "dm-0/slaves", "dm-1/slaves"] {
            fs::create_dir_all(path(name)).unwrap();
        }
        std::os::unix::fs::symlink(path("zram0"), path("dm-0/slaves/zram0")).unwrap();
        std::os::unix::fs::symlink(path("sda/sda1"), path("dm-1/slaves/sda1")).unwrap();
        let verdicts =
            ["zram0", "ram1/ram1p1", "dm-0", "sda/sda1", "dm-1"].map(|it| is_ram_disk(&path(it), &|_| false));
        assert_eq!(verdicts, [true, true, true, false, false]);
    }

    #[test]
    fn the_upper_layer_is_that_of_the_innermost_mount() {
        let mounts = "overlay / overlay rw,lowerdir=/a,upperdir=/run/up,workdir=/run/w 0 0\n\
                      overlay /opt overlay ro,lowerdir=/b:/c 0 0\n";
        assert_eq!(upper_layer(mounts, Path::new("/var/tmp")), Some(Path::new("/run/up")));
        assert_eq!(upper_layer(mounts, Path::new("/opt/x")), None);
    }
}
