//! What programs do with their threads, signals, clocks and memory: one small program for each habit.
//! Each is restored several times, and must then end as a plain run does.

use cutline_tests::*;

const LOSSES: usize = 4;

/// Two ranks, so that every loss both restores one in place and moves one to another node.
fn habit(name: &str) -> Workload {
    Workload::new(2, program(&format!("process/{name}"))).comparing(sorted)
}

/// Both ranks print the same lines, in no particular order between them.
fn sorted(output: &str) -> String {
    let mut lines: Vec<_> = output.split_inclusive('\n').collect();
    lines.sort();
    lines.concat()
}

macro_rules! promises {
    ($($promise:ident: $program:literal,)+) => {$(
        #[test]
        fn $promise() {
            habit($program).survives_node_losses(LOSSES);
        }
    )+};
}

promises! {
    a_restored_rank_is_the_sender_of_its_own_signals: "own_sender",
    openmp_teams_compute_the_same_bits: "openmp",
    threads_cannot_hide_from_a_cut: "blocked_threads",
    locks_still_know_their_owners: "locks",
    threads_may_start_and_end_during_a_cut: "thread_churn",
    the_main_thread_may_end_first: "main_leaves",
    remembered_ids_names_and_limits_stay_good: "identity",
    a_cut_may_fall_inside_a_signal_handler: "handlers",
    what_a_handler_writes_during_an_mpi_call_is_rolled_back: "handler_writes",
    a_mapped_file_is_saved_as_it_was_at_the_cut: "mapped_input",
    dropped_pages_of_a_mapped_file_come_back_from_the_file: "dropped_pages",
    pending_signals_arrive_once_and_in_order: "pending_signals",
    nor_is_one_lost_whose_sender_has_been_reaped: "signal_of_reaped_child",
    no_call_has_its_effect_twice_at_a_protected_mapping: "results_into_mapping",
    a_signal_looks_the_same_after_a_restore: "signal_details",
    stacks_may_be_switched_and_handlers_left_by_a_jump: "coroutines",
    nothing_is_written_below_a_nearly_full_stack: "tight_stacks",
    a_handler_runs_on_the_stack_that_it_has_asked_for_and_may_switch_away: "preempted",
    a_leader_stays_one_and_a_sockets_name_is_undone: "standing",
    two_openings_of_one_pipe_stay_two: "pipe_twice",
    an_edge_triggered_event_comes_exactly_once: "edges",
    what_the_c_library_opens_for_an_instant_is_not_refused: "lookups",
    a_memfd_and_a_deleted_working_directory_stay_what_they_were: "nameless",
    timers_keep_running: "timers",
    a_timer_that_is_due_at_the_cut_goes_on_repeating: "overdue_timer",
    no_clock_runs_backwards: "clocks",
    no_wait_is_cut_short: "waits",
    nor_is_a_long_send_or_receive_on_a_socket_pair: "socket_pairs",
    memory_goes_on_growing_and_shrinking: "growing_memory",
    an_image_is_of_the_cut_whatever_is_done_to_the_memory_meanwhile: "restless_memory",
    memory_that_a_fork_would_get_wrong_is_saved_right: "odd_memory",
    a_private_mapping_of_dev_zero_is_ordinary_memory: "zero_device",
    thread_local_variables_may_be_large: "thread_locals",
    fork_handlers_may_write_and_wait_for_threads_that_do: "fork_handlers",
    libraries_may_be_loaded_at_any_time: "libraries",
    a_rank_that_stores_to_a_file_may_fork_while_it_loads_a_library: "forks_beside_the_loader",
    vector_registers_and_rounding_survive: "registers",
    fortran_computes_the_same_bits: "fortran",
}

#[test]
fn a_child_goes_its_way_whatever_the_checkpointer_was_doing_at_the_fork() {
    let mut job = habit("forks").protected().interval("10ms").start();
    job.wait_until("a hundred commits", |job| job.all("snapshot_committed").len() >= 100);
    job.ends_as_a_plain_run();
}

#[test]
fn python_with_numpy_computes_the_same_bits() {
    let script = include_str!("../../programs/process/arrays.py");
    let python = Workload::new(2, "/usr/bin/python3").arg("arrays.py").input("arrays.py", script);
    python.comparing(sorted).survives_node_losses(LOSSES);
}

#[test]
fn a_connection_to_sssd_comes_back_closed() {
    let workload = Workload::new(1, program("process/user_lookup"));
    let sandbox = workload.sandbox();
    let path = sandbox.make_folder("tmp/sss/pipes").join("nss");
    let _daemon = std::os::unix::net::UnixListener::bind(&path).unwrap();
    std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    let mut job = workload.arg(path.to_str().unwrap()).protected().start_in(sandbox);
    job.prints("connected");
    for _ in 0..2 {
        job.fresh_commit();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
}

#[test]
fn a_restored_rank_and_its_scripts_find_it_under_its_old_ids() {
    let mut job = Workload::new(1, program("process/own_entries")).protected().interval("off").start();
    job.prints("waiting");
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

/// B2300 and B2304. Rank 0 leads its processes, and rank 1 is the child of a wrapper.
#[test]
fn a_rank_finds_its_own_family_in_proc_and_no_other() {
    let script = "[ $OMPI_COMM_WORLD_RANK = 0 ] && how=exec; $how python3 family.py; exit $?";
    let looking = Workload::new(2, "sh").arg("-c").arg(script).comparing(sorted);
    let looking = looking.input("family.py", include_str!("../../programs/process/family_in_proc.py"));
    let mut job = looking.protected().start();
    job.wait_until("both ranks", |job| job.stdout().lines().count() == 2);
    for rank in [0, 1] {
        (0..3).for_each(|_| _ = job.fresh_commit());
        job.kill_rank(rank);
        job.next("restore_finished");
    }
    job.fresh_commit();
    job.ends_as_a_plain_run();
}

/// B2302.
#[test]
fn julias_question_for_a_debugger_finds_none() {
    let script = "import ctypes as c; print(c.CDLL(None, use_errno=True).syscall(1008, 0, 0, 0, 0, 0, 0), c.get_errno())";
    let asking = Workload::new(1, "python3").arg("-c").arg(script);
    assert_eq!(asking.protected().run().exits_with(0).stdout, format!("-1 {}\n", libc::ENOSYS));
}

#[test]
fn a_restored_rank_keeps_its_id_across_exec() {
    let mut job = Workload::new(1, program("process/turns_into")).protected().interval("off").start();
    for stage in ["before", "after"] {
        job.prints(stage);
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
        job.cue(stage);
    }
    assert_eq!(job.finish().exits_with(0).stdout, "before\nafter\npassed\n");
}

/// The node goes too, so that the rank has another parent.
fn comes_through_a_move(name: &str) {
    let mut job = Workload::new(1, program(name)).protected().spares(2).interval("off").start();
    job.prints("waiting");
    job.snapshot_now();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.snapshot_now();
    assert_eq!(job.finish().exits_with(0).stdout, "waiting\npassed\n");
}

#[test]
fn a_restored_rank_reads_its_old_ids_in_proc() {
    comes_through_a_move("process/own_contents");
}

#[test]
fn a_restored_rank_keeps_its_parent_across_exec() {
    comes_through_a_move("process/keeps_parent");
}

#[test]
fn a_mapping_that_was_restored_in_pieces_can_be_grown() {
    comes_through_a_move("process/regrows");
}

#[test]
fn arrays_that_together_are_larger_than_the_machine_are_saved() {
    // With 2, no program is given such arrays.
    if std::fs::read_to_string("/proc/sys/vm/overcommit_memory").unwrap().trim() != "2" {
        comes_through_a_move("process/sparse_arrays");
    }
}

/// As under `vm.overcommit_memory=2`, which cannot be set for one test.
#[test]
fn a_rank_that_can_never_be_cloned_is_refused_and_one_that_has_a_commit_is_not() {
    if cutline_tests::as_root() {
        let plan = || Workload::new(1, program("process/keeps_parent")).protected();
        let forbid_clones = |job: &mut cutline_tests::Job| {
            job.prints("waiting");
            cutline_tests::Injection::start(&[job.pid_of(0)], "clone:error=ENOMEM", &[])
        };
        let mut job = plan().interval("off").start();
        let _injection = forbid_clones(&mut job);
        assert_ne!(job.cutline("snapshot").code, 0);
        job.wait().exits_with(2).says("vm.overcommit_memory");

        let mut job = plan().start();
        job.fresh_commit();
        let injection = forbid_clones(&mut job);
        job.wait_until("three snapshots fail", |job| job.all("snapshot_aborted").len() >= 3);
        drop(injection);
        job.finish().exits_with(0);
    }
}

#[test]
fn a_program_starts_with_errno_zero() {
    Workload::new(1, program("process/first_errno")).protected().run().exits_with(0);
}

#[track_caller]
fn is_refused_as(name: &str, resource: &str) {
    let mut job = Workload::new(1, program(&format!("process/{name}"))).protected().start();
    let outcome = job.wait().says("rank 0").says(resource);
    assert_ne!(outcome.code, 0);
    assert!(job.all("snapshot_committed").is_empty());
}

#[test]
fn memory_shared_with_other_processes_is_refused_by_name() {
    is_refused_as("shares_memory", "shared memory");
}

#[test]
fn memory_that_is_seen_at_two_addresses_is_refused_by_name() {
    is_refused_as("mirrors_memory", "shared memory twice");
}

#[test]
fn written_pages_may_be_dropped_though_the_program_has_deleted_their_file() {
    habit("dropped_pages").arg("delete-written").survives_node_losses(LOSSES);
}

#[test]
fn dropping_written_pages_whose_file_is_gone_stops_the_run() {
    let mut job = habit("dropped_pages").protected().options("--exclude .").interval("off").start();
    let written = |job: &Job| {
        let paths = std::fs::read_dir(job.sandbox.path("work")).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.to_string_lossy().contains("/written.")))
    };
    job.wait_until("both ranks' tables", |job| written(job).len() == 2 && job.stdout().lines().count() == 2);
    job.snapshot_now();
    written(&job).iter().for_each(|path| std::fs::remove_file(path).unwrap());
    job.kill_rank(0);
    assert_ne!(job.wait().says("cannot drop pages of a private mapping").code, 0);
}

/// B1145.
#[test]
fn dropped_pages_of_the_programs_own_tables_come_back_from_its_file_and_from_no_other() {
    for is_replaced in [false, true] {
        let mut job = Workload::new(1, program("process/dropped_tables")).protected().interval("off").start();
        job.prints("written");
        for _ in 0..2 {
            job.snapshot_now();
            job.kill_rank(0);
            job.next("restore_finished");
        }
        if is_replaced {
            let (installed, aside) = (job.sandbox.path("bin/dropped_tables"), job.sandbox.path("bin/aside"));
            std::fs::rename(&installed, &aside).unwrap();
            std::fs::copy("/usr/bin/python3", &installed).unwrap();
            job.cue("drop");
            assert_ne!(job.wait().says("cannot drop pages of the variables of").code, 0);
        } else {
            job.cue("drop");
            job.ends_as_a_plain_run();
        }
    }
}

#[test]
fn shared_memory_that_cannot_be_read_is_not_saved_as_zeros() {
    let mut job = Workload::new(1, program("process/unreadable_memory")).protected().start();
    job.prints("stretched");
    job.skip_to_now();
    let started = job.next("snapshot_started").snapshot();
    job.wait_until("an abort", |job| job.all("snapshot_aborted").iter().any(|it| it.snapshot() == started));
    job.finish().exits_with(0);
}

#[test]
fn libraries_are_told_apart_although_their_files_have_other_inode_numbers() {
    let library = |name| std::fs::read(format!("/usr/lib/x86_64-linux-gnu/{name}")).unwrap();
    let workload = Workload::new(1, program("process/renumbered_libraries"));
    let workload =
        workload.input("gone.so", library("libutil.so.1")).input("kept.so", library("libanl.so.1"));
    let mut job = workload.protected().interval("off").start();
    job.prints("loaded");
    job.snapshot_now();
    job.kill_everything();
    let rename = |from, to| std::fs::rename(job.sandbox.path(from), job.sandbox.path(to)).unwrap();
    job.sandbox.write("work/copy.so", library("libanl.so.1"));
    rename("work/copy.so", "work/kept.so");
    rename("work/gone.so", "work/heir.so");
    job.sandbox.write("work/heir.so", library("libquadmath.so.0"));
    job.run_instead(&workload.protected().interval("off").options("--resume"));
    job.finish().exits_with(0);
}

/// The loop does little else, so many a cut falls between the translation of the id and the call.
#[test]
fn a_look_at_the_ranks_entry_in_proc_may_be_cut_in_the_middle() {
    let script = "import os
print('begun', flush=True)
cues, status = os.environ.get('TEST_CUES'), b'/proc/%d/status' % os.getpid()
while cues and not os.access(cues + '/hurry', os.F_OK):
    assert all(map(os.access, [status] * 1000, [os.R_OK] * 1000))";
    let mut job = Workload::new(1, "python3").arg("-c").arg(script).protected().interval("off").start();
    job.prints("begun");
    for _ in 0..12 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
}

#[test]
fn a_file_call_fits_the_classic_signal_stack() {
    file_calls_take_little_stack(Workload::new(1, program("process/signal_stack")));
}

#[test]
fn a_file_call_fits_a_coroutines_small_stack() {
    file_calls_take_little_stack(Workload::new(1, program("process/signal_stack")).arg("coroutine"));
}

/// B1450. The loader would take more than that to bind a function.
#[test]
fn an_mpi_call_takes_little_more_of_a_coroutines_stack_than_in_a_plain_run() {
    let calls = Workload::new(2, program("mpi/small_stack")).env("LD_BIND_NOW", "1");
    assert_eq!(calls.protected().interval("off").run().exits_with(0).stdout, "");
    assert_eq!(calls.arg("cold").protected().interval("off").run().exits_with(0).stdout, "");
}

/// B1450
#[test]
fn jumps_out_of_a_coroutines_calls_do_not_use_up_the_mappings() {
    let jumps = Workload::new(1, program("process/many_jumps"));
    assert_eq!(jumps.protected().interval("off").run().exits_with(0).stdout, "steady\n");
}

fn file_calls_take_little_stack(calls: Workload) {
    let mut job = calls.input("input", "1\n").input("old", "2\n").protected().interval("off").start();
    job.prints("ready");
    job.snapshot_now();
    job.cue("call");
    job.prints("done");
    // Work that is redone takes other paths.
    job.kill_rank(0);
    job.next("restore_finished");
    let printed = job.finish().exits_with(0).stdout;
    assert!(!printed.contains("takes"), "{printed}");
}

#[test]
fn a_free_descriptor_number_stays_free_while_snapshots_are_taken() {
    let mut job = Workload::new(1, program("process/free_numbers")).protected().start();
    for _ in 0..2 {
        (0..3).for_each(|_| _ = job.fresh_commit());
        job.kill_rank(0);
        job.next("restore_finished");
    }
    assert_eq!(job.finish().exits_with(0).stdout, "0 surprises\n");
    assert_eq!(job.all("restore_finished").len(), 2);
}

#[test]
fn one_threads_dup2_leaves_another_threads_free_number_alone() {
    let threads = Workload::new(1, program("process/free_numbers_of_threads"));
    assert_eq!(threads.protected().interval("off").start().wait().exits_with(0).stdout, "0 surprises\n");
}

#[test]
fn no_cut_makes_a_read_of_zeros_or_of_random_bytes_short() {
    let reading = Workload::new(1, program("process/endless_reads"));
    let mut job = reading.protected().interval("off").start();
    for way in ["getrandom", "strong_random", "read", "pread", "readv"] {
        job.prints(&format!("by {way}\n"));
        (0..3).for_each(|_| _ = job.snapshot_now());
        job.cue(way);
    }
    let printed = job.finish().exits_with(0).stdout;
    assert!(!printed.contains("short"), "{printed}");
}

/// It reads the kernel's id from `/proc/self`, and asks for that next. Only a later restore makes it an id that the program never had.
#[test]
fn a_cut_within_realpath_of_the_programs_own_file_does_not_change_the_answer() {
    let resolving = Workload::new(1, program("process/own_program")).arg("realpath");
    let mut job = resolving.protected().interval("off").start();
    job.prints("asking");
    for _ in 0..3 {
        job.snapshot_now();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.ends_as_a_plain_run();
}

/// The kernel knows a restored process as the restorer. Only the first restore makes that difference.
#[test]
fn a_cut_within_a_question_about_the_programs_own_file_does_not_change_the_answer() {
    let mut job = Workload::new(1, program("process/own_program")).protected().interval("off").start();
    job.prints("asking");
    job.snapshot_now();
    job.kill_rank(0);
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}
