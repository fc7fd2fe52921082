//! What can befall a job, done from outside with no more than its events tell.
//!
//! After each fault, [`Job::next`] sees only the events that follow it.

use crate::procfs::{is_stopped, parent_of};
use crate::{Event, Job, patiently};
use rustix::process::{self, Pid, Signal};
use std::fs;
use std::path::PathBuf;

impl Job {
    /// Waits until every rank has started, and returns with the events passed up to there.
    #[track_caller]
    pub fn ranks_start(&mut self, ranks: usize) {
        (0..ranks).for_each(|_| _ = self.next("rank_started"));
    }

    #[track_caller]
    pub fn coordinator(&self) -> String {
        self.newest("coordinator_elected", |_| true).node()
    }

    #[track_caller]
    pub fn node_of(&self, rank: usize) -> String {
        self.newest("rank_started", |event| event["rank"] == rank).node()
    }

    #[track_caller]
    pub fn pid_of(&self, rank: usize) -> Pid {
        pid_in(&self.newest("rank_started", |event| event["rank"] == rank))
    }

    #[track_caller]
    pub fn agent_of(&self, node: &str) -> Pid {
        pid_in(&self.node_up(node))
    }

    /// The `cutline run` itself.
    pub fn command_pid(&self) -> Pid {
        Pid::from_child(&self.command)
    }

    #[track_caller]
    pub fn store_of(&self, node: &str) -> PathBuf {
        self.sandbox.path("work").join(self.node_up(node).text("store"))
    }

    /// The gate that the job's first ranks pass to change a file in the working directory.
    pub fn first_gate(&self) -> PathBuf {
        let list = |place| std::fs::read_dir(self.sandbox.path(place)).into_iter().flatten().flatten();
        let mut journals = ["work", "state/journal"].into_iter().flat_map(list);
        journals.find_map(|it| it.path().join("incarnation.1/gate").canonicalize().ok()).expect("a gate")
    }

    #[track_caller]
    pub fn kill_rank(&mut self, rank: usize) {
        self.signal_rank(rank, Signal::KILL);
    }

    /// Finds it by its parent, so it need not have been announced yet. Not for nodes that run etcd.
    #[track_caller]
    pub fn kill_any_rank(&mut self) {
        self.skip_to_now();
        let agents: Vec<_> = self.all("node_up").iter().map(pid_in).collect();
        let is_rank = |&pid: &Pid| parent_of(pid).is_some_and(|parent| agents.contains(&parent));
        let rank = self.sandbox.processes().into_iter().find(is_rank).expect("some node has a rank");
        process::kill_process(rank, Signal::KILL).expect("the rank is still there");
    }

    #[track_caller]
    pub fn signal_rank(&mut self, rank: usize, signal: Signal) {
        let pid = self.pid_of(rank);
        self.skip_to_now();
        process::kill_process(pid, signal).expect("the rank is still there");
    }

    /// The machine dies, and its disk with it.
    #[track_caller]
    pub fn destroy_node(&mut self, node: &str) {
        self.kill_node(node);
        self.wipe_store(node);
    }

    /// The machine dies, and its disk survives.
    #[track_caller]
    pub fn kill_node(&mut self, node: &str) {
        self.signal_node(node, Signal::KILL);
    }

    /// The machine falls silent: nothing tells its peers.
    #[track_caller]
    pub fn freeze_node(&mut self, node: &str) {
        self.signal_node(node, Signal::STOP);
    }

    #[track_caller]
    pub fn thaw_node(&mut self, node: &str) {
        self.signal_node(node, Signal::CONT);
    }

    /// Waits for a fault with the action `freeze` to strike, and returns the node that it stopped.
    #[track_caller]
    pub fn frozen_node(&mut self) -> String {
        let is_frozen = |node: &Event| is_stopped(pid_in(node));
        self.wait_for("a node to freeze", |job| job.all("node_up").into_iter().find(is_frozen)).node()
    }

    #[track_caller]
    pub fn wipe_store(&self, node: &str) {
        let store = self.store_of(node);
        // A process that is dying may still add a file.
        patiently("the store to go", || {
            (fs::remove_dir_all(&store).is_ok() || !store.exists()).then_some(())
        });
    }

    /// `cutline node start`: a dead node by its name, or a new one for `""`. Returns the name.
    #[track_caller]
    pub fn start_node(&mut self, node: &str) -> String {
        self.skip_to_now();
        self.cutline(&format!("node start {node}")).exits_with(0);
        self.next("node_up").node()
    }

    /// Signals the command's process group, as a terminal does on Ctrl-C.
    pub fn signal_command(&mut self, signal: Signal) {
        self.skip_to_now();
        process::kill_process_group(Pid::from_child(&self.command), signal).expect("the command is running");
    }

    /// Every process dies at once, the command too. [`Job::run_again`] can follow.
    pub fn kill_everything(&mut self) {
        self.sandbox.kill_all();
        self.wait();
    }

    #[track_caller]
    fn signal_node(&mut self, node: &str, signal: Signal) {
        let agent = self.agent_of(node);
        self.skip_to_now();
        process::kill_process_group(agent, signal).expect("the node is still there");
    }

    #[track_caller]
    fn node_up(&self, node: &str) -> Event {
        self.newest("node_up", |event| event["node"] == node)
    }

    /// Waits for the first, since a rank's output and files may be there before the event that announces it.
    #[track_caller]
    fn newest(&self, kind: &str, wanted: impl Fn(&Event) -> bool) -> Event {
        patiently(kind, || self.all(kind).into_iter().rfind(&wanted))
    }
}

fn pid_in(event: &Event) -> Pid {
    Pid::from_raw(event.number("pid").try_into().unwrap()).unwrap()
}
