//! The ids of a block's processes that had ended before a restore.
//!
//! A script may still hold one, as for a last `kill $helper`. In a plain run that finds nobody, since the kernel is slow to
//! use an id again. But another machine, or one that has rebooted, may have given it to anybody.

use super::neighbours::{with_each_tree, with_tree_of};
use super::process::{page, settings};
use cutline_guest::identity::{Ids, known_pid_of, real_pid};
use std::sync::atomic::Ordering::SeqCst;

/// Goes into the leader's image. It also has the ids of those that are still there.
#[derive(Default)]
pub struct Departed {
    /// The words of a set that are not zero, each with its index.
    words: Vec<(usize, u64)>,
    renamed: Vec<i32>,
}

impl Departed {
    /// At a cut.
    pub fn note() -> Self {
        let tree = &page().tree;
        if !tree.has_branched.load(SeqCst) && !tree.has_departed.load(SeqCst) {
            return Self::default();
        }
        let words =
            tree.ever_enrolled.0.iter().zip(&tree.departed.0).map(|(a, b)| a.load(SeqCst) | b.load(SeqCst));
        let renamed = Ids::now().pairs().filter(|it| tree.ever_enrolled.contains(it.real)).map(|it| it.known);
        Self { words: words.enumerate().filter(|(_, word)| *word != 0).collect(), renamed: renamed.collect() }
    }

    /// Takes the kernel's ids of the processes that have been `restored`.
    pub fn put_back(&self, restored: &[i32]) {
        let tree = &page().tree;
        if !self.words.is_empty() {
            self.words.iter().for_each(|&(index, word)| _ = tree.departed.0[index].fetch_or(word, SeqCst));
            self.renamed.iter().for_each(|&id| tree.departed.insert(id));
            restored.iter().for_each(|&pid| _ = tree.departed.remove(known_pid_of(pid)));
            tree.has_departed.store(true, SeqCst);
        }
    }
}

/// A script may have read the id of another rank's process from a file. All have been restored by the time that it runs.
fn add_neighbours() {
    let tree = &page().tree;
    with_each_tree(|other| {
        if other.has_departed.load(SeqCst) {
            let words = other.departed.0.iter().map(|it| it.load(SeqCst)).zip(&tree.departed.0);
            words.filter(|(word, _)| *word != 0).for_each(|(word, own)| _ = own.fetch_or(word, SeqCst));
            tree.has_departed.store(true, SeqCst);
        }
    });
    tree.has_neighbours_departed.store(true, SeqCst);
}

/// Whether the program must find no process under this id, whichever has it now. This comes behind a shield.
pub fn is_departed(known: i32) -> bool {
    let tree = &page().tree;
    // Most calls are about the rank's own processes.
    if settings().incarnation.0 > 1
        && !tree.has_neighbours_departed.load(SeqCst)
        && real_pid(known) == known
        && !tree.ever_enrolled.contains(known)
    {
        add_neighbours();
    }
    let is_born_again = || {
        let mut is_the_jobs = tree.ever_enrolled.contains(known);
        (!is_the_jobs).then(|| with_tree_of(known, |_| is_the_jobs = true));
        is_the_jobs && known_pid_of(known) == known
    };
    tree.has_departed.load(SeqCst)
        && tree.departed.contains(known)
        && real_pid(known) == known
        && !is_born_again()
}
