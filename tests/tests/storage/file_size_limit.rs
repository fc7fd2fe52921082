//! B2303: a job under `ulimit -f` is saved, or is refused by that name.

use cutline_tests::*;

#[test]
fn a_state_that_is_larger_than_any_file_may_be_outlives_its_node() {
    let script = "import hashlib, os, time
state = os.urandom(48 << 20); digest = hashlib.md5(state).digest(); print('begun', flush=True)
while not os.path.exists(os.environ['TEST_CUES'] + '/hurry'): time.sleep(0.05)
assert hashlib.md5(state).digest() == digest";
    let plan = Workload::new(1, "python3").arg("-Ic").arg(script).protected().spares(2).interval("off");
    let mut job = plan.launched_by("prlimit --fsize=36000000").start();
    job.prints("begun");
    let saved = job.snapshot_now().snapshot();
    job.destroy_node(&job.node_of(0));
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.finish().exits_with(0);
}

#[test]
fn a_limit_that_is_too_low_for_that_is_refused() {
    let plan = Workload::new(1, "true").protected().launched_by("prlimit --fsize=16000000");
    plan.run().exits_with(2).says("`ulimit -f`");
}

#[test]
fn a_rank_that_prints_beyond_the_limit_stops_the_job_by_its_name() {
    let sandbox = Sandbox::default();
    let mut command = sandbox.command("sh");
    let script = r#"prlimit --fsize=36000000 "$0" run --interval off -n 1 yes "$1" >/dev/null"#;
    command.args(["-c", script]).arg(sandbox.cutline().get_program()).arg("y".repeat(999));
    sandbox.run(&mut command).exits_with(2).says("raise `ulimit -f`");
}
