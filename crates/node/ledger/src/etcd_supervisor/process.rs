//! The etcd process: its files, its flags, and its death with the agent.

use super::membership::{Membership, Seat};
use super::proxy::Proxy;
use super::release::{Release, complaint_in};
use super::{Settings, data};
use cutline_net::Certificates;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

const LOG_BYTES_MAX: u64 = 4 << 20;

const TUNING: &[&str] = &[
    // A dead leader is replaced in one to two seconds. With pre-vote, a member that was merely starved or
    // cut off cannot depose a leader that the others still hear.
    "--heartbeat-interval=100",
    "--election-timeout=1000",
    "--pre-vote=true",
    // etcd's own check makes every change wait until all members have been connected for five seconds.
    "--strict-reconfig-check=false",
    "--snapshot-count=1000",
    "--max-wals=2",
    "--client-cert-auth=true",
    "--peer-client-cert-auth=true",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-outputs=stderr",
];

/// The one that came with cutline, if any, and otherwise the machine's.
pub fn find_etcd() -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let on_path = std::env::split_paths(&path).map(|folder| folder.join("etcd"));
    find_bundled_etcd().into_iter().chain(on_path).find(|program| program.is_file())
}

/// A job's stored runtime has all its files in one directory.
pub fn find_bundled_etcd() -> Option<PathBuf> {
    let command = std::env::current_exe().ok()?;
    let is_stored = command.with_file_name("libcutline.so").exists();
    Some(command.with_file_name(if is_stored { "etcd" } else { "../lib/cutline/etcd" }))
        .filter(|it| it.is_file())
}

/// Killed when dropped.
pub(super) struct Process {
    child: Child,
    log: File,
    log_path: PathBuf,
    /// Where this process's lines begin.
    log_start: usize,
    proxy: Option<Proxy>,
}

impl Process {
    pub(super) fn start(
        release: &Release,
        settings: &Settings,
        pems: &Certificates,
        membership: &Membership,
        seat: &Seat,
        proxy: Option<Proxy>,
    ) -> io::Result<Self> {
        let folder = &settings.folder;
        let log_path = folder.join("etcd.log");
        let log = cutline_private::append_to_file(&log_path)?;
        let log_start = log.metadata()?.len() as usize;
        let mut command = Command::new(&release.program);
        command.args(release.flags());
        // etcd takes flags from the environment too. Two threads keep it off the model's cores.
        command.env_clear().env("GOMAXPROCS", "2").args(TUNING).args(place_flags(settings, membership, seat));
        // It holds its last 5,000 writes, and by default as much again in garbage.
        command.env("GOGC", "25");
        command.envs(proxy.iter().map(|it| ("HTTPS_PROXY", &it.url)));
        for (flag, file, pem) in [
            ("trusted-ca-file", "authority.pem", &pems.authority_pem),
            ("cert-file", "certificate.pem", &pems.certificate_pem),
            ("key-file", "key.pem", &pems.key_pem),
        ] {
            let path = folder.join(file);
            cutline_private::create_file(&path)?.write_all(pem.as_bytes())?;
            command.arg(format!("--{flag}")).arg(&path).arg(format!("--peer-{flag}")).arg(&path);
        }
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log.try_clone()?);
        die_with_parent(&mut command);
        Ok(Self { child: command.spawn()?, log, log_path, log_start, proxy })
    }

    pub(super) fn has_proxy(&self) -> bool {
        self.proxy.is_some()
    }

    pub(super) fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// What it said, if it has given up by itself.
    pub(super) fn complaint(&mut self) -> Option<String> {
        self.child.try_wait().ok()??.code().filter(|&code| code != 0)?;
        let log = std::fs::read(&self.log_path).unwrap_or_else(|error| error.to_string().into());
        Some(complaint_in(&String::from_utf8_lossy(log.get(self.log_start..).unwrap_or(&log))).into())
    }

    pub(super) fn hang_up_on_idle_callers(&mut self) {
        if !self.has_exited() {
            let _ = super::idle_callers::hang_up(rustix::process::Pid::from_child(&self.child));
        }
    }

    pub(super) fn trim_log(&self) {
        if self.log.metadata().is_ok_and(|log| log.len() > LOG_BYTES_MAX) {
            let _ = self.log.set_len(0);
        }
    }

    /// Returns at once. A process that is waiting for a slow disk may take a while to go.
    pub(super) fn kill(&mut self) {
        let _ = self.child.kill();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.child.wait();
    }
}

fn place_flags(settings: &Settings, membership: &Membership, seat: &Seat) -> Vec<String> {
    let name = |seat: &Seat| format!("{:016x}", seat.id.0);
    let listen_url = |port| format!("https://{}", SocketAddr::new(settings.bind_ip, port));
    let members: Vec<String> =
        membership.seats().map(|seat| format!("{}={}", name(seat), seat.peer_url())).collect();
    let is_alone = membership.is_open() && membership.seats().count() == 1;
    vec![
        format!("--name={}", name(seat)),
        format!("--data-dir={}", data::path(&settings.folder, membership, seat).display()),
        format!("--listen-peer-urls={}", listen_url(seat.peer_port)),
        format!("--listen-client-urls={}", listen_url(seat.client_port)),
        format!("--initial-advertise-peer-urls={}", seat.peer_url()),
        format!("--advertise-client-urls={}", seat.client_url()),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-token={:016x}", membership.ledger),
        format!("--initial-cluster-state={}", if membership.is_open() { "existing" } else { "new" }),
        format!("--force-new-cluster={is_alone}"),
    ]
}

fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let arrange = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: between fork and exec, `arrange` makes two raw system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(arrange) };
}
