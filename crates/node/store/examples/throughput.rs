//! Times a store: `cargo run --release -p cutline-store --example throughput -- FOLDER RANKS MIB_PER_RANK`.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

use cutline_protocol::{Block, Digest, Epoch, JobId, PieceName};
use cutline_store::{CHUNK_BYTES_MAX, Store};
use std::os::unix::net::UnixStream;
use std::{io, thread, time::Instant};

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, ranks, mib] = &arguments[..] else { panic!("usage: throughput FOLDER RANKS MIB_PER_RANK") };
    let (ranks, mib): (u64, u64) = (ranks.parse().unwrap(), mib.parse().unwrap());
    let folder = tempfile::tempdir_in(folder).unwrap();
    let [here, there] = ["here", "there"]
        .map(|name| Store::open(&folder.path().join(name), JobId(1), &Default::default()).unwrap());
    let name = |snapshot| PieceName { snapshot: Epoch(snapshot), block: Block(0) };
    let time = |what: &str, work: &mut dyn FnMut()| {
        let started = Instant::now();
        work();
        let seconds = started.elapsed().as_secs_f64();
        println!("{what:32} {seconds:6.2} s {:6.2} GB/s", ((ranks * mib) << 20) as f64 / seconds / 1e9);
    };
    let write = |snapshot, version: u64| {
        let draft = here.draft(name(snapshot)).unwrap();
        each_rank(ranks, |rank| {
            let (mut part, mut chunk) = (draft.part(&rank.to_string()), vec![0; CHUNK_BYTES_MAX]);
            blake3::Hasher::new().finalize_xof().fill(&mut chunk);
            for at in 0..mib {
                chunk[..24].copy_from_slice([version, rank, at].map(u64::to_le_bytes).as_flattened());
                part.push(&chunk).unwrap();
            }
            part.finish().unwrap();
        });
        draft.seal().unwrap()
    };
    let copy = |snapshot| {
        let (near, far) = UnixStream::pair().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| here.serve(near).unwrap());
            there.fetch(name(snapshot), None, far).unwrap();
        });
    };

    let mut digest = Digest::default();
    time("write", &mut || digest = write(1, 1));
    time("read", &mut || {
        each_rank(ranks, |rank| {
            io::copy(&mut here.read(name(1), digest, &rank.to_string()).unwrap(), &mut io::sink()).unwrap();
        });
    });
    time("copy", &mut || copy(1));
    time("write, unchanged", &mut || digest = write(2, 1));
    time("copy, unchanged", &mut || copy(2));
    time("delete both", &mut || [&here, &there].iter().for_each(|store| store.retain(|_| false)));
    time("write and copy at once", &mut || {
        thread::scope(|scope| {
            scope.spawn(|| copy(3));
            write(3, 3);
        });
    });
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap());
}

fn each_rank(ranks: u64, work: impl Fn(u64) + Sync) {
    let work = &work;
    thread::scope(|scope| (0..ranks).for_each(|rank| drop(scope.spawn(move || work(rank)))));
}
