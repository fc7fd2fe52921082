//! `cutline snapshot`, `suspend` and `drain`: ask for a commit, and wait for what is to follow it.

use crate::answer::answer;
use crate::arguments::About;
use crate::job::Job;
use crate::nodes::{NoAnswer, Nodes, Visit};
use crate::progress::Progress;
use anyhow::{bail, ensure};
use cutline_agent::control_socket::{ControlClient, Request, View};
use cutline_agent::say;
use cutline_agent::{Layout, LockHolder};
use cutline_protocol::{DesiredState, Epoch, Record, Stage, Then, UserRequest};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

const LOOK_GAP_LATE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A look at a large job is a long answer, which a node's event loop has to write.
const LOOK_GAP_PER_NODE: Duration = Duration::from_micros(500);

/// The `cutline run` that a request is meant for. It must never reach a later one.
enum Addressee {
    /// Known once a connection stands: only then is it sure whose node is at its other end.
    Here(Option<LockHolder>),
    Elsewhere(Arc<Record>),
}

impl Addressee {
    fn is_behind(&mut self, job: &Job, visit: &Visit) -> bool {
        match self {
            Self::Here(holder) => {
                *holder = holder.take().or_else(|| job.layout.lock_holder().ok());
                holder.as_ref().is_some_and(|it| !it.has_ended())
            }
            Self::Elsewhere(first) => is_same_run(first, &visit.desired_state.record),
        }
    }

    /// The record that it has left, once it has ended. `last` is the last that a node has shown.
    fn find_end(
        &self,
        about: &About,
        job: &mut Job,
        last: &Arc<Record>,
    ) -> anyhow::Result<Option<Arc<Record>>> {
        let first = match self {
            Self::Here(holder) => {
                let has_ended =
                    holder.as_ref().map_or_else(|| !job.layout.is_in_use(), LockHolder::has_ended);
                return has_ended.then(|| Ok(Job::find_here(about)?.record)).transpose();
            }
            Self::Elsewhere(first) => first,
        };
        if !last.may_be_running() {
            return Ok(matches!(job.nodes.visit(), Err(NoAnswer::Absent(_))).then(|| last.clone()).or_else(
                || Job::find(about).ok().filter(|now| !is_same_run(first, &now.record)).map(|_| last.clone()),
            ));
        }
        // The archive may name a new coordinator by now.
        *job = Job::find(about)?;
        let is_over = !job.has_command() && job.find_obstacle().is_none();
        Ok((is_over || !is_same_run(first, &job.record)).then(|| job.record.clone()))
    }
}

pub(crate) fn look_gap(desired_state: &DesiredState) -> Duration {
    LOOK_EVERY.max(LOOK_GAP_PER_NODE * desired_state.roster.len() as u32)
}

fn is_same_run(first: &Record, now: &Record) -> bool {
    let run = |it: &Record| (it.job, it.operator_key, it.allocation, it.resumed_after);
    run(first) == run(now)
}

/// `last` is the last record that a node has shown. The one at the `end` may already be that of the run that resumes it.
fn has_been_suspended(first: &Record, last: &Record, end: &Record) -> bool {
    let is_resumed = end.job == first.job && !is_same_run(first, end);
    end.is_suspended || last.is_suspended || (is_resumed && last.exit_code.or(end.exit_code).is_none())
}

fn describe_other_end(record: &Record) -> String {
    match record.exit_code {
        Some(0) => "the job has finished, with exit code 0, before it could be suspended; there is nothing to resume, and \
                    the same command would run it again"
            .into(),
        Some(code) => format!("the job has failed, with exit code {code}, before it could be suspended"),
        None => "the job stopped before it could be suspended, or this machine has left it; `cutline status` shows the \
                 newest commit"
            .into(),
    }
}

pub(crate) fn make(about: &About, then: Then) -> anyhow::Result<i32> {
    let mut job = Job::find(about)?;
    job.require_command(about)?;
    let then = if let Then::Drain(name) = &then { Then::Drain(find_host(&job, name)?) } else { then };
    job.live.iter().try_for_each(|desired_state| check_spare(&then, desired_state))?;
    let progress = Progress::start("waiting for the job".into());
    let mut addressee = match job.nodes {
        Nodes::Here(_) => Addressee::Here(None),
        Nodes::Elsewhere(_) => Addressee::Elsewhere(job.record.clone()),
    };
    let mut user_request =
        (then == Then::Prune).then_some(UserRequest { after: Epoch(0), then: Then::Prune });
    let (first, mut last, mut is_deadlocked) = (job.record.clone(), job.record.clone(), false);
    let archive = job.layout.read_config().ok().and_then(|it| it.archive);
    let began = Instant::now();
    let would_await_itself =
        matches!(then, Then::Suspend | Then::Drain(_)) && cutline_agent::is_deferred_by(first.job);
    // A request dies with the node that holds it, so it is made again at the next.
    let record = 'granted: loop {
        if let Some(mut visit) = job.nodes.visit().ok().filter(|visit| addressee.is_behind(&job, visit)) {
            // By the ledger's word, since this node may have missed any number of snapshots.
            user_request = user_request.or_else(|| {
                Some(UserRequest {
                    after: visit.ask(&Request::LookAtLedger)?.last_snapshot?,
                    then: then.clone(),
                })
            });
            // With every look, since a node drops a request that is void or granted, if only between two looks.
            while let Some(user_request) = &user_request
                && visit.ask(&Request::UserRequest(user_request.clone())).is_some()
            {
                let desired_state = &visit.desired_state;
                last = desired_state.record.clone();
                if is_granted(user_request, desired_state) {
                    check_drained(&then, desired_state)?;
                    break 'granted last;
                }
                check_spare(&then, desired_state)?;
                if would_await_itself {
                    say!(
                        "cutline: the job has the request, and grants it once this command of `after-commit` has ended"
                    );
                    return Ok(0);
                }
                is_deadlocked = desired_state.orders.is_beyond_saving;
                ensure!(
                    !is_deadlocked || then != Then::Continue,
                    "the job has stalled in a deadlock, which is not saved; snapshot {} stays the newest",
                    last.restore_point()
                );
                progress.set(activity(user_request, desired_state));
                // Each look takes a rank's core at an odd time, and a large snapshot lasts a minute.
                sleep(look_gap(desired_state).max((began.elapsed() / 20).min(LOOK_GAP_LATE)));
            }
        }
        // A Slurm step removes its directory once the archive has the job.
        let noted =
            || archive.as_ref()?.newest_note().ok()?.filter(|it| it.job == last.job && !it.may_be_running());
        let end = addressee.find_end(about, &mut job, &last);
        match end.or_else(|error| noted().map(|it| Some(Arc::new(it))).ok_or(error))? {
            None => sleep(LOOK_EVERY),
            // A commit alone does not grant these.
            Some(_) if matches!(then, Then::Drain(_) | Then::Prune) => {
                bail!("the job stopped before that was done; ask again when it runs")
            }
            Some(record) if then == Then::Suspend && !has_been_suspended(&first, &last, &record) => {
                bail!(describe_other_end(&record))
            }
            Some(record) if user_request.as_ref().is_some_and(|it| record.saved_point() > it.after) => {
                break record;
            }
            Some(record) if then == Then::Suspend && record.is_suspended && is_deadlocked => break record,
            Some(_) => bail!("the job stopped before a snapshot could commit"),
        }
    };
    drop(progress);
    let snapshot = record.saved_point();
    if then == Then::Suspend && is_missing_in_archive(&record) {
        say!(
            "cutline: suspended at snapshot {snapshot}, but it could not be archived; resume on the same machines"
        );
        return Ok(1);
    }
    announce(about, &then, snapshot);
    Ok(0)
}

/// For the newest commit. Its pieces may be there without the note that offers them.
fn is_missing_in_archive(record: &Record) -> bool {
    record.archive.as_ref().is_some_and(|it| !record.is_archived() || it.noted != it.snapshot())
}

/// A working node, by its own name or by its machine's.
fn find_host(job: &Job, name: &str) -> anyhow::Result<String> {
    let hosts = job.record.hosts.iter().map(|host| &host.name);
    let is_on_machine = |node: &&String| {
        let mut roster = job.live.iter().flat_map(|it| it.roster.iter());
        node.rsplit_once(':').is_some_and(|(host, _)| host == name)
            || roster.any(|member| member.name == **node && member.host_name == name)
    };
    match Vec::from_iter(BTreeSet::from_iter(hosts.clone().filter(is_on_machine)))[..] {
        _ if hosts.clone().any(|node| node == name) => Ok(name.into()),
        [node] => Ok(node.clone()),
        [] => bail!("{name} runs no ranks; `cutline status --json` lists the nodes"),
        [first, second, ..] => bail!("several nodes run on {name}; name one, such as {first} or {second}"),
    }
}

/// By the ledger's word, since this machine may have missed any number of snapshots.
pub(crate) fn last_snapshot(layout: &Layout) -> anyhow::Result<Epoch> {
    loop {
        let ask = |socket| {
            ControlClient::enter(socket).ok()?.ask::<View>(&Request::LookAtLedger).ok()?.last_snapshot
        };
        if let Some(snapshot) = layout.control_socket_sockets().iter().map(AsRef::as_ref).find_map(ask) {
            return Ok(snapshot);
        }
        ensure!(layout.is_in_use(), "the job stopped before a snapshot could commit");
        sleep(LOOK_EVERY * 5);
    }
}

pub(crate) fn announce(about: &About, then: &Then, snapshot: Epoch) {
    match then {
        _ if about.json => answer!("{}", serde_json::json!({ "snapshot": snapshot })),
        Then::Continue | Then::Vouch | Then::Signal(_) => answer!("snapshot {snapshot} committed"),
        Then::Prune => answer!("only snapshot {snapshot} is kept"),
        Then::Suspend | Then::ShutDown => answer!("suspended at snapshot {snapshot}"),
        Then::Drain(node) => answer!("{node} is drained, at snapshot {snapshot}"),
    }
}

/// Ranks also move because their node is lost, and that one is an ordinary spare when it comes back.
fn check_drained(then: &Then, desired_state: &DesiredState) -> anyhow::Result<()> {
    let Then::Drain(node) = then else { return Ok(()) };
    let mut drained = desired_state.orders.drained.iter().filter_map(|&life| desired_state.member(life));
    ensure!(
        drained.any(|member| member.name == *node),
        "{node} is not drained, because a failure came in between; it runs no ranks now, but may get some again"
    );
    Ok(())
}

fn check_spare(then: &Then, desired_state: &DesiredState) -> anyhow::Result<()> {
    let Then::Drain(node) = then else { return Ok(()) };
    let is_working = desired_state.record.hosts.iter().any(|host| host.name == *node);
    let aside = match &*desired_state.orders {
        _ if desired_state.has_spare() => {
            ", since each idle node hangs, lacks processor features or is needed for packed ranks"
        }
        orders if !orders.drained.is_empty() => ", and a drained node is none",
        orders if !orders.avoided.is_empty() => ", and a node that has failed or is left out is none",
        _ => "",
    };
    ensure!(
        !is_working || desired_state.can_drain(node),
        "there is no spare to take the ranks of {node}{aside}; add a node first, with the job's command on \
         another machine or with `cutline node start`"
    );
    Ok(())
}

fn activity(user_request: &UserRequest, desired_state: &DesiredState) -> String {
    let (orders, is_saved) =
        (&desired_state.orders, desired_state.record.restore_point() > user_request.after);
    match (orders.snapshot, &orders.archive) {
        _ if orders.stage != Stage::Run => "waiting for the ranks to be restored".into(),
        (Some((snapshot, _)), _) if !is_saved => format!("taking snapshot {snapshot}"),
        (_, None) if orders.is_beyond_saving => "the job has deadlocked; waiting for --stall-timeout".into(),
        _ if desired_state.record.is_commit_unnoted() => "waiting for the archive's note".into(),
        (_, Some(order)) => format!("archiving snapshot {}", order.snapshot),
        _ if orders.leaving.iter().any(|it| !it.has_handed_over) => "handing over copies and votes".into(),
        _ => "waiting for the job".into(),
    }
}

fn is_granted(user_request: &UserRequest, desired_state: &DesiredState) -> bool {
    let record = &desired_state.record;
    record.saved_point() > user_request.after
        && match &user_request.then {
            Then::Continue => record.commit.as_ref().is_some_and(|commit| commit.announced),
            Then::Vouch => record.settled_point() > user_request.after,
            Then::Signal(_) => !desired_state.is_pending(user_request),
            Then::Prune => !record.has_older(),
            // Granted when the command has returned.
            Then::Suspend | Then::ShutDown => false,
            Then::Drain(node) => {
                let is_named = |life| desired_state.member(life).is_some_and(|member| member.name == *node);
                desired_state.orders.stage == Stage::Run
                    && record.hosts.iter().all(|host| host.name != *node)
                    && desired_state.orders.leaving.iter().all(|it| it.has_handed_over || !is_named(it.life))
            }
        }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Archived, Commit};

    /// B3451.
    #[test]
    fn a_suspension_is_archived_only_with_its_pieces_and_its_note() {
        let commit = |snapshot| {
            let (snapshot, figures) = (Epoch(snapshot), Default::default());
            Some(Commit { snapshot, pieces: Vec::new(), figures, work_ms: 0, announced: true })
        };
        for (pieces, noted, is_missing) in [(2, 2, false), (2, 1, true), (1, 1, true)] {
            let archive =
                Some(Archived { commit: commit(pieces), noted: Epoch(noted), ..Archived::default() });
            let record = Record { commit: commit(2), archive, ..Record::default() };
            assert_eq!(is_missing_in_archive(&record), is_missing, "{pieces} {noted}");
        }
    }
}
