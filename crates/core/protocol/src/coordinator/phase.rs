//! The life of an incarnation: halted, starting, running, and halted again.

use super::Coordinator;
use crate::{
    AgentInstance, BlockReport, BlockState, Epoch, Host, NodeReport, Progress, RankFate, Results, Stage, Time,
};
use std::collections::BTreeSet;

#[derive(Clone, Debug)]
pub(super) enum Phase {
    /// Finding out whether the last coordinator's ranks are all still running.
    Inheriting {
        predecessor: AgentInstance,
    },
    Halted {
        since: Time,
        refusal: Option<String>,
    },
    Starting(Stage),
    Running,
}

impl Phase {
    pub(super) fn stage(&self) -> Stage {
        match self {
            Self::Inheriting { .. } | Self::Halted { .. } => Stage::Wait,
            Self::Starting(stage) => *stage,
            Self::Running => Stage::Run,
        }
    }

    pub(super) fn refusal(&self) -> Option<String> {
        if let Self::Halted { refusal, .. } = self { refusal.clone() } else { None }
    }
}

impl Coordinator {
    pub(super) fn tend_ranks(&mut self, now: Time, dead: &BTreeSet<AgentInstance>) {
        if !self.record.halted && self.notice_trouble(now, dead) {
            return;
        }
        match self.phase {
            Phase::Inheriting { .. } => self.inherit(now),
            Phase::Halted { since, .. } => self.place(now, since, dead),
            Phase::Starting(stage) => {
                if !self.replace_slow_in_restore(now, stage) {
                    self.start(now, stage, dead);
                }
            }
            Phase::Running if self.have_all_finished() && self.next_call().is_none() => self.conclude(now),
            Phase::Running => {
                self.note_inputs_elsewhere();
                self.grant_user_requests(now);
                if !self.record.halted && self.ending.is_none() {
                    self.tend_stall(now);
                }
                if !self.record.halted && self.ending.is_none() {
                    self.move_from_slow_hosts(now);
                }
            }
        }
    }

    fn have_all_finished(&self) -> bool {
        self.all_blocks(|block| block.state == BlockState::Finished)
    }

    /// If so, no more snapshots are taken.
    pub(super) fn have_all_exited(&self) -> bool {
        self.all_blocks(|block| block.state >= BlockState::Exited) && !self.may_calls_need_snapshot()
    }

    pub(super) fn is_rest_to_be_printed(&self) -> bool {
        matches!(self.phase, Phase::Running) && self.have_all_exited() && !self.have_all_finished()
    }

    pub(super) fn is_beside_to_end(&self) -> bool {
        matches!(self.phase, Phase::Running)
            && self.all_blocks(|block| block.state >= BlockState::RanksEnded)
            && !self.all_blocks(|block| block.state > BlockState::RanksEnded)
    }

    /// The worst that has come to any block's ranks.
    pub(super) fn fate(&self) -> RankFate {
        let fates = self.blocks().filter_map(|(_, block)| Some(block?.fate));
        fates.chain(self.is_aborting.then_some(RankFate::Aborted)).max().unwrap_or_default()
    }

    /// Ranks are kept for as long as any other is at work, and so needs snapshots.
    pub(super) fn fate_to_order(&self) -> RankFate {
        let awaits_only_children = self.all_blocks(|block| block.state >= BlockState::AwaitsChildren)
            && !self.all_blocks(|block| block.state > BlockState::AwaitsChildren);
        if awaits_only_children { self.fate().max(RankFate::Released) } else { self.fate() }
    }

    /// Whether the job has a last pass or deferred commands to come once its ranks have ended.
    pub(super) fn has_more_than_ranks(&self) -> bool {
        self.next_call().is_some() || !self.all_blocks(|block| !block.has_beside)
    }

    pub(super) fn printed_by_all(&self) -> Epoch {
        let printed = self.blocks().map(|(_, block)| block.map_or(Epoch(0), |block| block.printed));
        printed.min().filter(|_| matches!(self.phase, Phase::Running)).unwrap_or_default()
    }

    /// A host whose block finished early may have died unnoticed since, with the only copy of its results.
    fn conclude(&mut self, now: Time) {
        if self.hold_end_for_signal(now) {
            return;
        }
        if !self.all_blocks(|block| block.results == Results::Shared) && !self.have_hosts_outlived_exit() {
            return;
        }
        let moved = self
            .blocks()
            .filter_map(|(host, block)| Some((host, block.filter(|it| it.results == Results::Moved)?)));
        let describe = |(host, block): (&Host, &BlockReport)| {
            let ranks: Vec<_> = self.record.shape.ranks_of(block.block).collect();
            let whose = match ranks[..] {
                [first, .., last] => format!("ranks {first}-{last}"),
                _ => format!("rank {}", ranks[0]),
            };
            format!("the files of {whose} have moved to {}, and are on that machine's own disk", host.name)
        };
        moved.map(describe).collect::<Vec<_>>().into_iter().for_each(|message| self.warn(message));
        let with_files =
            self.blocks().filter_map(|(_, block)| block).filter(|it| it.results != Results::Shared);
        self.record.left_files.blocks = with_files.map(|it| it.block).collect();
        self.finish(now, 0)
    }

    /// What each block's host says of it in this incarnation, if it has said anything.
    pub(super) fn blocks(&self) -> impl Iterator<Item = (&Host, Option<&BlockReport>)> {
        self.record
            .placement()
            .map(|(block, host)| (host, self.host_facts(host).and_then(|facts| facts.block(block))))
    }

    pub(super) fn all_blocks(&self, holds: impl Fn(&BlockReport) -> bool) -> bool {
        self.blocks().all(|(_, block)| block.is_some_and(&holds))
    }

    pub(super) fn host_facts(&self, host: &Host) -> Option<&NodeReport> {
        self.members.facts_of(host.life).filter(|facts| facts.incarnation == self.record.incarnation)
    }

    pub(super) fn all_hosts_reached(&self, progress: Progress) -> bool {
        self.record
            .hosts
            .iter()
            .all(|host| self.host_facts(host).is_some_and(|facts| facts.progress >= progress))
    }
}
