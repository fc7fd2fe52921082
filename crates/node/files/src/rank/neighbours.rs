//! The trees of the block's other ranks and scripts, whose processes this one may signal.

use super::process::page;
use crate::page::{Page, TreeState};
use crate::proc_stat::field;
use cutline_guest::JOURNAL_FD;
use rustix::fs::{Mode, OFlags};
use std::sync::atomic::Ordering::SeqCst;

/// Calls `work` if the process that the kernel calls `pid` belongs to a tree of our agent's. This comes behind a shield.
pub fn with_tree_of(pid: i32, work: impl FnOnce(&TreeState)) {
    let agent_of = |tree: &TreeState| {
        field::<i32>(&std::fs::read(format!("/proc/{}/stat", tree.root.load(SeqCst))).ok()?, 4)
    };
    let map = || {
        let [ours, theirs] =
            ["thread-self", &pid.to_string()].map(|it| format!("/proc/{it}/fd/{JOURNAL_FD}"));
        (std::fs::read_link(ours).ok()? == std::fs::read_link(&theirs).ok()?).then_some(())?;
        let file = rustix::fs::open(theirs, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?;
        // Another release's may be shorter.
        (rustix::fs::fstat(&file).ok()?.st_size as usize >= size_of::<Page>())
            .then(|| Page::map(file).ok())?
    };
    cutline_guest::stack::with_room(|| {
        if let Some(mapping) = map()
            && let theirs = &Page::within(&mapping).tree
            && agent_of(theirs).is_some_and(|agent| Some(agent) == agent_of(&page().tree))
        {
            work(theirs);
        }
    });
}
