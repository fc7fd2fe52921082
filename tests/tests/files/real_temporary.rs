//! The edge of a `$TMPDIR` that travels with a job on one machine: links across it, scripts in it, and staged inputs.

use cutline_tests::*;
use std::fs;

const FRAME: &str = "import os, time
scratch = os.environ['TMPDIR']
def at(name):
    print('at', name, flush=True)
    while not os.access(os.environ['TEST_CUES'] + '/' + name, os.F_OK): time.sleep(0.02)
";

fn model(script: &str) -> Workload {
    Workload::new(1, "python3").arg("-c").arg(&format!("{FRAME}{script}"))
}

fn allocation(workload: &Workload, sandbox: &Sandbox, temporary: &str) -> Plan {
    let plan = workload.protected().interval("off").options("--archive ../archive");
    plan.env("TMPDIR", sandbox.make_folder(temporary).to_str().unwrap())
}

/// Saves `script` at `saved`, and loses what it does until `lost`.
fn loses_work(script: &str) -> Job {
    let workload = model(script);
    let sandbox = workload.sandbox();
    let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.wait().exits_with(0);
    job
}

/// B1168
#[test]
fn a_hard_link_across_the_edge_is_made_and_undone() {
    let job = loses_work(
        "pairs = [(scratch + '/a', 'b'), ('c', scratch + '/d')]
for old, new in pairs: open(old, 'w').write('1'); os.link(old, new + '0')
at('saved')
for old, new in pairs:
    assert os.path.samefile(old, new + '0') and open(old).read() == '1'
    os.link(old, new); assert os.path.samefile(old, new)
    open(old + '1', 'w').write('2'); os.link(old + '1', new + '1'); os.remove(old + '1'); open(new + '1', 'a').write('3')
at('lost')",
    );
    let read = ["work/b", "work/b1", "first/d", "first/d1"].map(|it| job.sandbox.read(it));
    assert_eq!(read, ["1", "23", "1", "23"]);
    let count = |name| fs::read_dir(job.sandbox.path(name)).unwrap().count();
    assert_eq!((count("work"), count("first")), (4, 4));
}

#[test]
fn what_cannot_be_undone_across_the_edge_is_refused_unless_the_directory_is_shared() {
    for script in [
        "open('a', 'w').close(); os.link('a', scratch + '/b'); open(scratch + '/b', 'a', 1).write('1\\n')",
        "os.mkdir(scratch + '/a'); held = os.open(scratch + '/a', 0); os.rename(scratch + '/a', 'b'); os.mkdir('c', dir_fd=held)",
    ] {
        let workload = model(script);
        let sandbox = workload.sandbox();
        let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
        job.wait().exits_with(2).says("--shared \"$TMPDIR\"");
        let sandbox = workload.sandbox();
        allocation(&workload, &sandbox, "first")
            .options("--shared ../first")
            .start_in(sandbox)
            .wait()
            .exits_with(0);
    }
}

/// B1168
#[test]
fn a_process_goes_along_with_its_directory_across_the_edge() {
    let job = loses_work(
        "import subprocess
work = os.getcwd()
def move(name):
    os.makedirs(f'{scratch}/{name}/inner'); os.chdir(f'{scratch}/{name}/inner'); open('early', 'w').write('1')
    subprocess.check_call(['mv', f'{scratch}/{name}', work])
move('a'); assert os.getcwd() == work + '/a/inner'
move('b'); assert sorted(os.listdir('../..')) == ['a', 'b']
move('c'); assert os.listdir() == ['early']
move('f'); os.symlink('/bin/true', work + '/f/inner/tool'); subprocess.check_call(['./tool'])
move('d'); at('saved'); open('early', 'a').write('2')
move('e'); open('late', 'w').write('3'); at('lost')",
    );
    assert_eq!(["work/d/inner/early", "work/e/inner/late"].map(|it| job.sandbox.read(it)), ["12", "3"]);
}

#[test]
fn a_hard_link_that_a_wipe_has_parted_stops_the_run_once_it_is_used() {
    let workload = model(
        "open('a', 'w').close(); os.link('a', scratch + '/b'); at('saved'); open(scratch + '/b', 'a').write('1')",
    );
    let sandbox = workload.sandbox();
    let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
    suspend_at(&mut job, "saved");
    fs::remove_dir_all(job.sandbox.path("first")).unwrap();
    job.sandbox.make_folder("first");
    job.run_again();
    job.wait().exits_with(65).says("first/b, a temporary file of theirs");
}

/// B1168
#[test]
fn a_directory_or_a_link_is_renamed_across_the_edge_and_that_is_undone() {
    let job = loses_work(
        "import errno
def describe(top):
    paths = [os.path.join(at, it) for at, inner, files in os.walk(top) for it in inner + files + ['.']]
    def one(it):
        status = os.lstat(it)
        return status.st_mode, status.st_mtime_ns, os.readlink(it) if os.path.islink(it) else os.path.isfile(it) and open(it).read()
    return {os.path.relpath(it, top): one(it) for it in paths}
trips = [(scratch + '/a', 'b'), ('c', scratch + '/d')]
for old, new in trips:
    os.makedirs(old + '/inner/empty'); open(old + '/inner/file', 'w').write('1'); os.symlink('inner', old + '/link')
    os.chmod(old + '/inner/empty', 0o500); os.symlink('nothing', old + '.link'); os.makedirs(new + '.full/x')
then = [describe(old) for old, _ in trips]
at('saved')
for (old, new), tree in zip(trips, then):
    assert describe(old) == tree and not os.path.exists(new)
    try: os.rename(old, new + '.full'); assert False
    except OSError as error: assert error.errno == errno.ENOTEMPTY
    os.rename(old + '/', new); os.rename(old + '.link', new + '.link')
    assert describe(new) == tree and os.readlink(new + '.link') == 'nothing'
    open(new + '/inner/file', 'a').write('2')
at('lost')",
    );
    assert_eq!(["work/b/inner/file", "first/d/inner/file"].map(|it| job.sandbox.read(it)), ["12", "12"]);
    let count = |name| fs::read_dir(job.sandbox.path(name)).unwrap().count();
    assert_eq!((count("work"), count("first")), (3, 3));
}

/// B1168
#[test]
fn a_link_or_an_empty_directory_is_missed_in_a_directory_that_is_not_saved() {
    for (make, is_wiped) in [("os.mkdir(a)", true), ("os.symlink('.', a)", true), ("os.mkdir(a)", false)] {
        let workload =
            model(&format!("a = scratch + '/a'; {make}; at('one'); at('saved'); print(os.path.isdir(a))"));
        let mut job = workload.protected().interval("off").options("--shared ../tmp").start();
        job.prints("at one");
        job.snapshot_now();
        job.cue("one");
        suspend_at(&mut job, "saved");
        is_wiped.then(|| fs::remove_dir_all(job.sandbox.path("tmp/a")).unwrap());
        job.run_again();
        match is_wiped {
            true => _ = job.wait().exits_with(65).says("tmp/a, a temporary file of theirs"),
            false => assert!(job.wait().exits_with(0).stdout.ends_with("True\n")),
        }
    }
}

#[test]
fn lost_work_is_undone_though_the_next_command_calls_the_directory_shared() {
    let workload = model("at('saved'); open(scratch + '/log', 'a').write('once'); at('lost')");
    let sandbox = workload.sandbox();
    let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job.kill_everything();
    job.cue("lost");
    job.run_instead(&allocation(&workload, &job.sandbox, "first").options("--shared ../first"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("first/log"), "once");
}

#[test]
fn a_missing_file_comes_back_only_between_two_commands_and_if_no_script_has_asked() {
    let workload = model("open(scratch + '/done', 'w').close(); at('saved')");
    for (suspends, asks) in [(false, false), (true, true), (true, false)] {
        let sandbox = workload.sandbox();
        let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
        job.prints("at saved");
        job.snapshot_now();
        asks.then(|| job.cutline("files --settled").exits_with(0));
        if suspends {
            job.cutline("suspend").exits_with(0);
            job.wait().exits_with(75);
        }
        fs::remove_file(job.sandbox.path("first/done")).unwrap();
        if suspends {
            job.run_again()
        } else {
            job.kill_rank(0)
        }
        job.next("restore_finished");
        job.cue("saved");
        job.wait().exits_with(0);
        assert_eq!(job.sandbox.path("first/done").exists(), suspends && !asks, "{suspends} {asks}");
    }
}

#[test]
fn an_input_that_is_staged_under_another_name_is_compared() {
    let workload = model("open(scratch + '/namelist').read(); at('saved')");
    let sandbox = workload.sandbox();
    let first = allocation(&workload, &sandbox, "first");
    sandbox.write("first/namelist", "old");
    let mut job = first.start_in(sandbox);
    job.prints("at saved");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    fs::remove_dir_all(job.sandbox.path("first")).unwrap();
    job.cue("saved");
    let second = allocation(&workload, &job.sandbox, "second");
    job.sandbox.write("second/namelist", "corrected");
    job.run_instead(&second);
    job.wait().exits_with(2).says("second/namelist has been changed");
    job.sandbox.write("second/namelist", "old");
    job.run_instead(&second);
    job.wait().exits_with(0);
}

fn suspend_at(job: &mut Job, point: &str) {
    job.prints(&format!("at {point}"));
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.cue(point);
}

#[test]
fn a_saved_job_stays_in_its_directory_though_nothing_has_settled() {
    let workload = model("open(scratch + '/a', 'w').close(); at('saved'); open(scratch + '/b', 'w').close()");
    let sandbox = workload.sandbox();
    let [first, second] =
        ["first", "second"].map(|it| allocation(&workload, &sandbox, it).options("--settle-after 1h"));
    let mut job = first.start_in(sandbox);
    suspend_at(&mut job, "saved");
    job.run_instead(&second);
    job.wait().exits_with(0);
    assert!(job.sandbox.path("first/b").exists() && !job.sandbox.path("second/a").exists());
}

#[test]
fn a_scratch_file_that_the_job_reads_back_is_no_changed_input() {
    let workload = model(
        "file = open(scratch + '/a', 'wb', 0); file.write(b'0'); at('one')
open(file.name).read(); file.write(b'1'); at('two')
assert open(file.name).read() == '01'",
    );
    for names in [["first"; 3], ["first", "second", "third"]] {
        let sandbox = workload.sandbox();
        let mut job = allocation(&workload, &sandbox, names[0]).start_in(sandbox);
        for (pair, point) in names.windows(2).zip(["one", "two"]) {
            suspend_at(&mut job, point);
            fs::remove_dir_all(job.sandbox.path(pair[0])).unwrap();
            job.run_instead(&allocation(&workload, &job.sandbox, pair[1]));
        }
        job.wait().exits_with(0);
    }
}

/// Runs `script` in three allocations, which end at `one` and `two`. Each has a `$TMPDIR` in a directory of its own.
fn moves_twice(script: &str) {
    let workload = model(script);
    let sandbox = workload.sandbox();
    let mut job = allocation(&workload, &sandbox, "first/tmp").start_in(sandbox);
    for (point, old, new) in [("one", "first", "second/tmp"), ("two", "second", "third/tmp")] {
        suspend_at(&mut job, point);
        fs::remove_dir_all(job.sandbox.path(old)).unwrap();
        job.run_instead(&allocation(&workload, &job.sandbox, new));
    }
    job.wait().exits_with(0);
}

#[test]
fn symbolic_links_follow_a_move() {
    moves_twice(
        "file = scratch + '/restart'; open(file, 'w').write('0')
os.symlink(file, 'plain'); os.symlink(os.path.relpath(file), 'relative'); os.symlink(scratch, 'whole')
os.mkdir('draft'); os.symlink(file, 'draft/link'); os.rename('draft', 'renamed')
os.symlink(file, '../outside'); os.symlink(file, scratch + '/inside')
for point in 'one', 'two':
    at(point); open(file, 'w').write(point)
    for link in 'plain', 'relative', 'whole/restart', 'renamed/link', '../outside', scratch + '/inside':
        assert open(link).read() == point",
    );
}

#[test]
fn so_do_a_scripts_link_and_a_renamed_one_and_a_relative_link_out_of_the_directory_keeps_its_target() {
    let workload = model(
        "open('table', 'w').close(); os.symlink(os.path.relpath('table', scratch), scratch + '/link')
os.symlink(scratch + '/new', 'draft'); os.rename('draft', '../elsewhere/renamed')
at('saved'); open(scratch + '/link'); open('../staged/new', 'w').write('1')
assert open('../elsewhere/renamed').read() == '1'
os.remove('../elsewhere/renamed'); assert os.path.exists(scratch + '/new')",
    );
    let sandbox = workload.sandbox();
    sandbox.make_folder("elsewhere");
    std::os::unix::fs::symlink(sandbox.path("first"), sandbox.path("staged")).unwrap();
    let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
    suspend_at(&mut job, "saved");
    fs::remove_dir_all(job.sandbox.path("first")).unwrap();
    job.run_instead(&allocation(&workload, &job.sandbox, "second/deeper"));
    job.wait().exits_with(0);
}

#[test]
fn relative_steps_and_questions_about_files_follow_a_move() {
    moves_twice(
        "import shutil
for point in 'one', 'two':
    at(point)
    assert os.system(f'mkdir -p $TMPDIR/{point}/a && echo >$TMPDIR/{point}/a/b') == 0
    shutil.copy2(f'{scratch}/{point}/a/b', point); os.statvfs(scratch); os.chown(f'{scratch}/{point}', -1, -1)",
    );
}

#[test]
fn a_file_that_is_changed_across_the_edge_and_comes_back_is_the_jobs() {
    let workload = model(
        "trips = [('a', scratch + '/a'), (scratch + '/b', 'b')]
for home, _ in trips: open(home, 'w').write('old')
at('saved')
for home, away in trips:
    assert open(home).read() == 'old'
    open(home, 'w').write('longer'); os.rename(home, away); open(away, 'w').write('end'); os.rename(away, home)
at('lost')",
    );
    let sandbox = workload.sandbox();
    let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.wait().exits_with(0);
    assert_eq!(fs::read_to_string(job.sandbox.path("first/b")).unwrap(), "end");
    assert_eq!(fs::read_dir(job.sandbox.path("first")).unwrap().count(), 1);
}

#[test]
fn the_pins_of_an_abandoned_job_are_no_names_of_a_file() {
    use std::os::unix::fs::MetadataExt;
    let workload = model(
        "file = open(scratch + '/a', 'wb', 0); file.write(b'0'); at('one'); file.write(b'1'); at('two')
assert open(file.name).read() == '01'",
    );
    let [mut abandoned, mut job] = [(); 2].map(|()| {
        let sandbox = workload.sandbox();
        allocation(&workload, &sandbox, "first").start_in(sandbox)
    });
    abandoned.prints("at one");
    abandoned.snapshot_now();
    abandoned.cue("one");
    abandoned.prints("at two");
    abandoned.kill_everything();
    suspend_at(&mut job, "one");
    fs::remove_dir_all(job.sandbox.path("first")).unwrap();
    fs::rename(abandoned.sandbox.path("first"), job.sandbox.path("first")).unwrap();
    assert!(job.sandbox.path("first/a").metadata().unwrap().nlink() > 1);
    job.cue("two");
    job.run_again();
    job.wait().exits_with(0);
}

/// The second rank, which is on another node, goes on with a file that the first has made.
fn relay(then: &str) -> Workload {
    let script = format!(
        "{FRAME}from mpi4py import MPI
world, sums = MPI.COMM_WORLD, scratch + '/sums'
if world.rank == 0: open(sums, 'a').write('1')
world.Barrier(); at('saved')
if world.rank == 1: {then}
world.Barrier()
if world.rank == 0: open('result', 'w').write(open(sums).read())"
    );
    Workload::new(2, "/usr/bin/python3").arg("-c").arg(&script)
}

#[test]
fn a_file_that_has_gone_between_two_commands_stops_the_run_once_it_is_needed() {
    for (options, mode) in [("", "a"), ("--shared ../tmp", "a"), ("", "w"), ("--shared ../tmp", "w")] {
        let workload = relay(&format!("open(sums, '{mode}').write('2')\nworld.Barrier(); at('written')"));
        let mut job = workload.protected().interval("off").options(options).start();
        job.prints("at saved");
        job.cutline("files --settled").exits_with(0);
        suspend_at(&mut job, "saved");
        fs::remove_file(job.sandbox.path("tmp/sums")).unwrap();
        job.run_again();
        job.prints("at written");
        (mode == "w").then(|| job.snapshot_now());
        job.cue("written");
        if mode == "a" {
            job.wait().exits_with(65).says("tmp/sums, a temporary file of theirs");
            job.run_instead(&workload.protected().interval("off").options(options).options("--resume"));
        }
        job.wait().exits_with(0);
        assert_eq!(job.sandbox.read("work/result"), "2");
    }
}

/// B1168
#[test]
fn all_that_a_reboot_has_wiped_comes_back_without_an_archive() {
    let workload = model(
        "os.mkdir(scratch + '/empty'); os.symlink('empty', scratch + '/link'); open(scratch + '/sum', 'w').write('1')
at('saved'); assert os.path.isdir(scratch + '/link') and open(scratch + '/sum').read() == '1'",
    );
    for is_given in [false, true] {
        let sandbox = workload.sandbox();
        let name = if is_given { "given" } else { "tmp" };
        let option = format!("--env TMPDIR={}", sandbox.make_folder(name).display());
        let plan = workload.protected().interval("off").options(if is_given { &option } else { "" });
        let mut job = plan.start_in(sandbox);
        suspend_at(&mut job, "saved");
        fs::remove_dir_all(job.sandbox.path(name)).unwrap();
        job.sandbox.make_folder(name);
        job.run_again();
        job.wait().exits_with(0);
    }
}

#[test]
fn a_file_that_the_job_has_removed_itself_is_not_missed() {
    let workload =
        model("a = scratch + '/a'; open(a, 'w').close(); at('one'); os.remove(a); at('two'); open(a, 'a')");
    let mut job = workload.protected().interval("off").options("--shared ../tmp").start();
    job.prints("at one");
    job.snapshot_now();
    job.cutline("files --settled").exits_with(0);
    job.cue("one");
    suspend_at(&mut job, "two");
    job.run_again();
    job.wait().exits_with(0);
}

#[test]
fn an_input_that_is_staged_again_does_not_take_the_place_of_what_the_job_has_made_of_it() {
    for staged in ["0", "corrected"] {
        let workload = relay("open(sums, 'a').write('2')");
        let sandbox = workload.sandbox();
        let plan = allocation(&workload, &sandbox, "first");
        sandbox.write("first/sums", "0");
        let mut job = plan.start_in(sandbox);
        suspend_at(&mut job, "saved");
        job.sandbox.write("first/sums", staged);
        job.run_again();
        if staged == "0" {
            job.wait().exits_with(0);
            assert_eq!(job.sandbox.read("work/result"), "012");
        } else {
            job.wait().exits_with(65).says("first/sums, a temporary file of theirs");
        }
    }
}

/// B139
#[test]
fn a_disk_that_is_mounted_anew_keeps_its_device_number() {
    if in_namespaces() {
        let workload = model(
            "import subprocess
look = lambda: (os.stat('../disk').st_dev, subprocess.check_output(['stat', '-c%d', '../disk', '.']))
before = look(); at('saved'); assert look() == before",
        );
        let sandbox = workload.sandbox();
        let disk = sandbox.make_folder("disk");
        let run = |words: &[&str]| {
            assert!(
                std::process::Command::new(words[0]).args(&words[1..]).arg(&disk).status().unwrap().success()
            );
        };
        run(&["mount", "-t", "tmpfs", "first"]);
        let mut job = allocation(&workload, &sandbox, "first").start_in(sandbox);
        suspend_at(&mut job, "saved");
        run(&["mount", "-t", "tmpfs", "second"]);
        job.run_again();
        job.wait().exits_with(0);
        (0..2).for_each(|_| run(&["umount", "--lazy"]));
    }
}
