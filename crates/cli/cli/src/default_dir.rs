//! The commands of a script, and the tasks of an array, all have `.cutline` for their `--dir`.
//!
//! Every guard between one command and the next relies on that. So only a job that works in a `--wdir` of its own gets
//! another, `.cutline.wdir-HASH`, and every later command for that `--wdir` finds it there, whatever its arguments.
//! A link `.cutline.task-N` leads the other commands of an array's task to it.

use crate::arguments::{DEFAULT_DIR, Run};
use crate::run::array_task;
use anyhow::Context;
use cutline_agent::Layout;
use cutline_agent::runtime::Label;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const ASIDE: &str = ".cutline.wdir-";

/// The directory that takes the place of `.cutline` for this command, if any. A new one is chosen only if it `may_move`.
pub(crate) fn for_run(run: &Run, may_move: bool) -> Option<PathBuf> {
    let here = std::env::current_dir().ok().filter(|_| run.dir.is_none())?;
    let real = |wdir: &Option<PathBuf>| wdir.as_ref().map_or(Some(here.clone()), |it| it.canonicalize().ok());
    let ours: BTreeSet<_> =
        [&run.first].into_iter().chain(&run.others).map(|it| real(&it.wdir)).collect::<Option<_>>()?;
    let mut asides = ours.iter().filter(|it| **it != here).map(|it| aside_for(it));
    if let Some(unfinished) = asides.clone().find(|it| is_taken(it)) {
        return Some(unfinished);
    }
    let aside = asides.next().filter(|_| ours.len() == 1)?;
    let theirs = folders_of_job_in(DEFAULT_DIR.as_ref());
    let is_apart = match &theirs {
        Some(theirs) => theirs.iter().all(|(named, real)| *named != run.first.wdir && !ours.contains(real)),
        None => !is_taken(DEFAULT_DIR.as_ref()),
    };
    let is_due = match (run.once, array_task()) {
        // Its job may have finished in `.cutline`, before another took that over.
        (true, task) => aside.exists() || (may_move && task.is_some() && !Path::new(DEFAULT_DIR).exists()),
        (false, Some(_)) => may_move,
        (false, None) => may_move && !run.fresh && is_taken(DEFAULT_DIR.as_ref()),
    };
    (is_apart && is_due).then_some(aside)
}

/// Tells the other commands of an array's task where its `cutline run` has its job.
pub(crate) fn note_for_task(aside: Option<&Path>) -> anyhow::Result<()> {
    let Some(link) = link_of_task().filter(|it| it.read_link().ok().as_deref() != aside) else {
        return Ok(());
    };
    let replace = || {
        link.is_symlink().then(|| fs::remove_file(&link)).transpose()?;
        aside.map_or(Ok(()), |it| std::os::unix::fs::symlink(it, &link))
    };
    replace().with_context(|| format!("cannot write {}; give each task a --dir of its own", link.display()))
}

/// For a command about a job that has been given no `--dir`. Another job's answer is no small mistake, so it does not guess.
pub(crate) fn for_question() -> anyhow::Result<PathBuf> {
    let is_aside = |it: &PathBuf| it.to_str().is_some_and(|it| it.starts_with(ASIDE) && !it.contains('/'));
    if let Some(aside) = link_of_task().and_then(|it| it.read_link().ok()).filter(is_aside) {
        return Ok(aside);
    }
    let names = fs::read_dir(".").into_iter().flatten().flatten().map(|it| PathBuf::from(it.file_name()));
    let is_rival = |it: &PathBuf| is_aside(it) && cutline_private::is_own_directory(it) && is_taken(it);
    match names.filter(|_| array_task().is_none()).find(is_rival) {
        Some(other) => anyhow::bail!(
            "an unfinished job here has a directory of its own; give --dir {}, or --dir ./{DEFAULT_DIR} for the job in that",
            other.display()
        ),
        None => Ok(DEFAULT_DIR.into()),
    }
}

fn aside_for(folder: &Path) -> PathBuf {
    format!("{ASIDE}{:016x}", xxhash_rust::xxh3::xxh3_64(folder.as_os_str().as_encoded_bytes())).into()
}

fn link_of_task() -> Option<PathBuf> {
    array_task().filter(|it| !it.contains('/')).map(|task| format!(".cutline.task-{task}").into())
}

fn is_taken(dir: &Path) -> bool {
    let layout = Layout(std::path::absolute(dir).unwrap_or(dir.into()));
    let is_unfinished = Label::in_directory(&layout).is_some_and(|it| it.job.exit_code.is_none());
    layout.is_in_use() || (is_unfinished && !layout.exit_code_returned().exists())
}

/// Each program's `--wdir`, and the directory in which it works. Any build may have written them.
fn folders_of_job_in(dir: &Path) -> Option<Vec<(Option<PathBuf>, PathBuf)>> {
    let config: serde_json::Value =
        serde_json::from_slice(&cutline_private::read_file(&Layout(dir.into()).config()).ok()?).ok()?;
    let path = |it: &serde_json::Value| it.as_str().map(PathBuf::from);
    let of_program = |it: &serde_json::Value| {
        Some((path(&it["folder"]), path(&it["real_folder"]).or(path(&config["working_folder"]))?))
    };
    config["programs"].as_array()?.iter().map(of_program).collect()
}
