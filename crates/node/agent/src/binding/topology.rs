//! This machine's processors, as the kernel groups them. See journal/binding.md for why hwloc is not used.

use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// From the smallest to the largest.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Level {
    Thread,
    Core,
    L2Cache,
    L3Cache,
    Numa,
    Socket,
}

const LEVELS: [Level; 6] =
    [Level::Thread, Level::Core, Level::L2Cache, Level::L3Cache, Level::Numa, Level::Socket];

/// For each processor, the number of what it belongs to at each level. Neighbours on the machine are neighbours here.
pub struct Topology(Vec<[usize; LEVELS.len()]>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Processors(pub(super) BTreeSet<usize>);

impl Topology {
    /// Only the processors that this process may use.
    pub fn here() -> Self {
        Self::from_fn(Processors::allowed().numbers(), |cpu, level| {
            read_group("/sys/devices/system/cpu".as_ref(), cpu, level)
        })
    }

    pub fn from_fn(cpus: impl Iterator<Item = usize>, group: impl Fn(usize, Level) -> usize) -> Self {
        let mut all = Vec::from_iter(cpus.map(|cpu| LEVELS.map(|level| group(cpu, level))));
        all.sort_by(|a, b| a.iter().rev().cmp(b.iter().rev()));
        Self(all)
    }

    pub fn count(&self, level: Level) -> u32 {
        self.groups(level).len() as u32
    }

    /// Those of `wanted` that this machine has, or `None` if it has none of them.
    pub fn within(&self, wanted: &Processors) -> Option<Processors> {
        Processors::of(self.0.iter().map(|it| it[Level::Thread as usize]).filter(|it| wanted.0.contains(it)))
    }

    pub(super) fn groups(&self, level: Level) -> Vec<Processors> {
        let (mut numbers, mut groups) = (Vec::new(), Vec::<Processors>::new());
        for cpu in &self.0 {
            let index = numbers.iter().position(|it| *it == cpu[level as usize]).unwrap_or_else(|| {
                numbers.push(cpu[level as usize]);
                groups.push(Processors::default());
                groups.len() - 1
            });
            groups[index].0.insert(cpu[Level::Thread as usize]);
        }
        groups
    }
}

/// Where the kernel does not say, as in some containers, each processor is a core, and all share the rest.
fn read_group(cpus: &Path, cpu: usize, level: Level) -> usize {
    let directory = cpus.join(format!("cpu{cpu}"));
    let first_number =
        |file: &Path| fs::read_to_string(file).ok()?.split([',', '-', '\n']).next()?.parse().ok();
    let core = || first_number(&directory.join("topology/thread_siblings_list")).unwrap_or(cpu);
    let socket = || first_number(&directory.join("topology/core_siblings_list")).unwrap_or(0);
    let entries = |of: &Path| fs::read_dir(of).into_iter().flatten().flatten();
    let cache = |wanted| {
        let cache = entries(&directory.join("cache"))
            .find(|it| first_number(&it.path().join("level")) == Some(wanted));
        first_number(&cache?.path().join("shared_cpu_list"))
    };
    match level {
        Level::Thread => cpu,
        Level::Core => core(),
        Level::L2Cache => cache(2).unwrap_or_else(core),
        Level::L3Cache => cache(3).unwrap_or_else(socket),
        Level::Numa => {
            let node = entries(&directory)
                .find_map(|it| it.file_name().to_str()?.strip_prefix("node")?.parse().ok());
            node.unwrap_or(0)
        }
        Level::Socket => socket(),
    }
}

impl Processors {
    /// `None` if there are none, or if a number is beyond those that a process can be bound to.
    pub fn of(cpus: impl IntoIterator<Item = usize>) -> Option<Self> {
        let cpus = cpus.into_iter().map(|cpu| (cpu < CpuSet::MAX_CPU).then_some(cpu));
        cpus.collect::<Option<BTreeSet<_>>>().filter(|it| !it.is_empty()).map(Self)
    }

    /// Those that this process may use, which a batch system may have limited.
    pub(crate) fn allowed() -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Self((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect())
    }

    pub(crate) fn numbers(&self) -> impl Iterator<Item = usize> {
        self.0.iter().copied()
    }

    pub(crate) fn to_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&cpu| set.set(cpu));
        set
    }
}

impl std::str::FromStr for Processors {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = |item: &str| {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            Some(first.parse().ok()?..=last.parse().ok()?).filter(|it| !it.is_empty())
        };
        let ranges = text.split(',').map(range).collect::<Option<Vec<_>>>();
        ranges
            .and_then(|it| Self::of(it.into_iter().flatten()))
            .ok_or_else(|| format!("`{text}` is not a list of processors, such as 0-3,8"))
    }
}

/// As `0-3,8`.
impl std::fmt::Display for Processors {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let range = |run: &[usize]| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        };
        let cpus = Vec::from_iter(self.0.iter().copied());
        f.write_str(&Vec::from_iter(cpus.chunk_by(|a, b| a + 1 == *b).map(range)).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sockets_whose_processors_are_numbered_in_turn_are_read_from_sysfs() {
        let top = cutline_fuzz::scratch_folder();
        for cpu in 0..8 {
            let (core, socket) = (cpu % 4, cpu % 2);
            let of_socket = format!("{socket},{},{},{}\n", socket + 2, socket + 4, socket + 6);
            for (file, text) in [
                ("topology/thread_siblings_list", format!("{core},{}\n", core + 4)),
                ("topology/core_siblings_list", of_socket.clone()),
                ("cache/index3/level", "3\n".into()),
                ("cache/index3/shared_cpu_list", of_socket),
                (&format!("node{socket}/uevent"), String::new()),
            ] {
                let path = top.path().join(format!("cpu{cpu}/{file}"));
                fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
            }
        }
        let topology = Topology::from_fn(0..8, |cpu, level| read_group(top.path(), cpu, level));
        let groups = |level| Vec::from_iter(topology.groups(level).iter().map(ToString::to_string));
        assert_eq!(groups(Level::Core), ["0,4", "2,6", "1,5", "3,7"]);
        for level in [Level::L3Cache, Level::Numa, Level::Socket] {
            assert_eq!(groups(level), ["0,2,4,6", "1,3,5,7"]);
        }
    }
}
