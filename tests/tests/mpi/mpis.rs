//! On every supported MPI, each part of MPI comes through node losses with a plain run's bits (P11, P13).

use cutline_tests::{Mpi, Workload, repository};
use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// Not a power of two, so that reductions take their irregular paths.
const RANKS: usize = 3;
const LOSSES: usize = 3;
const REFUSED: i32 = 2;

fn exercise(mpi: Mpi, part: &str) -> Workload {
    Workload::new(RANKS, mpi.program(&format!("mpi/{part}"))).on(mpi)
}

fn corner(mpi: Mpi, name: &str) -> Workload {
    Workload::new(2, mpi.program("mpi/corners")).arg(name).on(mpi)
}

/// Open MPI 4 makes its windows in another way for a program that may use threads.
fn at_both_thread_levels(workload: Workload) -> [Workload; 2] {
    [workload.clone(), workload.env("THREADED", "1")]
}

#[track_caller]
fn runs_as_plain(workload: Workload) {
    workload.protected().interval("off").start().ends_as_a_plain_run();
}

fn ensemble(mpi: Mpi) -> Workload {
    let script = std::fs::read(repository().join("tests/programs/mpi/ensemble.py")).unwrap();
    let python = if mpi == Mpi::OpenMpi { "/usr/bin/python3" } else { "python3" };
    let workload = Workload::new(RANKS, python).arg("ensemble.py").input("ensemble.py", script).on(mpi);
    workload.env("OPENBLAS_NUM_THREADS", "1")
}

macro_rules! promises {
    ($module:ident: $mpi:expr $(, #[$attribute:meta])?) => {
        mod $module {
            use super::*;

            #[test] $(#[$attribute])?
            fn collectives_add_in_the_same_order() {
                exercise($mpi, "collectives").survives_node_losses(LOSSES);
            }

            #[test] $(#[$attribute])?
            fn it_generates_and_patches_no_code_on_an_old_kernel() {
                runs_as_plain(exercise($mpi, "collectives").env("CUTLINE_NO_SYSCALL_DISPATCH", "1"));
            }

            /// B2001, B2200 and B2201.
            #[test] $(#[$attribute])?
            fn a_compare_and_swap_is_atomic_with_a_fetch_and_op() {
                let handing = Workload::new(4, $mpi.program("mpi/mixed_atomics")).on($mpi);
                let [single, threaded] = at_both_thread_levels(handing);
                let threaded = threaded.env("OMPI_MCA_osc_rdma_acc_single_intrinsic", "1");
                // Open MPI 4 is refused dynamic windows at that level.
                let threaded = if $mpi == Mpi::OpenMpi { (threaded.env("NO_DYNAMIC", "1"), 8) } else { (threaded, 12) };
                for (run, windows) in [(single, 12), threaded] {
                    assert_eq!(run.protected().interval("off").run().exits_with(0).stdout, "1200\n".repeat(windows));
                }
            }

            #[test] $(#[$attribute])?
            fn messages_arrive_once_however_they_are_sent_and_probed() {
                exercise($mpi, "messages").survives_node_losses(LOSSES);
            }

            #[test] $(#[$attribute])?
            fn two_cpp_programs_talk_through_intercommunicators() {
                let second = $mpi.program("mpi/communicators");
                exercise($mpi, "communicators").and(1, second).survives_node_losses(LOSSES);
            }

            #[test] $(#[$attribute])?
            fn one_sided_calls_take_effect_once() {
                // For the plain run: within one node, Open MPI 4.1.4's default crashes in a compare-and-swap.
                let windows = exercise($mpi, "windows").env("OMPI_MCA_osc", if $mpi == Mpi::OpenMpi { "sm,pt2pt" } else { "^ucx" });
                windows.survives_node_losses(LOSSES);
            }

            #[test] $(#[$attribute])?
            fn files_written_with_mpi_io_end_the_same() {
                exercise($mpi, "io").survives_node_losses(LOSSES);
            }

            #[test] $(#[$attribute])?
            fn threads_may_all_call_mpi_at_once() {
                exercise($mpi, "threads").survives_node_losses(LOSSES);
            }

            #[test] $(#[$attribute])?
            fn a_thread_may_restart_or_free_a_send_that_another_is_completing() {
                runs_as_plain(Workload::new(1, $mpi.program("mpi/racing_sends")).on($mpi));
            }

            #[test] $(#[$attribute])?
            fn a_thread_may_free_a_receive_that_another_is_completing() {
                // It checks itself. A crash must not be hidden by a restore.
                let racing = Workload::new(1, $mpi.program("mpi/racing_receives")).on($mpi);
                let outcome = racing.protected().interval("off").run().exits_with(0);
                assert!(!outcome.stderr.contains("restoring"), "{}", outcome.stderr);
            }

            #[test] $(#[$attribute])?
            fn a_short_send_has_copied_its_buffer_on_return_even_after_a_restore() {
                let mut job = corner($mpi, "reused_buffer").protected().interval("off").start();
                job.prints("waiting");
                job.snapshot_now();
                job.kill_rank(0);
                job.next("restore_finished");
                assert_eq!(job.finish().exits_with(0).stdout, "waiting\n5000\n500\n50\n5\n");
            }

            #[test] $(#[$attribute])?
            fn accumulates_reach_the_cells_that_their_datatypes_name() {
                for workload in at_both_thread_levels(Workload::new(2, $mpi.program("mpi/accumulates")).on($mpi)) {
                    // It checks itself. A plain run of Open MPI 4.1.4 has one of the bugs too.
                    workload.protected().start_and_lose_nodes(1).finish().exits_with(0);
                }
            }

            #[test] $(#[$attribute])?
            fn a_long_fetching_accumulate_may_come_from_rows_with_a_halo() {
                let outcome = corner($mpi, "long_fetch_from_rows").protected().interval("off").run();
                assert_eq!(outcome.exits_with(0).stdout, "0 wrong\n");
            }

            #[test] $(#[$attribute])?
            fn a_long_copy_within_a_rank_may_come_from_rows_with_a_halo() {
                // It checks itself. Plain Open MPI garbles these.
                for workload in at_both_thread_levels(corner($mpi, "long_copies_from_rows")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "");
                }
            }

            #[test] $(#[$attribute])?
            fn each_rank_may_have_its_own_displacement_unit() {
                let cells = "0 0 10 11 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 10 0 11 0 0 0 0 0 0 0 0 0\n";
                for workload in at_both_thread_levels(corner($mpi, "different_units")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, cells.repeat(4));
                }
            }

            #[test] $(#[$attribute])?
            fn accumulates_of_one_rank_take_effect_in_order() {
                for workload in at_both_thread_levels(corner($mpi, "tickets")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "0 wrong\n");
                }
            }

            #[test] $(#[$attribute])?
            fn an_accumulate_into_many_scattered_cells_is_not_overtaken() {
                for workload in at_both_thread_levels(corner($mpi, "after_scattered_cells")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "");
                }
            }

            #[test] $(#[$attribute])?
            fn a_persistent_buffered_send_may_be_restarted() {
                runs_as_plain(corner($mpi, "restarted_buffered_send"));
            }

            #[test] $(#[$attribute])?
            fn a_rank_that_only_makes_buffered_sends_gets_its_buffer_back() {
                // Plain MPICH needs the sender's polls to make its first connection, so it has no answer to compare with.
                let outcome = corner($mpi, "only_buffered_sends").protected().interval("off").run().exits_with(0);
                assert_eq!(outcome.stdout, String::from_iter((0..100).map(|step| format!("{step}\n"))));
            }

            #[test] $(#[$attribute])?
            fn a_rank_may_wait_for_a_flag_in_its_own_window() {
                at_both_thread_levels(corner($mpi, "own_window")).into_iter().for_each(runs_as_plain);
            }

            #[test] $(#[$attribute])?
            fn a_rank_that_only_probes_serves_the_others() {
                for workload in at_both_thread_levels(corner($mpi, "probing_master")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "1 2 2\n");
                }
            }

            #[test] $(#[$attribute])?
            fn a_form_with_large_counts_works_whether_or_not_the_mpi_has_it() {
                runs_as_plain(exercise($mpi, "large_counts"));
            }

            #[test] $(#[$attribute])?
            fn a_matched_receive_may_be_taken_from_the_library_by_hand() {
                runs_as_plain(corner($mpi, "matched_receive_by_hand"));
            }

            #[test] $(#[$attribute])?
            fn a_message_matched_from_any_source_may_go_into_whole_rows() {
                let workload = Workload::new(4, $mpi.program("mpi/corners")).arg("matched_receive_of_rows").on($mpi);
                assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "15\n".repeat(6));
            }

            #[test] $(#[$attribute])?
            fn a_truncated_message_is_reported_and_its_sender_goes_on() {
                runs_as_plain(corner($mpi, "truncation"));
            }

            #[test] $(#[$attribute])?
            fn no_memory_is_lost_with_each_message() {
                for workload in at_both_thread_levels(corner($mpi, "leaks")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "");
                }
            }

            #[test] $(#[$attribute])?
            fn no_memory_is_lost_with_each_window() {
                for workload in at_both_thread_levels(corner($mpi, "leaks_of_windows")) {
                    assert_eq!(workload.protected().interval("off").run().exits_with(0).stdout, "");
                }
            }

            #[test] $(#[$attribute])?
            fn mpi4py_with_numpy_survives_ten_node_losses() {
                ensemble($mpi).survives_node_losses(10);
            }

            #[test] $(#[$attribute])?
            fn a_snapshot_may_fall_inside_init_and_finalize() {
                let mut job = exercise($mpi, "thresholds").protected().spares(2).start();
                for threshold in ["init", "finalize"] {
                    job.prints(&format!("late for {threshold}"));
                    let saved = job.fresh_commit();
                    job.destroy_node(&job.node_of(RANKS - 1));
                    assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
                    job.cue(threshold);
                }
                job.ends_as_a_plain_run();
            }

            #[test] $(#[$attribute])?
            fn a_rank_sleeps_in_a_blocking_call_and_never_in_a_test() {
                exercise($mpi, "patience").protected().interval("off").run().exits_with(0);
            }

            #[test] $(#[$attribute])?
            fn an_abort_ends_the_job_with_its_code() {
                exercise($mpi, "misdeeds").arg("abort").protected().run().exits_with(42);
            }

            #[test] $(#[$attribute])?
            fn what_cannot_be_protected_is_refused_with_the_cure() {
                let refusal = |misdeed| exercise($mpi, "misdeeds").arg(misdeed).protected().run().exits_with(REFUSED);
                refusal("spawn").says("MPI_Comm_spawn").says("start all the programs together");
                refusal("share").says("MPI_Win_allocate_shared").says("MPI_COMM_TYPE_SHARED");
            }

            #[test] $(#[$attribute])?
            fn a_wrapper_script_may_exec_its_program_or_start_it() {
                let wrapped = |script: &str| {
                    let workload = Workload::new(RANKS, "bash").on($mpi).arg("-c").arg(script);
                    let sandbox = workload.sandbox();
                    sandbox.install(&$mpi.program("mpi/misdeeds"));
                    workload.protected().start_in(sandbox).finish()
                };
                let outcome = wrapped("echo $PMI_RANK of $OMPI_COMM_WORLD_SIZE; exec ../bin/misdeeds none").exits_with(0);
                assert!(outcome.stdout.contains("2 of 3\n"));
                assert_eq!(wrapped("../bin/misdeeds none; echo code $?").exits_with(0).stdout.matches("code 0\n").count(), RANKS);
            }
        }
    };
}

promises!(open_mpi: Mpi::OpenMpi);
promises!(open_mpi_5: Mpi::OpenMpi5);
promises!(mpich: Mpi::Mpich);
promises!(intel: Mpi::Intel, #[ignore = "downloads 300 MB under Intel's licence"]);

/// Plain MPICH aborts instead.
#[test]
fn an_unreceived_message_is_dropped_with_its_communicator() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        runs_as_plain(corner(mpi, "freed_communicator"));
    }
}

#[test]
fn a_message_that_comes_after_the_next_communicator_is_made_is_dropped_too() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        let late = Workload::new(4, mpi.program("mpi/corners")).arg("late_for_a_freed_communicator").on(mpi);
        assert_eq!(late.protected().interval("off").run().exits_with(0).stdout, "0\n1\n2\n3\n4\n");
    }
}

#[test]
fn open_mpi_4_accumulates_pairs_that_have_gaps_or_refuses_them() {
    // It checks itself. A plain run garbles some of these, and so does a run on any other MPI.
    let pairs = Workload::new(2, Mpi::OpenMpi.program("mpi/window_of_pairs"));
    assert_eq!(pairs.protected().interval("off").run().exits_with(0).stdout, "");
    pairs.arg("short").protected().interval("off").run().exits_with(REFUSED).says("MPI_2INT");
}

#[test]
fn on_mpich_a_long_fetch_arrives_whole_even_if_it_is_of_pairs() {
    let own = corner(Mpi::Mpich, "long_fetch_of_one_type");
    for fetching in [own.clone(), own.env("OTHER", "1")] {
        assert_eq!(fetching.protected().interval("off").run().exits_with(0).stdout, "");
        assert_eq!(fetching.env("PAIRS", "1").protected().interval("off").run().exits_with(0).stdout, "");
    }
}

#[test]
fn on_mpich_long_transfers_of_structures_with_gaps_arrive_whole() {
    for name in ["mpi/long_structures", "mpi/long_structures_abi"] {
        let moving = Workload::new(2, Mpi::Mpich.program(name)).on(Mpi::Mpich);
        assert_eq!(moving.protected().interval("off").run().exits_with(0).stdout, "");
    }
}

#[test]
fn on_mpich_a_window_may_outlast_its_communicator() {
    for mpi in [Mpi::Mpich, Mpi::Mpich4] {
        let putting = corner(Mpi::Mpich, "windows_of_freed_communicators").on(mpi);
        assert_eq!(putting.protected().interval("off").run().exits_with(0).stdout, "0\n1\n2\n");
    }
}

#[test]
fn a_profiling_library_makes_no_window_keep_a_communicator() {
    let making = corner(Mpi::Mpich, "windows_of_freed_communicators").on(Mpi::Mpich4);
    let sandbox = making.sandbox();
    let library = sandbox.install(&Mpi::Mpich.program("mpi/profiled_windows"));
    let plan = making.protected().interval("off").env("LD_PRELOAD", library.to_str().unwrap());
    plan.start_in(sandbox).finish().exits_with(0);
}

#[test]
fn a_window_is_served_under_the_standard_interface_too() {
    let waiting = Workload::new(2, Mpi::Mpich.program("mpi/corners_abi")).arg("own_window").on(Mpi::Mpich);
    let outcome = waiting.env("EVERY_WAY", "1").protected().interval("off").run();
    assert_eq!(outcome.exits_with(0).stdout.lines().count(), 5);
}

#[test]
fn on_the_bundled_version_of_mpich_a_rank_may_send_itself_many_structures() {
    assert_eq!(
        corner(Mpi::Mpich, "structures_to_oneself").protected().interval("off").run().exits_with(0).stdout,
        ""
    );
}

#[test]
fn a_shared_window_with_large_counts_is_refused_too() {
    for mpi in [Mpi::Mpich, Mpi::Mpich4] {
        let sharing = exercise(Mpi::Mpich, "misdeeds").on(mpi).arg("share_large");
        sharing.protected().interval("off").run().exits_with(REFUSED).says("MPI_COMM_TYPE_SHARED");
    }
}

fn exported_calls(library: &Path) -> BTreeSet<String> {
    let listed =
        Command::new("nm").args(["-D", "--defined-only", "--just-symbols"]).arg(library).output().unwrap();
    let names = String::from_utf8(listed.stdout).unwrap();
    names.lines().filter(|it| it.starts_with("MPI_") || it.starts_with("PMPI_")).map(String::from).collect()
}

/// MPICH has all of the standard. A collective is known there by its persistent or nonblocking form.
#[test]
fn every_blocking_collective_is_seen_and_every_twin_of_a_call_that_is() {
    let sandbox = exercise(Mpi::Mpich, "misdeeds").sandbox();
    let ours = exported_calls(&Path::new(sandbox.cutline().get_program()).with_file_name("libcutline.so"));
    let all = exported_calls(&repository().join("build/mpich/lib/libmpi.so.12"));
    let is_collective = |name: &str| match name.strip_prefix("MPI_File_") {
        Some(rest) => !rest.starts_with('i') && (rest.contains("_all") || rest.contains("_ordered")),
        None => all.contains(&format!("{name}_init")) && !name.ends_with("send") && name != "MPI_Session",
    };
    let is_twin = |name: &str| {
        [name.strip_suffix("_c"), name.strip_prefix('P')].iter().flatten().any(|it| ours.contains(*it))
    };
    let wanted = Vec::from_iter(all.iter().filter(|it| is_collective(it) || is_twin(it)));
    assert!(wanted.len() > 100, "{wanted:?}");
    let missing = Vec::from_iter(wanted.into_iter().filter(|it| !ours.contains(*it)));
    assert!(missing.is_empty(), "{missing:?}");
}

/// B960.
#[test]
fn an_mpich_that_is_too_old_for_that_cure_is_refused_them() {
    let moving = Workload::new(2, Mpi::Mpich.program("mpi/long_structures")).on(Mpi::Mpich4);
    moving.protected().interval("off").run().exits_with(2).says("MPICH 4.1");
}

#[test]
fn a_rank_does_not_sleep_between_one_sided_requests_that_have_finished() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        let waiting = Workload::new(2, mpi.program("mpi/finished_requests")).on(mpi);
        assert_eq!(waiting.protected().interval("off").run().exits_with(0).stdout, "");
    }
}

#[test]
fn a_shared_file_pointer_that_open_mpi_has_no_place_for_is_refused() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        let reading = exercise(mpi, "misdeeds").arg("read_ordered").protected().interval("off");
        reading.run().exits_with(REFUSED).says("MPI_File_read_ordered").says("explicit offsets");
    }
}

#[test]
fn a_shared_file_pointer_with_no_place_is_refused_for_a_writable_file_too() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        for call in ["write_ordered", "read_shared", "get_position_shared"] {
            let using =
                exercise(mpi, "misdeeds").arg(&format!("writable_{call}")).protected().interval("off");
            using.run().exits_with(REFUSED).says(&format!("MPI_File_{call} needs")).says("explicit offsets");
        }
    }
}

/// Across a network, plain MPICH hangs in two of them.
#[test]
fn on_mpich_too_a_rank_may_wait_for_a_flag_in_its_own_window_in_every_way() {
    for workload in at_both_thread_levels(corner(Mpi::Mpich, "own_window").env("EVERY_WAY", "1")) {
        let outcome = workload.protected().interval("off").run().exits_with(0);
        assert_eq!(outcome.stdout, String::from_iter((0..5).map(|way| format!("seen in way {way}\n"))));
    }
}

/// B55.
#[test]
fn on_open_mpi_calls_that_are_taken_from_the_library_by_hand_serve_the_window_too() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        at_both_thread_levels(corner(mpi, "own_window").env("BY_HAND", "1"))
            .into_iter()
            .for_each(runs_as_plain);
    }
}

#[test]
fn an_mpich_with_no_call_that_only_polls_serves_its_window_too() {
    let waiting = corner(Mpi::Mpich, "own_window").on(Mpi::Mpich4).env("EVERY_WAY", "1");
    assert_eq!(waiting.protected().interval("off").run().exits_with(0).stdout.lines().count(), 5);
}

#[test]
fn open_mpi_5_loses_no_memory_with_each_communicator() {
    let outcome = corner(Mpi::OpenMpi5, "leaks_of_communicators").protected().interval("off").run();
    assert_eq!(outcome.exits_with(0).stdout, "");
}

#[test]
fn fortran_that_polls_for_its_halo_survives() {
    exercise(Mpi::OpenMpi, "diffusion").survives_node_losses(LOSSES);
}

#[test]
fn fortran_built_for_debians_mpich_is_refused_there_and_survives_on_the_wheel() {
    let diffusion = exercise(Mpi::Mpich, "diffusion");
    diffusion
        .clone()
        .on(Mpi::default())
        .protected()
        .run()
        .exits_with(REFUSED)
        .says("built without libfabric");
    diffusion.survives_node_losses(LOSSES);
}

/// Plain MPICH adds in another order for each of these.
#[test]
fn the_sums_of_mpich_do_not_depend_on_which_ranks_share_a_node() {
    let sums = Workload::new(4, Mpi::Mpich.program("mpi/collectives")).on(Mpi::Mpich);
    let [together, in_pairs, apart] =
        [1, 2, 4].map(|nodes| sums.protected().nodes(nodes).interval("off").run().exits_with(0).stdout);
    assert!(together.contains("step 299") && together == in_pairs && together == apart);
}

#[test]
fn a_users_own_choice_of_transport_cannot_bypass_the_channels() {
    let settings = "pml = ob1\nbtl = self,tcp\n";
    let workload = exercise(Mpi::OpenMpi, "messages").input("settings", settings);
    workload
        .env("OMPI_MCA_mca_base_param_files", "settings")
        .env("OMPI_MCA_pml", "ob1")
        .survives_node_losses(1);
}

#[test]
fn hpc_challenge_passes_its_own_checks_through_ten_node_losses() {
    const LOSSES: usize = 10;
    let settings = std::fs::read_to_string("/usr/share/doc/hpcc/examples/_hpccinf.txt").unwrap();
    let workload = Workload::new(4, "hpcc").input("hpccinf.txt", settings.replacen("1000 ", "2000 ", 1));
    let sandbox = workload.sandbox();
    let lingering = sandbox.install(&Mpi::OpenMpi.program("mpi/lingering"));
    let plan = workload.protected().spares(LOSSES).env("LD_PRELOAD", lingering.to_str().unwrap());
    let mut job = plan.env("OPENBLAS_NUM_THREADS", "1").start_in(sandbox);

    let report = |job: &cutline_tests::Job| job.sandbox.read("work/hpccoutf.txt");
    for loss in 0..LOSSES {
        job.wait_until("another section begins", |job| report(job).matches("Begin of").count() > loss);
        let saved = job.fresh_commit();
        job.destroy_node(&job.node_of(loss % 4));
        assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    }
    job.finish().exits_with(0);

    let report = report(&job);
    for line in ["Success=1", "MPIRandomAccess_Errors=0", "PTRANS_residual=0", "End of HPC Challenge tests."]
    {
        assert_eq!(report.lines().filter(|found| *found == line).count(), 1, "{line} in:\n{report}");
    }
    assert!(!report.contains("FAILED"), "{report}");
}
