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
const INPUTS: &str = "mkdir in other; echo 1 >in/a; echo 2 >in/b; echo 3 >other/a; touch warm; ln -s in first; ln -s other second
    touch -r in/a in/b other/a; sync -f .";
/// A script has to ask before it takes committed files away, or the run stops for that alone (B4).
const ASK: &str = "../bin/cutline files --settled --dir ../state";

pub(super) fn model(script: &str) -> Workload {
    Workload::new(1, "python3").arg("-Ic").arg(&format!("{TOOLS}{script}"))
}

pub(super) fn plan(model: &Workload) -> Plan {
    model.protected().spares(1).interval("off").options("--archive ../archive")
}

pub(super) fn shell(sandbox: &Sandbox, script: &str) {
    sandbox.run(sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

/// Starts the job, and saves it at `saved`.
pub(super) fn save(model: &Workload, sandbox: Sandbox) -> Job {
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
    let done = "open(os.environ['TEST_CUES'] + '/done', 'w').close()";
    let model = model(&format!("{before}\nat('saved')\n{lost}\n{done}\nat('lost')\n{after}"));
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

pub(super) fn finish(job: &mut Job) -> Outcome {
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

/// B1010. The polls are slow enough for the agent to sync their limits ahead of time, before the cut and after it. The flag
/// comes at the very last poll of the lost work, which the lowest limit that is still too low would let through.
#[test]
fn nor_is_one_whose_limits_the_agent_has_synced() {
    let before = "def poll(count, last=lambda: 0):
    for n in range(count - 1): exists('flag'); time.sleep(0.03)
    last()
    return exists('flag')
def is_redone(): return exists(os.environ['TEST_CUES'] + '/done')
poll(11)";
    let Some((mut job, _disk)) =
        resume_after_a_power_cut(before, "say(poll(40, lambda: is_redone() and at('last')))", "")
    else {
        return;
    };
    job.cue("saved");
    job.prints("at last");
    shell(&job.sandbox, "touch flag");
    job.cue("last");
    let outcome = finish(&mut job);
    match outcome.code {
        0 => assert_eq!(job.sandbox.read("work/result").trim(), "False"),
        _ => _ = outcome.exits_with(65).says("work/flag"),
    }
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

/// Commits until the records since the first snapshot have gone.
pub(super) fn drop_records(job: &mut Job) {
    job.wait_until("commits to drop the records", |job| {
        job.snapshot_now();
        job.sandbox.run(job.sandbox.command("sh").args(["-c", "ls -d .cutline-*/epoch.1.*"])).code != 0
    });
}

/// Has a script make a `change` in answer to the lost `look`, once the redone work has done its `own` again, and that perhaps
/// `is_committed`. Returns what that work has seen.
fn seen_again(before: &str, (own, look): (&str, &str), (is_committed, change): (bool, &str)) -> String {
    let done = "open(os.environ['TEST_CUES'] + '/done', 'w').close()";
    let model = model(&format!("{before}; at('saved'); {own}; {done}; at('used'); say({look}); at('lost')"));
    let mut job = save(&model, model.sandbox());
    ["saved", "used"].iter().for_each(|it| job.cue(it));
    job.prints("at lost");
    shell(&job.sandbox, "rm ../cues/used ../cues/done");
    job.kill_rank(0);
    job.wait_until("the redone work", |job| job.sandbox.path("cues/done").exists());
    if is_committed {
        drop_records(&mut job);
    }
    shell(&job.sandbox, change);
    job.cue("used");
    finish(&mut job).exits_with(0);
    job.sandbox.read("work/result").trim().into()
}

/// B990.
#[test]
fn what_lies_below_a_directory_that_the_job_has_made_is_not_therefore_its_own() {
    let work = ("os.mkdir('new')", "exists('new/flag'), os.listdir('new')");
    for is_committed in [false, true] {
        assert_eq!(seen_again("pass", work, (is_committed, "touch new/flag")), "False []");
    }
}

/// B990.
#[test]
fn nor_what_lies_below_one_that_it_has_moved() {
    let look = "exists('there/c'), read('there/a'), os.path.getsize('there/b'), *sorted(os.listdir('there'))";
    let work = ("os.rename('in', 'there')", look);
    assert_eq!(seen_again("pass", work, (false, "cd there; echo 33 | tee a b c")), "False 1 2 a b");
    let work = ("os.rename('in', 'away'); os.rename('away', 'in')", "*sorted(os.listdir('in'))");
    assert_eq!(seen_again("pass", work, (true, &format!("{ASK}; mv in aside; mv other in"))), "a b");
}

/// B1361.
#[test]
fn nor_what_lies_behind_a_link_that_it_has_moved() {
    let (before, own) = ("os.symlink('first', 'deep')", "os.rename('second', 'first')");
    let work = (own, "exists('deep/c'), os.path.getsize('deep/a'), read('deep/a')");
    assert_eq!(seen_again(before, work, (false, "cd other; touch c; echo 33 >b; mv b a")), "False 2 3");

    let model = model(&format!("at('saved'); {own}; os.link('deep/a', 'taken'); at('lost')"));
    let mut job = save(&model, model.sandbox());
    shell(&job.sandbox, "ln -s first deep");
    run_to_the_loss(&mut job);
    job.kill_rank(0);
    job.next("restore_finished");
    shell(&job.sandbox, "mv in/b other/a");
    finish(&mut job).exits_with(65).says("work/deep/a");
}

/// B1180.
#[test]
fn nor_is_an_old_output_or_a_file_with_its_size_and_time_or_a_mode() {
    let before = "[print(22222, file=open(it, 'w')) for it in ('old', 'older')]";
    let look = "exists('older'), os.path.getsize('in/a'), os.stat('in/b').st_mode & 0o111";
    let change = format!("{ASK}; gzip older; cp -p old in/a; chmod +x in/b");
    assert_eq!(seen_again(before, ("pass", look), (false, &change)), "True 2 0");
}

/// B1180.
#[test]
fn nor_is_an_old_outputs_mode_or_what_fstat_shows() {
    let before = "print(1, file=open('old', 'w')); fd = os.open('old', 0)";
    let look = "os.stat('old').st_mode & 0o111, os.fstat(fd).st_mode & 0o111";
    assert_eq!(seen_again(before, ("pass", look), (false, "chmod +x old")), "0 0");
}

/// B990, B1031 and B1650.
#[test]
fn a_scripts_change_that_cannot_be_hidden_does_not_pass_for_the_jobs() {
    let mark = "python3 -Ic \"import os; os.setxattr('in/a', 'user.ready', b'1')\"";
    let (in_the_rollback, in_redone_work) = ("cannot put the job's files back", "is redoing lost work");
    for (first, change, second, name, stop) in [
        (
            "os.rename('in', 'there'); os.link('there/a', 'kept')",
            "mv other/a there/a",
            "os.link('there/a', 'next')",
            "there/a",
            in_the_rollback,
        ),
        (
            "os.mkdir('new')",
            "touch new/a",
            "os.listdir('new'); os.remove('new/a'); os.rmdir('new')",
            "new/a",
            in_redone_work,
        ),
        ("os.listxattr('in/a')", mark, "pass", "in/a", in_redone_work),
    ] {
        let script = format!("at('saved'); {first}; at('two'); {second}; at('lost')");
        let mut job = lose_after_two_changes(&script, [change, "true"]);
        finish(&mut job).exits_with(65).says(stop).says(&format!("work/{name}"));
    }
}

/// B1031.
#[test]
fn a_model_that_polls_does_not_end_well_without_a_delivery_that_has_gone_with_its_directory() {
    let obey = "say(exists('new/a') and not os.remove('new/a'))";
    let script = format!("at('saved'); os.mkdir('new'); {obey}; {obey}; at('two'); {obey}; at('lost')");
    let mut job = lose_after_two_changes(&script, ["touch new/a", "true"]);
    finish(&mut job).exits_with(65).says("has not been delivered again");
}

/// B1651.
#[test]
fn a_delivery_over_an_input_that_the_lost_work_has_linked_is_not_undone() {
    let script = "at('saved'); os.link('in/a', 'kept'); at('two'); at('lost')";
    let mut job = lose_after_two_changes(script, ["mv other/a in/a", "true"]);
    finish(&mut job).exits_with(65).says("work/in/a");
    assert_eq!(job.sandbox.read("work/in/a"), "3\n");
}

/// B1390 and B1391. The lost work has only looked, so each of its notes is still due when the changes have been committed.
#[test]
fn the_jobs_own_changes_are_seen_after_the_commits_that_have_dropped_their_records() {
    let change = "open('run/ready', 'w'); os.remove('run/b'); os.mkdir('run/new'); os.chmod('warm', 0o400)";
    let look = "exists('run/ready'), exists('run/b'), os.system('echo >run/new/a') == 0, os.stat('warm').st_mode & 0o777 == 0o400";
    let script = format!(
        "at('saved'); os.rename('in', 'run')
if exists(os.environ['TEST_CUES'] + '/sooner'): {change}; open(os.environ['TEST_CUES'] + '/done', 'w'); at('changed')
say({look}); at('lost')"
    );
    let mut job = restore(&script);
    ["sooner", "saved"].iter().for_each(|it| job.cue(it));
    job.wait_until("the changes", |job| job.sandbox.path("cues/done").exists());
    drop_records(&mut job);
    job.cue("changed");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True False True True\n");
}

/// B1183.
#[test]
fn a_look_below_a_file_and_a_creation_in_a_missing_directory_fail_again() {
    let before = "import ctypes; c = ctypes.CDLL(None, use_errno=True); error = lambda it: it < 0 and ctypes.get_errno()";
    let calls =
        "error(c.access(b'warm/a', 0)), error(c.rename(b'in/a', b'new/a')), error(c.creat(b'new/b', 0o600))";
    let change = "rm warm; mkdir warm new; touch warm/a";
    assert_eq!(seen_again(before, ("pass", calls), (false, change)), "20 2 2");
    // The same error does not make a file that is there absent.
    let mut job = restore("at('saved'); os.system('cp in/a warm; ls warm/ || true'); at('lost')");
    assert!(!finish(&mut job).exits_with(0).stderr.contains("has come"));
}

/// B1183.
#[test]
fn a_log_of_reads_that_has_been_deleted_stops_the_run_until_the_user_vouches_for_the_inputs() {
    let model = model("at('saved'); say(read('in/a')); at('lost')");
    let mut job = save(&model, model.sandbox());
    run_to_the_loss(&mut job);
    shell(&job.sandbox, "rm .cutline-*/epoch.*/reads.0");
    job.kill_rank(0);
    job.wait().exits_with(65).says("work/.cutline-").says("logged.0");
    shell(&job.sandbox, "rmdir .cutline-*/epoch.*/logged.0");
    job.run_again();
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n");
}

/// B21.
#[test]
fn one_thread_that_is_past_the_lost_work_does_not_end_the_doubt_of_another() {
    let lost = "def ahead(): burst('later', 2000)
if exists(os.environ['TEST_CUES'] + '/done'): thread = threading.Thread(target=ahead); thread.start(); thread.join()
burst(); say(exists('warm'))";
    stops_or_finds_the_same("", lost, "rm warm", ("warm", "True"));
}

/// For redone work that goes far beyond the lost work, and `look`s at a file either before or after that.
const AHEAD: &str = "def is_redone(): return exists(os.environ['TEST_CUES'] + '/done')
def ahead(): burst('later', 1000); at('past')
def look(): burst(); say(exists('warm'))
def start(work): thread = threading.Thread(target=work); thread.start(); return thread";

/// Has it go on to `past`, and commits three times there.
fn commit_past_the_lost_work(job: &mut Job) {
    ["saved", "lost"].iter().for_each(|it| job.cue(it));
    job.prints("at past");
    (0..3).for_each(|_| _ = job.snapshot_now());
}

/// B2031. Without this, a build that stops at every late look would pass the next four.
#[test]
fn a_new_look_of_the_thread_that_is_past_the_lost_work_finds_what_is_there() {
    let Some((mut job, _disk)) = resume_after_a_power_cut(AHEAD, "look()", "ahead(); look()") else { return };
    commit_past_the_lost_work(&mut job);
    shell(&job.sandbox, "rm warm");
    job.cue("past");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True\nFalse\n");
}

/// B2031. The lost work has made the look at once, and the redone work makes it when the main thread is far beyond.
fn a_late_look_stops_or_finds_the_same(lost: &str, redone: &str) {
    let work = format!("if is_redone(): {redone}\nelse: {lost}");
    let Some((mut job, _disk)) = resume_after_a_power_cut(AHEAD, &work, "") else { return };
    commit_past_the_lost_work(&mut job);
    shell(&job.sandbox, "rm warm");
    job.cue("past");
    let outcome = job.wait();
    match outcome.code {
        0 => assert_eq!(job.sandbox.read("work/result"), "True\n"),
        _ => _ = outcome.exits_with(65).says("work/warm"),
    }
}

#[test]
fn the_doubt_outlasts_commits_for_a_thread_that_may_have_taken_that_work_over() {
    let redone =
        "go = threading.Event(); late = start(lambda: go.wait() and look()); ahead(); go.set(); late.join()";
    a_late_look_stops_or_finds_the_same("look()", redone);
}

#[test]
fn so_it_does_for_such_a_child() {
    let redone = "go = os.pipe(); os.fork() or (os.read(go[0], 1), look(), os._exit(0)); ahead(); os.write(go[1], b'.'); os.wait()";
    a_late_look_stops_or_finds_the_same("look()", redone);
}

#[test]
fn and_for_a_thread_that_starts_later_and_repeats_a_use_of_the_main_threads() {
    a_late_look_stops_or_finds_the_same("look()", "ahead(); start(look).join()");
}

#[test]
fn or_one_of_another_threads() {
    a_late_look_stops_or_finds_the_same("start(look).join()", "ahead(); start(look).join()");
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
    // The last read does not meet the end.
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

/// Has a script make a `change` while the lost work waits at `two`, and `undo` it before the loss.
pub(super) fn lose_after_two_changes(script: &str, [change, undo]: [&str; 2]) -> Job {
    let model = model(script);
    let mut job = save(&model, model.sandbox());
    job.cue("saved");
    job.prints("at two");
    shell(&job.sandbox, change);
    job.cue("two");
    job.prints("at lost");
    shell(&job.sandbox, undo);
    job.kill_rank(0);
    job
}

/// B1610, B1612 and B1615.
#[test]
fn a_look_that_tells_the_model_when_to_reload_does_so_at_the_same_step() {
    let looks = "[(it.st_ino, it.st_mtime_ns, it.st_mode) for it in map(os.lstat, ['in/a', 'other', 'first', 'warm'])]";
    let step = format!("say(*[a == b for a, b in zip({looks}, seen)], sorted(os.listdir('second')))");
    let script = format!("seen = {looks}; at('saved'); {step}; at('two'); {step}; read('in/a'); at('lost')");
    let change = "echo 2 >in/c; mv in/c in/a; touch other/c; ln -sfn other first; rm warm; mkdir warm; ln -sfn in second";
    let mut job = lose_after_two_changes(&script, [change, "true"]);
    finish(&mut job).exits_with(0);
    assert_eq!(
        job.sandbox.read("work/result"),
        "True True True True ['a']\nFalse False False False ['a', 'b']\n"
    );
}

/// B1610 and B1735.
#[test]
fn a_version_that_has_come_and_gone_is_one_file_to_all_its_looks_and_opens() {
    let look = "(lambda it: (it.st_ino, it.st_ctime_ns))(os.stat('in/a'))";
    let copies = "say(os.system('cp -a in/a a && cp -a in/b b && cp in/b c'), *map(read, 'abc'))";
    let script = format!("at('saved'); at('two'); seen = {look}; {copies}; say({look} == seen); at('lost')");
    let mut job =
        lose_after_two_changes(&script, ["mv other/a in/a", "echo 44 >in/c; mv in/c in/a; rm in/b"]);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "0 3 2 2\nTrue\n");
}

/// B982 and B991.
#[test]
fn an_open_input_that_no_longer_has_the_bytes_that_were_read_stops_the_run() {
    let open = "fd = os.open('in/a', 0)";
    let (held, opened) = (format!("{open}; at('saved')"), format!("at('saved'); {open}"));
    let map = "view = mmap.mmap(fd, 0, prot=mmap.PROT_READ)";
    let (edit, set_back) = ("printf 2 1<>in/a", "printf 1 1<>in/a");
    let duplicated = format!("{opened}; first, fd = fd, os.dup(fd); os.close(first)");
    for (before, read, changes) in [
        (&held, "os.pread(fd, 4, 0)", ["echo 2 >>in/a", "truncate -s 2 in/a"]),
        (&opened, "os.pread(fd, 1, 0)", [edit, set_back]),
        (&format!("{open}; {map}; at('saved')"), "view[0]", [edit, set_back]),
        (&format!("{opened}; {map}"), "view[0]", [edit, set_back]),
        (&duplicated, "read('in/a'), os.pread(fd, 1, 0)", [edit, "true"]),
        (&duplicated, "subprocess.check_output(['head', '-c1'], stdin=fd)", [edit, "true"]),
    ] {
        let mut job =
            lose_after_two_changes(&format!("{before}; at('two'); say({read}); at('lost')"), changes);
        finish(&mut job).exits_with(65).says("work/in/a").says("mapped");
    }
}

#[test]
fn a_steering_file_that_is_edited_between_its_uses_does_not() {
    let step = "say(read('in/a'), subprocess.getoutput('cat <in/a; read x <in/a; echo $x').split())";
    let script = format!("at('saved'); {step}; at('two'); {step}; at('lost')");
    let mut job = lose_after_two_changes(&script, ["echo 2 >in/a", "echo 3 >in/a"]);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1 ['1', '1']\n2 ['2', '2']\n");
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

/// B833. The second loss comes when the third item is back in place.
#[test]
fn a_delivery_that_was_waiting_at_the_loss_comes_after_those_that_had_been_taken() {
    let take = "say(read('in/a')); os.remove('in/a'); say(exists('in/a'), os.listdir('in'))";
    let done = "open(os.environ['TEST_CUES'] + '/done', 'w').close()";
    let model = model(&format!("at('saved'); {take}; at('two'); {take}; {done}; at('lost'); {take}"));
    let mut job = plan(&model).options("--if-taken redo").start();
    shell(&job.sandbox, INPUTS);
    job.prints("at saved");
    job.snapshot_now();
    for (cue, place, item) in [("saved", "two", 2), ("two", "lost", 3)] {
        job.cue(cue);
        job.prints(&format!("at {place}"));
        shell(&job.sandbox, &format!("echo {item} >next; mv next in/a"));
    }
    for _ in 0..2 {
        shell(&job.sandbox, "rm ../cues/done");
        job.kill_rank(0);
        job.next("restore_finished");
        job.wait_until("the redone work", |job| job.sandbox.path("cues/done").exists());
        assert_eq!(job.sandbox.read("work/in/a"), "3\n");
    }
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), [1, 2, 3].map(|it| format!("{it}\nFalse ['b']\n")).concat());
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

/// Which unsynced bytes outlast a power cut is chance. Here the logs of reads do, and the notes and receipts of writes do not.
fn result_after_losing_the_notes(lost: &str, change: &str) -> Option<String> {
    let model = model(&format!("at('saved')\n{lost}\nat('lost')"));
    let sandbox = model.sandbox();
    let disk = Disk::forgetful(sandbox.path("work"))?;
    let mut job = save(&model, sandbox);
    run_to_the_loss(&mut job);
    job.kill_everything();
    shell(&job.sandbox, change);
    let unsynced = "$(find .cutline* -type f -path '*/notes.*' -o -type f -path '*/receipts.*')";
    shell(&job.sandbox, &format!("truncate -s 0 {unsynced}; sync {unsynced} .cutline*/epoch.*/reads.*"));
    disk.lose_power();
    job.run_again();
    finish(&mut job).exits_with(0);
    Some(job.sandbox.read("work/result"))
}

/// B1363.
#[test]
fn what_the_job_has_read_before_it_has_marked_an_input_is_replayed_after_a_power_cut() {
    let lost = "say(read('in/a')); os.chmod('in/a', 0o600)";
    let result = result_after_losing_the_notes(lost, "echo 9 >in/a; sync in/a");
    result.inspect(|it| assert_eq!(it, "1\n"));
}

/// B1160 and B1161.
#[test]
fn a_file_that_the_job_has_read_and_then_written_is_its_own_after_a_power_cut() {
    let append = "for n in range(3): read('in/a'); print(os.path.getsize('in/a'), file=open('in/a', 'a'))
say(read('in/a').split())";
    let shorten = "say(read('other/a')); open('other/a', 'w').close(); os.rename('other/a', 'other/b'); read('other/b')";
    let result = result_after_losing_the_notes(&format!("{append}\n{shorten}"), "true");
    result.inspect(|it| assert_eq!(it, "['1', '2', '4', '6']\n3\n"));
}

/// B1162.
#[test]
fn a_link_behind_a_link_that_the_job_has_moved_does_not_show_the_future() {
    let before = "print('33', file=open('other/a', 'w')); os.symlink('first/a', 'forcing')";
    let lost = "say(os.path.getsize('forcing')); os.rename('second', 'first'); say(read('forcing'))";
    let mut job = restore(&format!("{before}; at('saved'); {lost}; at('lost')"));
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "2\n33\n");
}

fn commits_at_the_end(mut job: Job) {
    ["saved", "lost"].iter().for_each(|it| job.cue(it));
    job.prints("at end");
    job.snapshot_now();
    job.cue("end");
    job.wait().exits_with(0);
}

/// B1163.
#[test]
fn a_large_file_that_the_job_rewrites_while_it_has_it_open_is_no_second_answer() {
    let model = model(
        "say(1); at('saved'); say(2); at('lost'); old = open('restart'); open('restart', 'w'); at('end')",
    );
    let sandbox = model.sandbox();
    sandbox.write("work/restart", "x".repeat(3 << 20));
    let mut job = save(&model, sandbox);
    run_to_the_loss(&mut job);
    job.kill_rank(0);
    job.next("restore_finished");
    commits_at_the_end(job);
}

/// B999 and B1164. The first is found by the snapshot, and the second by a look.
#[test]
fn nor_is_a_file_that_comes_with_a_directory_which_the_job_has_moved() {
    for staging in [
        "os.system('rm -r in'); exists('in/a'); os.rename('other', 'in')",
        "exists('in/a'); os.rename('in', 'aside'); exists('in/a'); os.rename('other', 'in'); exists('in/a')",
    ] {
        commits_at_the_end(restore(&format!("at('saved'); say(1); at('lost'); {staging}; at('end')")));
    }
}
