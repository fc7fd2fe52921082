//! Programs that each have nodes of their own, as in `srun -N 4 -n 512 ocean : -N 1 -n 8 io_server`.
//!
//! Their counts of nodes become one `--layout`. Each program keeps its own options for binding, behind [`OWN_PLACING`].

use super::{Part, Placing};
use crate::arguments::Segment;
use clap::Parser;
use cutline_protocol::RankLayout;
use std::ffi::{OsStr, OsString};

pub(super) const OWN_PLACING: &str = "--own-placing";

/// The options of [`Placing`] that may differ from program to program.
const FOR_BINDING: [&str; 9] = [
    "--cpus-per-task",
    "--bind-to",
    "--bind-to-cpus",
    "--plane",
    "--map-by",
    "--rank-by",
    "--use-hwthread-cpus",
    "--oversubscribe",
    "--report-bindings",
];

#[derive(Parser)]
#[command(name = "cutline run ... :", no_binary_name = true)]
struct WithOwnPlacing {
    #[arg(long, hide = true)]
    own_placing: bool,
    #[command(flatten)]
    placing: Placing,
    #[command(flatten)]
    segment: Segment,
}

/// Exits if the words, which follow a colon, are not a program with its options.
pub(crate) fn parse_later_program(words: &[OsString]) -> (Segment, Option<Placing>) {
    let mut options = words.iter().take_while(|word| *word != "--");
    if !options.any(|word| word == OWN_PLACING) {
        return (Segment::parse_from(words), None);
    }
    let WithOwnPlacing { placing, segment, .. } = WithOwnPlacing::parse_from(words);
    (segment, Some(placing))
}

pub(super) fn is_for_binding(option: &OsStr) -> bool {
    FOR_BINDING.contains(&&*super::split_at_equals(option).0)
}

/// Changes nothing if the programs share their nodes. `slurm_nodes` is the size of the allocation, if the line may be `srun`'s.
pub(super) fn lay_out(parts: &mut [Part], slurm_nodes: Option<u32>) -> Result<(), String> {
    if !have_own_nodes(parts, slurm_nodes) {
        return Ok(());
    }
    let (mut layout, frequency) = (RankLayout::default(), parts[0].value("cpu-freq").map(String::from));
    for (index, part) in parts.iter_mut().enumerate() {
        if part.het_group.take().is_some_and(|group| group != index.to_string()) {
            return Err("cutline takes one --het-group for each program, numbered in order from 0".into());
        }
        let has_other_frequency = part.value("cpu-freq").is_some_and(|it| Some(it) != frequency.as_deref());
        if has_other_frequency
            || part.value("layout").is_some()
            || part.options.iter().any(|it| it == "--multi-prog")
        {
            return Err(
                "programs with nodes of their own take no --layout, --multi-prog or --cpu-freq of their own"
                    .into(),
            );
        }
        let (ranks, nodes) = count(part).ok_or_else(|| {
            format!(
                "program {} is to have nodes of its own; give it two of -n, --nodes and --ntasks-per-node that fit \
                 together, with a rank for each node",
                index + 1
            )
        })?;
        layout.add_evenly(ranks, nodes);
        let is_count = |it: &OsString| {
            ["--nodes", "--ntasks", "--ntasks-per-node"].contains(&&*super::split_at_equals(it).0)
        };
        part.options.retain(|option| !is_count(option));
        part.capital_n = None;
        part.add("ntasks", ranks.to_string());
        part.options.extend((index > 0).then(|| OWN_PLACING.into()));
    }
    parts[0].add("layout", layout.to_string());
    if parts[0].value("join").is_some() {
        parts[0].add("nodes", layout.nodes().to_string());
    }
    Ok(())
}

/// A driver may repeat the job's `--nodes` before each program, and `mpirun`'s `-N` is the ranks on each node.
fn have_own_nodes(parts: &[Part], slurm_nodes: Option<u32>) -> bool {
    if parts.iter().any(|part| part.het_group.is_some()) {
        return true;
    }
    let has_letter = parts.iter().any(|part| part.capital_n.is_some());
    let counts = parts.iter().map(nodes_of).collect::<Option<Vec<_>>>();
    let Some(counts @ [first, _, ..]) = counts.as_deref() else { return false };
    let differ = counts.iter().any(|count| count != first);
    let Some(allocated) = slurm_nodes else { return differ && !has_letter };
    let ranks = parts.iter().filter_map(|part| number(part, "ntasks")).fold(0, u32::saturating_add);
    let fits_as_mpiruns = has_letter && (1..=first.saturating_mul(allocated)).contains(&ranks);
    differ || !fits_as_mpiruns && first.saturating_mul(counts.len() as u32) <= allocated
}

fn number(part: &Part, name: &str) -> Option<u32> {
    part.value(name)?.parse().ok()
}

fn nodes_of(part: &Part) -> Option<u32> {
    number(part, "nodes").or_else(|| part.capital_n.as_ref()?.to_str()?.parse().ok())
}

/// Its ranks and its nodes.
fn count(part: &Part) -> Option<(u32, u32)> {
    let is_given = |name| part.value(name).is_some();
    let (ranks, nodes, most) = (number(part, "ntasks"), nodes_of(part), number(part, "ntasks-per-node"));
    let given =
        [is_given("ntasks"), is_given("nodes") || part.capital_n.is_some(), is_given("ntasks-per-node")];
    (given == [ranks, nodes, most].map(|it| it.is_some_and(|count| count > 0))).then_some(())?;
    let ranks = ranks.or_else(|| nodes?.checked_mul(most?))?;
    let nodes = nodes.or_else(|| Some(ranks.div_ceil(most?))).or((ranks == 1).then_some(1))?;
    (nodes <= ranks && most.is_none_or(|most| ranks.div_ceil(nodes) <= most)).then_some((ranks, nodes))
}
