//! Programs that know of cutline: groups that do not use MPI, and the two hints.

use cutline_tests::*;
use std::path::PathBuf;
use std::process::Command;

/// What `groups/scratch` and `groups/hints` leave out of each rank, at least.
const SCRATCH_BYTES: u64 = 63 << 20;

/// Its only snapshots are those that every rank asks for in every lap.
#[test]
fn messages_of_every_size_arrive_once_and_in_order_through_node_losses() {
    let mut job =
        Workload::new(4, program("groups/relay")).protected().interval("off").start_and_lose_nodes(4);
    assert_eq!(job.finish().exits_with(0).stdout, "4 ranks, whose numbers add up to 6\n");
}

#[test]
fn a_mistake_ends_the_job_and_says_what_it_was() {
    let relay = || Workload::new(1, program("groups/relay"));
    relay().arg("stranger").protected().run().exits_with(1).says("no rank 1 in a group of 1");
    relay().arg("long").protected().run().exits_with(1).says("8 bytes came from rank 0 for a buffer of 4");
    relay().plain().0.says("start it with `cutline run`");
}

#[test]
fn a_wrappers_child_is_a_member_of_the_group() {
    let script = format!("{}; true", program("groups/relay").display());
    let mut job =
        Workload::new(4, "bash").arg("-c").arg(&script).protected().interval("off").start_and_lose_nodes(1);
    assert_eq!(job.finish().exits_with(0).stdout, "4 ranks, whose numbers add up to 6\n");
}

#[test]
fn scratch_memory_is_left_out_of_the_snapshots_that_a_program_asks_for_and_its_neighbours_are_not() {
    let mut job = Workload::new(2, program("groups/scratch")).protected().interval("off").spares(3).start();
    let [full, lean, kept] = ["full", "lean", "kept"].map(|stage| {
        let saved = job.next("snapshot_committed");
        // Restored ranks keep their hints, and may be saved again.
        job.destroy_node(&job.node_of(0));
        assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
        let saved_again = job.snapshot_now();
        job.skip_to_now();
        job.cue(stage);
        [saved, saved_again].map(|commit| commit.number("state_bytes"))
    });
    for (full, (lean, kept)) in full.into_iter().zip(lean.into_iter().zip(kept)) {
        assert!(lean + 2 * SCRATCH_BYTES < full.min(kept), "{full}, {lean} and {kept} bytes");
    }
    job.ends_as_a_plain_run();
}

#[test]
fn touching_memory_that_is_left_out_is_a_crash_and_not_a_wrong_answer() {
    let careless = Workload::new(1, program("groups/scratch")).arg("touch");
    careless.protected().interval("off").run().exits_with(128 + Signal::SEGV.as_raw());
}

/// B2002.
#[test]
fn a_system_call_on_memory_that_is_left_out_ends_the_job() {
    let run =
        |call| Workload::new(1, program("groups/careless_calls")).arg(call).protected().interval("off").run();
    for call in ["write", "pwrite64", "writev", "pread64", "pipe2", "unlink"] {
        run(call).exits_with(2).says(&format!("calls {call}, which uses memory that is left out"));
    }
    run("none").exits_with(0);
}

#[test]
fn fortran_gives_hints_too() {
    let mut job = Workload::new(1, program("groups/hints")).protected().interval("off").start();
    assert!(job.next("snapshot_committed").number("state_bytes") < SCRATCH_BYTES);
    job.kill_rank(0);
    assert!(job.next("restore_finished").snapshot().is_some());
    job.ends_as_a_plain_run();
}

/// The examples of the documents, built as they say from an installed tree. Rank 1 holds the ring up meanwhile.
#[test]
fn the_documented_rings_in_c_and_rust_survive_node_losses_together() {
    let sandbox = Sandbox::default();
    let (cutline, tree) = (PathBuf::from(sandbox.cutline().get_program()), sandbox.path("tree"));
    let mut install = Command::new(repository().join("scripts/install.sh"));
    assert!(install.arg(cutline.parent().unwrap()).arg(&tree).status().unwrap().success());
    let page = sandbox.read("tree/share/doc/cutline/docs/groups.md");
    let example =
        |language| page.split(&format!("```{language}\n")).nth(1).unwrap().split("```").next().unwrap();
    sandbox.write("ring.c", example("c"));
    sandbox.write("late.c", r#"__attribute__((constructor)) void hold(void) { await_cue("end"); }"#);
    sandbox.write("ring.rs", example("rust"));
    let build = r#"
        cc -std=c99 -Wall -Wextra -Wpedantic -Werror -I "$TREE/include" ring.c -o work/in-c
        c++ -Wall -Wextra -Werror -I "$TREE/include" -fsyntax-only -x c++ ring.c
        cc -I "$TREE/include" -include "$PROGRAMS/cues.h" "$PROGRAMS/cues.c" ring.c late.c -o work/late
        $CARGO new --quiet --vcs none ring && cp ring.rs ring/src/main.rs && cd ring
        $CARGO add --quiet --offline cutline-group --path "$TREE/share/cutline/rust"
        $CARGO build --quiet --offline --target-dir target && cp target/debug/ring ../work/in-rust"#;
    let mut shell = Command::new("sh");
    shell.args(["-ec", build]).current_dir(sandbox.path("")).env("CARGO", env!("CARGO")).env("TREE", tree);
    assert!(shell.env("PROGRAMS", repository().join("tests/programs")).status().unwrap().success());

    let ring = Workload::new(1, "./in-rust").and(1, "./late").and(1, "./in-rust").and(1, "./in-c");
    let mut job = ring.protected().spares(2).start_in(sandbox);
    for rank in [0, 3] {
        let saved = job.fresh_commit();
        job.destroy_node(&job.node_of(rank));
        assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    }
    assert_eq!(job.finish().exits_with(0).stdout, "6000\n");
}

#[test]
fn threads_may_give_hints_all_through_the_cuts() {
    Workload::new(2, program("groups/churn")).survives_node_losses(6);
}
