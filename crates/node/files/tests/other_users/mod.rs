//! Another user takes the job's names first, or exchanges them. Root plays that user, by giving files away.

use crate::stage::{self, Stage};
use cutline_files::{DiskError, FileManager, Places};
use cutline_fuzz::SyncCell;
use cutline_protocol::{Block, Epoch, Incarnation, JobId, Precedent, RunFailure, Secret};
use cutline_undo::{Journal, Missing};
use rustix::fs::{CWD, RenameFlags, XattrFlags, renameat_with};
use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

const OTHER: u32 = 54_321;

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

fn make_their_directory(path: &Path) {
    fs::create_dir(path).and_then(|()| lchown(path, Some(OTHER), Some(OTHER))).unwrap();
    set_mode(path, 0o777);
}

fn names_in(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn journal_of(stage: &Stage) -> PathBuf {
    stage.journal_paths().into_iter().find(|path| path.ends_with(JobId(7).to_string())).unwrap()
}

/// One with a `$TMPDIR`. The job's number is part of a name in `/tmp`, so each test has its own.
struct Machine {
    top: TempDir,
    job: JobId,
}

impl Machine {
    fn new() -> Self {
        let top = tempfile::tempdir().unwrap();
        ["work", "tmp"].iter().for_each(|name| fs::create_dir(top.path().join(name)).unwrap());
        Self { job: JobId(cutline_undo::identity::hash_path(top.path())), top }
    }

    fn usual_name(&self) -> PathBuf {
        self.top.path().canonicalize().unwrap().join(format!("tmp/cutline-{}", self.job))
    }

    fn start(&self) -> FileManager {
        let path = |name| self.top.path().join(name);
        FileManager::new(Places {
            job: self.job,
            own_folder: path("own"),
            local_journal: path("own/journal"),
            working_folder: path("work"),
            temporary: Some(path("tmp")),
            ..Places::default()
        })
    }
}

/// Returns the ranks' `$TMPDIR`.
fn begin(file_manager: &FileManager) -> std::io::Result<PathBuf> {
    let precedent = Precedent { has_run: false };
    file_manager.extend_lease(Incarnation(1), Duration::from_secs(3600));
    file_manager.rewind_local(Epoch(0), Incarnation(1), precedent).unwrap();
    file_manager.begin(Block(0))?;
    file_manager.temporary_directory(Block(0)).map(Option::unwrap)
}

#[test]
fn temporary_files_get_another_directory_if_the_usual_name_is_taken() {
    if is_root() {
        let machine = Machine::new();
        make_their_directory(&machine.usual_name());
        let file_manager = machine.start();
        fs::write(begin(&file_manager).unwrap().join("data"), "private").unwrap();
        let theirs = names_in(&machine.usual_name());
        file_manager.remove_temporary_files().unwrap();
        assert_eq!(theirs, [] as [PathBuf; 0]);
        assert_eq!(names_in(&machine.top.path().join("tmp")), [machine.usual_name()]);
    }
}

#[test]
fn a_machine_is_left_out_if_a_temporary_name_is_taken_that_can_no_longer_change() {
    for is_link in [false, true].into_iter().filter(|_| is_root()) {
        let machine = Machine::new();
        let file_manager = machine.start();
        let link = PathBuf::from(format!("/tmp/cutline-{}-tmp0", machine.job));
        let taken = if is_link { link } else { machine.usual_name() };
        let _ = fs::remove_dir(&taken);
        make_their_directory(&taken);
        let (outcome, theirs) = (begin(&file_manager), names_in(&taken));
        fs::remove_dir_all(&taken).unwrap();
        file_manager.remove_temporary_files().unwrap();
        assert!(matches!(
            DiskError::run_failure_behind(&outcome.unwrap_err()),
            Some(RunFailure::Unusable(_))
        ));
        assert_eq!(theirs, [] as [PathBuf; 0]);
    }
}

#[test]
fn a_rank_puts_nothing_into_a_journal_that_has_been_exchanged() {
    if is_root() {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("patch b 0 first");
        let journal = journal_of(&stage);
        fs::rename(&journal, journal.with_extension("moved")).unwrap();
        let epoch = journal.join("epoch.0.1");
        let shards = Vec::from_iter((0..=255).map(|shard| epoch.join(format!("{shard:02x}"))));
        [&journal, &epoch].into_iter().chain(&shards).for_each(|path| make_their_directory(path));
        ranks[0].survives("patch a 0 second");
        assert_eq!(shards.iter().flat_map(|shard| names_in(shard)).collect::<Vec<_>>(), [] as [PathBuf; 0]);
        assert_eq!((names_in(&journal).len(), names_in(&epoch).len()), (1, shards.len()));
    }
}

/// The link is the user's own, as a colleague may find one in the directory and rename it.
#[test]
fn a_rollback_changes_nothing_through_a_link_that_takes_a_name_at_any_of_its_steps() {
    for (name, target) in [("x", ""), ("x/a", "a"), ("x/gone", "gone")] {
        for step in 0.. {
            let (stage, private) = (Stage::with_inputs(0), Stage::with_inputs(1));
            fs::write(stage.path("x/gone"), "old").unwrap();
            for name in ["a", "new", "gone"] {
                fs::write(private.path(name), "precious").unwrap();
                set_mode(&private.path(name), 0o400);
            }
            set_mode(&private.path(""), 0o700);
            let before = (private.tree(), mode(&private.path("")));
            let node = stage.sharing_node();
            let mut ranks = node.start(1, Epoch(0));
            for order in ["patch x/a 0 text", "patch x/new 0 text", "remove x/gone", "mkdir x/x"] {
                ranks[0].ask(order);
            }
            drop(ranks);

            let steps = SyncCell::new(0);
            let exchange = || {
                if steps.replace(steps.get() + 1) == step {
                    let [link, name] = ["link", name].map(|it| stage.path(it));
                    symlink(private.path(target), &link).unwrap();
                    let exchanged = renameat_with(CWD, &link, CWD, &name, RenameFlags::EXCHANGE);
                    exchanged.or_else(|_| fs::rename(&link, &name)).unwrap();
                }
                Ok(())
            };
            let journal = Journal::at(&journal_of(&stage), Secret::default());
            let result = cutline_undo::roll_back(
                &journal,
                Epoch(0),
                Incarnation(2),
                (Missing::IsAnError, Some(&|_| Ok(Default::default()))),
                &exchange,
            );
            assert_eq!((private.tree(), mode(&private.path(""))), before, "{name} at step {step}");
            if steps.get() <= step {
                result.unwrap();
                break;
            }
        }
    }
}

#[test]
fn lines_are_set_aside_in_a_new_file_that_is_as_private_as_their_log() {
    let (stage, private) = (Stage::with_inputs(0), Stage::with_inputs(1));
    let (before, mut node) = (private.tree(), stage.sharing_node());
    fs::write(stage.path("log"), "").unwrap();
    set_mode(&stage.path("log"), 0o660);
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append log ours");
    fs::File::options().append(true).open(stage.path("log")).unwrap().write_all(b"theirs").unwrap();
    ranks[0].ask("append log ours");
    drop(ranks);
    stage.lose_power(Duration::ZERO, false);
    assert!(matches!(node.rewind(Epoch(0)), Err(cutline_files::RollbackError::Taken(_))));
    symlink(private.path("a"), stage.path("log.set-aside-3.new")).unwrap();
    node.redoing().rewind(Epoch(0)).unwrap();
    assert_eq!(private.tree(), before);
    assert_eq!(fs::read(stage.path("log.set-aside-3")).unwrap(), b"theirs");
    assert_eq!(mode(&stage.path("log.set-aside-3")), 0o660);
}

#[test]
fn a_private_directory_that_has_been_moved_away_is_neither_made_again_in_public_nor_replaced_by_theirs() {
    for is_replaced in [false, true].into_iter().filter(|_| is_root()) {
        let stage = Stage::with_inputs(0).redoing();
        set_mode(&stage.path("x"), 0o700);
        let mut node = stage.sharing_node();
        node.start(1, Epoch(0))[0].ask("patch x/a 0 text");
        fs::rename(stage.path("x"), stage.path("moved")).unwrap();
        if is_replaced {
            make_their_directory(&stage.path("x"));
            let outcome = node.rewind(Epoch(0));
            assert_eq!(names_in(&stage.path("x")), [] as [PathBuf; 0]);
            assert!(outcome.is_err_and(|it| it.needs_attention() && it.to_string().contains("another user")));
        } else {
            node.rewind(Epoch(0)).unwrap();
            assert_eq!(mode(&stage.path("x")), 0o700);
        }
    }
}

#[test]
fn a_set_id_program_that_root_makes_again_keeps_its_owner() {
    if is_root() {
        let stage = Stage::apart_from_its_journal(0);
        lchown(stage.path("a"), Some(OTHER), Some(OTHER)).unwrap();
        set_mode(&stage.path("a"), 0o6755);
        let mut node = stage.sharing_node();
        node.start(1, Epoch(0))[0].ask("remove a");
        node.rewind(Epoch(0)).unwrap();
        let now = fs::metadata(stage.path("a")).unwrap();
        assert_eq!((now.uid(), now.gid(), now.mode() & 0o7777), (OTHER, OTHER, 0o6755));
    }
}

#[test]
fn files_that_travel_are_open_to_the_same_users_as_before() {
    const ACL: &str = "system.posix_acl_access";
    // The owner, one named user who may read, the group, the mask, and all others.
    let entries =
        [(1u16, 6u16, u32::MAX), (2, 4, OTHER), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
    let entries = entries
        .map(|(tag, bits, id)| [&tag.to_le_bytes()[..], &bits.to_le_bytes(), &id.to_le_bytes()].concat());
    let acl = [2u32.to_le_bytes().to_vec(), entries.concat()].concat();
    if is_root() {
        let stage = Stage::with_inputs(0);
        fs::create_dir(stage.path("private")).unwrap();
        set_mode(&stage.path("private"), 0o710);
        let node = stage.lone_node();
        let mut ranks = node.start(1, Epoch(0));
        for name in ["shared", "project", "private/out", "awaited"] {
            ranks[0].ask(&format!("patch {name} 0 text"));
        }
        rustix::fs::setxattr(stage.path("shared"), ACL, &acl, XattrFlags::empty()).unwrap();
        lchown(stage.path("project"), None, Some(OTHER)).unwrap();
        stage::cut(&mut ranks, Epoch(1));
        let piece = node.save(Epoch(1));
        drop(ranks);

        stage.replace_disk(0);
        fs::write(stage.path("awaited"), "")
            .and_then(|()| lchown(stage.path("awaited"), Some(OTHER), None))
            .unwrap();
        let theirs = fs::File::open(stage.path("awaited")).unwrap();
        stage.lone_node().catch_up_with(&node).restore(Epoch(1), &piece).unwrap();
        let mut found = [0; 100];
        let len = rustix::fs::getxattr(stage.path("shared"), ACL, &mut found[..]).unwrap_or(0);
        let group = fs::metadata(stage.path("project")).unwrap().gid();
        let leaked_bytes = theirs.metadata().unwrap().len();
        assert_eq!(
            (&found[..len], group, mode(&stage.path("private")), leaked_bytes),
            (&acl[..], OTHER, 0o710, 0)
        );
    }
}

/// It has the names of a journal's own directories too, as a model's run directory may.
#[test]
fn a_directory_of_the_users_that_is_given_a_journals_name_loses_nothing() {
    let files =
        ["chapter", "damaged", "inputs/grid.nc", "disk/image", "lost/1", "watched/a", "doubtful/a.txt"];
    for (is_interim, is_temporary) in [(false, false), (true, false), (false, true)] {
        let machine = Machine::new();
        let file_manager = machine.start();
        begin(&file_manager).unwrap();
        let journal = machine.top.path().join(format!("work/.cutline-{}", machine.job));
        let mut name = if is_temporary { machine.usual_name() } else { journal };
        if !is_interim {
            fs::rename(&name, machine.top.path().join("moved")).unwrap();
        } else {
            let signature = cutline_undo::identity::hash_path(&machine.top.path().join("own/journal"));
            name.add_extension(format!("{signature:016x}"));
        }
        for path in files.map(|it| name.join(it)) {
            cutline_private::create_file(&path).unwrap();
        }
        // A restore takes it for a journal that has been made anew.
        Journal::at(&name, Secret::default()).begin(Incarnation(2)).unwrap();
        file_manager.committed(Epoch(1)).and_then(|()| file_manager.forget_reads()).unwrap();
        let _ = file_manager.remove_journal(&[Block(0)]);
        let [kept] = &names_in(name.parent().unwrap())[..] else { panic!("not one directory is left") };
        assert_eq!(files.map(|it| kept.join(it).exists()), [true; 7], "{}", name.display());
    }
}

#[test]
fn a_commit_trims_nothing_from_another_jobs_journal_that_is_given_the_name() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    drop(node.start(1, Epoch(0)));
    let (ours, theirs) = (journal_of(&stage), journal_of(&stage).with_file_name("1"));
    Journal::at(&theirs, Secret::default()).begin(Incarnation(1)).unwrap();
    cutline_private::create_file(&theirs.join("epoch.0.1/reads.0")).unwrap();
    fs::rename(&ours, ours.with_file_name("moved")).and_then(|()| fs::rename(&theirs, &ours)).unwrap();
    let trimmed = node.file_manager.committed(Epoch(1)).or(node.file_manager.forget_reads());
    assert!(ours.join("epoch.0.1/reads.0").exists() && !ours.join("floor.1").is_symlink());
    assert!(trimmed.unwrap_err().to_string().contains("another job's undo journal"));
}

#[test]
fn a_directory_of_the_users_that_is_given_the_temporary_directorys_name_keeps_its_numbered_files() {
    let machine = Machine::new();
    let file_manager = machine.start();
    let files = ["0/chapter", "2026/results"];
    files.iter().for_each(|it| drop(cutline_private::create_file(&machine.usual_name().join(it)).unwrap()));
    assert!(begin(&file_manager).is_err());
    assert!(file_manager.remove_temporary_files().is_err());
    let [kept] = &names_in(&machine.top.path().join("tmp"))[..] else { panic!("not one directory is left") };
    assert_eq!(files.map(|it| kept.join(it).exists()), [true; 2]);
}

/// Sixteen digits are also a time in microseconds, and people keep directories under a commit's name.
#[test]
fn a_users_file_whose_name_has_something_like_a_hash_is_no_part_of_a_journal() {
    let machine = Machine::new();
    let file_manager = machine.start();
    begin(&file_manager).unwrap();
    let name = machine.top.path().join(format!("work/.cutline-{}", machine.job));
    fs::rename(&name, machine.top.path().join("moved")).unwrap();
    let files = ["state.1700000000000000.nc", "0123456789abcdef/results", "inputs/grid.1700000000000000.nc"];
    for path in files.map(|it| name.join(it)) {
        cutline_private::create_file(&path).unwrap();
    }
    Journal::at(&name, Secret::default()).begin(Incarnation(2)).unwrap();
    let _ = file_manager.remove_journal(&[Block(0)]);
    let [kept] = &names_in(name.parent().unwrap())[..] else { panic!("not one directory is left") };
    assert_eq!(files.map(|it| kept.join(it).exists()), [true; 3]);
}

#[test]
fn a_journal_that_is_out_of_the_way_for_any_step_of_a_rollback_is_undone_all_the_same() {
    for step in 0.. {
        let stage = Stage::with_inputs(0);
        let (inputs, node) = (stage.tree(), stage.sharing_node());
        let mut ranks = node.start(1, Epoch(0));
        ["patch a 0 text", "append new line", "remove x/a"].iter().for_each(|it| _ = ranks[0].ask(it));
        drop(ranks);
        let (name, steps) = (journal_of(&stage), SyncCell::new(0));
        let (journal, aside) = (Journal::at(&name, Secret::default()), name.with_extension("aside"));
        cutline_private::directory(&aside, cutline_private::Missing::Create).unwrap();
        let exchange = || renameat_with(CWD, &name, CWD, &aside, RenameFlags::EXCHANGE).unwrap();
        let permit = || {
            [step, step + 1].contains(&steps.replace(steps.get() + 1)).then(exchange);
            Ok(())
        };
        let roll_back = |permit: &(dyn Fn() -> _ + Sync)| {
            cutline_undo::roll_back(&journal, Epoch(0), Incarnation(2), (Missing::IsAnError, None), permit)
        };
        let outcome = roll_back(&permit);
        (steps.get() == step + 1).then(exchange);
        outcome.or_else(|_| roll_back(&|| Ok(()))).unwrap();
        stage.assert_tree(&inputs, &format!("step {step}"));
        if steps.get() <= step {
            break;
        }
    }
}

#[test]
fn no_rank_goes_on_if_the_journal_was_out_of_the_way_for_the_whole_rollback() {
    for epoch in [Epoch(0), Epoch(1)] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        stage::cut(&mut ranks, Epoch(1));
        let piece = node.save(Epoch(1));
        ranks[0].ask("append a more");
        drop(ranks);
        let (name, precedent) = (journal_of(&stage), Precedent { has_run: true });
        node.file_manager.extend_lease(Incarnation(2), Duration::from_secs(3600));
        node.file_manager.rewind_local(epoch, Incarnation(2), precedent).unwrap();
        fs::rename(&name, name.with_extension("aside")).unwrap();
        node.file_manager.rewind_shared(epoch, Incarnation(2)).unwrap();
        fs::remove_dir_all(&name).and_then(|()| fs::rename(name.with_extension("aside"), &name)).unwrap();
        let outcome = match epoch {
            Epoch(0) => node.file_manager.begin(Block(0)),
            _ => node.file_manager.load(Block(0), epoch, &piece[..]),
        };
        assert!(outcome.is_err_and(|it| it.to_string().contains("undo journal")), "{epoch}");
    }
}

#[test]
fn a_resolved_path_of_a_temporary_file_follows_it_when_the_name_has_been_taken() {
    if is_root() {
        let (machine, mut piece) = (Machine::new(), Vec::new());
        let remembered = machine.usual_name().join("0/data");
        let precedent = Precedent { has_run: false };
        // The third allocation's snapshot was itself taken under the other name.
        for (turn, expected) in [(0, "4"), (1, "8"), (2, "12")] {
            let (file_manager, incarnation, epoch) = (machine.start(), Incarnation(turn + 1), Epoch(turn));
            file_manager.extend_lease(incarnation, Duration::from_secs(3600));
            file_manager.rewind_local(epoch, incarnation, precedent).unwrap();
            match turn {
                0 => file_manager.begin(Block(0)).unwrap(),
                _ => file_manager.load(Block(0), epoch, &piece[..]).unwrap(),
            }
            file_manager.temporary_directory(Block(0)).unwrap();
            let page = file_manager.attach(cutline_protocol::Rank(0), Block(0), incarnation, epoch).unwrap();
            let mut ranks = [stage::Rank::start(page, &machine.top.path().join("work"))];
            ranks[0].ask(&format!("child patch {} {} ours", remembered.display(), turn * 4));
            assert_eq!(ranks[0].ask(&format!("stat {}", remembered.display())), expected);
            stage::cut(&mut ranks, Epoch(turn + 1));
            let mut shelf = stage::Shelf::default();
            file_manager.save(Block(0), Epoch(turn + 1), &mut shelf).unwrap();
            piece = shelf.piece;
            drop(ranks);
            file_manager.remove_temporary_files().unwrap();
            if turn == 0 {
                [machine.usual_name(), machine.usual_name().join("0")]
                    .iter()
                    .for_each(|it| make_their_directory(it));
                fs::write(&remembered, "what they have planted").unwrap();
            }
        }
        assert_eq!(fs::read(remembered).unwrap(), b"what they have planted");
    }
}
