//! The life of an incarnation: halted, starting, running, and halted again.

use super::Coordinator;
use crate::{BlockFacts, BlockState, Facts, Host, Life, Progress, Stage, Time};
use std::collections::BTreeSet;

#[derive(Clone, Debug)]
pub(super) enum Phase {
    /// Finding out whether the last coordinator's ranks are all still running.
    Inheriting {
        predecessor: Life,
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
    pub(super) fn tend_ranks(&mut self, now: Time, dead: &BTreeSet<Life>) {
        if !self.record.halted && self.notice_trouble(now, dead) {
            return;
        }
        match self.phase {
            Phase::Inheriting { .. } => self.inherit(now),
            Phase::Halted { since, .. } => self.place(now, since, dead),
            Phase::Starting(stage) => self.start(now, stage, dead),
            Phase::Running if self.all_blocks(|block| block.state == BlockState::Finished) => {
                self.finish(now, 0)
            }
            Phase::Running => self.grant_wishes(now),
        }
    }

    /// What each block's host says of it in this incarnation, if it has said anything.
    pub(super) fn blocks(&self) -> impl Iterator<Item = (&Host, Option<&BlockFacts>)> {
        self.record
            .placement()
            .map(|(block, host)| (host, self.host_facts(host).and_then(|facts| facts.block(block))))
    }

    pub(super) fn all_blocks(&self, holds: impl Fn(&BlockFacts) -> bool) -> bool {
        self.blocks().all(|(_, block)| block.is_some_and(&holds))
    }

    pub(super) fn host_facts(&self, host: &Host) -> Option<&Facts> {
        self.members.facts_of(host.life).filter(|facts| facts.incarnation == self.record.incarnation)
    }

    pub(super) fn all_hosts_reached(&self, progress: Progress) -> bool {
        self.record
            .hosts
            .iter()
            .all(|host| self.host_facts(host).is_some_and(|facts| facts.progress >= progress))
    }
}
