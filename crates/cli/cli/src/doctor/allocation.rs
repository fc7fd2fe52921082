//! In an allocation of several nodes, the doctor tries them all together, and says on one page what they have found.

use super::trial::{self, Trial};
use super::{Finding, Verdict, file_system, machine, sharing};
use crate::answer::answer;
use crate::arguments::{Checkup, DEFAULT_DIR};
use crate::run::every_node::EveryNode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(super) const PATIENCE: Duration = Duration::from_secs(120);
const NAMES_MAX: usize = 4;

#[derive(clap::Subcommand)]
pub(crate) enum NodeTask {
    /// Checks this node, and tries `folder` together with the others.
    Look { nodes: u32, state_bytes: u64, folder: PathBuf },
    /// See [`trial::strike`].
    Strike { rank: i32, node: i32, folder: PathBuf },
}

/// A path that the user has given may be any text, so it goes through a file.
const DIR_FILE: &str = "dir";

#[derive(Serialize, Deserialize)]
struct Answer {
    node: String,
    findings: Vec<Finding>,
    /// Or why it could not use the shared directory.
    seen: Result<sharing::Seen, String>,
}

impl NodeTask {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        let (nodes, state_bytes, folder) = match self {
            Self::Strike { rank, node, folder } => return trial::strike(*rank, *node, folder),
            Self::Look { nodes, state_bytes, folder } => (*nodes, *state_bytes, folder),
        };
        let given = std::fs::read_to_string(folder.join(DIR_FILE)).ok().map(PathBuf::from);
        let dir = given.unwrap_or_else(crate::run::default_dir_of_node);
        let mut findings = machine::check(super::nearest_existing(&dir), state_bytes);
        findings.extend(folder.parent().filter(|it| it.is_dir()).map(|work| file_system::check(work, true)));
        let host = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let node = std::env::var("SLURMD_NODENAME").unwrap_or_else(|_| host());
        let seen = sharing::take_part(folder, nodes).map_err(|error| error.to_string());
        answer!("{}", serde_json::to_string(&Answer { node, findings, seen })?);
        Ok(())
    }
}

/// Tells each finding as soon as it is made.
pub(super) fn check(
    nodes: &EveryNode,
    options: &Checkup,
    tell: &mut dyn FnMut(Finding),
) -> anyhow::Result<()> {
    let (work, count) = (std::env::current_dir()?, nodes.count());
    let folder = trial::private_folder_in(&work)?;
    let dir =
        (options.dir != Path::new(DEFAULT_DIR)).then(|| std::path::absolute(&options.dir)).transpose()?;
    dir.iter().try_for_each(|dir| std::fs::write(folder.path().join(DIR_FILE), &*dir.to_string_lossy()))?;
    let locked = sharing::prepare(folder.path());
    let words = format!("doctor-node look {count} {}", options.state_bytes());
    let said = nodes.ask(&words, folder.path(), PATIENCE)?;
    // A login script may have printed other lines.
    let mut answers: Vec<Answer> = said.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    answers.sort_by(|a, b| a.node.cmp(&b.node));
    let version = crate::handover::VERSION;
    tell(
        Finding::new(
            "nodes",
            format!("{} of {count} answer, under {}, to {version}", answers.len(), nodes.batch_system()),
        )
        .fails_if(
            answers.len() != count as usize,
            "install cutline where every node finds it at the same path",
        ),
    );
    merge(&answers).into_iter().for_each(&mut *tell);

    let seen = Vec::from_iter(answers.iter().filter_map(|it| Some((&*it.node, it.seen.as_ref().ok()?))));
    let apart = Vec::from_iter(answers.iter().filter_map(|it| Some((&*it.node, it.seen.as_ref().err()?))));
    if let Some((_, error)) = apart.first() {
        let names = list(&Vec::from_iter(apart.iter().map(|it| it.0)));
        let finding = Finding::new("sharing", format!("{names} cannot use {}: {error}", work.display()));
        tell(finding.fails_if(
            true,
            "run this in a directory that all nodes share, as the job's --archive has to be",
        ));
    } else if locked.is_ok() && !seen.is_empty() {
        sharing::judge(folder.path(), count, &seen).into_iter().for_each(&mut *tell);
    }
    let (mpi, trial) = Trial::build(&work);
    tell(mpi);
    options.program.as_deref().map(machine::program).into_iter().for_each(&mut *tell);
    tell(match trial.filter(|_| seen.len() == count as usize) {
        Some(trial) => trial.check_on(nodes, dir.as_deref(), &work),
        None => Finding::new("trial", "not made")
            .fails_if(true, "it needs a working mpicc, and a directory that all nodes share"),
    });
    Ok(())
}

/// One line for each check and verdict, however many nodes there are.
fn merge(answers: &[Answer]) -> Vec<Finding> {
    let mut order = Vec::new();
    let mut groups = BTreeMap::<(usize, Verdict), Vec<(&str, &Finding)>>::new();
    for (answer, finding) in
        answers.iter().flat_map(|it| it.findings.iter().map(move |finding| (it, finding)))
    {
        let place = order.iter().position(|check| *check == &finding.check).unwrap_or_else(|| {
            order.push(&finding.check);
            order.len() - 1
        });
        groups.entry((place, finding.verdict)).or_default().push((&answer.node, finding));
    }
    let describe = |group: Vec<(&str, &Finding)>| {
        let ((node, first), names) = (group[0], Vec::from_iter(group.iter().map(|it| it.0)));
        let are_alike = group.iter().all(|it| it.1.found == first.found);
        let place = match (are_alike, group.len() == answers.len()) {
            (true, true) => String::new(),
            (true, false) => format!(" (on {})", list(&names)),
            (false, _) => format!(" (on {node}; {} others differ in detail)", group.len() - 1),
        };
        Finding { found: format!("{}{place}", first.found), ..first.clone() }
    };
    groups.into_values().map(describe).collect()
}

pub(super) fn list(names: &[&str]) -> String {
    match names.split_at_checked(NAMES_MAX) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_hundred_nodes_take_a_line_for_each_check_and_verdict() {
        let answer = |node: u32| Answer {
            node: format!("n{node}"),
            findings: vec![
                Finding::new("kernel", "Linux 6.1"),
                Finding::new("disk", format!("{node} GB")),
                Finding::new("pages", node > 5).warns_if(node <= 5, "cure"),
            ],
            seen: Err(String::new()),
        };
        let lines = merge(&Vec::from_iter((0..500).map(answer)));
        assert_eq!(
            Vec::from_iter(lines.iter().map(|it| &*it.found)),
            [
                "Linux 6.1",
                "0 GB (on n0; 499 others differ in detail)",
                "true (on n6, n7, n8, n9 and 490 more)",
                "false (on n0, n1, n2, n3 and 2 more)"
            ]
        );
    }
}
