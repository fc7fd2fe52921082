//! The list of checks.

mod contract;
mod messages;
mod recovery;
mod resources;
mod results;
mod rollbacks;

use crate::Verdict;
use crate::record::Record;

type Check = fn(&Record, &mut Verdict);

#[rustfmt::skip]
const CHECKS: [(&str, &str, &str, Check); 17] = [
    ("events", "interface", "events have their fields, their order and growing numbers", contract::events),
    ("durable", "P1", "after a disk is lost, the job runs again from its last commit", recovery::durable),
    ("orphans", "P2 P16", "a message received was sent, by a life with the same past", messages::orphans),
    ("order", "P3", "the nth message received on a channel is the nth sent", messages::order),
    ("totals", "P3", "in the end, each channel has delivered all that was sent", messages::totals),
    ("newest", "P4", "a restore names the newest commit", rollbacks::newest),
    ("rollback", "P4", "a rank goes back to where it was during that snapshot", rollbacks::extent),
    ("absent", "P5", "no snapshot is taken and committed while a host is away", recovery::absent),
    ("enough", "P6", "a restore finishes only on a full set of live machines", recovery::enough),
    ("regular", "P8", "commits are ten minutes apart at most", recovery::regular),
    ("answer", "P10 P13", "every line printed is the plain run's, and so is the result", results::answer),
    ("lines", "P12", "lines come once and in order, or with a notice", results::lines),
    ("logs", "P12", "each rank's log is the plain run's output", results::logs),
    ("files", "P12 P13", "the files are the plain run's, with none left over", results::files),
    ("ending", "P14 P18", "the job ends by itself, and every machine returns its code", contract::ending),
    ("copies", "P15", "after a loss, the commit has all its copies again", recovery::copies),
    ("flat", "P17", "memory, disk and descriptors do not grow", resources::flat),
];

pub(crate) fn all(record: &Record) -> Vec<Verdict> {
    let run = |(name, promises, claim, check): (_, _, _, Check)| {
        let mut verdict = Verdict { name, promises, claim, cases: 0, breaches: Vec::new() };
        check(record, &mut verdict);
        verdict
    };
    CHECKS.map(run).into()
}
