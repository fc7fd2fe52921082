//! `cutline snapshot`, `suspend` and `drain`: ask for a commit, and wait for what is to follow it.

use crate::answer::answer;
use crate::arguments::About;
use crate::job::{self, Job};
use crate::progress::Progress;
use anyhow::{bail, ensure};
use cutline_agent::control_socket::{ControlClient, Request, View};
use cutline_agent::say;
use cutline_agent::{Layout, LockHolder};
use cutline_protocol::{DesiredState, Epoch, Stage, Then, UserRequest};
use std::thread::sleep;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(crate) fn make(about: &About, then: Then) -> anyhow::Result<i32> {
    let Job { layout, record, live, .. } = Job::find(about)?;
    ensure!(
        layout.is_in_use(),
        "the job in {} is not running; its `cutline run` starts it",
        about.dir.display()
    );
    if let Then::Drain(node) = &then {
        ensure!(
            record.hosts.iter().any(|host| host.name == *node),
            "{node} runs no ranks; `cutline status --json` lists the nodes"
        );
    }
    live.iter().try_for_each(|desired_state| check_spare(&then, desired_state))?;
    let progress = Progress::start("waiting for the job".into());
    let user_request =
        UserRequest { after: if then == Then::Prune { Epoch(0) } else { last_snapshot(&layout)? }, then };
    // A wish dies with the node that holds it, so it is made again at the next, but never at a later command's.
    let (mut command, mut is_deadlocked) = (None, false);
    let record = 'granted: loop {
        for mut visitor in
            layout.control_socket_sockets().iter().filter_map(|socket| ControlClient::enter(socket).ok())
        {
            // Only now that the connection stands is it sure whose node is at its other end.
            command = command.or_else(|| layout.lock_holder().ok());
            if command.as_ref().is_none_or(LockHolder::has_ended) {
                break;
            }
            // With every look, since a node drops a request that is void or granted, if only between two looks.
            while let Some(desired_state) =
                job::ask(&mut visitor, &Request::UserRequest(user_request.clone()))
            {
                if is_granted(&user_request, &desired_state) {
                    break 'granted desired_state.record;
                }
                check_spare(&user_request.then, &desired_state)?;
                is_deadlocked = desired_state.orders.is_beyond_saving;
                ensure!(
                    !is_deadlocked || user_request.then != Then::Continue,
                    "the job has stalled in a deadlock, which is not saved; snapshot {} stays the newest",
                    desired_state.record.restore_point()
                );
                progress.set(activity(&user_request, &desired_state));
                sleep(LOOK_EVERY);
            }
        }
        if command.as_ref().map_or_else(|| !layout.is_in_use(), LockHolder::has_ended) {
            match Job::find(about)?.record {
                record if record.restore_point() > user_request.after => break record,
                record if user_request.then == Then::Suspend && record.is_suspended && is_deadlocked => {
                    break record;
                }
                _ => bail!("the job stopped before a snapshot could commit"),
            }
        }
        sleep(LOOK_EVERY);
    };
    drop(progress);
    let snapshot = record.restore_point();
    if user_request.then == Then::Suspend && record.archive.is_some() && !record.is_archived() {
        say!(
            "cutline: suspended at snapshot {snapshot}, but it could not be archived; resume on the same machines"
        );
        return Ok(1);
    }
    announce(about, &user_request.then, snapshot);
    Ok(0)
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
        Then::Continue | Then::Vouch => answer!("snapshot {snapshot} committed"),
        Then::Prune => answer!("only snapshot {snapshot} is kept"),
        Then::Suspend | Then::ShutDown => answer!("suspended at snapshot {snapshot}"),
        Then::Drain(node) => answer!("{node} is drained, at snapshot {snapshot}"),
    }
}

fn check_spare(then: &Then, desired_state: &DesiredState) -> anyhow::Result<()> {
    let Then::Drain(node) = then else { return Ok(()) };
    let is_working = desired_state.record.hosts.iter().any(|host| host.name == *node);
    let aside = match &*desired_state.orders {
        orders if !orders.drained.is_empty() => ", and a drained node is none",
        orders if !orders.avoided.is_empty() => ", and a node that has failed or is left out is none",
        _ => "",
    };
    ensure!(
        !is_working || desired_state.has_spare(),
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
        (_, Some(order)) => format!("archiving snapshot {}", order.snapshot),
        _ => "waiting for the job".into(),
    }
}

fn is_granted(user_request: &UserRequest, desired_state: &DesiredState) -> bool {
    let record = &desired_state.record;
    record.restore_point() > user_request.after
        && match &user_request.then {
            Then::Continue => record.commit.as_ref().is_some_and(|commit| commit.announced),
            Then::Vouch => record.settled_point() > user_request.after,
            Then::Prune => record.older.is_empty(),
            // Granted when the command has returned.
            Then::Suspend | Then::ShutDown => false,
            Then::Drain(node) => {
                desired_state.orders.stage == Stage::Run && record.hosts.iter().all(|host| host.name != *node)
            }
        }
}
