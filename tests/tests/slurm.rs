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

#[test]
fn nodes_whose_names_do_not_resolve_are_reached_by_slurms_addresses() {
    let sandbox = ring().sandbox();
    let slurm = Slurm::start_with_names(&sandbox, |address| format!("s{}", address.replace('.', "x")));
    let job = submit(&slurm, &sandbox, "", "--interval 1s");
    await_nth(&sandbox, 1, "snapshot_committed");
    assert_ends_as_a_plain_run(&slurm, &sandbox, &job);
}
