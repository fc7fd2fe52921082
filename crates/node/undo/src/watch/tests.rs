use super::agent::LINGER_SNAPSHOTS;
use super::job::CLOSES_BEYOND_MAX;
use super::*;
use crate::identity::Inode;
use crate::{Intent, Reach, Recorder, Writer, WriterState};
use cutline_protocol::{Block, Epoch, Rank, Secret};
use rustix::fd::{AsFd, OwnedFd};
use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

const LEASE: Lease = &|| Ok(());

struct Scene {
    top: tempfile::TempDir,
    journal: Journal,
}

impl Scene {
    /// The lost work had closed `hist` twice, and left it with four bytes.
    fn after_a_loss() -> Self {
        let top = tempfile::tempdir().unwrap();
        let scene = Self { journal: Journal::at(&top.path().join("journal"), Secret([1; 32])), top };
        scene.lose(1);
        scene
    }

    fn lose(&self, incarnation: u64) {
        let incarnation = Incarnation(incarnation);
        let lost = LostWork { size_bytes: 4, closes: 2, is_closed: true, incarnation, ..LostWork::default() };
        self.watch(2).add_all(Epoch(0), &[(self.path("hist"), lost)].into()).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.top.path().canonicalize().unwrap().join(name)
    }

    fn watch(&self, incarnation: u64) -> Watch {
        self.journal.begin(Incarnation(incarnation)).unwrap();
        Watch::read(&self.journal, Incarnation(incarnation)).unwrap()
    }

    /// Returns the file's count of links afterwards.
    fn write(&self, text: &str) -> u32 {
        let watch = self.watch(2);
        fs::write(self.path("hist"), text).unwrap();
        let file = Inode::open(&self.path("hist")).unwrap().unwrap();
        watch.hold(&file, LEASE).unwrap();
        watch.note_close(&file, LEASE).and_then(|()| watch.release(&file, LEASE)).unwrap();
        file.status().unwrap().links()
    }

    /// The bytes of the files that were left for the agent.
    fn hand_over(&self) -> Vec<String> {
        let all = std::cell::RefCell::new(Vec::new());
        let keep = |path: &Path, file: &Inode| {
            all.borrow_mut().push(fs::read_to_string(file.magic_link())?);
            Ok(path.into())
        };
        self.watch(2).hand_over(keep, drop).unwrap();
        all.into_inner()
    }

    fn is_clean(&self) -> bool {
        self.hand_over();
        entries(&self.journal.watch_directory()).unwrap().is_empty()
    }
}

#[test]
fn a_rollback_that_is_repeated_counts_the_lost_closes_once_and_a_further_loss_adds_its_own() {
    let scene = Scene::after_a_loss();
    scene.lose(1);
    assert_eq!([scene.write("1000"), scene.write("1200")], [2, 1]);
    scene.lose(2);
    assert_eq!([scene.write("1000"), scene.write("1200")], [2, 1]);
}

#[test]
fn a_finished_file_that_is_taken_is_left_for_the_agent_before_the_next_commit() {
    let scene = Scene::after_a_loss();
    assert_eq!([scene.write("12"), scene.write("1234")], [2, 1]);
    fs::remove_file(scene.path("hist")).unwrap();
    scene.watch(2).check(&scene.path("hist"), LEASE).unwrap();
    scene.watch(2).before_saving(false, LEASE).and_then(|()| scene.watch(2).sweep(LEASE)).unwrap();
    assert_eq!(scene.hand_over(), ["1234"]);
    assert!(!scene.path("hist").exists() && scene.is_clean());
}

#[test]
fn a_mark_expires_only_once_the_job_has_caught_up_however_often_it_is_restored_and_takes_no_file_with_it() {
    let scene = Scene::after_a_loss();
    let is_clean_after = |incarnation, cut| {
        let watch = scene.watch(incarnation);
        scene.journal.forget_before(Epoch(cut)).and_then(|()| watch.expire(Epoch(cut), LEASE)).unwrap();
        scene.is_clean()
    };
    scene.write("12");
    assert!(!is_clean_after(2, 1) && !is_clean_after(2, 100));
    scene.write("1234");
    fs::remove_file(scene.path("hist")).unwrap();
    assert!(!is_clean_after(3, 101) && !is_clean_after(4, 100 + LINGER_SNAPSHOTS));
    let last = Epoch(101 + LINGER_SNAPSHOTS);
    scene.journal.forget_before(last).and_then(|()| scene.watch(5).expire(last, LEASE)).unwrap();
    assert_eq!(scene.hand_over(), ["1234"]);
    assert!(scene.is_clean());
}

/// The file has come out shorter this time, so it does not count as finished.
#[test]
fn a_job_that_waits_for_a_name_to_go_is_restored_only_once() {
    let scene = Scene::after_a_loss();
    let file = || Inode::open(&scene.path("hist")).unwrap().unwrap();
    fs::write(scene.path("hist"), "").unwrap();
    scene.watch(2).adopt(&scene.path("hist"), (&scene.path("hist"), file().id)).unwrap();
    for _ in 0..2 {
        scene.watch(2).begin_writing(&file(), LEASE).unwrap();
        scene.write("12");
    }
    let asks_for_a_restore = |_: &u32| {
        fs::remove_file(scene.path("hist")).unwrap();
        let is_taken =
            scene.watch(2).check(&scene.path("hist"), LEASE).is_err_and(|it| Taken::is_behind(&it));
        is_taken && scene.watch(2).review(&mut Vec::new(), LEASE).unwrap().is_empty()
    };
    assert_eq!((0..100).take_while(asks_for_a_restore).count(), 1);
}

#[test]
fn a_sweep_removes_only_the_watchs_own_files_if_a_link_has_taken_their_directorys_place() {
    let scene = Scene::after_a_loss();
    let (watch, directory) = (scene.watch(2), scene.journal.watch_directory());
    fs::rename(&directory, scene.path("home")).unwrap();
    std::os::unix::fs::symlink(scene.path("home"), directory).unwrap();
    fs::write(scene.path("home/thesis.tex"), "").unwrap();
    watch.sweep(LEASE).unwrap();
    assert!(scene.path("home/thesis.tex").exists());
}

#[test]
fn the_watch_ends_when_the_job_goes_on_in_a_file_that_does_not_grow() {
    let scene = Scene::after_a_loss();
    for _ in 0..2 + CLOSES_BEYOND_MAX[0] {
        scene.write("1234");
        assert!(!scene.is_clean());
    }
    assert_eq!(scene.write("1234"), 1);
    assert!(scene.is_clean());
}

#[test]
fn no_link_of_the_watch_leads_nowhere() {
    let scene = Scene::after_a_loss();
    scene.write("1");
    let all = entries(&scene.journal.watch_directory()).unwrap();
    assert!(!all.is_empty() && all.iter().all(|it| it.path.exists()));
}

#[test]
fn an_open_and_a_close_write_no_link_that_needs_a_free_block() {
    let scene = Scene::after_a_loss();
    scene.write("1");
    let links = || {
        let targets = entries(&scene.journal.watch_directory()).unwrap().into_iter();
        BTreeSet::from_iter(targets.filter_map(|it| crate::link::read(it.path).ok()))
    };
    let (before, file) = (links(), Inode::open(&scene.path("hist")).unwrap().unwrap());
    scene.watch(2).begin_writing(&file, LEASE).unwrap();
    scene.write("12");
    assert_eq!(Vec::from_iter(links().difference(&before).map(|it| it.as_os_str().len() <= 43)), [true]);
}

/// Has a script overwrite the file at a chosen one of the recorder's questions.
struct Meddler {
    path: PathBuf,
    questions_left: Arc<AtomicI32>,
}

impl Writer for Meddler {
    fn state(&self) -> WriterState {
        self.is_leased();
        let epoch = Epoch(0);
        WriterState {
            epoch,
            previous_epoch: epoch,
            newest_prepared: epoch,
            is_snapshot_open: false,
            may_defer_sync: false,
        }
    }

    fn is_leased(&self) -> bool {
        if self.questions_left.fetch_sub(1, SeqCst) == 1 {
            fs::write(&self.path, "converted").unwrap();
        }
        true
    }

    fn keep(&self, fd: OwnedFd) -> io::Result<Box<dyn AsFd + Send>> {
        Ok(Box::new(fd))
    }
}

/// B2791. The call has begun while its directory was still `old`, so it has not ended the watch on `new/hist`.
#[test]
fn a_call_whose_directory_is_moved_meanwhile_is_not_taken_for_a_scripts() {
    for (is_the_jobs, is_replaced) in [(true, false), (true, true), (false, false), (false, true)] {
        let scene = Scene::after_a_loss();
        let [old, new, path] = ["old", "new", "new/hist"].map(|it| scene.path(it));
        let lost = LostWork { size_bytes: 4, closes: 2, incarnation: Incarnation(1), ..LostWork::default() };
        scene.watch(2).add_all(Epoch(0), &[(path.clone(), lost)].into()).unwrap();
        fs::create_dir(&old).unwrap();
        let (directory, mut watch) = (Inode::open(&old).unwrap().unwrap(), scene.watch(2));
        let writer = Box::new(Meddler { path: path.clone(), questions_left: Arc::default() });
        let who = (Incarnation(2), Rank(0), Block(0));
        let mut recorder = Recorder::new(scene.journal.clone(), who, writer).unwrap();
        let mut call = |intent, is_recorded: bool, change: &dyn Fn() -> io::Result<()>| {
            let turn = is_recorded.then(|| recorder.begin_turn((&directory, "hist".as_ref()), intent, None));
            change().unwrap();
            turn.into_iter().for_each(|it| recorder.end_turn(&directory, &mut it.unwrap(), true).unwrap());
        };
        call(Intent::Fill, true, &|| fs::write(old.join("hist"), "1"));
        watch.end_below((&old, &new), LEASE).and_then(|()| fs::rename(&old, &new)).unwrap();
        let hold = || watch.hold(&Inode::open(&path)?.unwrap(), LEASE);
        assert!(hold().unwrap().is_some());
        let outcome = if is_replaced {
            fs::write(scene.path("draft"), "").unwrap();
            call(Intent::Fill, is_the_jobs, &|| fs::rename(scene.path("draft"), &path));
            hold().map(drop)
        } else {
            call(Intent::Empty, is_the_jobs, &|| fs::remove_file(&path));
            watch.check(&path, LEASE).map(drop)
        };
        let is_taken = outcome.err().map(|it| Taken::is_behind(&it));
        assert_eq!(is_taken, (!is_the_jobs).then_some(true), "{is_replaced}");
    }
}

#[test]
fn but_a_script_that_takes_a_file_there_during_its_creation_is_noticed() {
    let scene = Scene::after_a_loss();
    let [old, new, path] = ["old", "new", "new/hist"].map(|it| scene.path(it));
    let lost = LostWork { size_bytes: 4, closes: 2, incarnation: Incarnation(1), ..LostWork::default() };
    scene.watch(2).add_all(Epoch(0), &[(path.clone(), lost)].into()).unwrap();
    fs::create_dir(&old).unwrap();
    let (directory, mut watch) = (Inode::open(&old).unwrap().unwrap(), scene.watch(2));
    watch.end_below((&old, &new), LEASE).and_then(|()| fs::rename(&old, &new)).unwrap();
    let writer = Box::new(Meddler { path: path.clone(), questions_left: Arc::default() });
    let who = (Incarnation(2), Rank(0), Block(0));
    let mut recorder = Recorder::new(scene.journal.clone(), who, writer).unwrap();
    let mut turn = recorder.begin_turn((&directory, "hist".as_ref()), Intent::Fill, None).unwrap();
    let file = fs::File::create(&path).unwrap();
    fs::rename(&path, scene.path("taken")).unwrap();
    recorder.end_turn(&directory, &mut turn, true).unwrap();
    assert!(Taken::is_behind(&watch.hold_new(&path, &file, LEASE).unwrap_err()));
}

#[test]
fn a_scripts_edit_is_never_recorded_as_the_snapshots_whenever_it_comes() {
    for moment in 1.. {
        let scene = Scene::after_a_loss();
        let (path, questions_left) = (scene.path("hist"), Arc::new(AtomicI32::new(0)));
        fs::write(&path, "12").unwrap();
        let file = Inode::new(fs::File::open(&path).unwrap()).unwrap();
        scene.watch(2).adopt(&path, (&path, file.id)).unwrap();
        let meddler = Box::new(Meddler { path, questions_left: questions_left.clone() });
        let who = (Incarnation(2), Rank(0), Block(0));
        let mut recorder = Recorder::new(scene.journal.clone(), who, meddler).unwrap();
        questions_left.store(moment, SeqCst);
        let saved = recorder
            .record_inode(&file, None)
            .and_then(|()| recorder.save_bytes(file.id, &(0..1), Reach::Generous, || Ok(&file.fd)));
        assert!(saved.as_ref().err().is_none_or(Taken::is_behind));
        let records = scene.journal.records(Incarnation(2), Epoch(0));
        assert!(records.size_at_cut(file.id).unwrap().is_none_or(|it| it == 2), "{moment}");
        for extent in records.extents(file.id, 0, 0).unwrap() {
            assert_eq!(records.old_bytes(&extent).unwrap(), b"12", "{moment}");
        }
        if questions_left.load(SeqCst) > 0 {
            return assert!(saved.is_ok() && records.extents(file.id, 0, 0).unwrap().len() == 1);
        }
    }
}
