//! A job outlives its machines through the archive, and goes back to an older commit only when asked.

use cutline_tests::{Cluster, Job, Plan, Signal, Workload, program};
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

/// The archive lies beside the working folder, so that it is not compared with a plain run's files.
fn archived_ring() -> Plan {
    Workload::new(6, program("ring")).protected().nodes(3).options("--archive ../archive")
}

fn suspend(job: &mut Job) -> u64 {
    let snapshot = job.cutline("suspend --json").exits_with(0).json()["snapshot"].as_u64().unwrap();
    job.wait().exits_with(75);
    snapshot
}

fn files_under(folder: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&folder) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![folder],
    }
}

fn damage(file: &PathBuf) {
    let damaged: Vec<u8> =
        fs::read(file).unwrap().iter().enumerate().map(|(at, byte)| byte ^ u8::from(at % 64 == 50)).collect();
    fs::write(file, damaged).unwrap();
}

#[test]
fn a_job_is_carried_through_allocations_of_different_sizes() {
    let mut job = archived_ring().start();
    for (nodes, excuse) in
        [(2, ""), (1, "runs 4 of the 6 ranks"), (5, "2 more of these machines are spares"), (3, "")]
    {
        job.fresh_commit();
        let suspended = suspend(&mut job);
        job.next_allocation(&archived_ring().nodes(nodes));
        assert_eq!(job.next("restore_finished").snapshot(), Some(suspended));
        assert!(job.stderr().contains(excuse), "{}", job.stderr());
    }
    job.fresh_commit();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();

    job.next_allocation(&archived_ring().options("--once"));
    job.wait().exits_with(0).says("already finished");
}

#[test]
fn an_allocation_that_archived_nothing_is_followed_by_one_of_another_size() {
    let mut job = archived_ring().interval("off").start();
    job.prints("step 20:");
    job.kill_everything();
    job.next_allocation(&archived_ring().nodes(2));
    job.fresh_commit();
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn a_batch_systems_signals_archive_the_job_and_exit_with_75() {
    let mut job = archived_ring().interval("off").start();
    for signal in [Signal::USR1, Signal::TERM] {
        job.next("rank_started");
        job.signal_command(signal);
        let archived = job.next("snapshot_archived").snapshot();
        job.wait().exits_with(75);
        job.next_allocation(&archived_ring().interval("off"));
        assert_eq!(job.next("restore_started").snapshot(), archived);
    }
    job.ends_as_a_plain_run();
}

#[test]
fn an_archive_that_is_behind_is_used_only_when_the_user_says_so() {
    let mut job = archived_ring().interval("off").start();
    job.ranks_start(6);
    job.cutline("snapshot").exits_with(0);
    let archived = job.next("snapshot_archived").snapshot();
    // From here on the archive takes notes, but no pieces.
    let lock = job.sandbox.lock_stores("archive/block-0");
    job.cutline("snapshot").exits_with(0);
    run_out_of_time(&mut job);
    drop(lock);

    job.next_allocation(&archived_ring());
    job.wait().exits_with(65).says("--from archive");
    job.next_allocation(&archived_ring().options("--from archive"));
    assert_eq!(job.next("restore_finished").snapshot(), archived);
    job.ends_as_a_plain_run_bar_repeats();
}

/// Ends the allocation as a time limit would, once the archive has heard of the newest commit.
fn run_out_of_time(job: &mut Job) {
    let is_note = |path: &PathBuf| path.extension().is_none() && path.to_string_lossy().contains("/note-");
    let newest = || files_under(job.sandbox.path("archive")).into_iter().filter(is_note).max();
    let before = newest();
    job.cutline("snapshot").exits_with(0);
    cutline_tests::patiently("a newer note", || (newest() != before).then_some(()));
    job.kill_everything();
}

#[test]
fn a_damaged_or_foreign_archive_is_refused_and_left_as_it_is() {
    let mut job = archived_ring().start();
    job.fresh_commit();
    suspend(&mut job);
    let files = files_under(job.sandbox.path("archive"));
    let largest = files.iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    let note = files.iter().find(|file| file.to_string_lossy().contains("/note-")).unwrap();

    let other_job = Workload::new(4, program("ring")).protected().options("--archive ../archive");
    job.next_allocation(&other_job);
    job.wait().exits_with(2).says("archive of another job");
    job.sandbox.make_folder("state");

    damage(note);
    job.next_allocation(&archived_ring());
    job.wait().exits_with(65).says("checksum does not match");
    let mut verify = job.sandbox.cutline();
    job.sandbox.run(verify.args(["verify", "--dir", "../archive"])).exits_with(65).says("a good copy");
    job.sandbox.make_folder("state");
    damage(note);

    damage(largest);
    job.next_allocation(&archived_ring());
    job.wait().exits_with(65).says("from the archive").says("a good copy of the archive");
    let status = job.cutline("status").stdout;
    assert!(status.contains("is damaged") && !status.contains("resumes it"), "{status}");
    damage(largest);

    job.next_allocation(&archived_ring());
    job.ends_as_a_plain_run();
}

#[test]
fn an_archive_that_cannot_be_written_is_warned_of_and_does_not_hold_the_job_up() {
    let plan = archived_ring();
    let sandbox = Workload::new(6, program("ring")).sandbox();
    sandbox.make_folder("archive");
    sandbox.write("archive/block-1", "in the way");
    let mut job = plan.start_in(sandbox);
    job.wait_until("a warning", |job| job.stderr().contains("the archive is not being brought up to date"));
    job.fresh_commit();
    job.cutline("suspend").exits_with(1).says("could not be archived");
    job.wait().exits_with(75).says("NOT in the archive");
    job.run_again();
    job.ends_as_a_plain_run();
}

#[test]
fn a_lock_that_a_node_never_gives_back_holds_up_neither_archiving_nor_a_resume() {
    let sandbox = Workload::new(6, program("ring")).sandbox();
    ["archive", "archive/block-1"].iter().for_each(|name| _ = sandbox.make_folder(name));
    sandbox.write("archive/block-1/lock", "");
    let lock = fs::File::open(sandbox.path("archive/block-1/lock")).unwrap();
    lock.lock().unwrap();
    let mut job = archived_ring().start_in(sandbox);
    job.next("snapshot_archived");
    let snapshot = suspend(&mut job);
    job.next_allocation(&archived_ring());
    assert_eq!(job.next("restore_finished").snapshot(), Some(snapshot));
    job.ends_as_a_plain_run();
}

#[test]
fn a_snapshot_that_is_yet_to_be_fetched_from_the_archive_is_verified_there() {
    let mut job = archived_ring().start();
    job.fresh_commit();
    suspend(&mut job);
    job.next_allocation(&archived_ring().nodes(2).spares(0).fault("stopped@1,stopped@2"));
    job.wait_until("both nodes to die", |job| job.stderr().contains("every node is gone"));
    job.cutline("verify").exits_with(0);
}

#[test]
fn an_older_commit_is_used_only_when_asked_for_by_number() {
    let plan = Workload::new(4, program("ring")).protected().interval("off").options("--keep 2");
    let mut job = plan.start();
    job.ranks_start(4);
    let [dropped, kept] =
        [(); 2].map(|()| job.cutline("snapshot --json").json()["snapshot"].as_u64().unwrap());
    job.prints("step 40:");
    let newest = suspend(&mut job);
    job.cutline(&format!("verify --snapshot {kept}")).exits_with(0);
    job.cutline(&format!("verify --snapshot {dropped}")).exits_with(2).says("is not kept");
    for index in files_under(job.sandbox.path("state/nodes")).iter().filter(|file| is_index_of(file, newest))
    {
        fs::remove_file(index).unwrap();
    }

    job.run_again();
    job.wait().exits_with(65).says(&format!("--from {kept}"));
    assert!(!job.stderr().contains("--fresh"), "nobody is told to give up what can still be had");
    job.run_instead(&plan.clone().options(&format!("--from {dropped}")));
    job.wait().exits_with(2).says("was not kept");
    job.run_instead(&plan.clone().options(&format!("--from {kept}")));
    assert_eq!(job.next("restore_finished").snapshot(), Some(kept));

    // The flag is still there when the job is next resumed, and must not throw the new work away.
    let later = suspend(&mut job);
    assert!(later > newest, "snapshot numbers only grow");
    job.run_again();
    assert_eq!(job.next("restore_finished").snapshot(), Some(later));
    assert!(job.stderr().contains(&format!("has gone back to snapshot {kept} before")));
    job.cutline("prune").exits_with(0);
    job.cutline(&format!("verify --snapshot {kept}")).exits_with(2);
    job.ends_as_a_plain_run();
}

#[test]
fn a_stopped_job_is_pruned_and_resumes() {
    let plan = Workload::new(4, program("ring")).protected().interval("off").options("--keep 3");
    let mut job = plan.start();
    job.ranks_start(4);
    let older = job.snapshot_now().snapshot().unwrap();
    let newest = suspend(&mut job);
    let is_stored = |job: &Job, snapshot| {
        files_under(job.sandbox.path("state/nodes")).iter().any(|file| is_index_of(file, snapshot))
    };
    assert!(is_stored(&job, older));
    assert_eq!(job.cutline("prune --json").exits_with(0).json()["snapshot"], newest);
    assert!(!is_stored(&job, older));

    job.run_instead(&plan.clone().options(&format!("--from {older}")));
    job.wait().exits_with(2).says("was not kept");
    job.run_instead(&plan);
    assert_eq!(job.next("restore_finished").snapshot(), Some(newest));
    job.ends_as_a_plain_run();
}

fn is_index_of(file: &std::path::Path, snapshot: u64) -> bool {
    file.file_name().unwrap().to_string_lossy().starts_with(&format!("{snapshot}-"))
}

#[test]
fn a_second_run_on_the_same_archive_is_refused_while_the_first_lives() {
    let mut job = archived_ring().start();
    job.next("snapshot_archived");
    let mut second = job.sandbox.cutline();
    second.args("run --dir ../elsewhere --local-nodes 3 --archive ../archive --from archive".split(' '));
    Workload::new(6, program("ring")).append_to(&mut second, &job.sandbox);
    job.sandbox.run(&mut second).exits_with(65).says("running on other machines");
    job.ends_as_a_plain_run();
}

#[test]
fn a_suspended_job_resumes_on_new_machines_and_one_old_one() {
    let workload = Workload::new(4, program("cluster/chatter"));
    let mut cluster = Cluster::new(&workload, 3, 1).options("--archive ../archive").running();
    cluster.fresh_commit();
    let member = cluster.etcd_members(3)[0];
    cluster.cutline(member, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (0..4).filter(|&machine| machine != member).for_each(|machine| cluster.wipe(machine));
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}

#[test]
fn an_allocation_that_thaws_after_it_was_replaced_changes_nothing() {
    let mut job = archived_ring().start();
    job.next("snapshot_archived");
    let nodes = Vec::from_iter(job.all("node_up").iter().map(|event| event.node()));
    nodes.iter().for_each(|node| job.freeze_node(node));

    let workload = Workload::new(6, program("ring"));
    let mut second = job.sandbox.cutline();
    second.args(
        "run --dir ../elsewhere --events ../events2 --local-nodes 3 --archive ../archive --from archive"
            .split(' '),
    );
    workload.append_to(second.env("TEST_CUES", job.sandbox.path("cues")), &job.sandbox);
    let mut second = job.sandbox.spawn(second.stdout(Stdio::null()));
    job.wait_until("the second to run", |job| job.sandbox.read("events2").contains("restore_finished"));

    nodes.iter().for_each(|node| job.thaw_node(node));
    job.wait().exits_with(65).says("has taken over");
    job.cue("hurry");
    assert!(second.wait().unwrap().success());
    workload.assert_as_plain(&job.sandbox.read("elsewhere/logs/rank-0.out"), &job.sandbox);
}

#[test]
fn a_group_that_has_lost_its_ledgers_disks_is_pointed_to_the_archive() {
    let workload = Workload::new(4, program("cluster/chatter"));
    let mut cluster = Cluster::new(&workload, 3, 1).options("--archive ../archive").running();
    cluster.next("snapshot_archived");
    let members = cluster.etcd_members(3);
    cluster.cut_power();
    members[1..].iter().for_each(|&machine| cluster.wipe(machine));
    (0..4).for_each(|machine| cluster.start(machine));
    cluster
        .wait_until("the advice", |cluster| cluster.stderr(members[0]).contains("resume from the archive"));
    assert!((0..4).all(|machine| !cluster.stderr(machine).contains("--fresh")));

    cluster.cut_power();
    (0..4).for_each(|machine| cluster.wipe(machine));
    let mut cluster = cluster.options("--from archive");
    // The archive may lag behind the newest commit, and may have taken one that it did not live to announce.
    let archived = cluster.all("snapshot_archived").last().unwrap().snapshot();
    let commits = cluster.all("snapshot_committed");
    (0..4).for_each(|machine| cluster.start(machine));
    let restored = cluster.next("restore_finished").snapshot();
    assert!(restored >= archived, "{restored:?} is older than {archived:?}");
    assert!(commits.iter().any(|commit| commit.snapshot() == restored));
    cluster.ends_as_a_plain_run();
}

fn archive_after(job: &mut Job, step: u32) -> Option<u64> {
    job.prints(&format!("step {step}:"));
    let snapshot = job.snapshot_now().snapshot();
    job.next_where("snapshot_archived", |event| event.snapshot() == snapshot);
    snapshot
}

#[test]
fn a_later_allocation_goes_back_to_an_older_snapshot_of_the_archive_with_its_files() {
    let plan = || archived_ring().interval("off").options("--archive-keep last=4");
    let mut job = plan().start();
    let [dropped, wanted] = [10, 30].map(|step| archive_after(&mut job, step).unwrap());
    suspend(&mut job);
    job.next_allocation(&plan().nodes(2));
    job.next("restore_finished");
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.cutline("node start").exits_with(0);
    archive_after(&mut job, 90);
    suspend(&mut job);
    assert!(job.cutline("prune").exits_with(0).stdout.contains("the archive's older ones"));

    job.next_allocation(&plan().options(&format!("--from {dropped}")));
    job.wait().exits_with(2).says(&format!("--from can be one of: {wanted}, "));
    job.next_allocation(&plan().options(&format!("--from {wanted} --output committed")));
    job.wait().exits_with(2).says("has printed as final");
    job.next_allocation(&plan().options(&format!("--from {wanted}")));
    assert_eq!(job.next("restore_finished").snapshot(), Some(wanted));
    job.ends_as_a_plain_run();
}

#[test]
fn a_crash_that_repeats_steps_back_through_the_archives_snapshots() {
    let mut job = archived_ring().interval("off").options("--archive-keep 3 --step-back").start();
    let [oldest, older, newest] = [10, 30, 50].map(|step| archive_after(&mut job, step));
    for restored in [newest, newest, older, older, older, oldest] {
        job.signal_rank(1, Signal::SEGV);
        assert_eq!(job.next("restore_finished").snapshot(), restored);
    }
    job.ends_as_a_plain_run();
}

#[test]
fn history_gives_way_to_a_script_unless_settling_is_held_back() {
    for (options, may_go_back) in [("", false), ("--settle-after 1h", true)] {
        let plan = || archived_ring().interval("off").options(options);
        let mut job = plan().start();
        let old = archive_after(&mut job, 10).unwrap();
        let mut confirm = job.sandbox.cutline();
        confirm.args(["confirm", "--now", "--dir", "../state", "--", "true"]);
        let mut confirm = job.sandbox.spawn(&mut confirm);
        job.next("snapshot_archived");
        if !may_go_back {
            assert!(confirm.wait().unwrap().success());
        }
        suspend(&mut job);
        assert_eq!(confirm.wait().unwrap().success(), !may_go_back);
        job.next_allocation(&plan().options(&format!("--from {old}")));
        if may_go_back {
            job.ends_as_a_plain_run();
        } else {
            job.wait().exits_with(65).says("has vouched for later work");
        }
    }
}
