//! The commands of `prctl` and `arch_prctl`.

use super::exceptions::STAYS_DUMPABLE;
use super::row::Action::Kernel;
use super::row::Rule::{Hint, Missing, Passes, Refused, Restored};
use super::row::Scope::{Everywhere, Rank};
use super::row::{Commands, Group, Row, UNKNOWN_IN_RANK, UNKNOWN_REASON, groups, refused};

pub(super) const PRCTL: Commands = Commands {
    argument: 0,
    groups: groups! {
        Passes, Kernel, "They only ask.": [
            PR_GET_PDEATHSIG, PR_GET_DUMPABLE, PR_GET_KEEPCAPS, PR_GET_TIMING, PR_GET_NAME, PR_GET_SECCOMP,
            PR_CAPBSET_READ, PR_GET_TSC, PR_GET_SECUREBITS, PR_GET_TIMERSLACK, PR_MCE_KILL_GET, PR_GET_CHILD_SUBREAPER,
            PR_GET_NO_NEW_PRIVS, PR_GET_TID_ADDRESS, PR_GET_THP_DISABLE, PR_GET_SPECULATION_CTRL = 52,
            PR_GET_TAGGED_ADDR_CTRL = 56, PR_GET_IO_FLUSHER = 58, PR_GET_MDWE = 66, PR_GET_MEMORY_MERGE = 68,
            PR_GET_AUXV = 0x4155_5856,
        ];
        Restored, Kernel, "A thread's name, and whether the rank adopts orphans.": [PR_SET_NAME, PR_SET_CHILD_SUBREAPER];
        Restored, Kernel, "Huge pages, the precision of timers, how the rank dies, and what the programs that it starts may do.": [
            PR_SET_THP_DISABLE, PR_SET_TIMERSLACK, PR_SET_PDEATHSIG, PR_MCE_KILL, PR_SET_NO_NEW_PRIVS,
        ];
        Hint, Kernel, "They affect speed alone.": [
            PR_SET_SPECULATION_CTRL = 53, PR_SET_MEMORY_MERGE = 67, PR_SET_TIMING, PR_FUTEX_HASH = 78,
        ];
        Hint, Kernel, "They affect debuggers, profilers and core dumps.": [
            PR_SET_PTRACER, PR_SET_VMA, PR_TASK_PERF_EVENTS_DISABLE, PR_TASK_PERF_EVENTS_ENABLE,
        ];
        Hint, Kernel, "They affect only a process that has capabilities.": [PR_SET_KEEPCAPS, PR_CAP_AMBIENT];
        Missing(libc::EINVAL), Kernel, "They would stop cutline from intercepting calls, or from restoring timers.": [
            PR_SET_SYSCALL_USER_DISPATCH = 59, PR_SET_MDWE = 65, PR_TIMER_CREATE_RESTORE_IDS = 77,
        ];
        Refused { scope: Rank, cure: "leave the rank dumpable, and limit core dumps with `ulimit -c 0`", unless: Some(STAYS_DUMPABLE) }, Kernel, "hides the rank's memory from the snapshots": [
            PR_SET_DUMPABLE,
        ];
        refused(Rank, "start cutline with the rights that the program should have"), Kernel, "changes the rank's rights, and a restore would undo that": [
            PR_SET_SECCOMP, PR_CAPBSET_DROP, PR_SET_SECUREBITS,
        ];
        UNKNOWN_IN_RANK, Kernel, UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};

pub(super) const ARCH_PRCTL: Commands = Commands {
    argument: 0,
    groups: groups! {
        Passes, Kernel, "They only ask.": [
            ARCH_GET_FS = 0x1003, ARCH_GET_GS = 0x1004, ARCH_GET_CPUID = 0x1011, ARCH_GET_XCOMP_SUPP = 0x1021,
            ARCH_GET_XCOMP_PERM = 0x1022, ARCH_GET_XCOMP_GUEST_PERM = 0x1024, ARCH_GET_UNTAG_MASK = 0x4001,
            ARCH_GET_MAX_TAG_BITS = 0x4003, ARCH_SHSTK_STATUS = 0x5005,
        ];
        Restored, Kernel, "The GS register, and the permission to use AMX.": [ARCH_SET_GS = 0x1001, ARCH_REQ_XCOMP_PERM = 0x1023];
        Missing(libc::EINVAL), Kernel, "Shadow stacks and tagged addresses could not be restored. Most machines have neither.": [
            ARCH_CET_STATUS = 0x3001, ARCH_ENABLE_TAGGED_ADDR = 0x4002, ARCH_SHSTK_ENABLE = 0x5001,
            ARCH_SHSTK_DISABLE = 0x5002, ARCH_SHSTK_LOCK = 0x5003,
        ];
        refused(Everywhere, "link the program with the C library, and use its threads"), Kernel, "replaces the C library's thread-local storage": [
            ARCH_SET_FS = 0x1002,
        ];
        UNKNOWN_IN_RANK, Kernel, UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};
