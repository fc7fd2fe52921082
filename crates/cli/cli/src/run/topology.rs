//! This machine's rack, as far as Slurm's topology tells.

/// The path of switches, or the block, that the machine hangs on. `None` if the site has declared no topology.
pub(super) fn rack() -> Option<String> {
    let variable = |name| std::env::var(name).ok();
    parse(&variable("SLURM_TOPOLOGY_ADDR")?, &variable("SLURM_TOPOLOGY_ADDR_PATTERN")?)
}

/// The pattern says what each part of the address is. The last is the node's name, which may have dots of its own.
fn parse(address: &str, pattern: &str) -> Option<String> {
    let levels = pattern.split('.').take_while(|kind| *kind != "node").count();
    let parts = Vec::from_iter(address.split('.').take(levels).filter(|part| !part.is_empty()));
    (!parts.is_empty()).then(|| parts.join("."))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_rack_is_all_that_lies_above_the_node() {
        for (address, pattern, rack) in [
            ("core.leaf3.n17", "switch.switch.node", Some("core.leaf3")),
            ("leaf3.n17.example.org", "switch.node", Some("leaf3")),
            ("core..s[0-1].n17", "switch.switch.switch.node", Some("core.s[0-1]")),
            ("b2.n17", "block.node", Some("b2")),
            ("n17.example.org", "node", None),
            ("", "", None),
        ] {
            assert_eq!(super::parse(address, pattern).as_deref(), rack, "{address}");
        }
    }
}
