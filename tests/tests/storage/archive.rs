//! An archive that is full, or was left half written, still holds its last whole snapshot.

use crate::disks::Disk;
use crate::*;

const BEHIND: &str = "the archive is not being brought up to date";

/// It writes files too, whose undo records lie in the archive.
fn ring() -> Workload {
    Workload::new(4, program("ring"))
}

fn archived(workload: Workload) -> Plan {
    workload.protected().interval("off").options("--archive ../archive")
}

fn archive_now(job: &mut Job) -> Option<u64> {
    let snapshot = job.snapshot_now().snapshot();
    job.next_where("snapshot_archived", |event| event.snapshot() == snapshot);
    patiently("its note", || (verify_archive(job).json()["snapshot"].as_u64() == snapshot).then_some(()));
    snapshot
}

fn verify_archive(job: &Job) -> Outcome {
    job.sandbox.run(job.sandbox.cutline().args(["verify", "--json", "--dir", "../archive"]))
}

/// A job whose archive fills up after it has taken the snapshot that is returned.
fn with_a_full_archive() -> (Job, Disk, Option<u64>) {
    let sandbox = ring().sandbox();
    let disk = Disk::at(sandbox.make_folder("archive"));
    let mut job = archived(ring()).start_in(sandbox);
    job.prints("step 10:");
    let old = archive_now(&mut job);
    disk.fill();
    (job, disk, old)
}

#[test]
fn a_full_archive_holds_up_no_commit_and_catches_up_when_there_is_room() {
    if !in_namespaces() {
        return;
    }
    let (mut job, disk, old) = with_a_full_archive();
    job.snapshot_now();
    job.wait_until("a warning", |job| is_warned(job, BEHIND));
    let new = job.snapshot_now().snapshot();
    assert_eq!(verify_archive(&job).exits_with(0).json()["snapshot"].as_u64(), old);

    disk.free();
    let suspended = job.cutline("suspend --json").json()["snapshot"].as_u64();
    job.wait().exits_with(75);
    job.next_allocation(&archived(ring()));
    assert_eq!(job.next("restore_finished").snapshot(), suspended);
    assert!(suspended > new);
    job.ends_as_a_plain_run();
}

#[test]
fn an_archive_without_room_for_its_history_gives_that_up_for_the_newest_commit() {
    if !in_namespaces() {
        return;
    }
    let workload = || Workload::new(4, program("storage/ballast"));
    let sandbox = workload().sandbox();
    let disk = Disk::at(sandbox.make_folder("archive"));
    let mut job = archived(workload()).options("--archive-keep 10").start_in(sandbox);
    // What is written once stays in use, so only the snapshots after the first have room to give.
    job.prints("step 10:");
    (0..8).for_each(|_| _ = archive_now(&mut job));
    // Room for notes, and for less than a snapshot.
    job.sandbox.write("archive/room", vec![1; 1 << 20]);
    disk.fill();
    std::fs::remove_file(job.sandbox.path("archive/room")).unwrap();

    let suspended = job.cutline("suspend --json").exits_with(0).json()["snapshot"].as_u64();
    job.wait().exits_with(75).says("gives up older snapshots");
    assert_eq!(verify_archive(&job).exits_with(0).json()["snapshot"].as_u64(), suspended);
}

#[test]
fn a_suspension_that_a_full_archive_misses_says_so_and_the_older_snapshot_still_gives_the_right_end() {
    if !in_namespaces() {
        return;
    }
    let (mut job, disk, old) = with_a_full_archive();
    let suspension = job.cutline("suspend");
    job.wait().exits_with(75).says(BEHIND);
    suspension.exits_with(1).says("could not be archived");
    let highest = job.all("snapshot_started").last().unwrap().snapshot();

    disk.free();
    job.next_allocation(&archived(ring()));
    job.wait().exits_with(65).says("--from archive");
    job.next_allocation(&archived(ring()).options("--from archive"));
    assert_eq!(job.next("restore_finished").snapshot(), old);
    assert!(job.snapshot_now().snapshot() > highest, "snapshot numbers only grow");
    job.ends_as_a_plain_run();
}

#[test]
fn a_job_that_is_killed_in_the_middle_of_a_copy_resumes_from_the_one_before_and_clears_the_remains() {
    let plan = archived(Workload::new(2, program("storage/ballast")));
    let mut job = plan.start();
    job.prints("step 10:");
    let (shelf, courier) = (job.sandbox.path("archive/block-0"), job.node_of(0));
    let files = |extension| Vec::from_iter(tree(&shelf).into_iter().filter(|it| it.extension() == extension));
    let (packs, indexes) = (|| files(Some("pack".as_ref())), || files(Some("piece".as_ref())));
    // Tries until it has caught the courier between a piece's first byte and its index.
    let (whole, remains) = loop {
        let whole = archive_now(&mut job);
        let (old_packs, old_indexes) = (packs(), indexes());
        let mut snapshot = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
        let begun = patiently("a new pack", || packs().into_iter().find(|pack| !old_packs.contains(pack)));
        job.freeze_node(&courier);
        let is_caught = indexes().iter().all(|index| old_indexes.contains(index));
        if is_caught {
            job.kill_everything();
        } else {
            job.thaw_node(&courier);
        }
        snapshot.wait().unwrap();
        if is_caught {
            break (whole, begun);
        }
    };
    assert_eq!(verify_archive(&job).exits_with(0).json()["snapshot"].as_u64(), whole);

    job.next_allocation(&plan.options("--from archive"));
    assert_eq!(job.next("restore_finished").snapshot(), whole);
    archive_now(&mut job);
    assert!(!remains.exists(), "{remains:?} is left over");
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn a_suspension_that_waits_for_the_archive_says_so_on_a_terminal_and_in_a_log() {
    let mut job = archived(ring()).start();
    job.prints("step 10:");
    archive_now(&mut job);
    let lock = job.sandbox.lock_stores("archive/block-0");
    let suspend = format!("{} suspend --dir ../state", job.sandbox.cutline().get_program().display());
    let both = format!("{suspend} 2>../log & script -qc '{suspend}' /dev/null >../terminal; wait");
    let mut both = job.sandbox.spawn(job.sandbox.command("sh").args(["-c", &both]).env("SHELL", "/bin/sh"));
    let told = |file| {
        patiently("progress", || Some(job.sandbox.read(file)).filter(|it| it.contains("archiving snapshot")))
    };
    let (log, terminal) = (told("log"), told("terminal"));
    assert!(log.ends_with(" s so far)\n") && !log.contains(['\r', '\x1b']), "{log:?}");
    assert!(terminal.contains(" s so far)\x1b[K\r") && !terminal.contains('\n'), "{terminal:?}");
    drop(lock);
    assert!(both.wait().unwrap().success());
    job.wait().exits_with(75);
}

#[test]
fn a_full_archive_holds_up_no_write_to_the_jobs_own_files() {
    if !in_namespaces() {
        return;
    }
    let appender = Workload::new(4, program("files/rename")).arg("200");
    let sandbox = appender.sandbox();
    let disk = Disk::at(sandbox.make_folder("archive"));
    let mut job = archived(appender).start_in(sandbox);
    job.prints("step 10 ");
    disk.fill();
    job.snapshot_now();
    job.ends_as_a_plain_run();
}

#[test]
fn an_archive_that_is_full_at_the_end_still_learns_of_it() {
    if !in_namespaces() {
        return;
    }
    let sandbox = ring().sandbox();
    let disk = Disk::at(sandbox.make_folder("archive"));
    let mut job = archived(ring()).start_in(sandbox);
    job.prints("step 10:");
    disk.fill();
    job.ends_as_a_plain_run();
    disk.free();
    job.next_allocation(&archived(ring()).options("--once"));
    job.wait().exits_with(0).says("already finished");
}

#[test]
fn a_full_archive_holds_up_no_restore_of_a_job_that_has_once_gone_back() {
    if !in_namespaces() {
        return;
    }
    let sandbox = ring().sandbox();
    let disk = Disk::at(sandbox.make_folder("archive"));
    let plan = || archived(ring()).options("--keep 2");
    let mut job = plan().start_in(sandbox);
    job.prints("step 10:");
    let older = archive_now(&mut job).unwrap();
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_instead(&plan().options(&format!("--from {older}")));
    job.next("restore_finished");
    archive_now(&mut job);
    disk.fill();
    job.snapshot_now();
    job.wait_until("a warning", |job| is_warned(job, "cannot write in"));
    job.kill_rank(0);
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

fn purge(job: &Job, words: &str) {
    job.sandbox
        .run(job.sandbox.command("find").args(words.split(' ')).args(["-type", "f", "-delete"]))
        .exits_with(0);
}

#[test]
fn what_is_purged_from_an_archive_is_written_again_and_verify_agrees_with_a_resume() {
    let mut job = archived(ring()).start();
    job.prints("step 10:");
    archive_now(&mut job);
    let purge_runtime = |job: &Job| purge(job, "../archive/cutline-runtime -name libcutline.so");
    purge_runtime(&job);
    verify_archive(&job).exits_with(1);
    let suspended = job.cutline("suspend --json").exits_with(0).json()["snapshot"].as_u64();
    job.wait().exits_with(75);
    verify_archive(&job).exits_with(0);

    purge(&job, "../archive/block-1 -name *.pack");
    job.run_again();
    assert_eq!(job.next("snapshot_archived").snapshot(), suspended);
    verify_archive(&job).exits_with(0);
    assert_eq!(job.cutline("status --json").json()["older"], serde_json::json!([]));
    job.wait_until("the restore", |job| !job.all("restore_finished").is_empty());
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75).says("gone from the archive");

    purge(&job, "../state/nodes -name *.pack");
    job.cutline("verify").exits_with(1);
    let journal = job.sandbox.run(job.sandbox.command("sh").args(["-c", "ls -d .cutline-*/"])).stdout;
    purge(&job, journal.trim());
    job.cutline("verify").exits_with(65);
    verify_archive(&job).exits_with(65);
}

#[test]
fn a_machine_that_does_not_see_the_archive_writes_no_piece_to_its_own_disk() {
    let mut cluster = Cluster::new(&ring(), 3, 1).options("--interval off --archive ../archive");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |it| it.all("rank_started").len() == 4);
    let mut cluster = cluster.without("--archive ../archive").options("--archive ../own-disk");
    cluster.start(3);
    cluster.wait_until("the spare", |it| it.all("node_up").iter().any(|up| it.machine_in(up) == 3));
    let drain = format!("drain {}", cluster.name_of(cluster.worker()));
    cluster.cutline(cluster.coordinator(), &drain).exits_with(0);
    cluster.cutline(cluster.coordinator(), "suspend").exits_with(0);
    cluster.all_exit_with(75);
    assert!(
        !tree(&cluster.sandbox.path("own-disk")).iter().any(|it| it.extension() == Some("piece".as_ref()))
    );
    let mut verify = cluster.sandbox.cutline();
    cluster.sandbox.run(verify.args(["verify", "--dir", "../archive"])).exits_with(0);
}

#[test]
fn a_commit_that_an_unwritable_archive_has_not_heard_of_is_not_given_up_unasked() {
    let mut job = archived(ring()).start();
    job.prints("step 10:");
    archive_now(&mut job);
    let allow = |job: &Job, mode| job.sandbox.run(job.sandbox.command("chmod").args([mode, "../archive"]));
    allow(&job, "u-w").exits_with(0);
    job.cutline("suspend").exits_with(1);
    job.wait().exits_with(75);
    allow(&job, "u+w").exits_with(0);
    job.next_allocation(&archived(ring()));
    job.wait().exits_with(65).says("--from archive");
}

/// Each rank appends a line to a file of its own, and waits to be hurried.
fn appender() -> Workload {
    let script = "echo result >>result.$PMI_RANK; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done";
    Workload::new(2, "bash").arg("-c").arg(script)
}

/// Two machines whose working directory counts as their own. They have written their results, and wait.
fn start_on_own_disks(mut cluster: Cluster) -> Cluster {
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the results", |it| results(it) == "result\nresult\n");
    cluster
}

fn results(cluster: &Cluster) -> String {
    cluster.sandbox.read("work/result.0") + &cluster.sandbox.read("work/result.1")
}

fn once_with_an_archive() -> Cluster {
    Cluster::new(&appender(), 2, 0).options("--interval off --once --archive ../archive")
}

fn next_allocation_runs_nothing(cluster: &mut Cluster, exit_code: i32, words: &str) {
    (0..2).for_each(|machine| cluster.wipe(machine));
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(exit_code);
    assert!(cluster.stderr(0).contains(words));
    assert_eq!(results(cluster), "result\nresult\n");
}

#[test]
fn an_archive_without_a_free_block_or_inode_learns_of_the_end_of_a_job_on_own_disks() {
    if !in_namespaces() {
        return;
    }
    let cluster = once_with_an_archive();
    let disk = Disk::at(cluster.sandbox.make_folder("archive"));
    let mut cluster = start_on_own_disks(cluster);
    disk.fill();
    disk.use_up_names();
    cluster.hurry();
    cluster.all_exit_with(0);
    disk.free();
    next_allocation_runs_nothing(&mut cluster, 0, "already finished");
}

#[test]
fn so_does_one_that_was_full_from_the_start() {
    if !in_namespaces() {
        return;
    }
    let cluster = once_with_an_archive();
    let disk = Disk::at(cluster.sandbox.make_folder("archive"));
    disk.fill();
    let mut cluster = start_on_own_disks(cluster);
    cluster.hurry();
    cluster.all_exit_with(0);
    disk.free();
    next_allocation_runs_nothing(&mut cluster, 0, "already finished");
}

#[test]
fn a_job_whose_archive_has_missed_its_end_is_not_run_again_over_its_results() {
    let mut cluster = start_on_own_disks(once_with_an_archive());
    // Of a suspended job, so that nobody has to be outwaited.
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    cluster.sandbox.run(cluster.sandbox.command("cp").args(["-a", "../archive", "../earlier"])).exits_with(0);
    cluster.hurry();
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    let [archive, earlier] = ["archive", "earlier"].map(|name| cluster.sandbox.path(name));
    std::fs::remove_dir_all(&archive).and_then(|()| std::fs::rename(earlier, archive)).unwrap();
    next_allocation_runs_nothing(&mut cluster, 65, "has already ended with 0");
}

#[test]
fn once_is_refused_with_an_archive_that_takes_not_even_a_name() {
    if !in_namespaces() {
        return;
    }
    let sandbox = appender().sandbox();
    let disk = Disk::at(sandbox.make_folder("archive"));
    disk.fill();
    disk.use_up_names();
    archived(appender()).options("--once").start_in(sandbox).finish().exits_with(69).says("make room");
}

#[test]
fn a_command_that_finds_its_job_finished_tells_an_archive_that_has_missed_the_end() {
    let mut job = archived(appender()).options("--once").start();
    job.ranks_start(2);
    archive_now(&mut job);
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let shell = |job: &Job, script| job.sandbox.run(job.sandbox.command("sh").args(["-ec", script]));
    shell(&job, "cp -a ../archive ../earlier").exits_with(0);
    job.run_again();
    job.finish().exits_with(0);
    shell(&job, "rm -r ../archive; mv ../earlier ../archive").exits_with(0);
    job.run_again();
    job.wait().exits_with(0).says("already finished");
    assert_eq!(shell(&job, "find ../archive -name '*.piece'").stdout, "");
}

#[test]
fn prune_does_not_wait_for_an_archive_that_hangs() {
    let sandbox = ring().sandbox();
    let Some(disk) = cutline_tests::Disk::forgetful(sandbox.make_folder("archive")) else { return };
    let mut job = archived(ring()).options("--rank-timeout 3s").start_in(sandbox);
    job.prints("step 10:");
    let frozen = disk.freeze();
    for command in ["snapshot", "snapshot", "prune"] {
        job.cutline(command).exits_with(0);
    }
    drop(frozen);
    job.ends_as_a_plain_run();
}
