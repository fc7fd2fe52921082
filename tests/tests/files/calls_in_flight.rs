//! A rollback begins only when no call of an earlier incarnation can be in flight, and none begins after it.
//! `nfs_late_requests` shows the same between machines.

use cutline_tests::*;
use std::fs;
use std::path::PathBuf;

/// The thread has entered the kernel, where no timer reaches it, and makes its call when it is let go.
const HOLD: &str = "delay_enter=1000s:when=1";

/// The working directory on FUSE, which gets the same care as a file server. With an archive the journal lies there too.
struct Served(PathBuf);

impl Drop for Served {
    fn drop(&mut self) {
        rustix::mount::unmount(&self.0, rustix::mount::UnmountFlags::DETACH).unwrap();
    }
}

fn start_served(workload: &Workload, options: &str) -> Option<(Served, Job)> {
    if !(as_root() && mounts::go_private()) {
        return None;
    }
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    let mounted = std::process::Command::new("bindfs").arg("-oattr_timeout=0").args([&work, &work]).status();
    assert!(mounted.unwrap().success());
    Some((Served(work), plan(workload).options("--archive ../archive").options(options).start_in(sandbox)))
}

fn plan(workload: &Workload) -> Plan {
    workload.protected().nodes(workload.ranks()).spares(2).interval("off")
}

fn late_change(who: &str) -> Workload {
    Workload::new(2, program("files/late_change")).arg(who)
}

fn held_log() -> Workload {
    Workload::new(1, program("files/held_log")).arg("0")
}

fn hold_in_call(job: &mut Job, call: &str, file: &str) -> Injection {
    job.prints("ready");
    job.snapshot_now();
    let path = job.sandbox.path("work").join(file);
    let injection = Injection::start(&[job.pid_of(0)], &format!("{call}:{HOLD}"), &[path]);
    job.cue("change");
    job.wait_until("the call", |_| injection.has_seen_a_call());
    injection
}

fn the_call_never_lands(mut job: Job, call: &str, file: &str) {
    let injection = hold_in_call(&mut job, call, file);
    let node = job.node_of(0);
    job.freeze_node(&node);
    job.next("restore_finished");
    job.wait_until("the changes", |job| job.sandbox.read("work/list.txt") == "new\n");
    injection.let_held_calls_go();
    job.thaw_node(&node);
    job.next_where("node_up", |it| it.text("node") == node);
    job.cue("end");
    job.ends_as_a_plain_run();
}

#[test]
fn a_delete_that_a_frozen_node_had_begun_does_not_take_the_restored_jobs_file() {
    if as_root() {
        the_call_never_lands(plan(&late_change("rank")).start(), "unlinkat", ".");
    }
}

#[test]
fn nor_does_it_on_a_file_server_where_no_person_is_needed_for_its_ticket() {
    if let Some((_served, job)) = start_served(&late_change("rank"), "") {
        the_call_never_lands(job, "unlinkat", ".");
    }
}

#[test]
fn a_write_that_a_shell_on_a_frozen_node_had_begun_does_not_double_its_line() {
    if as_root() {
        the_call_never_lands(plan(&late_change("shell")).start(), "write", "model.log");
    }
}

/// Rank 0 dies in the middle of a delete, with a ticket that is made out to a machine called `far`.
fn lose_another_machine_in_a_delete(job: &mut Job) {
    let injection = hold_in_call(job, "unlinkat", ".");
    let mut entries = fs::read_dir(job.first_gate()).unwrap().map(|it| it.unwrap().path());
    let ticket = entries.find(|it| !it.ends_with("in-use")).expect("a ticket");
    let start = Vec::from_iter(ticket.file_name().unwrap().to_str().unwrap().split('.').take(7)).join(".");
    fs::rename(&ticket, ticket.with_file_name(start + ".1.1.far")).unwrap();
    job.kill_rank(0);
    injection.let_held_calls_go();
}

#[test]
fn a_restore_waits_for_another_machines_delete_until_the_user_says_that_it_is_off() {
    let Some((_served, mut job)) = start_served(&late_change("rank"), "") else { return };
    lose_another_machine_in_a_delete(&mut job);
    job.wait_until("the cure", |job| job.stderr().contains("`cutline node off far --dir "));
    job.cutline("node off near").says("no restore waits for near");
    assert_eq!(job.all("restore_finished"), []);
    assert_eq!(job.sandbox.read("work/model.log"), "step 1\nstep 2\n");
    job.cutline("node off far").exits_with(0);
    job.next("restore_finished");
    job.cue("end");
    job.ends_as_a_plain_run();
}

#[test]
fn a_run_that_may_not_wait_for_it_stops_and_is_resumed_after_the_command_that_it_names() {
    let Some((_served, mut job)) = start_served(&late_change("rank"), "--wait 5s") else { return };
    lose_another_machine_in_a_delete(&mut job);
    let stderr = job.wait().exits_with(65).stderr;
    let cure = stderr.rsplit('`').find_map(|it| it.strip_prefix("cutline node ")).unwrap();
    job.sandbox.run(job.sandbox.cutline().arg("node").args(cure.split(' '))).exits_with(0);
    job.run_again();
    job.cue("end");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/model.log"), "step 1\nstep 2\n");
}

/// As when another run has taken the job over and ended it, while this one was frozen with its ledger.
#[test]
fn a_run_whose_journal_has_gone_writes_nothing_more_to_a_file_that_it_has_open() {
    let mut job = plan(&held_log()).start();
    job.prints("step 1");
    fs::remove_dir_all(job.first_gate().ancestors().nth(2).unwrap()).unwrap();
    job.cue("2");
    job.cue("end");
    job.wait().exits_with(65);
    assert_eq!(job.sandbox.read("work/shared.log").lines().count(), 1);
}

#[test]
fn an_open_output_whose_other_name_cannot_be_found_on_a_file_server_stops_the_restore() {
    let Some((_served, mut job)) = start_served(&held_log(), "") else { return };
    job.prints("step 1");
    // A mount of the sandbox alone shows what lies under the FUSE mount.
    let below = job.sandbox.make_folder("below");
    rustix::mount::mount_bind(job.sandbox.path(""), &below).unwrap();
    fs::hard_link(below.join("work/shared.log"), below.join("far.log")).unwrap();
    drop(Served(below));
    job.snapshot_now();
    job.kill_rank(0);
    job.wait().exits_with(65).says("other names (hard links)");
    fs::remove_file(job.sandbox.path("far.log")).unwrap();
    job.run_again();
    job.cue("2");
    job.cue("end");
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/shared.log").lines().count(), 2);
}
