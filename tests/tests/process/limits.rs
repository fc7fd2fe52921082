//! Which resource limits a restored rank has, when the commands of one run have different ones.

use cutline_tests::{Job, Plan, Workload};

/// The wrapper sets one limit itself. At each cue it prints that, and the stack's, which it leaves alone.
const SCRIPT: &str = r#"ulimit -Sc 7; for cue in 1 2 3 4; do
    until [ -e $TEST_CUES/$cue ]; do sleep .02; done; echo "$cue: $(ulimit -Sc) $(ulimit -Ss) $(ulimit -Hs);"; done"#;

fn under(stack_mb: [u64; 2], core_bytes: u64) -> Plan {
    let [soft, hard] = stack_mb.map(|it| it << 20);
    let plan = Workload::new(1, "bash").arg("-c").arg(SCRIPT).protected().interval("off");
    plan.launched_by(&format!("prlimit --stack={soft}:{hard} --core={core_bytes}:1000000"))
}

fn resume(job: &mut Job, plan: &Plan) {
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_instead(plan);
    job.next("restore_finished");
}

/// B2301 and B2305.
#[test]
fn a_limit_comes_back_after_a_stay_under_a_lower_one_and_follows_a_higher_one() {
    const WARNING: &str = "a lower `ulimit -s`";
    let mut job = under([16, 64], 0).start();
    job.cue("1");
    job.prints("1: 7 16384 65536;");
    resume(&mut job, &under([8, 8], 0));
    job.cue("2");
    job.prints("2: 7 8192 8192;");
    job.wait_until("the warning", |job| job.stderr().contains(WARNING));
    resume(&mut job, &under([8, 64], 0));
    job.cue("3");
    job.prints("3: 7 16384 65536;");
    resume(&mut job, &under([32, 128], 500_000));
    job.cue("4");
    let outcome = job.wait().exits_with(0);
    assert!(outcome.stdout.ends_with("4: 7 32768 131072;\n"), "{}", outcome.stdout);
    assert_eq!(outcome.stderr.matches(WARNING).count(), 1);
}

/// B3471. No file is near the limit, but their old bytes together are beyond it.
#[test]
fn a_journal_beyond_the_programs_limit_stops_the_job_and_kills_nothing() {
    let script = r#"ulimit -f 200; perl -e 'for (<in.*>) { open F, "+<", $_; print F "b" x 100000; close F }'; exit 0"#;
    let workload = Workload::new(1, "bash").arg("-c").arg(script);
    let workload = (0..8).fold(workload, |it, index| it.input(&format!("in.{index}"), "a".repeat(100_000)));
    workload.protected().interval("off").run().exits_with(2).says("ulimit -f");
}

/// B3474.
#[test]
fn a_rank_that_has_raised_its_limit_on_addresses_is_restored_under_the_commands_lower_one() {
    let script = r#"ulimit -Sv unlimited; exec python3 -uc "if 1:
        import mmap, os, time
        reserve = mmap.mmap(-1, 64 << 30, mmap.MAP_PRIVATE, 0)
        print('reserved')
        while not os.path.exists('$TEST_CUES/hurry'): time.sleep(.02)""#;
    let plan = Workload::new(1, "bash").arg("-c").arg(script).protected().interval("off");
    let plan = plan.launched_by(&format!("prlimit --as={}:unlimited", 32_u64 << 30));
    let mut job = plan.start();
    job.prints("reserved");
    resume(&mut job, &plan);
    job.finish().exits_with(0);
}
