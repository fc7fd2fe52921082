//! `cutline run apptainer exec IMAGE ./model`, as the line stood for `mpirun`.
//!
//! No snapshot could restore a container round a rank. So each node enters the container first, and runs the same command
//! there, without those words. Its agent and all its ranks then share that one container. See journal/containers.md.

use super::allocation::BatchSystem;
use super::time_limit;
use crate::arguments::{Run, Segment, TASK_OF, task_token};
use crate::handover;
use anyhow::{Context, bail, ensure};
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Options that leave the processes, the network, the environment and the working directory as they are.
const FLAGS: [&str; 7] = ["--nv", "--rocm", "--no-home", "-u", "--userns", "--no-eval", "--no-umask"];
const WITH_VALUE: [&str; 7] = ["-B", "--bind", "--mount", "--env", "--env-file", "-H", "--home"];
/// The same as options that do not, behind `APPTAINER_` or `SINGULARITY_`.
const UNSUITABLE_VARIABLES: [&str; 11] = [
    "CLEANENV",
    "CONTAIN",
    "CONTAINALL",
    "COMPAT",
    "UNSHARE_PID",
    "UNSHARE_NET",
    "PWD",
    "CWD",
    "WRITABLE",
    "WRITABLE_TMPFS",
    "OVERLAY",
];

/// The words up to the image, which all programs begin with.
pub(super) struct Container {
    words: Vec<OsString>,
}

impl Container {
    pub(super) fn find(run: &Run) -> anyhow::Result<Option<Self>> {
        let programs = || [&run.first].into_iter().chain(&run.others);
        let all = programs().map(prefix).collect::<anyhow::Result<BTreeSet<_>>>()?;
        let Some(Some(words)) = all.last().filter(|_| !run.placing.multi_prog) else { return Ok(None) };
        ensure!(
            all.len() == 1,
            "each node has one container, so start every program with the same `{}`",
            show(words)
        );
        let is_for_runtime = |name: &OsStr| {
            ["APPTAINER", "SINGULARITY"].iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes()))
        };
        if let Some((name, _)) = programs().flat_map(|it| &it.env).find(|(name, _)| is_for_runtime(name)) {
            bail!(
                "the container is entered before a rank is given {}; export that before this command",
                name.display()
            );
        }
        let names = ["APPTAINER", "SINGULARITY"]
            .iter()
            .flat_map(|start| UNSUITABLE_VARIABLES.map(|it| format!("{start}_{it}")));
        if let Some(name) = names.into_iter().find(|name| super::allocation::variable(name).is_some()) {
            bail!("cutline runs inside the container, and cannot with ${name}; unset it");
        }
        Ok(Some(Self { words: words.to_vec() }))
    }

    /// Returns only if it has failed. `system` is the batch system, if this node is to mind its time limit.
    pub(super) fn enter(&self, run: &Run, system: Option<BatchSystem>) -> anyhow::Result<i32> {
        let (image, before) = self.words.split_last().expect("there is an image");
        let mut command = Command::new(&before[0]);
        command
            .args(&before[1..])
            .args(binds(run)?.into_iter().flat_map(|it| ["--bind".into(), it]))
            .arg(image);
        command.arg(handover::installed_command()).arg("run");
        let given = Vec::from_iter(std::env::args_os());
        command.args(task_token(&given).iter().flat_map(|token| [TASK_OF, token]));
        // The batch system's commands are not in there.
        let limit = system.and_then(|it| time_limit::ask_once(run, it)).into_iter().chain(run.timeout).min();
        command.arg("--in-container").args(limit.map(|it| format!("--timeout={}", it.as_secs().max(1))));
        let words = Run::from_words(&run.words).without_option("--timeout").words;
        let inside = |part: &[OsString]| {
            let program = part.iter().position(|word| word == "--").expect("the line has been rewritten") + 1;
            [&part[..program], &part[program + self.words.len()..]].concat()
        };
        command.args(Vec::from_iter(words.split(|word| word == ":").map(inside)).join(&OsString::from(":")));
        Err(command.exec()).with_context(|| format!("cannot run {}", before[0].display()))
    }
}

fn prefix(program: &Segment) -> anyhow::Result<Option<&[OsString]>> {
    let words = &program.words;
    let is_runtime = ["apptainer", "singularity"].iter().any(|name| Path::new(&words[0]).ends_with(name));
    let verb =
        (1..words.len()).find(|&at| !["-q", "--quiet", "-s", "--silent"].iter().any(|it| words[at] == *it));
    let Some(mut at) = verb.filter(|&at| is_runtime && words[at] == "exec").map(|at| at + 1) else {
        return Ok(None);
    };
    while let Some(option) = words.get(at).map(|it| it.to_string_lossy()).filter(|it| it.starts_with('-')) {
        let name = option.split('=').next().unwrap_or_default();
        ensure!(
            FLAGS.contains(&name) || WITH_VALUE.contains(&name),
            "cutline runs inside the container, and takes only these options for it: {}; leave out {name}",
            [FLAGS, WITH_VALUE].concat().join(" ")
        );
        at += if WITH_VALUE.contains(&&*option) { 2 } else { 1 };
    }
    ensure!(at + 1 < words.len(), "`{}` lacks the image or the program", show(words));
    Ok(Some(&words[..=at]))
}

fn show(words: &[OsString]) -> String {
    words.join(" ".as_ref()).to_string_lossy().into()
}

/// What cutline itself has to see in there.
fn binds(run: &Run) -> anyhow::Result<BTreeSet<OsString>> {
    let command = handover::installed_command().canonicalize()?;
    let installed = [command.with_file_name(""), command.with_file_name("../lib/cutline")];
    let given =
        [&run.dir, &run.archive, &run.events, &run.cluster.key, &run.output_filename, &run.files.kept_files];
    let given = given.into_iter().flatten().chain(&run.files.shared).chain(&run.files.local).cloned();
    let usual =
        [Some(".".into()), Some(super::default_dir_of_node()), std::env::home_dir()].into_iter().flatten();
    let mut binds = BTreeSet::new();
    for path in installed.into_iter().filter_map(|it| it.canonicalize().ok()).chain(given).chain(usual) {
        let path = std::path::absolute(path)?;
        let folder = path.ancestors().find(|it| it.is_dir()).filter(|it| it.parent().is_some());
        binds.extend(
            folder.filter(|it| !it.starts_with("/dev") && !it.starts_with("/proc")).map(PathBuf::from),
        );
    }
    // The image's own programs are not to be hidden by the machine's.
    if binds.remove(command.with_file_name("").components().as_path()) {
        let is_beside = command.with_file_name("libcutline.so").exists();
        binds.insert(if is_beside { command.with_file_name("") } else { command });
    }
    if let Some(path) =
        binds.iter().find(|it| it.as_os_str().as_encoded_bytes().iter().any(|byte| b":,".contains(byte)))
    {
        bail!(
            "{} has a colon or a comma, so it cannot be bound into a container; use another",
            path.display()
        );
    }
    let etcd = cutline_ledger::find_etcd().filter(|_| cutline_ledger::find_bundled_etcd().is_none());
    let etcd = etcd.map(|it| [it.as_os_str(), "/usr/local/bin/etcd".as_ref()].join(":".as_ref()));
    Ok(binds.into_iter().map(OsString::from).chain(etcd).collect())
}
