//! The batch allocation that the command runs in. Like `mpirun`, the command uses all of it without being told.

use super::ssh::Hosts;
use crate::arguments::Run;
use anyhow::{Context, ensure};
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

/// Followed by a hash of the programs, in the working directory.
const DEFAULT_ARCHIVE: &str = ".cutline.archive";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum BatchSystem {
    Slurm,
    Pbs,
    Lsf,
    GridEngine,
}

pub(super) struct Allocation {
    pub(super) system: BatchSystem,
    pub(super) nodes: u32,
    /// How many ranks `mpirun` starts if it is not told.
    slots: Option<u32>,
    /// Slurm has none.
    pub(super) hostfile: Option<PathBuf>,
}

pub(super) fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// This job's number in its job array. The tasks of an array have one command, and do different work.
pub(super) fn array_task() -> Option<String> {
    // Outside an array, LSF says 0 and Grid Engine says `undefined`.
    let others = || ["LSB_JOBINDEX", "SGE_TASK_ID"].into_iter().filter_map(variable);
    (["SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID"].into_iter().find_map(variable))
        .or_else(|| others().find(|index| !["0", "undefined"].contains(&&**index)))
}

impl Allocation {
    pub(super) fn find(variable: impl Fn(&str) -> Option<String>) -> anyhow::Result<Option<Self>> {
        use BatchSystem::*;
        if let Some(count) = variable("SLURM_JOB_NUM_NODES").or_else(|| variable("SLURM_NNODES")) {
            ensure!(
                variable("SLURM_HET_SIZE").is_none_or(|components| components == "1"),
                "this Slurm job is heterogeneous, and any node must be able to stand in for another; ask for all nodes \
                 in one component, where --het-group still gives each program nodes of its own"
            );
            let nodes =
                count.parse().with_context(|| format!("cannot read Slurm's number of nodes, {count}"))?;
            let slots = variable("SLURM_NTASKS").or_else(|| variable("SLURM_TASKS_PER_NODE"));
            let slots = slots.and_then(|list| sum_of_counts(&list));
            return Ok(Some(Self { system: Slurm, nodes, slots, hostfile: None }));
        }
        let files = [(Pbs, "PBS_NODEFILE"), (Lsf, "LSB_DJOB_HOSTFILE"), (GridEngine, "PE_HOSTFILE")];
        let Some((system, name, file)) =
            files.into_iter().find_map(|(it, name)| Some((it, name, variable(name)?)))
        else {
            return Ok(None);
        };
        let unreadable =
            || format!("cannot tell this allocation's nodes from ${name}; give --local-nodes N to stay here");
        let nodes = Hosts::read(file.as_ref()).with_context(unreadable)?.count() as u32;
        let slots = match system {
            GridEngine => variable("NSLOTS").and_then(|count| count.parse().ok()),
            // The file has a line for each slot.
            _ => {
                Some(std::fs::read_to_string(&file).with_context(unreadable)?.split_whitespace().count()
                    as u32)
            }
        };
        Ok(Some(Self { system, nodes, slots, hostfile: Some(file.into()) }))
    }

    pub(super) fn starts_step(&self, run: &Run) -> bool {
        self.system == BatchSystem::Slurm && self.nodes > 1 && !names_hosts(run)
    }

    /// The option for the number of ranks, if the user has left that to the allocation.
    pub(super) fn rank_count(&self, run: &Run) -> Option<OsString> {
        let is_count_free =
            run.first.ranks.is_none() && run.others.is_empty() && !run.placing.implies_count();
        // With several cores for each rank, the launchers differ in how many they start.
        let slots =
            self.slots.filter(|_| is_count_free && !names_hosts(run) && !run.placing.names_cores())?;
        Some(format!("--ntasks={slots}").into())
    }

    /// Adds what the user has left to the allocation, as options, so that every node reads the same from them.
    pub(super) fn complete(&self, run: Run) -> anyhow::Result<(Run, Option<SharedMark>)> {
        let (mut words, mut mark) = (Vec::from_iter(self.rank_count(&run)), None);
        let are_hosts_named = names_hosts(&run);
        if let Some(asked) = run.cluster.nodes {
            let spares = self.nodes.checked_sub(asked).filter(|left| run.spares.is_none_or(|it| it == *left));
            let spares = spares.filter(|_| !are_hosts_named).with_context(|| {
                format!("--nodes {asked} and any spares must add up to the allocation's {} nodes", self.nodes)
            })?;
            words.extend(
                (run.spares.is_none() && self.nodes > 1).then(|| format!("--spares={spares}").into()),
            );
        }
        if self.nodes > 1 {
            words.extend(self.ssh_option().filter(|_| run.ssh.ssh.is_none()));
            if let Some(file) = self.hostfile.as_ref().filter(|_| !are_hosts_named) {
                words.extend(["--hostfile".into(), file.into()]);
            }
            // No machine can join an allocation, and a script that was written for `mpirun` has asked for no spare.
            words.extend((run.spares.is_none() && !run.pack).then(|| "--pack".into()));
            if let Some(archive) = self.default_archive(&run).filter(|_| run.archive.is_none()) {
                let new = mark.insert(SharedMark::create(&archive)?);
                // A `--once` that runs nothing does not make that job its own.
                let is_idle = run.once && !run.fresh && super::has_ended(None, Some(&archive));
                run.dir
                    .iter()
                    .filter(|_| !is_idle)
                    .try_for_each(|dir| super::segments::note(&archive, dir))?;
                words.extend([
                    "--archive".into(),
                    archive.into(),
                    "--shared-mark".into(),
                    new.0.path().into(),
                ]);
            }
        }
        Ok((run.without_option("--nodes").with_options(words), mark))
    }

    /// Slots that LSF has given are reached through its own daemons.
    pub(super) fn ssh_option(&self) -> Option<OsString> {
        let has_blaunch = self.system == BatchSystem::Lsf && which::which("blaunch").is_ok();
        (has_blaunch && variable("CUTLINE_SSH").is_none()).then(|| "--ssh=blaunch".into())
    }

    /// On one node `--dir` outlasts the allocation.
    pub(super) fn default_archive(&self, run: &Run) -> Option<PathBuf> {
        (self.nodes > 1).then(|| Self::archive_of_several(run))
    }

    /// One for each command, so that the programs of one script, and the tasks of an array, keep apart.
    pub(super) fn archive_of_several(run: &Run) -> PathBuf {
        super::moving::follow_name(|spell| Self::name_archive(run, spell))
    }

    fn name_archive(run: &Run, spell: &dyn Fn(&OsStr) -> OsString) -> PathBuf {
        let programs = [&run.first].into_iter().chain(&run.others).map(|it| {
            (
                it.wdir.as_ref().map(|it| spell(it.as_os_str())),
                Vec::from_iter(it.words.iter().map(|it| spell(it))),
            )
        });
        // The next build has to find the same name.
        let command = serde_json::json!([Vec::from_iter(programs), array_task()]).to_string();
        let hash = xxhash_rust::xxh3::xxh3_64(command.as_bytes()) as u32;
        format!("{DEFAULT_ARCHIVE}-{hash:08x}").into()
    }
}

fn names_hosts(run: &Run) -> bool {
    run.ssh.hostfile.is_some() || !run.ssh.host.is_empty()
}

/// A file with a new name in the default archive. A node that finds it shares that directory with the command.
pub(super) struct SharedMark(tempfile::NamedTempFile);

impl SharedMark {
    fn create(archive: &Path) -> anyhow::Result<Self> {
        let create = || {
            cutline_agent::Layout::create_private(archive)?;
            tempfile::Builder::new().prefix(".shared-").rand_bytes(16).tempfile_in(archive)
        };
        create().map(Self).with_context(|| {
            format!(
                "cannot write in {}; name a directory on shared storage with --archive",
                archive.display()
            )
        })
    }

    pub(super) fn check(mark: &Path) -> anyhow::Result<()> {
        ensure!(
            cutline_private::exists(mark)?,
            "the nodes do not share the working directory, so it cannot hold the job's archive; name a directory on \
             shared storage with --archive"
        );
        Ok(())
    }
}

/// Slurm's `2(x3),1` is 7.
pub(super) fn sum_of_counts(list: &str) -> Option<u32> {
    let product = |item: &str| {
        let (count, times) = item.trim_end_matches(')').split_once("(x").unwrap_or((item, "1"));
        count.parse::<u32>().ok()?.checked_mul(times.parse().ok()?)
    };
    list.split(',').try_fold(0u32, |sum, item| sum.checked_add(product(item)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(variables: &[(&str, &str)]) -> anyhow::Result<Option<(u32, Option<u32>)>> {
        let variable = |asked: &str| variables.iter().find(|it| it.0 == asked).map(|it| it.1.to_owned());
        Ok(Allocation::find(variable)?.map(|it| (it.nodes, it.slots)))
    }

    #[test]
    fn nodes_and_slots_are_read_from_each_batch_system() {
        assert_eq!(size(&[]).unwrap(), None);
        let nodes = ("SLURM_JOB_NUM_NODES", "4");
        assert_eq!(size(&[nodes, ("SLURM_TASKS_PER_NODE", "2(x3),1")]).unwrap(), Some((4, Some(7))));
        assert_eq!(size(&[nodes, ("SLURM_NTASKS", "12")]).unwrap(), Some((4, Some(12))));
        assert!(size(&[nodes, ("SLURM_HET_SIZE", "2")]).is_err());

        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().to_str().unwrap();
        for name in ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE"] {
            std::fs::write(path, "a\r\na\n\nb\n").unwrap();
            assert_eq!(size(&[(name, path)]).unwrap(), Some((2, Some(3))));
            assert!(size(&[(name, "/nonexistent")]).unwrap_err().to_string().contains(name));
        }
        std::fs::write(path, "a 4 all.q@a UNDEFINED\nb 4 all.q@b UNDEFINED\n").unwrap();
        assert_eq!(size(&[("PE_HOSTFILE", path), ("NSLOTS", "8")]).unwrap(), Some((2, Some(8))));
    }
}
