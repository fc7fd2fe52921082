//! Carries out one blow.

use super::faults::RESTORE_POINTS;
use super::{Blow, Chaos, Disk, Fault, Target};
use crate::cgroup::Group;
use crate::procfs::{is_stopped, parent_of};
use crate::{Lan, patiently};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

impl Chaos {
    pub(super) fn strike(&mut self, blow: &Blow) {
        let running = self.cluster.machines();
        let machine = match blow.target {
            _ if running.is_empty() => return self.mend(),
            Target::Coordinator => self.cluster.coordinator(),
            Target::Worker => self.cluster.worker(),
            Target::HostOf(rank) => self.cluster.machine_of(rank),
            Target::Machine(count) => running[count % running.len()],
            Target::At(point) => self.trap(point),
        };
        if !running.contains(&machine) {
            return;
        }
        if self.has_lan || !blow.fault.needs_a_lan() {
            self.inflict(blow.fault, machine);
        }
        if matches!(blow.target, Target::At(_))
            && blow.fault != Fault::Freeze
            && self.cluster.machines().contains(&machine)
        {
            self.cluster.thaw(machine);
        }
    }

    fn inflict(&mut self, fault: Fault, machine: usize) {
        let (lan, others) = (&self.cluster.lan, Lan::all_but(machine));
        match fault {
            Fault::KillRank => self.kill_rank(machine),
            Fault::StopRank => {
                self.cluster.skip_to_now();
                assert!([machine].into_iter().chain(self.cluster.machines()).any(|it| self.signal_one(
                    it,
                    "witness",
                    Signal::STOP
                )));
                self.cluster.next("restore_finished");
            }
            Fault::HangDisk if self.disks[machine][0].is_mounted() => {
                self.cluster.skip_to_now();
                let _frozen = self.disks[machine][0].freeze();
                self.cluster.next("restore_finished");
                self.cluster.fresh_commit();
            }
            Fault::SlowDisk if self.disks[machine][0].is_mounted() => {
                let group = Group::with_writes_per_second(&self.disks[machine][0].folder, 1 << 20);
                self.slow_down(machine, group, self.cluster.processes_of(machine));
            }
            Fault::HangDisk | Fault::SlowDisk => {}
            Fault::SlowProcessor => {
                let ranks = self.cluster.processes(machine, "witness");
                self.slow_down(machine, Group::with_processor_percent(1), ranks);
            }
            Fault::SlowLink => {
                lan.throttle_one(machine, 10);
                self.limping.push((machine, None));
            }
            Fault::KillEtcd => _ = self.signal_one(machine, "etcd", Signal::KILL),
            Fault::Kill => self.kill(machine, false),
            Fault::Freeze => {
                self.cluster.freeze(machine);
                self.recorder.goes_away(self.cluster.name_of(machine), false);
            }
            Fault::CutPower => self.cut_power(),
            Fault::Suspend => {
                self.cluster.thaw(machine);
                self.cluster.cutline(machine, "suspend").exits_with(0);
                self.await_exits();
                self.mend();
            }
            Fault::Destroy => {
                self.kill(machine, true);
                self.disks[machine].iter().for_each(Disk::wipe);
            }
            Fault::OldDisk => {
                let machine = self.backed_up.take().unwrap();
                self.kill(machine, true);
                self.disks[machine].iter().for_each(Disk::go_back);
            }
            Fault::Rot => {
                self.disks[machine].iter().for_each(Disk::rot);
                self.kill_rank(machine);
            }
            Fault::CutPowerAndWipe => {
                self.cut_power();
                self.inflict(Fault::Destroy, machine);
            }
            Fault::Unplug => {
                lan.unplug(machine);
                self.recorder.goes_away(self.cluster.name_of(machine), false);
            }
            Fault::Mute => lan.cut_one_way(&[machine], &others),
            Fault::Deafen => lan.cut_one_way(&others, &[machine]),
            Fault::CutFromNeighbour => lan.cut(&[machine], &[(machine + 1) % self.disks.len()]),
            Fault::Throttle => lan.throttle(40),
            Fault::ResetConnections => _ = lan.reset_connections(machine),
        }
    }

    fn slow_down(&mut self, machine: usize, group: Option<Group>, processes: Vec<Pid>) {
        if let Some(group) = group {
            processes.into_iter().for_each(|pid| _ = group.admit(pid));
            self.limping.push((machine, Some(group)));
        }
    }

    /// Returns the machine that has frozen at this point.
    fn trap(&mut self, point: &str) -> usize {
        self.cluster.sandbox.write(format!("cues/{point}"), "");
        if RESTORE_POINTS.contains(&point) {
            self.kill_rank(0);
        }
        let cluster = &self.cluster;
        let sprung = |machine| cluster.sandbox.path(format!("cues/{point}.{}", cluster.name_of(machine)));
        let is_caught = |&machine: &usize| {
            is_stopped(Pid::from_child(&cluster.commands[&machine]))
                && fs::remove_file(sprung(machine)).is_ok()
        };
        patiently(&format!("a node to reach {point}"), || cluster.machines().into_iter().find(is_caught))
    }

    /// On this machine if it has one.
    fn kill_rank(&self, machine: usize) {
        [machine]
            .into_iter()
            .chain(self.cluster.machines())
            .any(|it| self.signal_one(it, "witness", Signal::KILL));
    }

    /// The agent's own child, and not the clone that is saving it.
    fn signal_one(&self, machine: usize, name: &str, signal: Signal) -> bool {
        let agent = Pid::from_child(&self.cluster.commands[&machine]);
        let mut processes = self.cluster.processes(machine, name).into_iter();
        let child = processes.find(|&pid| parent_of(pid) == Some(agent));
        child.is_some_and(|pid| kill_process(pid, signal).is_ok())
    }

    fn kill(&mut self, machine: usize, loses_disk: bool) {
        if self.cluster.machines().contains(&machine) {
            self.cluster.kill(machine);
        }
        self.recorder.goes_away(self.cluster.name_of(machine), loses_disk);
        self.disks[machine].iter().for_each(Disk::lose_power);
    }

    fn cut_power(&mut self) {
        self.cluster.cut_power();
        self.shared_disk.iter().for_each(Disk::lose_power);
        (0..self.disks.len()).for_each(|machine| self.kill(machine, false));
    }
}
