//! A real network file system that runs at the host's own speed: MooseFS, with each machine of a
//! [`Cluster`] as a client that has its own caches. It needs root, and [`crate::mounts::go_private`].

use crate::{Cluster, patiently};
use rustix::mount::{UnmountFlags, unmount};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

/// The machine that runs the file servers, and no part of the job.
const SERVER: usize = 9;
const MASTER_PORT: u16 = 9421;

/// A master, a chunk server, and for each machine a client that is mounted at `views/N`.
pub struct MooseFs {
    pub views: PathBuf,
    clients: usize,
    processes: Vec<Child>,
    _directory: tempfile::TempDir,
}

impl MooseFs {
    pub fn start(cluster: &Cluster, clients: usize) -> Self {
        Self::with_latency(cluster, clients, Duration::ZERO)
    }

    /// Every request to the master, which has the names, attributes and locks, takes this much longer.
    pub fn with_latency(cluster: &Cluster, clients: usize, latency: Duration) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (top, host) = (directory.path().display().to_string(), cluster.lan.host(SERVER));
        let write = |name: &str, text: String| fs::write(directory.path().join(name), text).unwrap();
        for name in ["master", "server", "chunks"] {
            fs::create_dir(directory.path().join(name)).unwrap();
        }
        let common = format!("WORKING_USER=root\nWORKING_GROUP=root\nMASTER_HOST={host}");
        write("master/metadata.mfs", "MFSM NEW".into());
        write("exports", "* / rw,maproot=0:0\n".into());
        write("disks", format!("{top}/chunks\n"));
        write("master.cfg", format!("{common}\nDATA_PATH={top}/master\nEXPORTS_FILENAME={top}/exports\n"));
        write("server.cfg", format!("{common}\nDATA_PATH={top}/server\nHDD_CONF_FILENAME={top}/disks\n"));

        let views = directory.path().join("views");
        let mut moose = Self { views, clients, processes: Vec::new(), _directory: directory };
        moose.spawn(cluster, SERVER, &format!("mfsmaster -f -c {top}/master.cfg"));
        let is_up = || cluster.lan.on(SERVER, || TcpStream::connect((&*host, MASTER_PORT)).ok());
        patiently("the file system's master", is_up);
        moose.spawn(cluster, SERVER, &format!("mfschunkserver -f -c {top}/server.cfg"));
        let port = match latency {
            Duration::ZERO => MASTER_PORT,
            _ => cluster.lan.on(SERVER, || start_slow_proxy(host.clone(), latency)),
        };
        for machine in 0..clients {
            let view = moose.views.join(machine.to_string());
            fs::create_dir_all(&view).unwrap();
            moose.spawn(cluster, machine, &format!("mfsmount -f -H {host} -P {port} {}", view.display()));
            patiently("a client to mount", || view.join(".masterinfo").exists().then_some(()));
        }
        moose
    }

    /// Gives the commands that are started on `machine` from now on a client that trusts its caches for an hour.
    pub fn mount_with_lasting_caches(&mut self, cluster: &Cluster, machine: usize) {
        self.mount_again(
            cluster,
            machine,
            "mfsentrycacheto=3600,mfsdirentrycacheto=3600,mfsattrcacheto=3600",
        );
    }

    /// Likewise, but only for the names of directories, which it trusts for a second by default.
    pub fn mount_with_lasting_directories(&mut self, cluster: &Cluster, machine: usize) {
        self.mount_again(cluster, machine, "mfsdirentrycacheto=3600");
    }

    fn mount_again(&mut self, cluster: &Cluster, machine: usize, caches: &str) {
        let (host, view) = (cluster.lan.host(SERVER), self.views.join(machine.to_string()));
        unmount(&view, UnmountFlags::DETACH).unwrap();
        self.spawn(cluster, machine, &format!("mfsmount -f -H {host} -o {caches} {}", view.display()));
        patiently("a client to mount", || view.join(".masterinfo").exists().then_some(()));
    }

    fn spawn(&mut self, cluster: &Cluster, machine: usize, line: &str) {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).args(line.split(' '));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        self.processes.push(cluster.lan.on(machine, || command.spawn()).unwrap());
    }
}

/// This also frees any process that hangs in the file system, which no signal could.
impl Drop for MooseFs {
    fn drop(&mut self) {
        // A process may have ended already, and a client may never have mounted.
        self.processes.iter_mut().for_each(|process| _ = process.kill().and_then(|()| process.wait()));
        for machine in 0..self.clients {
            _ = unmount(self.views.join(machine.to_string()), UnmountFlags::DETACH);
        }
    }
}

/// Not every kernel can delay packets. Returns the proxy's port; its threads end with the test's process.
fn start_slow_proxy(host: String, latency: Duration) -> u16 {
    let listener = TcpListener::bind((&*host, 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(master) = TcpStream::connect((&*host, MASTER_PORT)) else { return };
            forward(client.try_clone().unwrap(), master.try_clone().unwrap(), latency);
            forward(master, client, Duration::ZERO);
        }
    });
    port
}

/// Requests that are sent together are delayed together, as on a long wire.
fn forward(mut from: TcpStream, mut to: TcpStream, delay: Duration) {
    let (sender, in_flight) = mpsc::channel();
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        in_flight.into_iter().try_for_each(|(due, bytes): (Instant, Vec<u8>)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        })
    });
}
