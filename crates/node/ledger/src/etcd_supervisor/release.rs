//! Which release of etcd this is, and what it has to say when it does not start.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The first with learners.
const MINOR_MIN: u32 = 4;

#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {cause}; install etcd 3.{MINOR_MIN} or later, or name a running one with --etcd", program.display())]
pub struct UnusableEtcd {
    program: PathBuf,
    cause: String,
}

/// An etcd 3 that runs on this machine.
pub struct Release {
    pub program: PathBuf,
    pub version: String,
    minor: u32,
}

impl Release {
    pub fn of(program: &Path) -> Result<Self, UnusableEtcd> {
        let unusable = |cause| UnusableEtcd { program: program.into(), cause };
        let output = Command::new(program).arg("--version").env_clear().stdin(Stdio::null()).output();
        let output = output.map_err(|error| unusable(error.to_string()))?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let Some(version) = said.lines().find_map(|line| line.strip_prefix("etcd Version: ")) else {
            return Err(unusable(format!(
                "asked for its version, it ends with {}: {}",
                output.status,
                complaint_in(&said)
            )));
        };
        match version.strip_prefix("3.").and_then(|rest| rest.split('.').next()?.parse().ok()) {
            Some(minor @ MINOR_MIN..) => Ok(Self { program: program.into(), version: version.into(), minor }),
            _ => Err(unusable(format!("it is version {version}"))),
        }
    }

    /// Those that not every release has.
    pub(super) fn flags(&self) -> impl Iterator<Item = &'static str> {
        // A certificate proves the job's key. A node with several addresses may call from any of them.
        let any_address = match self.minor {
            ..6 => "--experimental-peer-skip-client-san-verification=true",
            _ => "--peer-skip-client-san-verification=true",
        };
        [any_address].into_iter().chain((self.minor < 8).then_some("--max-snapshots=2"))
    }
}

/// The line of a failed etcd's output that gives the cause. After a flag that it does not know, it prints its usage.
pub(super) fn complaint_in(output: &str) -> &str {
    const CAUSES: [&str; 4] =
        ["flag provided but not defined", "\"level\":\"fatal\"", "\"level\":\"panic\"", "panic:"];
    let cause = output.lines().find(|line| CAUSES.iter().any(|cause| line.contains(cause)));
    let line = cause.or(output.trim().lines().next_back()).unwrap_or("it said nothing");
    line.split(",\"stacktrace\"").next().unwrap_or(line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_gets_only_flags_that_it_has() {
        let flags = |minor| {
            Vec::from_iter(Release { program: "etcd".into(), version: String::new(), minor }.flags())
                .join(" ")
        };
        assert!(flags(4).contains("--experimental-peer-skip") && flags(5) == flags(4));
        assert!(!flags(7).contains("experimental") && flags(7).contains("--peer-skip"));
        assert!(flags(7).contains("--max-snapshots") && !flags(8).contains("--max-snapshots"));
    }

    #[test]
    fn the_cause_is_found_in_what_a_real_etcd_says_of_an_unknown_flag() {
        let etcd = Release::of(&crate::find_etcd().unwrap()).unwrap().program;
        let said = Command::new(etcd).arg("--no-such-flag").output().unwrap().stderr;
        assert_eq!(
            complaint_in(&String::from_utf8_lossy(&said)),
            "flag provided but not defined: -no-such-flag"
        );
    }

    #[test]
    fn a_program_that_does_not_run_is_named_with_its_ending() {
        let error = Release::of("/bin/false".as_ref()).err().unwrap().to_string();
        assert!(
            error.starts_with("cannot use /bin/false: asked for its version, it ends with exit status: 1"),
            "{error}"
        );
    }
}
