//! A model tidies, shares and packs its own directory, and never meets cutline there.

use cutline_tests::*;
use std::os::unix::fs::PermissionsExt;

/// Runs `script` after a commit, with `--dir` and the archive in the working directory, and then loses a node.
fn survives(script: &str) {
    let workload = Workload::new(2, program("files/housekeeper")).arg(script);
    let workload = workload.ignoring("state").ignoring("archive");
    let mut job = workload.protected().interval("off").options("--dir state --archive archive").start();
    job.prints("ready");
    job.sandbox.run(job.sandbox.cutline().args(["snapshot", "--dir", "state"])).exits_with(0);
    job.cue("go");
    job.prints("done");
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
}

#[test]
fn a_listing_of_the_working_directory_is_that_of_a_plain_run() {
    survives("find . | sort; tar c . | tar t | sort; ls -1A");
}

#[test]
fn deleting_every_link_spares_the_undo_records() {
    survives("find . -type l -delete");
}

#[test]
fn sharing_every_file_spares_the_journal() {
    survives("chmod -R g+rwX .");
}

#[test]
fn naming_cutlines_files_does_not_let_the_job_change_them() {
    survives(
        "[ -d state ] || exit 0; exec 2>/dev/null
         chmod g+w state/nodes && echo chmod; mv archive moved && echo mv; rm state/config.json && echo rm
         (: >state/local.key) && echo emptied; mkdir archive/block-9 && echo mkdir; true",
    );
}

#[test]
fn a_model_that_needs_one_of_cutlines_names_in_its_own_directory_is_refused_and_not_left_without_its_file() {
    let script = "mkdir -p logs; echo done >logs/model.log; true";
    let plan = Workload::new(1, program("files/housekeeper")).arg(script).protected();
    let mut job = plan.interval("off").options("--dir .").start();
    job.cue("go");
    job.finish().exits_with(2).says("logs/model.log, and cutline uses that name too");
}

#[test]
fn a_model_that_comes_to_one_of_cutlines_names_in_another_way_is_refused_too() {
    for deed in ["mv draft", "ln draft", "ln -s draft", "mkdir", "mkfifo"] {
        let script = format!("mkdir -p logs; echo done >draft; {deed} logs/model; true");
        let plan = Workload::new(1, program("files/housekeeper")).arg(&script).protected();
        let mut job = plan.interval("off").options("--dir .").start();
        job.cue("go");
        job.finish().exits_with(2).says("logs/model, and cutline uses that name too");
    }
}

/// Programs make their output directory, and accept only that it exists. It may be the archive, or `--dir`.
#[test]
fn making_a_directory_that_is_cutlines_too_says_that_it_exists() {
    survives("for name in state archive; do mkdir $name 2>/dev/null; LC_ALL=C mkdir $name 2>&1; done; true");
}

/// As a new directory is for a moment, if the process that makes it has a strict umask.
#[test]
fn a_journal_that_cannot_be_searched_for_a_moment_does_not_end_the_job() {
    let mut job =
        Workload::new(1, program("files/housekeeper")).arg("true").protected().interval("off").start();
    job.prints("ready");
    let mut entries = job.sandbox.path("work").read_dir().unwrap().flatten();
    let journal =
        entries.find(|it| it.file_name().to_string_lossy().starts_with(".cutline-")).unwrap().path();
    let set_mode = |mode| std::fs::set_permissions(&journal, PermissionsExt::from_mode(mode)).unwrap();
    set_mode(0o600);
    job.cue("go");
    std::thread::sleep(std::time::Duration::from_millis(300));
    set_mode(0o700);
    job.ends_as_a_plain_run();
}

#[test]
fn a_node_that_is_slow_to_remove_the_journals_is_waited_for() {
    let workload = Workload::new(2, program("files/housekeeper")).arg("true");
    let mut job = workload.protected().options("--local scratch").fault("clearing_up:freeze").start();
    job.cue("hurry");
    let slow = job.frozen_node();
    // Longer than the others wait for it, and the command then for them.
    std::thread::sleep(std::time::Duration::from_secs(17));
    assert!(!job.has_ended());
    job.thaw_node(&slow);
    job.ends_as_a_plain_run();
}
