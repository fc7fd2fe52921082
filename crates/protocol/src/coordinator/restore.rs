//! Keeps the ranks running: notices when an incarnation is over, and brings up the next.
//!
//! The first start is a restore like any other, from the beginning. A restore takes two writes of the
//! ledger. The first *fences* the old incarnation, which also settles which commit is the newest. The
//! second places the blocks, once there are enough machines.

use super::Coordinator;
use super::placement::{self, Shortage};
use crate::time::SILENCE;
use crate::{
    BlockFacts, BlockState, Ending, Event, Facts, Host, Life, Mishap, Progress, Rank, Stage, Then, Time,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SIGKILL: i32 = 9;
/// The same crash this often, with no commit in between, is the program's own and will not go away.
const CRASHES_MAX: u32 = 3;
/// A kill comes from outside, so it gets more patience; but the kernel kills a rank that does not fit, too.
const KILLS_MAX: u32 = 16;
/// How long a new coordinator waits for more nodes when it has enough, but not all.
const GATHERING: Duration = Duration::from_secs(2);
const AVOIDANCE: Duration = Duration::from_secs(600);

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
    Starting {
        stage: Stage,
        is_restore: bool,
    },
    Running,
}

impl Phase {
    pub(super) fn stage(&self) -> Stage {
        match self {
            Self::Inheriting { .. } | Self::Halted { .. } => Stage::Wait,
            Self::Starting { stage, .. } => *stage,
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
            Phase::Starting { stage, is_restore } => self.start(now, stage, is_restore, dead),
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

    fn all_blocks(&self, holds: impl Fn(&BlockFacts) -> bool) -> bool {
        self.blocks().all(|(_, block)| block.is_some_and(&holds))
    }

    fn host_facts(&self, host: &Host) -> Option<&Facts> {
        self.members.facts_of(host.life).filter(|facts| facts.incarnation == self.record.incarnation)
    }

    fn all_hosts_reached(&self, progress: Progress) -> bool {
        self.record
            .hosts
            .iter()
            .all(|host| self.host_facts(host).is_some_and(|facts| facts.progress >= progress))
    }

    /// Returns true if the incarnation is over.
    fn notice_trouble(&mut self, now: Time, dead: &BTreeSet<Life>) -> bool {
        let hosts = || self.record.hosts.iter();
        if let Some(lost) = hosts().find(|host| self.is_lost(now, host, dead)) {
            self.fence(now, format!("{} was lost", lost.name));
        } else if let Some(mishap) =
            hosts().filter_map(|host| self.host_facts(host)?.mishap.clone()).min_by_key(gravity)
        {
            self.handle_mishap(now, mishap);
        } else if let Some((life, reason)) = self.find_hindrance().filter(|_| self.has_idle_node(now)) {
            self.members.avoid(life, now + AVOIDANCE);
            self.warn(format!("{reason}; moving its ranks"));
            self.fence(now, reason);
        }
        self.record.halted || self.ending.is_some()
    }

    /// A coordinator that has only just started knows no roster, and gives the hosts time to find it.
    fn is_lost(&self, now: Time, host: &Host, dead: &BTreeSet<Life>) -> bool {
        let may_still_come = matches!(self.phase, Phase::Inheriting { predecessor } if predecessor != host.life)
            && self.members.is_new()
            && now - self.stood_at < SILENCE
            && !dead.contains(&host.life)
            && !self.members.has_name(&host.name);
        !self.members.contains(host.life) && !may_still_come
    }

    /// A host that is alive but holds everybody up: it cannot store its piece, or cannot reach its peers.
    fn find_hindrance(&self) -> Option<(Life, String)> {
        let hosts = || self.record.hosts.iter().filter_map(|host| self.host_facts(host));
        if self.phase.stage() == Stage::Fetch {
            let full = hosts().find(|facts| self.copies.cannot_store_own_piece(facts.member.life))?;
            return Some((full.member.life, format!("{} cannot store its snapshot", full.member.name)));
        }
        let mut quarrels = BTreeMap::<&str, usize>::new();
        for facts in hosts() {
            for address in facts.unreachable.iter().flat_map(|peer| [peer, &facts.member.channel_address]) {
                *quarrels.entry(address).or_default() += 1;
            }
        }
        let quarrelling =
            hosts().filter_map(|facts| Some((quarrels.get(&*facts.member.channel_address)?, &facts.member)));
        let (_, worst) = quarrelling.max_by_key(|(count, _)| **count)?;
        Some((worst.life, format!("{} and some of its peers cannot reach each other", worst.name)))
    }

    fn has_idle_node(&self, now: Time) -> bool {
        let is_host = |life| self.record.hosts.iter().any(|host| host.life == life);
        self.members
            .facts()
            .any(|facts| !is_host(facts.member.life) && !self.members.is_avoided(now, facts.member.life))
    }

    fn handle_mishap(&mut self, now: Time, mishap: Mishap) {
        match mishap {
            Mishap::Exited(rank, code) => {
                self.warn(format!("rank {rank} ended the job with exit code {code}"));
                self.finish(now, code);
            }
            Mishap::Signalled(rank, signal) => self.handle_signal(now, rank, signal),
            Mishap::Interrupted(reason) if self.record.setbacks.kills + 1 >= KILLS_MAX => {
                self.stop(
                    now,
                    Ending::InDoubt(format!(
                        "{KILLS_MAX} restores in a row have failed; the last because {reason}"
                    )),
                );
            }
            Mishap::Interrupted(reason) => {
                self.record.setbacks.kills += 1;
                self.warn(reason.clone());
                self.fence(now, reason);
            }
            Mishap::Unsupported(reason) => self.stop(now, Ending::Unsupported(reason)),
            Mishap::InDoubt(reason) => self.stop(now, Ending::InDoubt(reason)),
        }
    }

    fn handle_signal(&mut self, now: Time, rank: Rank, signal: i32) {
        let setbacks = &mut self.record.setbacks;
        let (count, limit) = if signal == SIGKILL {
            (&mut setbacks.kills, KILLS_MAX)
        } else {
            (&mut setbacks.crashes, CRASHES_MAX)
        };
        *count += 1;
        let reason = format!("rank {rank} died of signal {signal}");
        if *count >= limit {
            self.warn(format!("{reason}; that makes {limit} times with no commit in between, so the job ends (--retry resumes it)"));
            self.finish(now, 128 + signal);
        } else {
            self.warn(reason.clone());
            self.fence(now, reason);
        }
    }

    fn fence(&mut self, now: Time, reason: String) {
        self.abort_snapshot(now, reason);
        let record = &mut self.record;
        let suspects = record.hosts.iter().map(|host| host.life).chain(record.suspects.iter().copied());
        record.suspects = suspects.collect::<BTreeSet<_>>().into_iter().collect();
        (record.incarnation, record.halted) = (record.incarnation.next(), true);
        self.leases.handle_fence();
        self.phase = Phase::Halted { since: now, refusal: None };
    }

    fn inherit(&mut self, now: Time) {
        if self.record.halted {
            self.phase = Phase::Halted { since: now, refusal: None };
        } else if self.all_blocks(|block| block.state >= BlockState::Running) {
            self.members.settle();
            self.phase = Phase::Running;
        } else if self.record.hosts.iter().all(|host| self.members.facts_of(host.life).is_some()) {
            self.fence(now, "the coordinator changed during a restore".into());
        }
    }

    fn place(&mut self, now: Time, since: Time, dead: &BTreeSet<Life>) {
        let expected = (self.settings.shape.blocks + self.settings.spares) as usize;
        let is_gathering = self.members.facts().count() < expected
            && self.members.is_new()
            && self.members.calm_for(now) < GATHERING;
        if self.wishes().any(|wish| wish.then == Then::Suspend) {
            return self.stop(now, Ending::Suspended);
        }
        if is_gathering || !self.members.all(|_| true) {
            return;
        }
        match placement::plan(now, &self.settings, &self.record, &self.members) {
            Ok(hosts) => {
                let is_restore = !std::mem::replace(&mut self.record.hosts, hosts).is_empty();
                if is_restore {
                    self.events.push(Event::RestoreStarted {
                        snapshot: self.record.commit.as_ref().map(|commit| commit.snapshot),
                    });
                }
                self.record.suspects = self.suspects(now, dead).collect();
                self.record.halted = false;
                self.members.settle();
                self.phase = Phase::Starting { stage: Stage::Fetch, is_restore };
            }
            Err(shortage) => self.refuse(now, since, shortage),
        }
    }

    fn refuse(&mut self, now: Time, since: Time, shortage: Shortage) {
        let reason = shortage.to_string();
        let is_hopeless =
            matches!(shortage, Shortage::Destroyed { .. }) && self.members.calm_for(now) > SILENCE;
        let gives_up = is_hopeless || self.settings.wait.is_some_and(|wait| now - since >= wait);
        if self.phase.refusal().as_ref() != Some(&reason) {
            self.phase = Phase::Halted { since, refusal: Some(reason.clone()) };
            if self.record.hosts.is_empty() && !gives_up {
                self.warn(format!("waiting to start: {reason}"));
            } else {
                self.events.push(Event::RestoreRefused { reason: reason.clone() });
            }
        }
        if gives_up {
            let is_about_machines = matches!(shortage, Shortage::Machines { .. } | Shortage::Features { .. });
            self.stop(
                now,
                if is_about_machines { Ending::TooFewMachines(reason) } else { Ending::InDoubt(reason) },
            );
        }
    }

    /// Those hosts of earlier incarnations that could still change a shared file.
    fn suspects(&self, now: Time, dead: &BTreeSet<Life>) -> impl Iterator<Item = Life> {
        let is_outwaited = self.leases.are_outwaited(now);
        let has_stopped = |facts: &Facts| {
            facts.incarnation == self.record.incarnation && facts.progress >= Progress::Stopped
        };
        let is_harmless = move |life: &Life| {
            is_outwaited || dead.contains(life) || self.members.facts_of(*life).is_some_and(has_stopped)
        };
        self.record.suspects.iter().copied().filter(move |life| !is_harmless(life))
    }

    fn start(&mut self, now: Time, stage: Stage, is_restore: bool, dead: &BTreeSet<Life>) {
        let next = match stage {
            Stage::Wait | Stage::Fetch => {
                let holders = self.members.holders();
                let pieces = || {
                    self.record
                        .placement()
                        .filter_map(|(block, host)| Some((self.record.committed_piece(block)?, host)))
                };
                if pieces().any(|(piece, _)| holders.of(piece).is_empty()) {
                    return self.fence(now, "a piece lost its last copy".into());
                }
                let is_ready = pieces().all(|(piece, host)| holders.include(piece, host.life))
                    && self.all_hosts_reached(Progress::Stopped)
                    && self.suspects(now, dead).next().is_none();
                is_ready.then_some(Stage::Rewind)
            }
            Stage::Rewind => self.all_hosts_reached(Progress::Rewound).then_some(Stage::Load),
            Stage::Load => self.all_blocks(|block| block.state >= BlockState::Loaded).then(|| {
                self.announce_ranks();
                Stage::Run
            }),
            Stage::Run if self.all_blocks(|block| block.state >= BlockState::Running) => {
                if is_restore {
                    self.record.history.restores += 1;
                    self.events.push(Event::RestoreFinished {
                        snapshot: self.record.commit.as_ref().map(|commit| commit.snapshot),
                    });
                }
                self.record.suspects.clear();
                self.schedule.handle_start(now);
                return self.phase = Phase::Running;
            }
            Stage::Run => None,
        };
        self.phase = Phase::Starting { stage: next.unwrap_or(stage), is_restore };
    }

    fn announce_ranks(&mut self) {
        let mut started = Vec::new();
        for (host, block) in self.blocks().filter_map(|(host, block)| Some((host, block?))) {
            let ranks = self.record.shape.ranks_of(block.block).zip(&block.pids);
            started.extend(ranks.map(|(rank, &pid)| Event::RankStarted {
                rank,
                node: host.name.clone(),
                pid,
            }));
        }
        self.events.append(&mut started);
    }

    pub(super) fn wishes(&self) -> impl Iterator<Item = &crate::Wish> {
        self.members.facts().flat_map(|facts| &facts.wishes)
    }

    fn grant_wishes(&mut self, now: Time) {
        let restore_point = self.record.restore_point();
        let ripe: Vec<_> =
            self.wishes().filter(|wish| wish.after < restore_point).map(|wish| wish.then.clone()).collect();
        for then in ripe {
            match then {
                Then::Continue => {}
                Then::Suspend => return self.stop(now, Ending::Suspended),
                Then::Drain(name) => {
                    let host = self.record.hosts.iter().find(|host| host.name == name);
                    if let Some(life) = host.map(|host| host.life).filter(|_| self.has_idle_node(now)) {
                        self.members.avoid(life, now + Duration::MAX);
                        return self.fence(now, format!("{name} is being drained"));
                    }
                }
            }
        }
    }
}

/// Lowest first. Doubt outranks all, and a rank's own exit outranks the crashes that it may have caused.
fn gravity(mishap: &Mishap) -> u8 {
    match mishap {
        Mishap::InDoubt(_) => 0,
        Mishap::Unsupported(_) => 1,
        Mishap::Interrupted(_) | Mishap::Signalled(_, SIGKILL) => 2,
        Mishap::Exited(..) => 3,
        Mishap::Signalled(..) => 4,
    }
}
