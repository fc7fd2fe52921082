//! One `EIO` or `ESTALE` costs a run some time at most, and an error that stays is never met in silence.

use cutline_tests::{Injection, Job, Plan, Workload, as_root, patiently, program};
use rustix::process::Pid;
use std::path::{Path, PathBuf};

const SYNCS: &str = "fsync,fdatasync,syncfs";

fn appending() -> Plan {
    Workload::new(2, program("files/append")).args("1000").protected()
}

/// A job whose only commit is the one returned, and that has written more since.
fn saved_once(plan: Plan) -> (Job, Option<u64>) {
    let mut job = plan.interval("off").start();
    job.wait_until("some output", |job| !job.sandbox.read("work/common").is_empty());
    let saved = job.snapshot_now().snapshot();
    writes_more(&mut job);
    (job, saved)
}

fn writes_more(job: &mut Job) {
    let before = job.sandbox.read("work/common").len();
    job.wait_until("more output", |job| job.sandbox.read("work/common").len() > before + 100);
}

fn agents(job: &Job) -> Vec<Pid> {
    job.all("node_up").iter().map(|up| job.agent_of(&up.node())).collect()
}

fn packs_in(directory: &Path) -> Vec<PathBuf> {
    let entries = directory.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    let below = entries.flat_map(|path| packs_in(&path).into_iter().chain([path]));
    below.filter(|path| path.extension().is_some_and(|extension| extension == "pack")).collect()
}

fn failing_output_sync(job: &Job, error: &str) -> Injection {
    let fault = format!("{SYNCS}:error={error}");
    Injection::start(&[job.agent_of(&job.node_of(0))], &fault, &[job.sandbox.path("work/brief.0")])
}

#[test]
fn a_failed_sync_of_the_journal_restores_the_last_commit() {
    if as_root() {
        // Bytes that are overwritten must be safe in the journal first, however that is organised.
        let mut job =
            Workload::new(2, program("files/in_place")).args("1000").protected().interval("off").start();
        job.prints("step 3 ");
        let saved = job.snapshot_now().snapshot();
        let injection = Injection::start(&[job.pid_of(0)], &format!("{SYNCS}:error=EIO:when=1"), &[]);
        // After a cut, the rank has to write undo records again.
        job.cutline("snapshot");
        injection.end_after_first();
        assert!(job.next("restore_finished").snapshot() >= saved);
        job.ends_as_a_plain_run();
    }
}

#[test]
fn a_stale_handle_during_a_rollback_does_not_end_the_run() {
    if as_root() {
        let (mut job, saved) = saved_once(appending());
        let fault = "ftruncate,truncate:error=ESTALE:when=1";
        let injection = Injection::start(&agents(&job), fault, &[job.sandbox.path("work/brief.0")]);
        job.kill_rank(1);
        injection.end_after_first();
        assert_eq!(job.next("restore_finished").snapshot(), saved);
        job.ends_as_a_plain_run();
    }
}

/// The kernel reports a lost write once. A second sync succeeds, and would commit a file with a hole in it.
#[test]
fn output_whose_sync_has_failed_is_written_again_before_anything_commits() {
    // NFS says only at the sync that the quota was exceeded, and has dropped the data by then.
    for error in ["EIO:when=1", "EDQUOT:when=1"].into_iter().filter(|_| as_root()) {
        let (mut job, saved) = saved_once(appending());
        let injection = failing_output_sync(&job, error);
        std::thread::scope(|scope| {
            scope.spawn(|| injection.end_after_first());
            job.cutline("snapshot");
        });
        let is_decisive = |kind: &str| ["restore_started", "snapshot_committed"].contains(&kind);
        let decisive = |job: &Job| job.events().into_iter().filter(|it| is_decisive(it.text("event"))).nth(1);
        job.wait_until("a restore or a commit", |job| decisive(job).is_some());
        let first = decisive(&job).unwrap();
        assert!(first.is("restore_started") && first.snapshot() == saved, "{first:?}");
        job.ends_as_a_plain_run();
    }
}

#[test]
fn a_node_whose_syncs_keep_failing_at_the_end_is_replaced() {
    if as_root() {
        let (mut job, _) = saved_once(appending());
        let (failing, injection) = (job.node_of(0), failing_output_sync(&job, "EIO"));
        job.ends_as_a_plain_run();
        assert!(injection.has_struck() && job.node_of(0) != failing);
        assert!(job.stderr().contains("Input/output error"));
    }
}

#[test]
fn an_error_that_stays_on_every_node_stops_the_run_which_resumes_once_it_is_gone() {
    if as_root() {
        let (mut job, _) = saved_once(appending());
        let fault = "ftruncate,truncate:error=EIO";
        let injection = Injection::start(&agents(&job), fault, &[job.sandbox.path("work/brief.0")]);
        job.kill_rank(1);
        job.wait().exits_with(65).says("restores in a row have failed").says("Input/output error");
        drop(injection);
        job.run_again();
        job.ends_as_a_plain_run();
    }
}

#[test]
fn a_file_server_that_answers_only_with_errors_uses_up_no_restores() {
    if as_root() {
        let (mut job, _) = saved_once(appending());
        let paths = ["work", "work/brief.0"].map(|name| job.sandbox.path(name));
        let injection = Injection::start(&agents(&job), "statfs,ftruncate,truncate:error=EIO", &paths);
        job.kill_rank(1);
        job.wait_until("a wait or a failure", |job| job.stderr().contains("Input/output error"));
        drop(injection);
        job.ends_as_a_plain_run();
        assert_eq!(job.all("restore_started").len(), 1);
    }
}

#[test]
fn one_failed_read_does_not_condemn_the_last_copy() {
    if as_root() {
        let (mut job, saved) = saved_once(appending());
        let packs = packs_in(&job.sandbox.path("state"));
        let injection = Injection::start(&agents(&job), "pread64:error=EIO:when=1", &packs);
        job.destroy_node(&job.node_of(1));
        assert_eq!(job.next("restore_finished").snapshot(), saved);
        injection.end_after_first();
        job.ends_as_a_plain_run();
    }
}

/// Each read that fails is tried again for over half a second, and a real image has thousands of chunks (B646).
#[test]
fn a_store_that_cannot_be_read_is_not_asked_for_one_chunk_after_another() {
    if as_root() {
        let (mut job, _) = saved_once(appending());
        let packs = packs_in(&job.sandbox.path("state"));
        let injection = Injection::start(&agents(&job), "pread64:error=EIO", &packs);
        let saved = job.snapshot_now().snapshot();
        let strikes = injection.strikes();
        drop(injection);
        assert!((1..200).contains(&strikes), "{strikes} reads have failed");
        job.kill_rank(1);
        assert_eq!(job.next("restore_finished").snapshot(), saved);
        job.ends_as_a_plain_run();
    }
}

/// The other disk had no part in the snapshot, and can only be cleaned with the records that the commit would drop (B663).
#[test]
fn a_commit_that_is_slow_drops_no_records_on_a_disk_that_has_taken_the_place_of_its_own() {
    if as_root() {
        let workload = Workload::new(2, program("ring")).input("disk/input", "");
        let mut job = workload.protected().spares(0).interval("off").options("--local disk").start();
        job.ranks_start(2);
        let mut names = job.sandbox.path("work/disk").read_dir().unwrap().map(|it| it.unwrap().file_name());
        let journal = names.find(|name| name != "input").unwrap();
        let floor_on = |disk: &Path| disk.join(&journal).join("floor.1").is_symlink();
        let (place, shelf) = (job.sandbox.path("work/disk"), job.sandbox.path("tmp/disk"));
        let injection = Injection::start(&agents(&job), "symlink,symlinkat:delay_enter=1s", &[]);
        std::thread::scope(|scope| {
            scope.spawn(|| job.cutline("snapshot"));
            // The journals of shared files and of `$TMPDIR` come first. Any may be reached through a descriptor.
            let leads_to = |call: &str| {
                let (thread, fd) = (call.split(' ').next()?, call.split_once("/fd/")?.1.split('/').next()?);
                std::fs::read_link(format!("/proc/{thread}/fd/{fd}")).ok()
            };
            let is_it = |call: &str| {
                call.contains("floor.1")
                    && (call.contains("/disk/") || leads_to(call).is_some_and(|it| it.starts_with(&place)))
            };
            patiently("the commit to reach the disk", || injection.is_holding(is_it).then_some(()));
            std::fs::rename(&place, &shelf).unwrap();
            job.sandbox.make_folder(Path::new("work/disk").join(&journal));
            patiently("a floor", || (floor_on(&place) || floor_on(&shelf)).then_some(()));
            drop(injection);
        });
        assert!(!floor_on(&place));
    }
}

#[test]
fn a_stale_handle_in_the_archive_does_not_end_the_next_allocation() {
    let plan = appending().interval("off").options("--archive ../archive");
    let (mut job, _) = saved_once(plan.clone());
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let packs = packs_in(&job.sandbox.path("archive"));
    let paths = String::from_iter(packs.iter().map(|pack| format!(" -P {}", pack.display())));
    let tracing = "-f --seccomp-bpf -o ../trace -e trace=pread64 -e inject=pread64:error=ESTALE:when=1";
    job.next_allocation(&plan.traced(&format!("{tracing}{paths}")));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
    assert!(job.sandbox.read("trace").contains("INJECTED"));
}

#[test]
fn a_rank_whose_log_cannot_be_read_or_written_any_more_is_restored() {
    if as_root() {
        for call in ["pread64", "pwrite64"] {
            let (mut job, saved) = saved_once(appending());
            let log = [job.sandbox.path("state/logs/rank-0.out")];
            let _injection =
                Injection::start(&[job.agent_of(&job.node_of(0))], &format!("{call}:error=EIO"), &log);
            assert_eq!(job.next("restore_finished").snapshot(), saved);
            job.ends_as_a_plain_run();
        }
    }
}

#[test]
fn a_failed_write_loses_no_event_and_no_line() {
    if as_root() {
        let (mut job, _) = saved_once(appending());
        let events = [job.sandbox.path("events")];
        let injection = Injection::start(&[job.command_pid()], "write:error=EIO:when=1", &events);
        job.snapshot_now();
        injection.end_after_first();
        assert_eq!(job.all("snapshot_started").len(), 2);
        Injection::start(&[job.command_pid()], "write:error=EIO:when=1", &[job.sandbox.path("stdout")])
            .end_after_first();
        job.ends_as_a_plain_run();
    }
}

/// These strike the stores, the ledger, the journal and the ranks' logs, whichever comes first on each thread.
#[test]
fn a_run_outlasts_a_failure_of_each_call_that_an_agent_makes_on_its_disk() {
    if as_root() {
        let mut job = appending().options("--archive ../archive").start();
        job.fresh_commit();
        for calls in
            [SYNCS, "pwrite64", "pread64", "ftruncate", "/^rename", "/^unlink", "getdents64", "openat"]
        {
            Injection::start(&agents(&job), &format!("{calls}:error=EIO:when=1"), &[]).end_after_first();
            job.fresh_commit();
        }
        job.kill_any_rank();
        job.next("restore_finished");
        job.ends_as_a_plain_run();
    }
}

#[test]
fn a_warning_that_cannot_be_written_does_not_end_the_job() {
    let workload = Workload::new(2, program("ring")).args("5");
    let sandbox = workload.sandbox();
    let mut command = sandbox.command("sh");
    command.args(["-c", r#"exec "$0" run --events /dev/full "$@" 2>/dev/full"#]);
    workload.append_to(command.arg(sandbox.cutline().get_program()), &sandbox);
    assert!(sandbox.run(&mut command).exits_with(0).stdout.contains("step 5:"));
}
