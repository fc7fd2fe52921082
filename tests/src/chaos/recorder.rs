//! Keeps the record that `cutline-checker` reads; that crate's preface has the layout.

use crate::Sandbox;
use crate::build::run;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

pub(super) struct Recorder {
    pub folder: PathBuf,
    /// Where each machine's latest command writes.
    latest: BTreeMap<usize, PathBuf>,
    starts: usize,
    /// By node, since when it has been away, and whether its disk is lost.
    outages: BTreeMap<String, (f64, bool)>,
}

impl Recorder {
    pub(super) fn new(sandbox: &Sandbox) -> Self {
        let folder = sandbox.make_folder("record");
        sandbox.make_folder("record/diaries");
        Self { folder, latest: BTreeMap::new(), starts: 0, outages: BTreeMap::new() }
    }

    /// Returns the files for its events, output and errors.
    pub(super) fn machine_starts(&mut self, sandbox: &Sandbox, machine: usize) -> [PathBuf; 3] {
        self.starts += 1;
        let folder = sandbox.make_folder(format!("record/{:03}-machine{machine}", self.starts));
        self.latest.insert(machine, folder.clone());
        ["events", "stdout", "stderr"].map(|name| folder.join(name))
    }

    pub(super) fn machine_exits(&self, machine: usize, code: i32) {
        fs::write(self.latest[&machine].join("exit"), format!("{code}\n")).unwrap();
    }

    pub(super) fn machine_leaves(&self, machine: usize, folders: &[PathBuf]) {
        folders.iter().filter(|folder| folder.exists()).for_each(|it| copy(it, &self.latest[&machine]));
    }

    pub(super) fn goes_away(&mut self, node: String, loses_disk: bool) {
        self.outages.entry(node).or_insert((now(), false)).1 |= loses_disk;
    }

    pub(super) fn all_come_back(&mut self) {
        for (node, (from, lost_disk)) in std::mem::take(&mut self.outages) {
            self.append(
                "faults",
                json!({"node": node, "from": from, "until": now(), "lost_disk": lost_disk}),
            );
        }
    }

    pub(super) fn gauge(&self, name: &str, value: u64) {
        self.append("gauges", json!({"time": now(), "name": name, "value": value}));
    }

    pub(super) fn plain_run(&self, stdout: &str, work: &Path) {
        let plain = self.folder.join("plain");
        fs::create_dir(&plain).unwrap();
        fs::write(plain.join("stdout"), stdout).unwrap();
        copy(work, &plain);
    }

    /// The furthest step that any rank has printed.
    pub(super) fn step(&self) -> u64 {
        let folders = self.folder.read_dir().unwrap().flatten();
        let output: String = folders.flat_map(|it| fs::read_to_string(it.path().join("stdout"))).collect();
        output.lines().filter_map(|line| line.split(' ').nth(3)?.parse().ok()).max().unwrap_or(0)
    }

    fn append(&self, name: &str, line: Value) {
        let mut file = File::options().create(true).append(true).open(self.folder.join(name)).unwrap();
        writeln!(file, "{line}").unwrap();
    }
}

pub(super) fn now() -> f64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

fn copy(folder: &Path, into: &Path) {
    run(Command::new("cp").arg("-r").args([folder, into]));
}
