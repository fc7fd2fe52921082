//! A new command does not resume a job whose inputs somebody else has changed, unless it is told to.

use cutline_tests::*;
use std::fs;
use std::path::{Path, PathBuf};

const NAMELIST: &str = "&run dt=1 /\n";

fn model() -> Workload {
    let inputs = [("input.nml", NAMELIST), ("pointer", "0\n"), ("counter", "0\n"), ("forcing", "0\n")];
    let workload = Workload::new(2, program("namelist")).env("CO2", "280");
    inputs.into_iter().fold(workload, |workload, (name, contents)| workload.input(name, contents))
}

fn suspend(job: &mut Job) {
    job.fresh_commit();
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
}

#[test]
fn an_edited_namelist_is_named_in_a_later_allocation_and_resume_goes_on_with_the_old() {
    let plan = model().protected().options("--archive ../archive");
    let mut job = plan.start();
    job.fresh_commit();
    // The record has to come through a restore too.
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    suspend(&mut job);
    job.sandbox.write("work/input.nml", "&run dt=2 /\n");
    job.next_allocation(&plan);
    job.wait().exits_with(2).says("other inputs: ").says("work/input.nml has been changed; --resume");
    // A rollback names the finished files that are made again. Nothing else may speak of the job's own.
    let said = job.stderr();
    let mut lines = said.lines().filter(|line| !line.contains("will be made again after this failure"));
    assert!(!lines.any(|line| line.contains("pointer") || line.contains("counter")), "{said}");

    job.run_instead(&plan.clone().options("--resume"));
    suspend(&mut job);
    job.next_allocation(&plan);
    assert_eq!(job.finish().exits_with(0).stdout, "total 2000\n");
}

#[test]
fn a_variable_a_removed_file_and_a_link_that_was_moved_while_the_job_ran_are_named_and_fresh_starts_anew() {
    let sandbox = model().input("forcing.1", "0\n").input("forcing.2", "5\n").sandbox();
    let link =
        |sandbox: &Sandbox, target| sandbox.run(sandbox.command("ln").args(["-sf", target, "forcing"]));
    link(&sandbox, "forcing.1");
    let mut job = model().protected().start_in(sandbox);
    job.fresh_commit();
    job.wait_until("the first step", |job| job.sandbox.read("work/counter") != "0\n");
    link(&job.sandbox, "forcing.2");
    suspend(&mut job);
    fs::remove_file(job.sandbox.path("work/input.nml")).unwrap();
    let plan = model().env("CO2", "560").protected();
    job.run_instead(&plan);
    let outcome = job.wait().exits_with(2).says("the variable CO2 has another value");
    outcome.says("work/forcing has been changed").says("work/input.nml has been removed");

    ["pointer", "counter"].iter().for_each(|name| job.sandbox.write(format!("work/{name}"), "0\n"));
    job.sandbox.write("work/input.nml", "&run dt=2 /\n");
    job.run_instead(&plan.options("--fresh"));
    assert_eq!(job.finish().exits_with(0).stdout, "total 4005\n");
}

#[test]
fn the_jobs_own_writes_a_new_login_and_identical_files_raise_no_alarm() {
    let mut job = model().protected().env("SLURM_JOB_ID", "4711").env("STAGE", "/stage/4711").start();
    (0..2).for_each(|_| _ = job.fresh_commit());
    job.kill_everything();
    job.sandbox.write("work/input.nml", NAMELIST);
    fs::remove_file(job.sandbox.path("work/forcing")).unwrap();
    job.sandbox.write("work/forcing", "0\n");
    let plan = model().protected().env("SLURM_JOB_ID", "4712").env("STAGE", "/stage/4712");
    job.run_instead(&plan.env("SSH_TTY", "/dev/pts/7").env("TMPDIR", "/tmp"));
    assert!(job.next("restore_finished").snapshot().is_some());
    job.ends_as_a_plain_run_bar_repeats();
}

/// B863.
#[test]
fn a_file_that_the_job_has_only_renamed_linked_or_given_a_mode_is_still_an_input() {
    let script = "mv staged renamed; ln kept linked; ln saved backup; chmod 640 mode; mv first second
        read <renamed; read <linked; read <saved; read <mode; read <second/inside; echo ready
        until [ -e $TEST_CUES/hurry ]; do sleep 0.02; done";
    let workload = Workload::new(1, "bash").arg("-c").arg(script);
    let given = ["staged", "kept", "saved", "mode", "first/inside"];
    let workload = given.into_iter().fold(workload, |it, name| it.input(name, "1\n"));
    let mut job = workload.protected().interval("off").options("--exclude ../cues").start();
    job.prints("ready");
    job.snapshot_now();
    // The job's own doing raises no alarm.
    job.kill_everything();
    job.run_again();
    job.next("restore_finished");
    job.snapshot_now();
    job.kill_everything();

    let edited = ["renamed", "linked", "saved", "mode", "second/inside"];
    edited.iter().for_each(|name| job.sandbox.write(format!("work/{name}"), "22\n"));
    job.sandbox.run(job.sandbox.command("sed").args(["-i", "s/2/3/", "renamed"])).exits_with(0);
    job.run_again();
    job.finish().exits_with(2);
    let said = job.stderr();
    assert!(edited.iter().all(|name| said.contains(&format!("work/{name} has been changed"))), "{said}");
}

#[test]
fn a_running_job_is_restored_whatever_has_been_edited_and_only_a_new_command_is_stopped() {
    let mut cluster = Cluster::new(&model(), 2, 0).running();
    cluster.wait_until("the first step", |cluster| cluster.sandbox.read("work/counter") != "0\n");
    cluster.fresh_commit();
    cluster.sandbox.write("work/input.nml", "&run dt=2 /\n");
    let lost = cluster.coordinator();
    cluster.destroy(lost);
    cluster.start(lost);
    cluster.is_restored();

    cluster.sandbox.write("work/forcing", "7\n");
    cluster.cut_power();
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(2);
    assert!((0..2).all(|machine| cluster.stderr(machine).contains("work/forcing has been changed")));
}

#[test]
fn a_changed_program_standard_input_or_file_that_a_child_has_read_is_named() {
    let sandbox = Sandbox::default();
    let script = "#!/bin/bash\nexec bash -c 'x=$(cat settings); until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; echo $x'\n";
    sandbox.write("work/run.sh", script);
    sandbox.run(sandbox.command("chmod").args(["+x", "run.sh"]));
    ["work/settings", "stdin"].iter().for_each(|name| sandbox.write(name, "old\n"));
    let plan = Workload::new(2, "./run.sh").protected();
    let mut job = plan.start_in(sandbox);
    job.fresh_commit();
    suspend(&mut job);
    ["work/settings", "stdin"].iter().for_each(|name| job.sandbox.write(name, "new\n"));
    job.run_again();
    job.wait().exits_with(2).says("work/settings has been changed").says("/stdin has been changed");
    job.sandbox.write("work/run.sh", script.replace("echo", "echo mended"));
    job.run_again();
    job.wait().exits_with(2).says("the program ./run.sh has been changed");
    job.run_instead(&plan.options("--resume"));
    assert_eq!(job.finish().exits_with(0).stdout, "old\nold\n");
}

#[test]
fn the_last_of_thousands_of_inputs_is_checked_too() {
    let script = "for tile in tiles/*; do read <$tile; done; echo read; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done";
    let model = Workload::new(1, "bash").arg("-c").arg(script);
    let sandbox = model.sandbox();
    sandbox.make_folder("work/tiles");
    (1000..4000).for_each(|tile| sandbox.write(format!("work/tiles/{tile}"), "old\n"));
    let mut job = model.protected().start_in(sandbox);
    job.prints("read");
    suspend(&mut job);
    job.sandbox.write("work/tiles/3999", "new\n");
    job.cue("hurry");
    job.run_again();
    job.wait().exits_with(2).says("other inputs: ").says("tiles/3999 has been changed; --resume");
}

/// Plain `cp` gives each copy a time of its own, and one file is too large to be hashed whole.
#[test]
fn a_replacement_with_copied_inputs_joins_a_running_job_and_a_later_resume_raises_no_alarm() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let script =
        "read a <input.nml; read b <terrain; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; echo $a $b";
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(script), 2, 0);
    cluster.sandbox.write("work/input.nml", "dt=1\n");
    cluster.sandbox.write("work/terrain", "hills\n".repeat(3 << 20));
    let (mut cluster, views) = cluster.on_own_disks();
    cluster.fresh_commit();
    let mut copy = cluster.sandbox.command("cp");
    cluster.sandbox.run(copy.arg("-rT").arg(cluster.sandbox.path("work")).arg(views.join("2"))).exits_with(0);
    cluster.start(2);
    cluster.next("node_up");
    cluster.etcd_members(3);
    cluster.destroy(1);
    cluster.is_restored();
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    [0, 2].iter().for_each(|&machine| cluster.start(machine));
    cluster.hurry();
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("stdout"), "dt=1 hills\n".repeat(2));
}

#[test]
fn a_namelist_that_was_opened_for_writing_too_and_edited_in_place_while_the_job_ran_is_named() {
    let script =
        "read a <>input.nml; read b <>counter; [ $PMI_RANK = 0 ] || { echo 10 1<>counter; echo read; }
        until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done";
    let model =
        Workload::new(2, "bash").arg("-c").arg(script).input("input.nml", "dt=1\n").input("counter", "0\n");
    let mut job = model.protected().start();
    job.prints("read");
    job.fresh_commit();
    job.sandbox.write("work/input.nml", "dt=2\n");
    suspend(&mut job);
    job.cue("hurry");
    job.run_again();
    job.wait().exits_with(2).says("work/input.nml has been changed; --resume");
    assert!(!job.stderr().contains("counter"), "{}", job.stderr());
}

#[test]
fn a_file_that_the_job_has_read_and_then_truncated_by_name_raises_no_alarm() {
    let script = r#"read a <table; perl -e 'truncate "table", 1'; echo cut
        until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done"#;
    let mut job =
        Workload::new(1, "bash").arg("-c").arg(script).input("table", "1 2 3\n").protected().start();
    job.prints("cut");
    suspend(&mut job);
    job.run_again();
    job.finish().exits_with(0);
}

#[test]
fn a_copy_of_a_runs_directory_is_not_resumed_into_the_original() {
    let sandbox = Sandbox::default();
    sandbox.write(
        "work/run1/model.sh",
        "echo begun >>log; until [ -e ../hurry ]; do sleep 0.05; done; echo ended >>log",
    );
    let script = r#"run() { (cd $1; shift; exec "$0" run "$@" -n 1 bash model.sh); }
        run run1 & until [ -s run1/log ]; do sleep 0.05; done
        (cd run1; "$0" suspend); wait; touch hurry; cp -a run1 run2
        run run2; echo $?; mv run1 run1.0
        run run2; echo $?; cat run2/log run1.0/log; run run2 --fresh; rm run1; mv run1.0 run1; run run1; cat run1/log"#;
    let mut command = sandbox.command("bash");
    let outcome = sandbox.run(command.args(["-c", script]).arg(sandbox.cutline().get_program()));
    let (of_copy, of_original) = ("2\n0\nbegun\nended\n", "begun\nbegun\nended\n");
    assert!(outcome.says("work/run1 goes on in").stdout.ends_with(&[of_copy, of_original].concat()));
}

/// A rank that runs `script`, in which `await NAME` waits for a cue.
fn script(script: &str) -> Workload {
    let waiting = "await() { until [ -e $TEST_CUES/$1 ]; do sleep 0.05; done; }";
    Workload::new(1, "bash").arg("-c").arg(&format!("{waiting}; {script}"))
}

fn shell(sandbox: &Sandbox, script: &str) {
    sandbox.run(sandbox.command("sh").args(["-c", script])).exits_with(0);
}

fn suspend_at(job: &mut Job, line: &str) {
    job.prints(line);
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
}

/// B1165.
#[test]
fn the_jobs_own_move_of_a_link_raises_no_alarm_and_what_another_of_its_links_leads_to_is_still_an_input() {
    let work = "ln -s jan now; ln -s now/sst deep; ln -s jan/sst near; ln -s terrain fixed
        read <deep; read <near; read <fixed; ln -sfn feb now; ln -sf feb/sst near; echo ready; await hurry";
    let given = ["jan/sst", "feb/sst", "terrain"];
    let model = given.into_iter().fold(script(work), |it, name| it.input(name, name));
    let mut job = model.protected().interval("off").options("--exclude ../cues").start();
    suspend_at(&mut job, "ready");
    shell(&job.sandbox, "mv terrain old; echo new >terrain");
    job.run_again();
    job.wait().exits_with(2).says("work/fixed has been changed");
    shell(&job.sandbox, "mv old terrain");
    job.run_again();
    job.finish().exits_with(0);
}

#[test]
fn a_rebuilt_shared_library_is_named() {
    let build =
        |version: u8| format!("echo 'int physics = {version};' | cc -shared -fPIC -xc - -o libphysics.so");
    let sandbox = Sandbox::default();
    shell(&sandbox, &build(1));
    sandbox.write(
        "work/model.c",
        "#include <stdio.h>\n#include <unistd.h>\nextern int physics;\nint main(void) { puts(\"begun\"); \
         while (access(\"go\", F_OK)) usleep(10000); printf(\"%d\\n\", physics); }",
    );
    shell(&sandbox, "cc model.c -o model -L. -lphysics -Wl,-rpath,$PWD");
    let plan = Workload::new(1, "./model").protected().interval("off");
    let mut job = plan.start_in(sandbox);
    suspend_at(&mut job, "begun");
    shell(&job.sandbox, &format!("{}; touch go", build(2)));
    job.run_again();
    job.wait().exits_with(2).says("work/libphysics.so has been changed");
    shell(&job.sandbox, &build(1));
    job.run_again();
    assert_eq!(job.wait().exits_with(0).stdout, "begun\n1\n");
}

#[test]
fn an_edited_python_module_is_named_although_only_its_cache_was_read() {
    let model = "import os, time, physics\nprint('begun', flush=True)\nwhile not os.path.exists('go'): time.sleep(0.01)";
    let workload = Workload::new(1, "python3").arg("-c").arg(model).input("physics.py", "g = 9.8\n");
    let sandbox = workload.sandbox();
    shell(&sandbox, "python3 -m compileall -q physics.py");
    let mut job = workload.protected().interval("off").start_in(sandbox);
    suspend_at(&mut job, "begun");
    shell(&job.sandbox, "echo g = 9.81 >physics.py; touch go");
    job.run_again();
    job.wait().exits_with(2).says("work/physics.py has been changed");
}

/// Makes a named pipe the standard input of the job's commands. It ends when the result is dropped.
fn pipe_in(sandbox: &Sandbox, text: &str) -> fs::File {
    shell(sandbox, "rm -f ../stdin; mkfifo ../stdin");
    let mut pipe = fs::File::options().read(true).write(true).open(sandbox.path("stdin")).unwrap();
    std::io::Write::write_all(&mut pipe, text.as_bytes()).unwrap();
    pipe
}

#[test]
fn a_pipe_that_begins_again_is_read_on_where_the_rank_was() {
    let sandbox = Sandbox::default();
    let _halfway = pipe_in(&sandbox, "1\n2\n");
    let plan =
        script("read a; read b; echo halfway; await hurry; echo $a $b $(cat)").protected().interval("off");
    let mut job = plan.start_in(sandbox);
    suspend_at(&mut job, "halfway");
    let whole = pipe_in(&job.sandbox, "1\n2\n3\n4\n");
    job.run_again();
    drop(whole);
    assert_eq!(job.finish().exits_with(0).stdout, "halfway\n1 2 3 4\n");
}

#[test]
fn changed_piped_input_is_named_also_in_a_later_allocation_and_need_not_be_given_again() {
    for is_later_allocation in [false, true] {
        let sandbox = Sandbox::default();
        let pipe = pipe_in(&sandbox, "60\n");
        let plan = script("dt=$(cat); echo read; await hurry; echo $dt $(cat)").protected().interval("off");
        let plan = plan.options("--archive ../archive");
        let mut job = plan.start_in(sandbox);
        drop(pipe);
        suspend_at(&mut job, "read");
        job.cue("hurry");
        let pipe = pipe_in(&job.sandbox, "30\n");
        if is_later_allocation {
            job.next_allocation(&plan)
        } else {
            job.run_again()
        }
        drop(pipe);
        job.wait().exits_with(2).says("its standard input has been changed");
        job.sandbox.write("stdin.empty", "");
        fs::rename(job.sandbox.path("stdin.empty"), job.sandbox.path("stdin")).unwrap();
        job.next_allocation(&plan);
        assert!(job.wait().exits_with(0).stdout.ends_with("60\n"));
    }
}

#[test]
fn a_path_that_leads_to_another_program_is_named_and_one_that_is_only_longer_is_not() {
    let sandbox = Sandbox::default();
    shell(&sandbox, "mkdir old new; cp /bin/true old/regrid; cp /bin/false new/regrid");
    let work = sandbox.path("work");
    let with = |first: &str| {
        let path = format!("{0}/{first}:{0}/old:/usr/bin:/bin", work.display());
        script("regrid; echo begun; await hurry").protected().interval("off").env("PATH", &path)
    };
    let mut job = with("old").start_in(sandbox);
    suspend_at(&mut job, "begun");
    job.cue("hurry");
    job.run_instead(&with("new"));
    job.wait().exits_with(2).says("PATH leads to").says("work/new/regrid");
    job.run_instead(&with("other"));
    job.wait().exits_with(0);
}

#[test]
fn a_file_that_appeared_during_the_run_is_named_unless_it_is_meant_to_change() {
    let model = "echo begun; await staged; read <table; read <steer; echo once; await steered; read <steer; echo twice; await hurry";
    let mut job = script(model).protected().interval("off").start();
    job.prints("begun");
    shell(&job.sandbox, "echo 1 >table; echo 1 >steer");
    job.cue("staged");
    job.prints("once");
    shell(&job.sandbox, "echo 22 >steer");
    job.cue("steered");
    suspend_at(&mut job, "twice");
    shell(&job.sandbox, "echo 9 >table; echo 9 >steer");
    job.cue("hurry");
    job.run_again();
    job.wait().exits_with(2).says("work/table has been changed");
    shell(&job.sandbox, "echo 1 >table");
    job.run_again();
    job.wait().exits_with(0);
}

#[test]
fn a_large_input_that_has_kept_its_size_and_time_is_named() {
    let model = script("exec 3<forcing; echo opened; await close; exec 3<&-; echo closed; await hurry");
    let mut job = model.input("forcing", vec![1; 20 << 20]).protected().interval("off").start();
    // A snapshot waits for the hash of a file that is open.
    job.prints("opened");
    job.snapshot_now();
    job.cue("close");
    suspend_at(&mut job, "closed");
    let edit =
        "touch -r forcing time; echo 9 | dd of=forcing bs=4096 seek=96 conv=notrunc; touch -r time forcing";
    shell(&job.sandbox, edit);
    job.cue("hurry");
    job.run_again();
    job.wait().exits_with(2).says("work/forcing has been changed");
}

#[test]
fn a_scratch_directory_may_change_with_the_allocation_unless_it_has_other_inputs() {
    let sandbox = Sandbox::default();
    shell(&sandbox, "mkdir a b c; echo 1 | tee a/input >b/input; echo 2 >c/input");
    let work = sandbox.path("work");
    let with = |name: &str| {
        let model = script("read dt <$SCRATCH/input; echo begun; await hurry");
        model.protected().interval("off").env("SCRATCH", &format!("{}/{name}", work.display()))
    };
    let mut job = with("a").start_in(sandbox);
    suspend_at(&mut job, "begun");
    job.cue("hurry");
    job.run_instead(&with("b"));
    job.wait().exits_with(2).says("the variable SCRATCH has another value");
    shell(&job.sandbox, "rm -r a");
    job.run_instead(&with("c"));
    job.wait().exits_with(2).says("the variable SCRATCH leads to another").says("work/c/input");
    job.run_instead(&with("b"));
    job.wait().exits_with(0);
}

#[test]
fn an_input_that_is_too_large_to_be_hashed_and_has_kept_its_size_and_time_is_named() {
    let sandbox = Sandbox::default();
    shell(&sandbox, "truncate -s 17G forcing; touch -d 2001-01-01 forcing");
    let model = script("head -c 1 forcing >/dev/null; echo closed; await hurry");
    let mut job = model.protected().interval("off").start_in(sandbox);
    suspend_at(&mut job, "closed");
    shell(&job.sandbox, "echo 9 | dd of=forcing bs=4096 seek=96 conv=notrunc; touch -d 2001-01-01 forcing");
    job.cue("hurry");
    job.run_again();
    job.wait().exits_with(2).says("work/forcing may have been written");
}

#[test]
fn an_input_without_a_hash_that_has_kept_its_size_and_time_is_named_although_it_has_a_new_mode() {
    let sandbox = Sandbox::default();
    shell(&sandbox, "truncate -s 4T forcing; touch -d 2001-01-01 forcing");
    let model = script("head -c 1 forcing >/dev/null; echo closed; await hurry");
    let mut job = model.protected().interval("off").start_in(sandbox);
    suspend_at(&mut job, "closed");
    shell(&job.sandbox, "echo 9 1<>forcing; touch -d 2001-01-01 forcing; chmod 400 forcing");
    job.cue("hurry");
    job.run_again();
    job.wait().exits_with(2).says("work/forcing may have been written");
}

#[test]
fn an_input_beyond_a_blocks_allowance_is_hashed_all_the_same_so_that_only_its_bytes_count() {
    let sandbox = Sandbox::default();
    // The first uses the allowance up.
    shell(&sandbox, "truncate -s 16G first; truncate -s 20M forcing; touch -d 2001-01-01 first forcing");
    let model = script("head -qc 1 first forcing >/dev/null; echo closed; await hurry");
    let mut job = model.protected().interval("off").start_in(sandbox);
    job.prints("closed");
    let list = |directory: &Path| fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path());
    let is_its_hash = |link: PathBuf| {
        link.file_stem().is_some_and(|it| it.to_string_lossy().ends_with(".20971520"))
            && cutline_undo::link::read(&link)
                .is_ok_and(|it| it.to_string_lossy().starts_with(|first: char| first.is_ascii_digit()))
    };
    job.wait_until("its hash", |job| {
        list(&job.sandbox.path("work")).flat_map(|journal| list(&journal.join("hashes"))).any(is_its_hash)
    });
    suspend_at(&mut job, "closed");
    job.cue("hurry");
    shell(&job.sandbox, "printf 9 1<>forcing; touch -d 2001-01-01 forcing; ln forcing ../link");
    job.run_again();
    job.wait().exits_with(2).says("work/forcing has been changed");
    shell(&job.sandbox, "head -c 1 /dev/zero 1<>forcing; rm ../link");
    job.run_again();
    job.wait().exits_with(0);
}

/// Starts a rank that reads `input`, and then does `rest`. Its node cannot hash the file while the injection lasts, as
/// when the job has moved it away for a moment.
fn read_unhashed(rest: &str, options: &str) -> (Job, Injection) {
    let model =
        script(&format!("await read; read word <data/input; echo closed; {rest}")).input("data/input", "1\n");
    let mut job = model.protected().interval("off").options("--exclude ../cues").options(options).start();
    let (agent, input) = (job.agent_of(&job.node_of(0)), job.sandbox.path("work/data/input"));
    let injection = Injection::start(&[agent], "read:error=EIO", &[input]);
    job.cue("read");
    job.prints("closed");
    job.wait_until("the node to try", |_| injection.has_struck());
    (job, injection)
}

#[test]
fn an_input_that_could_not_be_hashed_at_first_may_be_touched_by_work_that_is_lost() {
    for is_saved_without_hash in [false, true].into_iter().filter(|_| as_root()) {
        let (mut job, injection) =
            read_unhashed("await touch; chmod 600 data/input; echo touched; await hurry", "");
        if is_saved_without_hash {
            job.snapshot_now();
        }
        drop(injection);
        if is_saved_without_hash {
            job.kill_rank(0);
            job.next("restore_finished");
        }
        job.snapshot_now();
        job.cue("touch");
        job.prints("touched");
        job.kill_everything();
        job.run_again();
        job.finish().exits_with(0);
    }
}

#[test]
fn an_input_without_a_hash_may_be_made_again_by_a_rollback() {
    if !as_root() {
        return;
    }
    // No link can be made from there to the input.
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(&elsewhere, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    let options = format!("--local . --shared {} --shared data", elsewhere.path().display());
    let (mut job, injection) =
        read_unhashed("await remove; rm data/input; echo removed; await hurry", &options);
    job.snapshot_now();
    drop(injection);
    job.cue("remove");
    job.prints("removed");
    job.kill_everything();
    job.run_again();
    job.finish().exits_with(0);
}

#[test]
fn an_open_file_without_a_hash_that_has_followed_its_rank_is_the_same_at_the_next_restore() {
    if !as_root() {
        return;
    }
    let rest = "echo 1 >disk/made; exec 3<disk/made; echo opened; await hurry; cat <&3";
    let model = script(rest).input("disk/input", "");
    let mut job = model.protected().interval("off").options("--local disk --exclude ../cues").start();
    let node = job.node_of(0);
    let made = job.sandbox.path("work/disk/made");
    job.prints("opened");
    let injection = Injection::start(&[job.agent_of(&node)], "read:error=EIO", &[made]);
    job.snapshot_now();
    assert!(injection.has_struck());
    drop(injection);
    job.freeze_node(&node);
    fs::rename(job.sandbox.path("work/disk"), job.sandbox.path("tmp/lost")).unwrap();
    model.lay_inputs(&job.sandbox, "disk".as_ref());
    job.kill_node(&node);
    job.next("restore_finished");
    job.kill_rank(0);
    job.next("restore_finished");
    assert_eq!(job.finish().exits_with(0).stdout, "opened\n1\n");
}
