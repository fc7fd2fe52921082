//! A running `cutline run`: following it and finishing it. `faults.rs` has what can be done to it.

mod faults;

use crate::outcome::{tail, without_repeats};
use crate::{Event, Outcome, Plan, Sandbox, patiently};
use std::fs::{self, File};
use std::process::Child;
use std::thread;

pub struct Job {
    plan: Plan,
    pub(crate) command: Child,
    pub sandbox: Sandbox,
    /// How many events lie before the place where [`Job::next`] looks.
    pub(crate) passed: usize,
}

impl Job {
    pub(crate) fn start(plan: Plan, sandbox: Sandbox) -> Self {
        Self { command: launch(&plan, &sandbox), plan, sandbox, passed: 0 }
    }

    /// Runs the same command again, after this one has ended. Output and events add to what is there.
    pub fn run_again(&mut self) {
        self.run_instead(&self.plan.clone());
    }

    /// Likewise, with another command.
    pub fn run_instead(&mut self, plan: &Plan) {
        assert!(self.has_ended(), "the earlier command is still running");
        self.skip_to_now();
        self.plan = plan.clone();
        self.command = launch(plan, &self.sandbox);
    }

    /// Runs `plan` as on other machines, with empty disks.
    pub fn next_allocation(&mut self, plan: &Plan) {
        std::fs::remove_dir_all(self.sandbox.path("state")).unwrap();
        self.run_instead(plan);
    }

    /// Another command on this job's `--dir`: `job.cutline("snapshots --json").json()`.
    pub fn cutline(&self, words: &str) -> Outcome {
        let mut command = self.sandbox.cutline();
        command.env("TEST_CUES", self.sandbox.path("cues"));
        self.sandbox.run(command.args(words.split_whitespace()).arg("--dir").arg(self.sandbox.path("state")))
    }

    pub fn stdout(&self) -> String {
        self.sandbox.read("stdout")
    }

    pub fn stderr(&self) -> String {
        self.sandbox.read("stderr")
    }

    pub fn events(&self) -> Vec<Event> {
        Event::parse_all(&self.sandbox.read("events"))
    }

    /// Every event of this kind so far.
    pub fn all(&self, kind: &str) -> Vec<Event> {
        self.events().into_iter().filter(|event| event.is(kind)).collect()
    }

    /// Waits for the first event of this kind after the one last waited for, or after the last fault.
    #[track_caller]
    pub fn next(&mut self, kind: &str) -> Event {
        self.next_where(kind, |_| true)
    }

    #[track_caller]
    pub fn next_where(&mut self, kind: &str, wanted: impl Fn(&Event) -> bool) -> Event {
        let (index, event) = self.wait_for(kind, |job| {
            let mut unseen = job.events().into_iter().enumerate().skip(job.passed);
            unseen.find(|(_, event)| event.is(kind) && wanted(event))
        });
        self.passed = index + 1;
        event
    }

    pub fn skip_to_now(&mut self) {
        self.passed = self.events().len();
    }

    /// Waits for the commit of a snapshot that has not started yet.
    #[track_caller]
    pub fn fresh_commit(&mut self) -> Event {
        self.skip_to_now();
        let started = self.next("snapshot_started").snapshot();
        self.next_where("snapshot_committed", |commit| commit.snapshot() >= started)
    }

    /// `cutline snapshot`, which returns at the commit.
    #[track_caller]
    pub fn snapshot_now(&self) -> Event {
        let earlier = self.all("snapshot_committed").len();
        self.cutline("snapshot").exits_with(0);
        patiently("the commit's event", || self.all("snapshot_committed").split_off(earlier).pop())
    }

    /// Waits until the job has printed this.
    #[track_caller]
    pub fn prints(&mut self, text: &str) {
        self.wait_until(&format!("{text:?} to be printed"), |job| job.stdout().contains(text));
    }

    /// Fails as soon as the command has ended without the condition coming true.
    #[track_caller]
    pub fn wait_until(&mut self, what: &str, mut holds: impl FnMut(&Self) -> bool) {
        self.wait_for(what, |job| holds(job).then_some(()));
    }

    #[track_caller]
    pub(crate) fn wait_for<T>(&mut self, what: &str, mut probe: impl FnMut(&Self) -> Option<T>) -> T {
        let answer = patiently(what, || {
            let had_ended = self.has_ended();
            let answer = probe(self);
            (answer.is_some() || had_ended).then_some(answer)
        });
        let Some(answer) = answer else { panic!("the job ended while the test waited for {what}") };
        answer
    }

    /// Releases `await_cue(name)` in the program.
    pub fn cue(&self, name: &str) {
        self.sandbox.write(format!("cues/{name}"), "");
    }

    pub fn has_ended(&mut self) -> bool {
        self.command.try_wait().unwrap().is_some()
    }

    /// Waits for the command to end, and leaves the program at its slow pace meanwhile.
    #[track_caller]
    pub fn wait(&mut self) -> Outcome {
        let status = patiently("the job to end", || self.command.try_wait().unwrap());
        Outcome::new(status, self.stdout(), self.stderr())
    }

    /// Lets the program run at full speed to its end.
    #[track_caller]
    pub fn finish(&mut self) -> Outcome {
        self.cue("hurry");
        self.wait()
    }

    /// Finishes, and asserts success and the output and working folder of a plain `mpirun`.
    #[track_caller]
    pub fn ends_as_a_plain_run(&mut self) {
        let outcome = self.finish().exits_with(0);
        self.plan.workload.assert_as_plain(&outcome.stdout, &self.sandbox);
    }

    /// For a job whose printing process was killed, and which may therefore repeat lines.
    #[track_caller]
    pub fn ends_as_a_plain_run_bar_repeats(&mut self) {
        let stdout = self.finish().exits_with(0).stdout;
        self.plan.workload.assert_as_plain(&without_repeats(&stdout), &self.sandbox);
    }

    /// Asserts that the command, which has ended, left no process, socket or temporary file.
    #[track_caller]
    pub fn has_left_nothing(&self) {
        assert_eq!(self.sandbox.processes(), [], "processes outlived the command");
        let found =
            |arguments: &[&str]| self.sandbox.run(self.sandbox.command("find").args(arguments)).stdout;
        assert_eq!(found(&["..", "-type", "s", "-o", "-path", "../tmp/*"]), "");
    }

    fn explain(&self) {
        let mut files = ["events", "stdout", "stderr"].map(|name| self.sandbox.path(name)).to_vec();
        let logs = fs::read_dir(self.sandbox.path("state/logs")).into_iter().flatten().flatten();
        files.extend(logs.map(|entry| entry.path()).filter(|path| path.extension() == Some("log".as_ref())));
        for file in files {
            let lines = if file.ends_with("stdout") { 5 } else { 25 };
            eprintln!("--- the end of {}\n{}", file.display(), tail(&self.sandbox.read(&file), lines));
        }
        eprintln!("--- still running");
        for pid in self.sandbox.processes() {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
            eprintln!("{}", stat.split(' ').take(3).collect::<Vec<_>>().join(" "));
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if thread::panicking() {
            self.explain();
        }
        self.sandbox.kill_all();
        _ = self.command.wait();
    }
}

/// A file named `stdin` in the sandbox becomes the command's standard input.
fn launch(plan: &Plan, sandbox: &Sandbox) -> Child {
    let log = |name| File::options().create(true).append(true).open(sandbox.path(name)).unwrap();
    let mut command = plan.command(sandbox);
    if let Ok(input) = File::open(sandbox.path("stdin")) {
        command.stdin(input);
    }
    sandbox.spawn(command.stdout(log("stdout")).stderr(log("stderr")))
}
