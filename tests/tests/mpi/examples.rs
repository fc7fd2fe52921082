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

#[test]
fn the_cime_recipe_retries_a_failed_run_only_with_its_old_settings() {
    let sandbox = Sandbox::default();
    sandbox.write("cime-mpirun", std::fs::read(repository().join("examples/cime/cime-mpirun")).unwrap());
    sandbox.make_folder("cues");
    sandbox.write("model.sh", "until [ -s ../cues/code ]; do sleep 0.05; done; exit $(cat ../cues/code)");
    let script = r#"PATH=$(dirname "$0"):$PATH
        submit() {
            echo "dt = $1" >nuopc.runconfig
            LID=lid$2 sh ../cime-mpirun $3 --exclude ../cues -n 1 bash ../model.sh
            echo $?
        }
        { until cutline snapshot; do sleep 0.1; done; echo 7 >../cues/code; } >/dev/null 2>&1 &
        submit 900 1
        echo 0 >../cues/code
        submit 450 2 "--fresh --interval wrong"
        submit 450 2 --retry
        submit 900 3 --retry
        submit 450 4"#;
    let mut shell = sandbox.command("sh");
    shell.args(["-c", script]).arg(sandbox.cutline().get_program());
    assert_eq!(sandbox.run(&mut shell).stdout, "7\n2\n2\n0\n0\n");
}

/// The recipes take that for a new run.
#[test]
fn status_does_not_say_that_no_job_has_started_if_it_cannot_read_the_archive() {
    let sandbox = Sandbox::default();
    sandbox.make_folder("work/archive/note-000000000001-000000000001");
    let status = sandbox.run(sandbox.cutline().args(["status", "--dir", "archive"]));
    assert!(status.code != 0 && status.stderr.contains("cannot read archive"), "{}", status.stderr);
}
