//! Memory that is not plain heap comes back as it was, in no more room than it took, or is refused (P1, P13, P21).

use cutline_tests::*;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use std::fs;

const REFUSED: i32 = 2;

fn restore(job: &mut Job) {
    job.snapshot_now();
    job.kill_rank(0);
    assert!(job.next("restore_finished").snapshot().is_some());
}

#[test]
fn explicit_huge_pages_are_refused_by_name() {
    if fs::read_dir("/sys/kernel/mm/hugepages").map_or(0, Iterator::count) == 0 {
        return;
    }
    for kind in ["anonymous", "file"] {
        let workload = Workload::new(1, program("process/huge_pages")).arg(kind);
        let mut job = workload.protected().interval("off").start();
        job.prints("mapped");
        // Where only the clone can tell, the first snapshot is given up and the second refuses.
        (0..2).for_each(|_| assert_ne!(job.cutline("snapshot").code, 0));
        job.finish().exits_with(REFUSED).says("explicit huge pages");
    }
}

#[test]
fn pages_that_are_gone_with_their_file_stay_unreadable_and_the_others_are_saved() {
    if !in_namespaces() {
        return;
    }
    let workload = Workload::new(1, program("process/lost_pages")).arg("../server");
    let sandbox = workload.sandbox();
    let server = sandbox.make_folder("server");
    mount("tmpfs", &server, "tmpfs", MountFlags::empty(), c"size=24k").unwrap();
    let mut job = workload.protected().interval("off").options("--exclude ../server").start_in(sandbox);
    job.prints("mapped");
    // The second image is of a process that has been restored.
    (0..2).for_each(|_| restore(&mut job));
    job.finish().exits_with(0);
    unmount(&server, UnmountFlags::DETACH).unwrap();
}

fn large_files(ranks: usize) -> Workload {
    Workload::new(ranks, program("process/large_files")).input("table", vec![1; 48 << 20])
}

#[test]
fn restored_ranks_share_their_program_and_their_tables() {
    let sandbox = large_files(2).sandbox();
    // Not the usual link, since it is overwritten below.
    fs::copy(program("process/large_files"), sandbox.path("bin/large_files")).unwrap();
    let mut job = large_files(2).protected().nodes(1).interval("off").start_in(sandbox);
    job.prints("mapped\nmapped\n");
    for _ in 0..2 {
        restore(&mut job);
        let about = |rank, file| fs::read_to_string(format!("/proc/{}/{file}", job.pid_of(rank))).unwrap();
        let status = about(0, "status");
        let own_kb = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1).unwrap();
        assert!(own_kb.parse::<u64>().unwrap() < 24 << 10, "{status}");
        let copy = |rank| {
            let maps = about(rank, "maps");
            let line = maps.lines().find(|line| line.contains("cutline-shared-copy")).unwrap();
            line.split_whitespace().nth(4).unwrap().to_owned()
        };
        assert_eq!(copy(0), copy(1));
    }
    // No rank may depend on the program's file any more.
    fs::write(job.sandbox.path("bin/large_files"), "rebuilt").unwrap();
    job.finish().exits_with(0);
}

#[test]
fn restored_ranks_share_their_program_under_a_limit_on_the_size_of_files_too() {
    let plan = large_files(2).protected().nodes(1).interval("off");
    let mut job = plan.launched_by("prlimit --fsize=1073741824").start();
    job.prints("mapped\nmapped\n");
    for _ in 0..2 {
        restore(&mut job);
        let places = |rank| {
            let maps = fs::read_to_string(format!("/proc/{}/maps", job.pid_of(rank))).unwrap();
            let code = maps.lines().filter(|it| it.contains("cutline-shared-copy") && it.contains("r-xp"));
            let offsets = code.map(|line| line.split_whitespace().nth(2).unwrap().to_owned());
            std::collections::BTreeSet::from_iter(offsets)
        };
        assert!(!places(0).is_empty() && places(0) == places(1), "{:?} {:?}", places(0), places(1));
        let status = fs::read_to_string(format!("/proc/{}/status", job.pid_of(0))).unwrap();
        let own_kb = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1).unwrap();
        assert!(own_kb.parse::<u64>().unwrap() < 24 << 10, "{status}");
    }
    job.finish().exits_with(0);
}

#[test]
fn a_restore_fits_where_the_run_did() {
    let Some(limit) = MemoryLimit::of_mb(220) else { return };
    let mut job = large_files(4).protected().nodes(1).interval("off").start();
    job.prints(&"mapped\n".repeat(4));
    job.snapshot_now();
    limit.admit(job.agent_of(&job.node_of(0)));
    job.kill_rank(0);
    job.wait_until("a restore or a kill", |job| !job.all("restore_finished").is_empty() || limit.kills() > 0);
    assert_eq!(limit.kills(), 0);
    job.finish().exits_with(0);
}

#[test]
fn a_job_whose_restore_would_not_fit_is_refused_at_its_first_snapshot() {
    let Some(limit) = MemoryLimit::of_mb(40) else { return };
    let mut job = large_files(1).protected().interval("off").start();
    job.prints("mapped");
    limit.admit(job.pid_of(0));
    job.cutline("snapshot");
    job.finish().exits_with(REFUSED).says("a restore would need").says("more memory");
}

#[test]
fn the_stack_can_grow_after_a_restore_without_address_randomisation() {
    let workload = Workload::new(1, "sh").arg("-c").arg("ulimit -s unlimited && exec ../bin/deep_stack");
    let sandbox = workload.sandbox();
    sandbox.install(&program("process/deep_stack"));
    let plan = workload.protected().interval("off").launched_by("prlimit --stack=8388608: setarch -R");
    let mut job = plan.start_in(sandbox);
    job.prints("waiting");
    restore(&mut job);
    job.finish().exits_with(0);
}
