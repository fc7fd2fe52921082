//! A group of real etcd supervisors and real etcd processes, each at a loopback address of its own.

use cutline_ledger::{Entry, EtcdSupervisor, Settings, Swap};
use cutline_net::{Key, Network, Ports};
use etcd_client::{Certificate, Client, ConnectOptions, Identity, TlsOptions};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;

const PATIENCE: Duration = Duration::from_secs(90);
/// A port is free while its node is down. These are below the kernel's range, from which another test's `mpirun` could
/// take it meanwhile for all addresses, and beside the ranges of the system tests.
const ETCD_SUPERVISOR_PORTS: &str = "16000-17999";
const ETCD_PORTS: &str = "18000-19999";

pub(crate) fn entry(sequence: u64) -> Entry {
    Entry { sequence, bytes: sequence.to_le_bytes().repeat(1000) }
}

pub(crate) struct Group {
    working: usize,
    spares: usize,
    pub(crate) key: Key,
    addresses: Vec<SocketAddr>,
    live: BTreeMap<usize, (EtcdSupervisor, JoinHandle<()>)>,
    /// The highest sequence number that a swap has been told it applied.
    pub(crate) acknowledged: u64,
    root: tempfile::TempDir,
}

impl Group {
    /// Nodes 0 and 1 are the seeds. None is started.
    pub(crate) fn new(working: usize, spares: usize) -> Self {
        let _ = tracing_subscriber::fmt().with_ansi(false).with_test_writer().try_init();
        let (b, c) = (fastrand::u8(1..), fastrand::u8(..));
        let ports: Ports = ETCD_SUPERVISOR_PORTS.parse().unwrap();
        let free = |d| ports.bind(Ipv4Addr::new(127, b, c, d).into()).unwrap().local_addr().unwrap();
        let (addresses, root) = ((1..=32).map(free).collect(), tempfile::tempdir().unwrap());
        Self {
            working,
            spares,
            key: Key::generate(),
            addresses,
            live: BTreeMap::new(),
            acknowledged: 0,
            root,
        }
    }

    pub(crate) async fn founded(working: usize, spares: usize) -> Self {
        let mut group = Self::new(working, spares);
        (0..working + spares).for_each(|node| group.start(node));
        group.advance().await;
        group
    }

    pub(crate) fn start(&mut self, node: usize) {
        self.start_with_seeds(node, 0..2);
    }

    pub(crate) fn start_with_seeds(&mut self, node: usize, seeds: std::ops::Range<usize>) {
        self.launch(node, seeds, self.addresses[node].ip());
    }

    /// It counts towards a quorum of the group, but finds no ports for a member.
    pub(crate) fn start_as_witness(&mut self, node: usize) {
        self.launch(node, 0..2, Ipv4Addr::new(192, 0, 2, 1).into());
    }

    fn launch(&mut self, node: usize, seeds: std::ops::Range<usize>, bind_ip: IpAddr) {
        let (network, address) = (Network::new(&self.key), self.addresses[node]);
        let mut listener = network.listen(TcpListener::bind(address).unwrap()).unwrap();
        let settings = Settings {
            network,
            key: self.key.clone(),
            name: node.to_string(),
            address: address.to_string(),
            domain: node.to_string(),
            seeds: self.addresses[seeds].iter().map(ToString::to_string).collect(),
            working_nodes: self.working,
            spares: self.spares,
            replicas: 2,
            folder: self.folder(node),
            ports: ETCD_PORTS.parse().unwrap(),
            bind_ip,
            ended_ledgers: Default::default(),
            ended_jobs: Vec::new(),
            tie_break: std::sync::Arc::new(|_, _| Ok(())),
        };
        let etcd_supervisor = EtcdSupervisor::start(settings).unwrap();
        let answering = etcd_supervisor.clone();
        let answering = tokio::spawn(async move {
            loop {
                answering.answer(listener.accept().await.1);
            }
        });
        self.live.insert(node, (etcd_supervisor, answering));
    }

    /// Its etcd gets SIGKILL. Its disk stays.
    pub(crate) async fn kill(&mut self, node: usize) {
        let (etcd_supervisor, answering) = self.live.remove(&node).unwrap();
        etcd_supervisor.stop().await;
        answering.abort();
        let _ = answering.await;
        self.until("its port is free", |group| TcpListener::bind(group.addresses[node]).is_ok()).await;
    }

    pub(crate) async fn destroy(&mut self, node: usize) {
        self.kill(node).await;
        self.wipe(node);
    }

    pub(crate) fn wipe(&self, node: usize) {
        std::fs::remove_dir_all(self.folder(node)).unwrap();
    }

    /// Kills every node, wipes one, and starts them all again.
    pub(crate) async fn cut_power(&mut self, wiped: usize) {
        let nodes: Vec<usize> = self.live.keys().copied().collect();
        for &node in &nodes {
            self.kill(node).await;
        }
        self.wipe(wiped);
        nodes.into_iter().for_each(|node| self.start(node));
    }

    /// Until the folder that is returned has been removed, the node's etcd supervisor can write nothing down.
    pub(crate) async fn block_memory(&self, node: usize) -> PathBuf {
        let draft = self.folder(node).join("tender.draft");
        self.until("no draft is in the way", |_| std::fs::create_dir(&draft).is_ok() || draft.is_dir()).await;
        draft
    }

    pub(crate) fn folder(&self, node: usize) -> PathBuf {
        self.root.path().join(node.to_string())
    }

    pub(crate) fn etcd_supervisor(&self, node: usize) -> &EtcdSupervisor {
        &self.live[&node].0
    }

    /// The process of the node's etcd member.
    pub(crate) fn etcd(&self, node: usize) -> Option<rustix::process::Pid> {
        let flag = format!("--data-dir={}/", self.folder(node).display());
        // All etcd supervisors share this thread. A walk through every process of a busy machine would silence them for seconds.
        let children = std::fs::read_to_string("/proc/thread-self/children").unwrap();
        children.split_whitespace().find_map(|child| {
            let command = std::fs::read_to_string(format!("/proc/{child}/cmdline")).ok()?;
            rustix::process::Pid::from_raw(child.parse().ok()?).filter(|_| command.contains(&flag))
        })
    }

    /// Goes straight to the node's etcd member, with certificates made from `key`.
    pub(crate) async fn client(&self, node: usize, key: Option<&Key>) -> Client {
        let flags = std::fs::read_to_string(format!("/proc/{}/cmdline", self.etcd(node).unwrap())).unwrap();
        let url = flags.split('\0').find_map(|flag| flag.strip_prefix("--advertise-client-urls=")).unwrap();
        let authority = std::fs::read(self.folder(node).join("authority.pem")).unwrap();
        let mut tls = TlsOptions::new().ca_certificate(Certificate::from_pem(&authority));
        if let Some(pems) = key.map(|key| key.certificates(["anywhere"]).unwrap()) {
            tls = tls.identity(Identity::from_pem(pems.certificate_pem, pems.key_pem));
        }
        Client::connect([url], Some(ConnectOptions::new().with_tls(tls))).await.unwrap()
    }

    /// Waits until every node knows of the same `count` voters, all of them alive.
    pub(crate) async fn voters(&self, count: usize) -> Vec<usize> {
        let opinions = || -> BTreeSet<Vec<usize>> {
            let numbers = |names: Vec<String>| names.iter().map(|name| name.parse().unwrap()).collect();
            self.live.values().map(|(etcd_supervisor, _)| numbers(etcd_supervisor.voters())).collect()
        };
        let is_whole =
            |voters: &Vec<usize>| voters.len() == count && voters.iter().all(|&it| self.etcd(it).is_some());
        self.until("the council is whole", |_| opinions().len() == 1 && opinions().iter().all(is_whole))
            .await;
        opinions().pop_first().unwrap()
    }

    /// The first answer that the node gets. A read promises none while an election or a slow disk holds etcd up.
    pub(crate) async fn newest(&self, node: usize) -> Option<Entry> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.etcd_supervisor(node).ledger().read().await {
                Ok(newest) => return newest,
                Err(_) if Instant::now() > deadline => self.give_up("the ledger answers a read"),
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    }

    /// Adds an entry through any node, and checks that no acknowledged one has been lost.
    pub(crate) async fn advance(&mut self) {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let ledger = fastrand::choice(self.live.values()).unwrap().0.ledger();
            if let Ok(newest) = ledger.read().await {
                let sequence = newest.as_ref().map_or(0, |newest| newest.sequence);
                assert!(
                    sequence >= self.acknowledged,
                    "the ledger fell from {} to {sequence}",
                    self.acknowledged
                );
                assert!(newest.is_none_or(|newest| newest == entry(sequence)));
                if ledger.swap(entry(sequence + 1)).await == Swap::Applied {
                    self.acknowledged = sequence + 1;
                    return;
                }
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.give_up("the ledger takes a swap");
    }

    pub(crate) async fn until(&self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds(self) {
            if Instant::now() > deadline {
                self.give_up(what);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    fn give_up(&self, what: &str) {
        for (node, (etcd_supervisor, _)) in &self.live {
            let log = std::fs::read_to_string(self.folder(*node).join("etcd.log")).unwrap_or_default();
            let tail: Vec<&str> = log.lines().rev().take(8).collect();
            println!("node {node}: {}; its etcd's last words:\n{}", etcd_supervisor.state(), tail.join("\n"));
        }
        panic!("waited in vain until {what}");
    }
}
