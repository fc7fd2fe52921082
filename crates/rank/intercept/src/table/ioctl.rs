//! The requests of `ioctl`. A request's second byte names its driver, and its two highest bits say which way data goes.

use super::row::Action::{Files, Kernel, Run};
use super::row::Rule::{Hint, Journalled, Missing, Passes, Refused, RefusedIfHeld, Restored};
use super::row::Scope::{Everywhere, Rank};
use super::row::{Commands, Exception, Group, Row, UNKNOWN_CURE, UNKNOWN_REASON, groups, refused};
use cutline_guest::CriticalSection;
use cutline_guest::detour::{Arguments, syscall};
use std::ffi::c_long;

pub(super) const IOCTL: Commands = Commands {
    argument: 1,
    groups: groups! {
        Passes, Kernel, "They ask about a terminal, a pipe or a file.": [
            TCGETS, TCGETA, TIOCGWINSZ, TIOCGPGRP, TIOCGSID, TIOCGETD, TIOCMGET, TIOCOUTQ, FIOQSIZE = 0x5460,
            FIBMAP = 1, FIGETBSZ = 2, FS_IOC_FIEMAP = 0xc020_660b, BLKGETSIZE = 0x1260, BLKSSZGET, BLKIOMIN, BLKIOOPT,
            BLKPBSZGET, PROCMAP_QUERY = 0xc068_6611,
        ];
        Passes, Kernel, "They ask about the machine's network interfaces.": [
            SIOCGIFNAME, SIOCGIFCONF, SIOCGIFFLAGS, SIOCGIFADDR, SIOCGIFDSTADDR, SIOCGIFBRDADDR, SIOCGIFNETMASK,
            SIOCGIFMETRIC, SIOCGIFMTU, SIOCGIFHWADDR, SIOCGIFINDEX, SIOCGIFTXQLEN = 0x8942, SIOCGIFMAP, SIOCETHTOOL,
            SIOCATMARK = 0x8905, SIOCOUTQNSD = 0x894b,
        ];
        Passes, Kernel, "They ask Lustre about a file's layout, or about its servers.": [
            IOC_MDC_GETFILESTRIPE = 0x6915 & 0xffff, IOC_MDC_GETFILEINFO = 0x6916 & 0xffff,
            LL_IOC_MDC_GETINFO = 0x6917 & 0xffff, LL_IOC_LOV_GETSTRIPE = 0x669b & 0xffff,
            LL_IOC_LMV_GETSTRIPE = 0x66f1 & 0xffff, IOC_OBD_STATFS = 0x66a4 & 0xffff,
        ];
        Passes, Files, "It asks how much is left to read.": [FIONREAD];
        Restored, Files, "A descriptor's flags.": [FIONBIO, FIOCLEX, FIONCLEX];
        Journalled, Files, "They replace a file's bytes by another's.": [FICLONE, FICLONERANGE];
        Hint, Kernel, "How Lustre lays a file out, and advice to it. A file that a rollback makes again has its directory's layout.": [
            LL_IOC_LOV_SETSTRIPE = 0x669a & 0xffff, LL_IOC_LADVISE = 0x66fa & 0xffff,
        ];
        Missing(libc::ENOTTY), Kernel, "A rollback would not put these attributes back, and network file systems lack them too.": [
            FS_IOC_SETFLAGS, FS_IOC_SETVERSION, FS_IOC_FSSETXATTR = 0x401c_5820, FIDEDUPERANGE = 0xc018_9436,
            BTRFS_IOC_CLONE_OR_SUBVOLUME = 0x9400 & 0xff00,
        ];
        RefusedIfHeld, Kernel, "They set up a terminal, which no snapshot holds, or ask for a signal when a descriptor is ready.": [
            OTHER_TERMINAL_REQUESTS = 0x5400 & 0xff00, FIOSETOWN = 0x8901, SIOCSPGRP = 0x8902,
        ];
        RefusedIfHeld, Kernel, "They ask about a namespace, and some open another.": [
            NS_GET_USERNS = 0xb701, NS_GET_PARENT = 0xb702, NS_GET_NSTYPE = 0xb703, NS_GET_OWNER_UID = 0xb704,
        ];
        refused(Rank, "run the program on the processors alone"), Kernel, "uses a GPU, whose state no snapshot could hold": [
            NVIDIA_REQUESTS = 0xc000_4600 & 0xc000_ff00, DRM_REQUESTS = 0x6400 & 0xff00, AMD_KFD_REQUESTS = 0x4b00 & 0xff00,
        ];
        Passes, Kernel, "By its number, such a request takes no data from the program and only returns some.": [
            OTHER_READING_REQUESTS = 0x8000_0000 & 0xc000_0000,
        ];
        Refused { scope: Everywhere, cure: UNKNOWN_CURE, unless: Some(ON_A_FILE) }, Run(unknown_request), UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};

/// Tools try the requests of tapes and disks on ordinary files, as `tar -r` does, and expect to be turned down.
const ON_A_FILE: Exception = Exception {
    text: "it is made of a regular file or a directory, which is answered with `ENOTTY`",
    applies: |_, arguments| is_file(arguments[0]),
};

/// What the request would do to a file is not known, so the kernel never sees it.
unsafe fn unknown_request(number: c_long, arguments: Arguments) -> isize {
    if !CriticalSection::is_raised() && is_file(arguments[0]) {
        return -libc::ENOTTY as isize;
    }
    // SAFETY: the caller's arguments.
    unsafe { syscall(number, arguments) }
}

fn is_file(fd: usize) -> bool {
    // SAFETY: all zeros are a valid `stat`, which the kernel fills in or leaves alone.
    let mode = unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        syscall(libc::SYS_fstat, [fd, &raw mut status as usize]);
        status.st_mode
    };
    matches!(mode & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR)
}
