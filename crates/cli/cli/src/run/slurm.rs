//! Under `srun`, the hosts, port, key, folder and time limit all follow from the allocation.

use super::allocation::BatchSystem;
use super::slurm_directories::Directories;
use super::{meeting, time_limit};
use crate::arguments::Run;
use anyhow::{Context, ensure};
use cutline_agent::say;
use cutline_agent::{Archive, Layout, records};
use cutline_net::{Key, KeyError};
use std::io::Write;
use std::net::ToSocketAddrs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

pub(super) const SEEDS: usize = 3;
/// From here on, steps stand for the allocation itself, as that of the shell which `salloc` starts does.
pub(super) const FIRST_SPECIAL_STEP: u32 = 0xffff_fff0;
const COMMAND_FILE: &str = "step.command";
/// No machine can join an allocation, so a job that is short of one does better to requeue.
const WAIT: Duration = Duration::from_secs(60);

pub(super) struct Step {
    /// Different for every step, and for every requeue of its job.
    name: String,
    hosts: Vec<String>,
    host: String,
    /// With no archive: a link in a shared directory, which names the step that has left this command unfinished. All
    /// nodes read the same there, also one that has lost its directory or has missed the job's end.
    link: Option<PathBuf>,
}

impl Step {
    /// `None` outside `srun`, on one machine, and where the user has said which nodes to use.
    pub(super) fn find(run: &Run) -> anyhow::Result<Option<Self>> {
        let variable = |name| std::env::var(name).ok();
        let (Some(list), None, None) = (variable("SLURM_STEP_NODELIST"), run.cluster.nodes, run.local_nodes)
        else {
            return Ok(None);
        };
        let is_script =
            variable("SLURM_STEP_ID").and_then(|id| id.parse::<u32>().ok()) >= Some(FIRST_SPECIAL_STEP);
        if is_script || run.ssh.hostfile.is_some() || !run.ssh.host.is_empty() {
            return Ok(None);
        }
        let hosts = hostlist_parser::parse(&list)
            .ok()
            .with_context(|| format!("cannot read Slurm's list of nodes, {list}"))?;
        let name = ["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"]
            .map(|name| variable(name).unwrap_or("0".into()))
            .join("-");
        let host =
            variable("SLURMD_NODENAME").context("SLURMD_NODENAME is not set; start cutline with `srun`")?;
        // Every task refuses, the first on each node too, so that none runs a job that another has not asked for.
        let tasks = variable("SLURM_STEP_NUM_TASKS").and_then(|count| count.parse::<usize>().ok());
        ensure!(
            tasks.is_none_or(|tasks| tasks <= hosts.len())
                && variable("SLURM_LOCALID").is_none_or(|id| id == "0"),
            "srun has started several tasks on a node, and cutline starts the ranks itself; start one task on each \
             node (--ntasks-per-node=1), or give each task a job of its own with --local-nodes"
        );
        ensure!(
            variable("SLURM_HET_SIZE").is_none_or(|components| components == "1"),
            "this step is heterogeneous: srun splits its line at a colon, so cutline would see only the first \
             program; leave `srun` out, or name the programs in a file for `cutline run --multi-prog`"
        );
        Ok(Some(Self { name, hosts, host, link: None }))
    }

    /// Those that [`Self::complete`] may take over, whichever build has made them. `None` if the step uses `--dir` as it is.
    pub(super) fn earlier_directories(&self, run: &Run) -> anyhow::Result<Option<Vec<PathBuf>>> {
        if self.hosts.len() == 1 || run.archive.is_some() {
            return Ok((self.hosts.len() > 1 || (run.dir.is_none() && run.archive.is_some())).then(Vec::new));
        }
        let (command, host) = (self.describe(run)?, format!("-{}", self.host));
        let has_same_command = |dir: &PathBuf| {
            dir.file_name()
                .and_then(|it| it.to_str()?.strip_prefix("cutline-")?.strip_suffix(&host))
                .is_some_and(|it| !it.contains('.'))
                && cutline_private::read_file(&dir.join(COMMAND_FILE))
                    .is_ok_and(|it| it == command.as_bytes())
        };
        let entries = std::fs::read_dir(parent_directory(run)).into_iter().flatten().flatten();
        Ok(Some(entries.map(|entry| entry.path()).filter(has_same_command).collect()))
    }

    /// Fills in what the user left out.
    pub(super) fn complete(&mut self, run: &mut Run) -> anyhow::Result<()> {
        let parent = parent_directory(run);
        let is_bound_to_nodes = self.hosts.len() > 1 && run.archive.is_none();
        let command = self.describe(run)?;
        ensure!(
            !is_bound_to_nodes || !matches!(time_limit::time_left(BatchSystem::Slurm), Ok(Some(_))),
            "this Slurm job has a time limit, and with no --archive the next allocation would not find its \
             snapshots; add --archive with a directory on shared storage"
        );
        if is_bound_to_nodes {
            self.link = place_link(run, &command)?;
        }
        match is_bound_to_nodes.then(|| self.find_unfinished(&parent, &command)).flatten() {
            // A node that has lost its directory could not follow to the old name.
            Some((_, dir)) if run.fresh => super::cleanup::remove_directory(&dir),
            Some((name, _)) => self.name = name,
            None if run.fresh => {}
            None => self.follow_link(&parent),
        }
        let is_needed = self.hosts.len() > 1 || (run.dir.is_none() && run.archive.is_some());
        let dir = if is_needed { self.claim_directory(&parent) } else { parent };
        if self.hosts.len() == 1 {
            // With no archive, `--dir` is all that the next allocation has.
            run.dir = run.dir.take().or(run.archive.is_some().then_some(dir));
            return Ok(());
        }
        if run.once && run.archive.is_none() && self.hosts[0] == self.host {
            say!("cutline: warning: under srun, --once needs --archive to know of an earlier step");
        }
        if is_bound_to_nodes && self.hosts[0] == self.host {
            say!(
                "cutline: warning: with no --archive, this step can be resumed only on the same nodes, and only \
                 while they keep its directories"
            );
        }
        let spares = *run.spares.get_or_insert(0);
        ensure!(
            (spares as usize) < self.hosts.len(),
            "--spares {spares} leaves none of the allocation's {} nodes to work",
            self.hosts.len()
        );
        let port = meeting::port_for(xxhash_rust::xxh3::xxh3_64(self.name.as_bytes()));
        run.cluster.nodes = Some(self.hosts.len() as u32 - spares);
        let seeds_and_self = Vec::from_iter(self.hosts.iter().take(SEEDS).chain([&self.host]).cloned());
        run.cluster.join = locate(seeds_and_self).iter().map(|host| format!("{host}:{port}")).collect();
        run.cluster.listen = run.cluster.join.pop();
        let own = run.cluster.listen.as_deref().unwrap_or_default();
        ensure!(
            own.to_socket_addrs().is_ok(),
            "Slurm's node {} has no address; it needs a NodeAddr",
            self.host
        );
        run.wait.get_or_insert(WAIT);
        run.dir = Some(dir.clone());
        Layout::create_private(&dir)
            .with_context(|| format!("cannot write in {}; choose another --dir", dir.display()))?;
        if is_bound_to_nodes {
            cutline_private::create_file(&dir.join(COMMAND_FILE))?.write_all(command.as_bytes())?;
        }
        // Each step has a key of its own, so that it never meets the ledger of an earlier one that it does not resume.
        let (users, path) = (
            run.cluster.key.as_ref().map_or_else(|| users_key(run), |it| Ok(Key::load(it)?))?,
            dir.join("step.key"),
        );
        super::folder::remove(&path)?;
        users.subkey(&self.name).save(&path)?;
        run.cluster.key = Some(path);
        // Without it, the nodes go by their own directories.
        let _ = self.write_link();
        Ok(())
    }

    /// For a node that has nothing to resume. One that has lost its directory cannot tell whether the others have, so all
    /// go by the link's name, or they would not meet. A directory of that name makes way, and is kept.
    fn follow_link(&mut self, parent: &Path) {
        let Some(name) = self.linked_name().filter(|it| *it != self.name) else { return };
        let old = Layout(parent.join(format!("cutline-{name}-{}", self.host)));
        if !old.is_in_use() {
            // Another user's stays, and is not used.
            let _ = std::fs::rename(
                &old.0,
                parent.join(format!("cutline-{name}{}-{}", drawn_infix(), self.host)),
            );
            self.name = name;
        }
    }

    fn linked_name(&self) -> Option<String> {
        let is_own = |link: &&PathBuf| {
            link.symlink_metadata().is_ok_and(|it| cutline_private::check_owner(it.uid(), link).is_ok())
        };
        let name = std::fs::read_link(self.link.as_ref().filter(is_own)?)
            .ok()?
            .into_os_string()
            .into_string()
            .ok()?;
        name.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-').then_some(name)
    }

    /// Only the first node writes it, so that a file server is not asked by thousands.
    fn write_link(&self) -> std::io::Result<()> {
        let is_due = self.hosts[0] == self.host && self.linked_name().as_ref() != Some(&self.name);
        let Some(link) = self.link.as_ref().filter(|_| is_due) else { return Ok(()) };
        // If it stays, the next call fails.
        let _ = std::fs::remove_file(link);
        std::os::unix::fs::symlink(&self.name, link)?;
        cutline_private::sync_directory(link.with_file_name(""))
    }

    /// Call it before the step's directory is removed. The link goes unless there is a job to resume.
    pub(super) fn handle_end(&self, run: &Run) {
        let Some((link, dir)) = self.link.as_ref().zip(run.dir.clone()) else { return };
        let has_ended =
            records::newest_on_disk(&Layout(dir)).is_ok_and(|it| it.is_some_and(|it| !is_resumable(&it)));
        if has_ended && self.linked_name().as_ref() == Some(&self.name) && std::fs::remove_file(link).is_ok()
        {
            let _ = cutline_private::sync_directory(link.with_file_name(""));
        }
    }

    /// What a step has in common with the one that it resumes. Another build may have written that, so the text is frozen.
    fn describe(&self, run: &Run) -> anyhow::Result<String> {
        let programs =
            Vec::from_iter([&run.first].into_iter().chain(&run.others).map(|it| (&it.wdir, &it.words)));
        // The tasks of a job array have one command, and do different work.
        let task = std::env::var_os("SLURM_ARRAY_TASK_ID");
        Ok(format!("{:?}", (&self.hosts, std::env::current_dir()?, programs, task)))
    }

    /// The name and the directory of the step that has left the same command unfinished here. Without an archive its
    /// directories hold the only commit, so this step takes them over, with their key and port.
    fn find_unfinished(&self, parent: &Path, command: &str) -> Option<(String, PathBuf)> {
        let (slurm_job, host) = (format!("{}-", self.name.split('-').next()?), format!("-{}", self.host));
        std::fs::read_dir(parent).ok()?.flatten().find_map(|entry| {
            let name = entry.file_name().to_str()?.strip_prefix("cutline-")?.strip_suffix(&host)?.to_owned();
            let layout = Layout(entry.path());
            // A name that was drawn differs from node to node.
            let is_same = !name.contains('.')
                && cutline_private::read_file(&layout.0.join(COMMAND_FILE)).ok()? == command.as_bytes();
            let record = is_same.then(|| records::newest_on_disk(&layout).ok())???;
            // A node that was lost has not heard of the end. Every node sees whether the shared journal is still there.
            let is_unfinished = match layout.read_config().ok()?.find_shared_journal(record.job) {
                Some(journal) if journal.exists() => is_resumable(&record),
                None if self.linked_name().as_ref() == Some(&name) => is_resumable(&record),
                _ => record.is_suspended && name.starts_with(&slurm_job),
            };
            (is_unfinished && !layout.is_in_use()).then_some((name, layout.0))
        })
    }

    /// Any user can foresee the usual name and take it first, but not one that is drawn now. If neither can be had,
    /// the error comes up again where the directory is first used.
    fn claim_directory(&self, parent: &Path) -> PathBuf {
        let named = |infix: &str| parent.join(format!("cutline-{}{infix}-{}", self.name, self.host));
        let usual = named("");
        let Err(why) = Layout::create_private(&usual) else { return usual };
        let drawn = named(&drawn_infix());
        if Layout::create_private(&drawn).is_err() {
            return usual;
        }
        say!("cutline: warning: the job's state is in {}, because {why}", drawn.display());
        drawn
    }

    /// `None` if the step has no directory of its own. Call it after [`Self::complete`].
    pub(super) fn directories(&self, run: &Run, is_dir_named: bool) -> Option<Directories> {
        let own = run.dir.clone().filter(|_| self.hosts.len() > 1 || !is_dir_named)?;
        let slurm_job = self.name.split('-').next().unwrap_or_default().to_owned();
        let (host, hosts, archive) = (self.host.clone(), self.hosts.clone(), run.archive.clone());
        Some(Directories { own, slurm_job, host, hosts, archive, keeps_logs: is_dir_named })
    }

    /// A few machines are enough for that, and spare the controller thousands of questions.
    pub(super) fn keeps_time(&self) -> bool {
        self.hosts.iter().take(SEEDS).any(|host| *host == self.host)
    }
}

/// The working folder is shared, and copies that lie there would not be two.
fn parent_directory(run: &Run) -> PathBuf {
    run.dir
        .clone()
        .unwrap_or_else(|| super::volatile::on_a_disk(std::env::temp_dir(), run.may_have_dir_in_memory()))
}

/// A job that has failed after a commit still is, by `--retry`.
fn is_resumable(record: &cutline_protocol::Record) -> bool {
    !record.is_over() && !record.is_refused
}

pub(super) fn drawn_infix() -> String {
    format!(".{:016x}", xxhash_rust::xxh3::xxh3_64(&Key::generate().derive("name")))
}

/// With `--key` the home directory need not be shared. In the working directory, the job's listings leave this name out.
fn place_link(run: &Run, command: &str) -> anyhow::Result<Option<PathBuf>> {
    let hash = xxhash_rust::xxh3::xxh3_64(command.as_bytes());
    if run.cluster.key.is_none() {
        return Ok(Some(key_folder()?.join(format!("step-{hash:016x}"))));
    }
    let (shared, local) = (run.files.shared.clone(), run.files.local.clone());
    let places = cutline_files::Places {
        working_folder: std::env::current_dir()?,
        shared,
        local,
        ..Default::default()
    };
    Ok((!places.has_own_working_directory())
        .then(|| places.working_folder.join(format!(".cutline-{hash:016x}.step"))))
}

fn key_folder() -> anyhow::Result<PathBuf> {
    Ok(std::env::home_dir().context("HOME is not set; give --key")?.join(".config/cutline"))
}

/// A key in a directory that the machines share yields the same step key on each. That is the user's home directory, or
/// the archive if there is none. Nodes without disks may each have a home of their own, in memory.
fn users_key(run: &Run) -> anyhow::Result<Key> {
    let at_home = || key_at(&key_folder()?.join("key"));
    let Some(archive) = &run.archive else { return at_home() };
    let in_archive = || key_at(&Archive(std::path::absolute(archive)?).key_file());
    if run.stores_in_archive() || !crate::slurm_jobs::has_home() { in_archive() } else { at_home() }
}

fn key_at(path: &Path) -> anyhow::Result<Key> {
    let folder = path.with_file_name("");
    Layout::create_private(&folder)
        .with_context(|| format!("cannot keep a key in {}; give --key", folder.display()))?;
    // A full disk takes no new key, but may have the old one.
    if cutline_private::exists(path)? {
        return Ok(Key::load(path)?);
    }
    Ok(match Key::create(path) {
        Err(KeyError::Exists { path }) => Key::load(path),
        created => created,
    }?)
}

/// Slurm's names for its nodes need not be host names. If one is not, Slurm's addresses stand for them all.
pub(super) fn locate(nodes: Vec<String>) -> Vec<String> {
    if nodes.iter().all(|node| (node.as_str(), 0).to_socket_addrs().is_ok()) {
        return nodes;
    }
    let options = ["--noheader", "--all", "--Node", "--format=%N %o", "--nodes", &nodes.join(",")];
    let answer = Command::new("sinfo").args(options).output().map_or(Vec::new(), |answer| answer.stdout);
    let answer = String::from_utf8_lossy(&answer);
    let address = |node: &str| answer.lines().find_map(|line| line.strip_prefix(node)?.strip_prefix(' '));
    nodes.iter().map(|node| address(node).unwrap_or(node).trim().to_owned()).collect()
}
