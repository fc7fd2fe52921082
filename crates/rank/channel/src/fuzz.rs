//! Whatever a peer sends or a record holds, an endpoint at worst reports a fault.

use crate::frame::{Frame, Label};
use crate::link::{Link, SocketLink};
use crate::record::Recorder;
use crate::wiring::{Notice, segment_bytes};
use crate::{Endpoint, Lane};
use cutline_fuzz::check;
use cutline_guest::private::Fd;
use cutline_protocol::{Epoch, Rank, cut::Marker};
use rustix::event::{EventfdFlags, epoll, eventfd};
use rustix::fd::{AsFd, OwnedFd};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use std::io::{Read, Write};
use std::os::unix::net::{UnixDatagram, UnixStream};

const LANE: Lane = Lane(0);
const PEER: Rank = Rank(1);
const CAPACITY: usize = 16;
static LONG: [u8; 70_000] = [0; 70_000];

/// The link broker's end, and the rank's.
fn welcome() -> (UnixDatagram, Fd) {
    let (link_broker, transport) = UnixDatagram::pair().unwrap();
    let segment = memfd_create("segment", MemfdFlags::empty()).unwrap();
    ftruncate(&segment, segment_bytes(1) as u64).unwrap();
    let event = eventfd(0, EventfdFlags::NONBLOCK).unwrap();
    Notice::Welcome { slot: 0, slots: 1 }.send(&link_broker, &[segment.as_fd(), event.as_fd()]).unwrap();
    (link_broker, Fd::adopt(transport.into()).unwrap())
}

/// Lets `strike` at a rank that is in a snapshot, has offered a long message, and awaits two. Returns true if
/// that brought no fault.
fn withstands(strike: impl FnOnce(&Endpoint, UnixStream) -> bool) -> bool {
    let mut buffers = [[0; 2 * CAPACITY]; 2];
    let ((link_broker, transport), (near, far)) = (welcome(), UnixStream::pair().unwrap());
    let endpoint = Endpoint::new(Rank(0), 2, Epoch(0), transport).unwrap();
    Notice::Connection { peer: PEER, number: 1 }.send(&link_broker, &[near.as_fd()]).unwrap();
    // SAFETY: the buffers outlive the endpoint.
    unsafe {
        endpoint.send(LANE, PEER, 0, 0, LONG.as_ptr(), LONG.len(), Some(0));
        buffers.iter_mut().for_each(|it| endpoint.receive(LANE, None, 1, 0, it.as_mut_ptr(), CAPACITY, 1));
    }
    endpoint.tend();
    endpoint.cut(Epoch(1));
    let is_accepted =
        strike(&endpoint, far.try_clone().unwrap()) & (0..4).all(|_| endpoint.tend().fault.is_none());
    drop(endpoint);
    assert!(buffers.iter().all(|buffer| buffer[CAPACITY..] == [0; CAPACITY]), "a buffer was overrun");
    is_accepted
}

/// One frame of each kind, in an order that makes sense.
fn conversation() -> Vec<Vec<u8>> {
    let begin = |tag, len| Frame::Begin(Label { lane: LANE, tag, data: 0, len, sent_at: 0 });
    let frames = [
        (Frame::Marker(Marker { epoch: Epoch(0), sent_bytes: 0 }), 0),
        (begin(1, 30), 20),
        (Frame::More, 10),
        (begin(2, 5), 5),
        (begin(1, LONG.len()), 0),
        (Frame::Bulk, CAPACITY),
        (begin(3, LONG.len()), 0),
        (Frame::Ahead { offer: 2 }, CAPACITY),
        (Frame::Accept { offer: 1, len: 9 }, 0),
        (Frame::Credit { limit: 1 << 20 }, 0),
    ];
    frames.map(|(frame, len)| [&frame.encode()[..], &vec![7; len]].concat()).into()
}

/// Packs frames, each of which follows a byte that gives its length.
fn send_in_packets(mut frames: &[u8], socket: UnixStream) {
    let adopt = |fd: OwnedFd| Fd::adopt(fd).unwrap();
    let mut link = SocketLink::new(adopt(epoll::create(epoll::CreateFlags::empty()).unwrap()).into(), 0);
    link.reconnect(1, adopt(socket.into())).unwrap();
    while let Some((frame, rest)) =
        frames.split_first().and_then(|(&len, rest)| rest.split_at_checked(len.into()))
    {
        frame.split_first_chunk().into_iter().for_each(|(header, payload)| link.push(header, payload));
        frames = rest;
    }
    link.flush();
}

fn with_lengths(frames: Vec<Vec<u8>>) -> Vec<u8> {
    frames.iter().flat_map(|frame| [&[frame.len() as u8], &frame[..]].concat()).collect()
}

#[test]
fn channel_packets() {
    let ((near, mut far), mut packets) = (UnixStream::pair().unwrap(), Vec::new());
    send_in_packets(&with_lengths(conversation()), near);
    far.read_to_end(&mut packets).unwrap();
    check("channel_packets", &[packets], |bytes| withstands(|_, mut socket| socket.write_all(bytes).is_ok()));
}

#[test]
fn channel_frames() {
    check("channel_frames", &[with_lengths(conversation())], |bytes| {
        withstands(|_, socket| {
            send_in_packets(bytes, socket);
            true
        })
    });
}

#[test]
fn channel_record() {
    let mut recorder = Recorder::begin(Rank(0), Epoch(1));
    conversation()[1..].iter().for_each(|frame| recorder.push(PEER, frame, &[]));
    check("channel_record", &[recorder.finish()], |bytes| {
        let (_link_broker, transport) = welcome();
        withstands(|endpoint, _| endpoint.resume(Epoch(1), transport, bytes).is_ok())
    });
}
