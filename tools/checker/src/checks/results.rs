//! Output and files, against the plain run's.

use crate::Verdict;
use crate::record::{Record, entries, name_of, text, whole_lines};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;

const NOTICE: &str = "may repeat";

pub(super) fn answer(record: &Record, verdict: &mut Verdict) {
    let plain: HashSet<_> = whole_lines(&record.plain.stdout).collect();
    for machine in &record.machines {
        for line in whole_lines(&machine.stdout) {
            verdict.expect(plain.contains(line), || format!("{} printed {line:?}", machine.name));
        }
    }
    let printed = printed(record);
    for line in by_rank(&record.plain.stdout).values().filter_map(|lines| lines.last()) {
        verdict.expect(printed.contains(line), || format!("nobody printed {line:?}"));
    }
}

/// A printer that takes over gives one notice, which covers one step back in each rank's lines.
pub(super) fn lines(record: &Record, verdict: &mut Verdict) {
    let plain = by_rank(&record.plain.stdout);
    let places: HashMap<_, _> = plain.values().flat_map(|lines| lines.iter().copied().zip(0..)).collect();
    let mut unannounced = HashMap::new();
    for machine in &record.machines {
        let notices = machine.stderr.matches(NOTICE).count();
        for (rank, lines) in by_rank(&machine.stdout) {
            let order: Vec<usize> = lines.iter().filter_map(|line| places.get(line).copied()).collect();
            let steps_back = order.windows(2).filter(|pair| pair[1] <= pair[0]).count();
            verdict.expect(steps_back <= notices, || {
                format!("{} went back {steps_back} times in rank {rank}'s lines", machine.name)
            });
        }
        for line in whole_lines(&machine.stdout).filter(|_| notices == 0) {
            let other = unannounced.insert(line, &machine.name).filter(|&other| *other != machine.name);
            verdict.expect(other.is_none(), || format!("{other:?} and {} printed {line:?}", machine.name));
        }
    }
    let printed = printed(record);
    for line in whole_lines(&record.plain.stdout).filter(|_| !record.has_gaps) {
        verdict.expect(printed.contains(line), || format!("nobody printed {line:?}"));
    }
}

/// A machine keeps the logs of ranks that have moved away, so it is enough that one is complete.
pub(super) fn logs(record: &Record, verdict: &mut Verdict) {
    for (rank, lines) in by_rank(&record.plain.stdout) {
        let files = record.survivors().map(|machine| machine.folder.join(format!("logs/rank-{rank}.out")));
        let logs: Vec<_> = files.filter(|file| file.exists()).map(|file| text(&file)).collect();
        if !logs.is_empty() {
            let is_right = |log: &String| log.lines().eq(lines.iter().copied());
            verdict.expect(logs.iter().any(is_right), || format!("no log of rank {rank} is right"));
        }
    }
}

pub(super) fn files(record: &Record, verdict: &mut Verdict) {
    let plain = record.plain.folder.join("work");
    let mut found = BTreeSet::new();
    for machine in record.survivors() {
        for file in entries(&machine.folder.join("work")) {
            let name = name_of(&file);
            let is_right = fs::read(plain.join(&name)).is_ok_and(|it| fs::read(&file).ok() == Some(it));
            verdict.expect(is_right, || format!("{}'s {name} is not as in the plain run", machine.name));
            found.insert(name);
        }
    }
    if record.survivors().any(|machine| machine.folder.join("work").exists()) {
        for name in entries(&plain).iter().map(|file| name_of(file)) {
            verdict.expect(found.contains(&name), || format!("no machine has {name}"));
        }
    }
}

fn printed(record: &Record) -> HashSet<&str> {
    record.machines.iter().flat_map(|machine| whole_lines(&machine.stdout)).collect()
}

/// Every line of the program begins with `rank N:`.
fn by_rank(output: &str) -> BTreeMap<&str, Vec<&str>> {
    let mut ranks = BTreeMap::<_, Vec<_>>::new();
    for line in whole_lines(output) {
        let Some((rank, _)) = line.strip_prefix("rank ").and_then(|rest| rest.split_once(':')) else {
            continue;
        };
        ranks.entry(rank).or_default().push(line);
    }
    ranks
}
