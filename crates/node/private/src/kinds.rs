//! What is known about each kind of file system. Whatever is not known counts as untrue, which is the safe way.
//!
//! The sources are in `journal/what-a-file-system-promises.md`.

/// Where the files are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    ThisMachine,
    Server,
    Kernel,
    Unknown,
}

/// When a change of a name becomes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Names {
    /// When its directory is synced.
    BySync,
    /// Likewise, and no later than any change of a name or a size that follows it.
    InOrder,
    /// Before the server answers. Such a server also has a file's bytes on its disk once the file is closed.
    OnAnswer,
    /// When a new file in its directory is synced. Syncing the directory itself does nothing.
    ByNewFile,
    /// When its directory is synced, unless the server has no such operation, which nothing shows. A new file in it helps then.
    BySyncOrNewFile,
}

/// What tells a deleted file from the next one that gets its inode number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbers {
    /// Nothing does.
    Bare,
    /// Only the generation in its handle does, since a free number is given out again at once.
    Reused,
    /// A number is not given out again, or not so soon.
    Lasting,
}

/// One row of the table.
#[derive(Clone, Copy, Debug)]
pub struct Kind {
    pub home: Home,
    pub names: Names,
    pub numbers: Numbers,
    /// `syncfs` makes all that this machine has changed durable.
    pub syncs_whole: bool,
    /// A file's names, size and mode can be had as they are now, whichever machine has changed them.
    pub has_fresh_status: bool,
    /// A write shows in the file's times by the next tick of the clock, on every machine that opens the file.
    pub has_prompt_times: bool,
    /// Its file handles, which hold a generation beside the inode number, are the same on all machines.
    pub has_stable_handles: bool,
    /// The server refuses the cached writes of a client that was cut off.
    pub evicts_clients: bool,
    /// A lock on a directory stays within this kernel.
    pub has_local_directory_locks: bool,
    /// A process that is killed in a call stays until the server has answered.
    pub holds_killed_callers: bool,
    /// A read that meets another client's write may wait long after that has ended. On MooseFS it waits 30 s.
    pub forgets_reads: bool,
    /// A client may keep outdated pages, and `O_DIRECT` gets past them without any alignment.
    pub keeps_stale_pages: bool,
    /// A client may give a made-up name to a file that is deleted while it is open, and the server forgets one without a name.
    pub makes_placeholders: bool,
    /// Any write may bring the error of an earlier one, whose bytes are then lost.
    pub reports_errors_late: bool,
    /// Zeros that have been written stay data, and do not become a hole.
    pub stores_zeros: bool,
}

pub const EXT4: u32 = 0xef53;
pub const OVERLAY: u32 = 0x794c_7630;
const XFS: u32 = 0x5846_5342;
const F2FS: u32 = 0xf2f5_2010;
const BTRFS: u32 = 0x9123_683e;
const ZFS: u32 = 0x2fc1_2fc1;
pub const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;
const HUGETLBFS: u32 = 0x9584_58f6;
const NFS: u32 = 0x6969;
const LUSTRE: u32 = 0x0bd0_0bd0;
const GPFS: u32 = 0x4750_4653;
const BEEGFS: u32 = 0x1983_0326;
const PANFS: u32 = 0xaad7_aaea;
const CEPH: u32 = 0x00c3_6400;
const WEKA: u32 = 0x1803_1977;
const AFS: u32 = 0x5346_414f;
const SMB: u32 = 0xff53_4d42;
const SMB2: u32 = 0xfe53_4d42;
const FUSE: u32 = 0x6573_5546;

const UNKNOWN: Kind = Kind {
    home: Home::Unknown,
    names: Names::BySync,
    numbers: Numbers::Bare,
    syncs_whole: false,
    has_fresh_status: false,
    has_prompt_times: false,
    has_stable_handles: false,
    evicts_clients: false,
    has_local_directory_locks: true,
    holds_killed_callers: false,
    forgets_reads: false,
    keeps_stale_pages: false,
    makes_placeholders: false,
    reports_errors_late: false,
    stores_zeros: false,
};

const DISK: Kind = Kind {
    home: Home::ThisMachine,
    numbers: Numbers::Lasting,
    syncs_whole: true,
    has_fresh_status: true,
    has_prompt_times: true,
    has_stable_handles: true,
    ..UNKNOWN
};

const SERVER: Kind =
    Kind { home: Home::Server, numbers: Numbers::Lasting, has_local_directory_locks: false, ..UNKNOWN };

impl Kind {
    /// For the type that `statfs` gives.
    pub const fn of(magic: u32) -> Self {
        match magic {
            EXT4 | XFS | OVERLAY => {
                Self { names: Names::InOrder, numbers: Numbers::Reused, stores_zeros: true, ..DISK }
            }
            F2FS => Self { numbers: Numbers::Reused, ..DISK },
            TMPFS => Self { stores_zeros: true, ..DISK },
            BTRFS | ZFS | RAMFS | HUGETLBFS => DISK,
            NFS => Self {
                names: Names::OnAnswer,
                syncs_whole: true,
                has_fresh_status: true,
                has_prompt_times: true,
                has_stable_handles: true,
                has_local_directory_locks: true,
                keeps_stale_pages: true,
                makes_placeholders: true,
                reports_errors_late: true,
                ..SERVER
            },
            LUSTRE => Self {
                names: Names::ByNewFile,
                has_fresh_status: true,
                has_prompt_times: true,
                evicts_clients: true,
                ..SERVER
            },
            // With `mmchfs -E no` its times lag by minutes, and nothing shows that setting.
            GPFS => Self { has_fresh_status: true, has_stable_handles: true, evicts_clients: true, ..SERVER },
            BEEGFS | PANFS | CEPH | WEKA | AFS => SERVER,
            SMB | SMB2 => Self { numbers: Numbers::Bare, ..SERVER },
            FUSE => Self {
                names: Names::BySyncOrNewFile,
                holds_killed_callers: true,
                forgets_reads: true,
                keeps_stale_pages: true,
                makes_placeholders: true,
                ..UNKNOWN
            },
            // proc, sysfs, cgroup (two kinds), debugfs, tracefs, devpts, mqueue, anonymous inodes, pipes, sockets.
            0x9fa0 | 0x6265_6572 | 0x0027_e0eb | 0x6367_7270 | 0x6462_6720 | 0x7472_6163 | 0x1cd1
            | 0x1980_0202 | 0x0904_1934 | 0x5049_5045 | 0x534f_434b => {
                Self { home: Home::Kernel, numbers: Numbers::Lasting, ..UNKNOWN }
            }
            _ => UNKNOWN,
        }
    }

    /// This asks the server, if there is one.
    pub fn behind(fd: impl rustix::fd::AsFd) -> rustix::io::Result<Self> {
        Ok(Self::of(rustix::fs::fstatfs(fd)?.f_type as u32))
    }
}
