//! In a batch job `mpirun` spreads the ranks over the allocation. A `cutline run` in its place would put every rank and
//! both copies of each snapshot on the first node, so it is refused until it has been told which nodes to use.

use super::ssh::Hosts;
use anyhow::{Context, ensure};

/// For a command that is not in a Slurm step, and has none of `--local-nodes`, `--nodes` and `--hostfile`.
pub(super) fn refuse_unused(variable: impl Fn(&str) -> Option<String>) -> anyhow::Result<()> {
    let check = |system: &str, nodes: usize, cure: &str| {
        ensure!(
            nodes <= 1,
            "this {system} allocation has {nodes} nodes, but all ranks and both copies of each snapshot would be \
             on this one; {cure}, or give --local-nodes N to stay on this machine"
        );
        Ok(())
    };
    if let Some(count) = variable("SLURM_JOB_NUM_NODES").or_else(|| variable("SLURM_NNODES")) {
        let nodes = count.parse().with_context(|| format!("cannot read Slurm's number of nodes, {count}"))?;
        check("Slurm", nodes, "put `srun --no-kill --ntasks-per-node=1` before the command")?;
    }
    for (system, name) in
        [("PBS", "PBS_NODEFILE"), ("LSF", "LSB_DJOB_HOSTFILE"), ("Grid Engine", "PE_HOSTFILE")]
    {
        let Some(file) = variable(name) else { continue };
        let hosts = Hosts::read(file.as_ref()).with_context(|| {
            format!("cannot tell the size of this {system} allocation from ${name}; give --hostfile or --local-nodes")
        })?;
        check(system, hosts.count(), &format!("add --hostfile \"${name}\""))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(name: &str, value: &str) -> String {
        let outcome = refuse_unused(|asked| (asked == name).then(|| value.to_owned()));
        outcome.err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn only_an_allocation_of_several_nodes_is_refused_and_the_cure_is_its_own() {
        assert_eq!(refusal("HOME", "/"), "");
        assert_eq!(refusal("SLURM_JOB_NUM_NODES", "1"), "");
        assert!(refusal("SLURM_JOB_NUM_NODES", "4").contains("srun"));

        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().to_str().unwrap();
        for name in ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "PE_HOSTFILE"] {
            std::fs::write(path, "a\r\na\n\n").unwrap();
            assert_eq!(refusal(name, path), "");
            std::fs::write(path, "a\na\nb\n").unwrap();
            assert!(refusal(name, path).contains(&format!("--hostfile \"${name}\"")));
            assert!(refusal(name, "/nonexistent").contains("cannot tell"));
        }
    }
}
