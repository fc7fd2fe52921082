//! Reads a record. Any file in it may end in the middle of a line.

pub(crate) mod diary;
pub(crate) mod events;

use anyhow::{Context, ensure};
use diary::Diaries;
use events::Timeline;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fs;
use std::path::{Path, PathBuf};

/// What cannot be told from the record itself.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// Parts of the record were lost with their machines.
    pub has_gaps: bool,
    /// How far two machines' clocks may be apart.
    pub skew_s: f64,
}

pub(crate) struct Record {
    pub has_gaps: bool,
    pub skew_s: f64,
    pub plain: Machine,
    pub machines: Vec<Machine>,
    pub timeline: Timeline,
    pub diaries: Diaries,
    pub outages: Vec<Outage>,
    pub gauges: Vec<Gauge>,
}

pub(crate) struct Machine {
    pub name: String,
    pub folder: PathBuf,
    pub stdout: String,
    pub stderr: String,
    pub exit: Option<i32>,
}

/// A line of `faults`. Between the two times, the node was dead, frozen or wholly cut off.
#[derive(Deserialize)]
pub(crate) struct Outage {
    pub node: String,
    pub from: f64,
    pub until: f64,
    pub lost_disk: bool,
}

/// A line of `gauges`.
#[derive(Deserialize)]
pub(crate) struct Gauge {
    pub name: String,
    pub value: u64,
}

impl Record {
    pub(crate) fn read(folder: &Path, Conditions { has_gaps, skew_s }: Conditions) -> anyhow::Result<Self> {
        let plain = Machine::read(folder.join("plain"));
        ensure!(!plain.stdout.is_empty(), "{} has no plain/stdout to compare with", folder.display());
        let is_machine = |path: &PathBuf| path.is_dir() && *path != plain.folder;
        let machines: Vec<_> = entries(folder).into_iter().filter(is_machine).map(Machine::read).collect();
        Ok(Self {
            timeline: Timeline::read(&machines, skew_s),
            diaries: Diaries::read(&machines)?,
            outages: json_lines(&folder.join("faults"))?,
            gauges: json_lines(&folder.join("gauges"))?,
            has_gaps,
            skew_s,
            plain,
            machines,
        })
    }

    /// The folders that were in use at the end. A dead machine's files are nobody's result.
    pub(crate) fn survivors(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.exit == Some(0))
    }
}

impl Machine {
    fn read(folder: PathBuf) -> Self {
        let [stdout, stderr, exit] = ["stdout", "stderr", "exit"].map(|name| text(&folder.join(name)));
        Self { name: name_of(&folder), folder, stdout, stderr, exit: exit.trim().parse().ok() }
    }
}

/// Empty if there is no such file.
pub(crate) fn text(file: &Path) -> String {
    String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned()
}

pub(crate) fn whole_lines(text: &str) -> impl Iterator<Item = &str> {
    text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'))
}

pub(crate) fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = folder.read_dir().into_iter().flatten().flatten().map(|it| it.path()).collect();
    paths.sort();
    paths
}

pub(crate) fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn json_lines<T: DeserializeOwned>(file: &Path) -> anyhow::Result<Vec<T>> {
    let lines: Result<_, _> = whole_lines(&text(file)).map(serde_json::from_str).collect();
    lines.with_context(|| format!("in {}", file.display()))
}
