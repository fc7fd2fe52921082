//! The ports that a site's firewall lets a node listen on.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, TcpListener};
use std::{fmt, io, str::FromStr};

/// A range written `LOW-HIGH`, both included. By default, whatever the kernel offers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Ports {
    low: u16,
    high: u16,
}

impl Ports {
    /// `None` if any port will do.
    pub fn first(&self) -> Option<u16> {
        Some(self.low).filter(|&low| low != 0)
    }

    /// `None` if any port will do.
    pub fn count(&self) -> Option<u64> {
        self.first().map(|_| u64::from(self.high - self.low) + 1)
    }

    /// Listens on a free port of the range.
    pub fn bind(&self, ip: IpAddr) -> io::Result<TcpListener> {
        // Starting anywhere keeps processes that share the range from all trying the same ports.
        let count = u64::from(self.high - self.low) + 1;
        let start = RandomState::new().hash_one(0) % count;
        for step in 0..count {
            match TcpListener::bind((ip, self.low + ((start + step) % count) as u16)) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                settled => return settled,
            }
        }
        let message = format!("no port is free on {ip} in the range {self}; widen --ports");
        Err(io::Error::new(io::ErrorKind::AddrInUse, message))
    }
}

impl FromStr for Ports {
    type Err = String;

    fn from_str(text: &str) -> Result<Ports, String> {
        if text == "any" {
            return Ok(Ports::default());
        }
        text.split_once('-')
            .and_then(|(low, high)| Some(Ports { low: low.parse().ok()?, high: high.parse().ok()? }))
            .filter(|ports| (1..=ports.high).contains(&ports.low))
            .ok_or_else(|| format!("`{text}` is not a range of ports; write LOW-HIGH, such as 20000-20099"))
    }
}

impl fmt::Display for Ports {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Ports::default() { f.write_str("any") } else { write!(f, "{}-{}", self.low, self.high) }
    }
}
