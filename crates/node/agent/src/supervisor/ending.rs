//! A block's way to exit code 0, also after `MPI_Abort`: its ranks, their children, and then the last pass of `--beside`.

use super::finishing::{self, Finishing};
use super::{News, SupervisorTask, children};
use crate::proc_stat;
use cutline_protocol::{BlockNews, BlockState, Rank, RankFate};
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;

impl SupervisorTask {
    pub(super) fn handle_finished(&mut self, index: usize) {
        self.processes[index].has_finished = true;
        if self.state != BlockState::Running || !self.ranks().iter().all(|process| process.has_finished) {
            return self.finish_if_due();
        }
        let config = &self.job_context.site.config;
        match config.beside_at(Rank(config.settings.shape.ranks)) {
            Some(_) => self.await_children(),
            None => self.handle_children_ended(),
        }
    }

    /// A last pass must find what they write. The ranks stay if the children end soon, so that the job can still be saved.
    fn await_children(&mut self) {
        self.state = BlockState::AwaitsChildren;
        let (job_context, ranks, inbox) =
            (self.job_context.clone(), self.rank_processes(), self.inbox.clone());
        let mut fate = self.fate.subscribe();
        self.tasks.spawn(async move {
            if children::find_printing(&ranks).await.is_some() {
                inbox.send(News::HasPrintingChild);
                let release = async {
                    let _ = fate.wait_for(|it| *it != RankFate::Kept).await;
                    tokio::time::sleep(children::PATIENCE).await;
                    inbox.send(News::ReleaseRanks);
                    std::future::pending().await
                };
                tokio::select! {
                    () = finishing::wait_for_printing_children(&job_context, &ranks) => {}
                    () = release => {}
                }
            }
            inbox.send(News::ChildrenEnded);
        });
    }

    pub(super) fn release_ranks(&mut self) {
        self.report(BlockNews::Released);
        self.kill_rank_processes();
    }

    pub(super) fn handle_children_ended(&mut self) {
        self.state = self.state.max(BlockState::RanksEnded);
        self.finish_if_due();
    }

    pub(super) fn end_ranks(&mut self, fate: RankFate) {
        self.fate.send_replace(fate);
        if fate == RankFate::Aborted {
            self.abort_ranks();
        }
    }

    pub(super) fn is_aborted(&self, index: usize) -> bool {
        *self.fate.borrow() == RankFate::Aborted && !self.is_beside(index)
    }

    /// As under `mpirun`, that ends their process groups.
    fn abort_ranks(&mut self) {
        let ranks = self.rank_processes();
        let present = self.ranks().iter().filter(|it| !it.is_gone);
        let roots = Vec::from_iter(present.clone().map(|it| it.pid));
        let leaders = Vec::from_iter(present.filter_map(|it| it.branches.leader()));
        let groups =
            Vec::from_iter(roots.iter().chain([&std::process::id()]).map(|it| children::group_of(*it)));
        self.kill_rank_processes();
        self.report(BlockNews::Waits(None));
        let inbox = self.inbox.clone();
        self.tasks.spawn(async move {
            loop {
                let mut left = Vec::from_iter(children::find(ranks.clone()).await.iter().map(|it| it.pid));
                left.retain(|pid| leaders.contains(pid) || groups.contains(&children::group_of(*pid)));
                left.iter()
                    .filter_map(|it| Pid::from_raw(*it as i32))
                    .for_each(|it| _ = kill_process(it, Signal::KILL));
                if left.iter().chain(&roots).all(|pid| proc_stat::of(pid).is_none_or(|it| it.state == 'Z')) {
                    return inbox.send(News::RanksAborted);
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }

    pub(super) fn handle_ranks_aborted(&mut self) {
        let count = self.ranks().len();
        self.processes[..count].iter_mut().for_each(|process| process.has_finished = true);
        self.handle_children_ended();
    }

    fn kill_rank_processes(&mut self) {
        let count = self.ranks().len();
        self.processes[..count].iter_mut().for_each(super::Process::kill);
    }

    fn finish_if_due(&mut self) {
        if self.state != BlockState::RanksEnded {
            return;
        }
        if !self.processes.iter().all(|process| process.has_finished) {
            return self.report(BlockNews::State(BlockState::RanksEnded));
        }
        self.state = BlockState::Finished;
        let finishing = Finishing {
            job_context: self.job_context.clone(),
            launch: self.launch,
            inputs: self.inputs.clone(),
            ranks: self.rank_processes(),
            streams: self.processes.iter().map(|process| process.streams.clone()).collect(),
            have_all_exited: self.have_all_exited.subscribe(),
            fate: self.fate.subscribe(),
        };
        let inbox = self.inbox.clone();
        self.tasks.spawn(finishing.run(move || inbox.send(News::EndRanks)));
    }
}
