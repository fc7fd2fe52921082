//! Redone work gets the answers that the lost work got, or stops with a cure that works, where little shows what a script has done.

use super::redone_uses::{finish, lose_after_two_changes, model, plan, save, shell};
use cutline_tests::*;
use rustix::thread::CapabilitySet;

const MAP: &str = "view = mmap.mmap(os.open('in/a', 0), 0, prot=mmap.PROT_READ)";
const EDIT_AND_PUT_BACK: [&str; 2] = ["cp -p in/a backup; printf 2 1<>in/a", "cp -p backup in/a"];

/// B982.
#[test]
fn a_mapped_input_that_is_edited_and_put_back_with_its_old_time_stops_the_run_until_the_user_accepts_it() {
    let script = format!("{MAP}; at('saved'); at('two'); say(view[:1].decode()); at('lost')");
    let mut job = lose_after_two_changes(&script, EDIT_AND_PUT_BACK);
    finish(&mut job).exits_with(65).says("work/in/a mapped").says("--resume");
    job.run_instead(&plan(&model(&script)).options("--resume"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n");
}

/// B982.
#[test]
fn so_it_does_if_that_happens_while_the_work_is_redone() {
    let script = format!("{MAP}; at('saved'); at('two'); say(view[0]); at('lost')");
    let mut job = lose_after_two_changes(&script, ["true", "rm ../cues/two"]);
    job.next("restore_finished");
    shell(&job.sandbox, &EDIT_AND_PUT_BACK.join(";"));
    job.cue("two");
    finish(&mut job).exits_with(65).says("work/in/a");
}

/// As when a package manager makes an environment with the same library, and removes it again.
#[test]
fn a_mapped_library_may_be_linked_and_unlinked_before_a_loss_and_while_the_work_is_redone() {
    let map = "view = mmap.mmap(os.open('library', 0), 0, prot=mmap.PROT_READ)";
    let model = model(&format!("{map}; at('saved'); at('two'); say(view[1:4].decode()); at('lost')"));
    let (sandbox, relink) = (model.sandbox(), "ln library ../linked; rm ../linked");
    shell(&sandbox, "cp /bin/true library");
    let mut job = save(&model, sandbox);
    ["saved", "two"].iter().for_each(|it| job.cue(it));
    job.prints("at lost");
    shell(&job.sandbox, &format!("{relink}; rm ../cues/two"));
    job.kill_rank(0);
    job.next("restore_finished");
    shell(&job.sandbox, relink);
    job.cue("two");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "ELF\n");
}

#[test]
fn the_jobs_own_links_and_modes_and_another_jobs_pin_are_no_edits_of_a_mapped_input() {
    let others = "more = [mmap.mmap(os.open(it, 0), 0, prot=mmap.PROT_READ) for it in ('in/b', 'other/a')]";
    let own = "os.chmod('in/a', 0o400); os.link('in/b', 'linked')";
    let script =
        format!("{MAP}; {others}; at('saved'); {own}; at('two'); say(view[:1].decode()); at('lost')");
    let mut job = lose_after_two_changes(&script, ["ln other/a pin", "rm ../cues/saved"]);
    job.next("restore_finished");
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n");
}

/// Starts `script` on a disk that can lose power, and saves it at `saved`.
fn save_on_a_disk(script: &str) -> Option<(Job, Disk)> {
    let model = model(script);
    let sandbox = model.sandbox();
    let disk = Disk::forgetful(sandbox.path("work"))?;
    Some((save(&model, sandbox), disk))
}

/// Lets the job go from one stage to the next, and then has a script make a `change`.
fn step(job: &mut Job, [from, to]: [&str; 2], change: &str) {
    job.cue(from);
    job.prints(&format!("at {to}"));
    shell(&job.sandbox, change);
}

/// B982. Only the note of the first piece is synced.
#[test]
fn a_power_cut_does_not_hide_that_a_later_piece_of_a_large_input_was_edited_and_put_back() {
    let reads = "seen = os.pread(fd, 1, 0), os.pread(fd, 1, 2**19)";
    let model =
        model(&format!("fd = os.open('large', 0); at('saved'); at('two'); {reads}; at('lost'); say(seen)"));
    let sandbox = model.sandbox();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    shell(&sandbox, "truncate -s 1M large");
    let mut job = save(&model, sandbox);
    let edit = |byte| format!("printf '{byte}' | dd of=large bs=512K seek=1 conv=notrunc,fsync");
    step(&mut job, ["saved", "two"], &edit("2"));
    step(&mut job, ["two", "lost"], "true");
    disk.stop();
    job.kill_everything();
    disk.lose_power();
    shell(&job.sandbox, &edit("\\0"));
    job.run_again();
    finish(&mut job).exits_with(65).says("work/large");
}

/// B2203.
#[test]
fn a_delivery_that_the_lost_work_has_changed_and_removed_is_not_skipped_after_a_power_cut() {
    let script = "def take():
    say(exists('in/a') and read('in/a'))
    if exists('in/a'): print('taken', file=open('in/a', 'a')); os.remove('in/a')
at('saved'); take(); at('two'); take(); at('lost')";
    let Some((mut job, disk)) = save_on_a_disk(script) else { return };
    step(&mut job, ["saved", "two"], "echo 2 >next; mv next in/a");
    step(&mut job, ["two", "lost"], "rm ../cues/two; sync -f .");
    job.kill_everything();
    disk.lose_power();
    job.run_again();
    job.wait().exits_with(65).says("work/in/a and deliver the files again");

    job.run_instead(&plan(&model(script)).options("--exclude in/a"));
    job.wait_until("the first item's removal", |job| !job.sandbox.path("work/in/a").exists());
    shell(&job.sandbox, "echo 2 >next; mv next in/a; touch ../cues/two");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n2\n");
}

/// B833. The script takes the first item, which the rollback has put back, for the second. A mapping has the rollback build it anew.
#[test]
fn an_edit_of_an_item_that_has_taken_the_place_of_a_waiting_delivery_is_not_lost() {
    for deed in ["print('taken', file=open('in/a', 'a'))", "mmap.mmap(os.open('in/a', os.O_RDWR), 0)[0] = 7"]
    {
        let script =
            format!("at('saved'); {deed}; os.remove('in/a'); at('two'); at('lost'); say(read('in/a'))");
        let mut job = lose_after_two_changes(&script, ["echo 2 >next; mv next in/a", "rm ../cues/saved"]);
        job.next("restore_finished");
        shell(&job.sandbox, "echo 3 >in/a");
        finish(&mut job).exits_with(65).says("work/in/a");
    }
}

/// B1183 and B1612.
#[test]
fn a_directory_that_a_script_has_emptied_or_given_another_mode_is_met_as_it_was() {
    let fails = "def fails(call, *paths):
    try: return call(*paths) or False
    except OSError: return True";
    let calls =
        "fails(os.rmdir, 'in'), fails(os.rename, 'new', 'other'), os.stat('box').st_mode & 0o777 == 0o700";
    let before = "os.mkdir('new'); os.mkdir('box', 0o700); at('saved')";
    let script = format!("{fails}\n{before}; say({calls}); at('two'); say({calls}); at('lost')");
    let mut job = lose_after_two_changes(&script, ["rm in/* other/*; chmod 755 box", "true"]);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True True True\nFalse False False\n");
}

/// B1610. The file system gives the original's number to the next new file, which must not pass for the same.
#[test]
fn a_replaced_input_keeps_the_number_and_the_time_of_change_that_it_had_at_the_snapshot() {
    let looks = "stamp(os.stat('in/a')), stamp(os.fstat(os.open('in/a', 0))), stamp(os.stat('in/a'))";
    let others =
        "[open(f'in/new{n}', 'w').close() or os.path.samefile('in/a', f'in/new{n}') for n in range(3)]";
    let script = format!(
        "stamp = lambda it: (it.st_dev, it.st_ino, it.st_ctime_ns); seen = stamp(os.stat('in/a')); at('saved')
say(any({others}), *[it == seen for it in ({looks})], os.system('cp in/a in/new0')); at('two'); at('lost')"
    );
    let mut job = lose_after_two_changes(&script, ["echo 22 >next; mv next in/a", "true"]);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "False True True True 0\n");
}

/// Makes modes bind the programs that this thread starts, even as root. Returns a model that begins with `make()`.
fn refused_creation(rest: &str) -> String {
    for it in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::DAC_READ_SEARCH] {
        // Any other user has neither.
        let _ = rustix::thread::remove_capability_from_bounding_set(it);
    }
    let make = "def make():\n    try: os.mkdir('in/new'); say(True)\n    except OSError: say(False)";
    format!("{make}\nos.chmod('in', 0o555); at('saved'); {rest}")
}

/// The redone work comes in another order, as two ranks may.
#[test]
fn the_job_may_itself_allow_a_refused_creation_sooner_when_it_is_redone() {
    let allow = "os.chmod('in', 0o755)";
    let script = format!(
        "exists(os.environ['TEST_CUES'] + '/two') and {allow}; make(); at('two'); {allow}; at('lost')"
    );
    let mut job = lose_after_two_changes(&refused_creation(&script), ["true", "true"]);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True\n");
}

/// B1183.
#[test]
fn a_creation_that_a_script_has_allowed_does_not_succeed_early() {
    let script = refused_creation("make(); at('two'); at('lost'); make()");
    let mut job = lose_after_two_changes(&script, ["chmod 755 in", "true"]);
    job.wait().exits_with(65).says("work/in, and somebody has allowed").says("mode 555");
    shell(&job.sandbox, "chmod 555 in; rm ../cues/two");
    job.run_again();
    job.wait_until("the refusal", |job| job.sandbox.read("work/result") == "False\n");
    shell(&job.sandbox, "chmod 755 in; touch ../cues/two");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "False\nTrue\n");
}

/// B990.
#[test]
fn a_delivery_that_the_job_only_renames_out_of_its_new_directory_is_neither_missed_nor_exchanged() {
    let take = "try: os.rename('new/a', 'taken')\nexcept OSError: say('missed')";
    let script = format!("at('saved'); os.mkdir('new'); at('two')\n{take}\nat('lost')");
    for again in ["true", "echo 2 >new/a"] {
        let mut job = lose_after_two_changes(&script, ["echo 1 >new/a", "rm ../cues/two"]);
        job.next("restore_finished");
        job.wait_until("the directory", |job| job.sandbox.path("work/new").exists());
        shell(&job.sandbox, &format!("{again}; touch ../cues/two"));
        finish(&mut job).exits_with(65).says("work/new/a");
    }
}

/// B990. The redone work has not come to the renames, as if another rank were behind.
#[test]
fn a_directory_that_a_script_has_exchanged_since_the_rollback_is_listed_as_it_was() {
    let own =
        "exists(os.environ['TEST_CUES'] + '/lose') or (os.rename('in', 'away'), os.rename('away', 'in'))";
    let script = format!("at('saved'); {own}; say(*sorted(os.listdir('in'))); at('two'); at('lost')");
    let mut job = lose_after_two_changes(&script, ["true", "rm ../cues/saved"]);
    job.next("restore_finished");
    shell(&job.sandbox, "mv in aside; mv other in; touch ../cues/lose");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "a b\n");
}

/// B1031.
#[test]
fn a_run_that_has_missed_such_a_delivery_stops_each_time_until_it_gets_it() {
    let obey = "say(exists('new/a') and not os.remove('new/a'))";
    let script = format!("at('saved'); os.mkdir('new'); {obey}; {obey}; at('two'); {obey}; at('lost')");
    let mut job = lose_after_two_changes(&script, ["touch new/a", "true"]);
    job.next("restore_finished");
    job.wait_until("the looks", |job| job.sandbox.read("work/result") == "False\n".repeat(3));
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next("snapshot_aborted");
    asking.kill().and_then(|()| asking.wait()).unwrap();
    finish(&mut job).exits_with(65).says("work/new/a");
    job.run_again();
    job.wait().exits_with(65).says("work/new/a");
    shell(&job.sandbox, "rm ../cues/two");
    job.run_again();
    job.wait_until("the first looks", |job| job.sandbox.read("work/result") == "False\nFalse\n");
    shell(&job.sandbox, "touch new/a ../cues/two");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "False\nFalse\nTrue\n");
}

/// The loss comes before the first answer, and the script then answers the lost request and the repeated one.
fn a_second_answer_stops(take: &str, answer: &str, commits: bool) {
    let script = format!(
        "stamp, fd = lambda: os.stat('in/a').st_mtime_ns, os.open('in/a', 0); os.read(fd, 2)
def wait(n, has_come):
    for look in range(9999):
        if has_come(): return
        look == 9 and print('waits', n, flush=True); time.sleep(0.02)
at('saved')
for n in 1, 2:
    print(n, file=open('request', 'w')); n == 1 and at('two'); n == 1 and at('lost'); {take}"
    );
    let mut job = lose_after_two_changes(&script, ["true", "rm ../cues/saved"]);
    job.next("restore_finished");
    commits.then(|| job.snapshot_now());
    ["saved", "lost"].iter().for_each(|it| job.cue(it));
    for n in 1..=2 {
        job.prints(&format!("waits {n}"));
        commits.then(|| job.snapshot_now());
        shell(&job.sandbox, answer);
    }
    job.wait().exits_with(65).says("second answer").says("work/in/a");
}

/// B138.
#[test]
fn a_second_answer_stops_the_run_if_it_replaces_a_file_that_is_always_there() {
    let take = "seen = stamp(); wait(n, lambda: stamp() != seen); read('in/a')";
    a_second_answer_stops(take, "echo 1 >next; mv next in/a", false);
}

#[test]
fn or_if_the_model_waits_for_the_size_of_an_open_file() {
    a_second_answer_stops(
        "wait(n, lambda: os.fstat(fd).st_size > 2 * n); os.read(fd, 2)",
        "echo 1 >>in/a",
        false,
    );
}

#[test]
fn or_if_the_request_is_repeated_only_after_a_commit() {
    let take = "wait(n, lambda: exists('in/answer')); os.remove('in/answer')";
    a_second_answer_stops(take, "echo 1 >next; mv next in/answer", true);
}

/// B990. The next snapshot comes while the last commit is removing its records, and has left only those of the names.
#[test]
fn a_snapshot_that_meets_half_removed_records_does_not_forget_where_the_job_has_put_a_directory() {
    let own =
        "os.rename('in', 'away'); os.rename('away', 'in'); open(os.environ['TEST_CUES'] + '/done', 'w')";
    let script = format!("at('saved'); {own}; at('two'); say(*sorted(os.listdir('in'))); at('lost')");
    let mut job = lose_after_two_changes(&script, ["true", "rm ../cues/two ../cues/done"]);
    job.wait_until("the redone work", |job| job.sandbox.path("cues/done").exists());
    shell(
        &job.sandbox,
        "mkdir ../half; cd .cutline-*/epoch.1.2; cp -a --parents $(ls -d sheets */*.name) ../../../half",
    );
    super::redone_uses::drop_records(&mut job);
    // An earlier commit may remove them again before the snapshot comes.
    for _ in 0..3 {
        shell(&job.sandbox, "cp -a ../half ../next; cd .cutline-*/lost/..; mv -T ../../next epoch.1.2");
        super::redone_uses::drop_records(&mut job);
    }
    shell(
        &job.sandbox,
        "../bin/cutline files --settled --dir ../state; mv in aside; mv other in; touch ../cues/two",
    );
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "a b\n");
}

/// B990. Some of these looks come between the rank's cut and the end of the snapshot.
#[test]
fn a_scripts_removal_does_not_pass_for_the_jobs_in_the_looks_of_a_cut() {
    let model = model(
        "print(1, file=open('old', 'w')); print('at saved', flush=True); misses = 0
while not exists('go'): misses += not exists('old')
say(misses); at('lost')",
    );
    let mut job = save(&model, model.sandbox());
    shell(&job.sandbox, "touch go");
    job.prints("at lost");
    shell(&job.sandbox, "../bin/cutline files --settled --dir ../state; rm old");
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "0\n");
}

/// B1183.
#[test]
fn a_creation_that_a_read_only_disk_has_refused_does_not_succeed_early() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let model = model("at('saved'); say(os.system('mkdir in/new')); at('lost')");
    let mut job = save(&model, model.sandbox());
    let place = job.sandbox.path("work/in");
    let mount = std::process::Command::new("mount").arg("-obind,ro").args([&place, &place]).status();
    assert!(mount.unwrap().success());
    step(&mut job, ["saved", "lost"], "true");
    rustix::mount::unmount(&place, rustix::mount::UnmountFlags::DETACH).unwrap();
    job.kill_rank(0);
    job.next("restore_started");
    finish(&mut job).exits_with(65).says("work/in, and somebody has allowed");
}

/// B1183.
#[test]
fn nor_does_a_refused_creation_after_a_power_cut() {
    let make = "def make():\n    try: os.mkdir('in/new'); say(True)\n    except OSError: say(False)";
    let script = format!("{make}\nos.chmod('in', 0o555); at('saved'); make(); at('two'); make(); at('lost')");
    let Some((mut job, disk)) = save_on_a_disk(&script) else { return };
    step(&mut job, ["saved", "two"], "chmod 755 in");
    step(&mut job, ["two", "lost"], "sync -f .");
    job.kill_everything();
    disk.lose_power();
    job.run_again();
    finish(&mut job).exits_with(65).says("work/in");
}

/// B1610.
#[test]
fn a_replaced_input_that_has_a_second_name_keeps_its_number_under_both() {
    let script = "os.link('in/a', 'twin'); seen = os.stat('in/a').st_ino; at('saved')
say(os.stat('in/a').st_ino == os.fstat(os.open('in/a', 0)).st_ino == os.stat('twin').st_ino == seen); at('two'); at('lost')";
    let ask = "../bin/cutline files --settled --dir ../state";
    let mut job = lose_after_two_changes(script, [&format!("{ask}; echo 22 >next; mv next in/a"), "true"]);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True\n");
}

/// B1613. The log has lost its last entry, and the power cut has taken the count that says that this had been synced.
#[test]
fn a_power_cut_does_not_hide_that_the_last_note_of_a_changed_input_is_damaged() {
    let script = "at('saved'); say(read('in/a')); at('lost')";
    let Some((mut job, disk)) = save_on_a_disk(script) else { return };
    step(&mut job, ["saved", "lost"], "sync -f .");
    job.kill_everything();
    disk.lose_power();
    let forget =
        "log=$(echo .cutline-*/epoch.1.*/reads.0); truncate -s 24 $log; rmdir .cutline-*/epoch.1.*/lasting.0";
    shell(&job.sandbox, &format!("{forget}; echo 9 >next; mv next in/a"));
    job.run_again();
    finish(&mut job).exits_with(65).says("work/in/a");
}

/// B21.
#[test]
fn a_changed_file_of_the_operating_systems_stops_redone_work_until_it_is_excluded() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let script = "at('saved'); at('two'); say(read('/etc/opt/co2')); at('lost')";
    let mount = std::process::Command::new("mount").args(["-t", "tmpfs", "none", "/etc/opt"]).status();
    assert!(mount.unwrap().success());
    let mut job = lose_after_two_changes(script, ["echo 280 >/etc/opt/co2", "echo 1120 >/etc/opt/co2"]);
    finish(&mut job).exits_with(65).says("--exclude /etc/opt/co2");
    job.run_instead(&plan(&model(script)).options("--exclude /etc/opt/co2"));
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1120\n");
}

#[test]
fn one_that_has_been_written_anew_with_the_same_bytes_does_not() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let script = "at('saved'); at('two'); say(read('/etc/opt/co2')); at('lost')";
    let mount = std::process::Command::new("mount").args(["-t", "tmpfs", "none", "/etc/opt"]).status();
    assert!(mount.unwrap().success());
    let changes = ["echo 280 >/etc/opt/co2", "echo 280 >/etc/opt/co2; touch -d tomorrow /etc/opt/co2"];
    let mut job = lose_after_two_changes(script, changes);
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "280\n");
}

/// B833.
#[test]
fn nor_is_an_edit_lost_that_keeps_the_size_of_an_item_between_its_change_and_its_removal() {
    let take = "print(1, file=open('in/a', 'a')); open(os.environ['TEST_CUES'] + '/done', 'w'); at('changed'); os.remove('in/a')";
    let model = model(&format!("at('saved'); {take}; at('lost')"));
    let mut job = save(&model, model.sandbox());
    job.cue("saved");
    step(&mut job, ["changed", "lost"], "echo 2 >next; mv next in/a; rm ../cues/changed ../cues/done");
    job.kill_rank(0);
    job.wait_until("the redone change", |job| job.sandbox.path("cues/done").exists());
    shell(&job.sandbox, "printf 3 1<>in/a; touch -d tomorrow in/a; touch ../cues/changed");
    finish(&mut job).exits_with(65).says("work/in/a");
}

/// B2551.
#[test]
fn a_removed_input_that_the_rollback_has_put_back_is_there_for_all_of_the_redone_work() {
    let model = model(
        "at('saved'); os.chmod('in/a', 0o600); at('two'); say(exists('in/a')); at('lost'); say(exists('in/a'))",
    );
    let sandbox = model.sandbox();
    shell(&sandbox, "mkdir in; echo 1 >in/a");
    let mut job = plan(&model).options("--if-taken redo").start_in(sandbox);
    job.prints("at saved");
    job.snapshot_now();
    step(&mut job, ["saved", "two"], "rm in/a");
    step(&mut job, ["two", "lost"], "true");
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True\nTrue\n");
}

/// Starts a job that may write to the sticky directory `in`, and not remove another user's `in/a`. It has tried to.
fn fail_to_remove_anothers_file() -> Job {
    let model = model("at('saved'); say(os.system('rm -f in/a') > 0, read('in/a')); at('lost')");
    let sandbox = model.sandbox();
    for it in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::FOWNER, CapabilitySet::CHOWN] {
        rustix::thread::remove_capability_from_bounding_set(it).unwrap();
    }
    let mut job = save(&model, sandbox);
    shell(&job.sandbox, "chmod 1777 in");
    for path in ["work/in", "work/in/a"] {
        std::os::unix::fs::chown(job.sandbox.path(path), Some(1), None).unwrap();
    }
    step(&mut job, ["saved", "lost"], "true");
    job
}

#[test]
fn a_failed_removal_of_another_users_file_does_not_fail_the_rollback() {
    let Some(mut job) = as_root().then(fail_to_remove_anothers_file) else { return };
    job.kill_rank(0);
    job.next("restore_finished");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True 1\n");
}

/// Saves `script`, runs it to `lost`, and has a script make a `change` after the rollback.
fn change_after_the_rollback(script: &str, change: &str) -> Job {
    let mut job = lose_after_two_changes(script, ["true", "rm ../cues/saved"]);
    job.next("restore_finished");
    shell(&job.sandbox, change);
    job
}

/// B1610.
#[test]
fn an_input_that_is_replaced_after_the_rollback_keeps_its_number() {
    let script = "seen = os.stat('in/a').st_ino; at('saved'); open('in/new', 'w').close()
say(os.stat('in/a').st_ino == seen, os.path.samefile('in/a', 'in/new'), read('in/a')); at('two'); at('lost')";
    let mut job = change_after_the_rollback(script, "echo 22 >next; mv next in/a");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True False 1\n");
}

/// B990.
#[test]
fn a_file_in_a_directory_that_a_script_has_exchanged_since_the_rollback_is_read_as_it_was() {
    let own =
        "exists(os.environ['TEST_CUES'] + '/lose') or (os.rename('in', 'away'), os.rename('away', 'in'))";
    let script = format!("at('saved'); {own}; say(read('in/a')); at('two'); at('lost')");
    let mut job = change_after_the_rollback(&script, "mv in aside; mv other in; touch ../cues/lose");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "1\n");
}

/// B1612. The script's first change is lost, and its second comes between two looks that had seen none.
#[test]
fn a_directory_that_both_change_shows_a_new_time_at_the_same_looks() {
    let script = "stamp = lambda: os.stat('in').st_mtime_ns; at('saved'); os.mkdir('in/own'); time.sleep(0.02)
first = stamp(); at('two'); second = stamp(); open(os.environ['TEST_CUES'] + '/done', 'w'); time.sleep(0.02); at('three')
say(first != second, second != stamp()); at('lost')";
    let change = ["touch in/c; rm in/c; touch ../cues/three", "rm ../cues/three ../cues/done"];
    let mut job = lose_after_two_changes(script, change);
    job.wait_until("the second look", |job| job.sandbox.path("cues/done").exists());
    shell(&job.sandbox, "touch in/d; touch -d tomorrow in; touch ../cues/three");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "True False\n");
}

/// B833.
#[test]
fn nor_is_one_of_an_item_that_is_too_large_for_a_hash() {
    let take = "print(1, file=open('large', 'a')); open(os.environ['TEST_CUES'] + '/done', 'w'); at('changed'); os.remove('large')";
    let model = model(&format!("at('saved'); {take}; at('lost')"));
    for (edit, code) in [("true", 0), ("printf 3 1<>large; touch -d tomorrow large", 65)] {
        let sandbox = model.sandbox();
        shell(&sandbox, "truncate -s 300K large");
        let mut job = save(&model, sandbox);
        job.cue("saved");
        step(&mut job, ["changed", "lost"], "echo 2 >next; mv next large; rm ../cues/changed ../cues/done");
        job.kill_rank(0);
        job.wait_until("the redone change", |job| job.sandbox.path("cues/done").exists());
        shell(&job.sandbox, &format!("{edit}; touch ../cues/changed"));
        finish(&mut job).exits_with(code);
    }
}

/// B21.
#[test]
fn so_does_a_library_that_a_child_loads_or_a_module_that_python_has_a_cache_of() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let mount = std::process::Command::new("mount").args(["-t", "tmpfs", "none", "/etc/opt"]).status();
    assert!(mount.unwrap().success());
    let install = "cd /etc/opt; cp /usr/lib/*/libz.so.1 .; echo x=1 >co2.py; python3 -m compileall -q co2.py";
    for (usage, name) in [
        ("os.system('LD_PRELOAD=$LD_PRELOAD:/etc/opt/libz.so.1 /bin/true')", "/etc/opt/libz.so.1"),
        ("__import__('sys').path.append('/etc/opt'); import co2", "/etc/opt/co2.py"),
    ] {
        let script = format!("at('saved'); at('two'); {usage}; at('lost')");
        let mut job = lose_after_two_changes(&script, [install, &format!("echo >>{name}")]);
        finish(&mut job).exits_with(65).says(&format!("--exclude {name}"));
    }
}

#[test]
fn redone_work_is_saved_before_it_has_become_the_program_that_the_lost_work_became() {
    let rest = "echo at lost; until [ -e $TEST_CUES/lost ]; do sleep 0.02; done";
    let model = model(&format!("at('saved'); os.execv('./shell', ['sh', '-c', '{rest}'])"));
    let sandbox = model.sandbox();
    shell(&sandbox, "cp /bin/sh shell");
    let mut job = save(&model, sandbox);
    step(&mut job, ["saved", "lost"], "rm ../cues/saved");
    job.kill_rank(0);
    job.next("restore_finished");
    job.snapshot_now();
    finish(&mut job).exits_with(0);
}

/// As on a spare whose `/etc` is written anew.
#[test]
fn a_file_of_the_operating_systems_with_a_new_time_stops_redone_work_only_if_its_bytes_differ() {
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let mount = std::process::Command::new("mount").args(["-t", "tmpfs", "none", "/etc/opt"]).status();
    assert!(mount.unwrap().success());
    let install = "cd /etc/opt; echo 280 >co2; echo x=1 >ch4.py; python3 -m compileall -q ch4.py";
    let script = "at('saved'); at('two'); __import__('sys').path.append('/etc/opt'); import ch4
say(read('/etc/opt/co2')); at('lost')";
    for (value, code) in [(280, 0), (560, 65)] {
        let anew = format!("cd /etc/opt; echo {value} >co2; touch -d tomorrow co2 ch4.py");
        finish(&mut lose_after_two_changes(script, [install, &anew])).exits_with(code);
    }
}

/// B833.
#[test]
fn a_large_item_that_is_removed_while_open_stops_the_run_until_it_is_delivered_again() {
    let take =
        "fd = os.open('large', os.O_RDWR); os.write(fd, b'1'); open(os.environ['TEST_CUES'] + '/done', 'w')";
    let model = model(&format!(
        "at('saved'); {take}; at('changed'); os.remove('large'); at('lost'); say(read('large'))"
    ));
    let sandbox = model.sandbox();
    shell(&sandbox, "truncate -s 300K large");
    let mut job = save(&model, sandbox);
    job.cue("saved");
    step(&mut job, ["changed", "lost"], "echo 2 >next; mv next large; rm ../cues/changed ../cues/done");
    job.kill_rank(0);
    job.wait_until("the redone change", |job| job.sandbox.path("cues/done").exists());
    shell(&job.sandbox, "printf 3 1<>large; touch -d tomorrow large; touch ../cues/changed");
    job.wait().exits_with(65).says("work/large and deliver the files again");

    job.run_instead(&plan(&model).options("--exclude large"));
    job.wait_until("the first item's removal", |job| !job.sandbox.path("work/large").exists());
    shell(&job.sandbox, "echo 3 >next; mv next large");
    finish(&mut job).exits_with(0);
    assert_eq!(job.sandbox.read("work/result"), "3\n");
}

/// B990. The redone work moves the directory before the looks, as if another rank were ahead.
#[test]
fn a_scripts_change_in_a_directory_that_is_moved_in_early_does_not_pass_for_the_jobs() {
    let own = "exists(os.environ['TEST_CUES'] + '/lose') and (os.rename('other', 'away'), os.rename('in', 'other'))";
    let script =
        format!("at('saved'); {own}; say(exists('other/b'), exists('other/c')); at('two'); at('lost')");
    let flag = "touch ../before; until [ in -nt ../before ]; do rm -f in/c; touch in/c; done";
    for change in ["true", flag] {
        let mut job = change_after_the_rollback(&script, &format!("{change}; touch ../cues/lose"));
        finish(&mut job).exits_with(0);
        assert_eq!(job.sandbox.read("work/result"), "True False\n");
    }
}
