//! The operations of `futex`. The mask leaves out the flags for a private futex and for the clock.

use super::pointer::Pointer::Reads;
use super::row::Action::{Kernel, Run};
use super::row::Rule::{Missing, Passes, Translated};
use super::row::{Commands, Group, Row, groups};
use cutline_image::continuity::deadlines;

pub(super) const FUTEX: Commands = Commands {
    argument: 1,
    groups: groups! {
        Passes, Kernel, "A thread that is restored in a wait makes the call again.": [
            FUTEX_WAKE = 1 & 0x7f, FUTEX_WAIT = 0 & 0x7f, FUTEX_REQUEUE = 3 & 0x7f, FUTEX_CMP_REQUEUE = 4 & 0x7f,
            FUTEX_WAKE_OP = 5 & 0x7f, FUTEX_WAKE_BITSET = 10 & 0x7f,
        ];
        Translated, Run(deadlines::futex_wait), "The deadline goes by the program's clock.": [
            FUTEX_WAIT_BITSET = 9 & 0x7f (Reads(3, 16)),
        ];
        Missing(libc::ENOSYS), Kernel, "The rest are for locks that inherit priority, whose owner the kernel finds by an id that a restore changes. A mutex that asks for that is made an ordinary one.": [
            OTHERS = 0 & 0,
        ];
    },
};
