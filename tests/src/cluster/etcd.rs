//! Who the members of a cluster's own etcd are, by etcd's word.

use crate::Cluster;
use std::fs;

impl Cluster {
    /// The machines that run etcd, once there are `count` of them and all vote.
    #[track_caller]
    pub fn etcd_members(&mut self, count: usize) -> Vec<usize> {
        self.wait_for("etcd to be whole", |cluster| {
            let mut members = cluster.machines();
            members.retain(|&machine| !cluster.processes(machine, "etcd").is_empty());
            (members.len() == count && members.iter().all(|&it| cluster.etcd_voters(it) == count))
                .then_some(members)
        })
    }

    fn etcd_voters(&self, machine: usize) -> usize {
        let Some(etcd) = self.processes(machine, "etcd").pop() else { return 0 };
        let flags = fs::read_to_string(format!("/proc/{etcd}/cmdline")).unwrap_or_default();
        let flags: Vec<&str> = flags.split(['\0', '=']).collect();
        let mut etcdctl = self.sandbox.command("etcdctl");
        for (theirs, ours) in [
            ("--advertise-client-urls", "--endpoints"),
            ("--trusted-ca-file", "--cacert"),
            ("--cert-file", "--cert"),
            ("--key-file", "--key"),
        ] {
            etcdctl.args(flags.windows(2).filter(|pair| pair[0] == theirs).flat_map(|pair| [ours, pair[1]]));
        }
        let list = self
            .lan
            .on(machine, || self.sandbox.run(etcdctl.args(["--command-timeout=1s", "member", "list"])));
        let is_live_voter = |line: &&str| {
            line.ends_with("false")
                && self.machines().iter().any(|&it| line.contains(&format!("/{}:", self.lan.host(it))))
        };
        list.stdout.lines().filter(is_live_voter).count()
    }
}
