//! Who can get at a job.

use crate::*;
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

/// Where any process of the job can be reached. `kind` is `--tcp`, `--udp` or `--unix`.
fn doors(job: &Job, kind: &str) -> BTreeSet<String> {
    let sockets = Command::new("ss").args([kind, "-Hlnp"]).output().expect("iproute2 is installed").stdout;
    let owners: Vec<_> = job.sandbox.processes().iter().map(|pid| format!("pid={pid},")).collect();
    // The names of other jobs' abstract sockets need not be text.
    let sockets = String::from_utf8_lossy(&sockets).into_owned();
    // etcd's logging library makes a datagram socket in the abstract namespace, only to send from.
    let is_etcds_pen = |line: &str| line.starts_with("u_dgr") && line.contains("((\"etcd\",");
    let ours = sockets.lines().filter(|line| owners.iter().any(|owner| line.contains(owner)));
    let is_address = |word: &&str| word.contains([':', '/', '@']);
    let doors = ours.filter(|line| !is_etcds_pen(line));
    doors.map(|line| line.split_whitespace().find(is_address).unwrap().to_owned()).collect()
}

fn besiege(door: SocketAddr) -> Vec<TcpStream> {
    let noise: Vec<u8> = (0..100_000u32).map(|at| (at.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    let tls_header = b"\x16\x03\x01\xff\xff\x01\xff\xff\xff";
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 4096], &[0; 4096], &noise, tls_header, b"x"] {
        let _refused = TcpStream::connect(door).unwrap().write_all(garbage);
    }
    (0..1000).map(|_| TcpStream::connect(door).unwrap()).collect()
}

fn withstands_a_siege(plan: Plan, doors_min: usize) {
    use rustix::process::{Resource, getrlimit, setrlimit};
    // Two sieges in one process would together need more descriptors than it may have.
    static ONE_AT_A_TIME: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let mut job = plan.start();
    job.fresh_commit();
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();

    let doors: Vec<SocketAddr> = doors(&job, "--tcp").iter().map(|door| door.parse().unwrap()).collect();
    assert!(doors.len() >= doors_min && doors.iter().all(|door| door.ip().is_loopback()), "{doors:?}");
    let _idlers: Vec<_> = std::thread::scope(|scope| {
        let sieges: Vec<_> = doors.iter().map(|&door| scope.spawn(move || besiege(door))).collect();
        sieges.into_iter().map(|siege| siege.join().unwrap()).collect()
    });
    job.fresh_commit();
    assert_eq!([job.all("snapshot_aborted"), job.all("node_lost"), job.all("restore_started")].concat(), []);

    // A restore has to make every connection anew, through the crowd.
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    job.fresh_commit();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("node_lost").len(), 1);
}

#[test]
fn garbage_and_a_thousand_idlers_at_every_port_disturb_nothing() {
    withstands_a_siege(ballast(2), 3 * 2);
}

#[test]
fn nor_do_they_at_the_ports_of_etcd() {
    withstands_a_siege(ballast(2).options("--ledger etcd"), 3 * 4);
}

#[test]
fn files_and_sockets_are_the_owners_alone_and_the_key_is_in_one_file() {
    keeps_to_itself(ballast(2).options("--ledger embedded"));
    keeps_to_itself(ballast(2).options("--ledger etcd"));
}

fn keeps_to_itself(plan: Plan) {
    let mut job = plan.env("CUTLINE_LOG", "debug").start();
    job.fresh_commit();
    let state = job.sandbox.path("state");
    let mut paths = tree(&state);
    paths.push(state.clone());
    let is_open =
        |path: &&PathBuf| path.metadata().is_ok_and(|found| found.permissions().mode() & 0o077 != 0);
    assert_eq!(paths.iter().filter(is_open).collect::<Vec<_>>(), [&state; 0]);
    // A socket in the abstract namespace has no permissions at all.
    let sockets = doors(&job, "--unix");
    assert!(!sockets.is_empty() && sockets.iter().all(|socket| socket.starts_with('/')), "{sockets:?}");
    assert_eq!(doors(&job, "--udp"), BTreeSet::new());

    let key = job.sandbox.read("state/local.key").trim().to_owned();
    assert_eq!(key.len(), 64);
    for pid in job.sandbox.processes() {
        paths.extend(["cmdline", "environ"].map(|what| PathBuf::from(format!("/proc/{pid}/{what}"))));
    }
    paths.extend(["events", "stderr"].map(|name| job.sandbox.path(name)));
    paths.retain(|path| fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(&key)));
    assert_eq!(paths, [state.join("local.key")]);
    job.ends_as_a_plain_run();
}
