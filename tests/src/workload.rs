//! An MPI command line with its inputs: what both `mpirun` and `cutline run` are given.

use crate::outcome::{assert_same_text, assert_same_tree};
use crate::{Mpi, Outcome, Plan, Sandbox};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

#[derive(Clone)]
pub struct Workload {
    mpi: Mpi,
    programs: Vec<Program>,
    environment: Vec<(String, String)>,
    inputs: Vec<(PathBuf, Vec<u8>)>,
    links: Vec<[PathBuf; 2]>,
    comparable: fn(&str) -> String,
    ignored: Vec<PathBuf>,
}

#[derive(Clone)]
struct Program {
    ranks: usize,
    path: PathBuf,
    arguments: Vec<String>,
}

impl Workload {
    /// The program comes from [`crate::program`] or [`crate::example`], or is the name of an installed one.
    pub fn new(ranks: usize, program: impl Into<PathBuf>) -> Self {
        let comparable = str::to_owned;
        Self {
            mpi: Mpi::default(),
            programs: vec![],
            environment: vec![],
            inputs: vec![],
            links: vec![],
            comparable,
            ignored: vec![],
        }
        .and(ranks, program)
    }

    /// Runs on another MPI. A compiled program must come from [`Mpi::program`].
    pub fn on(self, mpi: Mpi) -> Self {
        Self { mpi, ..self }
    }

    /// The colon of an MPMD command line.
    pub fn and(mut self, ranks: usize, program: impl Into<PathBuf>) -> Self {
        self.programs.push(Program { ranks, path: program.into(), arguments: vec![] });
        self
    }

    /// Arguments for the program named last, split at spaces.
    pub fn args(self, words: &str) -> Self {
        words.split_whitespace().fold(self, Self::arg)
    }

    pub fn arg(mut self, argument: &str) -> Self {
        self.programs.last_mut().unwrap().arguments.push(argument.into());
        self
    }

    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// A file that lies in the working folder at the start.
    pub fn input(mut self, name: &str, contents: impl Into<Vec<u8>>) -> Self {
        self.inputs.push((name.into(), contents.into()));
        self
    }

    /// Gives an input a second name.
    pub fn link(mut self, input: &str, name: &str) -> Self {
        self.links.push([input.into(), name.into()]);
        self
    }

    /// What to compare of standard output, if not all of it; see [`crate::grouped_by_rank`].
    pub fn comparing(self, comparable: fn(&str) -> String) -> Self {
        Self { comparable, ..self }
    }

    /// A file or folder that differs even between two plain runs.
    pub fn ignoring(mut self, name: &str) -> Self {
        self.ignored.push(name.into());
        self
    }

    pub fn ranks(&self) -> usize {
        self.programs.iter().map(|program| program.ranks).sum()
    }

    pub fn protected(&self) -> Plan {
        Plan::new(self.clone())
    }

    /// [`Plan::survives_node_losses`], on the default plan.
    #[track_caller]
    pub fn survives_node_losses(&self, losses: usize) {
        self.protected().survives_node_losses(losses);
    }

    /// Runs under stock `mpirun`, in a sandbox of its own.
    pub fn plain(&self) -> (Outcome, Sandbox) {
        let sandbox = self.sandbox();
        let mut mpirun = self.mpi.launcher(&sandbox);
        self.append_to(&mut mpirun, &sandbox);
        let has_files_in_shared_memory = format!("{mpirun:?}").contains("/dev/shm");
        let run = |is_apart: bool| {
            // Open MPI names a semaphore after each file that it opens, for the whole machine. Where a run cannot have
            // its own, it locks a file instead, as it does under cutline.
            sandbox.run(mpirun.envs((!is_apart).then_some(("OMPI_MCA_sharedfp", "^sm"))))
        };
        (crate::mounts::with_own_shared_memory(!has_files_in_shared_memory, run), sandbox)
    }

    /// Asserts that this output, and the files in this sandbox, are those of a successful plain run.
    #[track_caller]
    pub fn assert_as_plain(&self, stdout: &str, sandbox: &Sandbox) {
        let (plain, plain_sandbox) = self.plain();
        assert_eq!(plain.code, 0, "the plain run failed:\n{}", plain.stderr);
        let expected = (self.comparable)(&plain.stdout);
        assert!(!expected.is_empty() || plain.stdout.is_empty(), "nothing is left to compare");
        assert_same_text(&expected, &(self.comparable)(stdout));
        assert_same_tree(&plain_sandbox.path("work"), &sandbox.path("work"), &self.ignored);
    }

    /// A new sandbox that holds the inputs.
    pub fn sandbox(&self) -> Sandbox {
        let sandbox = Sandbox::default();
        self.lay_inputs(&sandbox, Path::new(""));
        sandbox
    }

    /// Those in one part of the working folder, as a machine has had them since long before the job.
    pub fn lay_inputs(&self, sandbox: &Sandbox, part: &Path) {
        let work = Path::new("work");
        for (name, contents) in self.inputs.iter().filter(|(name, _)| name.starts_with(part)) {
            sandbox.write(work.join(name), contents);
            let long_ago = UNIX_EPOCH + Duration::from_secs(1 << 30);
            fs::File::open(sandbox.path(work.join(name))).unwrap().set_modified(long_ago).unwrap();
        }
        for [input, name] in self.links.iter().filter(|[input, _]| input.starts_with(part)) {
            fs::hard_link(sandbox.path(work.join(input)), sandbox.path(work.join(name))).unwrap();
        }
    }

    /// Ends a launcher's command line with `-n 4 program arguments : ...`.
    pub fn append_to(&self, launcher: &mut Command, sandbox: &Sandbox) {
        self.mpi.offer_to(launcher, sandbox);
        launcher.envs(self.environment.iter().cloned());
        for (index, program) in self.programs.iter().enumerate() {
            launcher.args((index > 0).then_some(":")).args(["-n", &program.ranks.to_string()]);
            launcher.arg(sandbox.install(&program.path)).args(&program.arguments);
        }
    }
}
