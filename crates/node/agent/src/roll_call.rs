//! A job that cannot reach the site's etcd answers no knock. So its machines are asked too.

use crate::control_socket::{ControlClient, Request, View};
use cutline_net::{Network, Refusal};
use cutline_protocol::{JobId, Record};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};

/// Every machine with `--fresh` calls so many.
const CALLED_MAX: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Presence {
    Running,
    /// Most of its machines are there, and do not run it.
    Stopped,
    Silent,
}

/// The outcome of the last one. A call that is under way shares it.
#[derive(Default)]
pub(crate) struct RollCall(Arc<Mutex<Option<(JobId, Presence)>>>);

impl RollCall {
    /// Call it again and again. `None` until there is an outcome for this job.
    pub(crate) fn poll(&self, record: &Arc<Record>) -> Option<Presence> {
        if Arc::strong_count(&self.0) == 1 {
            let (last, record) = (self.0.clone(), record.clone());
            // If this fails, the next poll tries again.
            let _ = std::thread::Builder::new().name(crate::UNWATCHED_THREAD.into()).spawn(move || {
                let outcome = (record.job, call_all(&record));
                *last.lock().unwrap() = Some(outcome);
                std::thread::sleep(cutline_protocol::time::STEADY);
            });
        }
        self.0.lock().unwrap().filter(|it| it.0 == record.job).map(|it| it.1)
    }
}

fn call_all(record: &Record) -> Presence {
    let holders = record.commit.iter().flat_map(|it| &it.pieces).flat_map(|it| &it.holders);
    let mut others = BTreeSet::from_iter(record.hosts.iter().map(|it| &it.name).chain(holders));
    others.remove(&record.coordinator.name);
    let addresses = [&record.coordinator_address].into_iter().chain(others).take(CALLED_MAX);
    let network = &Network::of_operator(record.operator_key.0);
    let answers = std::thread::scope(|scope| {
        let start =
            |it| std::thread::Builder::new().spawn_scoped(scope, move || call(network, it, record.job));
        let calls = Vec::from_iter(addresses.map(String::as_str).map(start));
        Vec::from_iter(
            calls.into_iter().map(|it| it.ok().and_then(|it| it.join().ok()).unwrap_or(Presence::Silent)),
        )
    });
    match answers.iter().filter(|it| **it == Presence::Stopped).count() {
        _ if answers.contains(&Presence::Running) => Presence::Running,
        stopped if 2 * stopped > answers.len() => Presence::Stopped,
        _ => Presence::Silent,
    }
}

fn call(network: &Network, address: &str, job: JobId) -> Presence {
    match ControlClient::dial(network, address).and_then(|mut it| it.ask::<View>(&Request::Look)) {
        Ok(View { desired_state: Some(it), .. }) if it.record.job == job && it.orders.ending.is_none() => {
            Presence::Running
        }
        Ok(_) => Presence::Stopped,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused || Refusal::behind(&error).is_some() => {
            Presence::Stopped
        }
        Err(_) => Presence::Silent,
    }
}
