//! A folder to work in, nodes that look after it, and ranks that do as they are told.

mod churn;
mod rank;
mod shelf;

use cutline_files::{FileManager, Places, RollbackError};
use cutline_protocol::{Block, Epoch, Incarnation, JobId, Precedent};
use cutline_undo::identity::Medium;
pub(crate) use rank::Rank;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps};
pub(crate) use shelf::Shelf;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const FOR_EVER: Duration = Duration::from_secs(3600);

/// For each path its mode, its length, and a hash of its bytes or target.
pub(crate) type Tree = BTreeMap<PathBuf, (u32, usize, u64)>;

pub(crate) struct Stage {
    work: TempDir,
    journal: TempDir,
    precedent: Precedent,
    stops_if_taken: bool,
}

impl Stage {
    /// In memory, where the many syncs cost nothing.
    pub(crate) fn with_inputs(seed: u64) -> Self {
        Self::within(Path::new("/dev/shm"), seed)
    }

    /// The files are on a disk, which reuses inode numbers, and the journal is not.
    pub(crate) fn apart_from_its_journal(seed: u64) -> Self {
        Self::within(&std::env::temp_dir(), seed)
    }

    pub(crate) fn within(folder: &Path, seed: u64) -> Self {
        // FUSE is refused unless it has the journal too.
        let journal = if is_fuse(folder) { folder } else { Path::new("/dev/shm") };
        Self::with_journal_in(folder, journal, seed)
    }

    pub(crate) fn with_journal_in(folder: &Path, journal: &Path, seed: u64) -> Self {
        let [work, journal] = [folder, journal].map(|it| tempfile::tempdir_in(it).unwrap());
        let stage = Self { work, journal, precedent: Precedent { has_run: false }, stops_if_taken: true };
        stage.replace_disk(seed);
        stage
    }

    /// Its nodes have `--if-taken redo`.
    pub(crate) fn redoing(self) -> Self {
        Self { stops_if_taken: false, ..self }
    }

    /// Leaves only what every machine has when the job begins.
    pub(crate) fn replace_disk(&self, seed: u64) {
        // A node that is still there has threads that write to its journal.
        while let Err(error) = fs::remove_dir_all(self.work.path()) {
            assert_eq!(error.kind(), std::io::ErrorKind::DirectoryNotEmpty);
        }
        self.lay_inputs(seed);
    }

    /// Moves all that the folder holds out of the way, and gives it the inputs of seed 0.
    pub(crate) fn take_disk(&self) -> TempDir {
        let disk = tempfile::tempdir_in(self.work.path().parent().unwrap()).unwrap();
        move_contents(self.work.path(), disk.path());
        self.lay_inputs(0);
        disk
    }

    pub(crate) fn put_back(&self, disk: TempDir) {
        move_contents(self.work.path(), tempfile::tempdir_in(disk.path()).unwrap().path());
        move_contents(disk.path(), self.work.path());
    }

    pub(crate) fn delete_journals(&self) {
        let [hidden, apart] = [&self.work, &self.journal].map(|it| fs::read_dir(it).unwrap().flatten());
        let hidden = hidden.filter(|entry| entry.file_name().to_string_lossy().starts_with(".cutline"));
        hidden.chain(apart).for_each(|entry| fs::remove_dir_all(entry.path()).unwrap());
    }

    fn lay_inputs(&self, seed: u64) {
        fs::create_dir_all(self.path("x")).unwrap();
        for (name, index) in ["a", "b", "x/a"].into_iter().zip(1..) {
            fs::write(self.path(name), churn::Dice(seed + index).bytes(70_000 * index)).unwrap();
        }
    }

    /// Gives `a` a second name, which lies behind more entries than a search will look at.
    pub(crate) fn hide_twin_of_a(&self) {
        fs::create_dir_all(self.path("crowd/far")).unwrap();
        let link = |name: &str, to: String| fs::hard_link(self.path(name), self.path(&to)).unwrap();
        fs::write(self.path("crowd/0"), "").unwrap();
        (1..20_000).for_each(|number| link("crowd/0", format!("crowd/{number}")));
        link("a", "crowd/far/twin".into());
    }

    /// FUSE keeps the name of a file that a rank still has open. An agent then tries again at the next commit.
    pub(crate) fn trim(&self, node: &Node, epoch: Epoch) {
        match node.file_manager.committed(epoch) {
            Err(error)
                if is_fuse(self.journal.path()) && error.kind() == std::io::ErrorKind::DirectoryNotEmpty => {}
            outcome => outcome.unwrap(),
        }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.work.path().join(name)
    }

    pub(crate) fn sharing_node(&self) -> Node {
        let shared_journal = Some(self.journal.path().into());
        self.node(Places { shared: vec!["/".into()], shared_journal, ..Places::default() })
    }

    /// Likewise, and its kept files lie in `archive`.
    pub(crate) fn node_keeping_in(&self, archive: &Path) -> Node {
        let (shared_journal, kept_files) = (Some(self.journal.path().into()), archive.join("kept-files"));
        let state = vec![(archive.join("state"), &[][..]), (archive.into(), &[][..])];
        self.node(Places { shared: vec!["/".into()], shared_journal, kept_files, state, ..Places::default() })
    }

    /// Likewise, and it leaves the directory `name` alone.
    pub(crate) fn node_excluding(&self, name: &str) -> Node {
        let (shared_journal, excluded) = (Some(self.journal.path().into()), vec![self.path(name)]);
        self.node(Places { shared: vec!["/".into()], shared_journal, excluded, ..Places::default() })
    }

    /// One that takes the disk for its own.
    pub(crate) fn lone_node(&self) -> Node {
        self.node(Places::default())
    }

    /// To this one the files lie in a directory that is named by `--local`, and its working directory is shared.
    pub(crate) fn node_with_another_disk(&self) -> Node {
        self.node(Places {
            shared: vec!["/".into()],
            local: vec![self.work.path().into()],
            working_folder: self.journal.path().into(),
            shared_journal: Some(self.journal.path().into()),
            ..Places::default()
        })
    }

    /// To this one the files lie in the `$TMPDIR` of a job on one machine.
    pub(crate) fn node_in_temporary(&self) -> Node {
        self.node(Places {
            shared: vec!["/".into()],
            is_on_one_machine: true,
            temporary: Some(self.work.path().into()),
            working_folder: self.journal.path().into(),
            shared_journal: Some(self.journal.path().into()),
            ..Places::default()
        })
    }

    /// Its working directory is `x`, and the rest of the files lie beside that, on the same disk.
    pub(crate) fn node_within_x(&self) -> Node {
        self.node(Places { working_folder: "x".into(), ..Places::default() })
    }

    fn node(&self, places: Places) -> Node {
        let (store, work) = (tempfile::tempdir().unwrap(), self.work.path().to_path_buf());
        // An absolute path replaces what it is joined to.
        let working_folder = work.join(&places.working_folder).components().collect();
        let (own_folder, local_journal) = (store.path().into(), store.path().join("journal"));
        let kept_files = store.path().join("kept-files").join(&places.kept_files).components().collect();
        let places = Places {
            job: JobId(7),
            stops_if_taken: self.stops_if_taken,
            own_folder,
            kept_files,
            local_journal,
            working_folder,
            ..places
        };
        let file_manager = FileManager::new(places.clone());
        let (incarnation, block, precedent) = (Incarnation(0), Block(0), self.precedent);
        let mut node = Node {
            file_manager,
            incarnation,
            block,
            precedent,
            work,
            places,
            store,
            admitted: RefCell::default(),
        };
        node.rewind(Epoch(0)).unwrap();
        node
    }

    pub(crate) fn tree(&self) -> Tree {
        let describe = |path: PathBuf| {
            let target = fs::read_link(&path).map(|target| target.into_os_string().into_encoded_bytes());
            let bytes = target.or_else(|_| fs::read(&path)).unwrap_or_default();
            let summary =
                (path.symlink_metadata().unwrap().mode(), bytes.len(), xxhash_rust::xxh3::xxh3_64(&bytes));
            (path.strip_prefix(self.work.path()).unwrap().into(), summary)
        };
        walk(self.work.path()).into_iter().map(describe).collect()
    }

    /// Prints only the paths that differ, so that a log which is cut short still has them.
    #[track_caller]
    pub(crate) fn assert_tree(&self, expected: &Tree, case: &str) {
        let found = self.tree();
        let show = |entry: Option<&(u32, usize, u64)>| match entry {
            Some((mode, len, hash)) => format!("mode {mode:o}, {len} bytes, hash {hash:x}"),
            None => "nothing".into(),
        };
        let paths = BTreeSet::from_iter(found.keys().chain(expected.keys()));
        let differing = paths.into_iter().filter(|path| found.get(*path) != expected.get(*path));
        let lines = differing.map(|path| {
            format!("\n{}: {} instead of {}", path.display(), show(found.get(path)), show(expected.get(path)))
        });
        assert!(found == *expected, "{case}:{}", String::from_iter(lines));
    }

    /// The names that lead to each file.
    pub(crate) fn twins(&self) -> BTreeSet<BTreeSet<PathBuf>> {
        let mut names = BTreeMap::<_, BTreeSet<_>>::new();
        for path in walk(self.work.path()).into_iter().filter(|path| !path.is_symlink()) {
            names.entry(path.metadata().unwrap().ino()).or_default().insert(path);
        }
        names.into_values().collect()
    }

    /// The files in which processes have saved old bytes.
    fn logs(&self) -> impl Iterator<Item = PathBuf> {
        walk(self.journal.path()).into_iter().filter(|it| it.file_stem().is_some_and(|it| it == "data"))
    }

    pub(crate) fn log_bytes(&self) -> u64 {
        self.logs().map(|log| log.metadata().unwrap().len()).sum()
    }

    pub(crate) fn shorten_logs_to(&self, len_bytes: u64) {
        self.logs()
            .for_each(|log| fs::File::options().write(true).open(log).unwrap().set_len(len_bytes).unwrap());
    }

    /// Everything in the shared journal, directories after their contents.
    pub(crate) fn journal_paths(&self) -> Vec<PathBuf> {
        walk(self.journal.path())
    }

    /// Everything in the journal that lies among the files.
    pub(crate) fn own_journal_paths(&self) -> Vec<PathBuf> {
        walk(&self.path(&format!(".cutline-{}", JobId(7))))
    }

    /// Leaves the shared journal as a power cut that long `ago` would, which may have taken the processes' notes.
    pub(crate) fn lose_power(&self, ago: Duration, loses_notes: bool) {
        self.forestall_syncs();
        self.lose_power_after_sync(ago, loses_notes);
    }

    /// However slow the test has been, the agent has synced no output in the background, and never will.
    fn forestall_syncs(&self) {
        let is_incarnation =
            |it: &PathBuf| it.file_stem().is_some_and(|it| it == "incarnation") && it.is_dir();
        for directory in self.journal_paths().into_iter().filter(is_incarnation).map(|it| it.join("synced")) {
            fs::create_dir_all(&directory).unwrap();
            let lock = fs::File::open(&directory).unwrap();
            if !directory.join("held").is_symlink() {
                lock.lock().unwrap();
                // The agent may go on until the test ends.
                std::mem::forget(lock);
                walk(&directory).iter().for_each(|it| fs::remove_file(it).unwrap());
                symlink("by the test", directory.join("held")).unwrap();
            }
        }
    }

    /// Likewise, but what the agent has noted as synced stays so.
    pub(crate) fn lose_power_after_sync(&self, ago: Duration, loses_notes: bool) {
        let then = (SystemTime::now() - ago).duration_since(SystemTime::UNIX_EPOCH).unwrap();
        let then = Timespec::try_from(then).unwrap();
        let times = Timestamps { last_access: then, last_modification: then };
        for path in self.journal_paths() {
            if path.ends_with("cache") {
                fs::remove_file(&path).and_then(|()| symlink("an earlier boot", &path)).unwrap();
            }
            if path.ends_with("cache") || path.ends_with("job-is-alive") {
                rustix::fs::utimensat(CWD, &path, &times, AtFlags::SYMLINK_NOFOLLOW).unwrap();
            } else if loses_notes && path.file_stem().is_some_and(|it| it == "notes" || it == "receipts.0") {
                fs::remove_dir_all(&path).unwrap();
            }
        }
    }

    /// A disk that writes names in order loses only the bytes of the notes and receipts since the cut for `epoch`.
    pub(crate) fn empty_notes(&self, epoch: Epoch) {
        for path in self.journal_paths().into_iter().filter(|it| it.is_file() && !it.is_symlink()) {
            let has = |part: &str| path.to_string_lossy().contains(part);
            if has(&format!("/receipts.{epoch}.")) || (has(&format!("/epoch.{epoch}.")) && has("/notes.")) {
                fs::write(&path, "").unwrap();
            }
        }
    }

    /// Leaves the shared journal as it would be if only the disk of the files had lost its power, just now.
    pub(crate) fn remount_files(&self) {
        self.forestall_syncs();
        for path in self.journal_paths().into_iter().filter(|it| it.ends_with("mounts")) {
            fs::remove_file(&path).and_then(|()| symlink("an earlier boot", &path)).unwrap();
        }
    }

    pub(crate) fn journal_files(&self) -> Vec<String> {
        walk(self.journal.path())
            .iter()
            .map(|path| path.file_name().unwrap().to_string_lossy().into())
            .collect()
    }
}

fn move_contents(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().flatten() {
        fs::rename(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

fn walk(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let visible = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with(".cutline"));
    let below = |path: &Path| if path.is_symlink() { Vec::new() } else { walk(path) };
    visible.flat_map(|entry| below(&entry.path()).into_iter().chain([entry.path()])).collect()
}

pub(crate) struct Node {
    pub file_manager: FileManager,
    incarnation: Incarnation,
    work: PathBuf,
    block: Block,
    precedent: Precedent,
    places: Places,
    store: TempDir,
    /// The blocks that have been begun or loaded since the last rewind.
    admitted: RefCell<BTreeSet<Block>>,
}

impl Node {
    pub(crate) fn own_folder(&self) -> &Path {
        &self.places.own_folder
    }

    pub(crate) fn kept_files(&self) -> &Path {
        &self.places.kept_files
    }

    /// What rollbacks have copied out since the last call, each of which a notice has to name.
    pub(crate) fn take_kept(&self) -> Vec<String> {
        let notices = self.file_manager.take_notices().concat();
        let kept = std::fs::read_dir(self.kept_files()).into_iter().flatten();
        let mut paths = Vec::from_iter(kept.map(|it| it.unwrap().path()).filter(|it| it.is_file()));
        paths.sort();
        let take = |path: &std::path::PathBuf| {
            let counted =
                format!("{} has {} more", self.kept_files().display(), paths.len().saturating_sub(20));
            assert!(notices.contains(path.to_str().unwrap()) || notices.contains(&counted), "{notices}");
            let bytes = std::fs::read(path).unwrap();
            std::fs::remove_file(path).unwrap();
            String::from_utf8_lossy(&bytes).into_owned()
        };
        paths.iter().map(take).collect()
    }

    /// The names and the contents of the copies of files that were made again.
    pub(crate) fn made_again(&self) -> Vec<String> {
        let files = walk(&self.places.kept_files.join("made-again")).into_iter().filter(|it| it.is_file());
        let show = |it: PathBuf| {
            format!("{} {}", it.file_name().unwrap().display(), fs::read_to_string(&it).unwrap())
        };
        Vec::from_iter(BTreeSet::from_iter(files.map(show)))
    }

    /// A new agent, with `--if-taken redo`.
    pub(crate) fn redoing(self) -> Self {
        Self { places: Places { stops_if_taken: false, ..self.places }, ..self }.restart()
    }

    /// A new agent, with `--exclude`.
    pub(crate) fn excluding(self, path: PathBuf) -> Self {
        Self { places: Places { excluded: vec![path], ..self.places }, ..self }.restart()
    }

    pub(crate) fn hosting(self, block: Block) -> Self {
        Self { block, ..self }
    }

    /// A new agent, which knows only what is on the disks.
    pub(crate) fn restart(self) -> Self {
        Self { file_manager: FileManager::new(self.places.clone()), ..self }
    }

    /// Another agent that sees the same disks.
    pub(crate) fn neighbour(&self) -> FileManager {
        FileManager::new(self.places.clone())
    }

    /// Likewise, but with `dir` for its `--dir`.
    pub(crate) fn neighbour_in(&self, dir: &Path) -> FileManager {
        FileManager::new(Places { local_journal: dir.join("journal"), ..self.places.clone() })
    }

    /// An agent that shares only the working directory, and has `disk` for its own.
    pub(crate) fn spare_with(&self, disk: &Path) -> FileManager {
        FileManager::new(Places {
            local: vec![disk.into()],
            local_journal: disk.join("journal"),
            ..self.places.clone()
        })
    }

    /// Restarts with an empty store.
    pub(crate) fn wipe(self) -> Self {
        fs::remove_dir_all(&self.store).and_then(|()| fs::create_dir(&self.store)).unwrap();
        self.restart()
    }

    /// As at a restore from the beginning.
    pub(crate) fn begin_again(&mut self) -> std::io::Result<()> {
        self.rewind(Epoch(0)).map_err(std::io::Error::other)?;
        self.admitted.get_mut().insert(self.block);
        self.file_manager.begin(self.block)
    }

    /// The ledger has heard that ranks run.
    pub(crate) fn after_the_start(self) -> Self {
        Self { precedent: Precedent { has_run: true }, ..self }
    }

    pub(crate) fn catch_up_with(self, other: &Self) -> Self {
        Self { incarnation: other.incarnation, ..self }
    }

    pub(crate) fn restore(&mut self, epoch: Epoch, piece: &[u8]) -> std::io::Result<()> {
        self.rewind(epoch).map_err(std::io::Error::other)?;
        self.load_block(self.block, epoch, piece)
    }

    pub(crate) fn lease(&self, remaining: Duration) {
        self.file_manager.extend_lease(self.incarnation, remaining);
    }

    pub(crate) fn rewind(&mut self, epoch: Epoch) -> Result<(), RollbackError> {
        self.incarnation = self.incarnation.next();
        self.admitted.get_mut().clear();
        self.lease(FOR_EVER);
        self.file_manager.rewind_shared(epoch, self.incarnation)?;
        self.file_manager.rewind_local(epoch, self.incarnation, self.precedent)
    }

    /// Another restore takes over after `allowance`, which stops this one between any two of its steps.
    pub(crate) fn rewind_for(&mut self, epoch: Epoch, allowance: Duration) -> Result<(), RollbackError> {
        let incarnation = self.incarnation.next();
        self.incarnation = incarnation.next();
        self.file_manager.extend_lease(incarnation, FOR_EVER);
        let result = std::thread::scope(|scope| {
            let rewinding = scope.spawn(|| self.file_manager.rewind_shared(epoch, incarnation));
            std::thread::sleep(allowance);
            self.lease(FOR_EVER);
            rewinding.join().unwrap()
        });
        assert!(matches!(result, Ok(()) | Err(RollbackError::Superseded)), "{result:?}");
        result
    }

    pub(crate) fn start(&self, count: u32, epoch: Epoch) -> Vec<Rank> {
        self.start_block(self.block, count, epoch)
    }

    /// Beside a first rank that is running. No incarnation starts a rank twice, since both would write one log of reads.
    pub(crate) fn start_second(&self, epoch: Epoch) -> Rank {
        let number = cutline_protocol::Rank(self.block.0 * 2 + 1);
        Rank::start(
            self.file_manager.attach(number, self.block, self.incarnation, epoch).unwrap(),
            &self.work,
        )
    }

    pub(crate) fn start_block(&self, block: Block, count: u32, epoch: Epoch) -> Vec<Rank> {
        if self.admitted.borrow_mut().insert(block) {
            self.file_manager.begin(block).unwrap();
        }
        let number = |rank| cutline_protocol::Rank(block.0 * count + rank);
        let attach = |rank| self.file_manager.attach(number(rank), block, self.incarnation, epoch);
        (0..count).map(|rank| Rank::start(attach(rank).unwrap(), &self.work)).collect()
    }

    pub(crate) fn look_before_cut(&self, epoch: Epoch) {
        self.file_manager.look_before_cut(self.incarnation, self.block, epoch);
    }

    pub(crate) fn save(&self, epoch: Epoch) -> Vec<u8> {
        self.save_to(&mut Shelf::default(), epoch)
    }

    pub(crate) fn save_to(&self, shelf: &mut Shelf, epoch: Epoch) -> Vec<u8> {
        shelf.pushed_bytes = 0;
        self.file_manager.save(self.block, epoch, shelf).unwrap();
        std::mem::take(&mut shelf.piece)
    }

    /// What `cutline files --settled` would list after the commit of `epoch`.
    pub(crate) fn settled(&self, epoch: Epoch) -> BTreeSet<PathBuf> {
        cutline_files::settled_files(&self.places, epoch, epoch, self.incarnation).unwrap()
    }

    pub(crate) fn load(&self, epoch: Epoch, piece: &[u8]) {
        self.load_block(self.block, epoch, piece).unwrap();
    }

    pub(crate) fn load_block(&self, block: Block, epoch: Epoch, piece: &[u8]) -> std::io::Result<()> {
        self.admitted.borrow_mut().insert(block);
        self.file_manager.load(block, epoch, piece)
    }
}

/// All ranks at once, on the same few names.
pub(crate) fn churn(ranks: &mut [Rank], seed: u64) {
    ranks.iter_mut().zip(0..).for_each(|(rank, index)| rank.tell(&format!("churn {} 60", seed * 8 + index)));
    ranks.iter_mut().for_each(|rank| drop(rank.answer()));
}

pub(crate) fn cut(ranks: &mut [Rank], epoch: Epoch) {
    for step in ["prepare", "cut", "close"] {
        ranks.iter_mut().for_each(|rank| assert_eq!(rank.ask(&format!("{step} {epoch}")), "ok"));
    }
}

fn is_fuse(folder: &Path) -> bool {
    Medium::of(fs::File::open(folder).unwrap()).unwrap() == Medium::Unknown
}
