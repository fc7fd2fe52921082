//! `cutline stack`: where each rank is. Those that are alike make one group, and the rarest comes first.

use crate::answer::answer;
use crate::arguments::About;
use crate::job::Job;
use crate::nodes::Dialer;
use crate::units;
use anyhow::{Context, ensure};
use cutline_agent::control_socket::{Request, STACKS_PATIENCE, View};
use cutline_protocol::{DesiredState, Stage};
use cutline_stack::Frame;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Mutex;

/// Nodes that are asked at once.
const CALLS_MAX: usize = 64;
const NAMED_MAX: usize = 12;

#[derive(Serialize)]
struct Located<'a> {
    rank: u32,
    host: &'a str,
    pid: Option<u32>,
    #[serde(skip)]
    frames: Result<Vec<Frame>, String>,
}

#[derive(Serialize)]
struct Group<'a> {
    ranks: Vec<u32>,
    processes: Vec<Located<'a>>,
    /// Innermost first, of the first rank.
    frames: Vec<Frame>,
    error: Option<String>,
}

/// Returns 1 if some rank's stack could not be had.
pub(crate) fn show(about: &About, rank: Option<u32>, is_full: bool) -> anyhow::Result<i32> {
    let job = Job::find(about)?;
    job.require_command(about)?;
    let live = job.live.as_ref().filter(|it| it.orders.stage == Stage::Run);
    let live = live.context("the ranks are not running just now; `cutline status` says why")?;
    let count = job.record.shape.ranks;
    ensure!(rank.is_none_or(|rank| rank < count), "the job's ranks are 0 to {}", count - 1);
    let located = ask_hosts(&Dialer::new(&job.layout, &job.record), live, rank);
    let program =
        located.iter().flat_map(|it| it.frames.iter().flatten()).find(|it| it.is_in_program).cloned();
    let groups = group(located, is_full);
    if about.json {
        answer!("{}", serde_json::to_string(&groups)?);
    } else {
        answer!("{}", Vec::from_iter(groups.iter().map(describe)).join("\n\n"));
        if let (Some(_), Some(program), Located { host, pid: Some(pid), .. }) =
            (rank, program, &groups[0].processes[0])
        {
            answer!("\nto debug it, on {host}: gdb {} -p {pid}", program.module);
        }
    }
    Ok(groups.iter().any(|group| group.error.is_some()).into())
}

fn ask_hosts<'a>(dialer: &Dialer, live: &'a DesiredState, only: Option<u32>) -> Vec<Located<'a>> {
    let mut hosts = BTreeMap::<_, (&str, Vec<u32>)>::new();
    for (block, host) in live.record.placement() {
        for rank in live.record.shape.rank_range(block).filter(|&rank| only.is_none_or(|it| it == rank)) {
            hosts.entry(host.life).or_insert((&host.name, Vec::new())).1.push(rank);
        }
    }
    let ask = |(life, (name, ranks)): (_, (&'a str, Vec<u32>))| {
        let member = live.member(life);
        let view = member
            .ok_or(std::io::Error::other("it is lost"))
            .and_then(|member| dialer.call(member)?.ask_within::<View>(&Request::Stacks, STACKS_PATIENCE));
        let locate = |rank| {
            let stack = view.iter().flat_map(|view| &view.stacks).find(|it| it.rank.0 == rank);
            let frames = match (&view, stack) {
                (Err(error), _) => Err(format!("its node does not answer: {error}")),
                (_, None) => Ok(Vec::new()),
                (_, Some(stack)) => {
                    stack.frames.clone().map_err(|error| format!("its stack cannot be read: {error}"))
                }
            };
            Located {
                rank,
                host: member.map_or(name, |it| &it.host_name),
                pid: stack.map(|it| it.pid),
                frames,
            }
        };
        Vec::from_iter(ranks.into_iter().map(locate))
    };
    let (calls, queue) = (hosts.len().min(CALLS_MAX), Mutex::new(hosts.into_iter()));
    let work = || Vec::from_iter(std::iter::from_fn(|| queue.lock().ok()?.next()).flat_map(ask));
    std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..calls).map(|_| scope.spawn(work)));
        callers.into_iter().flat_map(|it| it.join().expect("a panic ends the process")).collect()
    })
}

fn group(mut located: Vec<Located>, is_full: bool) -> Vec<Group> {
    located.sort_by_key(|it| it.rank);
    let mut groups = BTreeMap::new();
    for process in located {
        let frames = process.frames.as_deref().unwrap_or_default();
        let (frames, error) =
            (if is_full { frames } else { trim(frames) }.to_vec(), process.frames.clone().err());
        // Ranks that compute in one function are hardly ever on one line of it.
        let likeness = |(depth, it): (usize, &Frame)| {
            let place = (depth > 0).then(|| it.place.clone().ok_or(it.address));
            (it.function.clone(), base_name(&it.module).to_owned(), place)
        };
        let key = (Vec::from_iter(frames.iter().enumerate().map(likeness)), error.clone());
        let group =
            groups.entry(key).or_insert(Group { ranks: Vec::new(), processes: Vec::new(), frames, error });
        group.ranks.push(process.rank);
        group.processes.push(process);
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|group| (group.ranks.len(), group.ranks[0]));
    groups
}

/// From `main` to the call that the program has made into MPI or the system. What is below that varies from moment to moment.
fn trim(frames: &[Frame]) -> &[Frame] {
    let is_named =
        |frame: &Frame, is_wanted: fn(&str) -> bool| frame.function.as_deref().is_some_and(is_wanted);
    let is_mpi = |frame: &Frame| {
        let name = frame.function.as_deref().unwrap_or_default().to_lowercase();
        !frame.is_in_program && (name.starts_with("mpi_") || name.starts_with("pmpi_"))
    };
    let is_system = |frame: &Frame| {
        let name = base_name(&frame.module);
        frame.module.starts_with("/proc/")
            || ["libc.", "libc-", "linux-vdso"].iter().any(|it| name.starts_with(it))
    };
    let frames = &frames[..frames
        .iter()
        .rposition(|it| is_named(it, |name| name == "main"))
        .map_or(frames.len(), |at| at + 1)];
    let below_program = frames.iter().take_while(|it| !it.is_in_program).count();
    let entry =
        frames.iter().rposition(is_mpi).or_else(|| frames[..below_program].iter().rposition(is_system));
    &frames[entry.unwrap_or(0)..]
}

fn describe(group: &Group) -> String {
    let hosts = Vec::from_iter(BTreeSet::from_iter(group.processes.iter().map(|it| it.host)));
    let (ranks, hosts) =
        (units::some_of(&units::ranges(&group.ranks), NAMED_MAX), units::some_of(&hosts, NAMED_MAX / 3));
    let heading = match group.ranks.len() {
        1 => format!("rank {ranks}, on {hosts}"),
        count => format!("{}: {ranks}; on {hosts}", units::count(count, "rank")),
    };
    let line = |frame: &Frame| {
        let place = match &frame.place {
            Some((file, line)) => format!("{}:{line}", base_name(file)),
            None if frame.module.starts_with("/proc/") => "cutline".into(),
            None => format!("{}+{:#x}", base_name(&frame.module), frame.address),
        };
        format!("\n    {:<32} {place}", frame.function.as_deref().unwrap_or("?"))
    };
    match &group.error {
        Some(error) => format!("{heading}\n    {error}"),
        None if group.frames.is_empty() => format!("{heading}\n    has exited"),
        None => heading + &String::from_iter(group.frames.iter().map(line)),
    }
}

fn base_name(path: &str) -> &str {
    Path::new(path).file_name().and_then(|name| name.to_str()).unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Innermost first, as `function@module:line`.
    fn rank(rank: u32, frames: &str) -> Located<'static> {
        let frame = |text: &str| {
            let [function, module, line] = Vec::from_iter(text.split(['@', ':']))[..] else {
                panic!("{text}")
            };
            let place = Some((format!("{module}.c"), line.parse().unwrap()));
            Frame {
                function: Some(function.into()),
                place,
                module: module.into(),
                is_in_program: module == "model",
                address: 0,
            }
        };
        Located { rank, host: "a", pid: None, frames: Ok(frames.split(' ').map(frame).collect()) }
    }

    #[test]
    fn ranks_differ_by_their_calls_and_not_by_the_moment() {
        let ranks = vec![
            rank(0, "poll@libc.so:1 MPI_Recv@libmpi.so:2 main@model:10 _start@model:1"),
            rank(1, "progress@libmpi.so:7 MPI_Recv@libmpi.so:3 main@model:10"),
            rank(2, "MPI_Recv@libmpi.so:2 main@model:10"),
            rank(3, "advect@model:40 main@model:12"),
            rank(4, "advect@model:44 main@model:12"),
            rank(5, "MPI_Recv@libmpi.so:2 main@model:11"),
        ];
        let groups = Vec::from_iter(group(ranks, false).into_iter().map(|it| it.ranks));
        assert_eq!(groups, [vec![5], vec![3, 4], vec![0, 1, 2]]);
    }
}
