//! Keeps this node's seat, disk and etcd process in step with the membership.

use super::cluster_view::Patience;
use super::founding::{self, Step};
use super::membership::{Membership, Seat, SeatId, list_nodes};
use super::memory::Memory;
use super::peer_state::Health;
use super::process::Process;
use super::proxy::Proxy;
use super::rejoin::{self, Return};
use super::release::Release;
use super::{ROUND, Shared, data, next_round};
use cutline_net::Certificates;
use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

const CHORES_PACE: Duration = Duration::from_secs(2);
const RESTART_PACE: Duration = Duration::from_secs(1);
const GAVE_UP: &str = "this node's etcd has failed: ";

pub(super) struct MemberReconciler {
    shared: Arc<Shared>,
    release: Release,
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

impl MemberReconciler {
    pub(super) fn new(shared: Arc<Shared>, release: Release, pems: Certificates, memory: Memory) -> Self {
        let ports = memory.seat.iter().flat_map(|seat| [seat.peer_port, seat.client_port]);
        let reserved = ports.flat_map(|port| TcpListener::bind((shared.settings.bind_ip, port))).collect();
        Self {
            shared,
            release,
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
            let membership = self.shared.learn(|known| known.own.membership.clone());
            if let Err(error) = self.follow(membership.as_ref()).await {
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

    /// Takes the steps that need no quorum of etcd's, except for going alone: it returns the membership that is due for that.
    fn decide(&mut self) -> Option<Membership> {
        self.shared.learn(|known| {
            let now = Instant::now();
            let cluster_view = known.cluster_view(now);
            let alone = cluster_view
                .open_membership()
                .and_then(|membership| rejoin::may_go_alone(&cluster_view, membership));
            if let Some(step) = self.founding.ripen(founding::next_step(&cluster_view), now) {
                known.own.membership = founding::take(step, &cluster_view, crate::nonce());
            } else if self.going_alone.ripen(alone, now).is_some() {
                return known.own.membership.clone();
            }
            None
        })
    }

    /// With more machines than were declared, the other member may have a quorum too, and take this one for lost.
    async fn go_alone(&self, pair: Membership) {
        let Some(seat) = self.shared.learn(|known| known.own.seat.clone()) else { return };
        let question = format!("alone.{:016x}.{}", pair.ledger, pair.version.generation);
        let (tie_break, candidate) = (self.shared.settings.tie_break.clone(), format!("{:016x}", seat.id.0));
        let Ok(outcome) = tokio::task::spawn_blocking(move || tie_break(&question, &candidate)).await else {
            return;
        };
        self.shared.learn(|known| match outcome {
            Ok(()) if known.own.membership.as_ref() == Some(&pair) => {
                tracing::warn!("etcd has lost one of its two members, and carries on from this one's disk");
                known.own.membership = Some(pair.next_generation(vec![seat]));
            }
            Ok(()) => {}
            Err(reason) => known.trouble = Some(reason),
        });
    }

    async fn follow(&mut self, membership: Option<&Membership>) -> io::Result<()> {
        let open = membership.filter(|membership| membership.is_open());
        let kept = match open.zip(self.memory.seat.as_ref()) {
            Some((membership, seat)) if self.is_spent(membership, seat)? => None,
            _ => self.memory.seat.clone(),
        };
        let sits_in =
            membership.filter(|membership| kept.as_ref().is_some_and(|seat| membership.has(seat.id)));
        if !sits_in
            .is_some_and(|membership| self.last_start.is_some_and(|start| start.still_suits(membership)))
        {
            self.stop_etcd().await;
        }
        let seat = match kept {
            Some(seat) => seat,
            None => self.new_seat()?,
        };
        let is_news = self.memory.membership.as_ref() != open;
        self.record(&seat, open).await?;
        if is_news || self.chores_done.elapsed() > CHORES_PACE {
            self.do_chores(&seat, open).await;
        }
        match sits_in {
            Some(membership) => self.keep_etcd_running(membership, &seat).await,
            None => {
                self.set_health(Health::Off);
                Ok(())
            }
        }
    }

    /// A seat is used once: it is given up with the membership, and when its data is gone. One that is unused
    /// does not outlast its address.
    fn is_spent(&self, membership: &Membership, seat: &Seat) -> io::Result<bool> {
        let has_data = data::exists(&self.shared.settings.folder, membership, seat)?;
        Ok(if membership.has(seat.id) {
            membership.has_voter(seat.id) && !has_data
        } else {
            has_data || self.last_start.is_some() || seat.address != self.shared.settings.address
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

    /// Other nodes hear of a seat, or that a membership is recorded, only once the disk has it.
    async fn record(&mut self, seat: &Seat, membership: Option<&Membership>) -> io::Result<()> {
        let is_new_seat = self.memory.seat.as_ref() != Some(seat);
        let is_new_membership = self.memory.membership.as_ref() != membership;
        if is_new_seat || is_new_membership {
            self.save(seat, membership).await?;
        }
        if is_new_seat {
            self.last_start = None;
            self.on_disk(|folder| data::keep_only(folder, None)).await?;
        }
        if let Some(membership) = membership.filter(|_| is_new_membership) {
            let learner = membership.learner.as_ref().map(|seat| &seat.node);
            tracing::info!(learner, "etcd's voters are on {}", list_nodes(&membership.voters));
        }
        self.shared.learn(|known| {
            if is_new_seat {
                (known.own.seat, known.own.progress, known.trouble) = (Some(seat.clone()), 0, None);
            }
            known.own.recorded = membership.map(|membership| membership.version).unwrap_or_default();
        });
        Ok(())
    }

    async fn save(&mut self, seat: &Seat, membership: Option<&Membership>) -> io::Result<()> {
        let (progress, addresses) = self.shared.learn(|known| (known.own.progress, known.addresses.clone()));
        let progress = if self.memory.seat.as_ref() == Some(seat) { progress } else { 0 };
        let memory =
            Memory { seat: Some(seat.clone()), membership: membership.cloned(), progress, addresses };
        if memory != self.memory {
            let draft = memory.clone();
            self.on_disk(move |folder| draft.save(folder)).await?;
            self.memory = memory;
        }
        Ok(())
    }

    /// Nothing depends on these, so on a full disk they are just left undone.
    async fn do_chores(&mut self, seat: &Seat, open: Option<&Membership>) {
        self.chores_done = Instant::now();
        if let Some((process, membership)) = self.process.as_ref().zip(open) {
            process.trim_log();
            if self.last_start.is_some_and(|start| start.at.elapsed() > CHORES_PACE) {
                self.shared.learn(|known| known.trouble.take_if(|it| it.starts_with(GAVE_UP)));
            }
            let data = data::path(&self.shared.settings.folder, membership, seat);
            let _ = self.on_disk(move |_| data::reserve_headroom(&data)).await;
        }
        let _ = self.save(seat, open).await;
    }

    async fn keep_etcd_running(&mut self, membership: &Membership, seat: &Seat) -> io::Result<()> {
        let folder = self.shared.settings.folder.clone();
        let (needs_proxy, is_serving) = self.shared.learn(|known| {
            let has_moved = |other: &Seat| known.locate(other).peer_url() != other.peer_url();
            (membership.seats().any(has_moved), known.own.health == Health::Serving)
        });
        if needs_proxy && !is_serving && self.process.as_ref().is_some_and(|it| !it.has_proxy()) {
            self.stop_etcd().await;
        }
        if let Some(process) = &mut self.process {
            if !process.has_exited() {
                return Ok(());
            }
            tracing::info!("etcd has exited; see {}", folder.join("etcd.log").display());
            if let Some(complaint) = process.complaint() {
                self.shared.learn(|known| known.trouble = Some(format!("{GAVE_UP}{complaint}")));
            }
            self.stop_etcd().await;
        }
        let now = Instant::now();
        if self.last_start.is_none() && data::exists(&folder, membership, seat)? {
            let verdict = self.shared.judge(|cluster_view| rejoin::on_return(cluster_view, membership));
            let choice = self.returning.ripen(verdict, now);
            if choice != Some(Return::Resume) {
                self.set_health(if choice.is_some() { Health::Aside } else { Health::Off });
                return Ok(());
            }
        }
        if self.last_start.is_some_and(|start| start.still_suits(membership) && now < start.at + RESTART_PACE)
        {
            return Ok(());
        }
        self.last_start =
            Some(Start { ledger: membership.ledger, generation: membership.version.generation, at: now });
        let kept = data::path(&folder, membership, seat);
        self.on_disk(move |folder| data::keep_only(folder, Some(&kept))).await?;
        let proxy = if needs_proxy { Some(Proxy::start(self.shared.clone()).await?) } else { None };
        self.reserved.clear();
        self.process =
            Some(Process::start(&self.release, &self.shared.settings, &self.pems, membership, seat, proxy)?);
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
    fn still_suits(self, membership: &Membership) -> bool {
        self.ledger == membership.ledger && self.generation.max(1) == membership.version.generation.max(1)
    }
}
