//! A restored process is the process that was saved: what `/proc` shows of it differs only as `docs/proc.md` lists.

use cutline_tests::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;

/// Those of cutline begin here.
const OWN_DESCRIPTORS: u32 = 1000;
/// These are no text, and say nothing beyond `smaps`; or they are about the machine.
const NOT_READ: [&str; 8] = ["mem", "pagemap", "maps", "smaps", "numa_maps", "map_files", "task", "net"];

/// Each value by where it was found, and by its name in the document: `file`, or `file:field`.
type NodeReport = BTreeMap<(String, String), String>;

struct Region {
    range: Range<u64>,
    kind: &'static str,
    properties: BTreeMap<String, String>,
}

struct View {
    facts: NodeReport,
    regions: Vec<Region>,
}

impl View {
    fn of(job: &Job) -> Self {
        let pid = job.pid_of(0).as_raw_pid().to_string();
        let (process, mut facts) = (Path::new("/proc").join(&pid), NodeReport::new());
        read_directory(&process, "the process", "", &pid, &mut facts);
        for task in fs::read_dir(process.join("task")).unwrap().map(|entry| entry.unwrap().path()) {
            let name = fs::read_to_string(task.join("comm")).unwrap();
            read_directory(&task, name.trim(), "", &pid, &mut facts);
        }
        Self { facts, regions: regions(&process) }
    }

    /// What differs in `later`, by its name in the document.
    fn differences(&self, later: &Self) -> BTreeMap<String, String> {
        let mut found = BTreeMap::new();
        for key @ (place, name) in self.facts.keys().chain(later.facts.keys()) {
            let (before, after) = (self.facts.get(key), later.facts.get(key));
            if before != after {
                found.insert(name.clone(), format!("in {place}, {before:?} became {after:?}"));
            }
        }
        // Regions may have been split or merged, so each is compared with all that now overlap it.
        for Region { range, kind, properties } in &self.regions {
            let overlap =
                |it: &Region| it.range.end.min(range.end).saturating_sub(it.range.start.max(range.start));
            if later.regions.iter().map(overlap).sum::<u64>() != range.end - range.start {
                found.insert(format!("smaps:{kind}.mapped"), format!("{range:x?} {properties:?} has gone"));
            }
            for other in later.regions.iter().filter(|it| overlap(it) > 0) {
                for property in properties.keys().chain(other.properties.keys()) {
                    let (before, after) = (properties.get(property), other.properties.get(property));
                    if before != after {
                        let text = format!("at {range:x?}, {before:?} became {after:?}");
                        found.insert(format!("smaps:{kind}.{property}"), text);
                    }
                }
            }
        }
        found
    }
}

fn read_directory(directory: &Path, place: &str, parent: &str, pid: &str, facts: &mut NodeReport) {
    for entry in fs::read_dir(directory).into_iter().flatten().map(Result::unwrap) {
        let (name, path) = (entry.file_name().into_string().unwrap(), entry.path());
        let number = name.parse::<u32>().ok();
        if NOT_READ.contains(&&*name) || number.is_some_and(|it| it >= OWN_DESCRIPTORS) {
            continue;
        }
        let (place, file) = match number {
            Some(number) => (format!("{place}, descriptor {number}"), parent.trim_end_matches('/').into()),
            None => (place.to_owned(), format!("{parent}{name}")),
        };
        let text = match fs::read_link(&path) {
            // The inode numbers of pipes and sockets are compared in `fdinfo`.
            Ok(target) if number.is_some() => target.to_string_lossy().split(":[").next().unwrap().into(),
            Ok(target) => target.to_string_lossy().into_owned(),
            Err(_) if path.is_dir() => {
                read_directory(&path, &place, &format!("{file}/"), pid, facts);
                continue;
            }
            Err(_) => match fs::read(&path) {
                Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
                Err(_) => continue,
            },
        };
        for (field, value) in fields(&file, &text.replace(&format!("pid.{pid}"), "pid")) {
            let name = if field.is_empty() { file.clone() } else { format!("{file}:{field}") };
            let value = without_sigsegv(&name, value);
            facts.entry((place.clone(), name)).or_default().push_str(&value);
        }
    }
}

/// The document lists this one signal, whose handler becomes cutline's. All others must stay as they are.
fn without_sigsegv(name: &str, value: String) -> String {
    let radix = match name {
        "stat:32" | "stat:34" => 10,
        "status:SigBlk" | "status:SigCgt" => 16,
        _ => return value,
    };
    format!("{:x}", u64::from_str_radix(&value, radix).unwrap() & !(1 << 10))
}

fn fields(file: &str, text: &str) -> Vec<(String, String)> {
    let labelled = |line: &str| {
        let (label, value) = line.split_once(':')?;
        let words: Vec<_> = value.split_whitespace().collect();
        // These lines also hold a process id or an inode number, which have fields of their own.
        let kept = match label {
            "lock" => [&words[1..4], &words[6..]].concat(),
            "tfd" => words[..5].to_vec(),
            _ => words,
        };
        Some((label.trim().to_owned(), kept.join(" ")))
    };
    match file {
        "stat" => {
            (1..).map(|number: u32| number.to_string()).zip(text.split_whitespace().map(Into::into)).collect()
        }
        "status" | "fdinfo" => text.lines().filter_map(labelled).collect(),
        "sched" => text
            .lines()
            .skip(1)
            .filter_map(labelled)
            .filter(|it| ["policy", "prio"].contains(&&*it.0))
            .collect(),
        // The timers with this signal are cutline's own.
        "timers" => format!("\n{}", text.trim_end())
            .split("\nID: ")
            .filter(|it| !it.contains("signal: 33/"))
            .map(|it| (String::new(), it.into()))
            .collect(),
        _ => vec![(String::new(), text.into())],
    }
}

fn regions(process: &Path) -> Vec<Region> {
    let hexadecimal = |word: &str| u64::from_str_radix(word, 16).unwrap();
    let numa_maps = fs::read_to_string(process.join("numa_maps")).unwrap_or_default();
    let (smaps, mut regions) = (fs::read_to_string(process.join("smaps")).unwrap(), Vec::<Region>::new());
    let programs: BTreeSet<_> = smaps
        .lines()
        .filter(|it| it.contains(" r-xp "))
        .filter_map(|it| Some(&it[it.find('/')?..]))
        .collect();
    for words in smaps.lines().map(|line| Vec::from_iter(line.split_whitespace())) {
        if words[0] == "VmFlags:" {
            let flags = words[1..].iter().map(|flag| (flag.to_string(), "set".into()));
            regions.last_mut().unwrap().properties.extend(flags);
        } else if let Some((start, end)) = words[0].split_once('-') {
            let name = words[5..].join(" ");
            let kind = match &*name {
                "" if !words[1].starts_with("rw") => "protected",
                "" | "[heap]" | "[stack]" | "/dev/zero (deleted)" => "anonymous",
                _ if name.starts_with("[v") => "vdso",
                _ if name.starts_with("/memfd:cutline")
                    || name.contains("/state/")
                    || name.contains("/.cutline") =>
                {
                    "cutline"
                }
                _ if programs.contains(&*name) => "library",
                _ => "file",
            };
            let policy =
                numa_maps.lines().find_map(|line| line.strip_prefix(start)?.split_whitespace().next());
            let properties = [("access", words[1]), ("name", &name), ("policy", policy.unwrap_or(""))];
            let mut properties = BTreeMap::from(properties.map(|(key, value)| (key.into(), value.into())));
            properties.extend((kind == "file").then(|| ("offset".into(), words[2].into())));
            regions.push(Region { range: hexadecimal(start)..hexadecimal(end), kind, properties });
        }
    }
    regions
}

/// The names in the first column of the document's table. A `*` at the end stands for anything.
fn is_listed(name: &str) -> bool {
    let rows = include_str!("../../../docs/proc.md")
        .lines()
        .filter_map(|line| line.strip_prefix("| `")?.split('|').next());
    let mut listed = rows.flat_map(|cell| cell.split('`').step_by(2));
    listed.any(|it| it == name || it.strip_suffix('*').is_some_and(|start| name.starts_with(start)))
}

#[test]
fn proc_shows_no_difference_after_a_restore_that_is_not_listed() {
    // Otherwise whatever anybody mounts meanwhile is a difference.
    rustix::process::geteuid().is_root().then(cutline_tests::mounts::go_private);
    let workload = Workload::new(1, program("process/settings")).input("input", [7; 8192]);
    let mut job = workload.protected().spares(3).interval("off").start();
    job.prints("all is set");
    let before = View::of(&job);
    assert!(before.facts.contains_key(&("second".into(), "status:SigPnd".into())), "a thread was not read");
    job.snapshot_now();
    // The second time shows whether a restored process can be saved with nothing lost.
    for _ in 0..2 {
        job.destroy_node(&job.node_of(0));
        job.next("restore_finished");
        // By its commit, the threads have left the signal handler in which they were restored.
        job.snapshot_now();
        let mut differences = before.differences(&View::of(&job));
        differences.retain(|name, _| !is_listed(name));
        assert!(differences.is_empty(), "docs/proc.md does not list these: {differences:#?}");
        // The list leaves cutline's own descriptors out, and a leak of them must still show.
        let open = std::fs::read_dir(format!("/proc/{}/fd", job.pid_of(0).as_raw_nonzero())).unwrap();
        let numbers = open.filter_map(|it| it.ok()?.file_name().to_str()?.parse::<u32>().ok());
        let own = numbers.filter(|&it| it >= 1000).count();
        assert!(own < 32, "cutline has {own} descriptors in the rank");
    }
    job.finish().exits_with(0);
}

#[test]
fn memory_that_is_to_stay_in_small_pages_does() {
    for means in ["madvise", "prctl"] {
        Workload::new(1, program("process/small_pages")).arg(means).survives_node_losses(2);
    }
}

#[test]
fn a_timerfd_with_an_absolute_deadline_never_fires_early() {
    Workload::new(1, program("process/deadlines")).survives_node_losses(3);
}

#[test]
fn a_timerfd_comes_back_on_if_it_was_due_and_off_if_it_was_spent() {
    Workload::new(1, program("process/due_timers")).survives_node_losses(3);
}

#[test]
fn asking_for_a_lease_or_for_guard_pages_harms_no_snapshot() {
    Workload::new(1, program("process/fallbacks")).survives_node_losses(2);
}

#[test]
fn a_rank_and_its_children_keep_the_host_name_on_another_machine() {
    let mut cluster = Cluster::new(&Workload::new(2, program("process/host_name")), 2, 2).running();
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.destroy(cluster.machine_of(0));
    cluster.is_restored();
    cluster.ends_as_a_plain_run();
}
