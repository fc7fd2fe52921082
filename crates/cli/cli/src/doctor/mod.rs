//! `cutline doctor`: finds out, before a three-week run, what would go wrong with it.

mod file_system;
mod links;
mod machine;
mod trial;

use crate::answer::answer;
use crate::arguments::Checkup;
use serde::Serialize;

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    verdict: Verdict,
    found: String,
    cure: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    /// Jobs will run, but worse than they could.
    Warning,
    Failure,
}

impl Finding {
    fn new(check: &'static str, found: impl ToString) -> Self {
        Self { check, verdict: Verdict::Ok, found: found.to_string(), cure: None }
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

/// Exits with 1 if a job could not be protected here.
pub(crate) fn run(options: &Checkup) -> anyhow::Result<i32> {
    let dir = std::path::absolute(&options.dir)?;
    let existing = dir.ancestors().find(|folder| folder.is_dir()).expect("the root exists");
    let state_bytes = (options.state * 1e9) as u64;
    let program = options.program.as_deref().map(machine::program);
    let work = std::env::current_dir()?;
    let (mpi, trial) = trial::Trial::build(existing);
    let is_left_out = options.trial && trial.is_none();
    let left_out =
        is_left_out.then(|| Finding::new("trial", "not made").fails_if(true, "it needs a working mpicc"));
    let findings = (machine::check(existing, state_bytes).into_iter())
        .chain(machine::refused_dir(&dir))
        .chain([file_system::check(&work, options.trial), mpi])
        .chain(program)
        .chain(links::check(&dir))
        .chain(trial.iter().map(|trial| trial.check(options.trial.then_some(&work))))
        .chain(left_out)
        .inspect(|finding| {
            if !options.json {
                finding.print();
            }
        });
    let findings = Vec::from_iter(findings);
    if options.json {
        answer!("{}", serde_json::to_string(&findings)?);
    }
    Ok(findings.iter().any(|finding| finding.verdict == Verdict::Failure).into())
}
