//! The ways to hurt a group, and to mend it.

use crate::disk::Disk;
use crate::group::Pid;
use crate::links::Link;
use crate::{Group, Machine, Mood, Site};
use cutline_protocol::{
    Block, CopyFault, Epoch, LedgerRequest, PieceName, Record, Report, RunFailure, Then, UserRequest,
};
use std::sync::Arc;
use std::time::Duration;

impl Group {
    pub fn machines(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.hardware.len()).map(Machine)
    }

    /// Kills the agent and its ranks. The machine stays up, so its peers see their connections close.
    pub fn kill(&mut self, machine: Machine) {
        note!(self, "FAULT   {machine} is killed");
        if let Some(pid) = self.hardware[machine.0].running {
            self.end_process(pid);
        }
    }

    /// A silent death. Whatever the machine had not synced is lost.
    pub fn cut_power(&mut self, machine: Machine) {
        note!(self, "FAULT   {machine} loses power");
        self.hardware[machine.0].is_dark = true;
        self.hardware[machine.0].disk.remembered.take_if(|_| self.setup.tears_writes);
        if let Some(pid) = self.hardware[machine.0].running.take() {
            self.processes[pid.0] = None;
        }
    }

    pub fn cut_all_power(&mut self) {
        self.machines().for_each(|machine| self.cut_power(machine));
    }

    pub fn start_all(&mut self) {
        self.machines().for_each(|machine| self.start(machine));
    }

    /// Cuts the power, and empties the disk.
    pub fn destroy(&mut self, machine: Machine) {
        self.swap_disk(machine, Disk::default());
    }

    pub(crate) fn swap_disk(&mut self, machine: Machine, disk: Disk) {
        self.cut_power(machine);
        note!(self, "FAULT   {machine} gets a disk with {:?}", disk.holdings());
        self.hardware[machine.0].disk = disk;
    }

    pub fn freeze(&mut self, machine: Machine) {
        note!(self, "FAULT   {machine} freezes");
        if let Some(pid) = self.hardware[machine.0].running {
            self.process(pid).backlog.get_or_insert_default();
        }
    }

    pub fn thaw(&mut self, machine: Machine) {
        let Some(pid) = self.hardware[machine.0].running else { return };
        let Some(backlog) = self.process(pid).backlog.take() else { return };
        note!(self, "{machine:6}  thaws");
        backlog.into_iter().for_each(|job| self.run_as(pid, job));
    }

    /// Loses everything that goes this way.
    pub fn block(&mut self, from: impl Into<Site>, to: impl Into<Site>) {
        let (from, to) = (from.into(), to.into());
        note!(self, "FAULT   nothing passes from {from:?} to {to:?}");
        self.network.cuts.insert((from, to));
    }

    /// All sites but this machine.
    pub fn others(&self, machine: Machine) -> Vec<Site> {
        self.machines().filter(|other| *other != machine).map(Site::from).chain([Site::Ledger]).collect()
    }

    pub fn deafen(&mut self, machine: Machine) {
        self.others(machine).into_iter().for_each(|other| self.block(other, machine));
    }

    pub fn mute(&mut self, machine: Machine) {
        self.others(machine).into_iter().for_each(|other| self.block(machine, other));
    }

    pub fn isolate(&mut self, machine: Machine) {
        self.deafen(machine);
        self.mute(machine);
    }

    pub fn heal(&mut self) {
        note!(self, "the network heals");
        self.network.cuts.clear();
    }

    pub fn lag(&mut self, machine: Machine, lag: Duration) {
        note!(self, "FAULT   {machine} lags by up to {lag:?}");
        self.network.lags.insert(machine, lag);
    }

    /// Resets every connection of the tree that ends here, and loses what was on its way.
    pub fn reset(&mut self, machine: Machine) {
        note!(self, "FAULT   {machine} has its connections reset");
        let Some(pid) = self.hardware[machine.0].running else { return };
        let open = |(&id, link): (_, &Link)| if let Link::Open(far) = link { Some((id, *far)) } else { None };
        for (link, far) in Vec::from_iter(self.process(pid).links.iter().filter_map(open)) {
            self.network.drop_in_flight(far.stream);
            self.later(pid, Duration::ZERO, move |group| group.lose_link(pid, link));
        }
    }

    /// One copy that is under way fails, as when its source has just dropped the draft.
    pub fn fail_a_copy(&mut self) {
        let Some(&order) = self.orders().and_then(|it| it.copies.last()) else { return };
        note!(self, "FAULT   a copy of {} fails", order.piece);
        self.report(
            Pid(order.to.pid as usize),
            Report::Fetched(order.id, Err(CopyFault::Source("it broke off".into()))),
        );
    }

    pub fn set_disk_full(&mut self, machine: Machine, is_full: bool) {
        note!(self, "FAULT   {machine}'s disk is {}", if is_full { "full" } else { "no longer full" });
        self.hardware[machine.0].is_disk_full = is_full;
    }

    /// After the cut, until it is called with `None`.
    pub fn spoil_pieces(&mut self, machine: Machine, fault: Option<cutline_protocol::SaveFault>) {
        note!(self, "FAULT   the pieces of {machine} fail with {fault:?}");
        self.hardware[machine.0].save_fault = fault;
    }

    /// As above, on all machines, so that the job may stop.
    pub fn spoil_all_pieces(&mut self, fault: Option<cutline_protocol::SaveFault>) {
        self.oracle.was_spoilt = true;
        self.machines().for_each(|machine| self.spoil_pieces(machine, fault));
    }

    pub fn slow_disk(&mut self, machine: Machine, delay: Duration) {
        note!(self, "FAULT   {machine} takes {delay:?} longer to store a piece");
        self.hardware[machine.0].disk_delay = delay;
    }

    pub fn hang_disk(&mut self, machine: Machine) {
        note!(self, "FAULT   {machine}'s disk hangs");
        self.hardware[machine.0].disk_hung_since.get_or_insert(self.now);
    }

    /// In the kernel, so that it cannot be killed.
    pub fn hang_a_rank(&mut self, machine: Machine) {
        note!(self, "FAULT   a rank on {machine} hangs");
        if let Some(pid) = self.hardware[machine.0].running.filter(|_| self.has_ranks_on(machine)) {
            let now = self.now;
            self.process(pid).agent.stuck_since.get_or_insert(now);
        }
    }

    pub fn end_hangs(&mut self, machine: Machine) {
        self.hardware[machine.0].disk_hung_since = None;
        if let Some(pid) = self.hardware[machine.0].running {
            self.process(pid).agent.stuck_since = None;
        }
    }

    pub fn set_shared_files_hung(&mut self, is_hung: bool) {
        note!(self, "FAULT   the file server {}", if is_hung { "hangs" } else { "answers again" });
        self.shared_hung_since = is_hung.then_some(self.now);
    }

    /// Damages a piece. The machine finds out when it next reads it.
    pub fn rot(&mut self, machine: Machine, name: PieceName) {
        note!(self, "FAULT   {name} rots on {machine}");
        self.hardware[machine.0].disk.pieces.entry(name).and_modify(|stored| stored.is_rotten = true);
    }

    /// Reads every piece, as the store does in the background.
    pub fn scrub(&mut self, machine: Machine) {
        let Some(pid) = self.hardware[machine.0].running else { return };
        for (name, _) in self.hardware[machine.0].disk.holdings() {
            self.read_piece(pid, name);
        }
    }

    pub fn jump_clock(&mut self, machine: Machine, ahead: Duration) {
        note!(self, "FAULT   {machine}'s clock jumps {ahead:?} ahead");
        if let Some(pid) = self.hardware[machine.0].running {
            self.process(pid).clock.jump(ahead);
        }
    }

    /// For the commands that start on it from now on.
    pub fn set_time_of_day_ahead(&mut self, machine: Machine, ahead: Duration) {
        self.hardware[machine.0].clock_error = ahead;
    }

    pub fn keep_a_rank_busy(&mut self, machine: Machine) {
        note!(self, "FAULT   a rank on {machine} misses the open snapshot");
        self.hardware[machine.0].running.and_then(|pid| self.miss_snapshot(pid));
    }

    /// As above, for something of the program's that cannot be saved.
    pub fn hinder_a_rank(&mut self, machine: Machine) {
        self.oracle.was_hindered = true;
        self.hardware[machine.0].running.and_then(|pid| self.report_hindrance(pid));
        self.keep_a_rank_busy(machine);
    }

    pub fn signal_a_rank(&mut self, machine: Machine, signal: i32) {
        if let Some(pid) = self.hardware[machine.0].running {
            self.end_a_rank(pid, |rank| RunFailure::Signalled(rank, signal));
        }
    }

    pub fn give_an_io_error(&mut self, machine: Machine) {
        if let Some(pid) = self.hardware[machine.0].running {
            self.end_a_rank(pid, |rank| RunFailure::NodeFailed(format!("rank {rank} met an I/O error")));
        }
    }

    /// The fabric brings this machine nothing from the host of the block.
    pub fn miss_messages(&mut self, machine: Machine, from: Block) {
        self.oracle.has_lost_fabric = true;
        let sender = self.shape.ranks_of(from).next().expect("a block has ranks");
        if let Some(pid) = self.hardware[machine.0].running {
            self.end_a_rank(pid, |_| RunFailure::Unheard(sender, "the fabric has failed".into()));
        }
    }

    /// Its own disk has no room for the files of any block that is loaded there from now on.
    pub fn fill_own_disk(&mut self, machine: Machine) {
        self.hardware[machine.0].is_own_disk_full = true;
    }

    pub fn exit_a_rank(&mut self, machine: Machine, code: i32) {
        if let Some(pid) = self.hardware[machine.0].running {
            self.end_a_rank(pid, |rank| RunFailure::Exited(rank, code));
        }
    }

    pub fn set_ledger(&mut self, mood: Mood) {
        note!(self, "FAULT   the ledger is {mood:?}");
        self.ledger.mood = mood;
    }

    /// Lets the writes that timed out arrive at last. Returns how many of them were applied.
    pub fn release_held_writes(&mut self) -> usize {
        let before = self.ledger.record.as_ref().map_or(0, |record| record.sequence);
        for record in std::mem::take(&mut self.ledger.held) {
            self.serve(self.ledger.generation, LedgerRequest::Swap(record));
        }
        (self.ledger.record.as_ref().map_or(0, |record| record.sequence) - before) as usize
    }

    /// Puts back an earlier state of the ledger, as when all its members come back with old disks.
    pub fn set_record(&mut self, record: Option<Arc<Record>>) {
        self.ledger.record = record;
        self.oracle.is_ledger_behind = true;
    }

    /// Destroys every machine that holds this block of the newest commit.
    pub fn destroy_all_copies(&mut self, block: Block) {
        self.holders(block).into_iter().for_each(|holder| self.destroy(holder));
        self.oracle.are_all_copies_lost = true;
    }

    /// Adds `--from` to the command of every machine that starts from now on.
    pub fn ask_to_go_back(&mut self, snapshot: Epoch) {
        self.setup.from = Some(snapshot);
        self.oracle.wanted_retreat = Some(snapshot);
    }

    /// The oracle allows no other step back.
    pub fn expect_step_back(&mut self, snapshot: Epoch) {
        self.oracle.wanted_retreat = Some(snapshot);
    }

    pub fn give_own_directories(&mut self, machine: Machine) {
        self.hardware[machine.0]
            .running
            .into_iter()
            .for_each(|pid| self.report(pid, Report::HasOwnDirectories));
    }

    /// The simulated ledger has no members, so a script says which machines would have one.
    pub fn set_vote(&mut self, machine: Machine, has_vote: bool) {
        self.hardware[machine.0].running.into_iter().for_each(|pid| self.report(pid, Report::Vote(has_vote)));
    }

    /// What `cutline snapshot`, `suspend` or `drain` does on this machine.
    pub fn user_request(&mut self, machine: Machine, then: Then) {
        let Some(pid) = self.hardware[machine.0].running else { return };
        if let Some(after) =
            self.process(pid).node.desired_state().map(|desired_state| desired_state.record.last_snapshot)
        {
            self.process(pid).is_shut_down |= then == Then::ShutDown;
            self.oracle.was_signalled |= matches!(then, Then::Signal(_));
            // It is about what has committed already.
            let after = if then == Then::Vouch { Epoch(self.committed().0 - 1) } else { after };
            self.report(pid, Report::UserRequest(UserRequest { after, then }));
        }
    }
}
