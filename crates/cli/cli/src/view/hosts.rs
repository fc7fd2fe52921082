//! What people call a node. Its own name has a port, which is another in each allocation.

use crate::job::Job;
use std::collections::HashMap;

pub(super) struct HostNames<'a> {
    /// The live nodes' machines.
    machines: HashMap<&'a str, &'a str>,
    /// How many nodes go by each machine's name, or each address.
    namesakes: HashMap<&'a str, usize>,
}

impl<'a> HostNames<'a> {
    pub(super) fn of(job: &'a Job) -> Self {
        let roster = job.live.iter().flat_map(|it| it.roster.iter());
        let machines = HashMap::from_iter(roster.map(|member| (&*member.name, &*member.host_name)));
        let nodes = std::collections::HashSet::<&str>::from_iter(
            job.record.hosts.iter().map(|it| &*it.name).chain(machines.keys().copied()),
        );
        let mut namesakes = HashMap::new();
        for node in nodes {
            let (address, machine) = (address(node), machines.get(node).copied());
            for name in address.into_iter().chain(machine.filter(|&it| Some(it) != address)) {
                *namesakes.entry(name).or_default() += 1;
            }
        }
        Self { machines, namesakes }
    }

    /// Nodes that share a machine keep their own names.
    pub(super) fn name(&self, node: &'a str) -> &'a str {
        let mut names = address(node).and(self.machines.get(node).copied()).into_iter().chain(address(node));
        names.find(|name| self.namesakes.get(name).is_none_or(|&count| count == 1)).unwrap_or(node)
    }
}

fn address(node: &str) -> Option<&str> {
    node.rsplit_once(':').map(|(host, _)| host)
}
