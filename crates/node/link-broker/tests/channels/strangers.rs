//! Only this incarnation of this job gets a link, and nobody else's attempts disturb it.

use crate::cluster::*;
use crate::traffic::Traffic;
use cutline_protocol::{Incarnation, JobId, Rank};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

#[test]
fn garbage_and_a_thousand_idle_connections_disturb_nothing() {
    let cluster = Cluster::new(&[0, 1]);
    let knock = |node: usize| TcpStream::connect(cluster.nodes[node].address).unwrap();
    let idle: Vec<_> = (0..2000).map(|number| knock(number % 2)).collect();
    for garbage in [noise(0, 100_000), vec![0xff; 100_000], vec![0; 100], b"GET / HTTP/1.1\r\n\r\n".into()] {
        let mut stranger = knock(0);
        let _ = stranger.write_all(&garbage);
        thread::spawn(move || stranger.read_to_end(&mut Vec::new()));
    }
    cluster.run(|rank, endpoint| Traffic::new(rank, 2, 300).finish(endpoint));
    for mut stranger in idle {
        let mut heard = Vec::new();
        let _ = stranger.read_to_end(&mut heard);
        assert!(heard.len() <= 16, "a stranger hears a challenge, and is dropped");
    }
}

#[test]
fn another_secret_job_or_incarnation_gets_no_link_either_way() {
    let cases = [
        (SECRET, JOB, Incarnation(2), true),
        ([8; 32], JOB, Incarnation(2), false),
        (SECRET, JobId(1), Incarnation(2), false),
        (SECRET, JOB, Incarnation(1), false),
    ];
    for (secret, job, incarnation, belongs) in cases {
        let nodes = [Node::start(SECRET), Node::start(secret)];
        let addresses = vec![nodes[0].address, nodes[1].address];
        nodes[0].link_broker.route(JOB, Incarnation(2), addresses.clone());
        nodes[1].link_broker.route(job, incarnation, addresses);
        let ranks = [nodes[0].endpoint(0, 2), nodes[1].endpoint(1, 2)];
        (0..2).for_each(|rank| ranks[rank].inject(LANE, Rank(1 - rank as u32), 0, 0, &[]).unwrap());
        let has_heard = || {
            thread::sleep(Duration::from_millis(1));
            ranks
                .iter()
                .filter(|rank| rank.tend().fault.is_some() || rank.peek(LANE, None, 0, 0).is_some())
                .count()
                > 0
        };
        match belongs {
            true => eventually(has_heard),
            false => assert!(!(0..200).any(|_| has_heard())),
        }
    }
}

#[test]
fn a_recorded_call_cannot_be_played_again() {
    let (cluster, tap) = (Cluster::new(&[0, 1]), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let caller = Node::start(SECRET);
    caller.link_broker.route(JOB, Incarnation(1), vec![caller.address, tap.local_addr().unwrap()]);
    let rank = caller.endpoint(0, 2);
    rank.inject(LANE, Rank(1), 0, 0, &[]).unwrap();
    let challenged = || {
        let (mut callee, mut challenge) = (TcpStream::connect(cluster.nodes[1].address).unwrap(), [0; 16]);
        callee.read_exact(&mut challenge).unwrap();
        (callee, challenge)
    };
    let ((mut tapped, _), (callee, challenge), mut call) = (tap.accept().unwrap(), challenged(), [0; 88]);
    tapped.write_all(&challenge).and_then(|()| tapped.read_exact(&mut call)).unwrap();
    let is_answered =
        |mut callee: TcpStream| callee.write_all(&call).and_then(|()| callee.read_exact(&mut [0])).is_ok();
    assert!(is_answered(callee));
    assert!(!is_answered(challenged().0));
}

#[test]
fn a_rank_that_calls_exec_before_it_uses_its_channels_loses_nothing() {
    let mut cluster = Cluster::new(&[0, 0, 1]);
    let mut early = [1, 2].map(|rank| (rank, Traffic::new(rank, 3, 300)));
    for _ in 0..100 {
        early.iter_mut().for_each(|(rank, traffic)| _ = traffic.step(&cluster.ranks[*rank]));
        cluster.ranks[0].tend();
        thread::sleep(Duration::from_millis(1));
    }
    cluster.ranks[0] = cluster.nodes[0].endpoint(0, 3);
    let [(_, second), (_, third)] = early;
    let traffic =
        [Traffic::new(0, 3, 300), second, third].map(|traffic| std::sync::Mutex::new(Some(traffic)));
    cluster.run(|rank, endpoint| traffic[rank].lock().unwrap().take().unwrap().finish(endpoint));
}

#[test]
fn a_rank_that_has_used_its_channels_is_not_connected_again_in_that_incarnation() {
    let cluster = Cluster::new(&[0, 1]);
    cluster.run(|rank, endpoint| Traffic::new(rank, 2, 10).finish(endpoint));
    let link_broker = &cluster.nodes[0].link_broker;
    assert!((0..3).all(|rank| link_broker.connect(Rank(rank)).is_err()));
    link_broker.route(JOB, Incarnation(2), vec![cluster.nodes[0].address]);
    assert!(link_broker.connect(Rank(0)).is_ok());
}
