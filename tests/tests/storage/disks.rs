//! Disks that are full, or very slow.

use crate::*;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// A small file system in place of a folder.
pub(crate) struct Disk(PathBuf);

impl Disk {
    /// Covers a node's folder, and all that is in it.
    fn under(job: &Job, node: &str) -> Disk {
        Disk::at(job.store_of(node))
    }

    pub(crate) fn at(folder: PathBuf) -> Disk {
        use rustix::mount::{MountFlags, mount};
        mount("small", &folder, "tmpfs", MountFlags::empty(), c"size=256m,nr_inodes=1000").unwrap();
        Disk(folder)
    }

    pub(crate) fn fill(&self) {
        fs::create_dir_all(self.0.join("hog")).unwrap();
        let mut hog = fs::File::options().create(true).append(true).open(self.0.join("hog/ones")).unwrap();
        assert_eq!(io::copy(&mut io::repeat(1), &mut hog).unwrap_err().kind(), io::ErrorKind::StorageFull);
    }

    /// A real disk without a free block cannot make a folder either.
    pub(crate) fn use_up_names(&self) {
        assert!((0..1000).any(|count| fs::create_dir(self.0.join(format!("hog/{count}"))).is_err()));
    }

    pub(crate) fn free(&self) {
        fs::remove_dir_all(self.0.join("hog")).unwrap();
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(&self.0, rustix::mount::UnmountFlags::DETACH);
    }
}

fn under_way(plan: Plan) -> Job {
    let mut job = plan.interval("off").start();
    job.prints("step 10:");
    job
}

#[test]
fn a_node_with_a_full_disk_keeps_its_ranks_and_has_them_saved_elsewhere() {
    if !in_namespaces() {
        return;
    }
    let mut job = under_way(ballast(2).spares(2));
    let full = job.node_of(1);
    let disk = Disk::under(&job, &full);
    disk.fill();
    let saved = (0..3).map(|_| job.snapshot_now().snapshot()).last().unwrap();
    assert!(holders(&job).iter().all(|nodes| nodes.len() >= 2 && !nodes.contains(&full)));
    assert!(is_warned(&job, "is full"));
    assert_eq!(job.all("restore_started"), []);

    // It has no room for its piece, so a restore moves its ranks.
    job.kill_rank(0);
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    assert_ne!(job.node_of(1), full);
    job.ends_as_a_plain_run();
}

#[test]
fn with_nowhere_else_to_go_snapshots_wait_for_room_and_the_job_does_not() {
    if !in_namespaces() {
        return;
    }
    let mut job = under_way(ballast(2).spares(0));
    let disk = Disk::under(&job, &job.node_of(1));
    let saved = job.snapshot_now().snapshot();
    disk.fill();
    thread::scope(|scope| {
        let user_request = scope.spawn(|| job.snapshot_now().snapshot());
        patiently("three aborts", || (job.all("snapshot_aborted").len() >= 3).then_some(()));
        let printed = job.stdout().len();
        patiently("the job to go on", || (job.stdout().len() > printed).then_some(()));
        assert!(is_warned(&job, "is full"));
        assert_eq!(job.cutline("verify --json").exits_with(0).json()["snapshot"].as_u64(), saved);
        disk.free();
        assert!(user_request.join().unwrap() > saved);
    });
    disk.fill();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
}

#[test]
fn a_restore_that_has_no_room_says_so_and_goes_ahead_when_there_is() {
    if !in_namespaces() {
        return;
    }
    let mut job = under_way(ballast(2));
    let spare = nodes(&job).into_iter().find(|node| *node != job.node_of(0) && *node != job.node_of(1));
    let disk = Disk::under(&job, &spare.unwrap());
    disk.fill();
    let saved = job.snapshot_now().snapshot();
    job.destroy_node(&job.node_of(1));
    job.wait_until("a warning", |job| is_warned(job, "is full"));
    disk.free();
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

#[test]
fn a_node_that_returns_gives_up_its_surplus_copies_only_when_it_needs_their_room() {
    if !in_namespaces() {
        return;
    }
    let mut job = under_way(ballast(2).spares(1));
    let disks = ["n0", "n1", "n2"].map(|node| Disk::under(&job, node));
    let saved = job.snapshot_now().snapshot();
    let away = job.node_of(1);
    job.kill_node(&away);
    job.next("redundancy_restored");
    job.start_node(&away);
    let copies = |job: &Job| holders(job).iter().map(Vec::len).max().unwrap();
    job.wait_until("a third copy to be counted", |job| copies(job) == 3);
    thread::sleep(Duration::from_secs(2));
    assert_eq!(copies(&job), 3);

    job.kill_node(&away);
    job.next("node_lost");
    disks.iter().for_each(Disk::fill);
    job.start_node(&away);
    job.wait_until("the surplus to go", |job| {
        nodes(job).iter().map(|node| files_of(job, node, "piece").len()).sum::<usize>() == 4
            && copies(job) == 2
    });
    job.cutline("verify").exits_with(0);
    disks.iter().for_each(Disk::free);
    job.kill_node(&job.node_of(0));
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

/// A job whose stores, ledger, journal and logs are all on one disk, which is full.
fn on_a_full_folder() -> (Disk, Job, Option<u64>) {
    let sandbox = Sandbox::default();
    let disk = Disk::at(sandbox.make_folder("state"));
    let mut job = ballast(2).interval("off").start_in(sandbox);
    job.prints("step 10:");
    let saved = job.snapshot_now().snapshot();
    disk.fill();
    (disk, job, saved)
}

#[test]
fn a_job_whose_whole_folder_is_full_still_runs_to_its_end() {
    if !in_namespaces() {
        return;
    }
    let (disk, mut job, _) = on_a_full_folder();
    let mut user_request = job.sandbox.cutline();
    let mut user_request =
        job.sandbox.spawn(user_request.args(["snapshot", "--dir", "../state"]).stderr(Stdio::null()));
    job.wait_until("three aborts", |job| {
        disk.fill();
        job.all("snapshot_aborted").len() >= 3
    });
    assert!(is_warned(&job, "is full"));
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
    assert!(!user_request.wait().unwrap().success());
}

#[test]
fn a_folder_that_is_full_for_longer_than_any_timeout_ends_nothing_and_commits_resume() {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let disk = Disk::at(sandbox.make_folder("state"));
    let mut job = ballast(2).start_in(sandbox);
    job.fresh_commit();
    disk.fill();
    let filled = Instant::now();
    while filled.elapsed() < Duration::from_secs(25) {
        disk.fill();
        assert!(!job.has_ended());
        thread::sleep(Duration::from_millis(100));
    }
    let printed = job.stdout().len();
    job.wait_until("the job to go on", |job| job.stdout().len() > printed);
    assert!(is_warned(&job, "full") || is_warned(&job, "No space left"));
    disk.free();
    job.fresh_commit();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
}

#[test]
fn a_restore_in_a_full_folder_does_not_end_the_run() {
    if !in_namespaces() {
        return;
    }
    let (disk, mut job, saved) = on_a_full_folder();
    job.kill_rank(1);
    assert_eq!(job.next("restore_finished").snapshot(), saved);

    disk.use_up_names();
    job.kill_rank(1);
    job.wait_until("a warning", |job| is_warned(job, "the restore waits for room"));
    disk.free();
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.snapshot_now();
    job.ends_as_a_plain_run();
}

#[test]
fn a_ledger_that_cannot_be_written_is_complained_of() {
    let mut job = ballast(2).start();
    job.fresh_commit();
    let head = job.sandbox.path("state/ledger/head");
    fs::set_permissions(&head, Permissions::from_mode(0o500)).unwrap();
    job.wait_until("a warning", |job| is_warned(job, "the ledger has taken no write"));
    fs::set_permissions(&head, Permissions::from_mode(0o700)).unwrap();
    job.fresh_commit();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
}

/// While this lives, some system call takes a long time.
pub(crate) struct Slowness(Child);

impl Slowness {
    /// The first write of each thread to a pack takes this node `seconds`.
    pub(crate) fn afflict(job: &Job, node: &str, seconds: u32) -> Slowness {
        let pid = job.all("node_up").iter().rfind(|up| up.node() == node).unwrap().number("pid").to_string();
        let injection = format!("inject=fallocate:delay_enter={seconds}s:when=1");
        Slowness::trace(&pid, &["-f", "-e", "trace=fallocate", "-e", &injection])
    }

    /// A rank's checkpointer stops between two rounds, and its program runs on.
    pub(crate) fn stop_checkpointer(job: &Job, rank: usize) -> Slowness {
        let threads = fs::read_dir(format!("/proc/{}/task", job.pid_of(rank).as_raw_pid())).unwrap();
        let is_checkpointer =
            |thread: &fs::DirEntry| fs::read(thread.path().join("comm")).unwrap() == b"cutline-keeper\n";
        let checkpointer =
            threads.flatten().find(is_checkpointer).unwrap().file_name().into_string().unwrap();
        Slowness::trace(&checkpointer, &["-e", "trace=ppoll", "-e", "inject=ppoll:delay_exit=1000s"])
    }

    fn trace(thread: &str, options: &[&str]) -> Slowness {
        let strace = Command::new("strace").args(["-p", thread]).args(options).stderr(Stdio::null()).spawn();
        let slowness = Slowness(strace.expect("strace is installed"));
        let status = || fs::read_to_string(format!("/proc/{thread}/status")).unwrap();
        patiently("strace to attach", || (!status().contains("TracerPid:\t0")).then_some(()));
        slowness
    }
}

impl Drop for Slowness {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_disk_that_stalls_for_longer_than_any_timeout_only_delays_the_snapshot() {
    let mut job = ballast(2).spares(0).interval("1s").start();
    job.fresh_commit();
    let slowness = Slowness::afflict(&job, &job.node_of(1), 12);
    job.fresh_commit();
    drop(slowness);
    assert!(is_warned(&job, "older than twice the interval"));
    assert_eq!([job.all("snapshot_aborted"), job.all("node_lost"), job.all("restore_started")].concat(), []);
    job.ends_as_a_plain_run();
}

#[test]
fn copies_leave_a_peer_whose_disk_has_stopped() {
    let (mut job, _) = saved_once(ballast(1).spares(2));
    let slow = holders(&job)[0][1].clone();
    let slowness = Slowness::afflict(&job, &slow, 1000);
    job.snapshot_now();
    assert!(!holders(&job)[0].contains(&slow) && is_warned(&job, &format!("{slow} is slow")));
    drop(slowness);
    job.ends_as_a_plain_run();
}

#[test]
fn a_node_that_loses_its_journal_is_restored_and_needs_no_room_for_the_next() {
    if !in_namespaces() {
        return;
    }
    let (mut job, saved) = saved_once(ballast(2).options("--local scratch"));
    job.skip_to_now();
    let disk = Disk::under(&job, &job.node_of(1));
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    disk.fill();
    job.snapshot_now();
    job.ends_as_a_plain_run();
}

#[test]
fn a_clusters_ledger_outlasts_full_disks_on_all_of_its_members() {
    if !in_namespaces() {
        return;
    }
    let mut cluster = Cluster::new(&Workload::new(3, program("cluster/chatter")), 3, 0);
    let disks = [0, 1, 2].map(|machine| Disk::at(cluster.sandbox.make_folder(cluster.disk(machine))));
    // Once it is freed, each has room for the ledger, the stored runtime, and all pieces of two snapshots. With less, see B3603.
    for disk in &disks {
        rustix::mount::mount_remount(&disk.0, rustix::mount::MountFlags::empty(), "size=352m").unwrap();
    }
    cluster = cluster.running();
    disks.iter().for_each(Disk::fill);
    (0..6).for_each(|_| _ = cluster.next("snapshot_aborted"));
    disks.iter().for_each(Disk::free);
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
    assert_eq!(cluster.all("restore_started"), []);
}

#[test]
fn a_resume_on_a_disk_without_a_free_inode_names_its_dir() {
    if !in_namespaces() {
        return;
    }
    let workload = Workload::new(2, program("ring"));
    let sandbox = workload.sandbox();
    let disk = Disk::at(sandbox.make_folder("state"));
    let plan = workload.protected().interval("off");
    let mut job = plan.clone().start_in(sandbox);
    job.prints("step 10:");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    fs::create_dir(disk.0.join("hog")).and_then(|()| fs::remove_dir_all(disk.0.join("logs"))).unwrap();
    job.sandbox.make_folder("state/logs");
    disk.use_up_names();
    job.run_instead(&plan.clone().options("--wait 1s"));
    job.wait().exits_with(69).says(&format!("cannot write in {}", disk.0.display()));
    let notices = |job: &Job| job.stderr().matches("waiting for room").count();
    job.run_instead(&plan);
    job.wait_until("its notice", |job| notices(job) == 2);
    disk.free();
    job.wait_until("the resume", |job| !job.all("restore_finished").is_empty());
    job.finish().exits_with(0);
}
