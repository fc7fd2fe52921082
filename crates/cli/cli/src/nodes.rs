//! Reaches a job's nodes: by their sockets on this machine, or over the network from a login node.

use cutline_agent::Layout;
use cutline_agent::control_socket::{ControlClient, Request, View};
use cutline_net::{Network, Refusal};
use cutline_protocol::{DesiredState, Member, Record, Secret};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::mpsc;
use std::time::Duration;

/// Beside the coordinator. Any one node can answer, and the job has noted a new coordinator before so many are lost.
const HOSTS_TRIED: usize = 4;
/// A dead machine does not refuse, so the next is dialled when one has been silent for this long.
const DIAL_NEXT_AFTER: Duration = Duration::from_millis(300);

pub(crate) enum Nodes {
    Here(Layout),
    Elsewhere(Contact),
}

/// All that it takes to reach one run from another machine.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub(crate) operator_key: Secret,
    pub(crate) addresses: Vec<String>,
}

pub(crate) struct Visit {
    pub(crate) client: ControlClient,
    pub(crate) desired_state: DesiredState,
    /// The time on the job's clock when the visit began.
    pub(crate) unix_ms: Option<u64>,
}

/// No node that is up to date has answered.
#[derive(Debug)]
pub(crate) enum NoAnswer {
    /// One has answered, but knows no coordinator.
    Unled,
    /// With what came of the first that was dialled.
    Absent(Option<String>),
}

impl Nodes {
    /// For a request that is made again and again, until the answer shows that it has been granted.
    pub(crate) fn ask(&self, request: &Request) -> Option<DesiredState> {
        self.visit().ok()?.ask(request)?.desired_state
    }

    /// Tries one node after another, until one that is up to date has answered.
    pub(crate) fn visit(&self) -> Result<Visit, NoAnswer> {
        match self {
            Self::Here(layout) => {
                let enter = |socket: std::path::PathBuf| look(ControlClient::enter(&socket).ok()?).ok()?;
                layout.control_socket_sockets().into_iter().find_map(enter).ok_or(NoAnswer::Absent(None))
            }
            Self::Elsewhere(contact) => contact.visit(),
        }
    }
}

/// Reaches one particular node of a running job.
pub(crate) struct Dialer {
    layout: Layout,
    network: Network,
}

impl Dialer {
    pub(crate) fn new(layout: &Layout, record: &Record) -> Self {
        Self { layout: layout.clone(), network: Network::of_operator(record.operator_key.0) }
    }

    pub(crate) fn call(&self, member: &Member) -> io::Result<ControlClient> {
        // A host that ssh has started has its socket under the host's name.
        let names = [&*member.name].into_iter().chain(member.name.rsplit_once(':').map(|(host, _)| host));
        let here = names
            .into_iter()
            .find_map(|name| ControlClient::enter(&self.layout.control_socket_socket(name)).ok());
        here.map_or_else(|| ControlClient::dial(&self.network, &member.address), Ok)
    }
}

impl Contact {
    pub(crate) fn of(record: &Record) -> Self {
        // A machine of a cluster is named by its address. Far-apart ones do not fail together.
        let hosts = record.hosts.iter().map(|host| &host.name).filter(|name| name.contains(':'));
        let hosts = hosts.step_by(record.hosts.len().div_ceil(HOSTS_TRIED).max(1));
        let others = hosts.filter(|name| **name != record.coordinator_address);
        let addresses = [&record.coordinator_address].into_iter().chain(others).cloned().collect();
        Self { operator_key: record.operator_key, addresses }
    }

    fn visit(&self) -> Result<Visit, NoAnswer> {
        let (network, (sender, outcomes)) = (Network::of_operator(self.operator_key.0), mpsc::channel());
        let mut failure = NoAnswer::Absent(None);
        let mut take = |(address, outcome): (String, io::Result<Option<Visit>>)| {
            match (outcome, &failure) {
                (Ok(Some(visit)), _) => return Some(visit),
                (Ok(None), _) => failure = NoAnswer::Unled,
                (Err(error), NoAnswer::Absent(None)) => {
                    // The refusals' own advice is for nodes.
                    let cause = Refusal::behind(&error)
                        .map_or(error.to_string(), |_| "another program has the port".into());
                    failure = NoAnswer::Absent(Some(format!("{address}: {cause}")));
                }
                (Err(_), _) => {}
            }
            None
        };
        for address in self.addresses.iter().cloned() {
            let (network, sender) = (network.clone(), sender.clone());
            cutline_files::start_thread(move || {
                let outcome = ControlClient::dial(&network, &address).and_then(look);
                // Nobody listens once another node has answered.
                drop(sender.send((address, outcome)));
            });
            if let Some(visit) = outcomes.recv_timeout(DIAL_NEXT_AFTER).ok().and_then(&mut take) {
                return Ok(visit);
            }
        }
        drop(sender);
        outcomes.into_iter().find_map(take).ok_or(failure)
    }
}

fn look(mut client: ControlClient) -> io::Result<Option<Visit>> {
    let view: View = client.ask(&Request::Look)?;
    let visit = |desired_state| Visit { client, desired_state, unix_ms: view.unix_ms };
    Ok(view.desired_state.filter(|_| view.is_current).map(visit))
}

impl Visit {
    /// `None` if the node has gone, or is no longer up to date.
    pub(crate) fn ask(&mut self, request: &Request) -> Option<View> {
        let view = self.client.ask::<View>(request).ok().filter(|view| view.is_current)?;
        self.desired_state = view.desired_state.clone()?;
        Some(view)
    }
}
