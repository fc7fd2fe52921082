//! The options that say where ranks lie, in Open MPI's words.

use anyhow::ensure;
use clap::Args;
use cutline_agent::binding::{Binding, Level, Order, Processors, Topology, Width};

/// With one of these, an OpenMP runtime pins its threads to the first cores that it may use, in every rank alike.
const PINNING_VARIABLES: [&str; 4] = ["OMP_PROC_BIND", "OMP_PLACES", "KMP_AFFINITY", "GOMP_CPU_AFFINITY"];

// These only describe the job, as do the options of `Ssh`, `Cluster` and `Segment`. They have no gain to measure. See
// journal/binding.md, and journal/starting-by-ssh.md for `Ssh`.
#[derive(Args)]
pub(crate) struct Placing {
    /// Put at most this many ranks on a node; nodes that are left over are spares
    #[arg(long, alias = "npernode", value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    ntasks_per_node: Option<u32>,
    /// The number of ranks on each working node, in order, such as 128x3,4; nodes that are left over are spares
    #[arg(long, value_name = "K[xNODES],...", conflicts_with = "ntasks_per_node")]
    pub(crate) layout: Option<cutline_protocol::RankLayout>,
    /// Give each rank this many cores of its own, for its threads
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    cpus_per_task: Option<u32>,
    /// Bind each rank to its hwthread, core, l2cache, l3cache, numa or socket, on whichever machine it runs; or none
    /// [default: none, unless the ranks have threads]
    #[arg(long, value_name = "WHAT", value_parser = parse_bind_to)]
    bind_to: Option<BindTo>,
    /// Bind a node's first rank to the first list of processors, its second to the next, and so on
    #[arg(long, value_name = "0-3,8:4-7", value_delimiter = ':', conflicts_with = "map_by")]
    bind_to_cpus: Vec<Processors>,
    /// As for srun, which sets it on every node of a Slurm allocation
    #[arg(long, value_name = "FREQUENCY")]
    pub(crate) cpu_freq: Option<String>,
    /// From srun's `--distribution=plane=K`
    #[arg(long, hide = true, value_parser = clap::value_parser!(u32).range(1..))]
    plane: Option<u32>,
    /// Spread a node's ranks over its sockets, or the like; ppr:K:WHAT puts K on each, and :PE=K is --cpus-per-task
    #[arg(long, value_name = "WHAT", value_parser = parse_map_by)]
    map_by: Option<MapBy>,
    /// With core or slot, neighbouring ranks share what --map-by spreads them over
    #[arg(long, value_name = "WHAT", value_parser = parse_object)]
    rank_by: Option<Object>,
    /// Take each hardware thread for a core
    #[arg(long)]
    use_hwthread_cpus: bool,
    /// Let ranks share cores where --cpus-per-task asks for more than a node has
    #[arg(long)]
    oversubscribe: bool,
    /// Say where each rank is bound, whenever it starts
    #[arg(long)]
    report_bindings: bool,
    /// PROGRAM is a file that says which ranks run what, as for srun
    #[arg(long)]
    pub(crate) multi_prog: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Object {
    Node,
    Slot,
    Part(Level),
}

#[derive(Clone, Copy)]
struct BindTo {
    level: Option<Level>,
    allows_overload: bool,
}

#[derive(Clone, Copy)]
struct MapBy {
    object: Object,
    ranks_on_each: Option<u32>,
    cores: Option<u32>,
    allows_overload: bool,
    counts_threads: bool,
}

impl Placing {
    pub(crate) fn implies_count(&self) -> bool {
        self.ntasks_per_node.or(self.map_by.and_then(|it| it.ranks_on_each)).is_some()
            || self.layout.is_some()
    }

    pub(crate) fn names_cores(&self) -> bool {
        self.cpus_per_task.or(self.map_by.and_then(|it| it.cores)).is_some()
    }

    pub(crate) fn ranks_per_node(&self) -> anyhow::Result<Option<u32>> {
        let mapped = self.map_by.and_then(|it| match it.object {
            Object::Part(level) => Some(it.ranks_on_each?.saturating_mul(Topology::here().count(level))),
            Object::Node | Object::Slot => it.ranks_on_each,
        });
        agree(
            self.ntasks_per_node,
            mapped,
            "--ntasks-per-node and --map-by give different numbers of ranks to a node",
        )
    }

    /// Whether the ranks are to be dealt round these nodes more than once, and not in one block for each.
    pub(crate) fn deals_in_turn(&self, ranks: u32, nodes: u32) -> bool {
        let mapped = self.map_by.filter(|it| it.ranks_on_each.is_none()).map(|it| it.object);
        let at_a_time = self.plane.or((self.rank_by.or(mapped) == Some(Object::Node)).then_some(1));
        nodes > 1 && at_a_time.is_some_and(|it| ranks > it.saturating_mul(nodes))
    }

    /// For a machine that starts with `ranks`. `variable` looks into their environment.
    pub(crate) fn binding(
        &self,
        topology: &Topology,
        ranks: u32,
        variable: impl Fn(&str) -> Option<String>,
    ) -> anyhow::Result<Binding> {
        let (map_by, level) = (self.map_by, self.bind_to.and_then(|it| it.level));
        let cores = map_by.and_then(|it| it.cores);
        let cores = agree(
            self.cpus_per_task,
            cores,
            "--cpus-per-task and --map-by give different numbers of cores to a rank",
        )?;
        let spread =
            map_by.and_then(|it| if let Object::Part(level) = it.object { Some(level) } else { None });
        let is_on = |value: String| !["false", "none", "disabled"].contains(&&*value.to_lowercase());
        let of_slurm = ["SRUN_CPUS_PER_TASK", "SLURM_CPUS_PER_TASK"]
            .into_iter()
            .find_map(|it| variable(it)?.parse().ok());
        let has_threads =
            PINNING_VARIABLES.iter().filter_map(|name| variable(name)).any(is_on) || of_slurm > Some(1);
        let width = match (cores, level.or(spread)) {
            _ if self.bind_to.is_some_and(|it| it.level.is_none()) => Width::Unbound,
            (Some(cores), _) => Width::Cores(cores),
            // To srun, `--cpu-bind=cores` means as many as the job has asked for.
            (None, Some(_)) => Width::Cores(of_slurm.unwrap_or(1).max(1)),
            (None, None) if has_threads => Width::Share,
            (None, None) => Width::Unbound,
        };
        let may_overload = self.oversubscribe
            || self.bind_to.is_some_and(|it| it.allows_overload)
            || map_by.is_some_and(|it| it.allows_overload);
        if let Some(cores) = cores.filter(|_| width != Width::Unbound && !may_overload) {
            let processors = topology.count(Level::Thread);
            ensure!(
                ranks.saturating_mul(cores) <= processors,
                "{ranks} ranks of {cores} cores each do not fit on this machine's {processors} processors; ask for \
                 fewer, or add --oversubscribe"
            );
        }
        for wanted in self.bind_to_cpus.iter().take(ranks as usize) {
            ensure!(
                topology.within(wanted).as_ref() == Some(wanted),
                "a rank is to be bound to the processors {wanted}, but this job may not use all of those on this \
                 machine; ask for whole nodes, or name other processors"
            );
        }
        let order = match (map_by.and_then(|it| it.ranks_on_each), self.rank_by) {
            (_, Some(Object::Part(by))) if Some(by) == spread => Order::InTurn,
            (_, Some(Object::Part(by))) if by > Level::Core => {
                anyhow::bail!("--rank-by must be slot, core, or as --map-by")
            }
            (Some(count), _) => Order::Runs(count),
            (None, Some(Object::Slot | Object::Part(_))) => Order::EvenRuns,
            (None, _) => Order::InTurn,
        };
        let counts_threads = self.use_hwthread_cpus
            || map_by.is_some_and(|it| it.counts_threads)
            || [level, spread].contains(&Some(Level::Thread));
        Ok(Binding {
            listed: self.bind_to_cpus.clone(),
            width,
            unit: if counts_threads { Level::Thread } else { Level::Core },
            // Ranks that are bound to sockets and not told otherwise use all of them.
            spread: spread.map(|it| (it, order)).or(level.map(|it| (it, Order::EvenRuns))),
            widened_to: level.or(spread.filter(|_| cores.is_none())),
            is_reported: self.report_bindings,
        })
    }
}

fn agree(one: Option<u32>, other: Option<u32>, complaint: &str) -> anyhow::Result<Option<u32>> {
    ensure!(one.zip(other).is_none_or(|(one, other)| one == other), "{complaint}; leave one out");
    Ok(one.or(other))
}

fn parse_object(text: &str) -> Result<Object, String> {
    Ok(Object::Part(match &*text.to_lowercase() {
        "node" => return Ok(Object::Node),
        "slot" | "fill" => return Ok(Object::Slot),
        "hwthread" => Level::Thread,
        "core" | "l1cache" => Level::Core,
        "l2cache" => Level::L2Cache,
        "l3cache" => Level::L3Cache,
        "numa" => Level::Numa,
        "socket" | "package" => Level::Socket,
        _ => {
            return Err(format!(
                "`{text}` is none of hwthread, core, l2cache, l3cache, numa, socket, slot and node"
            ));
        }
    }))
}

fn parse_bind_to(text: &str) -> Result<BindTo, String> {
    let (name, qualifiers) = text.split_once(':').unwrap_or((text, ""));
    let is_known = |it: &&str| ["", "overload-allowed", "if-supported"].contains(it);
    if let Some(other) = qualifiers.split([',', ':']).find(|it| !is_known(it)) {
        return Err(format!(
            "cutline has nothing like `{other}`; --cpus-per-task gives a rank several cores"
        ));
    }
    let level = match (name, parse_object(name)) {
        ("none", _) => None,
        (_, Ok(Object::Part(level))) => Some(level),
        _ => return Err("write hwthread, core, l2cache, l3cache, numa, socket or none".into()),
    };
    Ok(BindTo { level, allows_overload: qualifiers.contains("overload-allowed") })
}

fn parse_map_by(text: &str) -> Result<MapBy, String> {
    let text = text.to_lowercase();
    let count = |word: &str| word.parse().ok().filter(|&it| it > 0).ok_or(format!("`{word}` is not a count"));
    let mut words = text.split([':', ',']).peekable();
    let ranks_on_each =
        words.next_if_eq(&"ppr").map(|_| count(words.next().unwrap_or_default())).transpose()?;
    let object = words.next().filter(|it| !it.is_empty()).map_or(Ok(Object::Slot), parse_object)?;
    let mut map_by =
        MapBy { object, ranks_on_each, cores: None, allows_overload: false, counts_threads: false };
    for word in words {
        match (word, word.strip_prefix("pe=")) {
            (_, Some(cores)) => map_by.cores = Some(count(cores)?),
            ("oversubscribe", _) => map_by.allows_overload = true,
            ("hwtcpus", _) => map_by.counts_threads = true,
            // Every node has an even share in any case.
            ("span" | "corecpus", _) => {}
            _ => return Err(format!("cutline has nothing like `{word}`")),
        }
    }
    Ok(map_by)
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::FromArgMatches;

    /// Each rank's processors, on two sockets of four cores. Core `n` has the processors `n` and `n + 8`.
    fn bound(options: &str, ranks: u32) -> anyhow::Result<String> {
        let topology = Topology::from_fn(0..16, |cpu, level| match level {
            Level::Thread => cpu,
            Level::Core | Level::L2Cache => cpu % 8,
            _ => cpu % 8 / 4,
        });
        let (variables, options): (Vec<_>, Vec<_>) =
            options.split_whitespace().partition(|it| it.starts_with('$'));
        let command = Placing::augment_args(clap::Command::new("run").no_binary_name(true));
        let placing = Placing::from_arg_matches(&command.try_get_matches_from(options)?)?;
        let variable =
            |name: &str| variables.iter().find_map(|it| Some(it.strip_prefix(&format!("${name}="))?.into()));
        let binding = placing.binding(&topology, ranks, variable)?;
        let of_rank =
            |slot| binding.processors(&topology, slot, ranks).map_or("-".into(), |it| it.to_string());
        Ok(Vec::from_iter((0..ranks).map(of_rank)).join(" "))
    }

    #[test]
    fn ranks_are_bound_as_the_options_say() {
        for (options, ranks, expected) in [
            ("", 2, "- -"),
            ("--bind-to core", 3, "0,8 1,9 2,10"),
            ("--bind-to hwthread", 3, "0 8 1"),
            ("--bind-to socket", 4, "0-3,8-11 0-3,8-11 4-7,12-15 4-7,12-15"),
            ("--map-by socket", 2, "0-3,8-11 4-7,12-15"),
            ("--map-by socket --bind-to core", 4, "0,8 4,12 1,9 5,13"),
            ("--map-by numa --rank-by core --bind-to core", 4, "0,8 1,9 4,12 5,13"),
            ("--map-by ppr:1:socket:PE=2", 2, "0-1,8-9 4-5,12-13"),
            ("--map-by ppr:2:socket:pe=2 --bind-to core", 3, "0-1,8-9 2-3,10-11 4-5,12-13"),
            ("--map-by slot:PE=3", 2, "0-2,8-10 3-5,11-13"),
            ("--map-by core:PE=2 --bind-to core", 2, "0-1,8-9 2-3,10-11"),
            ("--map-by socket:PE=8", 1, "0-15"),
            ("--cpus-per-task 4", 4, "0-1,8-9 2-3,10-11 4-5,12-13 6-7,14-15"),
            ("--cpus-per-task 2 --use-hwthread-cpus", 2, "0,8 1,9"),
            ("--cpus-per-task 6 --oversubscribe", 3, "0-5,8-13 0-3,6-11,14-15 0-1,4-9,12-15"),
            ("--bind-to-cpus 1-3,9:15 --cpus-per-task 2", 3, "1-3,9 15 1-3,9"),
            ("$OMP_PROC_BIND=close", 2, "0-3,8-11 4-7,12-15"),
            ("$SLURM_CPUS_PER_TASK=2", 4, "0-1,8-9 2-3,10-11 4-5,12-13 6-7,14-15"),
            ("$SLURM_CPUS_PER_TASK=2 --bind-to core", 2, "0-1,8-9 2-3,10-11"),
            ("$OMP_PROC_BIND=FALSE", 1, "-"),
            ("$OMP_PLACES=cores --bind-to none", 1, "-"),
        ] {
            assert_eq!(bound(options, ranks).unwrap(), expected, "{options}");
        }
    }

    #[test]
    fn a_plane_is_a_block_unless_it_comes_round_to_the_first_node_again() {
        let command = Placing::augment_args(clap::Command::new("run").no_binary_name(true));
        let placing = Placing::from_arg_matches(&command.get_matches_from(["--plane=4"])).unwrap();
        for (ranks, nodes, is_in_turn) in [(12, 3, false), (10, 3, false), (13, 3, true), (9, 1, false)] {
            assert_eq!(placing.deals_in_turn(ranks, nodes), is_in_turn, "{ranks} on {nodes}");
        }
    }

    #[test]
    fn a_binding_that_cannot_be_had_is_refused() {
        for options in [
            "--cpus-per-task 9",
            "--cpus-per-task 2 --map-by slot:PE=3",
            "--map-by seq",
            "--bind-to-cpus 0:15-16",
            "--bind-to core:2",
            "--rank-by numa",
        ] {
            assert!(bound(options, 2).is_err(), "{options}");
        }
    }
}
