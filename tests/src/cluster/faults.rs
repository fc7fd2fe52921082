//! What can befall a cluster's machines. [`crate::Lan`] has what can befall its network.
//!
//! After each signal, [`Cluster::next`] sees only the events that follow it.

use crate::{Cluster, patiently};
use rustix::process::{self, Pid, Signal};
use std::fs;

impl Cluster {
    pub fn freeze(&mut self, machine: usize) {
        self.signal(machine, Signal::STOP);
    }

    pub fn thaw(&mut self, machine: usize) {
        self.signal(machine, Signal::CONT);
    }

    /// The machine dies, and its disk survives.
    pub fn kill(&mut self, machine: usize) {
        self.freeze(machine);
        // No events are skipped from here on, since the others may answer the death before its last process has gone.
        patiently("the machine to die", || (self.send(machine, Signal::KILL) == 0).then_some(()));
        self.commands.remove(&machine).unwrap().wait().unwrap();
    }

    /// Every machine at the same moment.
    pub fn cut_power(&mut self) {
        self.sandbox.kill_all();
        self.machines().into_iter().for_each(|machine| self.kill(machine));
    }

    pub fn wipe(&self, machine: usize) {
        fs::remove_dir_all(self.disk(machine)).unwrap();
    }

    pub fn destroy(&mut self, machine: usize) {
        self.kill(machine);
        self.wipe(machine);
    }

    /// Signals every process of a machine, and returns how many there were.
    pub fn signal(&mut self, machine: usize, signal: Signal) -> usize {
        self.skip_to_now();
        self.send(machine, signal)
    }

    fn send(&self, machine: usize, signal: Signal) -> usize {
        self.processes_of(machine)
            .into_iter()
            .filter(|&pid| process::kill_process(pid, signal).is_ok())
            .count()
    }

    /// The live processes of this name on a machine.
    pub fn processes(&self, machine: usize, name: &str) -> Vec<Pid> {
        let is_named =
            |pid: &Pid| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it.trim() == name);
        self.processes_of(machine).into_iter().filter(is_named).collect()
    }

    pub(crate) fn processes_of(&self, machine: usize) -> Vec<Pid> {
        let session = Pid::from_child(&self.commands[&machine]);
        self.sandbox
            .processes()
            .into_iter()
            .filter(|&pid| process::getsid(Some(pid)) == Ok(session))
            .collect()
    }
}
