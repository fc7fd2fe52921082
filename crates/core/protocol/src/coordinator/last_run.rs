//! Finds the machines on which blocks must start, because they have the last run's files. See [`crate::EarlierRun`].

use super::members::Members;
use crate::{AgentInstance, Block, LastHosts, NodeReport, Record};
use std::collections::BTreeMap;

/// For each block that has left files, the members that have them. There are several if they share a directory,
/// and none if that machine is away. A block that is restored needs none of this: its snapshot has what it has
/// read.
pub(super) fn machines_with_files(
    last: &LastHosts,
    record: &Record,
    members: &Members,
) -> BTreeMap<Block, Vec<AgentInstance>> {
    if record.commit.is_some() || record.shape.shares_all_files {
        return BTreeMap::new();
    }
    let earlier_runs =
        || members.facts().flat_map(|facts| facts.earlier_runs.iter().map(move |it| (facts, it)));
    let runs =
        BTreeMap::from_iter(earlier_runs().map(|(_, earlier)| (earlier.left.run, &earlier.left.blocks)));
    // Later runs take the place of earlier ones.
    let newest_run =
        BTreeMap::from_iter(runs.iter().flat_map(|(run, blocks)| blocks.iter().map(|block| (*block, *run))));
    let mut found = BTreeMap::from_iter(newest_run.keys().map(|block| (*block, Vec::new())));
    for (facts, earlier) in earlier_runs() {
        for block in earlier.here.iter().filter(|block| newest_run.get(block) == Some(&earlier.left.run)) {
            found.entry(*block).or_default().push(facts.member.life);
        }
    }
    // If the job has started and no machine has any `EarlierRun`, the directories have been made anew since that run.
    if record.hosts.is_empty() || !runs.is_empty() {
        let named = BTreeMap::from_iter(members.facts().map(|facts| (&facts.member.name, facts.member.life)));
        for block in last.left.blocks.iter().filter(|block| newest_run.get(block) < Some(&last.left.run)) {
            found.insert(*block, Vec::from_iter(last.of(*block).and_then(|name| named.get(name)).copied()));
        }
    }
    found.retain(|block, _| block.0 < record.shape.blocks);
    found
}

/// See [`crate::LeftFiles::run`].
pub(super) fn number_of_new_run(last: &LastHosts, members: &Members, unix_ms: u64) -> u64 {
    let marked =
        members.facts().flat_map(|facts: &NodeReport| &facts.earlier_runs).map(|earlier| earlier.left.run);
    marked.chain([last.left.run]).map(|run| run.saturating_add(1)).fold(unix_ms, u64::max)
}

/// Why the job must not be started or restored, if a machine's directories say that it has ended with 0. Its record has
/// then come from an archive that was out of reach at the end, and its results would be taken for inputs.
pub(super) fn find_missed_end(record: &Record, members: &Members) -> Option<String> {
    let witness = members.facts().find(|facts| facts.earlier_runs.iter().any(|it| it.job == record.job))?;
    Some(format!(
        "this job has already ended with 0, as its directories on {} show, but its archive was not told; its \
         results are complete, and nothing has been run. --fresh runs the command again",
        witness.member.name
    ))
}
