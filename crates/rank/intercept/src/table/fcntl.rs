//! The commands of `fcntl`.

use super::pointer::Pointer::Needs;
use super::row::Action::{Files, Kernel};
use super::row::Rule::{Hint, Missing, Passes, RefusedIfHeld, Restored, Translated};
use super::row::Scope::Everywhere;
use super::row::{Commands, Group, Row, UNKNOWN_CURE, UNKNOWN_REASON, groups, refused};

const LOCK: usize = size_of::<libc::flock>();

pub(super) const FCNTL: Commands = Commands {
    argument: 1,
    groups: groups! {
        Passes, Kernel, "They only ask.": [
            F_GETFD, F_GETPIPE_SZ, F_GET_SEALS, F_GETLEASE, F_GETOWN, F_GETOWN_EX = 16, F_GETSIG = 11,
            F_GETOWNER_UIDS = 17, F_DUPFD_QUERY = 1027, F_CREATED_QUERY = 1028, F_GET_RW_HINT = 1035,
            F_GET_FILE_RW_HINT = 1037,
        ];
        Restored, Files, "Descriptors, their flags, the size of a pipe, and locks.": [
            F_DUPFD, F_DUPFD_CLOEXEC, F_SETFD, F_GETFL, F_SETFL, F_SETPIPE_SZ, F_SETLK(Needs(2, LOCK)), F_SETLKW(Needs(2, LOCK)),
            F_OFD_SETLK(Needs(2, LOCK)), F_OFD_SETLKW(Needs(2, LOCK)),
        ];
        Translated, Files, "They see locks as of their own side of a snapshot.": [F_GETLK, F_OFD_GETLK];
        Hint, Kernel, "How long written data is expected to live.": [F_SET_RW_HINT = 1036, F_SET_FILE_RW_HINT = 1038];
        Missing(libc::EINVAL), Kernel, "Leases and notices of changes fail on network file systems too.": [
            F_SETLEASE, F_NOTIFY, F_GETDELEG = 1039, F_SETDELEG = 1040,
        ];
        Hint, Files, "Who gets which signal when a descriptor is ready. None is sent without `O_ASYNC`, which a snapshot refuses.": [
            F_SETOWN, F_SETOWN_EX = 15, F_SETSIG = 10,
        ];
        RefusedIfHeld, Files, "Seals against writing or resizing. The others are restored.": [F_ADD_SEALS];
        refused(Everywhere, UNKNOWN_CURE), Kernel, UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};
