//! After a job has ended with 0, the same command runs it again, and another command may use its directory.

use cutline_tests::*;

/// Each rank notes the segment that its own machine is in. Rank 0 prints the namelist.
const MODEL: &str = r#"echo $SEGMENT >>segments.$PMI_RANK
until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done
[ $PMI_RANK != 0 ] || cat input.nml"#;
/// Runs the machine's command three times, back to back.
const LOOP: &str = r#"set -e; export SEGMENT=1; "$0" "$@"; SEGMENT=2; "$0" "$@"; SEGMENT=3"#;

fn model() -> Workload {
    Workload::new(2, "bash").arg("-c").arg(MODEL).input("input.nml", "dt=1\n")
}

fn find(sandbox: &Sandbox, arguments: &str) -> String {
    sandbox.run(sandbox.command("find").args(arguments.split_whitespace())).stdout
}

#[track_caller]
fn assert_no_images(sandbox: &Sandbox) {
    assert_eq!(find(sandbox, ".. -name *.pack -o -name *.piece -o -name *.wal -not -path */machine9/*"), "");
}

fn runs_every_segment(mut job: Job, plan: &Plan, start_next: fn(&mut Job, &Plan)) -> Job {
    job.fresh_commit();
    job.finish().exits_with(0);
    assert_no_images(&job.sandbox);
    for dt in [2, 3] {
        job.sandbox.write("work/input.nml", format!("dt={dt}\n"));
        start_next(&mut job, plan);
        job.wait().exits_with(0);
    }
    start_next(&mut job, &plan.clone().options("--once"));
    assert_eq!(job.wait().exits_with(0).says("already finished").stdout, "dt=1\ndt=2\ndt=3\n");

    let other = Workload::new(2, "bash").arg("-c").arg("[ $PMI_RANK = 1 ] || echo plotted").protected();
    start_next(&mut job, &other.with_options_of(plan));
    assert!(job.wait().exits_with(0).stdout.ends_with("dt=3\nplotted\n"));
    job
}

#[test]
fn a_loop_that_edits_a_namelist_runs_every_segment() {
    let plan = model().protected();
    let job = runs_every_segment(plan.start(), &plan, Job::run_instead);
    job.cutline("status --exit-code").exits_with(0);
    assert_eq!(job.sandbox.read("state/logs/rank-0.out"), "plotted\n");
}

#[test]
fn so_does_one_that_has_only_its_archive_left() {
    let plan = model().protected().options("--archive ../archive");
    runs_every_segment(plan.start(), &plan, Job::next_allocation);
}

#[test]
fn so_does_one_on_hosts_that_are_reached_by_ssh() {
    let (sandbox, plan) = (model().sandbox(), model().protected().by_ssh().options("--archive ../archive"));
    Sshd::start(&sandbox, 3);
    runs_every_segment(plan.start_in(sandbox), &plan, Job::run_instead);
}

#[test]
fn a_second_run_is_resumed_from_the_archive_that_the_first_has_used() {
    let plan = model().protected().options("--archive ../archive");
    let mut job = plan.start();
    job.next("snapshot_archived");
    job.finish().exits_with(0);
    std::fs::remove_file(job.sandbox.path("cues/hurry")).unwrap();
    job.next_allocation(&plan);
    job.fresh_commit();
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.next_allocation(&plan);
    assert!(job.next("restore_finished").snapshot().is_some());
    assert_eq!(job.finish().exits_with(0).stdout, "dt=1\n".repeat(2));
    assert_eq!(job.sandbox.read("work/segments.0").lines().count(), 2);
}

#[test]
fn a_command_that_is_killed_at_the_very_end_returns_the_code_before_it_runs_the_job_again() {
    let plan = model().protected();
    let mut job = plan.start();
    job.fresh_commit();
    job.signal_command(Signal::STOP);
    // The printer is stopped too, so there must be nothing to print.
    job.sandbox.write("work/input.nml", "");
    job.cue("hurry");
    patiently("the end", || (job.cutline("status --exit-code").code == 0).then_some(()));
    job.kill_everything();
    for runs in [1, 2] {
        job.run_again();
        job.wait().exits_with(0);
        assert_eq!(job.sandbox.read("work/segments.0").lines().count(), runs);
        assert_no_images(&job.sandbox);
    }
}

#[test]
fn a_power_cut_after_the_end_brings_back_neither_the_images_nor_the_job() {
    let sandbox = model().sandbox();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("state")) else { return };
    let mut job = model().protected().start_in(sandbox);
    job.fresh_commit();
    job.finish().exits_with(0);
    disk.lose_power();
    assert_no_images(&job.sandbox);
    job.run_again();
    assert_eq!(job.wait().exits_with(0).stdout, "dt=1\n".repeat(2));
    drop(disk);
}

#[test]
fn a_job_that_failed_before_any_commit_gives_way_to_another_command() {
    let command = |script| Workload::new(2, "bash").arg("-c").arg(script).protected().interval("off");
    let mut job = command("exit 3").start();
    job.wait().exits_with(3);
    job.run_instead(&command("exit 0"));
    job.wait().exits_with(0);
}

/// It stops at once, as a model does that cannot read its namelist.
fn model_with_a_typo() -> Workload {
    let script = "[ $PMI_RANK = 0 ] || exit 0; echo started; echo started >>runs; grep dt= input.nml";
    Workload::new(2, "bash").arg("-c").arg(script).input("input.nml", "td=1\n")
}

fn runs_once_the_typo_is_mended(sandbox: Sandbox, plan: Plan, start_next: fn(&mut Job, &Plan)) {
    let plan = plan.interval("off");
    let mut job = plan.start_in(sandbox);
    job.wait().exits_with(1);
    start_next(&mut job, &plan);
    job.wait().exits_with(1);
    job.sandbox.write("work/input.nml", "dt=1\n");
    start_next(&mut job, &plan.clone().options("--once"));
    job.wait().exits_with(1).says("nothing was run");
    start_next(&mut job, &plan);
    assert_eq!(job.wait().exits_with(0).stdout, "started\nstarted\nstarted\ndt=1\n");
    assert_eq!(job.sandbox.read("work/runs"), "started\n".repeat(3));
    assert_eq!(find(&job.sandbox, ". -name .cutline-*"), "");
}

#[test]
fn a_job_that_failed_before_any_commit_is_run_again() {
    let model = model_with_a_typo();
    runs_once_the_typo_is_mended(model.sandbox(), model.protected(), Job::run_instead);
}

#[test]
fn a_failed_job_is_run_again_from_its_archive_alone() {
    let (model, options) = (model_with_a_typo(), "--archive ../archive");
    runs_once_the_typo_is_mended(model.sandbox(), model.protected().options(options), Job::next_allocation);
}

#[test]
fn a_failed_job_is_run_again_by_ssh() {
    let (sandbox, plan) = (model_with_a_typo().sandbox(), model_with_a_typo().protected().by_ssh());
    Sshd::start(&sandbox, 3);
    runs_once_the_typo_is_mended(sandbox, plan, Job::run_instead);
}

fn all_run(cluster: &mut Cluster, machines: usize, code: i32) {
    (0..machines).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(code);
}

fn cluster_runs_once_the_typo_is_mended(cluster: Cluster) {
    let mut cluster = cluster.options("--interval off");
    (0..2).for_each(|_| all_run(&mut cluster, 2, 1));
    cluster.sandbox.write("work/input.nml", "dt=1\n");
    let mut cluster = cluster.options("--once");
    all_run(&mut cluster, 2, 1);
    let mut cluster = cluster.without("--once");
    all_run(&mut cluster, 2, 0);
    assert_eq!(cluster.sandbox.read("stdout"), "started\nstarted\nstarted\ndt=1\n");
}

#[test]
fn a_failed_job_is_run_again_on_a_cluster() {
    cluster_runs_once_the_typo_is_mended(
        Cluster::new(&model_with_a_typo(), 2, 0).options("--archive ../archive"),
    );
}

#[test]
fn a_failed_job_is_run_again_on_a_sites_etcd() {
    let cluster = Cluster::new(&model_with_a_typo(), 2, 0);
    let site = Site::start(&cluster);
    cluster_runs_once_the_typo_is_mended(cluster.options(&format!("--etcd {}", site.url)));
    site.stop();
}

#[test]
fn a_machine_that_missed_a_failure_does_not_run_the_job_again_but_joins_those_that_do() {
    let model = Workload::new(2, "bash").arg("-c").arg(MODEL);
    let mut cluster = Cluster::new(&model, 2, 1).options("--interval off");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the start", |it| it.all("node_up").len() == 3 && it.all("rank_started").len() == 2);
    cluster.etcd_members(3);
    let spare = (0..3).find(|&it| it != cluster.machine_of(0) && it != cluster.machine_of(1)).unwrap();
    cluster.kill(spare);
    cluster.next("node_lost");
    cluster.hurry();
    cluster.all_exit_with(1);
    let runs = cluster.sandbox.read("work/segments.0").lines().count();
    cluster.sandbox.write("work/input.nml", "dt=1\n");
    cluster.start(spare);
    cluster.all_exit_with(1);
    [spare, (spare + 1) % 3].iter().for_each(|&machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/segments.0").lines().count(), runs + 1);
}

#[test]
fn a_job_that_failed_after_a_commit_keeps_it_and_says_that_nothing_was_run() {
    let plan = model().protected();
    let mut job = plan.start();
    job.fresh_commit();
    std::fs::remove_file(job.sandbox.path("work/input.nml")).unwrap();
    job.finish().exits_with(1);
    job.sandbox.write("work/input.nml", "dt=1\n");
    job.run_again();
    job.wait().exits_with(1).says("nothing was run").says("--fresh discards").says("--retry resumes");
    // B989: nothing tells the user's file from a script's answer to the failed work.
    job.run_instead(&plan.clone().options("--retry"));
    job.wait().exits_with(65).says("work/input.nml has come").says("--exclude");
    job.run_instead(&plan.options("--retry --exclude input.nml"));
    assert_eq!(job.wait().exits_with(0).stdout, "dt=1\n");
    assert_eq!(job.sandbox.read("work/segments.0").lines().count(), 1);
}

#[test]
fn a_refused_job_starts_from_the_beginning_with_new_input_or_a_mended_program() {
    let script = "#!/bin/bash\nread how; echo started; echo started >>runs; $how || true\n";
    let sandbox = Sandbox::default();
    sandbox.write("work/run.sh", script);
    sandbox.run(sandbox.command("chmod").args(["+x", "run.sh"]));
    sandbox.write("stdin", "unshare -U true\n");
    let mut job = Workload::new(1, "./run.sh").protected().interval("off").start_in(sandbox);
    job.wait().exits_with(2);
    job.sandbox.write("stdin", "echo mended\n");
    job.run_again();
    assert!(job.wait().exits_with(0).stdout.ends_with("started\nstarted\nmended\n"));
    assert_eq!(job.sandbox.read("work/runs"), "started\n", "what cutline had cut short was rolled back");

    job.sandbox.write("stdin", "unshare -U true\n");
    job.run_again();
    job.wait().exits_with(2);
    job.sandbox.write("work/run.sh", script.replace("$how", "echo rebuilt"));
    job.run_again();
    assert!(job.wait().exits_with(0).stdout.ends_with("started\nrebuilt\n"));
}

#[test]
fn fresh_on_a_cluster_discards_an_unfinished_archive_but_not_that_of_a_job_that_it_joins() {
    let mut cluster = Cluster::new(&model(), 2, 0).options("--archive ../archive").running();
    cluster.next("snapshot_archived");
    cluster.cut_power();
    let jobs =
        |cluster: &Cluster| find(&cluster.sandbox, "../archive/block-0 -mindepth 1 -maxdepth 1 -type d");
    let old = jobs(&cluster);
    cluster.sandbox.write("work/input.nml", "dt=2\n");
    let mut cluster = cluster.options("--fresh");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.next("snapshot_archived");
    patiently("the old snapshots to go", || (!jobs(&cluster).contains(&old)).then_some(()));
    assert_eq!(cluster.sandbox.read("work/segments.0").lines().count(), 2);

    cluster.start(2);
    cluster.next("node_up");
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    (0..3).for_each(|machine| cluster.wipe(machine));
    let mut cluster = cluster.without("--fresh");
    cluster.hurry();
    all_run(&mut cluster, 2, 0);
    assert_eq!(cluster.sandbox.read("work/segments.0").lines().count(), 2);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=2\n");
    assert_no_images(&cluster.sandbox);
    assert_eq!(find(&cluster.sandbox, ". -name .cutline-*"), "");
}

#[test]
fn fresh_does_not_take_the_archive_from_a_job_that_runs_on_other_machines() {
    let mut cluster = Cluster::new(&model(), 2, 0).options("--archive ../archive").running();
    cluster.next("snapshot_archived");
    let archive = cluster.sandbox.path("archive");
    let mut other = Cluster::new(&model(), 2, 0).options(&format!("--fresh --archive {}", archive.display()));
    all_run(&mut other, 2, 65);
    assert!(other.stderr(0).contains("running on other machines"));
    cluster.hurry();
    cluster.all_exit_with(0);
}

/// Each rank adds a year to its restart file and prints how many it has. Rank 0 ends on the spare, which is returned.
fn first_year_with_a_loss() -> Option<(Cluster, usize)> {
    let script = "echo year >>restart.$PMI_RANK; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; wc -l <restart.$PMI_RANK";
    (as_root() && mounts::go_private()).then_some(())?;
    let (mut cluster, _) = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(script), 2, 1).on_own_disks();
    cluster.etcd_members(3);
    let lost = cluster.machine_of(0);
    cluster.kill(lost);
    cluster.is_restored();
    cluster.start(lost);
    cluster.next("node_up");
    let spare = cluster.machine_of(0);
    cluster.hurry();
    cluster.all_exit_with(0);
    Some((cluster, spare))
}

#[test]
fn the_next_segment_starts_on_the_disks_where_the_last_one_ended() {
    let Some((mut cluster, _)) = first_year_with_a_loss() else { return };
    all_run(&mut cluster, 3, 0);
    assert_eq!(cluster.sandbox.read("stdout"), "1\n1\n2\n2\n");
}

/// B790. The disks fill after the ranks' last write. What root takes beyond a user's share, the journal does not give back.
fn first_year_that_ends_on_full_disks(is_filled_by_root: bool) -> Option<(Cluster, [Disk; 2])> {
    let script = "echo year >>restart.$PMI_RANK; wc -l <restart.$PMI_RANK; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done";
    (as_root() && mounts::go_private()).then_some(())?;
    let cluster =
        Cluster::new(&Workload::new(2, "bash").arg("-c").arg(script), 2, 0).options("--interval off");
    let views = cluster.sandbox.make_folder("views");
    let disk = |machine| Disk::forgetful(cluster.sandbox.make_folder(format!("views/{machine}")));
    let disks = [disk(0)?, disk(1)?];
    for disk in &disks {
        // The note then has no room in the inode, as when a job has many blocks.
        rustix::fs::setxattr(&disk.folder, "user.padding", &[0; 20], rustix::fs::XattrFlags::empty())
            .unwrap();
    }
    let mut cluster = cluster.with_views(views);
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the first year", |it| it.sandbox.read("stdout") == "1\n1\n");
    let fill = "sync -f .; for size in 1G 1G 64M 1M 4K 4K; do until ! fallocate -l $size -o $(stat -c %s filler || echo 0) filler; do :; done; sync -f .; done";
    for disk in &disks {
        let mut shell =
            if is_filled_by_root { std::process::Command::new("sh") } else { cluster.sandbox.command("sh") };
        assert!(shell.args(["-c", fill]).current_dir(&disk.folder).output().unwrap().status.success());
    }
    cluster.hurry();
    Some((cluster, disks))
}

#[test]
fn a_segment_that_ends_on_full_disks_still_tells_the_next_where_its_files_are() {
    let Some((mut cluster, disks)) = first_year_that_ends_on_full_disks(false) else { return };
    cluster.all_exit_with(0);
    for (machine, disk) in disks.iter().enumerate() {
        rustix::fs::getxattr(&disk.folder, "user.cutline.last-run", &mut [0; 999][..]).unwrap();
        std::fs::remove_file(disk.folder.join("filler")).unwrap();
        cluster.wipe(machine);
    }
    all_run(&mut cluster, 2, 0);
    assert_eq!(cluster.sandbox.read("stdout"), "1\n1\n2\n2\n");
}

#[test]
fn or_does_not_end_with_0_if_even_the_journal_makes_no_room_for_that() {
    let Some((mut cluster, _disks)) = first_year_that_ends_on_full_disks(true) else { return };
    cluster.all_exit_with(65);
    assert!(cluster.stderr(0).contains("--start-anywhere"));
    assert_eq!(find(&cluster.sandbox, "../views -name .cutline*"), "");
}

fn wait_for_warning(cluster: &mut Cluster, words: &str) {
    cluster.wait_until(words, |it| (0..3).any(|machine| it.stderr(machine).contains(words)));
}

#[test]
fn the_next_segment_waits_for_the_machine_with_its_files_even_if_no_state_directory_is_left() {
    let Some((mut cluster, spare)) = first_year_with_a_loss() else { return };
    (0..3).for_each(|machine| cluster.wipe(machine));
    (0..3).filter(|&it| it != spare).for_each(|machine| cluster.start(machine));
    wait_for_warning(&mut cluster, "would start without them");
    cluster.start(spare);
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("stdout"), "1\n1\n2\n2\n");
}

#[test]
fn a_segment_that_loses_a_machine_before_its_first_commit_goes_on_without_its_files_only_when_told_to() {
    let Some((cluster, spare)) = first_year_with_a_loss() else { return };
    std::fs::remove_file(cluster.sandbox.path("cues/hurry")).unwrap();
    let mut cluster = cluster.options("--interval off --wait 3s");
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.next("rank_started");
    cluster.etcd_members(3);
    cluster.kill(spare);
    cluster.all_exit_with(69);
    wait_for_warning(&mut cluster, "--start-anywhere");

    let mut cluster = cluster.without("--wait 3s").options("--start-anywhere");
    cluster.hurry();
    (0..3).filter(|&it| it != spare).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("stdout").lines().count(), 4);
}

#[test]
fn machines_that_share_a_directory_run_again_without_one_that_had_ranks() {
    let mut cluster = Cluster::new(&model(), 2, 1).running();
    let gone = cluster.machine_of(1);
    cluster.hurry();
    cluster.all_exit_with(0);
    (0..3).filter(|&it| it != gone).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1\n".repeat(2));
}

#[track_caller]
fn all_three_segments_end(cluster: &mut Cluster) {
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(["work/segments.0", "work/segments.1"].map(|it| cluster.sandbox.read(it)), ["1\n2\n3\n"; 2]);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1\n".repeat(3));
    assert_no_images(&cluster.sandbox);
}

#[test]
fn a_loop_on_every_machine_of_a_cluster_runs_every_segment() {
    let cluster = Cluster::new(&model(), 2, 2).options("--archive ../archive");
    all_three_segments_end(&mut cluster.after_shell(LOOP).running());
}

#[test]
fn so_does_one_on_a_sites_etcd() {
    let cluster = Cluster::new(&model(), 2, 1).with_separate_homes();
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).after_shell(LOOP).running();
    all_three_segments_end(&mut cluster);
    site.stop();
}

#[test]
fn a_machine_that_is_frozen_through_the_end_of_one_segment_stays_in_step() {
    let mut cluster = Cluster::new(&model(), 2, 2).with_separate_homes().after_shell(LOOP).running();
    cluster.etcd_members(3);
    let busy = [cluster.machine_of(0), cluster.machine_of(1), cluster.coordinator()];
    let frozen = (0..4).find(|machine| !busy.contains(machine)).unwrap();
    cluster.freeze(frozen);
    cluster.next("node_lost");
    cluster.hurry();
    cluster.next("job_finished");
    std::fs::remove_file(cluster.sandbox.path("cues/hurry")).unwrap();
    cluster.next("rank_started");
    cluster.thaw(frozen);
    let name = cluster.name_of(frozen);
    while cluster.next("node_up").node() != name {}
    all_three_segments_end(&mut cluster);
}

/// The spare is held up after the first segment, until the others have begun the third without it.
fn a_slow_spare_catches_up(mut cluster: Cluster) {
    let script = r#"set -e; export SEGMENT=1; "$0" "$@"
        case "$*" in *machine2*) until grep -q 3 segments.0; do sleep 0.1; done; esac
        SEGMENT=2; code=0; "$0" "$@" || code=$?
        case "$*" in *machine2*) [ $code = 69 ] ;; *) [ $code = 0 ] ;; esac
        SEGMENT=3; case "$*" in *machine2*) ;; *) rm -f $TEST_CUES/hurry; esac"#;
    cluster = cluster.with_separate_homes().after_shell(script).running();
    cluster.hurry();
    cluster.wait_until("the third segment", |cluster| cluster.sandbox.read("work/segments.0").contains('3'));
    cluster.wait_until("the spare", |cluster| cluster.cutline(2, "status").stdout.contains("running"));
    assert!(cluster.stderr(2).contains("the job ended while"));
    all_three_segments_end(&mut cluster);
}

#[test]
fn a_machine_that_misses_a_whole_segment_catches_up() {
    a_slow_spare_catches_up(Cluster::new(&model(), 2, 1));
}

#[test]
fn and_so_it_does_however_long_its_script_has_taken() {
    let script = r#"set -e; export SEGMENT=1; "$0" "$@"
        case "$*" in *machine2*)
            until grep -q 3 segments.0; do sleep 0.1; done; touch -d '-1 hour' ../machine2/ended.json
        esac
        SEGMENT=2; code=0; "$0" "$@" || code=$?
        case "$*" in *machine2*) [ $code = 69 ] ;; *) [ $code = 0 ] ;; esac
        SEGMENT=3; case "$*" in *machine2*) ;; *) rm -f $TEST_CUES/hurry; esac"#;
    let mut cluster = Cluster::new(&model(), 2, 1).with_separate_homes().after_shell(script).running();
    cluster.hurry();
    cluster.wait_until("the third segment", |cluster| cluster.sandbox.read("work/segments.0").contains('3'));
    cluster.wait_until("the spare", |cluster| cluster.cutline(2, "status").stdout.contains("running"));
    assert!(cluster.stderr(2).contains("the job ended while"));
    all_three_segments_end(&mut cluster);
}

#[test]
fn and_so_it_does_on_a_sites_etcd() {
    let cluster = Cluster::new(&model(), 2, 1);
    let site = Site::start(&cluster);
    a_slow_spare_catches_up(cluster.options(&format!("--etcd {}", site.url)));
    site.stop();
}

/// It looks as if it had missed its own segment, but the next job cannot start without it.
#[test]
fn a_machine_that_was_left_out_of_one_run_takes_part_in_the_next_that_needs_it() {
    let mut cluster = Cluster::new(&model(), 2, 1).with_separate_homes();
    cluster.hurry();
    for machines in [&[0, 1, 2][..], &[0, 1], &[1, 2]] {
        machines.iter().for_each(|&machine| cluster.start(machine));
        cluster.all_exit_with(0);
    }
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1\n".repeat(3));
}

fn end_without_a_machine(cluster: Cluster) -> (Cluster, usize) {
    let mut cluster = cluster.running();
    let killed = cluster.worker();
    cluster.kill(killed);
    cluster.is_restored();
    cluster.hurry();
    cluster.all_exit_with(0);
    (cluster, killed)
}

#[test]
fn machines_that_were_away_at_the_end_do_not_start_the_job_again() {
    let (mut cluster, killed) = end_without_a_machine(Cluster::new(&model(), 2, 2));
    cluster.start(killed);
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/segments.0").lines().count(), 1);
    assert_no_images(&cluster.sandbox);
}

/// The machine with the old disk starts first, and the new job needs it.
fn joins_the_next_run(cluster: Cluster) {
    let (mut cluster, killed) = end_without_a_machine(cluster);
    [killed, (0..3).find(|&it| it != killed).unwrap()].iter().for_each(|&machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/segments.0").lines().count(), 2);
}

#[test]
fn a_machine_that_was_away_joins_the_next_run_and_does_not_pull_it_back() {
    joins_the_next_run(Cluster::new(&model(), 2, 1).with_separate_homes());
}

#[test]
fn likewise_on_a_sites_etcd() {
    let cluster = Cluster::new(&model(), 2, 1).with_separate_homes();
    let site = Site::start(&cluster);
    joins_the_next_run(cluster.options(&format!("--etcd {}", site.url)));
    site.stop();
}

/// B857.
#[test]
fn machines_that_have_returned_75_do_not_return_the_0_of_others_for_the_next_segment() {
    let cluster = Cluster::new(&model(), 2, 0).options("--archive ../archive");
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).running();
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    let disks = [0, 1].map(|machine| cluster.disk(machine));
    disks.iter().for_each(|disk| std::fs::rename(disk, disk.with_extension("away")).unwrap());
    cluster.hurry();
    all_run(&mut cluster, 2, 0);
    for disk in disks {
        std::fs::remove_dir_all(&disk).unwrap();
        std::fs::rename(disk.with_extension("away"), disk).unwrap();
    }
    all_run(&mut cluster, 2, 0);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1\ndt=1\n");
    site.stop();
}

/// B913.
#[test]
fn machines_that_were_killed_return_69_for_a_job_that_others_have_finished_and_then_run_the_next() {
    let cluster = Cluster::new(&model(), 2, 0).options("--archive ../archive");
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).running();
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    let disks = [0, 1].map(|machine| cluster.disk(machine));
    // As a command leaves it that is killed just after its start.
    disks.iter().for_each(|disk| cluster.sandbox.write(disk.join("exit-code-pending"), ""));
    disks.iter().for_each(|disk| std::fs::rename(disk, disk.with_extension("away")).unwrap());
    cluster.hurry();
    all_run(&mut cluster, 2, 0);
    for disk in disks {
        std::fs::remove_dir_all(&disk).unwrap();
        std::fs::rename(disk.with_extension("away"), disk).unwrap();
    }
    all_run(&mut cluster, 2, 69);
    all_run(&mut cluster, 2, 0);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1\ndt=1\n");
    site.stop();
}

/// B910.
#[test]
fn a_spare_that_could_run_a_finished_job_again_by_itself_asks_what_is_meant() {
    let cluster = Cluster::new(&model(), 1, 1).options("--archive ../archive");
    let site = Site::start(&cluster);
    let mut cluster = cluster.options(&format!("--etcd {}", site.url)).running();
    let worker = cluster.machine_of(0);
    let spare = 1 - worker;
    cluster.cutline(worker, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    cluster.hurry();
    cluster.start(worker);
    cluster.all_exit_with(0);
    cluster.start(spare);
    cluster.all_exit_with(2);
    let mut cluster = cluster.options("--once");
    cluster.start(spare);
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1\n");
    site.stop();
}

#[test]
fn hosts_keep_only_logs_in_their_temporary_directories() {
    let sandbox = model().sandbox();
    Sshd::start(&sandbox, 2);
    sandbox.write("cues/hurry", "");
    let ssh =
        format!("#!/bin/sh\nshift 7\nTMPDIR={} exec setsid -w sh -c \"$*\"\n", sandbox.path("tmp").display());
    sandbox.write("ssh.sh", ssh);
    let mut command = sandbox.cutline();
    command.env("TEST_CUES", sandbox.path("cues"));
    command.args(["run", "--hostfile", "../sshd/hosts", "--ssh", "sh ../ssh.sh"]);
    model().append_to(&mut command, &sandbox);
    assert_eq!(sandbox.run(&mut command).exits_with(0).stdout, "dt=1\n");
    assert_eq!(find(&sandbox, "../tmp -mindepth 2 -maxdepth 2 ! -name logs ! -name cutline-seal"), "");
    // With no archive, the host whose rank has printed holds the only whole copy.
    assert_eq!(find(&sandbox, "../tmp -mindepth 1 -maxdepth 1").lines().count(), 1);
    assert_eq!(find(&sandbox, "../tmp -name rank-0.out -exec cat {} +"), "dt=1\n");
}

#[test]
fn a_command_runs_in_a_container_although_its_process_group_began_outside() {
    use std::os::unix::process::CommandExt;
    let sandbox = Sandbox::default();
    let contained = || {
        let mut unshare = sandbox.command("unshare");
        unshare.uid(0).gid(0).args("--pid --fork --kill-child --mount-proc".split(' '));
        unshare
    };
    // A machine that is a container itself may not allow another.
    if as_root() && contained().arg("true").status().is_ok_and(|it| it.success()) {
        let mut command = contained();
        command.arg(sandbox.cutline().get_program()).args("run --dir ../state -n 1 echo ran".split(' '));
        assert_eq!(sandbox.run(&mut command).exits_with(0).stdout, "ran\n");
    }
}

/// As a rollback does with bytes that may be somebody else's.
fn set_aside(sandbox: &Sandbox, place: &str) {
    let node = find(sandbox, &format!("{place} -path */nodes/n0"));
    let directory = sandbox.make_folder(format!("work/{}/set-aside", node.trim()));
    std::fs::write(directory.join("correction"), "").unwrap();
}

#[test]
fn what_has_been_set_aside_outlives_the_next_jobs() {
    let mut job = Workload::new(1, "true").protected().start();
    job.wait().exits_with(0);
    for number in 1..=2 {
        set_aside(&job.sandbox, "../state");
        job.run_again();
        job.wait().exits_with(0).says(&format!("state/set-aside-{number}"));
        assert_eq!(find(&job.sandbox, "../state -name correction").lines().count(), number);
    }
}

#[test]
fn what_has_been_set_aside_or_not_printed_outlives_a_slurm_steps_directory() {
    let (sandbox, script) = (Sandbox::default(), "touch began; until [ -e ../go ]; do sleep 0.05; done");
    let mut command = sandbox.cutline();
    command.args("run --interval off --archive ../archive -n 1 bash -c".split(' ')).arg(script);
    let mut step = sandbox.spawn(command.env("SLURM_STEP_NODELIST", "a").env("SLURMD_NODENAME", "a"));
    patiently("the start", || sandbox.path("work/began").exists().then_some(()));
    let dir = "../tmp/cutline-0-0-0-a";
    set_aside(&sandbox, dir);
    sandbox.write(format!("work/{dir}/unprinted.out"), "line\n");
    sandbox.write("go", "");
    assert!(patiently("the end", || step.try_wait().unwrap()).success());
    let mut kept =
        Vec::from_iter(find(&sandbox, &format!("{dir} -type f -printf %P\\n")).lines().map(String::from));
    kept.sort();
    assert_eq!(kept, ["set-aside-1/correction", "unprinted.out"]);
}
