//! The network between the machines of a [`crate::Cluster`], and what can go wrong with it.
//!
//! Each machine gets a network namespace on a private bridge, and a host name. The namespaces have no names:
//! they are held by descriptors, and vanish with the test. Where they cannot be made, as outside
//! [`crate::in_namespaces`] without root, the machines are loopback addresses, and the network cannot fail.

use crate::privilege::lacking;
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};
use std::{io, process, thread};

pub(crate) const MACHINES_MAX: usize = 10;

pub struct Lan {
    /// The first three numbers of every address.
    prefix: String,
    /// Empty on loopback. The last is the bridge's.
    places: Vec<Place>,
}

/// A network namespace and a host name.
struct Place([File; 2]);

impl Lan {
    pub(crate) fn new() -> Self {
        let on_loopback = |_| {
            let [a, b] = (rustix::thread::gettid().as_raw_pid() as u16).to_le_bytes();
            Self { prefix: format!("127.{}.{b}", a.max(1)), places: Vec::new() }
        };
        Self::bridged().unwrap_or_else(on_loopback)
    }

    fn bridged() -> io::Result<Self> {
        let places =
            (0..=MACHINES_MAX).map(|n| Place::new(format!("machine{n}"))).collect::<Result<_, _>>()?;
        let lan = Self { prefix: "192.0.2".into(), places };
        let hub = &lan.places[MACHINES_MAX];
        hub.shell("ip link add hub up type bridge && nft list ruleset")?;
        for (n, place) in lan.places[..MACHINES_MAX].iter().enumerate() {
            let namespace = format!("/proc/{}/fd/{}", process::id(), place.0[0].as_raw_fd());
            hub.shell(&format!(
                "ip link add port{n} up master hub type veth peer name eth0 netns {namespace}"
            ))?;
            let address = lan.host(n);
            place.shell(&format!(
                "ip addr add {address}/24 dev eth0 && ip link set eth0 up && ip link set lo up"
            ))?;
        }
        Ok(lan)
    }

    /// Whether the faults below are possible here.
    pub fn can_fail() -> bool {
        Self::bridged().map_or_else(|why| lacking("a network namespace", why), |_| true)
    }

    pub fn host(&self, machine: usize) -> String {
        format!("{}.{}", self.prefix, machine + 1)
    }

    /// Processes that `work` starts are on this machine.
    pub fn on<T>(&self, machine: usize, work: impl FnOnce() -> T) -> T {
        match self.places.get(machine) {
            Some(place) => place.visit(work),
            None => work(),
        }
    }

    /// Whatever `from` sends to `to` vanishes.
    pub fn cut_one_way(&self, from: &[usize], to: &[usize]) {
        self.treat(from, to, "drop");
    }

    fn treat(&self, from: &[usize], to: &[usize], verdict: &str) {
        let senders: Vec<String> = from.iter().map(|&machine| self.host(machine)).collect();
        to.iter().for_each(|&machine| {
            self.filter(machine, &format!("ip saddr {{ {} }} {verdict}", senders.join(", ")))
        });
    }

    pub fn cut(&self, these: &[usize], those: &[usize]) {
        self.cut_one_way(these, those);
        self.cut_one_way(those, these);
    }

    /// Nothing gets in or out, not even word that a process has died.
    pub fn unplug(&self, machine: usize) {
        self.cut(&[machine], &Self::all_but(machine));
    }

    /// Unplugs it for just so many seconds, by the kernel's clock: on a busy machine the commands that make and heal a
    /// cut take a second themselves.
    pub fn unplug_for(&self, machine: usize, seconds: u64) {
        let (others, now) = (Self::all_but(machine), || UNIX_EPOCH.elapsed().unwrap());
        for lead_s in 2.. {
            let start = now().as_secs() + lead_s;
            let end = start + seconds;
            let verdict = format!("meta time {start}-{end} counter drop");
            self.treat(&[machine], &others, &verdict);
            self.treat(&others, &[machine], &verdict);
            // Rules that came too late would make the cut shorter.
            if now().as_secs() < start {
                thread::sleep(Duration::from_secs(end).saturating_sub(now()));
                break;
            }
            self.heal();
        }
        let rules = self.places[machine].shell("nft list ruleset").unwrap();
        assert!(rules.contains("packets") && !rules.contains("packets 0 "), "nothing was dropped: {rules}");
        self.heal();
    }

    pub fn all_but(machine: usize) -> Vec<usize> {
        (0..MACHINES_MAX).filter(|&other| other != machine).collect()
    }

    pub fn lose_packets(&self, percent: u32) {
        let rule = format!("iif eth0 numgen random mod 100 < {percent} drop");
        (0..MACHINES_MAX).for_each(|machine| self.filter(machine, &rule));
    }

    /// Limits what each machine can send.
    pub fn throttle(&self, mbit_per_s: u32) {
        (0..MACHINES_MAX).for_each(|machine| self.throttle_one(machine, mbit_per_s));
    }

    pub fn throttle_one(&self, machine: usize, mbit_per_s: u32) {
        let limit =
            format!("tc qdisc replace dev eth0 root tbf rate {mbit_per_s}mbit burst 100k latency 50ms");
        self.places[machine].shell(&limit).unwrap();
    }

    /// Resets every TCP connection between this machine and another. Returns how many there were.
    pub fn reset_connections(&self, machine: usize) -> usize {
        let own = self.host(machine);
        let others = format!("dst {}.0/24 and not dst {own}", self.prefix);
        self.places[machine].shell(&format!("ss -HKtn state established '{others}'")).unwrap().lines().count()
    }

    pub fn heal(&self) {
        self.places
            .iter()
            .for_each(|place| _ = place.shell("tc qdisc del dev eth0 root; nft flush ruleset").unwrap());
    }

    fn filter(&self, machine: usize, rule: &str) {
        let chain = "add table ip faults; add chain ip faults in { type filter hook input priority 0; }";
        self.places[machine].shell(&format!("nft '{chain}; add rule ip faults in {rule}'")).unwrap();
    }
}

impl Place {
    fn new(host_name: String) -> io::Result<Self> {
        let make = move || {
            // SAFETY: what is unsafe to unshare is the table of descriptors, and these flags leave it alone.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWUTS) }?;
            rustix::system::sethostname(host_name.as_bytes())?;
            Self::here()
        };
        thread::spawn(make).join().unwrap()
    }

    fn here() -> io::Result<Self> {
        Ok(Self([File::open("/proc/thread-self/ns/net")?, File::open("/proc/thread-self/ns/uts")?]))
    }

    /// On the calling thread, because what a sandbox starts dies with the thread that started it.
    fn visit<T>(&self, work: impl FnOnce() -> T) -> T {
        let enter =
            |place: &Self| place.0.iter().for_each(|it| move_into_link_name_space(it.as_fd(), None).unwrap());
        let home = Self::here().unwrap();
        enter(self);
        let outcome = work();
        enter(&home);
        outcome
    }

    fn shell(&self, script: &str) -> io::Result<String> {
        let mut shell = Command::new("/bin/sh");
        let output =
            self.visit(|| shell.env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin").args(["-c", script]).output())?;
        match output.status.success() {
            true => Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
            false => Err(io::Error::other(format!("{script}: {}", String::from_utf8_lossy(&output.stderr)))),
        }
    }
}
