//! History files that are too large to be copied in `close` can be post-processed like small ones.

use cutline_tests::*;
use std::fs;
use std::os::unix::fs::MetadataExt;

/// A job whose files were open at its only snapshot, and still are.
fn with_open_files(arguments: &str) -> (Job, Workload) {
    let workload = Workload::new(1, program("files/history")).args(arguments);
    let mut job = workload.protected().options("--if-taken redo").interval("off").spares(2).start();
    job.prints("open");
    job.snapshot_now();
    (job, workload)
}

fn close(job: &mut Job) {
    job.cue("close");
    job.prints("closed");
}

fn shell(job: &Job, script: &str) {
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

fn bytes(sandbox: &Sandbox, name: &str) -> Vec<u8> {
    fs::read(sandbox.path("work").join(name)).unwrap()
}

fn links(job: &Job, name: &str) -> u64 {
    fs::metadata(job.sandbox.path("work").join(name)).unwrap().nlink()
}

fn await_copy(job: &mut Job) {
    job.wait_until("a copy in the journal", |job| {
        let found = job.sandbox.command("find").arg(job.sandbox.path("")).args(["-name", "*.copy"]).output();
        !found.unwrap().stdout.is_empty()
    });
}

fn lose_rank_0_and_finish(job: &mut Job) -> Outcome {
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.cue("end");
    job.finish().exits_with(0)
}

/// Together they are more than a node copies before the close.
#[test]
fn large_files_lose_their_second_link_after_the_close_and_may_then_be_compressed_touched_and_edited() {
    let names = ["zipped", "touched", "edited", "reopened"];
    let (mut job, workload) = with_open_files(&format!("70 {}", names.join(" ")));
    close(&mut job);
    job.wait_until("the links to go", |job| names.iter().all(|name| links(job, name) == 1));
    shell(
        &job,
        "gzip -1 zipped; touch touched reopened; printf EDIT | dd of=edited bs=1 seek=9000000 conv=notrunc",
    );
    lose_rank_0_and_finish(&mut job).says("zipped was moved, compressed or removed");

    let plain = workload.plain().1;
    names.iter().for_each(|name| assert!(bytes(&job.sandbox, name) == bytes(&plain, name), "{name}"));
    assert_eq!(&bytes(&job.sandbox, "edited.set-aside-2")[9_000_000..][..4], b"EDIT");
}

#[test]
fn a_file_that_was_copied_after_the_cut_has_one_link_when_its_close_returns() {
    let (mut job, _) = with_open_files("40 large");
    await_copy(&mut job);
    // The agent can do no more, so it is the rank that removes the link.
    let agent = job.agent_of(&job.node_of(0));
    rustix::process::kill_process(agent, rustix::process::Signal::STOP).unwrap();
    job.cue("close");
    job.wait_until("the close", |job| job.sandbox.path("work/month").exists());
    assert_eq!(links(&job, "large"), 1);
    shell(&job, "rm large");
    lose_rank_0_and_finish(&mut job);
    job.ends_as_a_plain_run();
}

/// The file was not open at the cut, so its copy is left to the agent, which is stopped until the edit has been made.
#[test]
fn an_edit_that_comes_before_the_copy_never_gets_into_the_jobs_file() {
    let (mut job, _) = with_open_files("400 reopened");
    let agent = job.agent_of(&job.node_of(0));
    rustix::process::kill_process(agent, rustix::process::Signal::STOP).unwrap();
    job.cue("close");
    job.wait_until("the close", |job| job.sandbox.path("work/month").exists());
    shell(&job, "sleep 0.02; printf EDIT | dd of=reopened bs=1 seek=9000000 conv=notrunc");
    rustix::process::kill_process(agent, rustix::process::Signal::CONT).unwrap();
    job.wait_until("the agent to give its copy up", |job| {
        let find =
            |name| job.sandbox.command("find").arg(job.sandbox.path("")).args(["-name", name]).output();
        !find("*.copier").unwrap().stdout.is_empty() && find("*.draft").unwrap().stdout.is_empty()
    });
    job.destroy_node(&job.node_of(0));
    job.wait().exits_with(65).says("reopened was edited in place");
}
