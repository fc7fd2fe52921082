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
    /// For each program, those that it is given in the place of these.
    given: Vec<BTreeMap<String, u64>>,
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
        // A variable that names the job's directory is the same wherever that has been moved.
        let unmoved = |(name, value): (OsString, OsString)| match &config.settings.moves {
            Some(moves) => (name, OsStr::from_bytes(&moves.as_at_first(value.as_bytes())).into()),
            None => (name, value),
        };
        let mut environment = Self::inherited(std::env::vars_os().map(unmoved), &Vec::from_iter(identifiers));
        environment.ignored.clone_from(&config.ignored_variables);
        let given =
            config.programs.iter().map(|it| Vec::from_iter(it.environment.iter().cloned().map(unmoved)));
        environment.with_given(Vec::from_iter(given).iter().map(|it| &**it))
    }

    fn with_given<'a>(mut self, programs: impl Iterator<Item = &'a [(OsString, OsString)]>) -> Self {
        let hash = |(name, value): &(OsString, OsString)| {
            (name.to_string_lossy().into_owned(), xxh3_64(value.as_encoded_bytes()))
        };
        self.given = programs.map(|variables| variables.iter().map(hash).collect()).collect();
        self.directories.retain(|name, _| !self.given.iter().all(|given| given.contains_key(name)));
        self
    }

    /// What one program finds under this name, in the form of [`Self::values`].
    fn value(&self, program: usize, name: &str) -> Option<Option<u64>> {
        let given = self.given.get(program).and_then(|given| given.get(name));
        given.map(|hash| Some(*hash)).or(self.values.get(name).copied())
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        self.values.keys().chain(self.given.iter().flat_map(BTreeMap::keys))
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
            given: Vec::new(),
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
            let change_for = |program| match (self.value(program, name), now.value(program, name)) {
                (Some(Some(before)), Some(Some(after))) if before != after => Some("has another value"),
                (Some(Some(_)), None) => Some("is no longer set"),
                (None, Some(Some(_))) => Some("has been set"),
                _ => None,
            };
            let what = (0..now.given.len().max(1)).find_map(change_for)?;
            Some(InputChange {
                description: format!("the variable {name} {what}"),
                unless_written: Vec::new(),
            })
        };
        BTreeSet::from_iter(self.names().chain(now.names()))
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

    #[test]
    fn each_program_is_compared_by_the_value_that_it_gets() {
        // The exported value, and then what each of two programs is given.
        let of = |values: [&str; 3]| {
            let [exported, given @ ..] =
                values.map(|it| Vec::from_iter((!it.is_empty()).then(|| ("DT".into(), it.into()))));
            Environment::inherited(exported.into_iter(), &[]).with_given(given.iter().map(|it| &**it))
        };
        for (before, after, has_changed) in [
            (["900", "", "60"], ["450", "", "60"], true),
            (["900", "", "60"], ["", "", "60"], true),
            (["900", "", "60"], ["900", "60", ""], true),
            (["", "1", "23"], ["", "12", "3"], true),
            (["900", "5", "60"], ["450", "5", "60"], false),
            (["900", "", "60"], ["60", "900", ""], false),
        ] {
            assert_eq!(!of(before).compare(&of(after)).is_empty(), has_changed, "{before:?} to {after:?}");
        }
    }
}
