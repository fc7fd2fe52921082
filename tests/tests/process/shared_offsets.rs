//! Threads that share a descriptor take turns at its offset, wherever a cut falls.

use cutline_tests::*;

fn sharing(way: &str) -> Job {
    let mut job =
        Workload::new(2, program("files/one_descriptor")).arg(way).protected().interval("off").start();
    job.prints("begun");
    job
}

#[test]
fn each_record_is_read_once() {
    let mut job = sharing("read");
    (0..25).for_each(|_| _ = job.snapshot_now());
    assert_eq!(job.finish().exits_with(0).stdout, "begun\n");
}

#[test]
fn each_record_is_written_once() {
    let mut job = sharing("write");
    for _ in 0..10 {
        job.snapshot_now();
        job.kill_rank(1);
        job.next("restore_finished");
    }
    assert_eq!(job.finish().exits_with(0).stdout, "begun\n");
}

#[test]
fn threads_with_descriptors_of_their_own_cost_no_snapshot() {
    let reading = Workload::new(3, program("files/own_descriptors")).input("state", vec![b'x'; 6 << 20]);
    let mut job = reading.protected().interval("off").start();
    job.prints("begun");
    (0..15).for_each(|_| _ = job.snapshot_now());
    let aborted = job.all("snapshot_aborted");
    assert!(
        aborted.iter().all(|it| !it["reason"].as_str().unwrap().contains("before its cut")),
        "{aborted:?}"
    );
    job.finish().exits_with(0);
}
