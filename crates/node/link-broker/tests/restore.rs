//! Ranks restored from a snapshot end as if nothing had happened (P2, P3).
//!
//! A `fork` at the cut serves as the image. This is a binary of its own, with one test, so that no other
//! thread can be holding a lock when it forks.

#[expect(dead_code, reason = "shared with the other tests")]
#[path = "channels/cluster.rs"]
mod cluster;
#[path = "channels/traffic.rs"]
mod traffic;

use cluster::*;
use cutline_channel::Endpoint;
use cutline_guest::private::{self, Fd};
use cutline_protocol::audit::Tally;
use cutline_protocol::{Epoch, Incarnation, Rank};
use std::io::{BufReader, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use traffic::Traffic;

const BEFORE: [usize; 4] = [0, 0, 1, 1];
/// Pairs that shared memory now use TCP, and the other way round.
const AFTER: [usize; 4] = [0, 1, 0, 1];
const SNAPSHOT: Epoch = Epoch(1);

/// A stopped copy of one rank. It wakes when it is sent its record, and says "!" when it has ended well.
struct Image {
    process: libc::pid_t,
    line: UnixStream,
}

impl Image {
    fn capture(endpoint: &Endpoint, traffic: &mut Option<Traffic>, transport: OwnedFd) -> Self {
        let (line, mut childs_line) = UnixStream::pair().unwrap();
        // SAFETY: the only other threads are the link brokers', which share no lock with an endpoint.
        let process = unsafe { libc::fork() };
        if process != 0 {
            return Self { process, line };
        }
        let _ = catch_unwind(AssertUnwindSafe(|| {
            rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL)).unwrap();
            private::begin_new_life();
            endpoint.resume(Epoch(5), Fd::adopt(transport).unwrap(), BufReader::new(&childs_line)).unwrap();
            traffic.take().unwrap().finish(endpoint);
            childs_line.write_all(b"!").unwrap();
            loop {
                endpoint.checkpointer_wait(childs_line.as_fd(), Duration::MAX);
                assert_eq!(endpoint.tend().fault, None);
            }
        }));
        // SAFETY: the test's harness must not run on in this copy.
        unsafe { libc::_exit(1) }
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        // SAFETY: it is our child, and has not been reaped.
        unsafe {
            libc::kill(self.process, libc::SIGKILL);
            libc::waitpid(self.process, std::ptr::null_mut(), 0);
        }
    }
}

#[derive(Default)]
struct Share {
    image: Option<Image>,
    record: Vec<u8>,
    tally: Option<Tally>,
}

/// A rank may be up to `lateness_max` steps late for the cut that a marker asks of it. Returns how many bytes were recorded.
fn cut_and_restore(seed: u64, lateness_max: usize) -> usize {
    let (cluster, mut random) = (Cluster::new(&BEFORE), fastrand::Rng::with_seed(seed));
    let spares = [Node::start(SECRET), Node::start(SECRET)];
    for node in &spares {
        node.link_broker.route(JOB, Incarnation(2), AFTER.map(|node| spares[node].address).into());
    }
    let mut traffic = [0, 1, 2, 3].map(|rank| Some(Traffic::new(rank, 4, 300)));
    let mut shares: [Share; 4] = Default::default();
    // Some snapshots fall before the links are up. A rank that is asked late cuts on a marker.
    let (first_request, mut step) = (random.usize(..[40, 2000][seed as usize % 2]), 0);
    let requests = [0; 4].map(|_| first_request + random.usize(..200));
    let mut lateness = [0; 4].map(|_| if lateness_max == 0 { 0 } else { random.usize(..=lateness_max) });
    until(|| {
        let rank = random.usize(..4);
        let (endpoint, share) = (&cluster.ranks[rank], &mut shares[rank]);
        traffic[rank].as_mut().unwrap().step(endpoint);
        let tended = endpoint.tend();
        assert_eq!(tended.fault, None);
        share.record.extend(tended.recorded);
        share.tally = tended.tally.or(share.tally);
        step += 1;
        let is_asked = step > requests[rank] || tended.cut_wanted.is_some();
        if is_asked && lateness[rank] > 0 {
            lateness[rank] -= 1;
        } else if share.image.is_none() && is_asked {
            let transport = spares[AFTER[rank]].link_broker.connect(Rank(rank as u32)).unwrap();
            endpoint.cut(SNAPSHOT);
            share.image = Some(Image::capture(endpoint, &mut traffic[rank], transport));
        }
        shares.iter().map(|share| share.tally).sum::<Option<Tally>>().filter(|tally| tally.balances())
    });
    for (share, endpoint) in shares.iter_mut().zip(&cluster.ranks) {
        share.record.extend(endpoint.close(SNAPSHOT));
        share.image.as_mut().unwrap().line.write_all(&share.record).unwrap();
    }
    for image in shares.iter_mut().flat_map(|share| &mut share.image) {
        assert!(image.line.read_exact(&mut [0]).is_ok(), "a restored rank went wrong, with seed {seed}");
    }
    let traffic = traffic.map(std::sync::Mutex::new);
    cluster.run(|rank, endpoint| traffic[rank].lock().unwrap().take().unwrap().finish(endpoint));
    shares.iter().map(|share| share.record.len()).sum()
}

#[test]
fn wherever_the_cut_falls_the_restored_ranks_and_the_originals_get_every_message_once() {
    let recorded_bytes: usize = (0..30).map(|seed| cut_and_restore(seed, 0)).sum();
    assert!(recorded_bytes > 100_000, "too little was in flight to prove anything");
    // These send with credit and acceptances that their restored peers have never given.
    let recorded_bytes: usize = (0..20).map(|seed| cut_and_restore(seed, 300)).sum();
    assert!(recorded_bytes > 30_000_000, "only {recorded_bytes} bytes were sent late");
}
