//! The record of what one block's ranks have read, and its comparison with what is there at a restore.
//!
//! A restored rank holds in its memory whatever it read before the snapshot. If the user has edited the namelist
//! since, the job would go on with the old one without a word. So each piece has a part with the [`files`] that the
//! block had read and the [`environment`] that it was started in. It is copied and archived with the piece.
//!
//! That concerns only a new command. Every restore also checks the files that the ranks will go on to read: those that
//! were [`open`] at the cut, and the [`copies`] that another machine has.

mod copies;
mod environment;
mod files;
mod fingerprint;
mod open;

use crate::Config;
use crate::inputs::{Input, Inputs};
use copies::Copies;
use cutline_files::Custodian;
use cutline_protocol::{Access, Block, Epoch, FileVersion, InputCheck, Mishap};
use environment::Environment;
use files::{Files, Noted};
use open::OpenInputs;
pub(crate) use open::WrongInput;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// The name of the part.
pub(crate) const PART: &str = "inputs";
/// How many changes one block reports.
const CHANGES_MAX: usize = 64;

/// For one block in one incarnation.
#[derive(Clone)]
pub(crate) struct InputRecord {
    config: Arc<Config>,
    warnings: Inputs,
    /// Never locked while a disk is waited for, since the worker's event loop takes it.
    saved: Arc<Mutex<Saved>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Saved {
    node: String,
    environment: Environment,
    files: Files,
    open: OpenInputs,
    copies: Copies,
    /// The files that the block has read, and that the machine which it has just come to lacks.
    #[serde(skip)]
    missing: Vec<PathBuf>,
}

impl InputRecord {
    pub(crate) fn new(config: Arc<Config>, warnings: Inputs) -> Self {
        Self { config, warnings, saved: Arc::default() }
    }

    /// For a block that starts from the beginning.
    pub(crate) fn begin(&self, node: &str, block: Block) {
        let (node, environment) = (node.to_owned(), Environment::now(&self.config));
        *self.saved.lock().unwrap() = Saved { node, environment, files: Files::begin(), ..Saved::default() };
        // The command has read it on rank 0's behalf.
        let input = self.config.input_file.clone().filter(|_| block == Block(0));
        if let Some((version, path)) = input.as_deref().and_then(files::version_at).zip(input) {
            self.note(Some(path), version, Access::Read, Epoch(0));
        }
    }

    /// For a block that is restored. Call it once the job's files have been rolled back, so that nothing is left of
    /// what the job itself wrote after the cut.
    pub(crate) fn load(
        &self,
        node: &str,
        custodian: &Custodian,
        block: Block,
        mut part: impl Read,
    ) -> io::Result<InputCheck> {
        let mut bytes = Vec::new();
        part.read_to_end(&mut bytes)?;
        let mut saved: Saved = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        let has_moved = std::mem::replace(&mut saved.node, node.to_owned()) != node;
        let (has_arrived, locate) = (custodian.has_arrived(block).unwrap_or(has_moved), |path: &Path| {
            custodian.relocate(block, path)
        });
        let changed_open_input = saved.open.check(custodian, block, locate, has_arrived)?;
        saved.copies.compare(locate, has_arrived)?;
        saved.missing = saved.copies.missing(&saved.files.paths()).filter(|_| has_arrived).cloned().collect();
        forget_outputs(&mut saved.files, custodian, has_arrived)?;
        let (environment, accepts) = (Environment::now(&self.config), self.config.accepts_changed_inputs);
        let mut changes = saved.environment.compare(&environment);
        changes.extend(saved.files.compare(has_moved, accepts));
        changes.truncate(CHANGES_MAX);
        if accepts {
            saved.environment = environment;
        }
        let check =
            InputCheck { changes, written: saved.files.written(), changed_open_input, is_accepted: accepts };
        *self.saved.lock().unwrap() = saved;
        Ok(check)
    }

    /// After [`load`](Self::load): what the user should know about this machine's copies.
    pub(crate) fn warning(&self) -> Option<String> {
        let saved = self.saved.lock().unwrap();
        let more = if saved.missing.len() > 1 { ", and more," } else { "" };
        let (node, path) = (&saved.node, saved.missing.first()?.display());
        Some(format!(
            "{node} lacks {path}{more} which its ranks have read on their last machine; copy it there"
        ))
    }

    /// Returns what to report if the rank is about to read a stale copy.
    pub(crate) fn handle_opened(
        &self,
        path: Option<Vec<u8>>,
        version: FileVersion,
        access: Access,
        last_cut: Epoch,
    ) -> Option<Mishap> {
        let tidy = |path| PathBuf::from(OsString::from_vec(path)).components().collect();
        self.note(path.map(tidy), version, access, last_cut);
        let copies = &mut self.saved.lock().unwrap().copies;
        if access == Access::Write {
            copies.handle_overwritten(version.id);
        }
        Some(Mishap::StaleInput(format!(
            "the job has opened {}, which is not the same as on the machine that its ranks came from; copy that \
             machine's version here and run the same command again, or start anew with --fresh",
            copies.stale_copy(version.id)?.display()
        )))
    }

    /// The part for the snapshot of `epoch`, once the custodian has saved the block. This waits for disks.
    pub(crate) fn save(&self, custodian: &Custodian, block: Block, epoch: Epoch) -> io::Result<Vec<u8>> {
        let last = self.saved.lock().unwrap().clone();
        let open =
            last.open.at_cut(custodian, &custodian.open_files(block, epoch)?, last.files.first_start_ns());
        let paths = last.files.paths();
        let copies =
            last.copies.renewed(custodian, &paths, &self.config.layout.0, last.files.first_start_ns());
        // Last, so that it has every change that shows in a fingerprint.
        let changed = custodian.changed_paths()?;
        let is_changed = |path: &Path| path.ancestors().any(|it| changed.contains(it));
        let written = self.saved.lock().unwrap().files.written();
        let mut open = open.without(|path, id| is_changed(path) || written.contains(&(id, Access::Write)));
        open.pin(custodian, epoch);
        let found = files::versions_at(&paths);
        let mut saved = self.saved.lock().unwrap();
        paths.iter().zip(found).for_each(|(path, version)| saved.files.handle_look(path, version));
        saved.open = open;
        saved.copies.adopt(copies, is_changed);
        let mut at_cut = saved.clone();
        drop(saved);
        at_cut.files.forget_reads_after(epoch);
        Ok(postcard::to_stdvec(&at_cut).expect("it is plain data"))
    }

    fn note(&self, path: Option<PathBuf>, version: FileVersion, access: Access, last_cut: Epoch) {
        let (base, mut saved) = (&self.config.working_folder, self.saved.lock().unwrap());
        if access != Access::Read {
            saved.files.handle_written(version.id, access);
        }
        let is_excluded = |path: &PathBuf| {
            let excluded = self.config.excluded_paths.iter().map(|it| base.join(it));
            excluded.chain([self.config.layout.0.clone()]).any(|excluded| path.starts_with(excluded))
        };
        let Some(path) = path.filter(|path| !is_excluded(path)) else { return };
        match saved.files.handle_read(&path, version, path.starts_with(base), last_cut) {
            Noted::Done => {}
            Noted::FirstBeyondLimit => self.warnings.send(Input::Warning(files::limit_warning(&path))),
            Noted::NeedsHash => {
                let saved = self.saved.clone();
                files::hash_later(path, version, move |path, hash| {
                    saved.lock().unwrap().files.handle_hash(path, hash)
                });
            }
        }
    }
}

/// Drops the inputs that the job itself has changed. How it has opened them does not tell: it may
/// have opened one for writing and only read it, or have truncated one by its name.
fn forget_outputs(files: &mut Files, custodian: &Custodian, has_arrived: bool) -> io::Result<()> {
    let changed = files.changed_paths();
    let outputs = if changed.is_empty() { Default::default() } else { custodian.outputs_so_far()? };
    for (path, was_changed_in_run) in changed {
        // The list of what the block wrote on its last machine has stayed there.
        let is_unknown = was_changed_in_run && has_arrived && custodian.is_on_own_disk(&path);
        if is_unknown || path.canonicalize().is_ok_and(|path| outputs.contains(&path)) {
            files.forget(&path);
        }
    }
    Ok(())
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
