//! What users of `mpirun` and `srun` rely on: who runs what, where, and with which environment.

use cutline_tests::{Job, Outcome, Sandbox, Signal, Workload, program};
use rustix::thread::{CpuSet, sched_getaffinity};
use std::collections::HashSet;

/// `cutline run --label WORDS`, with `./introduce` in the working folder.
fn run(sandbox: &Sandbox, words: &str) -> Outcome {
    let _ = std::os::unix::fs::symlink(
        sandbox.install(&program("launch/introduce")),
        sandbox.path("work/introduce"),
    );
    let mut command = sandbox.cutline();
    command.env("FIELD", "wind").args(["run", "--fresh", "--label"]).args(words.split_whitespace());
    sandbox.run(&mut command)
}

fn lines(outcome: Outcome) -> Vec<String> {
    let mut lines: Vec<_> = outcome.exits_with(0).stdout.lines().map(String::from).collect();
    lines.sort();
    lines
}

#[test]
fn each_program_has_its_own_environment_and_folder() {
    let sandbox = Sandbox::default();
    sandbox.make_folder("work/sea");
    let words = "--env FIELD=salt --wdir sea -np 1 ../introduce -np 9 : --env FIELD -np 2 introduce";
    assert_eq!(
        lines(run(&sandbox, words)),
        ["0: 0/2 in sea FIELD=salt [-np] [9]", "1: 1/2 in work FIELD=wind", "2: 0/1 in work FIELD=wind"]
    );
    run(&sandbox, "--env RAIN -n 1 introduce").exits_with(2).says("RAIN is not set");
}

#[test]
fn a_multi_prog_file_is_read_as_srun_reads_it() {
    let sandbox = Sandbox::default();
    sandbox.write(
        "work/programs",
        "# ranks  program\n1-2,4 ./introduce ocean.%t 'part '%o\n\n* introduce air\n",
    );
    let said = lines(run(&sandbox, "-n 5 --multi-prog programs all"));
    assert_eq!(
        Vec::from_iter(said.iter().map(|line| &line[line.find('[').unwrap()..])),
        [
            "[air] [all]",
            "[ocean.1] [part 0] [all]",
            "[ocean.2] [part 1] [all]",
            "[air] [all]",
            "[ocean.4] [part 2] [all]"
        ]
    );
    run(&sandbox, "-n 4 --multi-prog programs").exits_with(2).says("in a job of 4 ranks");
}

#[test]
fn ranks_per_node_decides_how_many_nodes_work_or_how_many_ranks_there_are() {
    let sandbox = Sandbox::default();
    let places = |words| Vec::from_iter(lines(run(&sandbox, words)).iter().map(|line| line[3..6].to_owned()));
    assert_eq!(places("--ntasks-per-node 1 -np 3 introduce"), ["0/1"; 3]);
    assert_eq!(places("--local-nodes 4 --ntasks-per-node 3 -n 3 introduce"), ["0/3", "1/3", "2/3"]);
    assert_eq!(places("--local-nodes 2 --ntasks-per-node 2 introduce"), ["0/2", "1/2", "0/2", "1/2"]);
    run(&sandbox, "--local-nodes 2 --ntasks-per-node 2 -n 5 introduce")
        .exits_with(2)
        .says("need 3 working nodes");
    run(&sandbox, "introduce").exits_with(2).says("-n N");
}

fn cpus(set: CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect()
}

fn cpus_of(job: &Job, rank: usize) -> Vec<usize> {
    cpus(sched_getaffinity(Some(job.pid_of(rank))).unwrap())
}

/// The processors of each core that this test may use.
fn cores() -> Vec<Vec<usize>> {
    let core_of = |cpu: &usize| {
        std::fs::read_to_string(format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list"))
            .unwrap()
    };
    let (all, mut seen) = (cpus(sched_getaffinity(None).unwrap()), HashSet::new());
    let names = all.iter().map(core_of).filter(|core| seen.insert(core.clone()));
    names.map(|core| all.iter().copied().filter(|cpu| core_of(cpu) == core).collect()).collect()
}

#[test]
fn bound_ranks_keep_apart_across_nodes_and_are_bound_anew_on_a_machine_with_other_cores() {
    let mut job = Workload::new(2, program("ring")).protected().options("--bind-to core").start();
    let cores = cores();
    let expected = [cores[0].clone(), cores[1 % cores.len()].clone()];
    job.fresh_commit();
    assert_eq!([0, 1].map(|rank| cpus_of(&job, rank)), expected);
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    assert_eq!([0, 1].map(|rank| cpus_of(&job, rank)), expected);

    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let (last, mut only_last) = (cores.last().unwrap(), CpuSet::new());
    last.iter().for_each(|&cpu| only_last.set(cpu));
    let everywhere = sched_getaffinity(None).unwrap();
    rustix::thread::sched_setaffinity(None, &only_last).unwrap();
    job.run_again();
    rustix::thread::sched_setaffinity(None, &everywhere).unwrap();
    job.next("restore_finished");
    assert_eq!(cpus_of(&job, 0), *last);

    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_instead(&Workload::new(2, program("ring")).protected());
    job.next("restore_finished");
    assert_eq!(cpus_of(&job, 0), cpus(everywhere), "without --bind-to, ranks are free");
    job.ends_as_a_plain_run();
}

#[test]
fn threads_that_are_pinned_stay_so_in_a_rank_that_has_moved_to_other_cores() {
    let cores = cores();
    let [first, second, ..] = &cores[..] else { return };
    let (third, everywhere) = (cores.last().unwrap(), sched_getaffinity(None).unwrap());
    let workload =
        Workload::new(1, program("launch/threads")).env("OMP_NUM_THREADS", "2").env("OMP_PLACES", "cores");
    let mut job = workload.protected().options("--cpus-per-task 2").start();
    let are_pinned_to = |job: &Job, cores: [&Vec<usize>; 2]| {
        let threads = std::fs::read_dir(format!("/proc/{}/task", job.pid_of(0))).unwrap();
        let ids = threads
            .flatten()
            .map(|it| rustix::process::Pid::from_raw(it.file_name().to_str().unwrap().parse().unwrap()));
        let sets = Vec::from_iter(ids.flat_map(sched_getaffinity).map(cpus));
        cores.iter().all(|core| sets.contains(core))
    };
    job.prints("ready");
    job.fresh_commit();
    assert!(are_pinned_to(&job, [first, second]));
    if third == second {
        return;
    }
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let mut others = CpuSet::new();
    second.iter().chain(third).for_each(|&cpu| others.set(cpu));
    rustix::thread::sched_setaffinity(None, &others).unwrap();
    job.run_again();
    rustix::thread::sched_setaffinity(None, &everywhere).unwrap();
    job.next("restore_finished");
    assert!(are_pinned_to(&job, [second, third]));
}

/// B1149.
#[test]
fn a_thread_that_is_first_pinned_after_a_move_runs_on_the_ranks_new_cores() {
    let everywhere = sched_getaffinity(None).unwrap();
    let [first, second, third, fourth, ..] = cpus(everywhere)[..] else { return };
    let allow = |cpus: [usize; 2]| {
        let mut set = CpuSet::new();
        cpus.into_iter().for_each(|cpu| set.set(cpu));
        rustix::thread::sched_setaffinity(None, &set).unwrap();
    };
    let workload = Workload::new(1, program("launch/late_threads")).env("OMP_PROC_BIND", "true");
    allow([first, second]);
    let mut job = workload.protected().interval("off").options("--bind-to none").start();
    job.prints("ready");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    allow([third, fourth]);
    job.run_again();
    rustix::thread::sched_setaffinity(None, &everywhere).unwrap();
    job.cue("team");
    let printed = job.wait().exits_with(0).stdout;
    assert!(printed.ends_with(&format!("on {third}\non {fourth}\n")), "{printed}");
}

/// The job has a commit, and has had a signal. `fault` keeps the snapshot that follows from committing.
fn signal_after_a_commit(options: &str, fault: &str) -> Job {
    let plan = Workload::new(3, program("launch/signalled")).protected().interval("off");
    let mut job = plan.options(options).fault(fault).start();
    job.prints("ready");
    job.snapshot_now();
    job.signal_command(Signal::USR2);
    job
}

#[test]
fn a_signal_reaches_each_rank_once_and_one_that_a_restore_would_undo_stops_the_run() {
    let mut job = signal_after_a_commit("", "prepared@2:kill_rank");
    job.wait().exits_with(65).says("from before signal 12");
    job.run_again();
    job.next("restore_finished");
    job.signal_command(Signal::USR2);
    job.next("snapshot_committed");
    job.kill_rank(1);
    job.next("restore_finished");
    job.cue("hurry");
    job.wait().exits_with(0);
    assert!(job.stdout().ends_with("signalled\n3 signals\n"), "{}", job.stdout());
}

#[test]
fn a_signal_reaches_the_children_in_a_ranks_process_group_too() {
    let mut job = Workload::new(1, program("launch/signalled_children")).protected().interval("off").start();
    job.prints("ready");
    job.signal_command(Signal::USR2);
    assert_eq!(job.wait().exits_with(0).stdout, "ready\nrank 12\ninside 12\noutside 28\n");
}

#[test]
fn a_resume_after_a_kill_does_not_undo_a_signal() {
    let mut job = signal_after_a_commit("--failure-timeout 1m", "prepared@2:freeze");
    job.next("snapshot_started");
    job.kill_everything();
    job.cue("hurry");
    job.run_instead(&Workload::new(3, program("launch/signalled")).protected());
    job.wait().exits_with(65).says("from before signal 12");
}

#[test]
fn each_ranks_own_file_has_the_surviving_lines_and_none_of_an_earlier_job() {
    let workload = Workload::new(3, program("ring"));
    let sandbox = workload.sandbox();
    sandbox.write("ranks/1/rank.2/stderr", "an earlier job's\n");
    let mut job = workload.protected().options("--output-filename ../ranks").start_in(sandbox);
    job.fresh_commit();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.ends_as_a_plain_run();
    for (rank, stream) in (0..3).flat_map(|rank| [(rank, "out"), (rank, "err")]) {
        let read = |path: String| job.sandbox.read(path);
        assert_eq!(
            read(format!("ranks/1/rank.{rank}/std{stream}")),
            read(format!("state/logs/rank-{rank}.{stream}"))
        );
    }
    assert!(!job.sandbox.read("ranks/1/rank.0/stdout").is_empty());
}

#[test]
fn a_timeout_suspends_and_a_retry_may_differ_only_in_the_variables_that_are_named() {
    let with = |tries, field| {
        let plan = Workload::new(2, program("ring")).protected().options("--ignore-env DRIVER_*");
        plan.env("DRIVER_TRY", tries).env("FIELD", field)
    };
    let mut job = with("1", "wind").options("--timeout 8").start();
    job.wait().exits_with(75);
    job.run_instead(&with("2", "wind"));
    job.fresh_commit();
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_instead(&with("3", "salt"));
    assert!(!job.wait().exits_with(2).says("the variable FIELD").stderr.contains("DRIVER_TRY"));
}

#[test]
fn fresh_in_a_requeued_job_on_one_machine_discards_no_commit() {
    let plan = Workload::new(2, program("ring")).protected();
    let mut job = plan.start();
    job.fresh_commit();
    job.kill_everything();
    job.run_instead(&plan.clone().options("--fresh").env("SLURM_RESTART_COUNT", "1"));
    job.cue("hurry");
    job.wait().exits_with(2).says("has been requeued");
    job.run_instead(&plan);
    assert!(job.next("restore_finished").snapshot().is_some());
    job.wait().exits_with(0);
}

#[test]
fn a_batch_server_that_has_not_answered_is_asked_for_the_time_limit_again() {
    let sandbox = Sandbox::default();
    sandbox.write("nodes", "localhost\n");
    let qstat = "#!/bin/sh\n! mkdir ../asked && echo '    Resource_List.walltime = 00:00:01'\n";
    sandbox.write("batch/qstat", qstat);
    sandbox.run(sandbox.command("chmod").args(["+x", "../batch/qstat"])).exits_with(0);
    let mut command = sandbox.cutline();
    command.env("PATH", format!("{}:/usr/bin:/bin", sandbox.path("batch").display()));
    command.env("PBS_NODEFILE", sandbox.path("nodes")).env("PBS_JOBID", "4711");
    sandbox.run(command.args(["run", "sleep", "1000"])).exits_with(75).says("time is up");
}
