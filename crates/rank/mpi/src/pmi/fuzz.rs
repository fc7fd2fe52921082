//! Whatever an MPI writes to its process manager is answered, or ends the job with a reason.

use super::{keys, wire};
use crate::{HOST, Host, THIS_RANK, ThisRank, World};
use cutline_channel::Endpoint;
use cutline_guest::private::Fd;
use cutline_link_broker::LinkBroker;
use cutline_protocol::{Epoch, Incarnation, JobId, Rank};
use std::net::TcpListener;
use std::panic::{catch_unwind, resume_unwind};

/// Takes the place of the job's end.
struct Ended;

const REQUESTS: &str = "cmd=init\ncmd=get_maxes\ncmd=get_appnum\ncmd=get_universe_size\ncmd=get_my_kvsname\n\
                        cmd=put key=k value=v\ncmd=barrier_in\ncmd=get key=k\ncmd=finalize";

#[test]
fn pmi_text() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, link_broker) =
        (listener.local_addr().unwrap(), LinkBroker::start(listener, [0; 32]).unwrap());
    let world = World { job: JobId(1), rank: Rank(0), size: 1, program_index: 0 };
    link_broker.route(world.job, Incarnation(1), vec![address]);
    let plug = Fd::adopt(link_broker.connect(world.rank).unwrap()).unwrap();
    let endpoint = Box::leak(Box::new(Endpoint::new(world.rank, 1, Epoch(0), plug).unwrap()));
    let host = Host {
        join: || unreachable!("it has joined"),
        abort: |_| resume_unwind(Box::new(Ended)),
        refuse: |_| resume_unwind(Box::new(Ended)),
        count_threads: || None,
    };
    assert!(THIS_RANK.set(ThisRank { endpoint, world, host }).is_ok() && HOST.set(host).is_ok());

    let is_answered = |bytes: &[u8]| match catch_unwind(|| wire::write(bytes)) {
        Err(panic) if !panic.is::<Ended>() => resume_unwind(panic),
        outcome => outcome.is_ok(),
    };
    cutline_fuzz::check("pmi_text", &[REQUESTS.into()], |bytes| {
        // Line by line, so that nothing is left over for the next input.
        let mut lines = bytes.split(|&byte| byte == b'\n');
        let is_accepted = lines.all(|line| is_answered(line) && is_answered(b"\n"));
        while wire::read(&mut [0; 4096]) > 0 {}
        keys().known.clear();
        keys().unshared.clear();
        is_accepted
    });
}
