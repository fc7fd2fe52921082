//! Slurm's variables are inherited and go stale, so the command and the job script go by what Slurm says now.

use cutline_tests::{Sandbox, Slurm, patiently, program, repository};
use std::collections::HashSet;

/// Submits `script` by `sbatch`, which may have further words before and after it, and waits for the job's end.
fn run_script(slurm: &Slurm, sandbox: &Sandbox, sbatch: &str, script: &str) {
    sandbox.write("job.sh", format!("#!/bin/sh\n{script}\n"));
    slurm
        .run(&format!("{sbatch} --open-mode=append --output=../stdout --error=../stderr ../job.sh"))
        .exits_with(0);
    await_end(slurm);
}

fn await_end(slurm: &Slurm) {
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
}

#[test]
fn a_job_that_is_submitted_from_a_step_of_a_requeued_job_is_neither() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    // The new job gets the step's node too, so the lists of nodes give nothing away.
    let sbatch = "srun --ntasks=1 env SLURM_RESTART_COUNT=1 sbatch --nodes=4";
    run_script(&slurm, &sandbox, sbatch, "cutline run sh -c 'echo $SLURMD_NODENAME$SLURM_RESTART_COUNT'");
    let nodes = HashSet::<_>::from_iter(sandbox.read("stdout").lines().map(String::from));
    assert_eq!(nodes, HashSet::from_iter(slurm.nodes.clone()));
}

#[test]
fn a_chain_that_a_requeued_task_of_an_array_has_submitted_requeues_itself_and_runs_each_segment_once() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("job.sbatch", std::fs::read(repository().join("examples/slurm/job.sbatch")).unwrap());
    // With four minutes left, every segment but the first of an allocation is left to the next.
    let submit = "SLURM_RESTART_COUNT=1 SLURM_ARRAY_JOB_ID=77 SLURM_ARRAY_TASK_ID=3 SEGMENTS=2 \
                  AFTER='echo $SEGMENT $SLURM_RESTART_COUNT >>years' \
                  sbatch --time=4 --output=../stdout --error=../stderr ../job.sbatch -n 1 true";
    sandbox.write("submit.sh", submit);
    slurm.run("sh ../submit.sh").exits_with(0);
    await_end(&slurm);
    assert_eq!(sandbox.read("work/years"), "1\n2 1\n");
}

#[test]
fn fresh_in_a_requeued_job_of_one_node_repeats_no_run_of_an_earlier_allocation() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let script = "for year in 1 2; do cutline run --fresh -n 1 sh -c 'echo ran'; echo $?; done
        [ -n \"$SLURM_RESTART_COUNT\" ] || { scontrol requeue $SLURM_JOB_ID; exec sleep 1000; }
        for year in 1 2; do cutline run --fresh --dir ../new -n 1 true; echo $?; done";
    run_script(&slurm, &sandbox, "sbatch --requeue", script);
    assert_eq!(sandbox.read("stdout"), "ran\n0\nran\n0\n2\n2\n0\n0\n");
}

#[test]
fn a_command_starts_on_the_nodes_that_are_left_and_waits_for_no_dead_step() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let [.., silent, down] = &slurm.nodes[..] else { unreachable!() };
    // A step whose `srun` has gone is still running for Slurm, like one that waits for a dead node.
    let script = format!(
        "scontrol update NodeName={down} State=DOWN Reason=silent
        cutline run --spares 0 -n 4 true; echo $?
        mkfifo ../started
        setsid srun --nodes=3 sh -c 'echo >../started; sleep 1000' </dev/null >/dev/null 2>&1 &
        read _ <../started; kill -STOP -$!; kill -KILL -$!; wait $!
        cutline run --spares 1 -n 3 true; echo $?
        kill -KILL $(cat ../slurm/{silent}.pid)
        cutline run sh -c 'echo $SLURMD_NODENAME' | sort | uniq -c | tr -d ' '; echo done"
    );
    sandbox.write("job.sh", format!("#!/bin/sh\n{script}\n"));
    slurm.run("sbatch --nodes=4 --no-kill --output=../stdout --error=../stderr ../job.sh").exits_with(0);
    patiently("the script to end", || sandbox.read("stdout").ends_with("done\n").then_some(()));
    let two_on_each = String::from_iter(slurm.nodes[..2].iter().map(|node| format!("2{node}\n")));
    assert_eq!(sandbox.read("stdout"), format!("69\n0\n{two_on_each}done\n"));
    assert!(sandbox.read("stderr").contains("1 of the allocation's 4 nodes are lost"));
}

#[test]
fn signals_reach_the_ranks_from_the_command_and_under_the_job_script() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let count = |word, count| {
        patiently(word, || (sandbox.read("stdout").matches(word).count() == count).then_some(()))
    };
    sandbox.write("job.sbatch", std::fs::read(repository().join("examples/slurm/job.sbatch")).unwrap());
    let line =
        format!("--exclude ../cues -n 2 {}", sandbox.install(&program("launch/names_signals")).display());
    sandbox.write("job.sh", format!("#!/bin/sh\necho $$ >../pid; exec cutline run {line}\n"));
    let submit = |script: &str| {
        let files = "--open-mode=append --output=../stdout --error=../stderr";
        slurm
            .run(&format!("sbatch --parsable --nodes=2 {files} {script}"))
            .exits_with(0)
            .stdout
            .trim()
            .to_owned()
    };
    let own = submit("../job.sh");
    count("ready", 2);
    // `srun` passes neither on.
    for name in ["ALRM", "URG"] {
        sandbox
            .run(sandbox.command("sh").args(["-c", &format!("kill -s {name} $(cat ../pid)")]))
            .exits_with(0);
        count(name, 2);
    }
    sandbox.make_folder("other");
    let of_script = submit(&format!("--chdir=../other ../job.sbatch {line}"));
    count("ready", 4);
    slurm.run(&format!("scancel --signal=USR2 {of_script}")).exits_with(0);
    count("USR2", 2);
    sandbox.write("cues/hurry", "");
    await_end(&slurm);
    for job in [own, of_script] {
        let shown = slurm.ask(&format!("scontrol show job {job}"));
        assert!(shown.contains("JobState=COMPLETED") && shown.contains("Restarts=0"), "{shown}");
    }
}

#[test]
fn a_suspended_job_is_not_begun_again_when_it_comes_from_one_node_to_several_or_back() {
    for (first, second, codes) in [(1, 2, "75\n65\n0\n"), (2, 1, "75\n0\n0\n")] {
        let sandbox = Sandbox::default();
        let slurm = Slurm::start(&sandbox);
        sandbox.write(
            "model.sh",
            "[ $PMI_RANK = 1 ] || echo began >>log; until [ -e ../cues/go ]; do sleep 0.05; done",
        );
        let line = "cutline run --once --exclude ../cues -n 2 bash ../model.sh; echo $? >>../codes";
        let suspend = "until [ -s log ] && cutline status | grep -q 'state     running'; do sleep 0.1; done && cutline suspend";
        sandbox.make_folder("cues");
        run_script(&slurm, &sandbox, &format!("sbatch --nodes={first}"), &format!("{suspend} &\n{line}"));
        sandbox.write("cues/go", "");
        for nodes in [second, first] {
            run_script(&slurm, &sandbox, &format!("sbatch --nodes={nodes}"), line);
        }
        assert_eq!(sandbox.read("codes"), codes);
        run_script(&slurm, &sandbox, &format!("sbatch --nodes={second}"), line);
        assert_eq!(sandbox.read("codes"), format!("{codes}0\n"));
        assert_eq!(sandbox.read("work/log"), "began\n");
    }
}

#[test]
fn a_job_that_fresh_has_given_up_on_another_number_of_nodes_does_not_come_back() {
    for (first, second) in [(1, 2), (2, 1)] {
        let sandbox = Sandbox::default();
        let slurm = Slurm::start(&sandbox);
        sandbox.write(
            "model.sh",
            "[ $PMI_RANK = 1 ] || echo began >>log; until [ -e ../cues/go ]; do sleep 0.05; done",
        );
        let run = |nodes, before, option| {
            let line = format!("cutline run {option} --exclude ../cues -n 2 bash ../model.sh");
            let script = format!("{before}\n{line}; echo $? >>../codes");
            run_script(&slurm, &sandbox, &format!("sbatch --nodes={nodes}"), &script);
        };
        sandbox.make_folder("cues");
        let suspend = "until [ -s log ] && cutline status | grep -q 'state     running'; do sleep 0.1; done && cutline suspend &";
        run(first, suspend, "");
        run(second, "rm log; touch ../cues/go", "--fresh");
        run(first, "rm log", "");
        assert_eq!(sandbox.read("codes"), "75\n0\n0\n");
        assert_eq!(sandbox.read("work/log"), "began\n");
    }
}

#[test]
fn a_line_that_once_finds_finished_is_not_refused_for_a_launchers_option() {
    let sandbox = Sandbox::default();
    let run = |line: &str| sandbox.run(sandbox.cutline().args(line.split(' ')));
    let doubtful = "run --once -n 1 true : --mca mpi_yield_when_idle 1 -n 1 true";
    run(doubtful).exits_with(2).says("after a colon");
    run("run --once -n 1 true : -n 1 true").exits_with(0);
    run(doubtful).exits_with(0).says("nothing was run");
    run(&doubtful.replace("--once ", "")).exits_with(2).says("after a colon");
}

#[test]
fn the_ranks_get_the_segments_number_also_if_sbatch_exports_only_some_variables() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("job.sbatch", std::fs::read(repository().join("examples/slurm/job.sbatch")).unwrap());
    let sbatch = "sbatch --nodes=1 --export=PATH,HOME,TMPDIR,SLURM_CONF";
    run_script(&slurm, &sandbox, sbatch, "sh ../job.sbatch -n 1 sh -c 'echo year$SEGMENT'");
    assert_eq!(sandbox.read("stdout"), "year1\n");
}

#[test]
fn a_line_that_has_finished_on_several_nodes_is_not_repeated_on_one() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let line =
        |dir, word| format!("cutline run --once {dir} -n 1 sh -c 'echo {word} >>log'; echo $? >>../codes\n");
    let script = line("--dir a", "first") + &line("", "second");
    run_script(&slurm, &sandbox, "sbatch --nodes=2", &script);
    let later = "until cutline status | grep -q 'state     running'; do sleep 0.1; done && cutline suspend &
        cutline run --once -n 1 sleep infinity; echo $? >>../codes; wait";
    run_script(
        &slurm,
        &sandbox,
        "sbatch --nodes=1",
        &format!("{later}\n{script}{}", line("--dir b", "first")),
    );
    assert_eq!(sandbox.read("codes"), "0\n0\n75\n0\n0\n0\n");
    assert_eq!(sandbox.read("work/log"), "first\nsecond\nfirst\n");
}

#[test]
fn once_knows_its_segment_though_the_nodes_have_taken_their_directories_with_them() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let line = |dir| {
        format!(
            "cutline run --once --dir {dir} -n 1 sh -c 'echo ran >>log'; echo $? >>../codes; rm -rf {dir}\n"
        )
    };
    run_script(&slurm, &sandbox, "sbatch --nodes=2", &(line("a") + &line("b")));
    run_script(&slurm, &sandbox, "sbatch --nodes=1", &line("a"));
    assert_eq!([sandbox.read("codes"), sandbox.read("work/log")], ["0\n2\n0\n", "ran\n"]);
}

#[test]
fn suspend_succeeds_though_the_step_removes_the_directory_that_it_was_given() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let script = "cutline run -n 2 sleep infinity &
        until set -- $TMPDIR/cutline-$SLURM_JOB_ID-*; cutline status --dir $1 | grep -q 'state     running'; do sleep 0.1; done
        cutline suspend --dir $1; echo $? >../codes; wait";
    run_script(&slurm, &sandbox, "sbatch --nodes=2", script);
    assert_eq!(sandbox.read("codes"), "0\n");
}
