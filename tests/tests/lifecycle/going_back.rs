//! Going back gives up the newest commit only for one that can be restored and redone.

use cutline_tests::*;

/// The inputs are too large for the log of reads to keep a copy.
const MODEL: &str = "import os, time
def at(name):
    print('at', name, flush=True)
    while not os.path.exists(os.environ['TEST_CUES'] + '/' + name): time.sleep(0.02)
def read(name):
    with open(name) as file: return len(file.read())
at('older')
total = read('spent') + read('consumed')
os.remove('consumed')
at('newest')
with open('result', 'w') as file: print(total, file=file)
";

fn shell(sandbox: &Sandbox, script: &str) {
    sandbox.run(sandbox.command("sh").args(["-ec", script])).exits_with(0);
}

/// Returns the job at its second snapshot, with the numbers of both.
fn saved_twice(options: &str) -> (Plan, Job, [u64; 2]) {
    let model = Workload::new(1, "python3").arg("-Ic").arg(MODEL);
    let sandbox = model.sandbox();
    shell(&sandbox, "head -c 1000000 /dev/zero >spent; head -c 2000000 /dev/zero >consumed");
    let plan = model
        .protected()
        .spares(1)
        .interval("off")
        .options(&format!("--archive ../archive --archive-keep 3 {options}"));
    let mut job = plan.clone().start_in(sandbox);
    let snapshots = ["older", "newest"].map(|name| {
        job.prints(&format!("at {name}"));
        job.snapshot_now();
        let archived = job.next("snapshot_archived").snapshot().unwrap();
        job.cue("older");
        archived
    });
    (plan, job, snapshots)
}

#[test]
fn from_is_refused_while_an_input_of_the_work_to_be_redone_is_gone() {
    let (plan, mut job, [older, _]) = saved_twice("");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    shell(&job.sandbox, "mv spent ..");
    let plan = plan.options(&format!("--from {older}"));
    job.run_instead(&plan);
    job.wait().exits_with(65).says("cannot go back").says("spent").says("the job resumes as it is");
    shell(&job.sandbox, "mv ../spent .");
    job.run_instead(&plan);
    assert_eq!(job.next("restore_finished").snapshot(), Some(older));
    job.cue("newest");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "3000000\n");
}

/// B1990.
#[test]
fn so_it_is_at_an_input_that_the_user_has_changed_since_and_not_at_those_that_the_job_has() {
    let body = "names = 'edited rewritten replaced removed renamed now/swapped'.split()
text = ''.join(open(name).read() for name in names); at('older')
open('rewritten', 'w').write('22'); open('new', 'w').write('22'); os.rename('new', 'replaced'); os.remove('removed')
os.rename('renamed', 'away'); os.rename('now', 'last'); os.rename('next', 'now'); at('newest')
with open('result', 'w') as file: file.write(text)";
    let model = Workload::new(1, "python3")
        .arg("-Ic")
        .arg(&(MODEL.split("at('older')").next().unwrap().to_owned() + body));
    let sandbox = model.sandbox();
    shell(
        &sandbox,
        "mkdir now next; printf 1 | tee edited rewritten replaced removed renamed now/swapped; echo 22 >next/swapped",
    );
    let plan = model.protected().interval("off").options("--keep 2");
    let mut job = plan.clone().start_in(sandbox);
    job.prints("at older");
    job.snapshot_now();
    job.cue("older");
    job.prints("at newest");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let plan = plan.options("--from 1");
    shell(&job.sandbox, "mv edited ..; echo 3 >edited");
    job.run_instead(&plan);
    job.wait().exits_with(65).says("edited has been changed").says("the job resumes as it is");
    shell(&job.sandbox, "mv ../edited .");
    job.run_instead(&plan);
    assert_eq!(job.next("restore_finished").snapshot(), Some(1));
    job.cue("newest");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "111111");
}

#[test]
fn so_it_is_at_a_changed_link_or_source_and_at_an_open_input_with_no_pin() {
    let body = "file = open('../far/open'); at('older')
os.link('source', 'linked'); text = os.readlink('link') + file.read(); file.close(); at('newest')
with open('result', 'w') as file: file.write(text)";
    let model = Workload::new(1, "python3")
        .arg("-Ic")
        .arg(&(MODEL.split("at('older')").next().unwrap().to_owned() + body));
    let (sandbox, far) = (model.sandbox(), tempfile::tempdir_in("/dev/shm").unwrap());
    std::fs::set_permissions(&far, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    shell(
        &sandbox,
        &format!("ln -s {} ../far; echo 2 >../far/open; echo 3 >source; ln -s 1 link", far.path().display()),
    );
    let plan = model.protected().interval("off").options("--keep 2");
    let mut job = plan.clone().start_in(sandbox);
    job.prints("at older");
    job.snapshot_now();
    job.cue("older");
    job.prints("at newest");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    let plan = plan.options("--from 1");
    for name in ["link", "source", "../far/open"] {
        shell(&job.sandbox, &format!("mv {name} {name}.away; ln -s other {name}"));
        job.run_instead(&plan);
        job.wait()
            .exits_with(65)
            .says("cannot go back")
            .says(&format!("/{}", name.rsplit('/').next().unwrap()));
        assert_eq!(job.cutline("status --json").json()["snapshot"], 2, "{name}");
        shell(&job.sandbox, &format!("mv -T {name}.away {name}"));
    }
    job.run_instead(&plan);
    assert_eq!(job.next("restore_finished").snapshot(), Some(1));
    job.cue("newest");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "12\n");
}

#[test]
fn a_crash_that_repeats_keeps_the_newest_commit_if_the_archive_has_lost_the_older() {
    let (plan, mut job, [older, newest]) = saved_twice("--step-back");
    shell(&job.sandbox, &format!("rm ../archive/block-0/*/{older}-0.piece"));
    for _ in 0..2 {
        job.signal_rank(0, Signal::ABORT);
        job.next("restore_finished");
    }
    job.signal_rank(0, Signal::ABORT);
    job.wait().exits_with(134).says(&format!("cannot step back to snapshot {older}"));
    job.run_instead(&plan.options("--retry"));
    assert_eq!(job.next("restore_finished").snapshot(), Some(newest));
    job.cue("newest");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "3000000\n");
}

/// Has `body` suspended at its second snapshot, and goes back to the first after each of the `changes` has been made and
/// undone. Each comes with the options beside `--from`, and with what its refusal says.
fn refuses_each(options: &str, (inputs, body): (&str, &str), changes: &[[&str; 4]]) -> String {
    let model = Workload::new(1, "python3")
        .arg("-Ic")
        .arg(&(MODEL.split("at('older')").next().unwrap().to_owned() + body));
    let sandbox = model.sandbox();
    shell(&sandbox, inputs);
    let plan = model.protected().interval("off").options(&format!("--keep 2 {options}"));
    let mut job = plan.clone().start_in(sandbox);
    job.prints("at older");
    job.snapshot_now();
    job.cue("older");
    job.prints("at newest");
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    for [change, undoing, options, words] in changes {
        shell(&job.sandbox, change);
        job.run_instead(&plan.clone().options(&format!("--from 1 {options}")));
        job.wait().exits_with(65).says("cannot go back").says(words);
        assert_eq!(job.cutline("status --json").json()["snapshot"], 2, "{change}");
        shell(&job.sandbox, undoing);
    }
    job.run_instead(&plan.options("--from 1"));
    assert_eq!(job.next("restore_finished").snapshot(), Some(1));
    job.cue("newest");
    job.wait().exits_with(0);
    job.sandbox.read("work/result")
}

/// B1104, B1990.
#[test]
fn so_it_is_at_what_has_been_changed_or_taken_on_a_machines_own_disk() {
    let body = "text = open('own/read').read(); file = open('own/open'); at('older')
with open('own/history', 'w') as history: history.write('1')
at('newest'); open('result', 'w').write(text + file.read())";
    let changes = [
        ["printf 33 >own/read", "printf 1 >own/read", "", "read has been changed"],
        ["mv own/history ..", "mv ../history own", "", "history"],
    ];
    let inputs = "mkdir own; printf 1 >own/read; printf 2 >own/open";
    assert_eq!(refuses_each("--local own --archive ../archive", (inputs, body), &changes), "12");
}

/// B1104, B1990. A new directory stands for another machine's.
#[test]
fn so_it_is_at_a_false_copy_of_an_open_input_and_at_an_own_disk_that_cannot_be_rolled_back() {
    let body = "file = open('own/open'); open('own/log', 'w').write('1'); at('older')
open('own/log', 'w').write('2'); open('own/later').read(); import os; os.remove('own/spent')
at('newest'); open('result', 'w').write(open('own/log').read() + file.read())";
    let (leave, come_back) = ("mv own ../own; mkdir own", "rm -r own; mv ../own own");
    let changes = [
        [&format!("{leave}; printf 5 >own/open"), come_back, "--resume", "/open open then"],
        [leave, come_back, "--resume", "/open open then"],
        [
            &format!("{leave}; printf 3 >own/open; printf 5 >own/later"),
            come_back,
            "--resume",
            "/later, and this machine",
        ],
        [
            &format!("{leave}; printf 3 >own/open; printf 4 >own/later"),
            come_back,
            "--resume",
            "/spent, and this machine",
        ],
        [
            "mkdir ../epoch; for it in own/.cutline-*/epoch.1.*; do mv $it ../epoch; done",
            "mv ../epoch/* own/.cutline-*/",
            "",
            "cannot be rolled back",
        ],
    ];
    let inputs = "mkdir own; printf 3 >own/open; printf 4 >own/later; printf 6 >own/spent";
    assert_eq!(refuses_each("--local own --archive ../archive", (inputs, body), &changes), "23");
}

/// B1990. The option `--resume` accepts an edit of an open input, and not its loss.
#[test]
fn so_it_is_at_an_input_that_the_job_has_moved_and_the_user_has_edited() {
    let body = "text = open('renamed').read() + open('now/below').read(); open('link').read(); file = open('open'); at('older')
os.rename('renamed', 'away'); os.rename('now', 'last'); os.remove('link'); os.symlink('away', 'link')
at('newest'); open('result', 'w').write(text + file.read())";
    let changes = [
        ["cp -p away ..; printf 33 >away", "cp -p ../away .", "", "renamed was edited"],
        ["printf 33 >last/below", "printf 2 >last/below", "", "below has been changed"],
        ["printf 33 >target", "printf 4 >target", "", "link has been changed"],
        ["cp -p open ..; printf 44 >open; rm open", "cp -p ../open .", "--resume", "/open open then"],
    ];
    let inputs = "mkdir now; printf 1 >renamed; printf 2 >now/below; printf 3 >open; printf 4 >target; ln -s target link";
    assert_eq!(refuses_each("", (inputs, body), &changes), "123");
}
