//! `cutline after-commit`: a command that no rollback could take back runs once, in order, and only for work that stays.

use cutline_tests::{Cluster, Disk, Job, Lan, Plan, Sandbox, Signal, Workload, as_root, mounts, patiently};

/// The ranks take turns. At each cue, one mails its number from a directory and with a variable of its own.
const MODEL: &str = r#"export R=$OMPI_COMM_WORLD_RANK TOP=$PWD/..
mkdir box$R; cd box$R
for n in 1 2 3 4; do
    until [ -e "$TEST_CUES/$n" ] || [ -e "$TEST_CUES/hurry" ]; do sleep .02; done
    if [ $((n % 2)) = $R ]; then
        $TOP/bin/cutline after-commit -- sh ../mail $n && echo called $n && touch ../called.$n
    fi
    until [ -e ../called.$n ]; do sleep .02; done
done
"#;

/// It waits while there is the cue `hold`. The last two variables work only inside the group.
const MAIL: &str = r#"echo $1 >>$TOP/begun
while [ -e "$TEST_CUES/hold" ]; do sleep .02; done
echo $1 $R ${PWD##*/} $LD_PRELOAD $PMI_FD >>$TOP/mails
"#;

const MAILS: [&str; 4] = ["1 1 box1\n", "2 0 box0\n", "3 1 box1\n", "4 0 box0\n"];

/// Other tests link and unlink the `cutline` there, which would count as a change to a program of the lost work.
const OPTIONS: &str = "--exclude ../bin";

fn plan() -> Plan {
    model().protected().options(OPTIONS)
}

fn model() -> Workload {
    Workload::new(2, "sh").arg("model").input("model", MODEL).input("mail", MAIL)
}

fn call(job: &mut Job, number: usize) {
    job.cue(&number.to_string());
    job.prints(&format!("called {number}"));
}

#[track_caller]
fn await_mails(job: &mut Job, count: usize) {
    job.wait_until("the mails", |job| job.sandbox.read("mails").lines().count() >= count);
    assert_eq!(job.sandbox.read("mails"), MAILS[..count].concat());
}

fn release(sandbox: &Sandbox) {
    std::fs::remove_file(sandbox.path("cues/hold")).unwrap();
}

#[test]
fn each_call_runs_once_and_in_order_and_none_before_its_commit() {
    let mut job = plan().spares(3).interval("1h").start();
    (1..=2).for_each(|number| call(&mut job, number));
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    job.wait_until("the calls again", |job| job.sandbox.path("work/called.2").exists());
    assert_eq!(job.sandbox.read("begun"), "");
    job.snapshot_now();
    await_mails(&mut job, 2);
    call(&mut job, 3);
    // The snapshot still holds the calls that have been run.
    job.kill_rank(0);
    job.next("restore_finished");
    let commits = job.all("snapshot_committed").len();
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("mails"), MAILS.concat());
    assert_eq!(job.all("snapshot_committed").len(), commits + 1, "the last calls have a snapshot");
}

#[test]
fn a_command_outlives_a_restore_and_runs_again_only_if_its_machine_dies() {
    let mut job = plan().spares(3).start();
    job.cue("hold");
    job.cue("hurry");
    job.wait_until("the first command", |job| job.sandbox.read("begun") == "1\n");
    job.fresh_commit();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.fresh_commit();
    assert_eq!(job.sandbox.read("begun"), "1\n");
    job.destroy_node(&job.node_of(1));
    job.wait_until("the command again", |job| job.sandbox.read("begun") == "1\n1\n");
    release(&job.sandbox);
    job.wait().exits_with(0);
    assert_eq!([job.sandbox.read("begun"), job.sandbox.read("mails")], ["1\n1\n2\n3\n4\n", &MAILS.concat()]);
}

#[test]
fn none_is_lost_or_repeated_over_a_suspension_and_the_loss_of_every_node() {
    let plan = plan().interval("off").options("--archive ../archive");
    let mut job = plan.start();
    job.cue("hold");
    (1..=2).for_each(|number| call(&mut job, number));
    job.snapshot_now();
    job.wait_until("the first command", |job| job.sandbox.read("begun") == "1\n");
    call(&mut job, 3);
    job.signal_command(Signal::TERM);
    job.next("snapshot_committed");
    release(&job.sandbox);
    job.wait().exits_with(75);
    assert_eq!(job.sandbox.read("mails"), MAILS[0]);
    job.next_allocation(&plan);
    await_mails(&mut job, 3);
    job.finish().exits_with(0);
    assert_eq!([job.sandbox.read("begun"), job.sandbox.read("mails")], ["1\n2\n3\n4\n", &MAILS.concat()]);
}

#[test]
fn a_new_coordinator_of_a_cluster_goes_on_with_the_calls() {
    let mut cluster = Cluster::new(&model(), 2, 1).options(OPTIONS).running();
    cluster.etcd_members(3);
    ["1", "2"].iter().for_each(|cue| cluster.sandbox.write(format!("cues/{cue}"), ""));
    cluster.wait_until("two mails", |cluster| cluster.sandbox.read("mails") == MAILS[..2].concat());
    cluster.fresh_commit();
    cluster.destroy(cluster.coordinator());
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("mails"), MAILS.concat());
}

#[test]
fn a_failing_command_is_reported_and_a_failing_job_runs_none_that_a_retry_would_undo() {
    let script = r#"c="../bin/cutline after-commit --"
        $c sh -c 'echo no route >&2; exit 4'; $c ./absent; $c touch ../first
        until [ -e "$TEST_CUES/hurry" ]; do sleep .02; done
        $c touch ../second; exit 3"#;
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).protected().interval("off").start();
    job.wait_until("a commit with the calls", |job| {
        job.cutline("snapshot");
        job.sandbox.path("first").exists()
    });
    let outcome = job.finish().exits_with(3).says("is not run again: no route");
    outcome
        .says("`./absent` of `cutline after-commit` cannot be started")
        .says("are not run, since the job has failed");
    assert!(!job.sandbox.path("second").exists());
}

#[test]
fn outside_a_job_the_command_is_simply_run() {
    let sandbox = Sandbox::default();
    let run = |words: &[&str]| sandbox.run(sandbox.cutline().args(["after-commit", "--"]).args(words));
    assert_eq!(run(&["sh", "-c", "echo now; exit 5"]).exits_with(5).stdout, "now\n");
    run(&["./absent"]).exits_with(127).says("cannot run ./absent");
}

/// It makes a file at the cue `1`, and has that removed. At the cue `2` it goes on to its next line.
fn remover() -> Workload {
    let model = r#"at() { until [ -e "$TEST_CUES/$1" ] || [ -e "$TEST_CUES/hurry" ]; do sleep .02; done; }
echo begun; at 1; echo y >jan.tar
../bin/cutline after-commit -- sh -c 'rm jan.tar; echo 1 >>../mails'
echo 1 >>$TEST_CUES/called; echo called 1; at 2; echo later >>log; echo later; at 3"#;
    Workload::new(1, "sh").arg("model").input("model", model)
}

/// The lost work gets further than the redone work does.
fn redo_the_call(job: &mut Job) {
    call(job, 1);
    job.cue("2");
    job.prints("later");
    std::fs::remove_file(job.sandbox.path("cues/2")).unwrap();
    job.kill_rank(0);
    job.next("restore_finished");
    job.wait_until("the call again", |job| job.sandbox.read("cues/called") == "1\n1\n");
}

#[test]
fn a_command_may_remove_a_file_of_redone_work_although_the_archive_keeps_older_snapshots() {
    let mut job =
        remover().protected().options(OPTIONS).interval("off").options("--archive ../archive").start();
    job.prints("begun");
    job.snapshot_now();
    redo_the_call(&mut job);
    job.snapshot_now();
    job.wait_until("the command", |job| job.sandbox.read("mails") == "1\n");
    job.snapshot_now();
    job.finish().exits_with(0);
    assert!(!job.sandbox.path("work/jan.tar").exists());
}

#[test]
fn a_command_waits_until_the_kept_snapshots_from_before_its_call_have_gone() {
    let mut job = remover().protected().options(OPTIONS).interval("off").options("--keep 2").start();
    job.prints("begun");
    job.snapshot_now();
    redo_the_call(&mut job);
    job.snapshot_now();
    job.snapshot_now();
    job.wait_until("the command", |job| job.sandbox.read("mails") == "1\n");
    job.finish().exits_with(0);
    assert!(!job.sandbox.path("work/jan.tar").exists());
}

#[test]
fn a_last_command_may_remove_a_file_of_redone_work_although_older_snapshots_are_kept() {
    let mut job = remover().protected().options(OPTIONS).interval("1h").options("--keep 2").start();
    job.prints("begun");
    job.snapshot_now();
    redo_the_call(&mut job);
    job.finish().exits_with(0);
    assert!(job.sandbox.read("mails") == "1\n" && !job.sandbox.path("work/jan.tar").exists());
}

/// One rank that has a command write to `../other/mail`, and another command say that the first counts as run.
fn mailer() -> Plan {
    let model =
        r#"c="../bin/cutline after-commit --"; $c sh -c 'echo sent >../other/mail'; $c touch ../counted"#;
    Workload::new(1, "sh").arg("-c").arg(model).protected().options(OPTIONS)
}

#[test]
fn a_power_cut_does_not_undo_what_a_command_has_written_to_another_disk() {
    let sandbox = Sandbox::default();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("other")) else { return };
    let mut job = mailer().start_in(sandbox);
    job.wait_until("the second command", |job| job.sandbox.path("counted").exists());
    job.kill_everything();
    disk.lose_power();
    assert_eq!(job.sandbox.read("other/mail"), "sent\n");
}

#[test]
fn a_mount_that_hangs_holds_only_one_command_up() {
    if let Some(job) = run_beside_a_mount_that_hangs(mailer()) {
        assert!(job.sandbox.path("counted").exists());
    }
}

/// B3680.
#[test]
fn nor_does_it_hold_the_job_if_a_commands_words_lead_there() {
    let script = "../bin/cutline after-commit -- sh -c 'echo due for ../hung/run1 >>notices'";
    if let Some(job) = run_beside_a_mount_that_hangs(
        Workload::new(1, "sh").arg("-c").arg(script).protected().options(OPTIONS),
    ) {
        assert_eq!(job.sandbox.read("work/notices"), "due for ../hung/run1\n");
    }
}

fn run_beside_a_mount_that_hangs(plan: Plan) -> Option<Job> {
    let sandbox = Sandbox::default();
    (as_root() && mounts::go_private()).then_some(())?;
    let [_, served, hung] = ["other", "served", "hung"].map(|it| sandbox.make_folder(it));
    let mut server = std::process::Command::new("bindfs").arg("-f").args([&served, &hung]).spawn().unwrap();
    sandbox.write("served/mark", "");
    patiently("the mount", || hung.join("mark").exists().then_some(()));
    rustix::process::kill_process(rustix::process::Pid::from_child(&server), Signal::STOP).unwrap();
    let mut job = plan.options("--rank-timeout 15s").start_in(sandbox);
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| job.wait()));
    server.kill().and_then(|()| server.wait()).unwrap();
    rustix::mount::unmount(&hung, rustix::mount::UnmountFlags::DETACH).unwrap();
    assert_eq!(outcome.unwrap().exits_with(0).stderr.matches("hung does not answer").count(), 1);
    Some(job)
}

/// B3112 and B3106. The command would have gone on as soon as its machine had thawed.
#[test]
fn a_machine_that_thaws_does_not_go_on_with_a_command_that_a_spare_has_repeated() {
    let mut cluster = Cluster::new(&model(), 2, 1).options(OPTIONS).running();
    cluster.etcd_members(3);
    ["hold", "1", "2"].iter().for_each(|cue| cluster.sandbox.write(format!("cues/{cue}"), ""));
    cluster.wait_until("the first command", |cluster| cluster.sandbox.read("begun") == "1\n");
    let frozen = cluster.machine_of(1);
    cluster.freeze(frozen);
    release(&cluster.sandbox);
    cluster.wait_until("two mails", |cluster| cluster.sandbox.read("mails") == MAILS[..2].concat());
    cluster.thaw(frozen);
    cluster.wait_until("its command to end", |cluster| cluster.processes(frozen, "sh").is_empty());
    cluster.hurry();
    cluster.exit_with(&cluster.others(frozen), 0);
    assert_eq!(cluster.sandbox.read("mails"), MAILS.concat());
}

/// B3106.
#[test]
fn nor_does_one_that_is_cut_off() {
    if !Lan::can_fail() {
        return;
    }
    let mut cluster = Cluster::new(&model(), 2, 1).options(OPTIONS).running();
    cluster.etcd_members(3);
    ["hold", "1"].iter().for_each(|cue| cluster.sandbox.write(format!("cues/{cue}"), ""));
    cluster.wait_until("the first command", |cluster| cluster.sandbox.read("begun") == "1\n");
    let cut_off = cluster.machine_of(1);
    cluster.lan.unplug(cut_off);
    cluster.wait_until("the command again", |cluster| cluster.sandbox.read("begun") == "1\n1\n");
    release(&cluster.sandbox);
    cluster.lan.heal();
    cluster.wait_until("its command to end", |cluster| cluster.processes(cut_off, "sh").is_empty());
    cluster.hurry();
    cluster.exit_with(&cluster.others(cut_off), 0);
    assert_eq!(cluster.sandbox.read("mails"), MAILS.concat());
}

/// B3102 and B3255.
#[test]
fn on_own_disks_a_command_counts_only_once_a_snapshot_has_its_files() {
    let model = r#"[ $OMPI_COMM_WORLD_RANK = 0 ] && seq 99 >jan && c="../bin/cutline after-commit --" &&
        $c sh -c 'gzip jan; echo $TMPDIR >>../begun; until [ -e "$TEST_CUES/go" ]; do sleep .02; done' && $c touch ../counted
        until [ -e "$TEST_CUES/hurry" ]; do sleep .02; done"#;
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let cluster = Cluster::new(&Workload::new(2, "sh").arg("-c").arg(model), 2, 2).options(OPTIONS);
    let (mut cluster, views) = cluster.on_own_disks();
    cluster.etcd_members(3);
    cluster.wait_until("the command", |cluster| !cluster.sandbox.read("begun").is_empty());
    cluster.sandbox.write("cues/go", "");
    cluster.wait_until("the next command", |cluster| cluster.sandbox.path("counted").exists());
    cluster.kill(cluster.machine_of(0));
    cluster.is_restored();
    cluster.hurry();
    cluster.all_exit_with(0);
    let view = views.join(cluster.machine_of(0).to_string());
    assert!(view.join("jan.gz").exists() && !view.join("jan").exists());
    assert_eq!(cluster.sandbox.read("begun"), format!("{}\n", cluster.sandbox.path("tmp").display()));
}

/// B3193 and B3198.
#[test]
fn a_command_meets_no_link_of_the_journals_and_needs_no_directory_that_has_gone() {
    let model = r#"at() { until [ -e "$TEST_CUES/$1" ] || [ -e "$TEST_CUES/hurry" ]; do sleep .02; done; }
        c="$PWD/../bin/cutline after-commit --"
        for n in 1 2 3 4 5; do
            seq 9999 >hist; echo made $n; at $n
            mv hist hist.$n; mkdir month; cd month; $c gzip ../hist.$n; cd ..; rmdir month; echo called $n
        done"#;
    let plan = Workload::new(1, "sh").arg("-c").arg(model).protected().options(OPTIONS);
    let mut job = plan.interval("off").options("--archive ../archive").start();
    for number in 1..=4 {
        job.prints(&format!("made {number}"));
        job.snapshot_now();
        call(&mut job, number);
        job.snapshot_now();
        let is_packed = |job: &Job| !job.sandbox.path(format!("work/hist.{number}")).exists();
        job.wait_until("the command", |job| is_packed(job) || job.stderr().contains("after-commit"));
        assert!(is_packed(&job), "{}", job.stderr());
    }
    // The last call gets no snapshot.
    job.prints("made 5");
    job.snapshot_now();
    job.finish().exits_with(0);
    assert!(job.sandbox.path("work/hist.5.gz").exists(), "{}", job.stderr());
    assert_eq!(std::fs::read_dir(job.sandbox.path("work")).unwrap().count(), 5);
}

/// B3375. The command would go on for ever.
#[test]
fn sigterm_cuts_a_command_short_sooner_than_sigusr1() {
    let mut job = plan().start();
    job.cue("hold");
    call(&mut job, 1);
    job.wait_until("the command", |job| job.sandbox.read("begun") == "1\n");
    job.signal_command(Signal::TERM);
    job.wait().exits_with(75).says("is cut short after SIGTERM");
}

/// B3641.
#[test]
fn a_command_may_suspend_its_own_job() {
    let model = r#"../bin/cutline after-commit -- sh -c '../bin/cutline suspend --dir ../state && echo asked >>../mails'
        echo called; until [ -e $TEST_CUES/hurry ]; do sleep .02; done"#;
    let mut job = Workload::new(1, "sh").arg("-c").arg(model).protected().options(OPTIONS).start();
    job.wait().exits_with(75);
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("mails"), "asked\n");
}

/// B3481.
#[test]
fn a_command_may_remove_a_directory_that_the_job_had_open_at_the_cut_or_was_in() {
    let model = r#"c="$PWD/../bin/cutline after-commit --"; mkdir jan; : >jan/data; $c rm -r jan; cd jan
        exec perl -e '$| = 1; opendir(D, "."); @all = readdir(D); print "in\n"; select(undef, undef, undef, .02) until -e "$ENV{TEST_CUES}/hurry";
            readdir(D); chdir(".."); open(F, ">done")'"#;
    let mut job =
        Workload::new(1, "sh").arg("-c").arg(model).protected().options(OPTIONS).interval("1h").start();
    job.prints("in");
    job.snapshot_now();
    job.wait_until("the command", |job| !job.sandbox.path("work/jan").exists());
    for _ in 0..2 {
        job.kill_rank(0);
        job.next("restore_finished");
        job.snapshot_now();
    }
    job.finish().exits_with(0);
    assert!(job.sandbox.path("work/done").exists());
    assert_eq!(std::fs::read_dir(job.sandbox.path("work")).unwrap().count(), 1);
}

/// B3207.
#[test]
fn a_directory_that_a_command_has_sent_off_does_not_stop_redone_work() {
    let model = r#"mkdir jan; : >jan/data; ../bin/cutline after-commit -- sh -c 'until [ -e ../go ]; do sleep .02; done; rm -r jan'
        until [ -e "$TEST_CUES/hurry" ]; do echo */* >>$TEST_CUES/looks; sleep .1; done"#;
    let mut job =
        Workload::new(1, "bash").arg("-c").arg(model).protected().options(OPTIONS).interval("1h").start();
    let await_looks = |job: &mut Job, count| {
        let before = job.sandbox.read("cues/looks").lines().count();
        job.wait_until("more looks", |job| job.sandbox.read("cues/looks").lines().count() >= before + count);
    };
    await_looks(&mut job, 1);
    job.snapshot_now();
    await_looks(&mut job, 3);
    job.sandbox.write("go", "");
    job.wait_until("the command", |job| !job.sandbox.path("work/jan").exists());
    job.kill_rank(0);
    job.next("restore_finished");
    await_looks(&mut job, 3);
    job.finish().exits_with(0);
}
