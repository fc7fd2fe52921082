//! The journal's records are links and names, and a kill that is timed by the clock hardly ever falls between two of
//! them (B974). So a rank in redone work, or an agent in a rollback, is killed at its first such call, then at its
//! second, and so on, until it gets through.

use cutline_tests::*;

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    Rank,
    Agent,
}

fn has_reached(job: &Job, place: &str) -> bool {
    job.sandbox.path("cues").join(place).exists()
}

fn reach(job: &mut Job, place: &str) {
    job.wait_until(place, |job| has_reached(job, place));
}

fn pass(job: &mut Job, place: &str) {
    reach(job, place);
    std::fs::remove_file(job.sandbox.path("cues").join(place)).unwrap();
}

/// Loses the work of a round that has got to its end. Returns once the rank has died.
fn lose_work(job: &mut Job, signal: Signal) {
    reach(job, "done");
    let rank = job.pid_of(0);
    job.signal_rank(0, signal);
    let is_running = || std::fs::read(format!("/proc/{rank}/cmdline")).is_ok_and(|words| !words.is_empty());
    job.wait_until("the rank's death", |_| !is_running());
    pass(job, "done");
}

/// Returns whether the victim has made that many calls.
fn round(job: &mut Job, victim: Victim, calls: &str, nth: usize) -> bool {
    reach(job, "cut");
    job.snapshot_now();
    pass(job, "cut");
    pass(job, "work");
    // Two deaths by SIGKILL would move the rank to a spare, whose agent would then make the rollback.
    lose_work(job, Signal::ALARM);
    job.next("restore_finished");
    reach(job, "work");

    let (node, fault) = (job.node_of(0), format!("{calls}:signal=KILL:when={nth}"));
    let count =
        |job: &Job| job.all(if victim == Victim::Rank { "restore_started" } else { "node_lost" }).len();
    let before = count(job);
    let (injection, goal) = match victim {
        Victim::Rank => {
            let injection = Injection::start(&[job.pid_of(0)], &fault, &[]);
            pass(job, "work");
            (injection, "done")
        }
        Victim::Agent => {
            pass(job, "work");
            reach(job, "done");
            let injection = Injection::start(&[job.agent_of(&node)], &fault, &[]);
            lose_work(job, Signal::KILL);
            (injection, "work")
        }
    };
    job.wait_until("the kill, or the goal", |job| count(job) > before || has_reached(job, goal));
    drop(injection);
    let has_struck = count(job) > before;
    if has_struck && victim == Victim::Agent {
        job.start_node(&node);
    }
    // An agent may also have been struck just after the goal, and then the work begins once more.
    job.wait_until("the round's end", |job| {
        for place in ["work", "done"].into_iter().filter(|place| has_reached(job, place)) {
            std::fs::remove_file(job.sandbox.path("cues").join(place)).unwrap();
        }
        has_reached(job, "checked")
    });
    has_struck
}

fn sweep(victim: Victim, calls: &str) {
    if !as_root() {
        return;
    }
    let workload = Workload::new(1, program("files/renames_in_rounds"));
    let mut job = workload.protected().nodes(1).spares(2).interval("off").start();
    let mut nth = 1;
    while round(&mut job, victim, calls, nth) {
        pass(&mut job, "checked");
        nth += 1;
    }
    job.cue("end");
    pass(&mut job, "checked");
    assert_eq!(job.wait().exits_with(0).stdout, "passed\n");
    assert!(nth > 1, "no such call was made");
}

#[test]
fn a_rank_at_each_rename() {
    sweep(Victim::Rank, "rename,renameat,renameat2");
}

#[test]
fn a_rank_at_each_link() {
    sweep(Victim::Rank, "link,linkat");
}

/// Each record and each new sheet gets its text in this way, before it has a name.
#[test]
fn a_rank_at_each_new_record() {
    sweep(Victim::Rank, "fsetxattr,symlink,symlinkat");
}

/// These change the sheets of names.
#[test]
fn a_rank_at_each_change_of_an_attribute() {
    sweep(Victim::Rank, "lsetxattr");
}

#[test]
fn an_agent_at_each_rename() {
    sweep(Victim::Agent, "rename,renameat,renameat2");
}

/// This rollback makes no links, and only removes them.
#[test]
fn an_agent_at_each_unlink() {
    sweep(Victim::Agent, "unlink");
}
