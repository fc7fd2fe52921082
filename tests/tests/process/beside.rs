//! `--beside`: a script that is not safe to repeat is saved with the ranks, so its work happens once.

use cutline_tests::{Cluster, Sandbox, Slurm, Sshd, Workload, patiently, program};

/// Rank 0 ends at once. Rank 1, on another node, makes numbered items until the cue, and one more at its very end.
const MODEL: &str = r#"[ "$OMPI_COMM_WORLD_RANK" = 0 ] && exit
make() { n=$((n + 1)); echo $n >draft; mv draft item.$n; }
until [ -e "$TEST_CUES/hurry" ]; do make; sleep .1; done
make; echo $n >count
"#;

/// It keeps its count in memory, and takes each item away. Its last pass waits while there is the cue `hold`.
const PACKER: &str = r#"#!/bin/sh
trap 'told=$told.' TERM
pack() { while [ -e item.$((n + 1)) ]; do n=$((n + 1)); cat item.$n >>packed; rm item.$n; done; }
echo packing
until [ "$told" ]; do pack; sleep .05; done
echo last pass
while [ -e "$TEST_CUES/hold" ]; do sleep .05; done
pack; echo "told$told" >>packed
"#;

fn model() -> Workload {
    Workload::new(2, "sh").arg("model").input("model", MODEL).input("packer", PACKER)
}

fn make_packer_executable(sandbox: &Sandbox) {
    sandbox.run(sandbox.command("chmod").args(["+x", "packer"])).exits_with(0);
}

fn has_packed(sandbox: &Sandbox) -> bool {
    !sandbox.read("work/packed").is_empty()
}

#[track_caller]
fn assert_each_is_packed_once(sandbox: &Sandbox) {
    let count: u32 = sandbox.read("work/count").trim().parse().unwrap();
    let expected = String::from_iter((1..=count).map(|item| format!("{item}\n")));
    assert_eq!(sandbox.read("work/packed"), expected + "told.\n");
}

#[test]
fn a_packer_is_right_through_losses_and_a_suspension() {
    let plan = model().protected().spares(2);
    let mut job = plan.clone().beside("sh packer").start();
    job.wait_until("an item", |job| has_packed(&job.sandbox));
    for rank in [0, 1] {
        job.fresh_commit();
        let saved = job.sandbox.read("work/packed");
        job.wait_until("work that can be lost", |job| job.sandbox.read("work/packed") != saved);
        job.destroy_node(&job.node_of(rank));
        job.next("restore_finished");
    }
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    for other in [plan.clone(), plan.clone().beside("sh packer").beside("true")] {
        job.run_instead(&other);
        job.wait().exits_with(2).says("(--beside \"sh packer\")");
    }
    job.run_instead(&plan.beside("sh packer"));
    job.next("restore_finished");
    assert_eq!(job.finish().exits_with(0).stdout, "packing\nlast pass\n");
    assert_each_is_packed_once(&job.sandbox);
    assert!(job.all("rank_started").iter().all(|event| event.number("rank") < 2));
}

/// The first loss goes back to before the signal, and the second to after it.
#[test]
fn it_has_one_sigterm_whichever_snapshot_its_last_pass_comes_back_from() {
    let mut job = model().protected().spares(3).interval("off").beside("sh packer").start();
    job.cue("hold");
    job.prints("packing");
    job.snapshot_now();
    job.cue("hurry");
    job.prints("last pass");
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    job.wait_until("the signal again", |job| job.sandbox.read("state/logs/rank-2.out").contains("last pass"));
    job.snapshot_now();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.snapshot_now();
    std::fs::remove_file(job.sandbox.path("cues/hold")).unwrap();
    assert_eq!(job.wait().exits_with(0).stdout, "packing\nlast pass\n");
    assert_each_is_packed_once(&job.sandbox);
}

#[test]
fn it_is_no_rank_and_its_failure_is_only_reported() {
    let sandbox = model().sandbox();
    let ring = sandbox.install(&program("ring"));
    let twice = format!("{0} 2 | grep -c total && {0} 2 | grep -c total; exit 3", ring.display());
    let plan = model().protected().env("PMI_RANK", "7").env("OMPI_COMM_WORLD_SIZE", "9");
    let plan = plan.beside("env | grep -E '^(PMI|OMPI_|FLUX)'; kill 0").beside(&twice).beside("sleep 1000");
    let mut job = plan.start_in(sandbox);
    job.wait_until("both warnings", |job| {
        let warnings =
            ["kill 0` of --beside has died of signal 15", "exit 3` of --beside has failed with exit code 3"];
        warnings.iter().all(|warning| job.stderr().contains(warning))
    });
    job.fresh_commit();
    job.kill_rank(1);
    job.next("restore_finished");
    let outcome = job.finish().exits_with(0);
    assert_eq!(outcome.stdout, "1\n1\n");
    assert!(!outcome.stderr.contains("sleep 1000"), "{}", outcome.stderr);
    assert_eq!(job.sandbox.read("work/log.0").lines().count(), 4);
}

#[test]
fn one_that_holds_a_connection_is_told_of_after_commit() {
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = server.local_addr().unwrap().port();
    let line = format!("bash -c 'exec sleep 1000 3<>/dev/tcp/127.0.0.1/{port}'");
    let mut job = model().protected().beside(&line).start();
    job.next("snapshot_waiting");
    job.finish().exits_with(0).says("command 1 of --beside: its process").says("cutline after-commit");
}

#[test]
fn it_does_not_hide_a_deadlock() {
    let plan = Workload::new(2, program("deadlock")).protected().options("--stall-timeout 1s");
    let mut job = plan.beside("sleep 1000").start();
    job.cue("wait");
    job.next("job_stalled");
}

#[test]
fn its_machine_of_a_cluster_may_die() {
    let cluster = Cluster::new(&model(), 2, 1).options("--beside ./packer");
    make_packer_executable(&cluster.sandbox);
    let mut cluster = cluster.running();
    cluster.wait_until("an item", |cluster| has_packed(&cluster.sandbox));
    cluster.etcd_members(3);
    cluster.destroy(cluster.machine_of(0));
    cluster.is_restored();
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_each_is_packed_once(&cluster.sandbox);
}

#[test]
fn its_line_reaches_hosts_that_are_started_by_ssh() {
    let sandbox = model().sandbox();
    Sshd::start(&sandbox, 3);
    let mut job = model().protected().by_ssh().beside("sh 'packer' \"a b\" : -n").start_in(sandbox);
    job.prints("packing");
    job.fresh_commit();
    job.kill_rank(1);
    job.next("restore_finished");
    job.finish().exits_with(0);
    assert_each_is_packed_once(&job.sandbox);
}

/// Slurm's SIGTERM goes to every process, and is not the one that ends the packer.
#[test]
fn it_goes_on_in_the_next_allocation_of_slurm() {
    let sandbox = model().sandbox();
    let slurm = Slurm::start(&sandbox);
    let cues = sandbox.path("cues").display().to_string();
    let options = format!("--exclude {cues} --archive ../archive --shared . --interval off");
    let run = format!("srun cutline run {options} --beside 'sh packer' -n 2 sh model");
    sandbox.write("job.sh", format!("#!/bin/sh\nexport TEST_CUES={cues}\nexec {run}\n"));
    let submit =
        "sbatch --parsable --nodes=2 --open-mode=append --output=../stdout --error=../stderr ../job.sh";
    let await_end =
        || patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    let first = slurm.run(submit).exits_with(0).stdout;
    patiently("an item", || has_packed(&sandbox).then_some(()));
    slurm.run(&format!("scancel --signal=TERM {first}")).exits_with(0);
    await_end();
    sandbox.write("cues/hurry", "");
    slurm.run(submit).exits_with(0);
    await_end();
    assert_eq!(sandbox.read("stdout"), "packing\nlast pass\n", "{}", sandbox.read("stderr"));
    assert_each_is_packed_once(&sandbox);
}

/// B3023, B3560 and B3562. Each packer makes its last pass, whatever else its line has, and what a loop is running is waited for.
#[test]
fn the_line_is_the_shells_and_the_signal_reaches_what_that_has_started() {
    let packer = "trap 'told=yes' TERM; echo waits $1; until [ $told ]; do sleep .05; done; sleep .2; echo $1 >packed.$1";
    let slow = "echo waits 4; until [ -e packed.3 ]; do sleep .05; done; sleep 1; echo 4 >packed.4";
    let model = model()
        .input("packer", packer)
        .input("slow", slow)
        .input("library", "trap 'echo trap >packed.0' EXIT");
    let lines = [
        ". ./library; false; sh -c 'exit $0' $? || sh -c :",
        "cd . && sh packer 1",
        "sh packer 2 | cat",
        "sh packer 3 & wait",
        "sh -c 'sleep 999; :' 2>&- | cat",
        "echo y | sleep 999",
        "while :; do sh slow; done; echo never",
    ];
    let mut job = lines.iter().fold(model.protected(), |plan, line| plan.beside(line)).start();
    (1..=4).for_each(|number| job.prints(&format!("waits {number}")));
    job.fresh_commit();
    job.kill_rank(1);
    job.next("restore_finished");
    assert!(!job.finish().exits_with(0).stderr.contains("--beside"));
    let packed = String::from_iter((0..=4).map(|number| job.sandbox.read(format!("work/packed.{number}"))));
    assert_eq!(packed, "trap\n1\n2\n3\n4\n");
}

/// B3101. One child takes its time, and the other waits for its rank to go.
#[test]
fn the_last_pass_comes_after_the_children_of_the_ranks() {
    for child in
        ["until [ -e $TEST_CUES/child ]; do sleep .02; done", "while kill -0 $$ 2>&-; do sleep .02; done"]
    {
        let model = format!(
            "[ $OMPI_COMM_WORLD_RANK = 0 ] && exit; echo 1 >count; ({child}; sleep 1; echo 1 >item.1) & echo left"
        );
        let model = Workload::new(2, "sh")
            .arg("-c")
            .arg(&format!("until [ -e $TEST_CUES/hurry ]; do sleep .02; done; {model}"));
        let mut job = model.input("packer", PACKER).protected().beside("sh packer").start();
        job.prints("packing");
        job.cue("hurry");
        job.prints("left");
        job.cue("child");
        job.wait().exits_with(0);
        assert_each_is_packed_once(&job.sandbox);
    }
}

/// B3109, and with the loss B3194: no snapshot has the file that the last command takes.
#[test]
fn mpi_abort_with_0_leads_to_the_last_pass_and_the_last_commands() {
    let sandbox = model().sandbox();
    let aborter = sandbox.install(&program("streams/last_words"));
    let wrapper = format!(
        "until [ -e $TEST_CUES/hurry ]; do sleep .02; done; {} 0 >/dev/null; exit",
        aborter.display()
    );
    let packer = r#"trap 'told=yes' TERM; echo packing; until [ $told ]; do sleep .05; done
        mv result packed; echo last pass; while [ -e "$TEST_CUES/hold" ]; do sleep .05; done
        ../bin/cutline after-commit -- sh -c 'mv packed ../sent; sleep 2'"#;
    let plan = Workload::new(2, "sh").arg("-c").arg(&wrapper).protected().options("--exclude ../bin");
    let mut job = plan.interval("off").beside(packer).start_in(sandbox);
    job.cue("hold");
    job.prints("packing");
    job.snapshot_now();
    job.cue("hurry");
    job.prints("last pass");
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    std::fs::remove_file(job.sandbox.path("cues/hold")).unwrap();
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("sent"), "42\n");
}

/// B3254 and B3255.
#[test]
fn under_slurm_it_has_neither_the_steps_signals_nor_its_variables() {
    let wait = "until [ -e $TEST_CUES/hurry ]; do sleep .05; done";
    let command = format!(
        "echo $SLURM_NTASKS_PER_NODE$SLURM_STEP_ID$CUTLINE_SCRIPT_SLURM_JOB_ID. >../begun; {wait}; echo ended >../ended"
    );
    let packer = format!("cutline after-commit -- sh command; {wait}; echo $SLURM_STEP_ID. >packed");
    let ranks = "trap 'touch $TEST_CUES/caught' USR2; : >$TEST_CUES/ready.$PMI_RANK; until [ -s packed ]; do sleep .05; done 2>&-; exit 0";
    let sandbox = model().input("command", command).input("packer", packer).input("ranks", ranks).sandbox();
    let slurm = Slurm::start(&sandbox);
    let cues = sandbox.path("cues").display().to_string();
    let run =
        format!("cutline run --exclude {cues} --shared . --interval 1s --beside 'sh packer' -n 2 sh ranks");
    sandbox.write("job.sh", format!("#!/bin/sh\nexport TEST_CUES={cues}\n{run}; echo $? >../code\n"));
    let submit = "sbatch --parsable --nodes=2 --output=../stdout --error=../stderr ../job.sh";
    let job = slurm.run(submit).exits_with(0).stdout;
    let is_ready = || ["begun", "cues/ready.0", "cues/ready.1"].iter().all(|it| sandbox.path(it).exists());
    patiently("the command and the traps", || is_ready().then_some(()));
    slurm.run(&format!("scancel --signal=USR2 {job}")).exits_with(0);
    patiently("the signal", || sandbox.path("cues/caught").exists().then_some(()));
    sandbox.write("cues/hurry", "");
    patiently("the end", || {
        (!sandbox.read("code").is_empty() || sandbox.read("stderr").contains("signal 12")).then_some(())
    });
    let found = ["code", "begun", "ended", "work/packed"].map(|it| sandbox.read(it)).concat();
    assert_eq!(found, "0\n.\nended\n.\n", "{}", sandbox.read("stderr"));
}
