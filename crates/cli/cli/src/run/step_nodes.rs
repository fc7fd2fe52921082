//! The nodes that a new step can have. A script goes on after a command that has survived a loss, and Slurm takes minutes
//! to give a dead node up. Until then the node counts as the job's, and the last step holds all the others.

use super::asking::answer;
use super::slurm_queries::{ask_of_job, scontrol};
use crate::arguments::Run;
use std::collections::HashSet;
use std::process::Command;
use std::time::Duration;

/// `srun` itself takes some ten seconds to give up a node that refuses its call.
const ROLL_CALL_MIN: Duration = Duration::from_secs(30);

/// What Slurm's controller says.
#[derive(Clone, PartialEq)]
pub(super) struct Listed {
    /// `None` if it does not say.
    nodes: Option<Vec<String>>,
    /// All other steps that it takes for running have lost their `srun`, and there is one.
    is_held_by_dead_steps: bool,
}

#[derive(Clone)]
pub(super) struct Usable {
    pub(super) count: u32,
    /// They are listed, and do not answer.
    silent: Vec<String>,
    overlaps: bool,
}

impl Listed {
    pub(super) fn ask() -> Self {
        let nodes = ask_of_job("NodeList").and_then(|list| hostlist_parser::parse(&list).ok());
        let job = super::allocation::variable("SLURM_JOB_ID").unwrap_or_default();
        let steps = scontrol(&["--oneliner", "show", "step", &job]).unwrap_or_default();
        let sruns = Vec::from_iter(steps.lines().filter_map(find_srun));
        let is_held_by_dead_steps = !sruns.is_empty() && sruns.iter().all(|&(host, pid)| is_dead(host, pid));
        Self { nodes: nodes.filter(|it| !it.is_empty()), is_held_by_dead_steps }
    }

    /// Starts a short step with `srun`, to see which nodes answer. If none does, the real step will say why.
    pub(super) fn call_roll(
        &self,
        allocated: u32,
        srun: impl Fn(&Usable) -> Command,
        patience: Duration,
    ) -> Usable {
        let count = self.nodes.as_ref().map_or(allocated, |nodes| nodes.len() as u32);
        let mut usable = Usable { count, silent: Vec::new(), overlaps: true };
        if let Some(nodes) = &self.nodes {
            let said =
                answer(srun(&usable).args(["printenv", "SLURMD_NODENAME"]), patience.max(ROLL_CALL_MIN));
            let answers = HashSet::<_>::from_iter(said.iter().flat_map(|(said, _)| said.lines()));
            let silent = Vec::from_iter(nodes.iter().filter(|it| !answers.contains(&***it)).cloned());
            if silent.len() < nodes.len() {
                (usable.count, usable.silent) = (count - silent.len() as u32, silent);
            }
        }
        // The roll call's own step may be held up by a silent node too.
        Usable { overlaps: self.is_held_by_dead_steps || !usable.silent.is_empty(), ..usable }
    }
}

/// `None` for the script's own step, which has none.
fn find_srun(step: &str) -> Option<(&str, u32)> {
    let field = step.split_whitespace().find_map(|field| field.strip_prefix("SrunHost:Pid="))?;
    let (host, pid) = field.rsplit_once(':')?;
    Some((host, pid.parse().ok().filter(|pid| *pid != 0)?))
}

fn is_dead(host: &str, pid: u32) -> bool {
    let here = rustix::system::uname().nodename().to_string_lossy().into_owned();
    host.split('.').next() == here.split('.').next()
        && !std::path::Path::new(&format!("/proc/{pid}")).exists()
}

impl Usable {
    /// For a short step beside whatever else is running.
    pub(super) fn all(count: u32) -> Self {
        Self { count, silent: Vec::new(), overlaps: true }
    }

    /// Adds the options for one task on each of them.
    pub(super) fn choose_for(&self, srun: &mut Command) {
        srun.args([format!("--nodes={}", self.count), format!("--ntasks={}", self.count)]);
        srun.args((!self.silent.is_empty()).then(|| format!("--exclude={}", self.silent.join(","))));
        // Unlike the option, the variable does not upset a Slurm that is too old to need it.
        srun.envs(self.overlaps.then_some(("SLURM_OVERLAP", "1")));
    }

    /// The same job as on all the `allocated` nodes, or the reason why it cannot run. Spares make up for the first losses.
    pub(super) fn fit(&self, run: &Run, allocated: u32) -> Result<Run, String> {
        // Programs in a container cannot be checked from here.
        let count_blocks = |working| Some(super::configure::check_ranks(run, Some(working)).ok()?.1.blocks);
        self.fit_blocks(run, allocated, count_blocks)
    }

    /// A node that gets none of the job's blocks is a spare too.
    fn fit_blocks(
        &self,
        run: &Run,
        allocated: u32,
        count_blocks: impl FnOnce(u32) -> Option<u32>,
    ) -> Result<Run, String> {
        let (spares, lost) = (run.spares.unwrap_or(0), allocated.saturating_sub(self.count));
        let working = allocated - spares;
        let needed = (lost > spares).then(|| count_blocks(working)).flatten().unwrap_or(working);
        if self.count < needed && (!run.pack || run.placing.implies_count()) {
            return Err(format!(
                "{lost} of the allocation's {allocated} nodes are lost, and the job needs {needed}; run the same command in \
                 a new allocation"
            ));
        }
        let run = Run::from_words(&run.words);
        Ok(match run.spares {
            Some(_) => run
                .without_option("--spares")
                .with_options([format!("--spares={}", spares.saturating_sub(lost))]),
            None => run,
        })
    }
}

#[test]
fn a_node_without_ranks_makes_up_for_a_loss() {
    let fits = |line: &str, blocks, count| {
        let run = Run::from_words(&Vec::from_iter(line.split(' ').map(Into::into)));
        Usable::all(count).fit_blocks(&run, 4, |_| blocks).is_ok()
    };
    assert!(fits("-n 3 model", Some(3), 3) && !fits("-n 3 model", Some(3), 2));
    assert!(fits("--spares 1 -n 6 model", None, 3) && !fits("-n 6 model", None, 3));
}
