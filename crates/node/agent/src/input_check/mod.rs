//! The record of what one block's ranks have read, and its comparison with what is there at a restore.
//!
//! A restored rank holds in its memory whatever it read before the snapshot. If the user has edited the namelist
//! since, the job would go on with the old one without a word. So each piece has a part with the [`files`] that the
//! block had read and the [`environment`] that it was started in. It is copied and archived with the piece.
//!
//! That concerns only a new command. Every restore also checks the files that the ranks will go on to read: those that
//! were [`open`] at the cut, and the [`copies`] that another machine has. When two files count as the same is
//! said in [`fingerprint`].

mod copies;
mod elsewhere;
mod environment;
mod files;
mod fingerprint;
mod hashes;
mod inventory;
mod left_behind;
mod machine;
mod names;
mod open;
mod own_changes;
mod programs;
mod rehearsal;
mod standard_input;
mod summary;

pub(crate) use environment::allocation_identifiers;

use crate::Config;
use crate::inputs::{Input, Inputs};
use crate::worker::JobContext;
use copies::{Copies, Looks, Opened};
use cutline_files::{Contested, Doubts, FileManager, RawPath};
use cutline_protocol::{
    Access, Block, BlockNews, Epoch, FileVersion, FirstInputs, InputChange, InputCheck, InputsElsewhere,
    Launch, Look, Report, RunFailure,
};
use elsewhere::Survey;
use environment::Environment;
use files::{Files, Noted};
use fingerprint::Fingerprint;
use hashes::Urgency;
use inventory::Scope;
use machine::Machine;
pub(crate) use open::WrongInput;
use open::{Changed, OpenInputs};
use programs::Programs;
pub(crate) use rehearsal::find_changed;
use serde::{Deserialize, Serialize};
pub(crate) use standard_input::InputGate;
use standard_input::StandardInput;
use std::ffi::OsString;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The name of the part.
pub(crate) const PART: &str = "inputs";
/// How many changes one block reports.
const CHANGES_MAX: usize = 64;
/// How many looks a block's first machine remembers between two snapshots. One that has moved has to check them all.
const LOOKS_MAX: usize = 50_000;
/// How long a snapshot or a move waits for hashes. Those that are not ready then are in a later snapshot.
const HASH_TIMEOUT: Duration = Duration::from_secs(5);
/// New inputs gather for so long, since each batch may cost a write to the ledger.
const ATTENDING_GAP: Duration = Duration::from_millis(250);
/// Every block may read the same shared files. So many bytes of them are hashed by all blocks together, or by each.
/// Any further file is hashed by one node for all, and a snapshot does not wait for that.
const SHARED_BYTES_MAX: u64 = 16 << 30;
const BLOCK_BYTES_MIN: u64 = 256 << 20;

/// An input that was open in the snapshot with this `part`, and that somebody has edited since.
pub(crate) fn find_edited(
    file_manager: &FileManager,
    block: Block,
    accepts_edits: bool,
    mut part: impl Read,
) -> io::Result<Option<PathBuf>> {
    let mut bytes = Vec::new();
    part.read_to_end(&mut bytes)?;
    let Saved { cut, open, .. } = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    open.find_edited(file_manager, (block, cut), accepts_edits)
}

/// What the block had read, or had taken away, by the snapshot with these parts.
pub(crate) fn used_inputs(mut part: impl Read, files_part: impl Read) -> io::Result<Vec<PathBuf>> {
    let mut bytes = Vec::new();
    part.read_to_end(&mut bytes)?;
    let Saved { files, .. } = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    Ok([files.paths(), FileManager::consumed_inputs(files_part)?].concat())
}

/// This machine's copy of an input that was open in the snapshot with these parts, if it is missing or differs. Or of one that
/// has been `used` since, and then the flag is false.
pub(crate) fn find_false_copy(
    file_manager: &FileManager,
    block: Block,
    (mut part, files_part): (impl Read, impl Read),
    used: impl FnOnce() -> Option<Vec<PathBuf>>,
) -> io::Result<Option<(PathBuf, bool)>> {
    let mut bytes = Vec::new();
    part.read_to_end(&mut bytes)?;
    let Saved { cut, open, files, copies, .. } = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    if file_manager.has_run_here(block, cut)? {
        return Ok(None);
    }
    let locate = file_manager.find_copies(files_part)?;
    if let Some(copy) = open.find_false_copy(&locate, |path| copies.expected_file(path))? {
        return Ok(Some((copy, true)));
    }
    let earlier = std::collections::BTreeSet::from_iter(files.paths());
    for path in used().iter().flatten().filter(|it| !earlier.contains(*it)) {
        let path = names::resolve(path).unwrap_or_else(|| path.clone());
        let Some(then) = copies.expected_file(&path) else { continue };
        let Some(copy) = locate(&path)? else { continue };
        let is_true = Fingerprint::at(&copy).map_or(Ok(false), |now| hashes::is_same(&then, &copy, now));
        if !is_true? {
            return Ok(Some((copy, false)));
        }
    }
    Ok(None)
}

/// Of the file at `path`, if it has been hashed as it is.
pub(crate) fn known_hash(path: &Path) -> Option<u128> {
    hashes::complete(Fingerprint::at(path)?).hash
}

/// Has the files in this machine's own directories hashed, so that a spare is ready when it is needed.
pub(crate) fn prepare(job_context: &Arc<JobContext>) {
    let weak = Arc::downgrade(job_context);
    // Without it a `touch` of a large input can stop redone work, and no worse.
    hashes::tell_of_large(move |file, version, hash| {
        _ = weak.upgrade().map(|it| it.file_manager.note_hash(file, version, hash))
    });
    let (file_manager, state) = (&job_context.file_manager, &job_context.site.config.layout.0);
    Scope { file_manager, state, changed: Default::default() }.inventory([]);
}

/// For one block in one incarnation.
#[derive(Clone)]
pub(crate) struct InputRecord {
    config: Arc<Config>,
    launch: Launch,
    /// If the block has begun before, and has no snapshot.
    first: Option<FirstInputs>,
    reports: Inputs,
    /// Never locked while a disk is waited for, since the worker's event loop takes it.
    reads: Arc<Mutex<Reads>>,
    copies: Arc<Mutex<Copies>>,
    /// Those of `copies`, as the journals have them.
    stored_doubts: Arc<Mutex<Doubts>>,
    standard_input: Arc<Mutex<StandardInput>>,
    input_gate: Arc<InputGate>,
    /// Until the first commit on the block's first machine, and always if it has lost that one by then.
    survey: Arc<Mutex<Option<Survey>>>,
    has_unattended: Arc<tokio::sync::Notify>,
}

#[derive(Default)]
struct Reads {
    environment: Environment,
    files: Files,
    programs: Programs,
    /// The inputs that are new since the last snapshot, whose directories are to be listed.
    added: Vec<PathBuf>,
    /// Those that are new since the last [`attend`](InputRecord::attend).
    unattended: Vec<(PathBuf, FileVersion)>,
    /// What the ranks have opened since the copies were last checked. None if the block has never moved.
    opened: Option<Vec<Opened>>,
    /// What they have seen since the last snapshot.
    looks: Looks,
    warned: Vec<String>,
    has_commit: bool,
    /// When the record was last saved, begun or loaded. The next cut comes later.
    last_save_ns: i64,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    cut: Epoch,
    environment: Environment,
    files: Files,
    programs: Programs,
    open: OpenInputs,
    copies: Copies,
    standard_input: StandardInput,
}

impl InputRecord {
    pub(crate) fn new(
        config: Arc<Config>,
        launch: Launch,
        first: Option<FirstInputs>,
        reports: Inputs,
    ) -> Self {
        Self {
            input_gate: Arc::new(InputGate::new(config.is_local())),
            config,
            launch,
            first,
            reports,
            reads: Arc::default(),
            copies: Arc::default(),
            stored_doubts: Arc::default(),
            standard_input: Arc::default(),
            survey: Arc::default(),
            has_unattended: Arc::default(),
        }
    }

    /// For a block that starts from the beginning.
    pub(crate) fn begin(&self, node: &str, file_manager: &FileManager) -> io::Result<InputCheck> {
        let scope = self.scope(file_manager)?;
        let mut copies = Copies::begin(Machine::this(node), &scope);
        let left_behind =
            left_behind::read(&scope, self.launch.block, self.config.settings.rerun.starts_anywhere)?;
        copies.inherit(left_behind);
        let first = self.compare_with_first(&mut copies, &Machine::this(node), &scope)?;
        if copies.has_doubts_about_names() {
            file_manager.list_uses();
        }
        let opened = copies.has_moved().then(Vec::new);
        *self.copies.lock().unwrap() = copies;
        let environment = Environment::now(&self.config);
        *self.reads.lock().unwrap() = Reads {
            environment,
            files: Files::begin(),
            opened,
            last_save_ns: fingerprint::now_ns(),
            ..Reads::default()
        };
        // The command has read it on rank 0's behalf.
        let input = self.config.input_file.clone().filter(|_| self.launch.block == Block(0));
        if let Some((file, path)) = input.as_deref().and_then(Fingerprint::at).zip(input) {
            self.note_read(&mut self.reads.lock().unwrap(), path, file.version, Epoch(0));
        }
        Ok(InputCheck { first, ..InputCheck::default() })
    }

    /// Returns what the ledger is to keep if this is the block's first start. Otherwise it finds the doubts.
    fn compare_with_first(
        &self,
        copies: &mut Copies,
        machine: &Machine,
        scope: &Scope,
    ) -> io::Result<Option<FirstInputs>> {
        let (settings, journals) = (&self.config.settings, scope.file_manager.own_journals()?);
        let is_alike_everywhere = journals.is_empty() && settings.shape.shares_all_files;
        let begin_survey = |known| {
            let survey = Survey::new(
                known,
                machine,
                &self.config.working_folder,
                summary::room(settings.shape.blocks),
            );
            let found = survey.found().clone();
            *self.survey.lock().unwrap() = (!settings.shape.shares_all_files).then_some(survey);
            found
        };
        let journals = xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&journals).expect("it is plain data"));
        let Some(first) = &self.first else {
            let (shift, sums) = copies.summarize(scope, settings.shape.blocks);
            if self.launch.block == Block(0) && !is_alike_everywhere {
                self.note_standard_input(0)?;
            }
            let standard_input = self.standard_input.lock().unwrap().given;
            return Ok((!is_alike_everywhere).then_some(FirstInputs {
                journals,
                sums,
                shift,
                is_unmarked: !scope.file_manager.are_own_directories_marked(),
                standard_input,
                elsewhere: begin_survey(None),
            }));
        };
        let is_new_command = self.launch.is_new_command_everywhere;
        if !is_new_command {
            self.standard_input.lock().unwrap().given = first.standard_input;
            self.input_gate.expect(first.standard_input);
        }
        if first.journals != journals && !settings.rerun.starts_anywhere {
            copies.compare_with_first(first, scope);
        }
        if first.elsewhere.node == machine.node() {
            begin_survey(Some(first.elsewhere.clone()));
        } else if !settings.shape.shares_all_files && !settings.rerun.starts_anywhere && !is_new_command {
            copies.expect_elsewhere(first);
            self.survey_copies(machine);
        }
        Ok(None)
    }

    fn survey_copies(&self, machine: &Machine) {
        let room = summary::room(self.config.settings.shape.blocks);
        *self.survey.lock().unwrap() = Some(Survey::of_copies(machine, &self.config.working_folder, room));
    }

    /// For a block that is restored. Call it once the job's files have been rolled back, so that nothing is left of
    /// what the job itself wrote after the cut.
    pub(crate) fn load(
        &self,
        node: &str,
        file_manager: &FileManager,
        mut part: impl Read,
    ) -> io::Result<InputCheck> {
        let mut bytes = Vec::new();
        part.read_to_end(&mut bytes)?;
        let Saved { cut, mut environment, mut files, mut programs, mut open, mut copies, mut standard_input } =
            postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        for (former, now) in file_manager.moved_paths(self.launch.block) {
            files.follow_move(&former, &now);
            open.follow_move(&former, &now);
        }
        let machine = Machine::this(node);
        let has_arrived = file_manager.has_arrived(self.launch.block).unwrap_or(!copies.was_on(&machine));
        copies.elsewhere().is_some().then(|| self.survey_copies(&machine));
        let changed = self.check_open(machine, file_manager, (&open, cut), &mut copies)?;
        self.store_doubts(file_manager, &copies)?;
        let is_acceptable = !changed.as_ref().is_some_and(|it| it.is_another_file);
        let mut changed_open_input = changed.map(|it| it.reason);
        if let Some((former, now)) = file_manager.moved_temporary(self.launch.block) {
            files.move_directory(&former, now);
        }
        own_changes::discount(&mut files, file_manager, cut, has_arrived)?;
        let (now, accepts) = (Environment::now(&self.config), self.config.accepts_changed_inputs);
        let mut changes = environment.compare(&now);
        if self.launch.is_new_command {
            changes.extend(environment.compare_directories(&now, &files));
        }
        changes.extend(files.compare(self.launch.is_new_command, accepts));
        changes.extend(programs.compare(accepts));
        let waits = self.launch.is_new_command && !accepts;
        if let Some(what) = standard_input.compare(&self.config.layout.input_spool(), waits, accepts)? {
            let description = format!("its standard input {what}");
            if standard_input.is_read_on() {
                changed_open_input.get_or_insert(format!(
                    "the job was reading at the snapshot, and {description}; give every command the same input from \
                     its beginning, or start anew with --fresh"
                ));
            }
            changes.insert(0, InputChange { description, unless_written: Vec::new() });
        }
        if accepts && self.launch.is_new_command {
            standard_input.given = Default::default();
        }
        // Whoever types the command again chooses its input.
        standard_input.given.open_source.take_if(|_| self.launch.is_new_command_everywhere);
        self.input_gate.expect(standard_input.given);
        *self.standard_input.lock().unwrap() = standard_input;
        changes.truncate(CHANGES_MAX);
        if accepts {
            environment = now;
        }
        let check = InputCheck {
            changes,
            written: files.written(),
            changed_open_input,
            is_accepted: accepts && is_acceptable,
            first: None,
        };
        let opened = copies.has_moved().then(Vec::new);
        *self.reads.lock().unwrap() = Reads {
            environment,
            files,
            programs,
            opened,
            last_save_ns: fingerprint::now_ns(),
            ..Reads::default()
        };
        *self.copies.lock().unwrap() = copies;
        Ok(check)
    }

    pub(crate) fn handle_opened(
        &self,
        path: Option<Vec<u8>>,
        version: FileVersion,
        access: Access,
        last_cut: Epoch,
    ) {
        let path: Option<PathBuf> =
            path.map(|path| PathBuf::from(OsString::from_vec(path)).components().collect());
        let reads = &mut *self.reads.lock().unwrap();
        let path = match path {
            Some(program) if access == Access::Start => {
                reads.programs.handle_start(program);
                None
            }
            path => path,
        };
        reads.opened.iter_mut().for_each(|opened| opened.push((path.clone(), version)));
        if matches!(access, Access::ReadWrite | Access::Write) {
            reads.files.handle_written(version.id, access);
        }
        if let Some(path) = path {
            self.note_read(reads, path, version, last_cut);
        }
    }

    /// While the ranks run: does for each new input what must wait for disks, and cannot wait for a snapshot.
    pub(crate) async fn attend(self, job_context: Arc<JobContext>) {
        loop {
            self.has_unattended.notified().await;
            let (record, job_context) = (self.clone(), job_context.clone());
            let work = tokio::task::spawn_blocking(move || record.attend_once(&job_context.file_manager));
            // From here, so that nothing is reported once this task has been dropped.
            if let Ok(Some(elsewhere)) = work.await {
                let first = Some(FirstInputs { elsewhere, ..FirstInputs::default() });
                self.report(InputCheck { first, ..InputCheck::default() });
            }
            tokio::time::sleep(ATTENDING_GAP).await;
        }
    }

    /// Returns what the ledger is to keep, if that has changed.
    fn attend_once(&self, file_manager: &FileManager) -> Option<InputsElsewhere> {
        let read = std::mem::take(&mut self.reads.lock().unwrap().unattended);
        let large =
            Vec::from_iter(read.iter().filter(|it| it.1.bytes > fingerprint::SMALL_BYTES).map(|it| &*it.0));
        for (path, found) in large.iter().filter_map(|it| Some((it, Fingerprint::at(it)?))) {
            self.reads.lock().unwrap().files.handle_first_look(path, found);
        }
        if !large.is_empty() {
            self.share_hashes(file_manager, |path| large.contains(&path));
        }
        let mut survey = self.survey.lock().unwrap();
        survey.take_if(|it| !it.is_of_copies && self.reads.lock().unwrap().has_commit);
        let (survey, state) = (survey.as_mut()?, &self.config.layout.0);
        let before = survey.found().clone();
        survey.extend(
            &read,
            &self.config.working_folder,
            &Scope { file_manager, state, changed: Default::default() },
        );
        survey.awaits_hashes().then(|| self.has_unattended.notify_one());
        if survey.is_of_copies {
            self.copies.lock().unwrap().elsewhere()?.settle(survey);
            return None;
        }
        (*survey.found() != before).then(|| survey.found().clone())
    }

    /// At the first commit. The snapshot has an inventory, so the statuses need carry no checksums any more.
    pub(crate) fn end_survey(&self) {
        self.reads.lock().unwrap().has_commit = true;
        self.report(InputCheck::default());
    }

    fn report(&self, check: InputCheck) {
        self.reports.report(Report::Block(
            self.launch.incarnation,
            self.launch.block,
            BlockNews::Inputs(check),
        ));
    }

    pub(crate) fn handle_look(&self, path: Vec<u8>, look: Look) {
        let path: PathBuf = PathBuf::from(OsString::from_vec(path)).components().collect();
        let reads = &mut *self.reads.lock().unwrap();
        if self.config.settings.shape.shares_all_files
            || (reads.opened.is_none() && reads.looks.len() >= LOOKS_MAX)
        {
            return;
        }
        if let (true, Look::File(version)) =
            (reads.looks.insert((path.clone(), look)) && !reads.has_commit, look)
        {
            reads.unattended.push((path, version));
            self.has_unattended.notify_one();
        }
    }

    /// When the block has finished: tells the next run which of its files have stayed on another machine.
    pub(crate) fn leave_doubts(&self, file_manager: &FileManager) -> io::Result<()> {
        if self.config.settings.shape.shares_all_files || !self.has_moved() {
            return Ok(());
        }
        let (scope, copies) = (self.scope(file_manager)?, self.copies.lock().unwrap());
        left_behind::write(&scope, self.launch.block, copies.left_behind())
    }

    /// Whether rank 0 had read its standard input to the end, so that it must get no more, whatever this command has.
    pub(crate) fn has_input_ended(&self) -> bool {
        !self.standard_input.lock().unwrap().is_read_on()
    }

    /// Comes before [`save`](Self::save), with what rank 0 had read at its cut. This waits for disks.
    pub(crate) fn note_standard_input(&self, read_bytes: u64) -> io::Result<()> {
        self.standard_input.lock().unwrap().advance(
            &self.config.layout.input_spool(),
            read_bytes,
            &self.input_gate,
        )
    }

    pub(crate) fn input_gate(&self) -> Arc<InputGate> {
        self.input_gate.clone()
    }

    /// All of a block's ranks may have the same to say.
    pub(crate) fn warn_once(&self, text: String) {
        let warned = &mut self.reads.lock().unwrap().warned;
        if warned.len() < CHANGES_MAX && !warned.contains(&text) {
            warned.push(text.clone());
            self.reports.send(Input::Warning(text));
        }
    }

    pub(crate) fn has_moved(&self) -> bool {
        self.reads.lock().unwrap().opened.is_some() || self.input_gate.check().is_some()
    }

    /// Fails, and reports it, if the ranks may have found other inputs on this machine than on their first. This waits
    /// for disks.
    pub(crate) fn check_copies(&self, file_manager: &FileManager) -> io::Result<()> {
        let fail = |run_failure: RunFailure| -> io::Result<()> {
            self.reports.report(Report::RunFailure(self.launch.incarnation, run_failure.clone()));
            Err(WrongInput(run_failure).into())
        };
        self.input_gate.check().map_or(Ok(()), fail)?;
        let mut copies = self.copies.lock().unwrap();
        let Some(opened) = self.reads.lock().unwrap().opened.clone() else { return Ok(()) };
        let state = &self.config.layout.0;
        let renewed =
            copies.renewed_temporary_files(&Scope { file_manager, state, changed: Default::default() });
        let (looked, scope) = (file_manager.uses(self.launch.block)?, self.scope(file_manager)?);
        let may_recreate = self.config.accepts_changed_inputs && self.launch.is_new_command;
        let looks = self.reads.lock().unwrap().looks.clone();
        let wrong = (copies.check_opened(&opened, &scope)?)
            .or_else(|| copies.check_first((&looked, &opened, &looks), &self.config.working_folder, &scope))
            .or_else(|| copies.check_left_behind(&looked, &opened, &scope))
            .or_else(|| copies.check_looks(&looks, &scope))
            .or_else(|| copies.check_unvouched(&looked, &scope));
        if let Some(run_failure) =
            wrong.or_else(|| copies.check_lookups(&looked, |it| may_recreate && scope.is_changed(it)))
        {
            return fail(run_failure);
        }
        copies.trust(&renewed);
        if let Some(all) = &mut self.reads.lock().unwrap().opened {
            all.drain(..opened.len());
        }
        Ok(())
    }

    /// The part for the snapshot of `epoch`, once the file manager has saved the block. This waits for disks.
    pub(crate) fn save(&self, file_manager: &FileManager, epoch: Epoch) -> io::Result<Vec<u8>> {
        let looks = self.reads.lock().unwrap().looks.clone();
        self.check_copies(file_manager)?;
        let mut reads = self.reads.lock().unwrap();
        reads.looks.retain(|it| !looks.contains(it));
        reads.files.request_owed_hashes();
        let paths = reads.files.paths();
        let (mut read, started) = (std::mem::take(&mut reads.added), reads.programs.take_started());
        let last_save_ns = std::mem::replace(&mut reads.last_save_ns, fingerprint::now_ns());
        drop(reads);
        let started = programs::found_along_path(started);

        let is_worth_hashing = |path: &Path, it: FileVersion| {
            it.bytes <= self.hashed_bytes_max() || file_manager.is_on_own_disk(path)
        };
        self.share_hashes(file_manager, |_| true);
        let (cut, deadline) = ((self.launch.block, epoch), Instant::now() + HASH_TIMEOUT);
        let mut open = OpenInputs::at_cut(file_manager, cut, deadline, is_worth_hashing)?;
        let time_left = deadline.saturating_duration_since(Instant::now());
        let found = files::fingerprints_at(&paths);
        // Afterwards, since the job runs on. It may have moved an input away before the cut, and back since.
        let absent = file_manager.absent_at_cut(files::perhaps_renamed(&paths, last_save_ns), epoch);
        read.extend(open.paths().map(PathBuf::from));
        read.retain(|path| !files::is_python(path) || files::is_in_python_package(path));
        let mut copies = self.copies.lock().unwrap();
        if !self.config.settings.shape.shares_all_files {
            copies.note_looks(&looks, &self.scope(file_manager)?, epoch);
        }
        let inventory = copies.look(&self.scope(file_manager)?, &read);

        hashes::wait(Urgency::MayBeUsed, time_left);
        open.complete(file_manager, epoch, Instant::now() + HASH_TIMEOUT, is_worth_hashing)?;
        copies.renew(inventory, &self.scope(file_manager)?);
        self.store_doubts(file_manager, &copies)?;
        self.take_in_looks(file_manager, epoch, &paths, found);
        // Now, since the commit drops the records of the job's links.
        let mut rerouted = self.reads.lock().unwrap().files.displaced();
        rerouted.retain(|(path, read_after)| file_manager.has_rerouted(path, *read_after..epoch));
        let mut reads = self.reads.lock().unwrap();
        rerouted.iter().for_each(|(path, _)| reads.files.forget(path));
        reads.programs.extend(started);
        let (environment, mut files, programs) =
            (reads.environment.clone(), reads.files.clone(), reads.programs.clone());
        drop(reads);
        let standard_input = self.standard_input.lock().unwrap().clone();
        files.forget_reads_after(epoch);
        absent.iter().for_each(|path| files.forget(path));
        Ok(postcard::to_stdvec(&Saved {
            cut: epoch,
            environment,
            files,
            programs,
            open,
            copies: copies.clone(),
            standard_input,
        })
        .expect("it is plain data"))
    }

    /// Comes before the ranks run, and before a commit that has settled some.
    fn store_doubts(&self, file_manager: &FileManager, copies: &Copies) -> io::Result<()> {
        let (doubts, mut stored) = (copies.doubts(), self.stored_doubts.lock().unwrap());
        if doubts != *stored {
            file_manager.store_doubts(self.launch.incarnation, self.launch.block, &doubts)?;
            *stored = doubts;
        }
        Ok(())
    }

    /// For what the snapshot of `epoch` has `found` at the inputs' `paths`. This waits for disks.
    fn take_in_looks(
        &self,
        file_manager: &FileManager,
        epoch: Epoch,
        paths: &[PathBuf],
        found: Vec<Option<Fingerprint>>,
    ) {
        let mut reads = self.reads.lock().unwrap();
        reads.files.take_in_hashes();
        let (unhashed, mut pinned) = (reads.files.without_hashes(), reads.files.touched(paths, &found));
        drop(reads);
        let touched = file_manager.note_unhashed_inputs(unhashed.iter().map(|it| (&**it, None)), epoch);
        pinned.iter_mut().for_each(|(path, then)| *then = then.after_pin(file_manager, path));
        let files = &mut self.reads.lock().unwrap().files;
        pinned.iter().for_each(|(path, now)| files.follow(path, *now));
        for (path, found) in paths.iter().zip(found) {
            files.handle_look(path, found, touched.contains(&**path));
        }
    }

    /// Sees to it that some node hashes each large input. This waits for disks.
    fn share_hashes(&self, file_manager: &FileManager, is_meant: impl Fn(&Path) -> bool) {
        let unhashed = self.reads.lock().unwrap().files.unhashed();
        unhashed
            .iter()
            .filter(|it| is_meant(&it.0))
            .for_each(|(path, version)| _ = hashes::share(file_manager, path, *version));
    }

    /// Checks the files that the ranks will go on reading without opening them again, be they the ones that they had or
    /// this machine's copies. Describes one that somebody has changed.
    fn check_open(
        &self,
        machine: Machine,
        file_manager: &FileManager,
        (open, cut): (&OpenInputs, Epoch),
        copies: &mut Copies,
    ) -> io::Result<Option<Changed>> {
        let (block, scope) = (self.launch.block, self.scope(file_manager)?);
        let has_arrived = file_manager.has_arrived(block).unwrap_or(false);
        let locate = |path: &Path| file_manager.relocate(block, path);
        let is_copy = |path: &Path| copies.is_copy(&machine, has_arrived, &scope, path);
        // What the job has made on its own disk comes from the piece if the block has moved, or if it is gone.
        let is_carried = |path: &Path| file_manager.was_placed(block, path);
        let changed = open.check(file_manager, (block, cut), |path| {
            Some(locate(path)).filter(|it| !is_copy(it) && !is_carried(it) && !file_manager.is_no_input(it))
        })?;
        let mut opened = Vec::new();
        for path in open.paths().map(locate).filter(|path| is_copy(path) && !scope.skips(path)) {
            let missing = format!(
                "the job had {} open at the snapshot, and that file is missing on this machine",
                path.display()
            );
            let file = Fingerprint::at(&path).ok_or(WrongInput(RunFailure::Unusable(missing)))?;
            opened.push((Some(path), file.version));
        }
        let node = machine.node();
        let mut last_doubted = has_arrived.then(|| file_manager.last_doubted((block, cut), node)).flatten();
        if let Some(doubted) = last_doubted.as_mut().filter(|_| self.launch.is_new_command) {
            // Between two commands an input may have been put back from a stale copy, which is no delivery.
            doubted.extend(copies.expected_paths().map(|it| RawPath::from(&locate(it))));
        }
        copies.arrive(machine, (has_arrived, last_doubted), || self.scope(file_manager), locate)?;
        for Contested { path, set_aside } in file_manager.contested(block) {
            let kept = set_aside.map(|it| format!("; the snapshot's version is in {}", it.display()));
            self.warn_once(format!(
                "{} had changed during a command of `cutline after-commit`, and the machine that the ranks have come to has \
                 since been given another version, which stays{}",
                path.display(),
                kept.unwrap_or_default()
            ));
            copies.doubt(&path, &scope);
        }
        if has_arrived {
            let restore = (self.launch.incarnation, block, cut);
            file_manager.show_directories(restore, &copies.shown_directories(&scope))?;
            // Without the note, the next restore only doubts more.
            let _ = file_manager.note_doubted((block, cut), node, &copies.doubted());
        }
        let disturbed = file_manager.disturbed_temporary_files(cut)?;
        copies.doubt_temporary_files(disturbed, self.config.accepts_changed_inputs, &scope, locate);
        if copies.has_doubts_about_names() {
            file_manager.list_uses();
        }
        // The ranks may change or remove a copy as soon as they have read it, and then it cannot be compared.
        if copies.has_doubts() {
            hashes::wait(Urgency::MayBeUsed, HASH_TIMEOUT);
            copies.take_in_hashes(Instant::now() + HASH_TIMEOUT);
        }
        copies
            .check_opened(&opened, &scope)?
            .map_or(Ok(changed), |run_failure| Err(WrongInput(run_failure).into()))
    }

    fn scope<'a>(&'a self, file_manager: &'a FileManager) -> io::Result<Scope<'a>> {
        Ok(Scope { file_manager, state: &self.config.layout.0, changed: file_manager.changed_paths()? })
    }

    fn hashed_bytes_max(&self) -> u64 {
        BLOCK_BYTES_MIN.max(SHARED_BYTES_MAX / u64::from(self.config.settings.shape.blocks))
    }

    fn note_read(&self, reads: &mut Reads, path: PathBuf, version: FileVersion, last_cut: Epoch) {
        let base = &self.config.working_folder;
        if self
            .config
            .excluded_paths
            .iter()
            .chain([&self.config.layout.0])
            .any(|it| path.starts_with(base.join(it)))
        {
            return;
        }
        match reads.files.handle_read(&path, version, path.starts_with(base), last_cut) {
            Noted::Done => {}
            Noted::FirstBeyondLimit => self.reports.send(Input::Warning(files::limit_warning(&path))),
            Noted::Added => {
                reads.files.request_hash(&path, version, self.hashed_bytes_max());
                reads.unattended.push((path.clone(), version));
                reads.added.push(path);
                self.has_unattended.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn record_of_inputs() {
        let mut saved = Saved { files: Files::begin(), ..Saved::default() };
        saved.files.handle_read(
            "/run/input.nml".as_ref(),
            FileVersion { id: 1, bytes: 2, modified_ns: 3 },
            true,
            Epoch(0),
        );
        cutline_fuzz::check("record_of_inputs", &[postcard::to_stdvec(&saved).unwrap()], |bytes| {
            postcard::from_bytes::<Saved>(bytes).is_ok()
        });
    }
}
