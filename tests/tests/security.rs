//! No other user can read, steer or abuse a job through the places where it keeps its state.

use aegis::aegis128x2::Aegis128X2Mac;
use cutline_tests::{Job, Plan, Sandbox, Slurm, Workload, as_root, patiently, program};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Jobs run as `nobody`.
const OTHER_USER: Option<u32> = Some(54_321);
const PRECIOUS: &str = "three years of results\n";

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// What another user would prepare: input for rank 0, and a link in the place of a file that cutline writes.
fn plant_state(sandbox: &Sandbox, directory: &Path) {
    sandbox.write("precious", PRECIOUS);
    fs::create_dir_all(directory).unwrap();
    set_mode(directory, 0o777);
    for (name, contents) in [("lock", ""), ("stdin", "planted\n"), ("stdin.end", "")] {
        fs::write(directory.join(name), contents).unwrap();
        set_mode(&directory.join(name), 0o666);
    }
    for name in ["config.json", "printed"] {
        symlink(sandbox.path("precious"), directory.join(name)).unwrap();
    }
    tree(directory).iter().for_each(|path| lchown(path, OTHER_USER, OTHER_USER).unwrap());
}

/// `top` and everything in it.
fn tree(top: &Path) -> Vec<PathBuf> {
    let entries = top.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| tree(&path)).chain([top.to_owned()]).collect()
}

fn ring() -> Plan {
    Workload::new(2, program("ring")).protected()
}

#[test]
fn another_users_directory_is_refused_as_state_and_as_archive() {
    if as_root() {
        for name in ["state", "archive"] {
            let sandbox = Sandbox::default();
            plant_state(&sandbox, &sandbox.path(name));
            let mut job = ring().options("--archive ../archive").start_in(sandbox);
            job.finish().exits_with(2).says("belongs to another user");
            assert_eq!(job.sandbox.read("precious"), PRECIOUS);
        }
    }
}

#[test]
fn an_open_directory_of_ones_own_is_refused_once_another_user_has_put_something_there() {
    if as_root() {
        let sandbox = Sandbox::default();
        plant_state(&sandbox, &sandbox.path("state"));
        sandbox.make_folder("state");
        let mut job = ring().start_in(sandbox);
        job.finish().exits_with(2).says("other users can write");
        assert_eq!(job.sandbox.read("precious"), PRECIOUS);
    }
}

#[test]
fn a_link_is_followed_if_it_is_the_users_or_roots_and_not_if_another_user_made_it() {
    if as_root() {
        for (owner, code) in [(OTHER_USER, 2), (Some(0), 0), (Some(65_534), 0)] {
            let sandbox = Sandbox::default();
            symlink(sandbox.make_folder("lustre"), sandbox.path("scratch")).unwrap();
            lchown(sandbox.path("scratch"), owner, None).unwrap();
            let mut job = ring().options("--archive ../scratch/archive").start_in(sandbox);
            job.finish().exits_with(code);
            assert_eq!(job.sandbox.path("lustre/archive").exists(), code == 0);
        }
    }
}

#[test]
fn state_is_private_in_a_colleagues_project_directory_under_any_umask() {
    if as_root() {
        let sandbox = Sandbox::default();
        lchown(sandbox.path("work"), OTHER_USER, None).unwrap();
        set_mode(&sandbox.path("work"), 0o2775);
        let cutline = sandbox.cutline().get_program().to_owned();
        for umask in ["000", "077"] {
            let script = format!(
                "umask {umask}; mkdir archive.{umask}; \"$0\" run --dir state.{umask} --archive archive.{umask} \
                 --interval 200ms -n 2 sleep 1"
            );
            sandbox.run(sandbox.command("sh").args(["-c", &script]).arg(&cutline)).exits_with(0);
            let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode();
            let archive = sandbox.path(format!("work/archive.{umask}"));
            assert_eq!(mode(&archive) & 0o022, 0);
            let mut all = [tree(&sandbox.path(format!("work/state.{umask}"))), tree(&archive)].concat();
            all.retain(|path| *path != archive && mode(path) & 0o077 != 0);
            assert_eq!(all, Vec::<PathBuf>::new());
        }
    }
}

#[test]
fn a_colleague_who_swaps_the_state_directory_of_a_running_job_has_nothing_overwritten() {
    if as_root() {
        let mut job = ring().interval("off").start();
        job.ranks_start(2);
        job.snapshot_now();
        job.sandbox.write("precious", PRECIOUS);
        let [state, copy] = ["state", "copy"].map(|name| job.sandbox.path(name));
        // The ledger writes each entry over the file of an earlier one.
        let script = "rm -rf copy && cp -a state copy && ln -sf \"$PWD/precious\" copy/ledger/entries/spare && chmod -R a+rwX copy";
        // A file may be renamed under `cp`, just after the commit.
        let try_to_copy =
            || Command::new("sh").args(["-c", script]).current_dir(job.sandbox.path("")).status();
        patiently("a whole copy", || try_to_copy().unwrap().success().then_some(()));
        tree(&copy).iter().for_each(|path| lchown(path, OTHER_USER, OTHER_USER).unwrap());
        renameat_with(CWD, &state, CWD, &copy, RenameFlags::EXCHANGE).unwrap();

        job.kill_rank(0);
        let is_harmed = |job: &Job| job.sandbox.read("precious") != PRECIOUS;
        job.wait_until("a complaint", |job| is_harmed(job) || job.stderr().contains("the ledger"));
        assert!(!is_harmed(&job));
    }
}

#[test]
fn a_journal_that_a_colleague_has_replaced_is_not_rolled_back() {
    if as_root() {
        let plan = Workload::new(2, program("files/append")).args("1000").protected();
        let mut job = plan.interval("off").options("--archive ../archive").start();
        job.prints("step 3 ");
        job.snapshot_now();
        job.prints("step 30 ");
        job.kill_everything();
        let is_journal =
            |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with(".cutline-");
        for path in tree(&tree(&job.sandbox.path("work")).into_iter().rfind(is_journal).unwrap()) {
            // Some entries are further names of the job's own files.
            if path.is_dir() {
                lchown(&path, OTHER_USER, OTHER_USER).unwrap();
                set_mode(&path, 0o777);
            }
        }
        let written = job.sandbox.read("work/common");
        job.run_again();
        job.finish().exits_with(65).says("belongs to another user");
        assert_eq!(job.sandbox.read("work/common"), written);
    }
}

#[test]
fn under_slurm_a_user_who_takes_the_state_directory_first_can_neither_steer_the_job_nor_stop_it() {
    if as_root() {
        let sandbox = Sandbox::default();
        let slurm = Slurm::start(&sandbox);
        for node in &slurm.nodes {
            plant_state(&sandbox, &sandbox.path(format!("tmp/cutline-1-0-0-{node}")));
        }
        let cutline = sandbox.cutline().get_program().to_owned();
        sandbox
            .write("job.sh", format!("#!/bin/sh\necho genuine | srun {} run -n 1 cat\n", cutline.display()));
        slurm.run("sbatch --wait --nodes=2 --output=../stdout --error=../stderr ../job.sh").exits_with(0);
        assert_eq!([sandbox.read("stdout"), sandbox.read("precious")], ["genuine\n", PRECIOUS]);
        assert!(sandbox.read("stderr").contains("belongs to another user"));
    }
}

/// Whoever knows the key of this MAC can make two chunks with one name, and the job's number is there for all to see.
#[test]
fn chunk_names_cannot_be_computed_from_the_jobs_number() {
    let mut job = Workload::new(1, program("ring")).protected().interval("off").start();
    job.wait_until("a line", |job| !job.stdout().is_empty());
    job.cutline("suspend").exits_with(0);
    let printed = job.wait().exits_with(75).stdout;
    job.cutline("verify").exits_with(0);

    let stored = tree(&job.sandbox.path("state/nodes"));
    let indexes = Vec::from_iter(stored.iter().filter(|path| path.extension() == Some("piece".as_ref())));
    assert!(!indexes.is_empty());
    for index in indexes {
        let number = index.parent().and_then(Path::file_name).unwrap().to_str().unwrap();
        let (key, index) =
            (u128::from_str_radix(number, 16).unwrap().to_le_bytes(), fs::read(index).unwrap());
        // One chunk is the rank's output up to the cut.
        for (end, _) in printed.match_indices('\n') {
            let mut mac = Aegis128X2Mac::<16>::new(&key);
            mac.update(&printed.as_bytes()[..=end]);
            let name = mac.finalize();
            assert!(!index.windows(name.len()).any(|bytes| bytes == name));
        }
    }
}
