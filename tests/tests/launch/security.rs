//! No other user can read, steer or abuse a job through the places where it keeps its state.

use aegis::aegis128x2::Aegis128X2Mac;
use cutline_tests::{
    Cluster, Disk, Event, Job, Plan, Sandbox, Slurm, Sshd, Workload, as_root, patiently, program,
};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Jobs run as `nobody`.
const OTHER_USER: Option<u32> = Some(54_321);
const PRECIOUS: &str = "three years of results\n";

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// What another user would prepare: input for rank 0, and a link in the place of a file that cutline writes.
fn plant_state(sandbox: &Sandbox, directory: &Path) {
    sandbox.write("precious", PRECIOUS);
    fs::create_dir_all(directory).unwrap();
    set_mode(directory, 0o777);
    for (name, contents) in [("lock", ""), ("stdin", "planted\n"), ("stdin.end", "")] {
        fs::write(directory.join(name), contents).unwrap();
        set_mode(&directory.join(name), 0o666);
    }
    for name in ["config.json", "printed"] {
        symlink(sandbox.path("precious"), directory.join(name)).unwrap();
    }
    tree(directory).iter().for_each(|path| lchown(path, OTHER_USER, OTHER_USER).unwrap());
}

/// `top` and everything in it.
fn tree(top: &Path) -> Vec<PathBuf> {
    let entries = top.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| tree(&path)).chain([top.to_owned()]).collect()
}

fn ring() -> Plan {
    Workload::new(2, program("ring")).protected()
}

#[test]
fn another_users_directory_is_refused_as_state_and_as_archive() {
    if as_root() {
        for name in ["state", "archive"] {
            let sandbox = Sandbox::default();
            plant_state(&sandbox, &sandbox.path(name));
            let mut job = ring().options("--archive ../archive").start_in(sandbox);
            job.finish().exits_with(2).says("belongs to another user");
            assert_eq!(job.sandbox.read("precious"), PRECIOUS);
        }
    }
}

#[test]
fn an_open_directory_of_ones_own_is_refused_once_another_user_has_put_something_there() {
    if as_root() {
        let sandbox = Sandbox::default();
        plant_state(&sandbox, &sandbox.path("state"));
        sandbox.make_folder("state");
        let mut job = ring().start_in(sandbox);
        job.finish().exits_with(2).says("other users can write");
        assert_eq!(job.sandbox.read("precious"), PRECIOUS);
    }
}

#[test]
fn a_link_is_followed_if_it_is_the_users_or_roots_and_not_if_another_user_made_it() {
    if as_root() {
        for (owner, code) in [(OTHER_USER, 2), (Some(0), 0), (Some(65_534), 0)] {
            let sandbox = Sandbox::default();
            symlink(sandbox.make_folder("lustre"), sandbox.path("scratch")).unwrap();
            lchown(sandbox.path("scratch"), owner, None).unwrap();
            let mut job = ring().options("--archive ../scratch/archive").start_in(sandbox);
            job.finish().exits_with(code);
            assert_eq!(job.sandbox.path("lustre/archive").exists(), code == 0);
        }
    }
}

#[test]
fn state_is_private_in_a_colleagues_project_directory_under_any_umask() {
    if as_root() {
        let sandbox = Sandbox::default();
        lchown(sandbox.path("work"), OTHER_USER, None).unwrap();
        set_mode(&sandbox.path("work"), 0o2775);
        let cutline = sandbox.cutline().get_program().to_owned();
        for umask in ["000", "077"] {
            let script = format!(
                "umask {umask}; mkdir archive.{umask}; \"$0\" run --dir state.{umask} --archive archive.{umask} \
                 --interval 200ms -n 2 sleep 1"
            );
            sandbox.run(sandbox.command("sh").args(["-c", &script]).arg(&cutline)).exits_with(0);
            let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode();
            let archive = sandbox.path(format!("work/archive.{umask}"));
            assert_eq!(mode(&archive) & 0o022, 0);
            let mut all = [tree(&sandbox.path(format!("work/state.{umask}"))), tree(&archive)].concat();
            all.retain(|path| *path != archive && mode(path) & 0o077 != 0);
            assert_eq!(all, Vec::<PathBuf>::new());
        }
    }
}

#[test]
fn a_colleague_who_swaps_the_state_directory_of_a_running_job_has_nothing_overwritten() {
    if as_root() {
        let mut job = ring().interval("off").start();
        job.ranks_start(2);
        job.snapshot_now();
        job.sandbox.write("precious", PRECIOUS);
        let [state, copy] = ["state", "copy"].map(|name| job.sandbox.path(name));
        // The ledger writes each entry over the file of an earlier one.
        let script = "rm -rf copy && cp -a state copy && ln -sf \"$PWD/precious\" copy/ledger/entries/spare && chmod -R a+rwX copy";
        // A file may be renamed under `cp`, just after the commit.
        let try_to_copy =
            || Command::new("sh").args(["-c", script]).current_dir(job.sandbox.path("")).status();
        patiently("a whole copy", || try_to_copy().unwrap().success().then_some(()));
        tree(&copy).iter().for_each(|path| lchown(path, OTHER_USER, OTHER_USER).unwrap());
        renameat_with(CWD, &state, CWD, &copy, RenameFlags::EXCHANGE).unwrap();

        job.kill_rank(0);
        let is_harmed = |job: &Job| job.sandbox.read("precious") != PRECIOUS;
        job.wait_until("a complaint", |job| is_harmed(job) || job.stderr().contains("the ledger"));
        assert!(!is_harmed(&job));
    }
}

#[test]
fn a_journal_that_a_colleague_has_replaced_is_not_rolled_back() {
    if as_root() {
        let plan = Workload::new(2, program("files/append")).args("1000").protected();
        let mut job = plan.interval("off").options("--archive ../archive").start();
        job.prints("step 3 ");
        job.snapshot_now();
        job.prints("step 30 ");
        job.kill_everything();
        let is_journal =
            |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with(".cutline-");
        for path in tree(&tree(&job.sandbox.path("work")).into_iter().rfind(is_journal).unwrap()) {
            // Some entries are further names of the job's own files.
            if path.is_dir() {
                lchown(&path, OTHER_USER, OTHER_USER).unwrap();
                set_mode(&path, 0o777);
            }
        }
        let written = job.sandbox.read("work/common");
        job.run_again();
        job.finish().exits_with(65).says("belongs to another user");
        assert_eq!(job.sandbox.read("work/common"), written);
    }
}

#[test]
fn under_slurm_a_user_who_takes_the_state_directory_first_can_neither_steer_the_job_nor_stop_it() {
    if as_root() {
        let sandbox = Sandbox::default();
        let slurm = Slurm::start(&sandbox);
        for node in &slurm.nodes {
            plant_state(&sandbox, &sandbox.path(format!("tmp/cutline-1-0-0-{node}")));
        }
        let cutline = sandbox.cutline().get_program().to_owned();
        sandbox
            .write("job.sh", format!("#!/bin/sh\necho genuine | srun {} run -n 1 cat\n", cutline.display()));
        slurm.run("sbatch --wait --nodes=2 --output=../stdout --error=../stderr ../job.sh").exits_with(0);
        assert_eq!([sandbox.read("stdout"), sandbox.read("precious")], ["genuine\n", PRECIOUS]);
        assert!(sandbox.read("stderr").contains("belongs to another user"));
    }
}

/// Whoever knows the key of this MAC can make two chunks with one name, and the job's number is there for all to see.
#[test]
fn chunk_names_cannot_be_computed_from_the_jobs_number() {
    let mut job = Workload::new(1, program("ring")).protected().interval("off").start();
    job.wait_until("a line", |job| !job.stdout().is_empty());
    job.cutline("suspend").exits_with(0);
    let printed = job.wait().exits_with(75).stdout;
    job.cutline("verify").exits_with(0);

    let stored = tree(&job.sandbox.path("state/nodes"));
    let indexes = Vec::from_iter(stored.iter().filter(|path| path.extension() == Some("piece".as_ref())));
    assert!(!indexes.is_empty());
    for index in indexes {
        let number = index.parent().and_then(Path::file_name).unwrap().to_str().unwrap();
        let (key, index) =
            (u128::from_str_radix(number, 16).unwrap().to_le_bytes(), fs::read(index).unwrap());
        // One chunk is the rank's output up to the cut.
        for (end, _) in printed.match_indices('\n') {
            let mut mac = Aegis128X2Mac::<16>::new(&key);
            mac.update(&printed.as_bytes()[..=end]);
            let name = mac.finalize();
            assert!(!index.windows(name.len()).any(|bytes| bytes == name));
        }
    }
}

/// A job of one rank, which has taken a snapshot at its `await=cut`.
fn obedient(orders: &str, sandbox: Sandbox) -> Job {
    let plan = Workload::new(1, program("files/obedient")).args(orders).protected();
    let mut job = plan.interval("off").options("--if-taken redo").fault("rewound:freeze").start_in(sandbox);
    job.prints("awaits cut");
    job.snapshot_now();
    job
}

/// Kills the rank, and lets `act` happen between the rollback and the loading of the image.
fn during_a_restore(job: &mut Job, act: impl FnOnce(&Sandbox)) {
    job.kill_rank(0);
    let node = job.frozen_node();
    act(&job.sandbox);
    job.thaw_node(&node);
}

fn give_away(path: &Path, mode: u32) {
    lchown(path, OTHER_USER, OTHER_USER).unwrap();
    set_mode(path, mode);
}

#[test]
fn a_colleagues_set_id_program_does_not_come_back_as_the_users() {
    if as_root() {
        let sandbox = Sandbox::default();
        sandbox.write("work/restart", "a program");
        give_away(&sandbox.path("work/restart"), 0o6755);
        let mut job = obedient("await=cut remove=restart await=end", sandbox);
        job.cue("cut");
        job.prints("awaits end");
        during_a_restore(&mut job, |sandbox| {
            let now = fs::metadata(sandbox.path("work/restart")).unwrap();
            let is_theirs = Some(now.uid()) == OTHER_USER;
            assert_eq!(now.mode() & 0o7777, if is_theirs { 0o6755 } else { 0o755 });
        });
        job.finish().exits_with(0);
    }
}

#[test]
fn a_restored_rank_writes_neither_through_a_colleagues_link_nor_into_their_file() {
    if as_root() {
        for is_link in [true, false] {
            let mut job = obedient("open=out await=cut write=private", Sandbox::default());
            job.sandbox.write("target", PRECIOUS);
            during_a_restore(&mut job, |sandbox| {
                let [target, out] = ["target", "work/out"].map(|name| sandbox.path(name));
                fs::remove_file(&out).unwrap();
                if is_link {
                    set_mode(&target, 0o400);
                    symlink(&target, &out).and_then(|()| lchown(&out, OTHER_USER, OTHER_USER)).unwrap();
                } else {
                    give_away(&target, 0o666);
                    fs::hard_link(&target, &out).unwrap();
                }
            });
            let outcome = job.finish();
            assert_eq!(job.sandbox.read("target"), PRECIOUS);
            // Another rollback brings the job's own file back.
            outcome.exits_with(0);
            assert_eq!(job.sandbox.read("work/out"), "private");
        }
    }
}

/// A colleague can rename the user's files in a directory that they share, and some kernels let them make hard links.
#[test]
fn a_restored_rank_does_not_write_to_another_of_the_users_files_that_has_been_given_the_name() {
    for (is_linked, first, has_written) in [(false, "a", false), (true, "", false), (true, "a", true)] {
        let orders = format!("open=out write={first} await=cut write=b await=end");
        let mut job = obedient(&orders, Sandbox::default());
        if has_written {
            job.cue("cut");
            job.prints("awaits end");
        }
        job.sandbox.write("work/thesis", PRECIOUS);
        let mut thesis = fs::File::open(job.sandbox.path("work/thesis")).unwrap();
        during_a_restore(&mut job, |sandbox| {
            let [thesis, out] = ["work/thesis", "work/out"].map(|name| sandbox.path(name));
            match is_linked {
                true => fs::remove_file(&out).and_then(|()| fs::hard_link(&thesis, &out)).unwrap(),
                false => fs::rename(&thesis, &out).unwrap(),
            }
        });
        let outcome = job.finish();
        assert_eq!(std::io::read_to_string(&mut thesis).unwrap(), PRECIOUS, "{is_linked} {has_written}");
        outcome.exits_with(0);
        assert_eq!(job.sandbox.read("work/out"), format!("{first}b"));
    }
}

#[test]
fn nor_if_the_name_is_that_of_a_log_that_it_has_not_written_to_yet() {
    for (is_early, has_second_name) in [(true, false), (false, false), (false, true)] {
        let sandbox = Sandbox::default();
        sandbox.write("work/log", "a");
        sandbox.write("work/thesis", PRECIOUS);
        let [log, thesis] = ["work/log", "work/thesis"].map(|name| sandbox.path(name));
        has_second_name.then(|| fs::hard_link(&log, sandbox.path("work/backup")).unwrap());
        let mut held = fs::File::open(&thesis).unwrap();
        let mut job = obedient("log=log await=cut write=b", sandbox);
        let exchange = || fs::rename(&thesis, &log).unwrap();
        is_early.then(exchange);
        during_a_restore(&mut job, |_| _ = (!is_early).then(exchange));
        let outcome = job.finish();
        assert_eq!(std::io::read_to_string(&mut held).unwrap(), PRECIOUS, "{is_early} {has_second_name}");
        outcome.exits_with(0);
        assert_eq!(job.sandbox.read("work/log"), "ab");
    }
}

#[test]
fn what_others_append_to_a_log_that_the_job_has_not_written_to_yet_stays() {
    let sandbox = Sandbox::default();
    sandbox.write("work/log", "a");
    let mut theirs = fs::File::options().append(true).open(sandbox.path("work/log")).unwrap();
    let mut job = obedient("log=log await=cut write=d", sandbox);
    theirs.write_all(b"b").unwrap();
    during_a_restore(&mut job, |_| theirs.write_all(b"c").unwrap());
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "abcd");
}

#[test]
fn a_log_that_the_job_has_not_written_to_yet_may_be_emptied_from_outside() {
    let sandbox = Sandbox::default();
    sandbox.write("work/log", "long ago");
    let orders = Workload::new(1, program("files/obedient")).args("log=log await=cut write=c");
    let mut job = orders.protected().interval("off").start_in(sandbox);
    job.prints("awaits cut");
    // The second snapshot is of a restored rank.
    for text in ["anew", "b"] {
        job.snapshot_now();
        fs::write(job.sandbox.path("work/log"), text).unwrap();
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "bc");
}

#[test]
fn a_file_that_is_emptied_from_outside_before_the_jobs_first_write_gets_no_zeros_from_a_rollback() {
    let sandbox = Sandbox::default();
    sandbox.write("work/log", "long ago");
    let orders = Workload::new(1, program("files/obedient")).args("over=log await=cut write=new await=end");
    let mut job = orders.protected().interval("off").start_in(sandbox);
    job.prints("awaits cut");
    job.snapshot_now();
    fs::write(job.sandbox.path("work/log"), "").unwrap();
    job.cue("cut");
    for _ in 0..2 {
        job.wait_until("the write", |job| job.sandbox.read("work/log").starts_with("new"));
        job.kill_rank(0);
        job.next("restore_finished");
    }
    job.finish().exits_with(0);
    assert_eq!(job.sandbox.read("work/log"), "new");
}

#[test]
fn nor_does_it_after_a_power_cut_which_stops_the_job() {
    let sandbox = Sandbox::default();
    let Some(disk) = Disk::forgetful(sandbox.path("work")) else { return };
    sandbox.write("work/log", "long ago");
    let orders = Workload::new(1, program("files/obedient")).args("over=log await=cut write=new await=end");
    let mut job = orders.protected().interval("off").options("--archive ../archive").start_in(sandbox);
    job.prints("awaits cut");
    job.snapshot_now();
    fs::write(job.sandbox.path("work/log"), "").unwrap();
    job.cue("cut");
    job.prints("awaits end");
    job.kill_everything();
    rustix::fs::syncfs(fs::File::open(job.sandbox.path("work")).unwrap()).unwrap();
    disk.lose_power();
    job.run_again();
    job.finish().exits_with(65).says("log was edited in place");
    drop(disk);
}

/// Each of the `ranks` has its orders. The file is emptied when a snapshot and the cue `first` have brought one to await `a`.
/// Each of the `steps` is a
/// cue and what the file has afterwards.
fn lose_a_rank_after_the_log_is_emptied(ranks: &[&str], steps: &[(&str, &str)]) -> Job {
    let sandbox = Sandbox::default();
    sandbox.write("work/log", "long ago");
    let first = Workload::new(1, program("files/obedient")).args(ranks[0]);
    let orders = ranks[1..].iter().fold(first, |all, it| all.and(1, program("files/obedient")).args(it));
    let mut job = orders.protected().interval("off").start_in(sandbox);
    job.wait_until("all ranks", |job| job.stdout().matches("awaits").count() == ranks.len());
    job.snapshot_now();
    job.cue("first");
    job.prints("awaits a");
    fs::write(job.sandbox.path("work/log"), "").unwrap();
    let tick = "touch ../before; until touch ../after; [ ../after -nt ../before ]; do :; done";
    job.sandbox.run(job.sandbox.command("sh").args(["-c", tick])).exits_with(0);
    for (cue, text) in steps {
        job.cue(cue);
        job.wait_until("the write", |job| job.sandbox.read("work/log") == *text);
    }
    steps.iter().for_each(|(cue, _)| fs::remove_file(job.sandbox.path("cues").join(cue)).unwrap());
    job.kill_rank(0);
    job
}

/// B860.
#[test]
fn nor_does_it_keep_the_lost_works_bytes_if_that_had_several_writers_or_had_appended() {
    for (ranks, [first, second]) in [
        (&["add=a", "over=log await=b add=b await=end"][..], ["a", "ab"]),
        (&["add=a", "await=b over=log add=b await=end"], ["a", "ab"]),
        (&["add=a-longer-one", "over=log await=b add=b await=end"], ["a-longer-one", "a-longer-oneb"]),
        (&["write=a await=b over=log write=A"], ["a", "A"]),
    ] {
        let opening = if ranks.len() == 1 { "log" } else { "over" };
        let orders = format!("{opening}=log await=first await=a {} await=end", ranks[0]);
        let steps = [("a", first), ("b", second)];
        let mut job = lose_a_rank_after_the_log_is_emptied(&[&[&*orders], &ranks[1..]].concat(), &steps);
        job.next("restore_finished");
        assert_eq!(job.sandbox.read("work/log"), "", "{ranks:?}");
        for (cue, text) in steps {
            job.cue(cue);
            job.wait_until("the write", |job| job.sandbox.read("work/log") == text);
        }
        job.finish().exits_with(0);
    }
}

/// B860.
#[test]
fn one_that_is_emptied_between_a_change_of_mode_and_the_first_write_stops_the_job() {
    let orders = "over=log await=first mode=600 await=a write=a await=end";
    let mut job = lose_a_rank_after_the_log_is_emptied(&[orders], &[("a", "a")]);
    job.cue("a");
    job.finish().exits_with(65).says("log was edited in place");
}

/// B901.
#[test]
fn so_does_one_that_the_job_had_written_before_the_snapshot() {
    let orders = "over=log add=! await=first await=a add=a await=end";
    let mut job = lose_a_rank_after_the_log_is_emptied(&[orders], &[("a", "a")]);
    job.cue("a");
    job.finish().exits_with(65).says("log was edited in place");
}

#[test]
fn one_that_another_rank_has_emptied_gets_its_old_bytes_back() {
    let sandbox = Sandbox::default();
    sandbox.write("work/log", "long ago");
    let orders =
        Workload::new(1, program("files/obedient")).args("over=log await=emptied write=new await=end");
    let orders = orders.and(1, program("files/obedient")).args("await=cut empty=log await=end");
    let mut job = orders.protected().interval("off").start_in(sandbox);
    job.wait_until("both ranks", |job| job.stdout().matches("awaits").count() == 2);
    job.snapshot_now();
    for (cue, text) in [("cut", ""), ("emptied", "new")] {
        job.cue(cue);
        job.wait_until("the change", |job| job.sandbox.read("work/log") == text);
    }
    ["cues/cut", "cues/emptied"].iter().for_each(|cue| fs::remove_file(job.sandbox.path(cue)).unwrap());
    job.kill_rank(0);
    job.next("restore_finished");
    assert_eq!(job.sandbox.read("work/log"), "long ago");
    job.finish().exits_with(0);
}

#[test]
fn links_to_where_tmpdir_leads_follow_its_files_and_read_as_they_were_made() {
    let script = r#"echo ours >$TMPDIR/data; real=$(realpath $TMPDIR/data)
        ln -s $real absolute; ln -sr $real relative; ln -s ${real%/*} directory; ln -s $TMPDIR/data plain
        [ "$(readlink absolute directory plain)" = "$(printf '%s\n' $real ${real%/*} $TMPDIR/data)" ] || exit 3
        [ $(readlink relative) = $(realpath --relative-to . $real) ] || exit 4
        : >made; until [ -e ../cues/go ]; do :; done
        cat absolute relative directory/data plain >result"#;
    let cluster = Cluster::new(&Workload::new(1, "sh").arg("-c").arg(script), 1, 1);
    let mut cluster =
        cluster.after_shell("export TMPDIR=$(mktemp -d)").options("--interval off --exclude ../cues");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the links", |cluster| cluster.sandbox.path("work/made").exists());
    let former = fs::canonicalize(cluster.sandbox.path("work/absolute")).unwrap();
    cluster.cutline(0, "suspend");
    cluster.all_exit_with(75);
    fs::create_dir_all(former.parent().unwrap()).and_then(|()| fs::write(&former, "planted\n")).unwrap();
    cluster.sandbox.write("cues/go", "");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/result"), "ours\n".repeat(4));
}

#[test]
fn a_link_that_leads_there_by_a_roundabout_way_is_refused() {
    let script = "ln -s /.$(realpath $TMPDIR)/data link";
    let mut cluster = Cluster::new(&Workload::new(1, "sh").arg("-c").arg(script), 1, 1);
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(2);
    assert!(cluster.stderr(0).contains("begin its target with $TMPDIR"));
}

#[test]
fn an_excluded_static_program_starts_only_once_the_former_tmpdir_leads_to_the_jobs_files() {
    let script = "echo ours >$TMPDIR/data; realpath $TMPDIR/data >path; : >made
        until [ -e ../cues/go ]; do :; done; ../cues/show $(cat path) >result";
    let cluster = Cluster::new(&Workload::new(1, "sh").arg("-c").arg(script), 1, 1);
    let mut cluster = cluster
        .after_shell("export TMPDIR=$(mktemp -d)")
        .options("--interval off --shared . --exclude ../cues");
    let show = "#include <fcntl.h>\n#include <unistd.h>
        int main(int n, char **v) { char b[9]; return write(1, b, read(open(v[1], 0), b, 9)) < 0; }";
    cluster.sandbox.write("cues/show.c", show);
    cluster
        .sandbox
        .run(cluster.sandbox.command("cc").args(["-static", "../cues/show.c", "-o", "../cues/show"]))
        .exits_with(0);
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the path", |cluster| cluster.sandbox.path("work/made").exists());
    cluster.cutline(0, "suspend");
    cluster.all_exit_with(75);
    let former = std::path::PathBuf::from(cluster.sandbox.read("work/path").trim());
    let top = former.ancestors().nth(2).unwrap();
    fs::create_dir_all(former.parent().unwrap()).and_then(|()| fs::write(&former, "planted\n")).unwrap();
    cluster.sandbox.write("cues/go", "");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
    fs::remove_dir_all(top).unwrap();
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!((&*cluster.sandbox.read("work/result"), top.is_symlink()), ("ours\n", false));
}

#[test]
fn a_link_that_an_excluded_static_program_has_made_never_leads_to_a_planted_file() {
    let script =
        "echo ours >$TMPDIR/data; realpath $TMPDIR/data >path; ../cues/link $(cat path) ../cues/data; : >made
        until [ -e ../cues/go ]; do :; done; cat ../cues/data >result";
    let cluster = Cluster::new(&Workload::new(1, "sh").arg("-c").arg(script), 1, 1);
    let mut cluster = cluster
        .after_shell("export TMPDIR=$(mktemp -d)")
        .options("--interval off --shared . --exclude ../cues");
    cluster.sandbox.write(
        "cues/link.c",
        "#include <unistd.h>\nint main(int n, char **v) { return symlink(v[1], v[2]); }",
    );
    let compile = ["-static", "../cues/link.c", "-o", "../cues/link"];
    cluster.sandbox.run(cluster.sandbox.command("cc").args(compile)).exits_with(0);
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the link", |cluster| cluster.sandbox.path("work/made").exists());
    cluster.cutline(0, "suspend");
    cluster.all_exit_with(75);
    let former = std::path::PathBuf::from(cluster.sandbox.read("work/path").trim());
    fs::create_dir_all(former.parent().unwrap()).and_then(|()| fs::write(&former, "planted\n")).unwrap();
    cluster.sandbox.write("cues/go", "");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(65);
    fs::remove_dir_all(former.ancestors().nth(2).unwrap()).unwrap();
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(cluster.sandbox.read("work/result"), "ours\n");
}

#[test]
fn a_restored_rank_does_not_go_on_in_a_colleagues_directory() {
    if as_root() {
        let sandbox = Sandbox::default();
        sandbox.write("work/input", "genuine");
        let mut job = obedient("await=cut show=input", sandbox);
        during_a_restore(&mut job, |sandbox| {
            sandbox.write("theirs/input", "planted");
            give_away(&sandbox.path("theirs"), 0o777);
            // Without its journal, the job would stop before any rank is restored.
            sandbox.run(sandbox.command("sh").args(["-c", "mv .cutline-* ../theirs"])).exits_with(0);
            renameat_with(CWD, sandbox.path("work"), CWD, sandbox.path("theirs"), RenameFlags::EXCHANGE)
                .unwrap();
        });
        job.finish().exits_with(65).says("belongs to another user");
    }
}

#[test]
fn no_command_believes_another_users_directory() {
    if as_root() {
        let mut job = ring().start();
        job.finish().exits_with(0);
        job.cutline("status --exit-code").exits_with(0);
        for path in tree(&job.sandbox.path("state")) {
            give_away(&path, 0o755);
        }
        for command in ["status --exit-code", "snapshots", "metrics", "verify", "suspend", "node start"] {
            job.cutline(command).exits_with(2).says("belongs to another user");
        }
    }
}

#[test]
fn the_doctor_builds_its_program_where_no_colleague_can_exchange_it() {
    for project_mode in [0o755, 0o775] {
        let sandbox = Sandbox::default();
        sandbox
            .write("tools/mpicc", "#!/bin/sh\n[ -e trial.c ] && stat -c %a . .. > \"$HOME/modes\"\nexit 1\n");
        set_mode(&sandbox.path("tools/mpicc"), 0o755);
        for (name, mode) in [("", 0o755), ("tmp", 0o755), ("work", project_mode)] {
            set_mode(&sandbox.path(name), mode);
        }
        let script = "umask 002; PATH=$PWD/../tools:$PATH exec \"$0\" doctor";
        sandbox.run(sandbox.command("sh").args(["-c", script]).arg(sandbox.cutline().get_program()));
        assert_eq!(sandbox.read("tmp/modes"), "700\n755\n");
    }
}

#[test]
fn the_benchmark_builds_its_programs_where_no_colleague_can_exchange_them() {
    let sandbox = Sandbox::default();
    sandbox
        .write("tools/mpicc", "#!/bin/sh\n[ -e files.c ] && stat -c %a .. ../.. > \"$HOME/modes\"\nexit 1\n");
    set_mode(&sandbox.path("tools/mpicc"), 0o755);
    for (name, mode) in [("", 0o755), ("tmp", 0o755), ("work", 0o775)] {
        set_mode(&sandbox.path(name), mode);
    }
    let script = "umask 002; PATH=$PWD/../tools:$PATH exec \"$0\" bench files --dir .";
    sandbox.run(sandbox.command("sh").args(["-c", script]).arg(sandbox.cutline().get_program()));
    assert_eq!(sandbox.read("tmp/modes"), "700\n755\n");
}

#[test]
fn a_notice_saves_the_job_whatever_names_another_user_has_bound() {
    let mut job = ring().interval("off").start();
    job.ranks_start(2);
    let squat = |node: &Event| {
        let name = [&b"cutline notice "[..], &(node.number("pid") as u32).to_le_bytes()].concat();
        let address = SocketAddr::from_abstract_name(name).unwrap();
        let socket = UnixDatagram::bind_addr(&address).unwrap();
        socket.connect_addr(&address).map(|()| socket).unwrap()
    };
    let _taken = Vec::from_iter(job.all("node_up").iter().map(squat));
    let plain_signal = |pid| _ = rustix::process::kill_process(pid, Signal::TERM);
    job.sandbox.processes().into_iter().rev().for_each(plain_signal);
    assert!(!job.wait().exits_with(75).stderr.contains("died of signal"));
    assert_eq!(job.all("snapshot_committed").len(), 1);
}

#[test]
fn callers_at_the_metrics_port_get_no_thread_and_little_memory() {
    let sandbox = Sandbox::default();
    let mut serving = sandbox.cutline();
    serving
        .args(["metrics", "--listen", "127.0.0.1:0"])
        .stderr(fs::File::create(sandbox.path("said")).unwrap());
    let mut server = sandbox.spawn(&mut serving);
    let address = patiently("the server", || {
        Some(sandbox.read("said").strip_suffix("/metrics\n")?.rsplit('/').next()?.to_owned())
    });
    let call = || TcpStream::connect(&address).unwrap();
    let _idle = Vec::from_iter((0..200).map(|_| call()));
    let (mut honest, mut answer) = (call(), String::new());
    honest
        .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
        .and_then(|()| honest.read_to_string(&mut answer))
        .unwrap();
    assert!(answer.contains(" 503 ") && answer.contains("no job has started"), "{answer}");
    let count = |what: &str| fs::read_dir(format!("/proc/{}/{what}", server.id())).unwrap().count();
    assert!(count("task") < 10 && count("fd") < 100);
    assert!(call().write_all(&vec![b'x'; 64 << 20]).is_err());
    server.kill().and_then(|()| server.wait()).unwrap();
}

#[test]
fn a_host_whose_folder_is_taken_uses_another() {
    if as_root() {
        let sandbox = Sandbox::default();
        Sshd::start(&sandbox, 2);
        let tmp = sandbox.path("tmp");
        sandbox.write("ssh.sh", format!("shift 7\nTMPDIR={} exec setsid -w sh -c \"$*\"\n", tmp.display()));
        let run = || {
            let mut command = sandbox.cutline();
            command.args(["run", "--hostfile", "../sshd/hosts", "--ssh", "sh ../ssh.sh", "-n", "1", "ls"]);
            sandbox.run(command.arg(&tmp)).exits_with(0).stdout
        };
        let taken = Vec::from_iter(run().lines().map(|name| tmp.join(name)));
        // The logs that were kept.
        fs::read_dir(&tmp).unwrap().for_each(|it| fs::remove_dir_all(it.unwrap().path()).unwrap());
        for folder in &taken {
            fs::create_dir(folder).unwrap();
            rustix::fs::mkfifoat(CWD, folder.join("lock"), 0o666.into()).unwrap();
            give_away(folder, 0o777);
        }
        run();
        assert!(taken.iter().all(|folder| tree(folder).len() == 2));
        let mut others =
            fs::read_dir(&tmp).unwrap().map(|it| it.unwrap().path()).filter(|it| !taken.contains(it));
        assert!(others.next().unwrap().join("logs/rank-0.out").exists());
        assert_eq!(others.next(), None);
    }
}

#[test]
fn events_and_a_report_follow_ones_own_link_and_no_other_users() {
    if as_root() {
        let sandbox = Sandbox::default();
        sandbox.write("precious", PRECIOUS);
        for (name, target) in [("theirs", "../precious"), ("dangling", "../new"), ("up", "..")] {
            symlink(target, sandbox.path("work").join(name)).unwrap();
            lchown(sandbox.path("work").join(name), OTHER_USER, OTHER_USER).unwrap();
        }
        symlink("theirs", sandbox.path("work/indirect")).unwrap();
        symlink("../wanted", sandbox.path("work/own")).unwrap();
        let run = |line: String| sandbox.run(sandbox.cutline().args(line.split(' ')));
        for (line, text) in
            [("run --events FILE -n 1 true", "job_finished"), ("report --output FILE", "<html")]
        {
            for name in ["theirs", "dangling", "up/precious", "indirect"] {
                run(line.replace("FILE", name)).exits_with(2).says("belongs to another user");
            }
            run(line.replace("FILE", "own")).exits_with(0);
            assert!(sandbox.read("wanted").contains(text));
            let piped = format!("$0 {} | cat", line.replace("FILE", "/dev/stdout"));
            let mut shell = sandbox.command("sh");
            shell.args(["-c", &piped]).arg(sandbox.cutline().get_program());
            assert!(sandbox.run(&mut shell).stdout.contains(text));
        }
        assert_eq!(sandbox.read("precious"), PRECIOUS);
        assert!(!sandbox.path("new").exists());
    }
}

#[test]
fn the_ranks_own_output_files_follow_no_other_users_link() {
    for (link, target) in [("1/rank.0/stdout", "home/stdout"), ("1/rank.0", "home")] {
        if as_root() {
            let sandbox = Sandbox::default();
            let link = sandbox.path("work/ranks").join(link);
            sandbox.make_folder("home");
            sandbox.write("home/stdout", PRECIOUS);
            sandbox.run(sandbox.command("mkdir").arg("-p").args(link.parent())).exits_with(0);
            symlink(sandbox.path(target), &link).unwrap();
            lchown(&link, OTHER_USER, OTHER_USER).unwrap();
            let run =
                || sandbox.run(sandbox.cutline().args("run --output-filename ranks -n 1 echo 1".split(' ')));
            run().exits_with(65).says("belongs to another user");
            assert_eq!(sandbox.read("home/stdout"), PRECIOUS);
            lchown(&link, Some(0), Some(0)).unwrap();
            run().exits_with(0);
            assert_eq!(sandbox.read("home/stdout"), "1\n");
        }
    }
}

#[test]
fn a_moved_job_is_refused_if_another_user_has_its_old_name_or_the_directory_above() {
    if as_root() {
        let workload = Workload::new(1, "sh")
            .arg("-c")
            .arg("echo begun; until [ -e $TEST_CUES/hurry ]; do sleep .02; done");
        let (sandbox, plan) = (workload.sandbox(), workload.protected().options("--dir .cutline"));
        let (above, old) = (sandbox.path("scratch/mine"), sandbox.make_folder("scratch/mine/run"));
        set_mode(&sandbox.path("scratch"), 0o1777);
        let mut job = plan.clone().launched_by("env -C ../scratch/mine/run").start_in(sandbox);
        job.prints("begun");
        job.signal_command(Signal::USR1);
        job.wait().exits_with(75);
        fs::rename(&old, job.sandbox.path("work")).unwrap();
        let mut is_refused = |words| {
            job.run_instead(&plan);
            job.wait().exits_with(2).says(words);
        };
        symlink("../../work", &old).and_then(|()| lchown(&old, OTHER_USER, OTHER_USER)).unwrap();
        is_refused("run belongs to another user");
        fs::remove_file(&old).and_then(|()| lchown(&above, OTHER_USER, OTHER_USER)).unwrap();
        set_mode(&above, 0o777);
        is_refused("mine belongs to another user");
        fs::remove_dir(&above).unwrap();
        job.run_again();
        job.finish().exits_with(0);
    }
}

#[test]
fn a_trial_keeps_nothing_that_is_run_where_others_can_exchange_it() {
    let sandbox = Sandbox::default();
    set_mode(&sandbox.make_folder("disk"), 0o777);
    // The trial's folders are closed, so only the trial itself can list them.
    let model = "find ../disk -mindepth 2 -maxdepth 3 >>../found; while sleep 0.05; do echo step; done";
    let mut plan = sandbox.cutline();
    set_mode(&sandbox.path(""), 0o755);
    plan.args(["plan", "--trial", "2s", "--dir", "../disk", "-n", "2", "sh", "-c", model]);
    sandbox.run(plan.current_dir(sandbox.path("work"))).exits_with(0);
    let found = sandbox.read("found");
    let is_state = |path: &str| {
        path.ends_with("/state") || path.rsplit('/').next().is_some_and(|it| it.starts_with("job-"))
    };
    assert!(!found.is_empty() && found.lines().all(is_state), "{found}");
}
