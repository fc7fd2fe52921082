//! The command line.

use clap::{Args, Parser, Subcommand, ValueEnum};
use cutline_protocol::{Epoch, Interval};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

pub(crate) const DEFAULT_DIR: &str = ".cutline";

/// Carries an unmodified MPI run to its correct end while machines die.
#[derive(Parser)]
#[command(
    name = "cutline",
    version,
    after_help = "Examples:\n  \
        cutline doctor                           is this machine fit?\n  \
        cutline run --interval 10s -n 8 ./model  start a job, or resume it\n  \
        cutline status                           is it safe, and what would a failure lose?\n  \
        cutline suspend                          save it and stop\n\n\
        `cutline help COMMAND` says more. The guides are installed in share/doc/cutline."
)]
pub(crate) enum Command {
    /// Start a job, or resume an unfinished one from its newest commit. Stands where `mpirun` stood
    #[command(
        override_usage = "cutline run [OPTIONS] -n N PROGRAM [ARGS] [: -n M PROGRAM [ARGS]]...",
        after_help = "Examples:\n  \
            cutline run -n 8 ./model\n  \
            cutline run --local-nodes 4 --spares 1 --interval 5s -n 6 ./ocean : -n 6 ./atmosphere\n  \
            cutline run --hostfile hosts --spares 1 --bind-to core -n 256 ./model\n  \
            srun cutline run --spares 4 --archive /shared/run42 -n 4000 --multi-prog programs.conf\n  \
            cutline run --nodes 500 --spares 4 --join a:7000,b:7000,c:7000 --key ~/job.key -n 4000 ./model\n\n\
            Exit codes: the job's own; 2 bad usage; 65 no intact snapshot, or consistency in doubt; \
            69 not enough machines; 75 suspended"
    )]
    Run(Box<Run>),
    /// Say whether the run is safe, and how much a failure now would lose
    Status {
        /// Exit with the job's own code, or with 75 if it has not finished
        #[arg(long)]
        exit_code: bool,
        #[command(flatten)]
        about: About,
    },
    /// List the snapshots, and where the copies of the newest are
    Snapshots(About),
    /// List the job's output files that may be moved, compressed or deleted
    Files {
        /// Those that no rollback can touch any more; after exit code 0, all of them
        #[arg(long, required = true)]
        settled: bool,
        #[command(flatten)]
        about: About,
    },
    /// Watch the job live
    Top(About),
    /// Write a self-contained HTML page: the timeline, where the time went, pauses, and slow machines
    Report {
        #[arg(long, default_value = "cutline-report.html", value_name = "FILE.html")]
        output: PathBuf,
        #[command(flatten)]
        about: About,
    },
    /// Print the job's figures for Prometheus
    Metrics {
        /// Serve them over HTTP instead, to whoever can reach this address
        #[arg(long, value_name = "HOST:PORT")]
        listen: Option<String>,
        #[command(flatten)]
        about: About,
    },
    /// Check this machine, with a real snapshot and restore, and name the cure for each finding
    Doctor(Checkup),
    /// Write the manual pages and shell completions under PREFIX/share
    #[command(hide = true)]
    Manual { prefix: PathBuf },
    /// Take a snapshot now, and return when it has committed
    Snapshot(About),
    /// Read every byte of the newest commit's copies on this machine
    Verify {
        /// Check this kept snapshot instead
        #[arg(long)]
        snapshot: Option<u64>,
        #[command(flatten)]
        about: About,
    },
    /// Drop all of a job's commits but the newest
    Prune(About),
    /// Take a snapshot and stop the job; the same `cutline run` resumes it
    Suspend(About),
    /// Take a snapshot and move a node's ranks to a spare
    Drain {
        node: String,
        #[command(flatten)]
        about: About,
    },
    /// Manage the nodes of a job that runs on this one machine
    #[command(subcommand)]
    Node(NodeCommand),
    /// Make a job key, for `run --key`
    Key { file: PathBuf },
    /// Measure what protection costs on this machine, beside stock Open MPI
    Bench(cutline_bench::Options),
    /// One local node. Only `cutline run` starts these
    #[command(hide = true)]
    Agent { dir: PathBuf, node: String },
    /// One host's node. Only `cutline run` starts these, by ssh
    #[command(hide = true)]
    Tether,
    /// Works on the archive for a `cutline run`, which alone starts this
    #[command(hide = true)]
    Aide,
}

#[derive(Subcommand)]
pub(crate) enum NodeCommand {
    /// Add a node to the running job, or bring a dead one back on whatever its store holds
    Start {
        node: Option<String>,
        #[command(flatten)]
        about: About,
    },
}

/// Which job a command is about.
#[derive(Args, Clone)]
pub(crate) struct About {
    /// The job's state on this machine, or its archive
    #[arg(long, default_value = DEFAULT_DIR)]
    pub(crate) dir: PathBuf,
    /// Answer in JSON
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(Args)]
pub(crate) struct Checkup {
    /// A folder on the disk that would hold the snapshots. If a job is running there, its links are checked
    #[arg(long, default_value = DEFAULT_DIR)]
    pub(crate) dir: PathBuf,
    /// Gigabytes of state that the ranks of one machine will hold
    #[arg(long, value_name = "GB", default_value_t = 1.0)]
    pub(crate) state: f64,
    /// Answer in JSON
    #[arg(long)]
    pub(crate) json: bool,
    /// A program to check as well
    pub(crate) program: Option<PathBuf>,
}

#[derive(Args)]
pub(crate) struct Run {
    /// This job's state on this machine: stores, ledger, sockets and logs [default: .cutline; under Slurm or
    /// ssh, each host has a folder inside this one, or inside $TMPDIR]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// Accept a --dir in memory, such as on tmpfs. Its commits survive the loss of a machine, but no power cut
    #[arg(long, env = "CUTLINE_ALLOW_MEMORY_STORE", value_parser = clap::builder::FalseyValueParser::new())]
    pub(crate) allow_memory_store: bool,
    /// Time between snapshots: 5s, 10m, off, or auto to follow their cost and the failure rate
    #[arg(long, default_value = "auto", value_parser = parse_interval, allow_hyphen_values = true)]
    pub(crate) interval: Interval,
    /// Spare the disks: space snapshots so that no machine writes more in a day, such as 500GB or 2TB. A commit
    /// every ten minutes comes first
    #[arg(long, value_name = "SIZE", value_parser = crate::units::parse_bytes)]
    pub(crate) max_daily_writes: Option<u64>,
    /// Nodes kept idle to take over, beyond the working ones [default: 0, or 1 if no nodes are given]
    #[arg(long, value_name = "K")]
    pub(crate) spares: Option<u32>,
    /// Copies that a commit needs
    #[arg(long, default_value_t = 2, value_name = "K", value_parser = clap::value_parser!(u32).range(2..=16))]
    pub(crate) replicas: u32,
    /// Shared storage that commits are also copied to, and that a later allocation resumes from
    #[arg(long, value_name = "DIR")]
    pub(crate) archive: Option<PathBuf>,
    /// How many commits to keep on the nodes
    #[arg(long, default_value_t = 1, value_name = "K", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub(crate) keep: u32,
    /// Go back to this kept snapshot; or `archive`, to resume from the archive even if it is not the newest
    #[arg(long, value_name = "SNAPSHOT|archive", value_parser = parse_from, conflicts_with = "fresh")]
    pub(crate) from: Option<Origin>,
    /// With no spare left, put lost ranks on survivors that have the memory
    #[arg(long)]
    pub(crate) pack: bool,
    /// How long to wait for enough machines [default: for ever]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub(crate) wait: Option<Duration>,
    /// A rank or disk that hangs for this long has failed
    #[arg(long, default_value = "1m", value_name = "DURATION", value_parser = parse_timeout)]
    pub(crate) rank_timeout: Duration,
    /// Say so at each commit once every rank has waited this long for a message that does not come
    #[arg(long, default_value = "1m", value_name = "DURATION", value_parser = parse_timeout)]
    pub(crate) stall_timeout: Duration,
    /// Under Slurm, suspend this long before the time limit, or a quarter of the time if that is less
    #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
    pub(crate) stop_before: Duration,
    /// Append one JSON line for each event to this file
    #[arg(long, value_name = "FILE")]
    pub(crate) events: Option<PathBuf>,
    /// Start each line of output with its rank
    #[arg(short, long, alias = "tag-output")]
    pub(crate) label: bool,
    /// When the job's output is printed
    #[arg(long, value_enum, value_name = "WHEN", default_value = "live")]
    pub(crate) output: Output,
    /// Discard this job's snapshots and start again
    #[arg(long)]
    pub(crate) fresh: bool,
    /// If this job has already finished, return its exit code and run nothing. For scripts that are restarted
    #[arg(long, conflicts_with = "fresh")]
    pub(crate) once: bool,
    /// Resume although files that the job had read, or its environment, have been changed since
    #[arg(long, conflicts_with = "fresh")]
    pub(crate) resume: bool,
    /// Start even without the machines on whose own disks the last run has left its files, or in directories
    /// there whose names are not the job's
    #[arg(long)]
    pub(crate) start_anywhere: bool,
    /// Resume a job that ended with an error, from its newest commit
    #[arg(long, conflicts_with = "fresh")]
    pub(crate) retry: bool,
    /// Start this many working nodes, and the spares, on this machine [default: 2]
    #[arg(long, value_name = "N", conflicts_with = "nodes", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) local_nodes: Option<u32>,
    /// Where commits are recorded [default: embedded on one machine, etcd on a cluster]
    #[arg(long, conflicts_with = "etcd")]
    pub(crate) ledger: Option<LedgerKind>,
    /// Use an etcd that the site runs
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub(crate) etcd: Vec<String>,
    /// The failure domain of this machine, such as its rack; for local nodes, a list that is dealt in turn
    #[arg(long, alias = "rack", env = "CUTLINE_DOMAIN", value_name = "LABEL", value_delimiter = ',')]
    pub(crate) domain: Vec<String>,
    /// The range for every listener but the advertised one
    #[arg(long, value_name = "LOW-HIGH")]
    pub(crate) ports: Option<cutline_net::Ports>,
    #[command(flatten, next_help_heading = "The ranks")]
    pub(crate) placing: Placing,
    #[command(flatten, next_help_heading = "The job's files")]
    pub(crate) files: Files,
    #[command(flatten, next_help_heading = "On a cluster, where every machine runs the same command")]
    pub(crate) cluster: Cluster,
    #[command(flatten, next_help_heading = "On hosts that this one command reaches by ssh")]
    pub(crate) ssh: Ssh,
    #[command(flatten, next_help_heading = "For each program")]
    pub(crate) first: Segment,
    #[arg(skip)]
    pub(crate) others: Vec<Segment>,
}

#[derive(Args)]
pub(crate) struct Placing {
    /// Put at most this many ranks on a node; nodes that are left over are spares
    #[arg(long, alias = "npernode", value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) ntasks_per_node: Option<u32>,
    /// Whether each rank gets a core of its own, on whichever machine it runs
    #[arg(long, default_value = "none")]
    pub(crate) bind_to: Binding,
    /// PROGRAM is a file that says which ranks run what, as for srun
    #[arg(long)]
    pub(crate) multi_prog: bool,
}

#[derive(Args)]
#[group(skip)]
pub(crate) struct Ssh {
    /// A file with a host on each line. All but the spares work
    #[arg(long, alias = "machinefile", value_name = "FILE", conflicts_with_all = ["host", "nodes", "local_nodes", "key"])]
    pub(crate) hostfile: Option<PathBuf>,
    /// The hosts, such as a,b or node[01-20]
    #[arg(short = 'H', long, value_name = "HOST,...", conflicts_with_all = ["nodes", "local_nodes", "key"])]
    pub(crate) host: Vec<String>,
    /// The command that reaches a host, with any options
    #[arg(long, default_value = "ssh", env = "CUTLINE_SSH", value_name = "COMMAND")]
    pub(crate) ssh: String,
}

#[derive(Args)]
pub(crate) struct Files {
    /// A folder that every machine sees, whatever the type of its file system; may be repeated
    #[arg(long, value_name = "DIR")]
    pub(crate) shared: Vec<PathBuf>,
    /// A directory on each machine's own disk whose files travel with their ranks, as the working directory's do; may be repeated
    #[arg(long, value_name = "DIR")]
    pub(crate) local: Vec<PathBuf>,
    /// A file or folder that is neither rolled back nor carried along; may be repeated
    #[arg(long, value_name = "PATH")]
    pub(crate) exclude: Vec<PathBuf>,
}

#[derive(Args)]
pub(crate) struct Cluster {
    /// The number of working machines
    #[arg(long, value_name = "N", requires_all = ["join", "key"], value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) nodes: Option<u32>,
    /// A few of the machines, through which the others find the group
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "nodes")]
    pub(crate) join: Vec<String>,
    /// The job's key, made by `cutline key`
    #[arg(long, value_name = "FILE")]
    pub(crate) key: Option<PathBuf>,
    /// The address that this machine advertises [default: its own, with the port of --join]
    #[arg(long, value_name = "HOST:PORT", requires = "nodes")]
    pub(crate) listen: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Origin {
    Snapshot(Epoch),
    Archive,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(crate) enum LedgerKind {
    Embedded,
    Etcd,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(crate) enum Output {
    /// As each line comes
    Live,
    /// Once no rollback can undo it, and the rest at the job's end
    Committed,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(crate) enum Binding {
    Core,
    None,
}

/// One program of the job, between colons.
#[derive(Clone, Parser)]
#[command(name = "cutline run ... :", no_binary_name = true)]
pub(crate) struct Segment {
    /// How many ranks run it; also -np. A lone program may leave it to --ntasks-per-node
    #[arg(short = 'n', long = "ntasks", alias = "np", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) ranks: Option<u32>,
    /// Set a variable in its environment, or pass on this command's
    #[arg(long, value_name = "NAME[=VALUE]", value_parser = parse_variable)]
    pub(crate) env: Vec<(OsString, OsString)>,
    /// The folder that it starts in
    #[arg(long, value_name = "DIR")]
    pub(crate) wdir: Option<PathBuf>,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    pub(crate) words: Vec<OsString>,
    /// For a line of `--multi-prog`: the first rank of its range.
    #[arg(skip)]
    pub(crate) range_start: Option<u32>,
}

pub(crate) fn parse(words: Vec<OsString>) -> Command {
    match words.get(1).and_then(|command| command.to_str()) {
        Some("run") => {}
        Some(verb @ ("resume" | "restart" | "restore" | "continue")) => {
            refuse(format!("there is no `cutline {verb}`: the `cutline run` that started a job resumes it"))
        }
        _ => return Command::parse_from(words),
    }
    let respell = |segment| crate::mpirun::respell(segment).unwrap_or_else(|reason| refuse(reason));
    let mut segments = words[2..].split(|word| word == ":").map(respell);
    let first = words[..2].iter().cloned().chain(segments.next().unwrap_or_default());
    let Command::Run(mut run) = Command::parse_from(first) else { unreachable!() };
    run.others = segments.map(Segment::parse_from).collect();
    Command::Run(run)
}

fn refuse(reason: String) -> ! {
    clap::Error::raw(clap::error::ErrorKind::UnknownArgument, reason + "\n").exit()
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .map_err(|_| "write a number and a unit, such as 500ms, 5s, 10m or 2h".into())
}

fn parse_timeout(text: &str) -> Result<Duration, String> {
    let timeout = Some(parse_duration(text)?).filter(|it| *it >= Duration::from_secs(1));
    timeout.ok_or_else(|| "write a time of one second or more".into())
}

fn parse_interval(text: &str) -> Result<Interval, String> {
    match text {
        "auto" => Ok(Interval::Auto),
        "off" => Ok(Interval::Off),
        _ => match parse_duration(text) {
            Ok(Duration::ZERO) => Err("write `off` for no snapshots, or a time such as 5s".into()),
            parsed => parsed.map(Interval::Every).map_err(|cure| format!("{cure}; or auto, or off")),
        },
    }
}

fn parse_from(text: &str) -> Result<Origin, String> {
    match text.parse() {
        Ok(number @ 1..) => Ok(Origin::Snapshot(Epoch(number))),
        _ if text == "archive" => Ok(Origin::Archive),
        _ => Err("write a number from `cutline snapshots`, or `archive`".into()),
    }
}

fn parse_variable(text: &str) -> Result<(OsString, OsString), String> {
    let given = text.split_once('=').map(|(name, value)| (name.into(), value.into()));
    let passed_on = || Some((text.into(), std::env::var_os(text)?));
    given.or_else(passed_on).ok_or(format!("{text} is not set here; set it, or write {text}=VALUE"))
}
