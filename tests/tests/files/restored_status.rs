//! What a restore has put back looks to `stat` as it did: its time of change (B1169), its inode number (B139) and its holes (B1552).

use cutline_tests::*;
use std::fs;

const FRAME: &str = "import os, subprocess, time
def at(name):
    print('at', name, flush=True)
    while not os.access(os.environ['TEST_CUES'] + '/' + name, os.F_OK): time.sleep(0.02)
def write(name, text='x', mode='w'):
    with open(name, mode) as file: file.write(text)
# By a new process, which remembers nothing.
def status(form, names): return subprocess.check_output(['stat', '-c', '%n ' + form, *names], text=True).splitlines()
def same(now, then): assert now == then, [it for it in zip(now, then) if it[0] != it[1]]
";

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Disk,
    FileServer,
    /// The restore makes everything from the snapshot.
    WipedDirectory,
}

/// `script` is saved at `one` and at `saved`, and twice loses what it has done until `lost`.
fn survives(script: &str, place: Place) {
    let start = if place == Place::WipedDirectory { "os.chdir(os.environ['TMPDIR'])" } else { "" };
    let workload = Workload::new(1, "python3").arg("-c").arg(&format!("{FRAME}{start}\n{script}"));
    let sandbox = workload.sandbox();
    let work = sandbox.path("work");
    if place == Place::FileServer {
        let served = sandbox.make_folder("served");
        let mut bindfs = std::process::Command::new("bindfs");
        assert!(
            bindfs.arg("-oattr_timeout=0,entry_timeout=0").args([&served, &work]).status().unwrap().success()
        );
    }
    let mut job = workload.protected().interval("off").start_in(sandbox);
    job.prints("at one");
    job.snapshot_now();
    job.cue("one");
    job.prints("at saved");
    job.snapshot_now();
    for _ in 0..2 {
        job.cue("saved");
        let mark = job.sandbox.path("work/lost");
        job.wait_until("the lost work", |_| mark.exists());
        job.kill_everything();
        fs::remove_file(job.sandbox.path("cues/saved")).unwrap();
        if place == Place::WipedDirectory {
            fs::rename(job.sandbox.path("tmp"), tempfile::tempdir_in(job.sandbox.path("")).unwrap().keep())
                .unwrap();
            job.sandbox.make_folder("tmp");
        }
        job.skip_to_now();
        job.run_again();
        job.next("restore_finished");
    }
    ["saved", "lost"].into_iter().for_each(|it| job.cue(it));
    job.wait().exits_with(0);
    if place == Place::FileServer {
        rustix::mount::unmount(&work, rustix::mount::UnmountFlags::DETACH).unwrap();
    }
}

const LOST: &str = "write(os.environ['TEST_CUES'] + '/../work/lost'); at('lost')";

fn keeps_times(place: Place) {
    let script = "os.mkdir('draft'); names = ['deleted', 'written', 'renamed', 'held', 'twin', 'done', 'done/inner', 'link']
for it in 'deleted', 'written', 'first', 'linked', 'draft/inner': write(it)
os.symlink('written', 'link'); held = open('held', 'ab', 0)
at('one')
write('first', 'y', 'a'); os.rename('first', 'renamed'); held.write(b'y'); os.link('linked', 'twin')
write('draft/inner', 'y', 'a'); os.rename('draft', 'done')
then = status('%.9Z', names)
assert os.stat('renamed').st_ctime_ns >= os.stat('renamed').st_mtime_ns
at('saved')
held.close(); same(status('%.9Z', names), then)
os.remove('deleted'); write('written', 'y', 'a'); os.chmod('renamed', 0o600); write('linked', 'y', 'a')
os.remove('done/inner'); os.remove('link')
assert not set(status('%.9Z', ['written', 'renamed', 'twin', 'done'])) & set(then)
";
    survives(&format!("{script}{LOST}"), place);
}

#[test]
fn neither_commits_nor_rollbacks_move_a_time_of_change() {
    keeps_times(Place::Disk);
}

#[test]
fn nor_do_they_on_a_file_server() {
    if as_root() && mounts::go_private() {
        keeps_times(Place::FileServer);
    }
}

#[test]
fn nor_does_a_file_that_is_made_from_the_snapshot_have_a_new_one() {
    keeps_times(Place::WipedDirectory);
}

/// The new files take the numbers that the removed directories have left, if the file system uses those again.
fn keeps_numbers(place: Place) {
    let script = "names = [f'd{it}' for it in range(100)]
for it in names: os.mkdir(it)
at('one'); then = status('%i', names); at('saved')
same(status('%i', names), then); same([f'{it} {os.stat(it).st_ino}' for it in names], then)
assert set(then) <= {f'{it.name} {it.inode()}' for it in os.scandir()}
for it in names: write(f'early.{it}')
numbers = [os.stat(it).st_ino for it in os.listdir()]; assert len(set(numbers)) == len(numbers)
for it in names: os.rmdir(it); write(f'late.{it}')
";
    survives(&format!("{script}{LOST}"), place);
}

#[test]
fn any_number_of_directories_keep_their_inode_numbers_for_every_process() {
    keeps_numbers(Place::Disk);
}

#[test]
fn so_do_those_that_are_made_from_the_snapshot() {
    keeps_numbers(Place::WipedDirectory);
}

#[test]
fn a_huge_sparse_file_is_saved_and_made_again_without_its_holes() {
    let script = "spots = [0, 5 << 30, (1 << 40) - 1]
named, nameless = [os.open(it, os.O_RDWR | os.O_CREAT) for it in ('named', 'nameless')]; os.remove('nameless')
def check(text):
    for file in named, nameless:
        assert [os.pread(file, 2, it) for it in spots] == [text + b'\\0', text + b'\\0', text]
        assert os.pread(file, 1, 9 << 30) == b'\\0' and os.fstat(file).st_blocks < 1000
def put(text, spots):
    for it in spots: os.pwrite(named, text, it); os.pwrite(nameless, text, it)
put(b'1', spots); at('one'); put(b'2', spots); at('saved'); check(b'2'); put(b'3', spots + [9 << 30])
";
    survives(&format!("{script}{LOST}"), Place::WipedDirectory);
}

#[test]
fn the_nodes_log_has_the_stage_at_which_a_rollback_has_stopped() {
    let script = format!("{FRAME}write('out'); at('saved'); write('out', 'y', 'a'); at('lost')");
    let mut job = Workload::new(1, "python3").arg("-c").arg(&script).protected().interval("off").start();
    job.prints("at saved");
    job.snapshot_now();
    job.cue("saved");
    job.prints("at lost");
    job.sandbox.write("work/out", "edited");
    job.kill_rank(0);
    job.wait().exits_with(65);
    let logs = fs::read_dir(job.sandbox.path("state/logs")).unwrap().map(|it| it.unwrap().path());
    let text = String::from_iter(logs.filter_map(|it| fs::read_to_string(it).ok()));
    let lines = Vec::from_iter(text.lines().filter(|it| it.contains("rollback{journal=")));
    let stop = lines.iter().position(|it| it.contains("stopped: ") && it.contains("work/out")).expect(&text);
    assert!(lines[..stop].iter().any(|it| it.contains("stage{name=") && it.contains("begun")), "{text}");
}

/// B2544
#[test]
fn a_deleted_file_that_is_open_keeps_its_time_and_its_number_for_a_child_too() {
    let script = "file = open('scratch', 'wb+', 0); file.write(b'x'); os.remove('scratch')
at('one'); then = os.fstat(file.fileno()); at('saved'); now = os.fstat(file.fileno())
assert (now.st_ino, now.st_ctime_ns) == (then.st_ino, then.st_ctime_ns)
assert int(subprocess.check_output('stat -c %i -'.split(), stdin=file)) == then.st_ino
";
    survives(&format!("{script}{LOST}"), Place::Disk);
}

/// B2542. An ordinary user may give a file the owners that it has, which moves only its time of change.
#[test]
fn a_change_of_owners_is_rolled_back() {
    let script = "names = ['a', 'b', 'link']; write('a'); write('b'); os.symlink('a', 'link')
at('one'); then = status('%.9Z', names); at('saved'); same(status('%.9Z', names), then)
os.chown('a', -1, os.getgid()); os.fchown(os.open('b', os.O_RDONLY), -1, os.getgid()); os.lchown('link', -1, os.getgid())
";
    survives(&format!("{script}{LOST}"), Place::Disk);
}

/// B1169
#[test]
fn what_is_made_again_keeps_its_time_of_birth() {
    let script = "names = ['file', 'directory', 'link']; write('file'); os.mkdir('directory'); os.symlink('file', 'link')
at('one'); then = status('%.9W', names); at('saved'); same(status('%.9W', names), then)
os.remove('file'); os.rmdir('directory'); os.remove('link')
";
    [Place::Disk, Place::WipedDirectory].into_iter().for_each(|it| survives(&format!("{script}{LOST}"), it));
}

/// B2544
#[test]
fn a_deleted_file_keeps_its_times_for_a_process_that_first_looks_after_the_restore() {
    let script = "file = open('scratch', 'wb+', 0); file.write(b'x'); os.remove('scratch')
def times(): return subprocess.check_output(['stat', '-c', '%.9Z %.9W %h', '-'], stdin=file)
then = times(); at('one'); at('saved'); assert times() == then, (times(), then)
";
    survives(&format!("{script}{LOST}"), Place::Disk);
}
