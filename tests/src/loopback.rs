//! Loopback addresses and ports for daemons that bind them by themselves, some time after they were chosen.

use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

const PORTS_EACH: u16 = 10;
/// All lie below the kernel's own range, where any connection could take one before the daemon does.
const FIRST_PORT: u16 = 21_000;

/// No other test is given them while this lasts.
pub(crate) struct Loopback {
    pub network: String,
    pub first_port: u16,
    /// An abstract name is known as far as a port is, in one network namespace, and goes with its holder.
    _claim: UnixListener,
}

impl Loopback {
    pub(crate) fn claim() -> Self {
        // Starting anywhere keeps a test away from what the last one's dying processes still hold.
        Self::claim_from(fastrand::u8(..))
    }

    fn claim_from(start: u8) -> Self {
        let claim = |number: u8| {
            let name = SocketAddr::from_abstract_name(format!("cutline-test-loopback-{number}")).unwrap();
            let _claim = UnixListener::bind_addr(&name).ok()?;
            let first_port = FIRST_PORT + u16::from(number) * PORTS_EACH;
            (first_port..first_port + PORTS_EACH)
                .all(|port| TcpListener::bind(("0.0.0.0", port)).is_ok())
                .then(|| Self { network: format!("127.254.{number}"), first_port, _claim })
        };
        (0..=u8::MAX).find_map(|step| claim(start.wrapping_add(step))).expect("some ports are free")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_that_begin_at_one_number_share_nothing_though_no_port_is_bound_yet() {
        let [first, second] = [7, 7].map(Loopback::claim_from);
        assert_ne!(first.network, second.network);
        assert!(first.first_port.abs_diff(second.first_port) >= PORTS_EACH);
    }
}
