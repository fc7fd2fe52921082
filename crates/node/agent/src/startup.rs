//! What a node works out once, when it starts: where its ledger is, and how it introduces itself.

use crate::{Config, Identity, LedgerChoice};
use cutline_ledger::{EtcdSupervisor, Ledger, TieBreak};
use cutline_net::{Key, Network};
use cutline_protocol::{AgentInstance, Directories, KnownPaths, Member};
use std::error::Error;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

const ENDED_JOBS_TOLD: usize = 8;

pub(crate) fn open_ledger(
    config: &Config,
    identity: &Identity,
    key: &Key,
    network: &Network,
) -> Result<(Ledger, Option<EtcdSupervisor>), Box<dyn Error + Send + Sync>> {
    match &config.ledger {
        LedgerChoice::Embedded => Ok((Ledger::embedded(config.layout.embedded_ledger())?, None)),
        LedgerChoice::Site { urls } => {
            // A job is known by its key, so jobs that share an etcd do not meet.
            let job = cutline_protocol::Digest(key.derive("ledger prefix"));
            Ok((Ledger::site(urls, &format!("/cutline/{job}")), None))
        }
        LedgerChoice::Tended { seeds } => {
            let etcd_supervisor = EtcdSupervisor::start(cutline_ledger::Settings {
                network: network.clone(),
                key: key.clone(),
                name: identity.name.clone(),
                address: identity.address.clone(),
                domain: identity.domain.clone(),
                seeds: seeds.clone(),
                working_nodes: config.working_nodes as _,
                spares: config.settings.spares as _,
                replicas: config.settings.replicas as _,
                folder: config.layout.etcd(&identity.name),
                ports: config.ports,
                bind_ip: config.bind_ip(),
                ended_jobs: config
                    .settings
                    .rerun
                    .seen
                    .iter()
                    .rev()
                    .take(ENDED_JOBS_TOLD)
                    .rev()
                    .copied()
                    .collect(),
                tie_break: tie_break(config),
                ended_ledgers: config.ended.iter().filter_map(|it| Some((it.ledger?, it.ended))).collect(),
            })?;
            Ok((etcd_supervisor.ledger(), Some(etcd_supervisor)))
        }
    }
}

/// A machine that has never heard of a job has none of its commits to go on from.
fn tie_break(config: &Config) -> TieBreak {
    let (layout, fence) = (config.layout.clone(), config.fence());
    Arc::new(move |question, candidate| {
        let record = crate::records::newest_on_disk(&layout).map_err(|error| error.to_string())?;
        record.map_or(Ok(()), |record| fence.break_tie(record.job, question, candidate))
    })
}

pub(crate) fn describe(config: &Config, identity: &Identity, channel_address: SocketAddr) -> Member {
    let mut nonce = [0; 8];
    rustix::rand::getrandom(&mut nonce, rustix::rand::GetRandomFlags::empty())
        .expect("the kernel has randomness");
    let nodes_here = if config.is_local() { config.working_nodes } else { 1 };
    Member {
        name: identity.name.clone(),
        host_name: std::env::var("SLURMD_NODENAME")
            .ok()
            .filter(|_| std::env::var_os("SLURM_STEP_ID").is_some())
            .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into()),
        life: AgentInstance { pid: std::process::id(), nonce: u64::from_le_bytes(nonce) },
        address: identity.address.clone(),
        channel_address: channel_address.to_string(),
        domain: identity.domain.clone(),
        is_domain_inferred: identity.is_domain_inferred,
        store: config.layout.node(&identity.name).display().to_string(),
        is_store_in_memory: crate::is_in_memory(&config.layout.node(&identity.name)),
        directories: lasting_directories(config),
        paths: known_paths(config),
        memory_bytes: cutline_image::memory_limit_bytes() / u64::from(nodes_here),
        features: cutline_protocol::Features(cutline_image::Machine::here().feature_words()),
    }
}

/// See [`cutline_protocol::NodeReport::has_own_directories`].
pub(crate) fn has_own_directories(config: &Config, node: &str) -> bool {
    !config.local_folders.is_empty() || config.places(Default::default(), node).has_own_working_directory()
}

/// `$TMPDIR`, and a directory that is named after the batch job or the machine, are other ones in the next allocation.
fn lasting_directories(config: &Config) -> Directories {
    let temporary = std::env::temp_dir();
    let temporary = temporary.canonicalize().unwrap_or(temporary);
    let identifiers = crate::input_check::allocation_identifiers();
    let lasting = |path: &String| {
        let path = Path::new(path).strip_prefix(&temporary).map_or(path.into(), Path::to_string_lossy);
        let lasts = |name: &&str| !identifiers.iter().any(|identifier| name.contains(identifier));
        let mut names = Vec::from_iter(path.rsplit('/').take_while(lasts));
        names.reverse();
        names.join("/")
    };
    Directories(config.directories().0.iter().map(lasting).collect())
}

/// This machine's whole paths, in which those same parts may differ.
pub fn known_paths(config: &Config) -> KnownPaths {
    let literal = config.directories();
    KnownPaths::of_machine(&literal, &Directories(literal.0.iter().map(|it| mask_allocation(it)).collect()))
}

/// `path` with a placeholder for each part that changes from one allocation to the next.
pub fn mask_allocation(path: &str) -> String {
    let temporary = std::env::temp_dir();
    let temporary = temporary.canonicalize().unwrap_or(temporary);
    let mut identifiers = crate::input_check::allocation_identifiers();
    // A machine's full name begins with its short one.
    identifiers.sort_by_key(|it| std::cmp::Reverse(it.len()));
    let below = Path::new(path).strip_prefix(&temporary);
    let path = below.map_or(path.into(), |it| format!("$TMPDIR/{}", it.display()));
    identifiers.iter().fold(path, |path, identifier| path.replace(identifier, "*"))
}
