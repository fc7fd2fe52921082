//! Every use of a path is redone with the answer that it had, or the run stops. That holds if its note was lost, too.

use cutline_tests::*;

/// `at(NAME)` prints that name and waits for its cue, and `say` adds to `result`. `burst()` uses so many paths that the
/// rank stops syncing its notes.
const TOOLS: &str = "import mmap, os, subprocess, threading, time
from os.path import exists
def at(name):
    print('at', name, flush=True)
    while not exists(os.environ['TEST_CUES'] + '/' + name): time.sleep(0.02)
def say(*words):
    with open('result', 'a') as file: print(*words, file=file)
def read(name):
    with open(name) as file: return file.read().strip()
def burst(name='absent', count=100):
    for n in range(count): exists(f'in/{name}{n}')
";
const DONE: &str = "open(os.environ['TEST_CUES'] + '/done', 'w').close()";
const INPUTS: &str = "mkdir in other; echo 1 >in/a; echo 2 >in/b; echo 3 >other/a; touch warm; ln -s in first; ln -s other second
    touch -r in/a in/b other/a; sync -f .";

fn model(script: &str) -> Workload {
    Workload::new(1, "python3").arg("-Ic").arg(&format!("{TOOLS}{script}"))
}

fn plan(model: &Workload) -> Plan {
    model.protected().spares(1).interval("off").options("--archive ../archive")
}

fn shell(sandbox: &Sandbox, script: &str) {
    sandbox.run(sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

/// Starts the job, and saves it at `saved`.
fn save(model: &Workload, sandbox: Sandbox) -> Job {
    shell(&sandbox, INPUTS);
    let mut job = plan(model).start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    job
}

/// Lets it run on to `lost`, and takes the cue back so that the redone work waits at `saved`.
fn run_to_the_loss(job: &mut Job) {
    job.cue("saved");
    job.prints("at lost");
    shell(&job.sandbox, "rm ../cues/saved");
}

fn restore(script: &str) -> Job {
    let model = model(script);
    let mut job = save(&model, model.sandbox());
    run_to_the_loss(&mut job);
    job.kill_rank(0);
    job.next("restore_finished");
    job
}

/// Likewise after a power cut.
fn resume_after_a_power_cut(before: &str, lost: &str, after: &str) -> Option<(Job, Disk)> {
    let model = model(&format!("{before}\nat('saved')\n{lost}\n{DONE}\nat('lost')\n{after}"));
    let sandbox = model.sandbox();
    let disk = Disk::forgetful(sandbox.path("work"))?;
    let mut job = save(&model, sandbox);
    job.cue("saved");
    job.wait_until("the lost work", |job| job.sandbox.path("cues/done").exists());
    job.kill_everything();
    disk.lose_power();
    shell(&job.sandbox, "rm ../cues/saved");
    job.run_again();
    job.next("restore_finished");
    Some((job, disk))
}

fn finish(job: &mut Job) -> Outcome {
    ["saved", "lost"].iter().for_each(|it| job.cue(it));
    job.wait()
}

/// On a busy machine the notes may have reached the disk after all, and are then replayed.
fn stops_or_finds_the_same(before: &str, lost: &str, change: &str, (name, same): (&str, &str)) {
    let Some((mut job, _disk)) = resume_after_a_power_cut(before, lost, "") else { return };
    (0..2).for_each(|_| _ = job.snapshot_now());
    shell(&job.sandbox, change);
    let outcome = finish(&mut job);
    match outcome.code {
        0 => assert_eq!(job.sandbox.read("work/result").trim(), same),
        _ => _ = outcome.exits_with(65).says(&format!("work/{name}")),
    }
}

/// B21.
#[test]
fn a_flag_that_was_polled_until_a_power_cut_is_not_seen_early() {
    let poll = "any([exists('flag') for n in range(500)])";
    stops_or_finds_the_same(poll, &format!("say({poll})"), "touch flag", ("flag", "False"));
}

#[test]
fn nor_is_one_missed_that_was_seen_in_a_burst_beside_the_jobs_output() {
    stops_or_finds_the_same(
        "",
        "say(); burst(); say(exists('cold'), exists('warm'))",
        "rm warm",
        ("warm", "False True"),
    );
}

#[test]
fn nor_is_another_input_read_in_the_place_of_one_that_was_read_in_a_burst() {
    stops_or_finds_the_same("", "burst(); say(read('in/a'))", "cp -p in/b in/a", ("in/a", "1"));
}

#[test]
fn nor_if_its_directory_is_exchanged() {
    stops_or_finds_the_same("", "burst(); say(read('in/a'))", "mv in aside; mv other in", ("in/a", "1"));
}

#[test]
fn the_jobs_own_changes_do_not_stop_it_after_a_power_cut_and_nor_does_a_delivery_once_it_is_past_the_lost_work()
 {
    let before = "held = open('other/a'); exists('made'); os.mkdir('made'); exists('link'); os.symlink('warm', 'link')";
    let lost = "burst(); os.rename('in/a', 'in/c'); os.remove('in/b'); held.close(); at('moved')
say(read('in/c'), read('other/a'), os.listdir('in'), *map(exists, ['in/a', 'in/b', 'made', 'link', 'result']))";
    let after = "burst('later', 400); at('past'); say(read('in/delivery'))";
    let lost = lost.replace("at('moved')", "exists(os.environ['TEST_CUES'] + '/done') and at('moved')");
    let Some((mut job, _disk)) = resume_after_a_power_cut(before, &lost, after) else { return };
    ["saved", "lost"].iter().for_each(|it| job.cue(it));
    job.prints("at moved");
    (0..2).for_each(|_| _ = job.snapshot_now());
    job.cue("moved");
    job.prints("at past");
    shell(&job.sandbox, "echo 4 >in/delivery");
    job.cue("past");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1 3 ['c'] False False True True False\n4\n");
}

/// B21.
#[test]
fn a_change_is_not_the_jobs_own_because_the_job_has_used_that_name() {
    let made = "open('flag', 'w').close(); os.remove('flag')";
    let moved = |name| format!("os.rename('{name}', 'away'); os.rename('away', '{name}')");
    for (own, look, change, name, same) in [
        (made.into(), "exists('flag')", "touch flag", "flag", "False"),
        (made.into(), "exists('flag')", "mkdir flag", "flag", "False"),
        (moved("in/a"), "read('in/a')", "echo 9 >in/a", "in/a", "1"),
        (moved("in/a"), "exists('in/a')", "rm in/a", "in/a", "True"),
        (moved("in"), "exists('in/b')", "rm in/b", "in/b", "True"),
    ] {
        // As if another rank had done that, and were behind in the redone work.
        let lost = format!("if not exists(os.environ['TEST_CUES'] + '/done'): {own}\nburst(); say({look})");
        stops_or_finds_the_same("", &lost, change, (name, same));
    }
}

/// B21.
#[test]
fn nor_is_another_link_or_directory_at_a_name_that_the_job_has_moved() {
    let (retarget, exchange) = ("ln -sfn other first", "mv in aside; mv other in");
    for (name, look, change, same) in [
        ("first", "read('first/a')", retarget, "1"),
        ("first", "os.readlink('first')", retarget, "in"),
        ("first", "exists('first/b')", retarget, "True"),
        ("in", "read('in/a')", exchange, "1"),
        ("in", "read('first/a')", exchange, "1"),
        ("in", "exists('in/b')", exchange, "True"),
        ("in", "len(os.listdir('in'))", exchange, "2"),
    ] {
        let own = format!("os.rename('{name}', 'away'); os.rename('away', '{name}')");
        let lost = format!("if not exists(os.environ['TEST_CUES'] + '/done'): {own}\nburst(); say({look})");
        let lost = lost.replace("burst()", "[exists(f'absent{n}') for n in range(100)]");
        stops_or_finds_the_same("", &lost, change, ("", same));
    }
}

/// B990. Each change comes in answer to the lost look, and after the job has used the name again.
#[test]
fn a_scripts_change_at_or_below_a_name_that_the_job_has_used_is_not_the_jobs_own() {
    let (flag, folder) = ("open('flag', 'w').close(); os.remove('flag')", "os.mkdir('new')");
    let moved = "os.rename('in', 'away'); os.rename('away', 'in')";
    for (own, look, change, commits, result) in [
        (flag, "exists('flag'), 'flag' in os.listdir()", "touch flag", 0, Some("False False")),
        (flag, "exists('flag'), 'flag' in os.listdir()", "mkdir flag", 2, Some("False False")),
        (moved, "*sorted(os.listdir('in'))", "touch in/c; rm in/b", 0, Some("a b")),
        (moved, "os.listdir('in')", "mv in aside; mv other in; touch in/c", 2, None),
        (moved, "exists('in/b')", "rm in/b", 0, None),
        (folder, "exists('new/flag')", "touch new/flag", 0, None),
        (folder, "os.listdir('new')", "touch new/flag", 2, None),
    ] {
        let model = model(&format!("at('saved'); {own}; {DONE}; at('used'); say({look}); at('lost')"));
        let mut job = save(&model, model.sandbox());
        ["saved", "used"].iter().for_each(|it| job.cue(it));
        job.prints("at lost");
        shell(&job.sandbox, "rm ../cues/used ../cues/done");
        job.kill_rank(0);
        job.wait_until("the redone work", |job| job.sandbox.path("cues/done").exists());
        (0..commits).for_each(|_| _ = job.snapshot_now());
        shell(&job.sandbox, change);
        job.cue("used");
        let outcome = finish(&mut job);
        if let Some(result) = result {
            outcome.exits_with(0);
            assert_eq!(job.sandbox.read("work/result").trim(), result);
        } else {
            outcome.exits_with(65).says("which the job has itself made or moved");
        }
    }
}

/// B990.
#[test]
fn nor_is_the_withdrawal_of_a_file_that_it_had_put_under_such_a_name() {
    let model = model(
        "at('saved'); os.remove('warm'); at('used'); say(exists('warm'), 'warm' in os.listdir()); at('lost')",
    );
    let mut job = save(&model, model.sandbox());
    job.cue("saved");
    job.prints("at used");
    shell(&job.sandbox, "touch warm ../cues/used");
    job.prints("at lost");
    shell(&job.sandbox, "rm warm");
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True True\n");
}

/// B21.
#[test]
fn one_thread_that_is_past_the_lost_work_does_not_end_the_doubt_of_another() {
    let lost = "def ahead(): burst('later', 2000)
if exists(os.environ['TEST_CUES'] + '/done'): thread = threading.Thread(target=ahead); thread.start(); thread.join()
burst(); say(exists('warm'))";
    stops_or_finds_the_same("", lost, "rm warm", ("warm", "True"));
}

/// How a model can find out how many records `fd` has, at two bytes each.
const COUNTS: [&str; 6] = [
    "len(os.pread(fd, 99, 0)) // 2",
    "sum(len(os.pread(fd, 2, 2 * n)) for n in range(5)) // 2",
    "os.fstat(fd).st_size // 2",
    "os.lseek(fd, 0, os.SEEK_END) // 2",
    "os.sendfile(os.open('copy', os.O_WRONLY | os.O_CREAT), fd, 0, 99) // 2",
    "os.lseek(fd, 0, 0) + len(subprocess.check_output('cat', stdin=fd)) // 2",
];

/// B982.
#[test]
fn a_record_that_is_appended_in_answer_to_a_lost_step_is_not_seen_early() {
    let opens = ["fd = os.open('in/a', 0); at('saved')", "at('saved'); fd = os.open('in/a', 0)"];
    for open in opens {
        let step = COUNTS.join(", ");
        let model = model(&format!("{open}; say({step}); at('two'); say({step}); at('lost'); say({step})"));
        let mut job = save(&model, model.sandbox());
        job.cue("saved");
        job.prints("at two");
        shell(&job.sandbox, "echo 2 >>in/a");
        job.cue("two");
        job.prints("at lost");
        shell(&job.sandbox, "echo 3 >>in/a");
        job.kill_rank(0);
        job.next("restore_finished");
        finish(&mut job).exits_with(0);
        assert_eq!(job.sandbox.read("work/result"), "1 1 1 1 1 1\n2 2 2 2 2 2\n3 3 3 3 3 3\n");
    }
}

/// B982.
#[test]
fn an_input_that_has_grown_while_open_and_has_then_been_replaced_stops_the_run() {
    // The last read does not meet the end. With the first version put back, that is still open.
    let meeting_the_end = [COUNTS[0], COUNTS[2], COUNTS[5]].map(|count| (count, &[9, 1][..]));
    for (count, others) in meeting_the_end.into_iter().chain([("len(os.pread(fd, 4, 0))", &[9][..])]) {
        for other in others {
            let model =
                model(&format!("at('saved'); fd = os.open('in/a', 0); at('two'); say({count}); at('lost')"));
            let mut job = save(&model, model.sandbox());
            job.cue("saved");
            job.prints("at two");
            shell(&job.sandbox, "echo 2 >>in/a");
            job.cue("two");
            job.prints("at lost");
            shell(&job.sandbox, &format!("echo {other} >in/next; mv in/next in/a"));
            job.kill_rank(0);
            finish(&mut job).exits_with(65).says("work/in/a");
        }
    }
}

/// What the model does before the cut, and in the lost work, with `in/c` as its own file.
const READ_BACK: [(&str, &str); 3] = [
    ("fd = os.open('in/c', os.O_RDWR | os.O_CREAT | os.O_APPEND); os.write(fd, b'1')", "os.write(fd, b'7')"),
    ("fd = os.open('in/c', os.O_RDWR | os.O_CREAT); os.write(fd, b'1')", "os.pwrite(fd, b'7', 0)"),
    ("pass", "open('in/c', 'w').write('7'); fd = os.open('in/c', 0)"),
];

/// B982. The last read does not meet the end.
#[test]
fn so_does_a_record_that_is_appended_to_a_file_which_the_job_writes_too() {
    for (before, lost) in READ_BACK {
        for len in [99, 1] {
            let model =
                model(&format!("{before}; at('saved'); {lost}; say(os.pread(fd, {len}, 0)); at('lost')"));
            let mut job = save(&model, model.sandbox());
            run_to_the_loss(&mut job);
            shell(&job.sandbox, "echo 2 >>in/c");
            job.kill_rank(0);
            finish(&mut job).exits_with(65).says("work/in/c").says("--if-taken redo");
            job.run_again();
            job.wait().exits_with(65).says("work/in/c");
        }
    }
}

/// B982.
#[test]
fn also_if_it_comes_after_the_rollback_and_a_commit() {
    for (before, lost) in READ_BACK {
        let mut job = restore(&format!(
            "{before}; at('saved'); {lost}; job = os.environ['TEST_CUES']\nwhile exists(job + '/hold'): open(job + '/held', 'w'); time.sleep(0.02)\nsay(os.pread(fd, 99, 0)); at('lost')"
        ));
        shell(&job.sandbox, "touch ../cues/hold ../cues/saved");
        job.wait_until("the redone write", |job| job.sandbox.path("cues/held").exists());
        (0..2).for_each(|_| _ = job.snapshot_now());
        shell(&job.sandbox, "echo 2 >>in/c; rm ../cues/hold");
        finish(&mut job).exits_with(65).says("work/in/c").says("--if-taken redo");
    }
}

/// Runs `lost` as lost work, with the script `between` in the middle and `after` at its end.
fn lose_with_a_script(before: &str, lost: [&str; 2], [between, after]: [&str; 2], options: &str) -> Job {
    let model = model(&format!("{before}; at('saved'); {}; at('two'); {}; at('lost')", lost[0], lost[1]));
    let sandbox = model.sandbox();
    shell(&sandbox, INPUTS);
    let mut job = plan(&model).options(options).start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at two");
    shell(&job.sandbox, between);
    job.cue("two");
    job.prints("at lost");
    shell(&job.sandbox, &format!("{after}; rm ../cues/saved"));
    job.kill_rank(0);
    job
}

/// B982. The job overwrites the record, cuts it off, deletes the file, or writes for the first time after it.
#[test]
fn or_if_the_job_has_left_no_trace_of_it() {
    let (open, look) = ("fd = os.open('in/a', os.O_RDWR)", "say(os.pread(fd, 99, 0))");
    for (first, second) in [
        ("os.pwrite(fd, b'7', 0)", "os.pwrite(fd, b'7777', 2)"),
        ("os.ftruncate(fd, 0)", "os.ftruncate(fd, 0)"),
        ("os.unlink('in/a'); fd = os.open('in/a', os.O_RDWR | os.O_CREAT)", "os.unlink('in/a')"),
        ("pass", "os.pwrite(fd, b'7', 0)"),
        ("pass", "os.ftruncate(fd, 2)"),
    ] {
        let lost = [format!("{first}; {look}"), format!("{look}; {second}")];
        let mut job = lose_with_a_script(open, [&lost[0], &lost[1]], ["echo 2 >>in/a", "true"], "");
        finish(&mut job).exits_with(65).says("work/in/a").says("--if-taken redo");
    }
}

/// B982.
#[test]
fn or_on_a_machines_own_disk() {
    for is_late in [false, true] {
        let (before, lost) = READ_BACK[1];
        let scripts = ["true", if is_late { "true" } else { "echo 2 >>in/c" }];
        let mut job = lose_with_a_script(before, [lost, "say(os.pread(fd, 99, 0))"], scripts, "--local .");
        if is_late {
            job.next("restore_finished");
            shell(&job.sandbox, "echo 2 >>in/c");
        }
        finish(&mut job).exits_with(65).says("work/in/c").says("--if-taken redo");
    }
}

/// B1030. In the last two cases the loss comes before the read.
#[test]
fn so_does_a_scripts_correction_of_a_file_that_the_job_reads_back() {
    let (write, read) = ("open('in/c', 'w').write('1')", "say(read('in/c'))");
    for lost in [
        [write, read],
        [write, "say(os.path.getmtime('in/c'))"],
        [write, &format!("{read}; os.remove('in/c')")],
        ["fd = os.open('in/c', os.O_RDWR | os.O_CREAT); os.write(fd, b'1')", "say(os.pread(fd, 1, 0))"],
        [write, &format!("at('lost'); {read}")],
        [
            "fd = os.open('in/c', os.O_RDWR | os.O_CREAT); os.write(fd, b'1')",
            "at('lost'); os.pread(fd, 1, 0)",
        ],
    ] {
        // A file's times move in ticks.
        let edit = "touch tick; until [ in/c -nt tick ]; do printf 2 1<>in/c; done";
        let mut job = lose_with_a_script("pass", lost, [edit, "true"], "");
        finish(&mut job).exits_with(65).says("work/in/c").says("--if-taken redo");
    }
}

/// B1031.
#[test]
fn and_a_delivery_into_a_directory_that_the_job_has_made_and_removed() {
    let lost = ["os.mkdir('d')", "say(os.listdir('d')); os.system('rm -r d')"];
    let mut job = lose_with_a_script("pass", lost, ["echo 2 >d/answer", "true"], "");
    finish(&mut job).exits_with(65).says("work/d/answer");
}

#[test]
fn but_not_one_in_a_log_that_the_job_only_writes() {
    let model = model("say(1); at('saved'); say(2); at('lost')");
    let mut job = save(&model, model.sandbox());
    run_to_the_loss(&mut job);
    shell(&job.sandbox, "echo a >>result");
    job.kill_rank(0);
    job.next("restore_finished");
    shell(&job.sandbox, "echo b >>result");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\na\nb\n2\n");
}

/// B982. No read meets the end. The record goes before the rollback or after it, or gives way to another.
#[test]
fn an_input_that_loses_a_record_again_which_the_lost_work_has_read_stops_the_run() {
    let (open, cut) = ("fd = os.open('in/a', 0)", "truncate -s 2 in/a");
    let written = "fd = os.open('in/a', os.O_RDWR); os.write(fd, b'1')";
    for (before, first, after, late) in [
        (open, "pass", cut, None),
        ("pass", open, cut, None),
        (written, "pass", cut, None),
        (open, "pass", "truncate -s 2 in/a; echo 3 >>in/a", None),
        (open, "pass", "true", Some(cut)),
        ("pass", open, "true", Some(cut)),
    ] {
        let mut job =
            lose_with_a_script(before, [first, "say(os.pread(fd, 4, 0))"], ["echo 2 >>in/a", after], "");
        if let Some(late) = late {
            job.next("restore_finished");
            (0..2).for_each(|_| _ = job.snapshot_now());
            shell(&job.sandbox, late);
        }
        finish(&mut job).exits_with(65).says("work/in/a");
    }
}

#[test]
fn but_not_one_that_only_goes_on_growing() {
    for (before, first) in [("fd = os.open('in/a', 0)", "pass"), ("pass", "fd = os.open('in/a', 0)")] {
        let scripts = ["echo 2 >>in/a", "echo 3 >>in/a"];
        let mut job =
            lose_with_a_script(before, [first, "say(*os.pread(fd, 4, 0).decode().split())"], scripts, "");
        finish(&mut job).exits_with(0);
        assert_eq!(job.sandbox.read("work/result"), "1 2\n");
    }
}

/// B982.
#[test]
fn and_one_that_a_mapping_or_a_descriptors_path_would_show() {
    let map = "import ctypes; page = ctypes.CDLL(None).mmap(0, 4096, 1, 1, fd, 0); os.close(fd)";
    for (before, lost) in [(map, "pass"), ("pass", map), ("pass", "os.stat(f'/proc/self/fd/{fd}')")] {
        let model = model(&format!("fd = os.open('in/a', 0); {before}; at('saved'); {lost}; at('lost')"));
        let mut job = save(&model, model.sandbox());
        run_to_the_loss(&mut job);
        shell(&job.sandbox, "echo 2 >>in/a");
        job.kill_rank(0);
        finish(&mut job).exits_with(65).says("work/in/a").says("has grown");
    }
}

/// `m` maps `in/a`, of which no descriptor stays open.
fn mapping(flags: u8) -> String {
    format!(
        "import ctypes as c; map = c.CDLL(None).mmap; map.restype = c.POINTER(c.c_char); fd = os.open('in/a', 0); \
         m = map(0, 2, 1, {flags}, fd, 0); os.close(fd)"
    )
}

/// B982.
#[test]
fn an_edit_under_a_mapping_stops_the_run_although_it_has_been_put_back() {
    let check = |before: &str, first: &str| {
        for back in ["printf 1 1<>in/a", "cp -p old in/a", "mv old in/a", "rm -r in; mkdir in; mv old in/a"] {
            let scripts = ["cp -p in/a old; printf 2 1<>in/a", back];
            let mut job = lose_with_a_script(before, [first, "say(m[0])"], scripts, "");
            finish(&mut job).exits_with(65).says("work/in/a").says("mapped");
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| check(&mapping(1), "pass"));
        scope.spawn(|| check(&format!("os.system('rm in/a; echo 1 >in/a'); {}", mapping(2)), "pass"));
        check("pass", &mapping(1));
    });
}

#[test]
fn but_a_mapped_input_that_is_left_alone_or_replaced_does_not() {
    let map = mapping(1);
    for (before, first, script) in [(&*map, "pass", "mv in/b in/a"), ("pass", &*map, "true")] {
        let mut job = lose_with_a_script(before, [first, "say(m[0])"], ["true", script], "");
        finish(&mut job).exits_with(0);
        assert_eq!(job.sandbox.read("work/result"), "b'1'\n");
    }
}

/// B993. The child opens the edited file, and then reads through the descriptor that it has inherited.
#[test]
fn an_edit_under_an_old_descriptor_stops_the_run_although_the_file_was_opened_again() {
    let child = "say(subprocess.check_output('exec 3<in/a; read a; echo $a', shell=True, stdin=fd))";
    let again = "say(os.pread(fd, 1, 0), read('in/a'))";
    let own = "os.system('echo 1 >in/a')";
    for (before, second, after) in
        [("pass", child, "true"), ("pass", again, "printf 1 1<>in/a"), (own, again, "rm in/a")]
    {
        let mut job = lose_with_a_script(before, [DUPLICATE, second], ["printf 2 1<>in/a", after], "");
        finish(&mut job).exits_with(65).says("work/in/a");
    }
}

const DUPLICATE: &str = "first = os.open('in/a', 0); fd = os.dup(first); os.close(first)";

/// B993.
#[test]
fn or_the_power_has_failed() {
    let model =
        model(&format!("at('saved'); {DUPLICATE}; at('two'); os.pread(fd, 1, 0); {DONE}; at('lost')"));
    let sandbox = model.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = save(&model, sandbox);
    job.cue("saved");
    job.prints("at two");
    shell(&job.sandbox, "printf 2 1<>in/a; sync -f .");
    job.cue("two");
    job.wait_until("the lost work", |job| job.sandbox.path("cues/done").exists());
    job.kill_everything();
    disk.lose_power();
    job.run_again();
    finish(&mut job).exits_with(65).says("work/in/a");
}

#[test]
fn a_call_that_cannot_be_given_the_former_end_stops_the_run() {
    for call in ["os.readv(fd, [bytearray(99)])", "__import__('fcntl').ioctl(fd, 0x541b, bytes(4))"] {
        let mut job = restore(&format!("fd = os.open('in/a', 0); at('saved'); say({call}); at('lost')"));
        shell(&job.sandbox, "echo 2 >>in/a");
        finish(&mut job).exits_with(65).says("work/in/a, and that file has grown");
    }
}

#[test]
fn nor_is_such_a_record_seen_early_after_a_power_cut() {
    for count in &COUNTS[1..3] {
        stops_or_finds_the_same(
            "fd = os.open('in/a', 0)",
            &format!("say({count})"),
            "echo 2 >>in/a",
            ("in/a", "1"),
        );
    }
}

/// B21.
#[test]
fn a_hidden_flag_a_size_and_a_listing_are_seen_as_they_were() {
    let look = "say(exists('../.flag'), os.stat('in/a').st_size, sorted(os.listdir('in')))";
    let mut job = restore(&format!("at('saved'); {look}; at('lost'); {look}"));
    shell(&job.sandbox, "touch ../.flag; echo 11 >in/a; rm in/b");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "False 2 ['a', 'b']\nTrue 3 ['a']\n");
}

/// FUSE gets the same care as a file server. A rank that dies has its log sealed by its agent, and a node that dies cannot.
#[test]
fn on_a_file_server_only_the_log_of_a_dead_node_is_suspect() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    for is_node_lost in [false, true] {
        let model = model(
            "at('saved'); [exists('in/next') for n in range(200)]; at('lost'); [exists('in/next') for n in 'ab']",
        );
        let sandbox = model.sandbox();
        let work = sandbox.path("work");
        let mounted =
            std::process::Command::new("bindfs").arg("-oattr_timeout=0").args([&work, &work]).status();
        assert!(mounted.unwrap().success());
        let mut job = save(&model, sandbox);
        job.cue("saved");
        job.prints("at lost");
        if is_node_lost {
            job.destroy_node(&job.node_of(0))
        } else {
            job.kill_rank(0)
        }
        job.next("restore_finished");
        shell(&job.sandbox, "touch in/next");
        let outcome = finish(&mut job);
        rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
        outcome.exits_with(if is_node_lost { 65 } else { 0 });
    }
}

#[test]
fn a_command_that_the_model_has_removed_is_found_by_the_same_look_as_before() {
    let obey = "for n in 1, 2:\n at(f'look{n}'); say(exists('command'))\nos.remove('command'); at('lost')";
    let model = model(&format!("at('saved')\n{obey}"));
    let mut job = save(&model, model.sandbox());
    ["saved", "look1"].iter().for_each(|it| job.cue(it));
    job.prints("at look2");
    shell(&job.sandbox, "touch command");
    job.cue("look2");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "False\nTrue\n");
}

/// B492. The power cut takes the notes that would show those files to be the job's own, so all the reads stay due.
#[test]
fn a_snapshot_of_redone_work_does_not_read_the_notes_again_for_each_lost_read() {
    let step = "file = open('draft', 'w'); file.write(str(n)); file.close(); os.rename('draft', 'restart'); read('restart')";
    let wait = "n == 200 and exists(os.environ['TEST_CUES'] + '/done') and at('half')";
    let model = model(&format!("at('saved')\nfor n in range(400): {step}; {wait}\nat('lost')"));
    let sandbox = model.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    let mut job = save(&model, sandbox);
    job.cue("saved");
    job.prints("at lost");
    shell(&job.sandbox, "sync . .cutline-*/epoch.1.*/reads.*");
    job.kill_everything();
    disk.lose_power();
    job.cue("done");
    job.run_instead(&plan(&model).traced("-f --seccomp-bpf -e trace=open,openat -o ../tmp/opens"));
    job.prints("at half");
    let opens = |job: &Job| job.sandbox.read("tmp/opens").matches("/notes.").count();
    let before = opens(&job);
    job.snapshot_now();
    let opens = opens(&job) - before;
    assert!((1..200).contains(&opens), "{opens} opens for 200 reads");
    job.cue("half");
    finish(&mut job).exits_with(0);
}

#[test]
fn a_link_that_the_model_resolves_stops_the_run_if_it_was_pointed_elsewhere_until_it_is_excluded() {
    let script = "at('saved'); say(read(os.path.realpath('first/a'))); at('lost')";
    let mut job = restore(script);
    shell(&job.sandbox, "ln -sfn other first");
    finish(&mut job).exits_with(65).says("work/first, and that link has been changed");
    job.run_instead(&plan(&model(script)).options("--exclude first"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "3\n");
}

#[test]
fn a_removal_a_chdir_and_a_lock_that_have_failed_fail_again() {
    let tools = "def works(call, *words):\n try: call(*words); return True\n except OSError: return False";
    let lock = "works(os.open, 'warm', os.O_CREAT | os.O_EXCL), works(os.mkdir, 'other')";
    let calls = format!("say(works(os.remove, 'flag'), works(os.chdir, 'new/..'), {lock})");
    let model = model(&format!("{tools}\nat('saved'); {calls}; at('released'); {calls}; at('lost')"));
    let mut job = save(&model, model.sandbox());
    job.cue("saved");
    job.prints("at released");
    shell(&job.sandbox, "rm -r warm other; touch flag; mkdir new");
    job.cue("released");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "False False False False\nTrue True True True\n");
}

/// B999.
#[test]
fn a_file_that_comes_with_a_directory_which_the_job_has_moved_is_no_second_answer() {
    let looks = "exists('in/a'), os.rename('in', 'aside') or exists('in/a'), os.rename('other', 'in') or exists('in/a')";
    let mut job = restore(&format!(
        "at('saved'); open('x', 'w'); os.rename('x', 'y'); exists('z'); at('lost'); say({looks})"
    ));
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True False True\n");
}

/// B911.
#[test]
fn an_input_that_the_job_renames_stops_the_run_if_a_link_to_its_directory_was_exchanged() {
    let own = "os.mkdir('d'); at('saved'); os.rmdir('d')";
    let mut job = restore(&format!("{own}; os.rename('first/a', 'current'); at('lost')"));
    shell(&job.sandbox, "mv first aside; mv second first");
    finish(&mut job).exits_with(65).says("work/first/a").says("somebody has exchanged");
}

/// B21.
#[test]
fn an_edit_under_a_mapping_stops_the_run_although_it_keeps_the_size_and_the_time() {
    let map = "fd = os.open('in/a', os.O_RDONLY); view = libc.mmap(None, 2, 1, 1, fd, 0); os.close(fd)";
    let tools = "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p";
    for steps in [format!("{map}; at('saved')"), format!("at('saved'); {map}")] {
        let mut job =
            restore(&format!("{tools}; {steps}; say(); at('lost'); say(ctypes.string_at(view, 1))"));
        job.cue("saved");
        job.wait_until("the mapping", |job| {
            job.sandbox.path("work/result").metadata().is_ok_and(|it| it.len() > 0)
        });
        shell(&job.sandbox, "dd if=in/b of=in/a conv=notrunc; touch -r in/b in/a");
        finish(&mut job).exits_with(65).says("work/in/a, and that file has just been edited");
    }
}

#[test]
fn an_edit_of_an_open_file_that_is_never_read_again_does_not() {
    let mut job = restore("held = open('in/a'); at('saved'); at('lost'); held.close()");
    shell(&job.sandbox, "echo 9 >in/a");
    job.snapshot_now();
    finish(&mut job).exits_with(0);
}

/// B975.
#[test]
fn the_jobs_own_write_to_a_deleted_file_is_not_taken_for_an_edit_after_a_commit() {
    let write = "fd = os.open('in/a', os.O_WRONLY); os.write(fd, b'9'); os.close(fd); os.remove('in/a')";
    let mut job = restore(&format!(
        "held = open('in/a'); at('saved'); at('lost'); {write}; at('written'); say(held.read(1))"
    ));
    ["saved", "lost"].iter().for_each(|it| job.cue(it));
    job.prints("at written");
    (0..2).for_each(|_| _ = job.snapshot_now());
    job.cue("written");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "9\n");
}

#[test]
fn a_use_that_cannot_be_noted_on_a_full_disk_waits_for_room() {
    for call in ["read('table')", "burst(count=2000)"] {
        let model = model(&format!("at('saved'); {call}; at('lost')"));
        let sandbox = model.sandbox();
        let Some(_disk) = Disk::forgetful(sandbox.path("work")) else { return };
        shell(&sandbox, "seq 40000 >table; sync -f .");
        // With no commit, nothing frees any room.
        let mut job = plan(&model).start_in(sandbox);
        job.prints("at saved");
        let fill = "for size in 256M 16M 1M 64K 4K; do while fallocate -l $size filler.$((n = n + 1)); do :; done; done";
        shell(&job.sandbox, &format!("sync -f .; n=0; {fill}"));
        job.cue("saved");
        job.wait_until("the warning", |job| job.stderr().contains("waits for room"));
        assert!(!job.stdout().contains("at lost"));
        shell(&job.sandbox, "rm filler.*; sync -f .");
        finish(&mut job).exits_with(0);
    }
}

/// B980.
#[test]
fn a_listing_of_tmp_does_not_show_cutlines_own_link() {
    if !in_namespaces() {
        return;
    }
    let list = "os.path.basename(os.environ['TMPDIR']) in os.listdir('/tmp')";
    let model = model(&format!("say(os.path.dirname(os.environ['TMPDIR']), {list}); at('end')"));
    let mut cluster = Cluster::new(&model, 1, 2).after_shell("export TMPDIR=$(mktemp -d)").running();
    shell(&cluster.sandbox, "touch ../cues/end");
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/result"), "/tmp False\n");
}

/// In a tight loop the counts are stored through a mapping. The second process counts in the same log.
#[test]
fn each_of_many_quick_looks_and_opens_is_redone_and_the_next_finds_the_change() {
    let uses = "(exists('flag'), os.path.getsize('in/a'), os.access('warm', 0), read('in/b'))";
    let child = "child = os.fork()\nif not child: look(); os._exit(0)\nos.waitpid(child, 0)";
    let mut job = restore(&format!(
        "look = lambda: say(*{{{uses} for n in range(5000)}})\nat('saved'); look()\n{child}; look(); at('lost'); say({uses})"
    ));
    shell(&job.sandbox, "touch flag; echo 22 >>in/a; rm warm; mv other/a in/b");
    finish(&mut job).exits_with(0);
    assert_eq!(
        job.sandbox.read("work/result"),
        "(False, 2, True, '2')\n".repeat(3) + "(True, 5, False, '3')\n"
    );
}
