//! A command in a copy of a job's directory never touches the original.

use cutline_tests::*;

/// Each rank appends to a log that it keeps open, and makes a file once it is told to end.
const MODEL: &str = r#"exec 3>>log.$PMI_RANK; echo began >&3; echo began >>$TMPDIR/log.$PMI_RANK; echo ready $PMI_RANK
until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done
echo ended >&3; cat $TMPDIR/log.$PMI_RANK >result.$PMI_RANK"#;
/// A machine runs in the directory that `place.N` names, where N is the last digit of its `--dir`.
const CHOOSE_DIRECTORY: &str =
    r#"for word; do case $word in */machine?) cd "$(cat ../place.${word: -1})" || exit; esac; done"#;

fn model() -> Workload {
    Workload::new(2, "bash").arg("-c").arg(MODEL)
}

fn shell(sandbox: &Sandbox, script: &str) -> String {
    sandbox.run(sandbox.command("sh").args(["-ec", script])).exits_with(0).stdout
}

/// The names, times and bytes of all that lies in `directory`.
fn survey(sandbox: &Sandbox, directory: &str) -> String {
    shell(sandbox, &format!("cd {directory}; find . -printf '%p %T@ %s\\n' | sort; grep -r '' log.*"))
}

fn start_in(cluster: &mut Cluster, machine: usize, directory: &str) {
    let directory = cluster.sandbox.make_folder(format!("work/{directory}"));
    cluster.sandbox.write(format!("place.{machine}"), directory.to_str().unwrap());
    cluster.start(machine);
}

fn await_ranks(cluster: &mut Cluster) {
    cluster.wait_until("the ranks", |it| it.sandbox.read("stdout").matches("ready").count() == 2);
}

#[test]
fn start_anywhere_in_a_copy_is_refused_while_the_original_is_suspended_and_once_it_has_finished() {
    if !in_namespaces() {
        return;
    }
    let cluster = Cluster::new(&model(), 2, 0).after_shell(CHOOSE_DIRECTORY);
    let mut cluster = cluster.options("--interval off --archive archive --start-anywhere");
    let start = |cluster: &mut Cluster, directory| {
        (0..2).for_each(|machine| cluster.wipe(machine));
        (0..2).for_each(|machine| start_in(cluster, machine, directory));
    };
    let is_refused_in_the_copy = |cluster: &mut Cluster| {
        let before = survey(&cluster.sandbox, "original");
        start(cluster, "copy");
        cluster.all_exit_with(2);
        assert!(cluster.stderr(0).contains("copy has been copied or moved from"));
        assert_eq!(survey(&cluster.sandbox, "original"), before);
    };
    (0..2).for_each(|machine| start_in(&mut cluster, machine, "original"));
    await_ranks(&mut cluster);
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    shell(&cluster.sandbox, "cp -a original copy");
    cluster.hurry();
    is_refused_in_the_copy(&mut cluster);
    start(&mut cluster, "original");
    cluster.all_exit_with(0);
    assert_eq!(shell(&cluster.sandbox, "cat original/log.0 original/result.1"), "began\nended\nbegan\n");
    is_refused_in_the_copy(&mut cluster);

    let before = survey(&cluster.sandbox, "original");
    let mut cluster = cluster.options("--fresh");
    start(&mut cluster, "copy");
    cluster.all_exit_with(0);
    assert_eq!(survey(&cluster.sandbox, "original"), before);
}

/// Such a machine knows of no job before it has joined, so only its node can notice.
#[test]
fn a_spare_in_a_copy_of_a_hosts_directory_leaves_that_hosts_files_alone() {
    if !in_namespaces() {
        return;
    }
    let mut cluster = Cluster::new(&model(), 2, 1).after_shell(CHOOSE_DIRECTORY).options("--interval off");
    (0..2).for_each(|machine| start_in(&mut cluster, machine, &format!("disk{machine}/run")));
    await_ranks(&mut cluster);
    // A name in the journal may go while it is copied.
    shell(&cluster.sandbox, "cp -a disk0 disk2 || ls disk2/run/.cutline-*/disk");
    cluster.cutline(0, "snapshot").exits_with(0);
    // After a restore, the copy looks like a disk that its block has left, which a spare cleans at the job's end.
    cluster.skip_to_now();
    let rank = rustix::process::Pid::from_raw(cluster.all("rank_started")[0].number("pid") as i32).unwrap();
    rustix::process::kill_process(rank, Signal::KILL).unwrap();
    cluster.next("restore_finished");
    start_in(&mut cluster, 2, "disk2/run");
    cluster.wait_until("the spare", |it| it.all("node_up").iter().any(|up| it.machine_in(up) == 2));
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(shell(&cluster.sandbox, "cat disk[01]/run/log.?"), "began\nended\n".repeat(2));
    assert_eq!(shell(&cluster.sandbox, "cat disk[01]/run/result.?"), "began\n".repeat(2));
}

#[test]
fn fresh_in_a_copy_leaves_the_originals_journal_in_tmpdir() {
    let plan = model().protected().interval("off").options("--dir state --archive archive");
    let mut job = plan.start();
    ["ready 0", "ready 1"].iter().for_each(|line| job.wait_until(line, |job| job.stdout().contains(line)));
    job.sandbox.run(job.sandbox.cutline().args(["suspend", "--dir", "state"])).exits_with(0);
    job.wait().exits_with(75);
    let journals = || shell(&job.sandbox, "find ../tmp -path '*/.cutline-*' | sort");
    let before = journals();
    shell(&job.sandbox, "cp -a ../work ../copy");
    let mut fresh = job.sandbox.cutline();
    fresh.current_dir(job.sandbox.path("copy")).args("run --dir state --fresh -n 1 true".split(' '));
    assert_eq!(job.sandbox.run(&mut fresh).exits_with(0).stderr, "");
    assert!(!before.is_empty() && journals() == before, "{before}");
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(shell(&job.sandbox, "cat log.0 result.0"), "began\nended\nbegan\n");
}
