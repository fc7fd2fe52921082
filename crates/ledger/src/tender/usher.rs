//! Keeps this node's seat, disk and etcd process in step with the council.

use super::card::Health;
use super::council::{Council, Seat, SeatId, list_nodes};
use super::founding::{self, Step};
use super::homecoming::{self, Return};
use super::memory::Memory;
use super::process::Process;
use super::scene::Patience;
use super::{ROUND, Shared, data, next_round};
use cutline_net::Certificates;
use std::io;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

const CHORES_PACE: Duration = Duration::from_secs(2);
const RESTART_PACE: Duration = Duration::from_secs(1);

pub(super) struct Usher {
    shared: Arc<Shared>,
    program: PathBuf,
    pems: Certificates,
    /// As it is on the disk.
    memory: Memory,
    chores_done: Instant,
    /// The seat's ports, held so that nothing else takes them while etcd is not running.
    reserved: Vec<TcpListener>,
    process: Option<Process>,
    /// The last start in this life of the agent, during which the disk cannot have been swapped for an old one.
    last_start: Option<Start>,
    founding: Patience<Step>,
    going_alone: Patience<()>,
    returning: Patience<Return>,
}

#[derive(Clone, Copy)]
struct Start {
    ledger: u64,
    generation: u64,
    at: Instant,
}

impl Usher {
    pub(super) fn new(shared: Arc<Shared>, program: PathBuf, pems: Certificates, memory: Memory) -> Self {
        let ports = memory.seat.iter().flat_map(|seat| [seat.peer_port, seat.client_port]);
        let reserved = ports.flat_map(|port| TcpListener::bind((shared.settings.bind_ip, port))).collect();
        Self {
            shared,
            program,
            pems,
            memory,
            chores_done: Instant::now(),
            reserved,
            process: None,
            last_start: None,
            founding: Patience::new(),
            going_alone: Patience::new(),
            returning: Patience::new(),
        }
    }

    pub(super) async fn run(mut self) {
        let mut news = self.shared.news.subscribe();
        loop {
            self.process.iter_mut().for_each(Process::hang_up_on_idle_callers);
            if let Some(pair) = self.decide() {
                self.go_alone(pair).await;
            }
            let council = self.shared.learn(|known| known.own.council.clone());
            if let Err(error) = self.follow(council.as_ref()).await {
                let trouble = format!("this node cannot run an etcd member: {error}");
                if self.shared.learn(|known| known.trouble.replace(trouble.clone())).as_ref()
                    != Some(&trouble)
                {
                    tracing::warn!("{trouble}");
                }
                tokio::time::sleep(ROUND).await;
            }
            next_round(&mut news).await;
        }
    }

    /// Takes the steps that need no quorum of etcd's, except for going alone: it returns the council that is due for that.
    fn decide(&mut self) -> Option<Council> {
        self.shared.learn(|known| {
            let now = Instant::now();
            let scene = known.scene(now);
            let alone = scene.open_council().and_then(|council| homecoming::may_go_alone(&scene, council));
            if let Some(step) = self.founding.ripen(founding::next_step(&scene), now) {
                known.own.council = founding::take(step, &scene, crate::nonce());
            } else if self.going_alone.ripen(alone, now).is_some() {
                return known.own.council.clone();
            }
            None
        })
    }

    /// With more machines than were declared, the other member may have a quorum too, and take this one for lost.
    async fn go_alone(&self, pair: Council) {
        let Some(seat) = self.shared.learn(|known| known.own.seat.clone()) else { return };
        let question = format!("alone.{:016x}.{}", pair.ledger, pair.version.generation);
        let (tie_break, candidate) = (self.shared.settings.tie_break.clone(), format!("{:016x}", seat.id.0));
        let Ok(outcome) = tokio::task::spawn_blocking(move || tie_break(&question, &candidate)).await else {
            return;
        };
        self.shared.learn(|known| match outcome {
            Ok(()) if known.own.council.as_ref() == Some(&pair) => {
                tracing::warn!("etcd has lost one of its two members, and carries on from this one's disk");
                known.own.council = Some(pair.next_generation(vec![seat]));
            }
            Ok(()) => {}
            Err(reason) => known.trouble = Some(reason),
        });
    }

    async fn follow(&mut self, council: Option<&Council>) -> io::Result<()> {
        let open = council.filter(|council| council.is_open());
        let kept = match open.zip(self.memory.seat.as_ref()) {
            Some((council, seat)) if self.is_spent(council, seat)? => None,
            _ => self.memory.seat.clone(),
        };
        let sits_in = council.filter(|council| kept.as_ref().is_some_and(|seat| council.has(seat.id)));
        if !sits_in.is_some_and(|council| self.last_start.is_some_and(|start| start.still_suits(council))) {
            self.stop_etcd().await;
        }
        let seat = match kept {
            Some(seat) => seat,
            None => self.new_seat()?,
        };
        let is_news = self.memory.council.as_ref() != open;
        self.record(&seat, open).await?;
        if is_news || self.chores_done.elapsed() > CHORES_PACE {
            self.do_chores(&seat, open).await;
        }
        match sits_in {
            Some(council) => self.keep_etcd_running(council, &seat).await,
            None => {
                self.set_health(Health::Off);
                Ok(())
            }
        }
    }

    /// A seat is used once: it is given up with the membership, and when its data is gone.
    fn is_spent(&self, council: &Council, seat: &Seat) -> io::Result<bool> {
        let has_data = data::exists(&self.shared.settings.folder, council, seat)?;
        Ok(if council.has(seat.id) {
            council.has_voter(seat.id) && !has_data
        } else {
            has_data || self.last_start.is_some()
        })
    }

    fn new_seat(&mut self) -> io::Result<Seat> {
        let settings = &self.shared.settings;
        data::check_room(&settings.folder)?;
        self.reserved.clear();
        self.reserved = vec![settings.ports.bind(settings.bind_ip)?, settings.ports.bind(settings.bind_ip)?];
        Ok(Seat {
            id: SeatId(crate::nonce()),
            node: settings.name.clone(),
            domain: settings.domain.clone(),
            address: settings.address.clone(),
            peer_port: self.reserved[0].local_addr()?.port(),
            client_port: self.reserved[1].local_addr()?.port(),
        })
    }

    /// Other nodes hear of a seat, or that a council is recorded, only once the disk has it.
    async fn record(&mut self, seat: &Seat, council: Option<&Council>) -> io::Result<()> {
        let is_new_seat = self.memory.seat.as_ref() != Some(seat);
        let is_new_council = self.memory.council.as_ref() != council;
        if is_new_seat || is_new_council {
            self.save(seat, council).await?;
        }
        if is_new_seat {
            self.last_start = None;
            self.on_disk(|folder| data::keep_only(folder, None)).await?;
        }
        if let Some(council) = council.filter(|_| is_new_council) {
            let learner = council.learner.as_ref().map(|seat| &seat.node);
            tracing::info!(learner, "etcd's voters are on {}", list_nodes(&council.voters));
        }
        self.shared.learn(|known| {
            if is_new_seat {
                (known.own.seat, known.own.progress, known.trouble) = (Some(seat.clone()), 0, None);
            }
            known.own.recorded = council.map(|council| council.version).unwrap_or_default();
        });
        Ok(())
    }

    async fn save(&mut self, seat: &Seat, council: Option<&Council>) -> io::Result<()> {
        let (progress, addresses) = self.shared.learn(|known| (known.own.progress, known.addresses.clone()));
        let progress = if self.memory.seat.as_ref() == Some(seat) { progress } else { 0 };
        let memory = Memory { seat: Some(seat.clone()), council: council.cloned(), progress, addresses };
        if memory != self.memory {
            let draft = memory.clone();
            self.on_disk(move |folder| draft.save(folder)).await?;
            self.memory = memory;
        }
        Ok(())
    }

    /// Nothing depends on these, so on a full disk they are just left undone.
    async fn do_chores(&mut self, seat: &Seat, open: Option<&Council>) {
        self.chores_done = Instant::now();
        if let Some((process, council)) = self.process.as_ref().zip(open) {
            process.trim_log();
            let data = data::path(&self.shared.settings.folder, council, seat);
            let _ = self.on_disk(move |_| data::reserve_headroom(&data)).await;
        }
        let _ = self.save(seat, open).await;
    }

    async fn keep_etcd_running(&mut self, council: &Council, seat: &Seat) -> io::Result<()> {
        let folder = self.shared.settings.folder.clone();
        if let Some(process) = &mut self.process {
            if !process.has_exited() {
                return Ok(());
            }
            tracing::info!("etcd has exited; see {}", folder.join("etcd.log").display());
            self.stop_etcd().await;
        }
        let now = Instant::now();
        if self.last_start.is_none() && data::exists(&folder, council, seat)? {
            let verdict = self.shared.judge(|scene| homecoming::on_return(scene, council));
            let choice = self.returning.ripen(verdict, now);
            if choice != Some(Return::Resume) {
                self.set_health(if choice.is_some() { Health::Aside } else { Health::Off });
                return Ok(());
            }
        }
        if self.last_start.is_some_and(|start| start.still_suits(council) && now < start.at + RESTART_PACE) {
            return Ok(());
        }
        self.last_start =
            Some(Start { ledger: council.ledger, generation: council.version.generation, at: now });
        let kept = data::path(&folder, council, seat);
        self.on_disk(move |folder| data::keep_only(folder, Some(&kept))).await?;
        self.reserved.clear();
        self.process = Some(Process::start(&self.program, &self.shared.settings, &self.pems, council, seat)?);
        self.set_health(Health::Running);
        Ok(())
    }

    async fn stop_etcd(&mut self) {
        let Some(mut process) = self.process.take() else { return };
        self.set_health(Health::Off);
        process.kill();
        while !process.has_exited() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// A slow disk must not hold up the agent's thread.
    async fn on_disk(&self, work: impl FnOnce(&Path) -> io::Result<()> + Send + 'static) -> io::Result<()> {
        let folder = self.shared.settings.folder.clone();
        let busy = self.shared.disk.clone().lock_owned().await;
        let work = move || {
            let _busy = busy;
            work(&folder)
        };
        tokio::task::spawn_blocking(work).await?
    }

    fn set_health(&self, health: Health) {
        self.shared.learn(|known| known.own.health = health);
    }
}

impl Start {
    /// A proposal's etcd runs on when it opens. Going alone takes a restart.
    fn still_suits(self, council: &Council) -> bool {
        self.ledger == council.ledger && self.generation.max(1) == council.version.generation.max(1)
    }
}
