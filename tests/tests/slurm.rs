//! Under real Slurm, the job script that we ship needs no host list, port or key.

use cutline_tests::{Event, Sandbox, Signal, Slurm, Workload, patiently, program, repository};
use rustix::process::{Pid, kill_process_group};

fn ring() -> Workload {
    Workload::new(6, program("ring")).args("20000")
}

fn submit(slurm: &Slurm, sandbox: &Sandbox, slurm_options: &str, cutline_options: &str) -> String {
    sandbox.write("job.sbatch", std::fs::read(repository().join("examples/slurm/job.sbatch")).unwrap());
    let program = sandbox.install(&program("ring"));
    let command = format!(
        "sbatch --parsable --nodes=4 --output=../stdout --error=../stderr {slurm_options} ../job.sbatch \
         --events ../events {cutline_options} -n 6 {} 20000",
        program.display()
    );
    slurm.run(&command).exits_with(0).stdout.trim().to_owned()
}

fn await_nth(sandbox: &Sandbox, count: usize, kind: &str) -> Event {
    patiently(kind, || {
        Event::parse_all(&sandbox.read("events")).into_iter().filter(|event| event.is(kind)).nth(count - 1)
    })
}

fn assert_ends_as_a_plain_run(slurm: &Slurm, sandbox: &Sandbox, job: &str) {
    sandbox.write("cues/hurry", "");
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    assert!(slurm.ask(&format!("scontrol show job {job}")).contains("JobState=COMPLETED"));
    std::fs::remove_dir_all(sandbox.path(format!("work/cutline-archive-{job}"))).unwrap();
    ring().assert_as_plain(&sandbox.read("stdout"), sandbox);
}

#[test]
fn a_node_that_is_killed_mid_job_costs_no_allocation() {
    let sandbox = ring().sandbox();
    let slurm = Slurm::start(&sandbox);
    let job = submit(&slurm, &sandbox, "", "--spares 1 --interval 1s");
    await_nth(&sandbox, 1, "snapshot_committed");
    // Not the one that prints, so that not a line may repeat.
    let events = Event::parse_all(&sandbox.read("events"));
    let printer = await_nth(&sandbox, 1, "coordinator_elected").node();
    let host =
        events.iter().find(|event| event.is("rank_started") && event.node() != printer).unwrap().node();
    let agent = events.iter().find(|event| event.is("node_up") && event.node() == host).unwrap();
    kill_process_group(Pid::from_raw(agent.number("pid") as i32).unwrap(), Signal::KILL).unwrap();

    assert!(await_nth(&sandbox, 1, "restore_finished").snapshot().is_some());
    assert_ends_as_a_plain_run(&slurm, &sandbox, &job);
    assert!(slurm.ask(&format!("scontrol show job {job}")).contains("Restarts=0"));
}

#[test]
fn a_job_resumes_in_allocations_of_other_sizes() {
    let sandbox = ring().sandbox();
    let slurm = Slurm::start(&sandbox);
    let program = sandbox.install(&program("ring"));
    let submit = |nodes| {
        let run = "cutline run --archive ../archive --events ../events --interval off -n 6";
        sandbox.write("job.sh", format!("#!/bin/sh\nexec srun {run} {} 20000\n", program.display()));
        let files = "--open-mode=append --output=../stdout --error=../stderr";
        slurm
            .run(&format!("sbatch --parsable --nodes={nodes} {files} ../job.sh"))
            .exits_with(0)
            .stdout
            .clone()
    };
    let await_end =
        || patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    let mut job = submit(3);
    await_nth(&sandbox, 6, "rank_started");
    for (count, nodes) in (1..).zip([2, 1, 4]) {
        slurm.run(&format!("scancel --signal=USR1 {job}")).exits_with(0);
        let archived = await_nth(&sandbox, count, "snapshot_archived").snapshot();
        await_end();
        job = submit(nodes);
        assert_eq!(await_nth(&sandbox, count, "restore_finished").snapshot(), archived);
    }
    sandbox.write("cues/hurry", "");
    await_end();
    ring().assert_as_plain(&sandbox.read("stdout"), &sandbox);
}

#[test]
fn a_job_requeues_itself_through_three_allocations() {
    let sandbox = ring().sandbox();
    let slurm = Slurm::start(&sandbox);
    let job = submit(&slurm, &sandbox, "--time=1", "--interval off");

    // The first allocation runs into its time limit.
    assert_eq!(
        await_nth(&sandbox, 1, "restore_finished").snapshot(),
        await_nth(&sandbox, 1, "snapshot_archived").snapshot()
    );
    // The second is warned, as for a preemption. Slurm signals every process of the step.
    slurm.run(&format!("scancel --signal=USR1 {job}")).exits_with(0);
    assert_eq!(
        await_nth(&sandbox, 2, "restore_finished").snapshot(),
        await_nth(&sandbox, 2, "snapshot_archived").snapshot()
    );

    assert_ends_as_a_plain_run(&slurm, &sandbox, &job);
    assert!(slurm.ask(&format!("scontrol show job {job}")).contains("Restarts=2"));
}

/// Rank 0 reads the namelist, and notes it in a file that nothing resets.
const MODEL: &str = r#"read year <input.nml
[ $PMI_RANK != 0 ] || echo "year $year begins" >>runs
[ $year != 2 ] || until [ -e ../cues/hurry ]; do sleep 0.1; done
[ $PMI_RANK != 0 ] || echo "year $year" >history"#;

fn directories_in(sandbox: &Sandbox, place: &str) -> String {
    sandbox.run(sandbox.command("find").args([place, "-name", "cutline-*", "-o", "-name", "*.pack"])).stdout
}

#[test]
fn the_job_script_runs_each_of_three_segments_once_through_requeues_and_leaves_no_directories() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("job.sbatch", std::fs::read(repository().join("examples/slurm/job.sbatch")).unwrap());
    sandbox.write("model.sh", MODEL);
    sandbox.write("before.sh", "echo $SEGMENT >input.nml; echo before $SEGMENT >>runs");
    // The allocation is lost after the last segment's model has ended, and before the script has noted that.
    let after = r#"[ $SEGMENT != 3 ] || [ -e ../requeued ] || {
        touch ../requeued; rm cutline-archive-*/segment-3.done; scontrol requeue $SLURM_JOB_ID; sleep 100; }
        cat history >>years"#;
    sandbox.write("after.sh", after);
    let submit = "SEGMENTS=3 BEFORE='. ../before.sh' AFTER='. ../after.sh' sbatch --parsable --nodes=3 \
        --output=../stdout --error=../stderr ../job.sbatch --events ../events --interval off -n 3 bash ../model.sh";
    sandbox.write("submit.sh", submit);
    let job = slurm.run("sh ../submit.sh").exits_with(0).stdout.trim().to_owned();

    patiently("year 2", || sandbox.read("work/runs").contains("year 2").then_some(()));
    slurm.run(&format!("scancel --signal=USR1 {job}")).exits_with(0);
    await_nth(&sandbox, 1, "restore_finished");
    sandbox.write("cues/hurry", "");
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));

    let shown = slurm.ask(&format!("scontrol show job {job}"));
    assert!(shown.contains("JobState=COMPLETED") && shown.contains("Restarts=2"), "{shown}");
    let runs = String::from_iter((1..=3).map(|year| format!("before {year}\nyear {year} begins\n")));
    assert_eq!(sandbox.read("work/runs"), runs);
    assert_eq!(sandbox.read("work/years"), "year 1\nyear 2\nyear 3\n");
    assert_eq!(directories_in(&sandbox, "../tmp"), "");
    assert!(!directories_in(&sandbox, ".").contains(".pack"));
}

#[test]
fn a_loop_of_steps_on_one_archive_runs_every_segment() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("cues/hurry", "");
    sandbox.write("model.sh", format!("{MODEL}; [ $PMI_RANK != 0 ] || cat history"));
    let step = "srun cutline run --archive ../archive -n 3 bash ../model.sh";
    sandbox.write(
        "job.sh",
        format!("#!/bin/sh -e\nfor year in 1 2 3; do echo $year >input.nml; {step}; done\n"),
    );
    slurm.run("sbatch --nodes=3 --output=../stdout --error=../stderr ../job.sh").exits_with(0);
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    assert_eq!(sandbox.read("stdout"), "year 1\nyear 2\nyear 3\n");
    assert_eq!(directories_in(&sandbox, "../tmp"), "");
}

#[test]
fn a_step_that_failed_or_was_refused_before_any_commit_is_run_again_with_or_without_an_archive() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("model.sh", "read how <input.nml; [ $PMI_RANK != 0 ] || { echo $how; $how; }");
    let step = "srun cutline run --interval off $options -n 2 bash ../model.sh";
    let steps =
        format!("for how in false 'unshare -U true' true; do echo $how >input.nml; {step}; echo $?; done");
    sandbox
        .write("job.sh", format!("#!/bin/sh\nfor options in '--archive ../archive' ''; do {steps}; done\n"));
    slurm.run("sbatch --nodes=2 --output=../stdout --error=../stderr ../job.sh").exits_with(0);
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    assert_eq!(sandbox.read("stdout"), "false\n1\nunshare -U true\n2\ntrue\n0\n".repeat(2));
}

#[test]
fn the_directories_of_a_step_that_was_killed_go_once_the_job_has_gone_on() {
    let sandbox = ring().sandbox();
    let slurm = Slurm::start(&sandbox);
    let job = submit(&slurm, &sandbox, "", "--interval 1s");
    await_nth(&sandbox, 1, "snapshot_archived");
    for agent in Event::parse_all(&sandbox.read("events")).iter().filter(|event| event.is("node_up")) {
        kill_process_group(Pid::from_raw(agent.number("pid") as i32).unwrap(), Signal::KILL).unwrap();
    }
    await_nth(&sandbox, 1, "restore_finished");
    assert!(directories_in(&sandbox, "../tmp").contains(&format!("cutline-{job}-0-0")));
    sandbox.write("cues/hurry", "");
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    assert_eq!(directories_in(&sandbox, "../tmp"), "");
}

#[test]
fn nodes_whose_names_do_not_resolve_are_reached_by_slurms_addresses() {
    let sandbox = ring().sandbox();
    let slurm = Slurm::start_with_names(&sandbox, |address| format!("s{}", address.replace('.', "x")));
    let job = submit(&slurm, &sandbox, "", "--interval 1s");
    await_nth(&sandbox, 1, "snapshot_committed");
    assert_ends_as_a_plain_run(&slurm, &sandbox, &job);
}
