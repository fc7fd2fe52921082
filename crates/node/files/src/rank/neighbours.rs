//! The trees of the block's other ranks and scripts, whose processes this one may signal.

use super::process::page;
use crate::page::{Page, TreeState};
use crate::proc_stat::field;
use cutline_guest::JOURNAL_FD;
use rustix::fs::{Mode, OFlags};
use std::sync::atomic::Ordering::SeqCst;

fn agent_of(tree: &TreeState) -> Option<i32> {
    field(&std::fs::read(format!("/proc/{}/stat", tree.root.load(SeqCst))).ok()?, 4)
}

/// Calls `work` for each tree of our agent's that has a process left. This comes behind a shield.
pub(super) fn with_each_tree(work: impl Fn(&TreeState)) {
    cutline_guest::stack::with_room(|| {
        let threads =
            cutline_undo::disk::entries(format!("/proc/{}/task", agent_of(&page().tree)?).as_ref()).ok()?;
        for children in threads.iter().filter_map(|it| std::fs::read_to_string(it.path.join("children")).ok())
        {
            children.split(' ').filter_map(|it| it.parse().ok()).for_each(|pid| with_tree_of(pid, &work));
        }
        Some(())
    });
}

/// Calls `work` if the process that the kernel calls `pid` belongs to a tree of our agent's. This comes behind a shield.
pub fn with_tree_of(pid: i32, work: impl FnOnce(&TreeState)) {
    let map = |path: &str| {
        let file = rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?;
        // Another release's may be shorter.
        (rustix::fs::fstat(&file).ok()?.st_size as usize >= size_of::<Page>())
            .then(|| Page::map(file).ok())?
    };
    cutline_guest::stack::with_room(|| {
        let [ours, theirs] =
            ["thread-self", &pid.to_string()].map(|it| format!("/proc/{it}/fd/{JOURNAL_FD}"));
        if std::fs::read_link(&ours).ok()? != std::fs::read_link(&theirs).ok()? {
            return None;
        }
        // Closing another descriptor of our own page would drop the lock by which this process is enrolled.
        if rustix::fs::stat(&ours).ok()?.st_ino == rustix::fs::stat(&theirs).ok()?.st_ino {
            work(&page().tree);
            return None;
        }
        let mapping = map(&theirs)?;
        let tree = &Page::within(&mapping).tree;
        (agent_of(tree)? == agent_of(&page().tree)?).then(|| work(tree))
    });
}
