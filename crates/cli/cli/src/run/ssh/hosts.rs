//! Which hosts the user has named, in the ways that `mpirun` and Slurm write them.

use crate::arguments::Run;
use anyhow::{Context, ensure};
use std::collections::HashSet;
use std::path::Path;

pub(crate) struct Hosts(pub(super) Vec<String>);

impl Hosts {
    pub(crate) fn find(run: &Run) -> anyhow::Result<Option<Self>> {
        match &run.ssh.hostfile {
            Some(file) => Self::read(file).map(Some),
            None if run.ssh.host.is_empty() => Ok(None),
            None => Self::parse(&run.ssh.host.join("\n")).map(Some),
        }
    }

    pub(crate) fn read(file: &Path) -> anyhow::Result<Self> {
        let text = crate::user_text::read(file)
            .with_context(|| format!("cannot read --hostfile {}", file.display()))?;
        Self::parse(&text)
    }

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    /// For each host, the command that asks for its networks.
    pub(crate) fn probes(&self, run: &Run) -> anyhow::Result<Vec<std::process::Command>> {
        let (shell, command) =
            (super::line::RemoteShell::of(run)?, crate::handover::ssh::on_host("networks"));
        Ok(self.0.iter().map(|host| shell.command(host, &command)).collect())
    }

    /// Counts of slots (`a slots=8`, `a:8`, or `a` again) are passed over: ranks are dealt in even blocks.
    fn parse(text: &str) -> anyhow::Result<Self> {
        let mut hosts = Vec::new();
        for list in text.lines().filter_map(|line| line.split('#').next()?.split_whitespace().next()) {
            let bare: Vec<_> = list.split(',').map(|host| host.split(':').next().unwrap_or(host)).collect();
            let named = hostlist_parser::parse(&bare.join(",")).ok();
            hosts.extend(named.with_context(|| format!("`{list}` is not a host or a list of hosts"))?);
        }
        let mut seen = HashSet::new();
        hosts.retain(|host| seen.insert(host.clone()));
        ensure!(!hosts.is_empty(), "no host is named; write one on each line");
        Ok(Self(hosts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_are_read_as_mpirun_and_slurm_write_them() {
        let hosts = Hosts::parse("# ours\na slots=8\n\nb:4,c:4 # new\nnode[09-10,12]\na\n10.0.0.1").unwrap();
        assert_eq!(hosts.0, ["a", "b", "c", "node09", "node10", "node12", "10.0.0.1"]);
        assert!(Hosts::parse("# none").is_err());
    }

    #[test]
    fn no_host_is_left_out_however_the_lines_end() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for end in ["\n", "\r\n", "\r"] {
            std::fs::write(&file, ["\u{feff}a slots=8", "", "b # new", "c"].join(end)).unwrap();
            assert_eq!(Hosts::read(file.path()).unwrap().0, ["a", "b", "c"], "{end:?}");
        }
    }
}
