//! Which network the nodes talk over: the one that `--interface` names, or the fastest that an allocation's nodes share.

use crate::answer::answer;
use anyhow::Context;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

/// One address of a machine, on a link that is up.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Interface {
    name: String,
    /// With the length of its subnet's prefix.
    address: IpNet,
    /// 0 if the kernel does not say.
    megabits: u32,
}

fn interfaces() -> anyhow::Result<Vec<Interface>> {
    let describe = |it: if_addrs::Interface| {
        let prefix = match &it.addr {
            if_addrs::IfAddr::V4(address) => address.prefixlen,
            if_addrs::IfAddr::V6(address) => address.prefixlen,
        };
        Some(Interface {
            address: IpNet::new(it.ip(), prefix).ok()?,
            megabits: speed(&it.name).unwrap_or(0),
            name: it.name,
        })
    };
    let all = if_addrs::get_if_addrs().context("cannot list this machine's network interfaces")?;
    let is_usable = |it: &if_addrs::Interface| (it.is_oper_up() || it.is_loopback()) && !it.is_link_local();
    let mut usable = Vec::from_iter(all.into_iter().filter(is_usable).filter_map(describe));
    usable.sort_by_key(|it| it.address.addr().is_ipv6());
    Ok(usable)
}

/// Older kernels give the speed of InfiniBand only for the adapter's port, as `100 Gb/sec (4X EDR)`.
fn speed(name: &str) -> Option<u32> {
    let directory = Path::new("/sys/class/net").join(name);
    let number =
        |file: &Path| std::fs::read_to_string(file).ok()?.split([' ', '.', '\n']).next()?.parse::<u32>().ok();
    number(&directory.join("speed")).or_else(|| {
        let adapter = std::fs::read_dir(directory.join("device/infiniband")).ok()?.next()?.ok()?;
        number(&adapter.path().join("ports/1/rate"))?.checked_mul(1000)
    })
}

/// This machine's address on the first of the `wanted` networks that it has. `usual` stays if it lies on that.
pub(super) fn own_address(wanted: &[String], usual: Option<IpAddr>) -> anyhow::Result<IpAddr> {
    let all = interfaces()?;
    let find = |wanted: &String| {
        let subnet = wanted.parse::<IpNet>().ok();
        let is_wanted =
            |it: &Interface, ip: IpAddr| it.name == *wanted || subnet.is_some_and(|it| it.contains(&ip));
        // All of loopback's subnet is this machine's.
        let has = |it: &Interface, ip: IpAddr| {
            it.address.addr() == ip || (ip.is_loopback() && it.address.contains(&ip))
        };
        let usual = usual.filter(|&ip| all.iter().any(|it| has(it, ip) && is_wanted(it, ip)));
        usual.or_else(|| all.iter().find(|it| is_wanted(it, it.address.addr())).map(|it| it.address.addr()))
    };
    wanted.iter().find_map(find).with_context(|| {
        let names = Vec::from_iter(all.iter().map(|it| format!("{} ({})", it.name, it.address)));
        format!(
            "this machine has no address on --interface {}; it has {}",
            wanted.join(","),
            names.join(", ")
        )
    })
}

/// `cutline networks`.
pub(crate) fn print() -> anyhow::Result<i32> {
    answer!("{}", serde_json::to_string(&candidates()?)?);
    Ok(0)
}

/// This machine's networks, the fastest first, as `ib0 (10.1.0.5/16, 100 Gb/s)`.
pub(crate) fn describe_all() -> anyhow::Result<Vec<String>> {
    let mut all = candidates()?;
    all.sort_by_key(|it| std::cmp::Reverse(it.megabits));
    let describe = |it: &Interface| match it.megabits {
        0 => format!("{} ({})", it.name, it.address),
        megabits => format!("{} ({}, {} Gb/s)", it.name, it.address, f64::from(megabits) / 1000.0),
    };
    Ok(all.iter().map(describe).collect())
}

fn candidates() -> anyhow::Result<Vec<Interface>> {
    Ok(Vec::from_iter(interfaces()?.into_iter().filter(|it| !it.address.addr().is_loopback())))
}

/// The option for the fastest network that all `nodes` share, or none to go by their names. Between them the `probes`
/// run `cutline networks` on every node.
pub(super) fn choose(nodes: u32, probes: Vec<Command>, patience: Duration) -> anyhow::Result<Option<String>> {
    if BTreeSet::from_iter(candidates()?.iter().map(|it| &it.name)).len() < 2 {
        return Ok(None);
    }
    let said = super::every_node::ask_all(probes, patience)?;
    // A login script may have printed other lines.
    let lines = said.lines();
    let answers: Vec<Vec<Interface>> = lines.filter_map(|line| serde_json::from_str(line).ok()).collect();
    let Some(best) = fastest_shared(&answers).filter(|_| answers.len() == nodes as usize) else {
        cutline_agent::say!(
            "cutline: the nodes talk over the network of their names; --interface chooses another"
        );
        return Ok(None);
    };
    let (name, subnet, gigabits) = (&best.name, best.address.trunc(), f64::from(best.megabits) / 1000.0);
    cutline_agent::say!(
        "cutline: the nodes talk over {name} ({subnet}, {gigabits} Gb/s); --interface chooses another"
    );
    Ok(Some(format!("--interface={subnet}")))
}

/// A subnet is shared if every node has an address of its own in it, which rules out a bridge for containers. It has to be
/// as fast as any network that is routed between subnets, since the nodes' names may lead over such a one.
fn fastest_shared(nodes: &[Vec<Interface>]) -> Option<Interface> {
    let is_own =
        |it: &&Interface| nodes.iter().flatten().filter(|other| other.address == it.address).count() == 1;
    let as_shared = |first: &Interface| {
        let on_each =
            nodes.iter().map(|node| node.iter().find(|it| it.address.trunc() == first.address.trunc()));
        let on_each = on_each.collect::<Option<Vec<_>>>()?;
        let are_distinct = BTreeSet::from_iter(on_each.iter().map(|it| it.address)).len() == nodes.len();
        let megabits = on_each.iter().map(|it| it.megabits).min().filter(|_| are_distinct)?;
        Some(Interface { megabits, ..first.clone() })
    };
    let own = Vec::from_iter(nodes.first()?.iter().filter(is_own));
    let routed = own.iter().filter(|it| as_shared(it).is_none()).map(|it| it.megabits).max().unwrap_or(0);
    // Of equals, the first.
    own.into_iter()
        .filter_map(as_shared)
        .rev()
        .max_by_key(|it| it.megabits)
        .filter(|it| it.megabits >= routed.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choice(nodes: [&str; 2]) -> Option<String> {
        let interface = |text: &str| {
            let [name, address, megabits] = Vec::from_iter(text.split(' '))[..] else { panic!("{text}") };
            Interface {
                name: name.into(),
                address: address.parse().unwrap(),
                megabits: megabits.parse().unwrap(),
            }
        };
        fastest_shared(&nodes.map(|node| node.split(", ").map(interface).collect())).map(|it| it.name)
    }

    #[test]
    fn the_default_is_the_fastest_subnet_in_which_every_node_has_an_address_of_its_own() {
        let first = "eth0 10.0.0.1/24 1000, ib0 10.1.0.1/24 100000";
        assert_eq!(choice([first, "eth0 10.0.0.2/24 1000, ib1 10.1.0.2/24 100000"]).unwrap(), "ib0");
        assert_eq!(choice([first, "eth0 10.0.0.2/24 1000, ib0 10.2.0.2/24 100000"]), None);
        let bridged = [
            "eth0 10.0.0.1/24 1000, br0 172.17.0.1/16 10000",
            "eth0 10.0.0.2/24 1000, br0 172.17.0.1/16 10000",
        ];
        assert_eq!(choice(bridged).unwrap(), "eth0");
        assert_eq!(choice(["eth0 10.0.0.1/24 0", "eth0 10.0.0.2/24 0"]), None);
    }
}
