//! `cutline doctor`: finds out, before a three-week run, what would go wrong with it.

mod allocation;
mod file_system;
mod links;
mod machine;
mod sharing;
mod trial;

pub(crate) use allocation::NodeTask;

use crate::answer::answer;
use crate::arguments::Checkup;
use crate::run::every_node::EveryNode;
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Clone, Serialize, Deserialize)]
struct Finding {
    check: String,
    verdict: Verdict,
    found: String,
    cure: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    /// Jobs will run, but worse than they could.
    Warning,
    Failure,
}

impl Finding {
    fn new(check: &str, found: impl ToString) -> Self {
        Self { check: check.into(), verdict: Verdict::Ok, found: found.to_string(), cure: None }
    }

    fn warns_if(self, is_wrong: bool, cure: impl ToString) -> Self {
        self.judge(is_wrong, Verdict::Warning, cure)
    }

    fn fails_if(self, is_wrong: bool, cure: impl ToString) -> Self {
        self.judge(is_wrong, Verdict::Failure, cure)
    }

    fn judge(self, is_wrong: bool, verdict: Verdict, cure: impl ToString) -> Self {
        if is_wrong { Self { verdict, cure: Some(cure.to_string()), ..self } } else { self }
    }

    fn print(&self) {
        let verdict = match self.verdict {
            Verdict::Ok => "ok",
            Verdict::Warning => "warn",
            Verdict::Failure => "FAIL",
        };
        answer!("{verdict:<5} {:<12} {}", self.check, self.found);
        self.cure.iter().for_each(|cure| answer!("{:18} -> {cure}", ""));
    }
}

impl Checkup {
    fn state_bytes(&self) -> u64 {
        (self.state * 1e9) as u64
    }
}

/// Exits with 1 if a job could not be protected here.
pub(crate) fn run(options: &Checkup) -> anyhow::Result<i32> {
    let (dir, mut findings) = (std::path::absolute(&options.dir)?, Vec::new());
    let mut tell = |finding: Finding| {
        if !options.json {
            finding.print();
        }
        findings.push(finding);
    };
    // A running job has the allocation's nodes, and is not to be disturbed.
    let links = links::check(&dir);
    match EveryNode::find().ok().flatten().filter(|_| links.is_none()) {
        Some(nodes) => allocation::check(&nodes, options, &mut tell)?,
        None => check_this_machine(options, &dir, links, &mut tell)?,
    }
    if options.json {
        answer!("{}", serde_json::to_string(&findings)?);
    }
    Ok(findings.iter().any(|finding| finding.verdict == Verdict::Failure).into())
}

fn check_this_machine(
    options: &Checkup,
    dir: &Path,
    links: Option<Finding>,
    tell: &mut dyn FnMut(Finding),
) -> anyhow::Result<()> {
    let (existing, work) = (nearest_existing(dir), std::env::current_dir()?);
    let program = options.program.as_deref().map(machine::program);
    let (mpi, trial) = trial::Trial::build(existing);
    let is_left_out = options.trial && trial.is_none();
    let left_out =
        is_left_out.then(|| Finding::new("trial", "not made").fails_if(true, "it needs a working mpicc"));
    (machine::check(existing, options.state_bytes()).into_iter())
        .chain(machine::refused_dir(dir))
        .chain([file_system::check(&work, options.trial), mpi])
        .chain(program)
        .chain(links)
        .chain(trial.iter().map(|trial| trial.check(options.trial.then_some(&work))))
        .chain(left_out)
        .for_each(tell);
    Ok(())
}

fn nearest_existing(dir: &Path) -> &Path {
    dir.ancestors().find(|folder| folder.is_dir()).unwrap_or(Path::new("/"))
}
