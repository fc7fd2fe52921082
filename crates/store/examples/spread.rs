//! A trial of spreading a node's copy over several peers; `spread.sh` lays out the network.
//!
//! `spread FOLDER NODE` serves three pieces of 64 MiB, blocks `3 NODE` and up, and then reads lines of
//! `BLOCK@NODE`s. It fetches each line's pieces side by side, and prints how long that took.

use cutline_protocol::{Block, Epoch, JobId, PieceName};
use std::net::{TcpListener, TcpStream};
use std::{io, thread, time::Instant};

fn main() {
    let [_, folder, node] = &Vec::from_iter(std::env::args())[..] else {
        panic!("usage: spread FOLDER NODE")
    };
    let (store, node) =
        (cutline_store::Store::open(folder.as_ref(), JobId(1)).unwrap(), node.parse::<u32>().unwrap());
    let name = |block| PieceName { snapshot: Epoch(1), block: Block(block) };
    for block in 3 * node..3 * node + 3 {
        let (draft, mut bytes) = (store.draft(name(block)).unwrap(), vec![0; 64 << 20]);
        blake3::Hasher::new().update(&block.to_le_bytes()).finalize_xof().fill(&mut bytes);
        let mut part = draft.part("image");
        part.push(&bytes).and_then(|()| part.finish()).and_then(|_| draft.seal()).unwrap();
    }
    let (server, door) = (store.clone(), TcpListener::bind("0.0.0.0:7000").unwrap());
    thread::spawn(move || {
        for (peer, server) in door.incoming().flatten().zip(std::iter::repeat(server)) {
            thread::spawn(move || server.serve(peer));
        }
    });
    for line in io::stdin().lines().map_while(Result::ok) {
        let (started, store) = (Instant::now(), &store);
        thread::scope(|scope| {
            for (block, source) in line.split(' ').filter_map(|word| word.split_once('@')) {
                let peer = TcpStream::connect(format!("10.7.0.1{source}:7000")).unwrap();
                scope.spawn(move || store.fetch(name(block.parse().unwrap()), None, peer).unwrap());
            }
        });
        println!("node {node}: {line}: {:.2} s", started.elapsed().as_secs_f64());
    }
}
