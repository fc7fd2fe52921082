//! How many ranks each node has, if they are not dealt evenly: `--layout`.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

/// So many nodes in a row, with so many ranks on each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Run {
    nodes: u32,
    ranks: u32,
}

/// Ranks are given to the nodes in order. It is written as `128x3,4`: three nodes of 128 ranks, and then one of 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankLayout(Vec<Run>);

impl RankLayout {
    /// The first nodes take the remainder. There must be no more nodes than ranks.
    pub fn even(ranks: u32, nodes: u32) -> Self {
        let mut layout = Self::default();
        layout.add_evenly(ranks, nodes);
        layout
    }

    /// Further nodes, which share further ranks as in [`Self::even`].
    pub fn add_evenly(&mut self, ranks: u32, nodes: u32) {
        self.add(Run { nodes: ranks % nodes, ranks: ranks.div_ceil(nodes) });
        self.add(Run { nodes: nodes - ranks % nodes, ranks: ranks / nodes });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn nodes(&self) -> u32 {
        self.0.iter().map(|run| run.nodes).fold(0, u32::saturating_add)
    }

    pub fn ranks(&self) -> u32 {
        self.0.iter().map(|run| run.nodes.saturating_mul(run.ranks)).fold(0, u32::saturating_add)
    }

    /// No node is without a rank, and no count overflows.
    pub(crate) fn is_sound(&self) -> bool {
        self.0.iter().all(|run| run.nodes > 0 && run.ranks > 0) && self.ranks() < u32::MAX
    }

    /// Empty beyond the last node.
    pub(crate) fn rank_range(&self, mut node: u32) -> Range<u32> {
        let mut first = 0;
        for run in &self.0 {
            if node < run.nodes {
                return first + node * run.ranks..first + (node + 1) * run.ranks;
            }
            (first, node) = (first + run.nodes * run.ranks, node - run.nodes);
        }
        first..first
    }

    /// Joins like nodes, so that equal layouts compare equal.
    fn add(&mut self, run: Run) {
        match self.0.last_mut() {
            _ if run.nodes == 0 => {}
            Some(last) if last.ranks == run.ranks => last.nodes = last.nodes.saturating_add(run.nodes),
            _ => self.0.push(run),
        }
    }
}

impl FromStr for RankLayout {
    type Err = &'static str;

    /// Slurm's `128(x3),4` is understood too.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write the number of ranks on each node, as in 4,4,2 or 4x2,2";
        let mut layout = Self::default();
        for item in text.split(',') {
            let in_brackets = item.strip_suffix(')').and_then(|it| it.split_once("(x"));
            let (ranks, nodes) = in_brackets.or(item.split_once('x')).unwrap_or((item, "1"));
            let count = |text: &str| text.parse().ok().filter(|count| *count > 0).ok_or(FORM);
            layout.add(Run { nodes: count(nodes)?, ranks: count(ranks)? });
        }
        layout.is_sound().then_some(layout).ok_or("that is too many ranks")
    }
}

impl fmt::Display for RankLayout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let item =
            |&Run { nodes, ranks }| if nodes == 1 { format!("{ranks}") } else { format!("{ranks}x{nodes}") };
        f.write_str(&Vec::from_iter(self.0.iter().map(item)).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Block, Shape};

    #[test]
    fn a_layout_is_read_in_each_of_its_forms_and_gives_each_node_its_ranks() {
        for text in ["4,4,1,2", "4x2,1,2x1", "4(x2),1,2"] {
            let layout: RankLayout = text.parse().unwrap();
            assert_eq!((layout.to_string(), layout.nodes(), layout.ranks()), ("4x2,1,2".into(), 4, 11));
            assert_eq!(
                [0, 1, 2, 3, 4].map(|node| layout.rank_range(node)),
                [0..4, 4..8, 8..9, 9..11, 11..11]
            );
        }
        for text in ["", "4,", "0", "4x0", "x2", "4x2x2", "-1", "4(x2", "65536x65536", "4294967295,1"] {
            assert!(text.parse::<RankLayout>().is_err(), "{text}");
        }
    }

    #[test]
    fn an_even_layout_is_that_of_a_job_with_none() {
        for (ranks, blocks) in (1..20).flat_map(|ranks| (1..=ranks).map(move |blocks| (ranks, blocks))) {
            let (layout, shape) =
                (RankLayout::even(ranks, blocks), Shape { ranks, blocks, ..Shape::default() });
            assert!((0..blocks).all(|block| layout.rank_range(block) == shape.rank_range(Block(block))));
        }
    }
}
