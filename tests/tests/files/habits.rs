//! One small program for each habit with files, restored several times and compared with its plain run.

use cutline_tests::*;
use std::fs;

/// A whole number of every program's cycles.
const STEPS: &str = "200";

fn habit(name: &str) -> Workload {
    Workload::new(4, program(&format!("files/{name}"))).arg(STEPS)
}

/// Waits for a commit, and then for steps that a restore will have to undo.
fn go_past_a_commit(job: &mut Job) {
    job.fresh_commit();
    let lines = job.stdout().lines().count();
    job.wait_until("three more steps", |job| job.stdout().lines().count() >= lines + 3);
}

fn survives(workload: &Workload, losses: usize) {
    loses_nodes(workload.protected(), losses);
}

fn loses_nodes(plan: Plan, losses: usize) {
    let mut job = plan.spares(losses).start();
    for loss in 0..losses {
        go_past_a_commit(&mut job);
        job.destroy_node(&job.node_of(loss * 2 % 4));
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
}

#[test]
fn appended_lines_are_neither_doubled_nor_lost() {
    survives(&habit("append"), 4);
}

#[test]
fn updates_in_place_happen_once() {
    survives(&habit("in_place"), 4);
}

#[test]
fn truncated_files_get_their_bytes_back() {
    survives(&habit("truncate"), 4);
}

#[test]
fn over_a_thousand_descriptors_come_back_though_their_files_have_no_names() {
    survives(&habit("crowded"), 2);
}

#[test]
fn a_large_file_that_is_cut_short_is_the_same_file_to_all_that_have_it_open() {
    survives(&Workload::new(4, program("files/shortened")).arg("84"), 4);
}

#[test]
fn so_it_is_to_those_that_hold_it_by_its_path_alone() {
    survives(&habit("pinned"), 2);
}

#[test]
fn renames_are_undone_also_of_files_that_another_rank_has_open() {
    survives(&habit("rename"), 4);
}

#[test]
fn folders_links_modes_and_the_working_folder_come_back() {
    survives(&habit("folders"), 4);
}

#[test]
fn a_write_protected_folder_comes_back_with_its_time() {
    survives(&habit("protected"), 3);
}

#[test]
fn times_come_back_however_they_were_set_and_those_of_symbolic_links_too() {
    survives(&habit("dates"), 3);
}

#[test]
fn files_that_their_owner_cannot_read_come_back() {
    survives(&habit("sealed"), 2);
}

#[test]
fn files_without_a_name_come_back_and_stay_shared() {
    survives(&habit("unlinked"), 4);
}

#[test]
fn hard_links_and_attributes_come_back() {
    survives(&habit("links"), 4);
}

#[test]
fn hard_links_and_attributes_come_back_from_a_journal_on_another_file_system() {
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(&elsewhere, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    let plan =
        habit("links").protected().options(&format!("--archive {}/archive", elsewhere.path().display()));
    loses_nodes(plan, 4);
}

#[test]
fn stores_to_mapped_files_are_undone() {
    survives(&habit("mapped"), 4);
}

#[test]
fn large_shared_mappings_are_undone_whoever_writes_to_them() {
    survives(&habit("mapped_large"), 6);
}

#[test]
fn large_shared_mappings_are_undone_however_busy_they_are() {
    survives(&habit("mapped_busy"), 6);
}

#[test]
fn a_real_fault_in_a_large_shared_mapping_still_kills() {
    let mut job = habit("mapped_busy").env("CRASH", "1").protected().start();
    job.fresh_commit();
    job.finish().exits_with(128 + 11);
}

#[test]
fn descriptors_keep_their_numbers_flags_offsets_and_contents() {
    survives(&habit("descriptors"), 4);
}

#[test]
fn a_new_file_gets_the_lowest_free_descriptor() {
    habit("redirect").protected().interval("off").start().ends_as_a_plain_run();
}

#[test]
fn so_it_does_when_a_stream_is_redirected_again_and_again_while_snapshots_are_taken() {
    let mut job = Workload::new(8, program("files/redirect_often")).protected().interval("100ms").start();
    job.wait_until("many snapshots", |job| {
        job.all("snapshot_committed").len() >= 15 || job.stdout().contains("got")
    });
    assert_eq!(job.finish().exits_with(0).stdout, "");
}

#[test]
fn what_children_write_is_undone_too() {
    survives(&habit("children"), 4);
}

#[test]
fn so_is_what_they_write_however_they_were_started() {
    survives(&habit("spawners"), 4);
}

#[test]
fn so_is_what_they_write_in_signal_handlers() {
    survives(&habit("interrupted"), 3);
}

#[test]
fn what_the_cpp_library_does_comes_out_the_same() {
    survives(&Workload::new(4, program("files/standard_library")).arg("60"), 4);
}

#[test]
fn what_pythons_library_does_comes_out_the_same() {
    let script = include_str!("../../programs/files/workflow.py");
    survives(
        &Workload::new(4, "/usr/bin/python3").arg("workflow.py").arg("60").input("workflow.py", script),
        4,
    );
}

#[test]
fn fortran_units_of_every_status_come_back() {
    survives(&habit("units").input("input", "17\n"), 4);
}

#[test]
fn a_fortran_models_restart_and_history_files_come_back() {
    survives(&habit("restarts"), 4);
}

#[test]
fn netcdf_files_may_be_redefined_reopened_and_clobbered() {
    survives(&habit("redefine"), 4);
}

#[test]
fn all_ranks_may_append_to_one_log() {
    survives(&habit("common_log"), 4);
}

#[test]
fn a_wrapper_script_may_write_files_before_it_becomes_the_program() {
    let script = "echo started >> starts; exec 2>> errors; exec ../bin/truncate 200";
    let wrapped = Workload::new(1, program("files/truncate")).arg(STEPS).and(3, "sh").arg("-c").arg(script);
    survives(&wrapped, 2);
}

#[test]
fn ranks_write_parts_of_one_file_without_meeting() {
    survives(&habit("slabs"), 6);
}

#[test]
fn locks_are_held_again_and_locked_updates_happen_once() {
    survives(&habit("locks"), 6);
}

#[test]
fn ranks_that_talk_through_files_are_cut_consistently() {
    survives(&habit("mailbox"), 6);
}

#[test]
fn mpi_io_comes_out_the_same() {
    survives(&habit("mpi_io"), 6);
}

#[test]
fn a_parallel_netcdf_4_writer_survives_ten_node_losses() {
    survives(&habit("netcdf"), 10);
}

#[test]
fn a_pnetcdf_writer_survives_ten_node_losses() {
    survives(&habit("pnetcdf"), 10);
}

fn follows_its_ranks(name: &str) {
    let mut job = habit(name)
        .input("disk/keep", "")
        .protected()
        .spares(4)
        .options("--local disk --if-taken redo")
        .start();
    for lost in [0, 2, 0, 2] {
        go_past_a_commit(&mut job);
        let node = job.node_of(lost);
        job.freeze_node(&node);
        for rank in [lost, lost + 1] {
            let folder = job.sandbox.path(format!("work/disk/{rank}"));
            fs::rename(folder, job.sandbox.path(format!("tmp/lost.{node}.{rank}"))).unwrap();
        }
        job.destroy_node(&node);
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
}

#[test]
fn files_on_a_machines_own_disk_follow_their_rank() {
    follows_its_ranks("own_disk");
}

#[test]
fn a_long_history_follows_its_rank_although_it_is_not_read_at_every_snapshot() {
    follows_its_ranks("bulky");
}

#[test]
fn emptying_a_file_ends_although_it_takes_longer_than_the_interval() {
    let mut job = Workload::new(1, program("files/vast")).arg("1").protected().interval("10ms").start();
    job.prints("grown");
    job.fresh_commit();
    job.cue("saved");
    job.ends_as_a_plain_run();
    // Beginning again at each, it would end only once a snapshot happened to stall, after hundreds.
    assert!(job.all("snapshot_committed").len() < 60);
}

#[test]
fn a_restart_from_the_beginning_finds_the_files_as_they_were_at_first() {
    let mut job = habit("units").input("input", "17\n").protected().interval("off").start();
    job.wait_until("ten steps", |job| job.stdout().lines().count() >= 10);
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn a_thawed_rank_of_an_earlier_life_writes_nothing() {
    survives_thawed_ranks(&habit("append"));
}

#[test]
fn a_thawed_rank_of_an_earlier_life_stores_nothing_to_a_mapped_file() {
    survives_thawed_ranks(&habit("mapped_counts"));
}

#[test]
fn nor_does_a_thread_that_has_just_begun() {
    stores_nothing_once_given_up("threads");
}

#[test]
fn nor_does_a_forked_child() {
    stores_nothing_once_given_up("child");
}

#[test]
fn nor_does_a_program_that_the_rank_has_started() {
    stores_nothing_once_given_up("program");
}

fn stores_nothing_once_given_up(counter: &str) {
    let workload = habit("mapped_newcomers").env("COUNTER", counter);
    let mut job = workload.protected().interval("off").spares(1).start();
    job.prints("step 3 ");
    job.snapshot_now();
    job.cue("count");
    job.wait_until("counting", |job| fs::read(job.sandbox.path("work/own.0")).unwrap()[0] != 0);
    let (node, rank) = (job.node_of(0), job.pid_of(0));
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", rank.as_raw_pid())).unwrap();
    let counter = children.trim().parse().ok().and_then(rustix::process::Pid::from_raw).unwrap_or(rank);
    job.freeze_node(&node);
    job.cue("rest");
    job.next("restore_finished");
    rustix::process::kill_process(counter, Signal::CONT).unwrap();
    let lines = job.stdout().lines().count();
    job.wait_until("three more steps", |job| job.stdout().lines().count() >= lines + 3);
    job.thaw_node(&node);
    job.ends_as_a_plain_run();
}

#[test]
fn private_mappings_go_on_showing_what_is_written_whatever_has_become_of_the_name() {
    survives(&habit("mapped_privately"), 4);
}

fn survives_thawed_ranks(workload: &Workload) {
    let mut job = workload.protected().spares(2).start();
    for rank in [0, 2] {
        go_past_a_commit(&mut job);
        let (node, process) = (job.node_of(rank), job.pid_of(rank));
        job.freeze_node(&node);
        job.next("restore_finished");
        // The rank wakes before its agent can stop it.
        let _ = rustix::process::kill_process(process, Signal::CONT);
        go_past_a_commit(&mut job);
        job.thaw_node(&node);
    }
    job.ends_as_a_plain_run();
}

#[test]
fn a_resume_sets_an_edit_aside_rather_than_destroy_it() {
    let mut job = habit("append").protected().interval("off").options("--if-taken redo").start();
    job.prints("step 3 ");
    job.snapshot_now();
    let lines = job.stdout().lines().count();
    job.wait_until("three more steps", |job| job.stdout().lines().count() >= lines + 3);
    job.kill_everything();
    // Files keep time to the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(30));
    job.sandbox.write("work/brief.1", "my notes");
    job.run_again();
    job.finish().exits_with(0).says("brief.1 was written from outside the job");
    assert_eq!(job.sandbox.read("work/brief.1.set-aside-2"), "my notes");
    assert_eq!(job.sandbox.read("work/brief.1"), habit("append").plain().1.read("work/brief.1"));
}

#[test]
fn an_excluded_file_is_left_as_it_is() {
    let mut job = habit("append").protected().interval("off").options("--exclude brief.1").start();
    job.prints("step 3 ");
    job.destroy_node(&job.node_of(0));
    job.finish().exits_with(0);
    let starts = |name| job.sandbox.read(name).lines().filter(|line| *line == "0").count();
    assert_eq!((starts("work/brief.0"), starts("work/brief.1")), (1, 2));
}

fn start_with_the_journal_elsewhere(plan: Plan, sandbox: Sandbox) -> Job {
    sandbox.make_folder("launch");
    plan.journal_in("launch").start_in(sandbox)
}

#[test]
fn a_restore_waits_for_room_in_a_journal_on_the_full_disk() {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=8m").unwrap();
    let mut job = habit("append").protected().interval("off").start_in(sandbox);
    job.prints("step 1 ");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    fs::write(work.join("hog"), vec![1; 8 << 20]).unwrap_err();
    job.run_again();
    job.next_where("warning", |event| event.text("message").contains("waits for room"));
    fs::remove_file(work.join("hog")).unwrap();
    job.ends_as_a_plain_run();
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn a_full_disk_makes_the_program_wait_with_a_warning_and_costs_no_byte() {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=8m").unwrap();
    let mut job = start_with_the_journal_elsewhere(habit("append").protected(), sandbox);
    go_past_a_commit(&mut job);
    fs::write(work.join("hog"), vec![1; 8 << 20]).unwrap_err();
    job.next_where("warning", |event| event.text("message").contains("waits for room"));
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    fs::remove_file(work.join("hog")).unwrap();
    job.ends_as_a_plain_run();
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn long_appends_and_copies_come_out_whole_although_the_disk_fills_in_the_middle() {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=16m").unwrap();
    fs::write(work.join("hog"), vec![1; 9 << 20]).unwrap();
    let mut job = Workload::new(1, program("files/long_transfers")).arg("1").protected().start_in(sandbox);
    job.next_where("warning", |event| event.text("message").contains("waits for room"));
    fs::remove_file(work.join("hog")).unwrap();
    job.ends_as_a_plain_run();
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

/// A full disk cuts the line of rank `first` short. When there is room again, the other rank is quicker.
fn long_lines_stay_whole(first: usize, is_asked_to_save: bool) {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=8m").unwrap();
    let workload = Workload::new(2, program("files/long_lines"));
    let mut job = start_with_the_journal_elsewhere(workload.protected().nodes(2).interval("off"), sandbox);
    let size_bytes = || fs::metadata(work.join("log")).unwrap().len();
    job.prints("ready");
    job.snapshot_now();
    fs::write(work.join("hog"), vec![1; 8 << 20]).unwrap_err();
    job.cue(&format!("append{first}"));
    job.wait_until("the log's first page to fill", |_| size_bytes() == 4096);
    job.cue(&format!("append{}", 1 - first));
    for rank in 0..2 {
        job.wait_until("a warning", |job| job.stderr().contains(&format!("rank {rank} waits for room")));
    }
    let mut request = is_asked_to_save.then(|| {
        let request = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
        job.wait_until("the snapshot's end", |job| {
            job.all("snapshot_committed").len() + job.all("snapshot_aborted").len() > 1
        });
        assert_eq!(job.all("snapshot_committed").len(), 1, "a commit holds the half-made append");
        request
    });
    job.signal_rank(first, Signal::STOP);
    let status = format!("/proc/{}/status", job.pid_of(first));
    job.wait_until("the rank to stop", |_| fs::read_to_string(&status).unwrap().contains("State:\tT"));
    fs::remove_file(work.join("hog")).unwrap();
    job.wait_until("the other rank's line", |_| size_bytes() == 4096 + 30000);
    job.signal_rank(first, Signal::CONT);
    job.finish().exits_with(0);
    request.iter_mut().for_each(|it| drop(it.wait()));

    let log = job.sandbox.read("work/log");
    let mut lines = Vec::from_iter(log.lines());
    lines.sort_unstable();
    assert!(lines == [&"a".repeat(29999), &"b".repeat(29999), "start", "start"], "the lines are mixed");
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn no_line_gets_into_an_append_that_a_full_disk_has_cut_short() {
    long_lines_stay_whole(0, false);
}

#[test]
fn no_commit_holds_an_append_that_is_half_made() {
    long_lines_stay_whole(1, true);
}

#[test]
fn a_restore_waits_for_room_to_make_an_unnamed_file_again() {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let work = sandbox.path("work");
    rustix::mount::mount("tmpfs", &work, "tmpfs", rustix::mount::MountFlags::empty(), c"size=8m").unwrap();
    let mut job = start_with_the_journal_elsewhere(
        Workload::new(4, program("files/draft")).arg(STEPS).protected(),
        sandbox,
    );
    job.prints("step 1 ");
    go_past_a_commit(&mut job);
    // The room that the dead ranks' files give back is gone too.
    rustix::mount::mount_remount(&work, rustix::mount::MountFlags::empty(), c"size=16k").unwrap();
    let (node, hog) = (job.node_of(0), fs::File::create(work.join("hog")).unwrap());
    job.freeze_node(&node);
    job.signal_rank(2, Signal::KILL);
    job.signal_rank(3, Signal::KILL);
    patiently("room", || std::os::unix::fs::FileExt::write_all_at(&hog, &[1; 8 << 10], 0).ok());
    job.destroy_node(&node);
    job.next_where("warning", |event| event.text("message").contains("waits for room"));
    fs::remove_file(work.join("hog")).unwrap();
    drop(hog);
    job.next("restore_finished");
    job.ends_as_a_plain_run();
    rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
}

#[test]
fn threads_write_and_start_children_all_through_the_cuts() {
    survives(&habit("threads"), 4);
}

#[test]
fn what_could_not_be_restored_is_refused_by_name() {
    for (what, message) in [
        ("server", "listens on a socket of its own, at 127.0.0.1"),
        ("datagrams", "a socket of its own, at 127.0.0.1"),
        ("device", "the device /dev/ptmx"),
        ("fifo", "the named pipe"),
        ("semaphores", "System V semaphores"),
        ("queue", "a System V message queue"),
        ("posix-queue", "a POSIX message queue"),
        ("packets", "a pipe of packets"),
        ("sigio", "a signal when a descriptor is ready"),
        ("unshare", "calls unshare"),
        ("timeout", "a socket pair with option 20 set"),
        ("passing", "descriptors waiting in a socket"),
        ("empty", "a socket pair for datagrams"),
        ("seals", "the sealed file /memfd:fixed"),
        ("credentials", "a socket pair with option 16 set"),
        ("peeking", "a socket pair with option 42 set"),
        ("buffer", "a socket pair with option 7 set"),
        ("epoll", "watches a descriptor which has been closed"),
        ("deleted", "gone (deleted) open"),
        ("thread", "/stat open"),
        ("static", "work/static, which is statically linked"),
        ("number", "asks for descriptor 1000"),
        ("raw", "without the C library"),
        ("memory", "shares memory with rank"),
    ] {
        let plan = habit("foreign").env("FOREIGN", what).protected();
        // Inline assembly goes unseen, and so has to be refused, only where the kernel cannot trap it.
        let mut job = if what == "raw" { plan.env("CUTLINE_NO_SYSCALL_DISPATCH", "1") } else { plan }.start();
        let outcome = job.wait();
        assert_ne!(outcome.code, 0);
        outcome.says(message).says("rank ");
        // Only a cut that follows another can find that two ranks share memory, or that a write was unseen.
        assert!(
            ["memory", "raw"].contains(&what) || job.all("snapshot_aborted").len() <= 1,
            "{what} was refused late"
        );
    }
}

/// The journal is under `--dir`, on another disk, so syncing it does nothing for the files.
#[test]
fn names_and_bytes_outlive_power_cuts_of_a_disk_that_is_not_the_journals() {
    // So many steps that every cut strikes before the drawn-out half.
    let workload = Workload::new(4, program("files/shuffle")).arg("1000");
    let sandbox = workload.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = workload.protected().start_in(sandbox);
    for _ in 0..8 {
        go_past_a_commit(&mut job);
        job.kill_everything();
        disk.lose_power();
        job.run_again();
        job.next("restore_finished");
    }
    // The rest takes as long as the disk needs for its thousands of syncs, so progress is awaited.
    job.cue("hurry");
    (1..10).for_each(|hundreds| job.prints(&format!("step {hundreds}00 ")));
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn changing_names_at_random_costs_a_rank_under_one_sync_a_step() {
    let (ranks, steps) = (4, 300);
    let workload = Workload::new(ranks, program("files/shuffle")).arg(&steps.to_string());
    let tracing = "-f --seccomp-bpf -e trace=fsync,fdatasync,syncfs -o ../tmp/syncs";
    let mut job = workload.protected().interval("off").traced(tracing).start();
    let mut saved_steps = 0;
    for step in [20, 40, 60] {
        job.prints(&format!("step {step} "));
        saved_steps = job.stdout().lines().count();
        job.snapshot_now();
    }
    let mut programs = Vec::from_iter((0..ranks).map(|rank| job.pid_of(rank)));
    job.kill_rank(0);
    job.next("restore_finished");
    let work = ranks * (steps + job.stdout().lines().count() - saved_steps);
    job.snapshot_now();
    job.ends_as_a_plain_run();

    programs.extend((0..ranks).map(|rank| job.pid_of(rank)));
    let programs: Vec<_> = programs.iter().map(|pid| format!("{} ", pid.as_raw_pid())).collect();
    let trace = job.sandbox.read("tmp/syncs");
    let syncs = || trace.lines().filter(|line| line.contains("sync("));
    let waited = syncs().filter(|line| programs.iter().any(|pid| line.starts_with(pid))).count();
    let (background, of_disks) = (syncs().count() - waited, trace.matches("syncfs(").count());
    assert!((1..work).contains(&waited), "the program waited for {waited} syncs in {work} steps");
    assert!(background < 5 * work, "saving and restoring made {background} syncs in {work} steps");
    assert!(of_disks <= 20, "{of_disks} syncs of whole disks");
}

#[test]
fn a_mapping_is_not_taken_for_another_file_with_the_same_inode_number() {
    if !in_namespaces() {
        return;
    }
    let workload = Workload::new(2, program("files/namesakes")).arg("100");
    let sandbox = workload.sandbox();
    let disks = ["a", "b"].map(|name| sandbox.make_folder(name));
    let [first, second] = disks.each_ref().map(|disk| {
        rustix::mount::mount("tmpfs", disk, "tmpfs", rustix::mount::MountFlags::empty(), None).unwrap();
        sandbox.write(disk.join("file"), "input");
        rustix::fs::stat(disk.join("file")).unwrap().st_ino
    });
    assert_eq!(first, second);
    let mut job = workload.protected().start_in(sandbox);
    job.prints("step 1 ");
    let saved = job.fresh_commit();
    job.kill_rank(0);
    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    job.finish().exits_with(0);
    disks.iter().for_each(|disk| rustix::mount::unmount(disk, rustix::mount::UnmountFlags::DETACH).unwrap());
}

#[test]
fn emptying_a_link_that_must_not_be_followed_fails_as_in_a_plain_run_even_if_the_link_is_read_only() {
    let script = "import os
held = os.open('input', os.O_RDONLY)
try: os.open(f'/proc/self/fd/{held}', os.O_RDONLY | os.O_TRUNC | os.O_NOFOLLOW)
except OSError as error: print(error.strerror)";
    let workload = Workload::new(1, "python3").arg("-c").arg(script).input("input", "1");
    workload.protected().start().ends_as_a_plain_run();
}

#[test]
fn room_that_is_allocated_at_the_end_of_a_log_is_not_taken_for_another_writers_lines() {
    let script = "import os, time
def at(name):
    print('at', name, flush=True)
    cues = os.environ.get('TEST_CUES')
    while cues and not os.access(cues + '/' + name, os.F_OK): time.sleep(0.02)
at('saved')
for name in 'old', 'new':
    log = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b'record')
    os.posix_fallocate(log, os.fstat(log).st_size, 100)
at('lost')";
    let workload = Workload::new(1, "python3").arg("-c").arg(script).input("old", "heading");
    let mut job = workload.protected().interval("off").start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.ends_as_a_plain_run();
}

/// The kernel calls it `done/log (deleted)`, as it would a file that a script had taken from there.
#[test]
fn a_file_that_the_job_has_deleted_does_not_come_back_in_a_directory_that_it_then_renames() {
    let script = "import os, time
def at(name):
    print('at', name, flush=True)
    cues = os.environ.get('TEST_CUES')
    while cues and not os.access(cues + '/' + name, os.F_OK): time.sleep(0.02)
scratch = os.open('draft/log', os.O_WRONLY)
at('saved')
os.unlink('draft/log'); os.system('echo first >draft/log'); os.rename('draft', 'done')
os.write(scratch, b'scratch')
os.system('echo second >>done/log')
at('lost')";
    let workload = Workload::new(1, "python3").arg("-c").arg(script).input("draft/log", "old");
    let mut job = workload.protected().interval("off").start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.ends_as_a_plain_run();
}

#[test]
fn ranks_that_hold_one_deleted_directory_still_share_it_after_a_restore() {
    let script = "import os, time
cues = os.environ['TEST_CUES'] + '/'
def wait(name):
    while not os.access(cues + name, os.F_OK): time.sleep(0.02)
def tell(name): open(cues + name, 'w').close()
if os.environ['PMI_RANK'] == '0':
    os.mkdir('old', 0o755); held = os.open('old', os.O_RDONLY); tell('made')
    wait('opened'); os.rmdir('old'); print('deleted', flush=True)
    wait('go'); os.fchmod(held, 0o500); tell('changed')
else:
    wait('made'); held = os.open('old', os.O_RDONLY); tell('opened')
    wait('changed'); now = os.fstat(held); print('%o' % now.st_mode, now.st_nlink)";
    let plan = Workload::new(2, "python3").arg("-c").arg(script).protected();
    let mut job = plan.interval("off").options("--exclude ../cues").start();
    job.prints("deleted");
    for _ in 0..2 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.cue("go");
    assert_eq!(job.wait().exits_with(0).stdout, "deleted\n40500 0\n");
}

/// The first restore makes it in the journal, and the second finds that its parent has gone with that incarnation.
#[test]
fn a_deleted_directory_that_is_entered_between_two_restores_can_still_be_changed() {
    let script = "import os, time
def wait(name):
    while not os.access(os.environ['TEST_CUES'] + '/' + name, os.F_OK): time.sleep(0.02)
os.mkdir('old'); held = os.open('old', os.O_RDONLY); os.rmdir('old'); print('deleted', flush=True)
wait('enter'); os.fchdir(held); print('entered', flush=True)
wait('go'); os.fchmod(held, 0o500); os.utime(held); print('%o' % os.stat('.').st_mode)";
    let plan = Workload::new(1, "python3").arg("-c").arg(script).protected();
    let mut job = plan.interval("off").options("--exclude ../cues").start();
    for (printed, cue) in [("deleted", "enter"), ("entered", "go")] {
        job.prints(printed);
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
        job.cue(cue);
    }
    assert_eq!(job.wait().exits_with(0).stdout, "deleted\nentered\n40500\n");
}

#[test]
fn the_listing_of_a_deleted_directory_ends_as_in_a_plain_run() {
    let script = "import os
os.mkdir('old'); open('old/a', 'w').close(); listing = os.scandir('old'); print(next(listing).name)
os.remove('old/a'); os.rmdir('old'); print(list(listing))";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    assert_eq!(job.wait().exits_with(0).stdout, "a\n[]\n");
}

#[test]
fn a_move_into_a_restored_deleted_directory_fails_as_in_a_plain_run() {
    let script = "import os, time
os.mkdir('old'); held = os.open('old', os.O_RDONLY); os.rmdir('old'); os.mkdir('a'); print('deleted', flush=True)
while not os.access(os.environ['TEST_CUES'] + '/go', os.F_OK): time.sleep(0.02)
try: os.rename('a', 'b', dst_dir_fd=held)
except OSError as error: print(error.strerror)";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("deleted");
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("go");
    assert_eq!(job.wait().exits_with(0).stdout, "deleted\nNo such file or directory\n");
}

/// Ranks 0 and 1 are in it, and rank 2 only holds it open. They are loaded in any order.
#[test]
fn ranks_whose_working_directory_is_deleted_still_share_it_after_a_restore() {
    let script = "import os, time
cues, rank = os.environ['TEST_CUES'] + '/', int(os.environ['PMI_RANK'])
def wait(name):
    while not os.access(cues + name, os.F_OK): time.sleep(0.02)
def tell(name): open(cues + name, 'w').close()
os.makedirs('above/old', exist_ok=True); held = os.open('above/old', os.O_RDONLY) if rank == 2 else '.'
if rank < 2: os.chdir('above/old')
tell(f'holds{rank}')
if rank == 0:
    wait('holds1'); wait('holds2'); os.chmod('.', 0o750); os.rmdir('../old'); os.utime('..', (7, 7))
    print('deleted', flush=True); wait('go')
else: wait(f'changed{rank - 1}')
found = os.stat(held); os.chmod(held, found.st_mode + 1); tell(f'changed{rank}')
if rank == 0: wait('changed2'); print('%o' % os.stat('.').st_mode, found.st_nlink, os.stat('..').st_mtime)";
    let plan = Workload::new(3, "python3").arg("-c").arg(script).protected();
    let mut job = plan.interval("off").options("--exclude ../cues").start();
    job.prints("deleted");
    for _ in 0..2 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.cue("go");
    assert_eq!(job.wait().exits_with(0).stdout, "deleted\n40753 0 7.0\n");
}

#[test]
fn an_open_file_that_another_process_has_deleted_shows_no_link() {
    let script = "import os
held = os.open('old', os.O_RDONLY); os.system('rm old'); print(os.fstat(held).st_nlink)";
    let workload = Workload::new(1, "python3").arg("-c").arg(script).input("old", "text");
    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "0\n");
}

/// B314. Rank 1 has more memory, and so is mostly loaded after the rank that only holds the directory.
#[test]
fn a_deleted_directory_apart_from_the_journal_is_shared_after_a_restore_or_the_run_stops() {
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    std::fs::set_permissions(&elsewhere, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    let script = "import os, sys, time
cues, old = os.environ['TEST_CUES'] + '/', sys.argv[1] + '/old'
def wait(name):
    while not os.access(cues + name, os.F_OK): time.sleep(0.02)
def tell(name): open(cues + name, 'w').close()
os.makedirs(old, exist_ok=True)
if os.environ['PMI_RANK'] == '1':
    os.chdir(old); memory = os.urandom(64 << 20); tell('inside'); wait('go'); os.chmod('.', 0o700); tell('changed')
else:
    held = os.open(old, os.O_RDONLY); wait('inside'); os.rmdir(old); print('deleted', flush=True)
    wait('changed'); print('%o' % os.stat(held).st_mode)";
    let workload = Workload::new(2, "python3").arg("-c").arg(script).arg(elsewhere.path().to_str().unwrap());
    let mut job = workload.protected().interval("off").options("--exclude ../cues").start();
    job.prints("deleted");
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_started");
    job.cue("go");
    match job.wait() {
        outcome if outcome.code == 0 => assert_eq!(outcome.stdout, "deleted\n40700\n"),
        outcome => _ = outcome.says("close the directory before it is deleted"),
    }
}

/// A cut that comes during an `open` waits for its end. So about every other one falls before the open has been counted.
#[test]
fn an_open_that_has_made_a_read_only_file_is_not_made_again_after_a_restore() {
    let script = "import os
print('begun', flush=True)
cues = os.environ.get('TEST_CUES')
while cues and not os.access(cues + '/hurry', os.F_OK):
    for _ in range(20):
        os.close(os.open('stamp', os.O_RDWR | os.O_CREAT, 0o444)); os.unlink('stamp')";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("begun");
    for _ in 0..8 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
}

/// The journal's pins move the time of change now and then, and the test does so all the time.
#[test]
fn nor_is_it_if_the_files_time_of_change_moves_while_it_is_compared_with_what_the_lost_work_found() {
    let script = "import os
print('begun', flush=True)
while not os.access(os.environ['TEST_CUES'] + '/hurry', os.F_OK):
    for _ in range(20):
        os.close(os.open('stamp', os.O_RDWR | os.O_CREAT, 0o444)); os.unlink('stamp')";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("begun");
    for _ in 0..8 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("rank_started");
        // This file, if the cut has fallen within its open. A later one is none of the test's business.
        let stamp = fs::File::open(job.sandbox.path("work/stamp"));
        let began = std::time::Instant::now();
        while let Ok(stamp) = &stamp
            && began.elapsed().as_millis() < 300
        {
            stamp.set_permissions(stamp.metadata().unwrap().permissions()).unwrap();
        }
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
}

/// As when another thread is at work. A name that has been given to another directory keeps nothing.
#[test]
fn a_directory_keeps_its_inode_number_though_other_calls_come_between_its_stat_and_the_cut() {
    let script = "import os, time
def at(name):
    print('at', name, flush=True)
    while not os.access(os.environ['TEST_CUES'] + '/' + name, os.F_OK): time.sleep(0.02)
os.mkdir('old'); os.mkdir('reused'); before, moved = os.lstat('old'), os.lstat('reused')
os.stat('.'); os.rename('reused', 'moved'); os.mkdir('reused'); at('saved')
found = [os.path.samestat(*it) for it in [(before, os.stat('old')), (moved, os.stat('moved'))]]
os.rmdir('old'); at('lost'); print(found)";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("at saved");
    job.snapshot_now();
    let _held = fs::File::open(job.sandbox.path("work/old")).unwrap();
    job.cue("saved");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    assert!(job.wait().exits_with(0).stdout.ends_with("[True, True]\n"));
}

/// Python's `rmtree` compares them, and takes a difference for a symbolic link.
#[test]
fn a_directory_keeps_its_inode_number_from_a_stat_before_the_cut_to_an_fstat_after_it() {
    let script = "import os, time
def at(name):
    print('at', name, flush=True)
    while not os.access(os.environ['TEST_CUES'] + '/' + name, os.F_OK): time.sleep(0.02)
os.mkdir('old'); before = os.lstat('old'); at('saved')
is_same = os.path.samestat(before, os.fstat(os.open('old', os.O_RDONLY)))
os.rmdir('old'); at('lost'); print(is_same)";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("at saved");
    job.snapshot_now();
    // Its number must not be free for the directory that the rollback makes.
    let _held = fs::File::open(job.sandbox.path("work/old")).unwrap();
    job.cue("saved");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    assert!(job.wait().exits_with(0).stdout.ends_with("True\n"));
}

#[test]
fn on_one_machine_temporary_files_reach_the_next_allocation_and_stay_at_the_end() {
    let workload = habit("temporary").env("ELSEWHERE", "/var/tmp");
    let sandbox = workload.sandbox();
    let allocation = |sandbox: &Sandbox, name: &str| {
        let temporary = sandbox.make_folder(name);
        sandbox.write(temporary.join("staged"), "");
        workload.protected().options("--archive ../archive").env("TMPDIR", temporary.to_str().unwrap())
    };
    let mut job = allocation(&sandbox, "first").start_in(sandbox);
    // Emptied, as a private `/tmp` is, and then under another name.
    for next in ["first", "second"] {
        go_past_a_commit(&mut job);
        job.cutline("suspend").exits_with(0);
        job.wait().exits_with(75);
        fs::remove_dir_all(job.sandbox.path("first")).unwrap();
        job.next_allocation(&allocation(&job.sandbox, next));
        job.next("restore_finished");
    }
    // With work that has to be done again.
    go_past_a_commit(&mut job);
    job.kill_everything();
    fs::remove_dir_all(job.sandbox.path("second")).unwrap();
    job.run_instead(&allocation(&job.sandbox, "third"));
    job.ends_as_a_plain_run_bar_repeats();
    let names =
        Vec::from_iter(fs::read_dir(job.sandbox.path("third")).unwrap().map(|it| it.unwrap().file_name()));
    assert!(names.contains(&"staged".into()) && names.contains(&"log.3".into()), "{names:?}");
    assert!(!names.iter().any(|it| it.to_string_lossy().starts_with(".cutline")), "{names:?}");
}

#[test]
fn of_the_ranks_that_race_to_rename_a_file_one_wins() {
    let mut job = Workload::new(4, program("files/claims")).protected().interval("off").start();
    assert_eq!(job.wait().exits_with(0).stdout, "1000 tasks done\n");
}

#[test]
fn no_rank_links_a_file_that_another_has_just_deleted() {
    let mut job = Workload::new(4, program("files/claims")).arg("link").protected().interval("off").start();
    assert_eq!(job.wait().exits_with(0).stdout, "1000 tasks done\n");
}
