//! The options that `setsockopt` takes. The only sockets that a snapshot can hold are pairs of local ones.

use super::row::Action::{ByCommand, Kernel};
use super::row::Rule::RefusedIfHeld;
use super::row::{Commands, Group, Row, Rule, UNKNOWN_IN_RANK, UNKNOWN_REASON, groups};

pub(super) const SETSOCKOPT: Commands = Commands {
    argument: 1,
    groups: groups! {
        Rule::ByCommand, ByCommand(&SOCKET_LEVEL), "Each option has a row of its own.": [SOL_SOCKET];
        RefusedIfHeld, Kernel, "Every option of these levels is for a network socket, which no snapshot holds.": [
            IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, IPPROTO_UDP, SOL_NETLINK,
        ];
        UNKNOWN_IN_RANK, Kernel, UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};

const SOCKET_LEVEL: Commands = Commands {
    argument: 2,
    groups: groups! {
        RefusedIfHeld, Kernel, "Plain settings. A snapshot holds only sockets whose options are as they were made.": [
            SO_SNDBUF, SO_RCVBUF, SO_SNDBUFFORCE, SO_RCVBUFFORCE, SO_RCVLOWAT, SO_OOBINLINE, SO_KEEPALIVE, SO_REUSEADDR,
            SO_BROADCAST, SO_DONTROUTE, SO_PRIORITY, SO_LINGER,
        ];
        RefusedIfHeld, Kernel, "Timeouts, stamps on messages, an offset for peeking, and settings of network sockets.": [
            SO_RCVTIMEO, SO_SNDTIMEO, SO_PASSCRED, SO_PASSSEC, SO_PASSPIDFD, SO_TIMESTAMP, SO_TIMESTAMPNS, SO_TIMESTAMPING,
            SO_PEEK_OFF, SO_REUSEPORT,
        ];
        UNKNOWN_IN_RANK, Kernel, UNKNOWN_REASON: [OTHERS = 0 & 0];
    },
};
