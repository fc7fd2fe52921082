//! An input that somebody replaces or edits while the job has it open, and a spare's stale copy of one. The restored
//! rank reads the bytes that it had, or the run stops and names the file.

use cutline_tests::*;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

fn forcing(version: u8) -> Vec<u8> {
    vec![version; 100 * 4096]
}

fn reader(how: &str) -> Workload {
    Workload::new(4, program("files/forcing")).arg("100").env("HOW", how).input("forcing", forcing(1))
}

/// As `rsync` and `sed -i` do it.
fn replace(sandbox: &Sandbox, version: u8) {
    sandbox.write("work/forcing.new", forcing(version));
    fs::rename(sandbox.path("work/forcing.new"), sandbox.path("work/forcing")).unwrap();
}

/// Only the last record, which no rank has read yet.
fn edit(path: &Path, version: u8) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[version; 8], 99 * 4096).unwrap();
}

fn saved_once(how: &str) -> Job {
    let mut job = reader(how).protected().interval("off").start();
    job.prints("step 2 ");
    job.snapshot_now();
    job
}

#[test]
fn an_open_input_that_is_edited_in_place_stops_the_restore_until_it_is_put_back() {
    for how in ["open", "fortran", "mapped"] {
        let mut job = saved_once(how);
        edit(&job.sandbox.path("work/forcing"), 9);
        job.kill_rank(0);
        job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been edited");
        replace(&job.sandbox, 1);
        job.run_again();
        job.ends_as_a_plain_run_bar_repeats();
    }
}

#[test]
fn an_open_input_that_is_replaced_is_read_on_in_its_old_version() {
    for how in ["open", "fortran"] {
        let mut job = saved_once(how);
        replace(&job.sandbox, 9);
        // Twice from the snapshot that has the file under its name, and then from one that has not.
        for takes_snapshot in [false, true, false] {
            job.kill_rank(0);
            job.next("restore_finished");
            takes_snapshot.then(|| job.snapshot_now());
        }
        job.finish().exits_with(0);
        assert!(fs::read(job.sandbox.path("work/forcing")).unwrap() == forcing(9));
        replace(&job.sandbox, 1);
        job.ends_as_a_plain_run();
    }
}

#[test]
fn a_large_input_that_is_replaced_by_one_with_the_same_size_and_time_is_read_on_in_its_old_version() {
    let mut bytes = vec![1; 40 << 20];
    let workload = Workload::new(4, program("files/forcing")).arg("100").env("HOW", "open");
    let mut job = workload.input("forcing", bytes.clone()).protected().interval("off").start();
    job.prints("step 2 ");
    job.snapshot_now();
    // Not read yet.
    bytes[96 * 4096] = 9;
    job.sandbox.write("work/forcing.new", bytes);
    let script = "touch -r forcing forcing.new && mv forcing.new forcing";
    job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0);
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
    job.sandbox.write("work/forcing", vec![1; 40 << 20]);
    job.ends_as_a_plain_run();
}

#[test]
fn a_replaced_input_that_could_not_be_pinned_stops_the_restore() {
    let mut job = saved_once("open");
    job.sandbox.run(job.sandbox.command("sh").args(["-c", "rm -r .cutline-*/inputs"])).exits_with(0);
    replace(&job.sandbox, 9);
    job.destroy_node(&job.node_of(0));
    job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been replaced");
}

#[test]
fn resume_does_not_read_on_in_a_file_that_has_replaced_an_open_input_without_a_pin() {
    let model = script("exec 3<forcing; echo opened; await hurry; cat <&3").input("forcing", "old\n");
    let plan = model.protected().interval("off");
    let mut job = plan.clone().start();
    job.prints("opened");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    shell(&job, "rm -r .cutline-*/inputs && echo new >next && mv next forcing");
    job.cue("hurry");
    job.run_instead(&plan.options("--resume"));
    job.wait().exits_with(2).says("work/forcing open at the snapshot, and that file has been replaced");
    shell(&job, "echo old >next && mv next forcing");
    job.run_again();
    assert!(job.wait().exits_with(0).stdout.ends_with("old\n"));
}

#[test]
fn an_open_input_that_is_replaced_by_the_same_bytes_is_read_on() {
    let mut job = saved_once("open");
    replace(&job.sandbox, 1);
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn an_open_input_may_grow() {
    let mut job = saved_once("open");
    let input = job.sandbox.path("work/forcing");
    fs::File::options().write(true).open(&input).unwrap().write_all_at(b"more", 100 * 4096).unwrap();
    job.kill_rank(0);
    job.next("restore_finished");
    job.finish().exits_with(0);
}

#[test]
fn only_a_new_command_with_resume_goes_on_with_an_open_input_that_has_been_edited() {
    let plan = reader("fortran").protected().interval("off");
    let mut job = saved_once("fortran");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    edit(&job.sandbox.path("work/forcing"), 8);
    job.run_again();
    job.wait().exits_with(2).says("work/forcing open at the snapshot");
    job.run_instead(&plan.options("--resume"));
    job.next("restore_finished");
    job.snapshot_now();
    edit(&job.sandbox.path("work/forcing"), 9);
    job.kill_rank(0);
    job.wait().exits_with(65).says("work/forcing open at the snapshot");
}

/// Loses the first ranks' machine, after `stale` of the `spares` have had their copies of the input edited. The others
/// get new copies of the same bytes.
fn lose_a_machine(how: &str, spares: usize, stale: usize) -> (Cluster, Vec<usize>) {
    let (mut cluster, views) = Cluster::new(&reader(how), 2, spares).on_own_disks();
    let hosts = [0, 2].map(|rank| cluster.machine_of(rank));
    let idle = Vec::from_iter(cluster.machines().into_iter().filter(|machine| !hosts.contains(machine)));
    let copy = |machine: usize| -> PathBuf { views.join(machine.to_string()).join("forcing") };
    idle.iter().enumerate().for_each(|(index, it)| edit(&copy(*it), if index < stale { 9 } else { 1 }));
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.kill(hosts[0]);
    (cluster, idle)
}

#[test]
fn a_spares_stale_copy_of_an_input_stops_the_run_whether_it_is_open_or_opened_later() {
    if !in_namespaces() {
        return;
    }
    for how in ["open", "late"] {
        let (mut cluster, _) = lose_a_machine(how, 1, 1);
        cluster.hurry();
        cluster.all_exit_with(65);
        assert!((0..3).any(|machine| cluster.stderr(machine).contains("work/forcing")));
    }
}

#[test]
fn a_spare_with_a_stale_copy_is_passed_over_for_one_with_the_same_bytes() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, idle) = lose_a_machine("open", 2, 1);
    cluster.is_restored();
    assert_eq!(cluster.machine_of(0), idle[1]);
    cluster.ends_as_a_plain_run();
}

#[test]
fn an_open_input_that_is_linked_again_and_again_while_it_is_saved_is_read_on() {
    let mut job = reader("open").protected().interval("off").start();
    job.prints("step 2 ");
    while_it_is_linked(&mut job, |job| {
        for _ in 0..2 {
            job.snapshot_now();
            job.kill_rank(0);
            job.next("restore_finished");
        }
    });
    job.ends_as_a_plain_run_bar_repeats();
}

/// B982. A link that has come and gone leaves the same trace as an edit that was put back, and no hash shows what a load has met.
#[test]
fn a_mapped_one_is_read_on_if_a_link_stays_and_otherwise_once_the_user_accepts_it() {
    let plan = reader("mapped").protected().interval("off");
    let mut job = plan.start();
    job.prints("step 2 ");
    while_it_is_linked(&mut job, |job| _ = job.snapshot_now());
    fs::hard_link(job.sandbox.path("work/forcing"), job.sandbox.path("backup")).unwrap();
    job.kill_rank(0);
    job.next("restore_finished");
    job.kill_everything();
    fs::remove_file(job.sandbox.path("backup")).unwrap();
    job.run_again();
    job.wait().exits_with(2).says("work/forcing mapped").says("--resume");
    job.run_instead(&plan.options("--resume"));
    job.ends_as_a_plain_run_bar_repeats();
}

fn while_it_is_linked(job: &mut Job, work: impl FnOnce(&mut Job)) {
    let (input, link) = (job.sandbox.path("work/forcing"), job.sandbox.path("backup"));
    let (stop, stopped) = mpsc::channel::<()>();
    let backup = std::thread::spawn(move || {
        while stopped.recv_timeout(Duration::from_micros(20)) == Err(mpsc::RecvTimeoutError::Timeout) {
            fs::hard_link(&input, &link).and_then(|()| fs::remove_file(&link)).unwrap();
        }
    });
    work(job);
    drop(stop);
    backup.join().unwrap();
}

/// With its hole it is too large to be hashed. The rollback gives it a new inode, because the job had mapped it.
#[test]
fn a_large_open_input_that_the_rollback_has_rebuilt_is_read_on() {
    let workload = Workload::new(1, program("files/amended")).arg("100").input("forcing", vec![1; 1 << 20]);
    let sandbox = workload.sandbox();
    let path = sandbox.path("work/forcing");
    let open = || fs::File::options().read(true).write(true).open(&path).unwrap();
    open().set_len(17 << 30).unwrap();
    let mut job = workload.protected().interval("off").start_in(sandbox);
    job.prints("step 2 ");
    job.snapshot_now();
    job.cue("amend");
    for _ in 0..3 {
        let mut first = [0];
        job.wait_until("a store", |_| open().read_exact_at(&mut first, 0).is_ok() && first == [2]);
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
    open().set_len(1 << 20).unwrap();
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn a_large_input_without_a_pin_that_is_replaced_by_one_with_the_same_size_and_time_stops_the_restore() {
    let mut bytes = vec![1; 40 << 20];
    let workload = Workload::new(4, program("files/forcing")).arg("100").env("HOW", "open");
    let mut job = workload.input("forcing", bytes.clone()).protected().interval("off").start();
    job.prints("step 2 ");
    job.snapshot_now();
    bytes[96 * 4096] = 9;
    job.sandbox.write("work/forcing.new", bytes);
    let script = "rm -r .cutline-*/inputs && touch -r forcing forcing.new && mv forcing.new forcing";
    job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0);
    job.kill_rank(0);
    job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been replaced");
}

#[test]
fn an_open_input_that_is_overwritten_with_cp_p_by_one_with_the_same_size_and_time_stops_the_restore() {
    let mut job = saved_once("open");
    job.sandbox.write("work/forcing.new", forcing(9));
    // `cp` empties the file first, and a rank that read it just then would fail as it does in a plain run.
    for rank in 0..4 {
        job.signal_rank(rank, Signal::STOP);
    }
    let script = "touch -r forcing forcing.new && cp -p forcing.new forcing";
    job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0);
    job.kill_rank(0);
    job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been edited");
}

/// Each rank runs `last` once the test asks for the end. All machines start with what `setup` makes, and then the only
/// spare's directory is changed by `change`. Returns when the first rank has moved there.
fn move_to_a_spare(setup: &str, change: &str, last: &str) -> Cluster {
    let script = format!(
        "[ -e ../data/january ] && read a <../data/january; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; {last}"
    );
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(&script), 2, 1);
    cluster.sandbox.run(cluster.sandbox.command("sh").args(["-c", setup])).exits_with(0);
    let (mut cluster, views) = cluster.after_shell("[ -d run ] && cd run").on_own_disks();
    let hosts = [0, 1].map(|rank| cluster.machine_of(rank));
    let spare = (0..3).find(|machine| !hosts.contains(machine)).unwrap();
    let mut command = cluster.sandbox.command("sh");
    cluster
        .sandbox
        .run(command.args(["-c", change]).current_dir(views.join(spare.to_string())))
        .exits_with(0);
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.kill(hosts[0]);
    cluster.is_restored();
    cluster.hurry();
    cluster
}

fn stops_and_names(mut cluster: Cluster, name: &str) -> Cluster {
    cluster.all_exit_with(65);
    assert!((0..3).any(|machine| cluster.stderr(machine).contains(name)));
    cluster
}

/// B1662.
#[test]
fn the_jobs_own_file_that_it_reads_through_a_link_and_removes_is_no_input_of_the_spares() {
    if in_namespaces() {
        let last = "name=$(mktemp link/XXXXXX); touch -d 2001-01-01 $name; cat $name; rm $name";
        move_to_a_spare("mkdir real; ln -s real link", "true", last).all_exit_with(0);
    }
}

#[test]
fn one_changed_byte_in_a_spares_large_copy_in_a_hidden_directory_among_thousands_of_files_stops_the_run() {
    if in_namespaces() {
        let setup = "mkdir -p .data/2001; seq 5000 | xargs touch; truncate -s 40M .data/2001/sst";
        let change = "echo 9 | dd of=.data/2001/sst bs=4096 seek=96 conv=notrunc";
        stops_and_names(move_to_a_spare(setup, change, "cksum .data/2001/sst"), "work/.data/2001/sst");
    }
}

#[test]
fn a_file_that_only_one_of_the_machines_has_stops_the_run_if_the_program_asks_for_it() {
    if !in_namespaces() {
        return;
    }
    for (setup, change, last) in [
        ("true", "touch restart", "[ -e restart ] && echo warm || echo cold"),
        ("touch restart", "rm restart", "echo rest*"),
        ("touch restart", "rm restart", "[ -e restart ]"),
    ] {
        stops_and_names(move_to_a_spare(setup, change, last), "work/restart");
    }
}

#[test]
fn plain_copies_and_files_that_the_program_ignores_or_overwrites_do_not_stop_the_run() {
    if in_namespaces() {
        let setup = "mkdir data; echo hills >data/terrain; truncate -s 40M data/terrain; echo old >result";
        let change = "cp -r data copy; rm -r data result; mv copy data; touch notes data/slurm-7.out";
        let mut cluster =
            move_to_a_spare(setup, change, "read a <data/terrain; echo data/t* $a >result; cat result");
        cluster.all_exit_with(0);
        assert_eq!(cluster.sandbox.read("stdout"), "data/terrain hills\n".repeat(2));
    }
}

#[test]
fn a_stale_copy_outside_the_directories_that_travel_stops_the_run_and_so_does_one_that_nothing_is_known_about()
 {
    if !in_namespaces() {
        return;
    }
    for late in ["february", "2002/march"] {
        let setup = format!("mkdir -p run data/2002; echo 1 >data/january; echo 2 >data/{late}");
        let cluster =
            move_to_a_spare(&setup, &format!("echo 9 >data/{late}"), &format!("cat ../data/{late}"));
        stops_and_names(cluster, &format!("data/{late}"));
    }
}

#[test]
fn an_input_that_is_younger_than_the_job_and_is_replaced_while_it_is_first_saved_is_never_read_in_its_new_version()
 {
    let script = "echo begun; until [ -e forcing ]; do sleep 0.05; done; exec 3<forcing; echo opened
        until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; cksum <&3";
    let mut job = Workload::new(1, "bash")
        .arg("-c")
        .arg(script)
        .env("CUTLINE_FAULT", "files_saved:freeze")
        .protected()
        .interval("off")
        .start();
    job.prints("begun");
    replace(&job.sandbox, 1);
    job.prints("opened");
    // The node stops itself when its rank has cut, and before it looks at the open files.
    let mut command = job.sandbox.cutline();
    let mut asking = job.sandbox.spawn(command.args(["snapshot", "--dir"]).arg(job.sandbox.path("state")));
    let node = job.frozen_node();
    replace(&job.sandbox, 9);
    job.thaw_node(&node);
    assert!(asking.wait().unwrap().success());
    job.kill_rank(0);
    job.cue("hurry");
    // If the rank has noticed it first, the snapshot is taken again, and has a copy of the old version.
    if job.all("snapshot_aborted").is_empty() {
        job.wait().exits_with(65).says("work/forcing open at the snapshot, and that file has been replaced");
    } else {
        assert!(job.wait().exits_with(0).stdout.ends_with("1419167328 409600\n"));
    }
}

#[test]
fn a_directory_whose_change_a_rollback_has_undone_is_still_expected_on_the_next_machine() {
    let script = "echo begun; until [ -e $TEST_CUES/hurry ]; do
        [ -e $TEST_CUES/change ] && chmod 700 disk/data && echo changed; sleep 0.05; done; cat disk/data/terrain";
    let workload =
        Workload::new(1, "bash").arg("-c").arg(script).input("disk/data/terrain", b"hills\n".to_vec());
    let plan = workload.clone().env("CUTLINE_FAULT", "saved@2:freeze").protected();
    let mut job = plan.options("--local disk").interval("off").start();
    job.prints("begun");
    job.snapshot_now();
    job.cue("change");
    job.prints("changed");
    // The second snapshot has the change, and is never committed.
    let mut command = job.sandbox.cutline();
    let mut asking = job.sandbox.spawn(command.args(["snapshot", "--dir"]).arg(job.sandbox.path("state")));
    job.frozen_node();
    job.kill_everything();
    asking.wait().unwrap();
    fs::remove_file(job.sandbox.path("cues/change")).unwrap();
    job.run_again();
    job.next("restore_finished");
    job.snapshot_now();
    let node = job.node_of(0);
    job.freeze_node(&node);
    fs::rename(job.sandbox.path("work/disk"), job.sandbox.path("tmp/lost")).unwrap();
    workload.lay_inputs(&job.sandbox, "disk".as_ref());
    job.kill_node(&node);
    job.next("restore_finished");
    job.cue("hurry");
    assert!(job.wait().exits_with(0).stdout.ends_with("hills\n"));
}

#[test]
fn a_spares_stale_copy_of_a_program_that_a_rank_starts_stops_the_run() {
    if in_namespaces() {
        let change = "printf 9 | dd of=helper bs=1 seek=15 conv=notrunc";
        stops_and_names(move_to_a_spare("cp /bin/true helper", change, "./helper"), "work/helper");
    }
}

#[test]
fn an_input_that_takes_long_to_hash_holds_up_no_commit_and_its_copy_is_accepted_only_with_exclude() {
    if in_namespaces() {
        let cluster =
            move_to_a_spare("echo hills >terrain; truncate -s 4T terrain", "true", "head -n 1 terrain");
        let mut cluster =
            stops_and_names(cluster, "terrain, which had not been hashed").options("--exclude terrain");
        (0..3).for_each(|machine| cluster.start(machine));
        cluster.all_exit_with(0);
    }
}

/// A rank that runs `script`, in which `await NAME` waits for a cue.
fn script(script: &str) -> Workload {
    let waiting = "await() { until [ -e $TEST_CUES/$1 ]; do sleep 0.05; done; }";
    Workload::new(1, "bash").arg("-c").arg(&format!("{waiting}; {script}"))
}

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-c", script])).exits_with(0);
}

/// `<>` is how Fortran opens a file, unless it is told otherwise.
#[test]
fn a_finished_output_that_the_job_is_reading_back_is_read_on_whoever_converts_or_compresses_it() {
    for (how, change) in
        [("<", "echo 9 >new; mv new hist"), ("<>", "echo 9 >new; mv new hist"), ("<", "gzip -f hist")]
    {
        let model = format!(
            "echo 1 >hist; echo made; await open; exec 3{how}hist; echo opened; await hurry; cat <&3"
        );
        let mut job = script(&model).protected().interval("off").start();
        job.prints("made");
        job.snapshot_now();
        job.cue("open");
        job.prints("opened");
        job.snapshot_now();
        shell(&job, change);
        job.kill_rank(0);
        job.next("restore_finished");
        assert_eq!(job.finish().exits_with(0).stdout, "made\nopened\n1\n");
    }
}

#[test]
fn an_open_input_that_is_replaced_between_its_check_and_the_ranks_waking_is_read_on_in_its_old_version() {
    let model = script("exec 3<forcing; echo opened; await hurry; cat <&3").input("forcing", "1\n");
    let mut job = model.protected().fault("inputs_checked:freeze").interval("off").start();
    job.prints("opened");
    job.snapshot_now();
    job.kill_rank(0);
    let node = job.frozen_node();
    shell(&job, "echo 9 >new; mv new forcing");
    job.thaw_node(&node);
    job.next("restore_finished");
    assert_eq!(job.finish().exits_with(0).stdout, "opened\n1\n");
}

#[test]
fn a_large_open_input_may_be_touched_or_appended_to() {
    for change in ["touch forcing", "echo more >>forcing"] {
        let model = script("exec 3<forcing; echo opened; await hurry; head -c 3 <&3");
        let mut job = model.input("forcing", vec![b'7'; 20 << 20]).protected().interval("off").start();
        job.prints("opened");
        job.snapshot_now();
        shell(&job, change);
        job.kill_rank(0);
        job.next("restore_finished");
        assert!(job.finish().exits_with(0).stdout.starts_with("opened\n777"));
    }
}

#[test]
fn an_input_that_the_job_has_moved_away_at_the_cut_and_back_before_it_is_saved_is_not_missed() {
    let workload =
        Workload::new(1, program("files/moved_input")).arg("2").input("data/terrain", b"hills\n".to_vec());
    let mut job = workload.env("CUTLINE_FAULT", "counted:freeze").protected().interval("off").start();
    job.prints("away");
    let mut command = job.sandbox.cutline();
    let mut asking = job.sandbox.spawn(command.args(["snapshot", "--dir"]).arg(job.sandbox.path("state")));
    let node = job.frozen_node();
    // The rank runs on, and its node has yet to look at the inputs.
    job.signal_rank(0, Signal::CONT);
    job.cue("back");
    job.wait_until("the move back", |job| !job.sandbox.path("work/old").exists());
    job.thaw_node(&node);
    assert!(asking.wait().unwrap().success());
    job.kill_everything();
    job.run_again();
    job.next("restore_finished");
    job.finish().exits_with(0);
}

#[test]
fn no_snapshot_commits_without_an_open_input_that_was_replaced_between_its_cut_and_its_pin() {
    let model = script("exec 3<forcing; echo opened; await hurry; cat <&3").input("forcing", "old\n");
    let mut job = model.env("CUTLINE_FAULT", "files_saved@1:freeze").protected().interval("off").start();
    job.prints("opened");
    let mut command = job.sandbox.cutline();
    let mut asking = job.sandbox.spawn(command.args(["snapshot", "--dir"]).arg(job.sandbox.path("state")));
    let node = job.frozen_node();
    shell(&job, "echo new >next; mv next forcing");
    job.thaw_node(&node);
    assert!(asking.wait().unwrap().success());
    job.kill_rank(0);
    job.next("restore_finished");
    assert_eq!(job.finish().exits_with(0).stdout, "opened\nold\n");
}

/// B902
#[test]
fn the_jobs_own_store_that_moves_no_time_is_not_taken_for_an_edit() {
    if !in_namespaces() {
        return;
    }
    let workload = Workload::new(4, program("files/mapped_table")).arg("4").input("table", vec![1; 4096]);
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=8m").unwrap();
    workload.lay_inputs(&sandbox, "".as_ref());
    // The journal lies elsewhere, because a link to the file would move its time of change.
    let mut job = workload
        .protected()
        .options("--local . --shared ../tmp --shared table")
        .interval("off")
        .start_in(sandbox);
    for step in 0..3 {
        job.cue(&format!("step{step}"));
        job.prints(&format!("step {step} "));
        (step < 2).then(|| job.snapshot_now());
    }
    job.kill_rank(0);
    job.next("restore_finished");
    job.ends_as_a_plain_run_bar_repeats();
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}
