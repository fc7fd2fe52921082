//! The environment that a block's ranks were started in, without what changes from one login or allocation to the next.

use super::files::Files;
use crate::Config;
use cutline_protocol::InputChange;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// `*` stands for any start or end of a name. A variable that is given with `--env` counts whatever its name.
const IGNORED: &str = "\
    SLURM* SRUN_* SBATCH_* SALLOC_* PBS_* LSB_* LSF_* LS_* SGE_* JOB_* FLUX_* COBALT_* OAR_* PALS_* ALPS_* _CONDOR_* \
    PMI_* PMIX_* OMPI_MCA_plm* PRTE_MCA_plm* HYDRA_* I_MPI_HYDRA_* SLINGSHOT_* ENVIRONMENT NCPUS NSLOTS NHOSTS PE_HOSTFILE \
    *_VISIBLE_DEVICES GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK *TMPDIR TMP *SCRATCH* \
    SSH_* XDG_* DBUS_* KRB5* GPG_* SYSTEMD_* INVOCATION_ID JOURNAL_STREAM NOTIFY_SOCKET MEMORY_PRESSURE_* SUDO_* \
    *DISPLAY XAUTHORITY MAIL MOTD_SHOWN HOST HOSTNAME REMOTEHOST USER LOGNAME SHELL LANG LANGUAGE LC_* \
    TERM TERM_* TERMINFO TERMCAP COLORTERM COLORFGBG COLUMNS LINES TMUX* STY WINDOW WINDOWID VTE_* GNOME_* KONSOLE_* KITTY_* ITERM_* VSCODE_* GIT_* \
    *SESSION* *_PID *_SOCK *_SOCKET *_TOKEN *_JOB_ID *_JOBID \
    _ __* PWD OLDPWD SHLVL PS1 PS2 PROMPT_COMMAND HISTSIZE HISTFILE* HISTCONTROL LESS* PAGER EDITOR VISUAL BASH_FUNC_* PATH MANPATH INFOPATH \
    _ModuleTable* _LMFILES_* LMOD_* MODULES_* CUTLINE_* RUST_*";
/// A value that holds the machine's name or the batch job's number changes with them.
const IDENTIFIERS: [&str; 6] =
    ["HOSTNAME", "SLURMD_NODENAME", "SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID"];
/// A shorter identifier would be found in many values by chance.
const IDENTIFIER_BYTES_MIN: usize = 4;

/// This machine's names and the batch job's number, as far as they can be recognised in a text.
pub(crate) fn allocation_identifiers() -> Vec<String> {
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let identifiers = IDENTIFIERS.iter().filter_map(|name| std::env::var(name).ok()).chain([host]);
    identifiers.filter(|identifier| identifier.len() >= IDENTIFIER_BYTES_MIN).collect()
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Environment {
    /// Each as a hash, or as `None` if it is not to be compared.
    values: BTreeMap<String, Option<u64>>,
    /// Those that a batch system may change, and that name a directory. What they lead to is compared instead.
    /// Each comes with whether it holds the machine's name or the batch job's number.
    directories: BTreeMap<String, (Vec<u8>, bool)>,
    /// The patterns of the present command's `--ignore-env`.
    #[serde(skip)]
    ignored: Vec<String>,
}

impl Environment {
    pub(super) fn now(config: &Config) -> Self {
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let identifiers = IDENTIFIERS.iter().filter_map(|name| std::env::var(name).ok()).chain([host]);
        let mut environment = Self::inherited(std::env::vars_os(), &Vec::from_iter(identifiers));
        environment.ignored.clone_from(&config.ignored_variables);
        let mut given = BTreeMap::<String, Vec<u8>>::new();
        for (name, value) in config.programs.iter().flat_map(|program| &program.environment) {
            given.entry(name.to_string_lossy().into_owned()).or_default().extend(value.as_encoded_bytes());
        }
        environment.directories.retain(|name, _| !given.contains_key(name));
        environment.values.extend(given.into_iter().map(|(name, values)| (name, Some(xxh3_64(&values)))));
        environment
    }

    fn inherited(variables: impl Iterator<Item = (OsString, OsString)>, identifiers: &[String]) -> Self {
        let hash = |value: &OsString| {
            let holds =
                |id: &String| id.len() >= IDENTIFIER_BYTES_MIN && value.to_string_lossy().contains(id);
            (!identifiers.iter().any(holds)).then(|| xxh3_64(value.as_encoded_bytes()))
        };
        let named =
            Vec::from_iter(variables.map(|(name, value)| (name.to_string_lossy().into_owned(), value)));
        // `TEMP` may be a directory or a temperature.
        let counts = |(name, value): &&(String, OsString)| {
            !(is_ignored(name) || (name == "TEMP" && value.as_encoded_bytes().starts_with(b"/")))
        };
        let is_directory = |it: &&(String, OsString)| {
            it.1.as_bytes().starts_with(b"/")
                && (it.0.contains("SCRATCH") || (counts(it) && hash(&it.1).is_none()))
        };
        Self {
            ignored: Vec::new(),
            values: named.iter().filter(counts).map(|(name, value)| (name.clone(), hash(value))).collect(),
            directories: named
                .iter()
                .filter(is_directory)
                .map(|it| (it.0.clone(), (it.1.as_bytes().into(), hash(&it.1).is_none())))
                .collect(),
        }
    }

    /// A variable such as `SCRATCH` may change if its directory came and went with the allocation, unless it then leads to
    /// other bytes than the ranks have read below it.
    pub(super) fn compare_directories(&self, now: &Self, files: &Files) -> Vec<InputChange> {
        let change = |(name, (then, has_identifier)): (&String, &(Vec<u8>, bool))| {
            let (now, _) = now.directories.get(name).filter(|it| it.0 != *then)?;
            let [then, now] = [then, now].map(|it| Path::new(OsStr::from_bytes(it)));
            let is_another = then.canonicalize().is_ok_and(|it| now.canonicalize().ok() != Some(it));
            let description = match !has_identifier && is_another {
                true => format!("the variable {name} has another value"),
                false => format!(
                    "the variable {name} leads to another {}",
                    files.first_that_differs(then, now)?.display()
                ),
            };
            Some(InputChange { description, unless_written: Vec::new() })
        };
        self.directories.iter().filter(|it| !now.ignores(it.0)).filter_map(change).collect()
    }

    pub(super) fn compare(&self, now: &Self) -> Vec<InputChange> {
        let change = |name: &String| {
            let what = match (self.values.get(name), now.values.get(name)) {
                (Some(Some(before)), Some(Some(after))) if before != after => "has another value",
                (Some(Some(_)), None) => "is no longer set",
                (None, Some(Some(_))) => "has been set",
                _ => return None,
            };
            Some(InputChange {
                description: format!("the variable {name} {what}"),
                unless_written: Vec::new(),
            })
        };
        BTreeSet::from_iter(self.values.keys().chain(now.values.keys()))
            .into_iter()
            .filter(|name| !now.ignores(name))
            .filter_map(change)
            .collect()
    }

    fn ignores(&self, name: &str) -> bool {
        self.ignored.iter().any(|pattern| matches(pattern, name))
    }
}

fn is_ignored(name: &str) -> bool {
    IGNORED.split_whitespace().any(|pattern| matches(pattern, name))
}

fn matches(pattern: &str, name: &str) -> bool {
    match (pattern.starts_with('*'), pattern.ends_with('*')) {
        (true, true) => name.contains(pattern.trim_matches('*')),
        (true, false) => name.ends_with(&pattern[1..]),
        (false, true) => name.starts_with(pattern.trim_end_matches('*')),
        (false, false) => name == pattern,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_user_has_changed_is_named() {
        let of = |job: &str, threads: &str| {
            let stage = format!("/local/{job}");
            let variables =
                [("SLURM_JOB_ID", job), ("STAGE", &stage), ("SSH_TTY", job), ("OMP_NUM_THREADS", threads)];
            Environment::inherited(
                variables.into_iter().map(|(name, it)| (name.into(), it.into())),
                &[job.into()],
            )
        };
        assert_eq!(of("1001", "4").compare(&of("1002", "4")), []);
        let changes = of("1001", "4").compare(&of("1002", "8"));
        assert_eq!(
            Vec::from_iter(changes.iter().map(|it| &it.description)),
            ["the variable OMP_NUM_THREADS has another value"]
        );
    }
}
