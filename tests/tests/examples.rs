//! The examples are fit to judge by: these run them under plain MPI alone.

use cutline_tests::*;

#[test]
fn the_climate_does_not_depend_on_the_rank_counts() {
    let climate =
        |ocean, air| Workload::new(ocean, example("ocean")).args("10").and(air, example("atmosphere"));
    let (outcome, sandbox) = climate(1, 2).plain();
    assert!(outcome.stdout.contains("day  10 of 10") && !outcome.stdout.contains("NaN"), "{outcome:?}");
    climate(3, 1).assert_as_plain(&outcome.stdout, &sandbox);
}

#[test]
fn traffic_gives_one_answer_whatever_its_pace() {
    let traffic =
        Workload::new(3, example("traffic")).args("--steps 2 --messages 900 --sizes halo --history 1M");
    let (outcome, sandbox) = traffic.plain();
    assert!(outcome.stdout.contains("checksum"), "{outcome:?}");
    traffic.args("--rate 0 --work 100").assert_as_plain(&outcome.stdout, &sandbox);
}

#[test]
#[should_panic(expected = "\"log.1\" differs from the plain run's")]
fn the_comparison_with_a_plain_run_notices_one_changed_byte() {
    let ring = Workload::new(2, program("ring")).args("5");
    let (outcome, sandbox) = ring.plain();
    sandbox.write("work/log.1", sandbox.read("work/log.1").replacen('3', "4", 1));
    ring.assert_as_plain(&outcome.stdout, &sandbox);
}
