//! What each check found, and in how many cases it looked.

use std::fmt;

const BREACHES_SHOWN: usize = 4;

pub struct Report(pub Vec<Verdict>);

pub struct Verdict {
    pub name: &'static str,
    pub promises: &'static str,
    pub claim: &'static str,
    pub cases: usize,
    pub breaches: Vec<String>,
}

impl Verdict {
    /// Counts one case.
    pub(crate) fn expect(&mut self, holds: bool, breach: impl FnOnce() -> String) {
        self.cases += 1;
        self.breaches.extend((!holds).then(breach));
    }
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.broken().is_empty()
    }

    /// The names of the checks that failed.
    pub fn broken(&self) -> Vec<&'static str> {
        self.0.iter().filter(|verdict| !verdict.breaches.is_empty()).map(|verdict| verdict.name).collect()
    }

    /// The names of the checks that the record gave nothing to judge.
    pub fn untried(&self) -> Vec<&'static str> {
        self.0.iter().filter(|verdict| verdict.cases == 0).map(|verdict| verdict.name).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for Verdict { name, promises, claim, cases, breaches } in &self.0 {
            let (word, count) = match (cases, breaches.len()) {
                (0, _) => ("untried", String::new()),
                (_, 0) => ("held", cases.to_string()),
                (_, broken) => ("BROKEN", format!("{broken} of {cases}")),
            };
            writeln!(formatter, "{word:<7} {count:>9}  {name:<10} {promises:<11} {claim}")?;
            for breach in breaches.iter().take(BREACHES_SHOWN) {
                writeln!(formatter, "{:19}{breach}", "")?;
            }
        }
        Ok(())
    }
}
