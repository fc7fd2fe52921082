//! A rank is a tree of processes: wrappers, pipelines and drivers are saved with the model, and their work happens once.

use cutline_tests::{Job, Sshd, Workload, program};

/// `sh stage NAME` returns once that cue has come. It forks without rest, and checks what it learns of its children.
const STAGE: &str = r#"#!/bin/sh
[ "$R" = 0 ] && echo "at $1"
until [ -z "$TEST_CUES" ] || [ -e "$TEST_CUES/$1" ] || [ -e "$TEST_CUES/hurry" ]; do
    sh -c "[ \$PPID = $$ ] && exit 3" &
    [ "$(echo "$1" | cat)" = "$1" ] || echo "lost in a pipe"
    env true || echo "lost a command"
    wait $!
    [ $? = 3 ] || echo "lost a status"
done
echo "$1" >>"stages.$R"
"#;

/// In `script`, `$M` runs the model, which goes on until the cue `model/hurry`, and `$R` is the rank.
pub(super) fn wrapped(shell: &str, script: &str) -> Workload {
    let start = format!(
        r#"export R=$OMPI_COMM_WORLD_RANK M="env ${{TEST_CUES:+TEST_CUES=$TEST_CUES/model}} {}"; exec {shell} wrapper"#,
        program("streams/parent").display()
    );
    Workload::new(2, "sh").arg("-c").arg(&start).input("wrapper", format!("{script}\n")).input("stage", STAGE)
}

pub(super) fn lose_ranks(job: &mut Job, losses: usize) {
    for loss in 0..losses {
        let saved = job.fresh_commit();
        job.kill_rank(loss % 2);
        assert!(job.next("restore_finished").snapshot() >= saved.snapshot());
    }
}

/// Ten losses: before the model, while it runs, and after it.
#[track_caller]
fn survives(shell: &str, model: &str) {
    let script = format!("sh stage before\n{model}\nsh stage after");
    let workload =
        wrapped(shell, &script).input("family.py", include_str!("../../programs/process/family.py"));
    let mut job = workload.protected().spares(1).start();
    std::fs::create_dir_all(job.sandbox.path("cues/model")).unwrap();
    job.prints("at before");
    lose_ranks(&mut job, 3);
    job.cue("before");
    job.wait_until("the model", |job| {
        (0..2).all(|rank| job.sandbox.path(format!("work/stages.{rank}")).exists())
    });
    lose_ranks(&mut job, 3);
    job.fresh_commit();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.cue("model/hurry");
    job.prints("at after");
    lose_ranks(&mut job, 3);
    job.ends_as_a_plain_run();
}

macro_rules! wrappers {
    ($($name:ident: $shell:literal, $model:literal;)+) => {$(
        #[test]
        fn $name() {
            survives($shell, $model);
        }
    )+};
}

wrappers! {
    bash_with_a_log: "bash", "exec 3>log.$R; echo begin >&3; $M >&3 </dev/null & wait $!; echo end $? >&3; cp log.$R copy.$R";
    csh_with_a_here_document: "tcsh -f", "$M > log.$R << END\nnamelist\nEND\necho $status >> log.$R";
    time_and_timeout: "sh", "/usr/bin/time -f %x -o code.$R timeout 1000 $M";
    pipes_to_tee_and_gzip: "bash", "$M popen 'gzip -n >steps.gz' 2> >(cat >errors.$R) | tee log.$R";
    a_python_driver_with_children_in_every_state: "sh", "python3 family.py $M";
}

fn model_of(job: &Job, rank: usize) -> rustix::process::Pid {
    let children = job.sandbox.read(format!("/proc/{0}/task/{0}/children", job.pid_of(rank)));
    rustix::process::Pid::from_raw(children.split(' ').next().unwrap().parse().unwrap()).unwrap()
}

#[test]
fn a_model_that_is_killed_is_restored_and_its_wrapper_never_knows() {
    let mut job = wrapped("bash", "$M; echo $? >code.$R").protected().start();
    job.prints("step 1");
    job.fresh_commit();
    rustix::process::kill_process(model_of(&job, 1), rustix::process::Signal::KILL).unwrap();
    job.next("restore_finished");
    job.cue("model/hurry");
    job.ends_as_a_plain_run();
}

#[test]
fn a_model_that_has_exited_is_not_found_and_what_it_still_holds_stops_the_job() {
    let script = r#"mkdir -p $TEST_CUES/model; touch $TEST_CUES/model/hurry; m=gone$$x; cp ${M##* } $m; ${M% *} ./$m
        pgrep -x $m || pgrep -f "^./$m" || pidof $m || readlink /proc/[0-9]*/exe | grep $m && exit 9
        cp /bin/true $m; exit 0"#;
    let mut job = wrapped("sh", script).protected().start();
    let stderr = job.wait().exits_with(2).stderr;
    assert!(stderr.contains("remove the file first"), "{stderr}");
}

#[test]
fn the_wrapper_gives_the_exit_code_but_cannot_hide_an_unfinished_model() {
    for (script, code, words) in [
        ("touch $TEST_CUES/model/hurry; $M; exit 7", 7, "exit"),
        ("$M first 'kill $PPID'; exit 0", 1, "without calling MPI_"),
        ("touch $TEST_CUES/model/hurry; $M; $M", 2, "second process"),
    ] {
        let mut job = wrapped("sh", &format!("mkdir -p $TEST_CUES/model; {script}")).protected().start();
        let stderr = job.wait().exits_with(code).stderr;
        assert!(stderr.contains(words), "{stderr}");
    }
}

/// B991. The lost work has shown the new second line, so the copy of what was opened must not stand in for the file.
fn an_edit_stops_the_redone_work_of(script: &str) {
    const MAPS: &str = "import mmap, os\nwith open('input') as f: m = mmap.mmap(f.fileno(), 0, prot=1)\n\
                        os.system('sh stage open'); print('got', m[4:7].decode())";
    let script = format!("sh stage start\n[ $R = 0 ] && {{ {script}; }}\nsh stage read\n$M");
    let workload = wrapped("bash", &script).input("input", "one\nold\n").input("maps.py", MAPS);
    let mut job = workload.protected().interval("off").start();
    job.prints("at start");
    job.snapshot_now();
    job.cue("start");
    job.prints("at open");
    let input = std::fs::File::options().write(true).open(job.sandbox.path("work/input")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&input, b"new", 4).unwrap();
    job.cue("open");
    job.prints("got new");
    job.kill_rank(0);
    job.next("restore_started");
    job.sandbox.make_folder("cues/model");
    job.cue("model/hurry");
    job.cue("hurry");
    let stderr = job.wait().exits_with(65).stderr;
    assert!(stderr.contains("may not have the bytes that were read"), "{stderr}");
}

#[test]
fn an_edit_under_a_wrappers_descriptor_or_mapping_stops_the_redone_work() {
    let scripts = [
        r#"(exec 3<input; read a <&3; sh stage open; echo "got $(dd bs=3 count=1 status=none <&3)")"#,
        "python3 maps.py",
    ];
    std::thread::scope(|scope| {
        scripts.into_iter().for_each(|it| _ = scope.spawn(move || an_edit_stops_the_redone_work_of(it)))
    });
}

#[test]
fn so_does_one_under_an_inherited_descriptor_after_another_child_has_opened_the_edited_file() {
    an_edit_stops_the_redone_work_of(
        r#"{ read a; sh stage open; cat input >/dev/null; echo "got $(dd bs=3 count=1 status=none)"; } <input"#,
    );
}

/// B992. A cut is most likely to find a busy thread as a system call returns.
#[test]
fn a_signal_that_is_taken_just_before_a_cut_keeps_its_sender() {
    let senders = program("process/senders");
    let script = format!("for n in 1 2 3; do {} & done; sh stage busy; wait; $M", senders.display());
    let mut job = wrapped("sh", &script).protected().start();
    job.sandbox.make_folder("cues/model");
    job.cue("model/hurry");
    job.prints("at busy");
    lose_ranks(&mut job, 4);
    job.ends_as_a_plain_run();
}

/// B995 and B996. The victim is waited for, stays a zombie, or is an orphan. The rank's own kills must cost no restore.
#[test]
fn a_kill_from_outside_fails_the_rank_whichever_process_it_ends() {
    const VICTIM: &str = "echo $$ >$TEST_CUES/pid.$R; sh stage victim";
    const DRIVER: &str = "import os, subprocess as s, sys\n\
        os.system('timeout -s KILL 0.3 sleep 99; sh -c \"kill -9 \\\\$\\\\$\"')\n\
        own = s.Popen(['sleep', '99']); own.kill()\n\
        held = s.Popen(['sleep', '99']); __import__('signal').pidfd_send_signal(fd := os.pidfd_open(held.pid), 9); os.close(fd)\n\
        assert held.wait() == -9\n\
        victim = s.Popen(sys.argv[1], shell=True)\n\
        os.system('sh stage driver'); victim.wait(); assert own.wait() == -9";
    let check = |start| {
        let workload = wrapped("sh", &format!("python3 driver.py '{start}' && $M"));
        let mut job = workload.input("victim", VICTIM).input("driver.py", DRIVER).protected().start();
        job.sandbox.make_folder("cues/model");
        job.cue("model/hurry");
        job.prints("at victim");
        job.fresh_commit();
        let victim = rustix::process::Pid::from_raw(job.sandbox.read("cues/pid.0").trim().parse().unwrap());
        rustix::process::kill_process(victim.unwrap(), rustix::process::Signal::KILL).unwrap();
        job.next("restore_finished");
        job.fresh_commit();
        job.cue("hurry");
        job.wait().exits_with(0);
        assert_eq!(job.all("restore_started").len(), 1);
    };
    let starts = ["sh victim; true", "exec sh victim", "sh victim &"];
    std::thread::scope(|scope| starts.into_iter().for_each(|it| _ = scope.spawn(move || check(it))));
}

/// B2747. The driver learns of the death from a pipe, and fails at once without waiting for the victim.
#[test]
fn a_rank_that_fails_for_want_of_a_killed_child_is_restored() {
    const DRIVER: &str = "import os\n\
        r, w = os.pipe()\n\
        if not os.fork(): os.system('echo $PPID >$TEST_CUES/pid.$R; sh stage victim'); os.write(w, b'x'); os._exit(0)\n\
        os.close(w); os._exit(0 if os.read(r, 1) else 3)";
    let mut job = wrapped("sh", "python3 driver.py && $M").input("driver.py", DRIVER).protected().start();
    job.sandbox.make_folder("cues/model");
    job.cue("model/hurry");
    job.prints("at victim");
    job.fresh_commit();
    let victim = rustix::process::Pid::from_raw(job.sandbox.read("cues/pid.0").trim().parse().unwrap());
    rustix::process::kill_process(victim.unwrap(), rustix::process::Signal::KILL).unwrap();
    job.next("restore_finished");
    job.cue("hurry");
    job.wait().exits_with(0);
    assert_eq!(job.all("restore_started").len(), 1);
}

/// B1000. Rank 0 is bound in the process that leads it, and rank 1 in another.
#[test]
fn a_process_that_taskset_has_bound_stays_bound() {
    const BOUND: &str = "sh stage bound; nproc >count.$R";
    let script = r#"cpu=$(taskset -cp $$ | grep -o '[0-9]*$'); [ $R = 0 ] && how=exec
        $how taskset -c $cpu sh -c '. ./bound; $M'"#;
    let mut job = wrapped("sh", script).input("bound", BOUND).protected().start();
    job.sandbox.make_folder("cues/model");
    job.cue("model/hurry");
    job.prints("at bound");
    lose_ranks(&mut job, 2);
    job.ends_as_a_plain_run();
}

/// B998.
#[test]
fn a_model_that_has_exited_holds_no_lock_through_a_mapping() {
    let model = program("process/mapped_lock");
    Workload::new(2, &model).protected().start().ends_as_a_plain_run();
    let mut job = wrapped("sh", &format!("{} && sh stage after", model.display())).protected().start();
    job.prints("at after");
    job.wait_until("the lock", |job| {
        std::fs::File::open(job.sandbox.path("work/shared")).unwrap().try_lock_shared().is_ok()
    });
    lose_ranks(&mut job, 1);
    job.ends_as_a_plain_run();
}

/// B1005.
#[test]
fn a_lock_that_only_a_mapping_holds_is_refused() {
    let mut job = Workload::new(1, program("process/mapped_lock")).arg("closed").protected().start();
    job.wait().exits_with(2).says("a lock that only its mapping");
}

/// B997 and B1006. The children that exit, or that the rank itself ends, must cost no restore.
#[test]
fn a_kill_from_outside_is_noticed_though_nobody_waits_for_the_victim() {
    const PARENT: &str = "#include <signal.h>\n#include <stdlib.h>\n\
        int main(int count, char **words) { if (count > 1) signal(SIGCHLD, SIG_IGN);\n\
        system(\"kill $$\"), system(\"kill -9 $$\"), system(\"exit 3\");\n\
        system(\"kill -PIPE $$\"), system(\"ulimit -c 0; kill -SEGV $$\"); system(\"exec sh victim\"); }";
    let check = |(flag, argument)| {
        let workload = wrapped("sh", &format!("../bin/parent {argument}; $M"))
            .input("victim", "echo $$ >$TEST_CUES/pid.$R; sh stage victim; echo done >work.$R");
        let sandbox = workload.sandbox();
        sandbox.write("bin/parent.c", PARENT);
        sandbox
            .run(sandbox.command("cc").args([flag, "../bin/parent.c", "-o", "../bin/parent"]))
            .exits_with(0);
        sandbox.write("cues/model/hurry", "");
        let mut job = workload.protected().options("--exclude ../bin/parent").start_in(sandbox);
        job.prints("at victim");
        let victim = rustix::process::Pid::from_raw(job.sandbox.read("cues/pid.0").trim().parse().unwrap());
        rustix::process::kill_process(victim.unwrap(), rustix::process::Signal::KILL).unwrap();
        job.cue("hurry");
        job.wait().exits_with(0);
        assert_eq!(job.sandbox.read("work/work.0"), "done\n");
        assert_eq!(job.all("restore_started").len(), 1);
    };
    let parents = [("-O", "ignores"), ("-static", "")];
    std::thread::scope(|scope| parents.into_iter().for_each(|it| _ = scope.spawn(move || check(it))));
}

/// B1026. `mpirun` signals each rank's process group.
#[test]
fn a_forwarded_signal_reaches_every_process_that_has_not_left_the_ranks_group() {
    const STEP: &str =
        r#"trap "echo $1 >>got" USR2; echo "up $1"; until [ -e $TEST_CUES/hurry ]; do sleep .05; done"#;
    let script = "trap : USR2; (sh step orphan &); setsid sh step apart & sh step child; wait";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).input("step", STEP).protected().start();
    ["up orphan", "up apart", "up child"].into_iter().for_each(|line| job.prints(line));
    job.signal_command(rustix::process::Signal::USR2);
    let got =
        |job: &Job| ["orphan", "child", "apart"].map(|it| job.sandbox.read("work/got").matches(it).count());
    job.wait_until("the handlers", |job| got(job)[..2] == [1, 1]);
    job.cue("hurry");
    job.wait().exits_with(0);
    assert_eq!(got(&job), [1, 1, 0]);
}

/// B1029.
#[test]
fn a_free_descriptor_number_stays_free_while_snapshots_are_taken() {
    let mut job = Workload::new(1, program("process/free_numbers")).protected().start();
    for _ in 0..2 {
        (0..3).for_each(|_| _ = job.fresh_commit());
        lose_ranks(&mut job, 1);
    }
    job.cue("hurry");
    assert_eq!(job.wait().exits_with(0).stdout, "0 surprises\n");
}

/// The job's end kills the leader, perhaps while its members stop for a snapshot. About one such job in six met that moment.
#[test]
fn children_that_are_being_stopped_as_the_job_ends_go_on() {
    for tenths in (3..7).cycle().take(12) {
        let script = format!("for n in $(seq 40); do sleep 2 & done; exec sleep 0.{tenths}");
        Workload::new(1, "bash")
            .arg("-c")
            .arg(&script)
            .protected()
            .interval("500ms")
            .start()
            .wait()
            .exits_with(0);
    }
}

/// A restored process that finds a new file at a name that it polls asks whether the snapshot has been committed. That
/// snapshot may still be waiting for this very process. The leader hears the sleepers first, which widens the moment.
#[test]
fn a_member_that_polls_for_a_flag_does_not_wait_for_its_own_snapshot() {
    const POLL: &str = "until [ -e $TEST_CUES/hurry ]; do
        for n in 1 2 3 4 5 6; do [ -e flag ]; : >out$n; done; mv out1 flag; [ -e flag ] && rm flag out?; done";
    let script = "sh poll & poller=$!; for n in $(seq 20); do sleep 1000 & all=\"$all $!\"; done
        echo up; wait $poller; kill $all";
    let mut job = Workload::new(1, "sh").arg("-c").arg(script).input("poll", POLL).protected().start();
    job.prints("up");
    for _ in 0..3 {
        job.fresh_commit();
        job.next("snapshot_started");
        job.kill_rank(0);
        job.next("restore_finished");
        (0..2).for_each(|_| _ = job.fresh_commit());
    }
    job.cue("hurry");
    job.wait().exits_with(0);
}

/// B2500. The lost work had read the 3 through the mapping, before the edit came.
#[test]
fn an_edit_of_an_output_that_a_child_has_mapped_stops_the_redone_work() {
    const MAPS: &str = "import ctypes as c, os\nlibc = c.CDLL(None); libc.mmap.restype = c.c_void_p\n\
        open('own', 'w').write('1'); fd = os.open('own', 0); view = libc.mmap(None, 1, 1, 2, fd, 0); os.close(fd)\n\
        os.system('sh stage saved'); open('own', 'r+').write('3'); os.system('touch $TEST_CUES/wrote; sh stage written')\n\
        open('result', 'wb').write(c.string_at(view, 1)); os.system('sh stage lost')";
    let workload = Workload::new(1, "sh").arg("-c").arg("R=0 python3 maps.py; exit $?");
    let mut job = workload.input("maps.py", MAPS).input("stage", STAGE).protected().interval("off").start();
    job.prints("at saved");
    job.snapshot_now();
    ["saved", "written"].into_iter().for_each(|it| job.cue(it));
    job.prints("at lost");
    for cue in ["written", "wrote"] {
        std::fs::remove_file(job.sandbox.path(format!("cues/{cue}"))).unwrap();
    }
    job.kill_rank(0);
    job.wait_until("the redone write", |job| job.sandbox.path("cues/wrote").exists());
    (0..2).for_each(|_| _ = job.snapshot_now());
    let own = std::fs::File::options().write(true).open(job.sandbox.path("work/own")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&own, b"2", 0).unwrap();
    job.finish().exits_with(65).says("work/own");
}

#[test]
fn a_pipeline_comes_through_the_loss_of_a_machine_of_a_cluster() {
    let workload = wrapped("bash", "timeout 1000 $M popen 'gzip -n >steps.gz' | tee log.$R; sh stage after");
    let sandbox = workload.sandbox();
    Sshd::start(&sandbox, 3);
    let mut job = workload.protected().by_ssh().spares(1).start_in(sandbox);
    job.sandbox.make_folder("cues/model");
    job.prints("step 1");
    job.fresh_commit();
    job.destroy_node(&job.node_of(1));
    job.next("restore_finished");
    job.cue("model/hurry");
    job.prints("at after");
    lose_ranks(&mut job, 1);
    job.ends_as_a_plain_run();
}
