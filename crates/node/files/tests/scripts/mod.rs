//! A script reads, edits or removes a file that the job is making again.

use crate::stage::{self, Node, Rank, Stage};
use cutline_files::RollbackError;
use cutline_protocol::{Block, Epoch};
use std::fs;
use std::time::{Duration, SystemTime};

pub(crate) struct Scene {
    pub(crate) stage: Stage,
    pub(crate) node: Node,
    pub(crate) ranks: Vec<Rank>,
    piece: Vec<u8>,
}

impl Scene {
    /// The job has obeyed `saved` before snapshot 1, and `lost` after it.
    fn after_a_loss(saved: &[&str], lost: &[&str]) -> Self {
        Self::on(Stage::with_inputs(0).redoing(), saved, lost)
    }

    pub(crate) fn on(stage: Stage, saved: &[&str], lost: &[&str]) -> Self {
        let node = stage.sharing_node();
        let mut scene = Self { ranks: node.start(1, Epoch(0)), stage, node, piece: Vec::new() };
        scene.obey(saved);
        scene.commit(Epoch(1));
        scene.obey(lost);
        scene.restore(Epoch(1));
        scene
    }

    pub(crate) fn obey(&mut self, orders: &[&str]) {
        orders.iter().for_each(|order| drop(self.ranks[0].ask(order)));
    }

    pub(crate) fn commit(&mut self, epoch: Epoch) {
        stage::cut(&mut self.ranks, epoch);
        self.piece = self.node.save(epoch);
        self.stage.trim(&self.node, epoch);
    }

    pub(crate) fn restore(&mut self, epoch: Epoch) {
        self.ranks.clear();
        self.node.restore(epoch, &self.piece).unwrap();
        self.ranks = self.node.start(1, epoch);
    }

    pub(crate) fn read(&self, name: &str) -> String {
        fs::read_to_string(self.stage.path(name)).unwrap()
    }

    /// In another tick of the clock that stamps files than the job's last call.
    fn script<T>(&self, work: impl FnOnce(&Self) -> T) -> T {
        std::thread::sleep(Duration::from_millis(20));
        work(self)
    }

    /// The files of which the job's end warns that they were taken or edited, each as its kept copy has it.
    fn end(&self) -> Vec<String> {
        self.node.file_manager.finish(Block(0)).unwrap();
        let notices = self.node.file_manager.take_notices();
        notices
            .iter()
            .filter_map(|it| fs::read_to_string(it.split_once("compare it with ")?.1).ok())
            .collect()
    }
}

/// A file system that only this thread and its children see.
pub(crate) struct Mounted(pub(crate) tempfile::TempDir);

impl Mounted {
    /// `script` mounts it at `$0`. None without the right to.
    pub(crate) fn by(script: &str) -> Option<Self> {
        // SAFETY: it touches no memory, and gives only this thread and its children mounts of their own.
        let is_private = unsafe { libc::unshare(libc::CLONE_NEWNS) } == 0;
        let this = is_private.then(|| Self(tempfile::tempdir_in("/dev/shm").unwrap()))?;
        this.run(&format!("mount --make-rprivate / && {script}")).then_some(this)
    }

    pub(crate) fn run(&self, script: &str) -> bool {
        std::process::Command::new("sh").args(["-c", script]).arg(self.0.path()).status().unwrap().success()
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        self.run("umount -l $0");
        // The next mount may get its numbers, and `cargo test` runs all tests in one process.
        cutline_undo::identity::FileSystem::forget_all();
    }
}

pub(crate) const FUSE: &str = "bindfs $0 $0";

const RECORDS: [&str; 3] = ["patch hist 0 1", "patch hist 1 2", "patch hist 2 3"];

#[test]
fn a_file_that_a_script_has_read_half_made_is_among_the_kept_files_when_the_job_ends() {
    for has_second_loss in [false, true] {
        let mut scene = Scene::after_a_loss(&RECORDS[..1], &RECORDS[1..]);
        scene.obey(&RECORDS[1..2]);
        assert_eq!(scene.script(|it| it.read("hist")), "12");
        if has_second_loss {
            scene.restore(Epoch(1));
            scene.obey(&RECORDS[1..2]);
        }
        scene.obey(&RECORDS[2..]);
        assert_eq!(scene.end(), [""; 0]);
        fs::remove_file(scene.stage.path("hist")).unwrap();
        assert_eq!(scene.node.made_again(), ["hist 123"]);
    }
}

#[test]
fn so_it_is_where_no_reader_can_be_seen() {
    for mounted in ["mount -t tmpfs -o noatime none $0", FUSE].into_iter().filter_map(Mounted::by) {
        let mut scene = Scene::on(Stage::within(mounted.0.path(), 0), &RECORDS[..1], &RECORDS[1..]);
        scene.obey(&RECORDS[1..]);
        assert_eq!(scene.end(), [""; 0]);
        fs::remove_file(scene.stage.path("hist")).unwrap();
        assert_eq!(scene.node.made_again(), ["hist 123"]);
    }
}

/// B1051. The user's own file has a name of the same kind.
#[test]
fn the_job_does_not_meet_the_copies_that_a_restore_leaves_for_the_user() {
    let stage = Stage::with_inputs(0).redoing();
    fs::write(stage.path("x/notes.set-aside-2"), "").unwrap();
    let mut scene = Scene::on(stage, &["patch x/read 0 1"], &["patch x/read 1 2", "patch x/touched 0 1"]);
    scene.obey(&["patch x/read 1 2", "patch x/touched 0 1"]);
    scene.script(|it| fs::write(it.stage.path("x/touched"), "theirs").unwrap());
    scene.restore(Epoch(1));
    scene.obey(&["patch x/read 1 2", "patch x/touched 0 1"]);
    (2..22).for_each(|epoch| scene.commit(Epoch(epoch)));
    assert_eq!(scene.read("x/touched.set-aside-3"), "theirs");
    assert_eq!(scene.ranks[0].ask("list x"), "a notes.set-aside-2 read touched");

    scene.obey(&["remove x"]);
    assert_eq!(scene.ranks[0].ask("list ."), "a b");
    let names = scene.stage.tree().into_keys().map(|it| it.to_string_lossy().into_owned());
    let copies = Vec::from_iter(names.filter(|it| it.starts_with("x.")).map(|it| scene.read(&it)));
    assert_eq!(copies, ["theirs"]);
}

#[test]
fn a_file_that_the_job_renames_and_goes_on_writing_is_made_again_if_it_is_taken() {
    // It has its full length from the start, so only the closes under its last name tell when it is finished.
    let work = ["patch draft 0 ...", "patch draft 0 1", "rename draft hist", RECORDS[1], RECORDS[2]];
    for (older, saved, taken_after) in [("other", 0, 3), ("other", 0, 4), ("other", 1, 4), ("hist", 0, 4)] {
        let older = format!("append {older} older");
        let mut scene = Scene::after_a_loss(&[&[&*older], &work[..saved]].concat(), &work[saved..]);
        scene.obey(&work[saved..taken_after]);
        fs::remove_file(scene.stage.path("hist")).unwrap();
        assert!(!scene.ranks[0].survives(work[taken_after]));
        scene.restore(Epoch(1));
        scene.obey(&work[saved..]);
        assert_eq!(scene.read("hist"), "123");
        assert_eq!(std::os::unix::fs::MetadataExt::nlink(&scene.stage.path("hist").metadata().unwrap()), 1);
    }
}

#[test]
fn an_edit_in_place_is_set_aside_by_another_restore_before_the_job_writes_or_commits() {
    for (done, is_saving) in [(1, false), (2, false), (2, true)] {
        let mut scene = Scene::after_a_loss(&RECORDS[..1], &RECORDS[1..]);
        scene.obey(&RECORDS[1..done]);
        scene.script(|it| fs::write(it.stage.path("hist"), "converted").unwrap());
        if is_saving {
            stage::cut(&mut scene.ranks, Epoch(2));
            scene.node.file_manager.save(Block(0), Epoch(2), &mut stage::Shelf::default()).unwrap_err();
            assert!(scene.node.file_manager.objection().is_some());
        } else {
            assert!(!scene.ranks[0].survives(RECORDS[done]));
        }
        scene.restore(Epoch(1));
        scene.obey(&RECORDS[1..]);
        assert_eq!([scene.read("hist"), scene.read("hist.set-aside-3")], ["123", "converted"]);
    }
}

#[test]
fn what_the_script_has_written_is_not_saved_as_the_snapshots_bytes() {
    let lost = ["patch hist 0 2", "patch hist 5 ,more"];
    let mut scene = Scene::after_a_loss(&["patch hist 0 1,one"], &lost);
    scene.script(|it| fs::write(it.stage.path("hist"), "converted").unwrap());
    assert!(!scene.ranks[0].survives(lost[0]));
    scene.restore(Epoch(1));
    assert_eq!(scene.read("hist"), "1,one");
}

#[test]
fn an_edit_is_noticed_in_a_file_that_the_job_has_open_or_has_renamed() {
    let held = ["edit hist", "put 1 2", "put 2 3", "shut"];
    let renamed = ["patch draft 0 12", "rename draft hist", RECORDS[2]];
    let both = ["edit draft", "put 0 12", "rename draft hist", "put 2 3", "shut"];
    let cases: [(&[&str], &[&str], usize); 4] =
        [(&RECORDS[..1], &held, 2), (&RECORDS[..1], &held, 3), (&[], &renamed, 2), (&[], &both, 3)];
    for (saved, work, done) in cases {
        let mut scene = Scene::after_a_loss(saved, work);
        scene.obey(&work[..done]);
        scene.script(|it| fs::write(it.stage.path("hist"), "converted").unwrap());
        let has_ended = work[done..].iter().all(|order| scene.ranks[0].survives(order));
        assert!(!has_ended || scene.node.file_manager.finish(Block(0)).is_err(), "{work:?} {done}");
        let theirs = scene.read("hist");
        assert!(["converted", "co3verted"].contains(&&*theirs));
        scene.restore(Epoch(1));
        scene.obey(work);
        assert_eq!([scene.read("hist"), scene.read("hist.set-aside-3")], ["123", &theirs]);
    }
}

#[test]
fn on_fuse_it_is_noticed_by_the_size() {
    let Some(mounted) = Mounted::by(FUSE) else { return };
    let mut scene = Scene::on(Stage::within(mounted.0.path(), 0).redoing(), &[], &RECORDS);
    scene.obey(&RECORDS[..2]);
    fs::write(scene.stage.path("hist"), "converted").unwrap();
    assert!(!scene.ranks[0].survives(RECORDS[2]));
    scene.restore(Epoch(1));
    scene.obey(&RECORDS);
    assert_eq!([scene.read("hist"), scene.read("hist.set-aside-3")], ["123", "converted"]);
}

#[test]
fn a_snapshot_does_not_take_in_an_edit_of_a_file_that_the_job_has_open() {
    let mut scene = Scene::after_a_loss(&RECORDS[..1], &["edit hist", "put 1 2", "put 2 3", "shut"]);
    scene.obey(&["edit hist", "put 1 2"]);
    scene.script(|it| fs::write(it.stage.path("hist"), "converted").unwrap());
    stage::cut(&mut scene.ranks, Epoch(2));
    scene.node.file_manager.save(Block(0), Epoch(2), &mut stage::Shelf::default()).unwrap_err();
    scene.restore(Epoch(1));
    assert_eq!([scene.read("hist"), scene.read("hist.set-aside-3")], ["1", "converted"]);
}

#[test]
fn a_write_by_another_of_the_jobs_processes_is_no_such_edit() {
    let work = ["edit hist", "put 1 2", "idle 20", "child patch hist 2 3", "put 3 4", "shut"];
    let mut scene = Scene::after_a_loss(&RECORDS[..1], &work);
    scene.obey(&work);
    assert_eq!((scene.end().len(), scene.read("hist")), (0, "1234".into()));
}

#[test]
fn a_file_that_is_edited_once_it_is_finished_again_is_named_and_kept() {
    let mut scene = Scene::after_a_loss(&RECORDS[..1], &RECORDS[1..]);
    scene.obey(&RECORDS[1..]);
    fs::write(scene.stage.path("hist"), "a short conversion").unwrap();
    assert_eq!(scene.end(), ["123"]);
}

#[test]
fn after_a_commit_it_stops_the_job() {
    let mut scene = Scene::after_a_loss(&RECORDS[..1], &RECORDS[1..]);
    scene.commit(Epoch(2));
    scene.script(|it| fs::write(it.stage.path("hist"), "converted").unwrap());
    assert!(!scene.ranks[0].survives(RECORDS[1]));
    assert!(matches!(scene.node.rewind(Epoch(2)), Err(RollbackError::Edited(_))));
    assert_eq!(scene.read("hist"), "converted");
}

#[test]
fn a_line_that_somebody_appends_to_a_log_is_no_such_edit() {
    let lines = ["append log 1", "append log 2", "append log 3"];
    let mut scene = Scene::after_a_loss(&lines[..1], &lines[1..]);
    let mut log = fs::File::options().append(true).open(scene.stage.path("log")).unwrap();
    std::io::Write::write_all(&mut log, b"-").and_then(|()| log.set_modified(SystemTime::now())).unwrap();
    scene.obey(&lines[1..]);
    assert_eq!(scene.read("log"), "1-23");
}

#[test]
fn files_that_a_power_cut_may_have_left_short_are_named_although_their_notes_are_lost() {
    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["patch copied 0 result", "patch taken 0 result"].iter().for_each(|order| drop(rank.ask(order)));
    drop(rank);
    stage.lose_power(Duration::from_secs(30), true);
    fs::remove_file(stage.path("taken")).unwrap();
    node.rewind(Epoch(0)).unwrap();
    let warning = format!("{} and 1 more file will be made again", stage.path("copied").display());
    assert!(node.file_manager.take_notices().concat().contains(&warning));
}

#[test]
fn a_settled_file_that_comes_back_from_the_snapshot_is_listed_again() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append hist result");
    stage::cut(&mut ranks, Epoch(1));
    let piece = node.save(Epoch(1));
    node.file_manager.committed(Epoch(1)).unwrap();
    fs::remove_file(stage.path("hist")).unwrap();
    // Snapshots that never commit, until the list has been folded.
    for epoch in (2..8).map(Epoch) {
        ranks[0].ask("append log more");
        stage::cut(&mut ranks, epoch);
        node.save(epoch);
    }
    drop(ranks);
    node.restore(Epoch(1), &piece).unwrap();
    assert!(node.settled(Epoch(1)).contains(&stage.path("hist")));
}
