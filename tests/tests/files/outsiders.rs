//! The job is not alone: scripts and other jobs work on its files between a snapshot and a loss.

use cutline_tests::*;
use std::collections::BTreeSet;
use std::fs;

/// A job whose history files were open at its only snapshot, and have been closed since.
fn with_closed_files(mebibytes: usize, names: &str) -> (Job, Sandbox) {
    let workload = Workload::new(1, program("files/history")).args(&format!("{mebibytes} {names}"));
    let mut job = workload.protected().options("--if-taken redo").interval("off").spares(2).start();
    job.prints("open");
    job.snapshot_now();
    job.cue("close");
    job.prints("closed");
    (job, workload.plain().1)
}

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

fn bytes(sandbox: &Sandbox, name: &str) -> Vec<u8> {
    fs::read(sandbox.path("work").join(name)).unwrap()
}

fn lose_rank_0(job: &mut Job) {
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
}

#[test]
fn history_files_may_be_compressed_moved_and_converted_as_soon_as_they_are_closed() {
    let names = "zipped moved copied converted rewritten touched linked";
    let (mut job, plain) = with_closed_files(1, names);
    shell(
        &job,
        "mkdir archive; gzip zipped month/later; mv moved archive; cp copied archive; rm copied; touch touched
         tr a-z A-Z < converted > draft; mv draft converted; echo other > rewritten
         mv linked archive; ln -s archive/linked .",
    );
    lose_rank_0(&mut job);
    job.cue("end");
    let outcome = job.finish().exits_with(0);
    outcome.says("zipped was moved, compressed or removed").says("converted was written from outside");

    shell(
        &job,
        "gunzip < zipped.gz > archive/zipped; mkdir archive/month; gunzip < month/later.gz > archive/month/later",
    );
    for name in names.split(' ').chain(["month/later"]) {
        assert!(bytes(&job.sandbox, name) == bytes(&plain, name), "{name}");
    }
    for name in ["zipped", "moved", "copied", "linked", "month/later"] {
        assert!(bytes(&job.sandbox, &format!("archive/{name}")) == bytes(&plain, name), "archive/{name}");
    }
    assert!(bytes(&job.sandbox, "converted.set-aside-2") == bytes(&plain, "converted").to_ascii_uppercase());
    assert_eq!(bytes(&job.sandbox, "rewritten.set-aside-2"), b"other\n");
}

#[test]
fn a_large_file_that_was_moved_away_is_made_again_after_each_loss_and_the_moved_one_is_left_alone() {
    let (mut job, plain) = with_closed_files(40, "large");
    for archived in ["first", "second"] {
        job.wait_until("the file to be whole", |job| job.sandbox.path("work/month/later").exists());
        shell(&job, &format!("mv large {archived}; rm month/later"));
        lose_rank_0(&mut job);
    }
    job.cue("end");
    job.finish().exits_with(0);
    ["large", "first", "second"]
        .iter()
        .for_each(|name| assert!(bytes(&job.sandbox, name) == bytes(&plain, "large")));
}

#[test]
fn a_reader_with_a_lock_keeps_the_finished_file_and_holds_nobody_up() {
    let (mut job, plain) = with_closed_files(1, "viewed");
    let mut reader = fs::File::open(job.sandbox.path("work/viewed")).unwrap();
    reader.lock_shared().unwrap();
    fs::remove_file(job.sandbox.path("cues/close")).unwrap();
    lose_rank_0(&mut job);

    let mut seen = Vec::new();
    std::io::Read::read_to_end(&mut reader, &mut seen).unwrap();
    assert!(seen == bytes(&plain, "viewed") && seen != bytes(&job.sandbox, "viewed"));
    ["close", "end"].iter().for_each(|cue| job.cue(cue));
    job.ends_as_a_plain_run();
}

#[test]
fn a_run_whose_snapshot_has_lost_bytes_to_an_edit_in_place_stops_and_offers_no_way_to_a_wrong_file() {
    let workload = Workload::new(1, program("files/history")).args("40 large");
    let mut job = workload.protected().options("--if-taken redo").interval("off").spares(2).start();
    job.prints("open");
    // The journal makes no copy of a file with several names.
    shell(&job, "ln large second-name");
    job.snapshot_now();
    job.cue("close");
    job.prints("closed");
    shell(&job, "tr a-z A-Z < large > draft; cat draft > large");
    job.destroy_node(&job.node_of(0));
    job.wait().exits_with(65).says("large was edited in place").says("--fresh");
    job.run_again();
    job.wait().exits_with(65);
    assert!(bytes(&job.sandbox, "large") == bytes(&job.sandbox, "draft"));
}

#[test]
fn lines_that_another_job_has_appended_stay_and_the_jobs_own_are_there_once() {
    let workload = Workload::new(2, program("files/ensemble")).arg("200");
    let mut job = workload.protected().options("--if-taken redo").interval("off").spares(2).start();
    job.prints("step 9 ");
    job.snapshot_now();
    job.cue("begin");
    let mut theirs = Vec::new();
    for loss in 0..2 {
        for line in 0..3 {
            let size = |job: &Job| fs::metadata(job.sandbox.path("work/begun")).map_or(0, |it| it.len());
            let before = size(&job);
            job.wait_until("another step", |job| size(job) > before + 40);
            shell(
                &job,
                &format!("for log in held reopened begun; do echo theirs {loss} {line} >> $log; done"),
            );
            theirs.push(format!("theirs {loss} {line}"));
        }
        lose_rank_0(&mut job);
    }
    job.finish().exits_with(0).says("except for what others have appended");

    let plain = workload.plain().1;
    for log in ["work/held", "work/reopened", "work/begun"] {
        let sorted = |text: String| {
            let mut lines = Vec::from_iter(text.lines().map(String::from));
            lines.sort();
            lines
        };
        assert_eq!(sorted(job.sandbox.read(log)), sorted(plain.read(log) + &theirs.join("\n")), "{log}");
    }
}

#[test]
fn with_nobody_else_there_a_loss_only_names_the_finished_files_that_are_made_again() {
    let (mut job, _) = with_closed_files(1, "alone");
    lose_rank_0(&mut job);
    job.cue("end");
    job.ends_as_a_plain_run();
    let said = job.stderr();
    let about_files = said.lines().filter(|line| line.contains("/work") || line.contains("work/"));
    let notices = BTreeSet::from_iter(about_files.map(|line| line.rsplit("/work").next().unwrap()));
    let expected = "/alone and 1 more file will be made again after this failure, so a copy that is made now may be \
                    incomplete; let scripts copy only what `cutline files --settled` lists";
    assert_eq!(notices, BTreeSet::from([expected]), "{said}");
}

/// A job that has done all its work since its only snapshot.
fn at_last_stage(arguments: &str) -> Job {
    let mut job = Workload::new(1, program("files/stages"))
        .args(arguments)
        .protected()
        .options("--if-taken redo")
        .interval("off")
        .spares(3)
        .start();
    job.prints("first");
    job.snapshot_now();
    ["second", "third"].iter().for_each(|cue| job.cue(cue));
    job.prints("third");
    job
}

#[test]
fn a_slow_gzip_that_deletes_the_file_which_is_being_made_again_only_costs_another_restore() {
    for (name, begun, whole) in [("work/old", "12", "123"), ("work/new", "2", "23")] {
        let mut job = at_last_stage("");
        let reader = fs::File::open(job.sandbox.path(name)).unwrap();
        fs::remove_file(job.sandbox.path("cues/third")).unwrap();
        lose_rank_0(&mut job);
        job.wait_until("the second record", |job| {
            fs::read(job.sandbox.path("work/new")).is_ok_and(|it| it == b"2")
        });
        assert_eq!(
            (job.sandbox.read(name), std::io::read_to_string(reader).unwrap()),
            (begun.into(), whole.into())
        );
        fs::remove_file(job.sandbox.path(name)).unwrap();
        ["third", "end"].iter().for_each(|cue| job.cue(cue));
        job.finish().exits_with(0);
        assert_eq!((job.sandbox.read(name), job.all("restore_finished").len()), (whole.into(), 2));
    }
}

#[test]
fn so_does_a_script_that_had_copied_and_closed_the_file_before_the_loss() {
    let mut job = at_last_stage("");
    fs::remove_file(job.sandbox.path("cues/third")).unwrap();
    lose_rank_0(&mut job);
    job.wait_until("the second record", |job| {
        fs::read(job.sandbox.path("work/new")).is_ok_and(|it| it == b"2")
    });
    fs::remove_file(job.sandbox.path("work/old")).unwrap();
    ["third", "end"].iter().for_each(|cue| job.cue(cue));
    job.finish().exits_with(0).says("old was moved, compressed or removed");
    assert_eq!(job.sandbox.read("work/old"), "123");
}

#[test]
fn and_so_does_one_that_deletes_it_after_a_second_loss_and_before_a_commit() {
    let mut job = at_last_stage("");
    let _reader = fs::File::open(job.sandbox.path("work/old")).unwrap();
    fs::remove_file(job.sandbox.path("cues/third")).unwrap();
    for _ in 0..2 {
        lose_rank_0(&mut job);
        job.wait_until("the second record", |job| {
            fs::read(job.sandbox.path("work/new")).is_ok_and(|it| it == b"2")
        });
    }
    fs::remove_file(job.sandbox.path("work/old")).unwrap();
    job.cutline("snapshot");
    ["third", "end"].iter().for_each(|cue| job.cue(cue));
    job.finish().exits_with(0).says("old was moved, compressed or removed");
    assert_eq!(job.sandbox.read("work/old"), "123");
}

#[test]
fn somebody_elses_file_in_a_directory_that_the_job_has_renamed_stays_there() {
    let mut job = at_last_stage("few-descriptors");
    shell(&job, "echo plot > done/theirs");
    lose_rank_0(&mut job);
    job.cue("end");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/done/restart") + &job.sandbox.read("work/done/theirs"), "xplot\n");
}
