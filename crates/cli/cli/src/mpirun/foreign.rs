//! The options of Open MPI's `mpirun`, of the `mpiexec` of MPICH, Intel and Cray, and of `srun`, that we spell otherwise.
//!
//! One that changes nothing under cutline is dropped. One that cannot be honoured is refused.

use super::{Part, Values, cpu_lists, split_at_equals};
use std::ffi::{OsStr, OsString};

const WHOLE_ENVIRONMENT: &str =
    "the ranks get this command's whole environment, so unset there what they must not see";
const IN_BLOCKS: &str =
    "ranks are dealt to the nodes in blocks, and may move; see --ntasks-per-node, --layout and --map-by";
const ALL_NODES: &str = "to srun this leaves a node out, and cutline uses all of the allocation's; name those to \
                         use with --nodelist, or write ./ before a path";
/// Parameters that Open MPI's launcher reads, and that no rank would act on.
const FOR_ITS_LAUNCHER: [&str; 6] =
    ["mca_base_env_list", "rmaps_", "hwloc_base_", "hwloc_default_", "orte_default_", "orte_rankfile"];

/// Returns false if the option is none of theirs.
pub(super) fn translate(
    name: &str,
    has_two_dashes: bool,
    values: &mut Values,
    part: &mut Part,
) -> Result<bool, String> {
    let flag = values.flag;
    let explain = |why: &str| format!("cutline cannot honour {flag}: {why}");
    let refuse = |why: &str| Err(explain(why));
    match name {
        // ---- The environment ----
        "x" => match values.next()? {
            given if split_at_equals(&given).1.is_some() => export(given, part),
            nodes if names_a_node(&nodes) => part.objection = Some(explain(ALL_NODES)),
            pattern => pass_on(&pattern.to_string_lossy(), part),
        },
        "env" | "genv" if !has_two_dashes => {
            let mut variable = values.next()?;
            if split_at_equals(&variable).1.is_none() {
                variable.extend(["=".into(), values.next()?]);
            }
            part.add(name, variable);
        }
        "mca" | "gmca" => match (values.text()?, values.text()?) {
            (key, _) if key == "rmaps_base_oversubscribe" => part.flag("oversubscribe"),
            (key, _) if FOR_ITS_LAUNCHER.iter().any(|it| key.starts_with(it)) => {
                return refuse(&format!(
                    "{key} is for Open MPI's own launcher; write the option that it stands for"
                ));
            }
            (key, networks) if key == "btl_tcp_if_include" => part.add("interface", networks),
            (key, value) => {
                part.add("genv", format!("OMPI_MCA_{key}={value}"));
                part.own_parameters.extend(part.options.last().filter(|_| name == "mca").cloned());
            }
        },
        "export" => {
            let list = values.text()?;
            let Some(("ALL", given)) = Some(list.split_once(',').unwrap_or((&list, ""))) else {
                return refuse(WHOLE_ENVIRONMENT);
            };
            if given.contains(['\'', '"']) {
                part.objection =
                    Some(explain("it has quotes in its list; export that variable before this command"));
            }
            // After `ALL`, srun keeps the value that a variable has.
            let is_new =
                |it: &&str| it.split_once('=').is_some_and(|(name, _)| std::env::var_os(name).is_none());
            given.split(',').filter(is_new).for_each(|it| part.add("genv", it));
        }
        "genvlist" | "envlist" | "genvnone" | "envnone" => return refuse(WHOLE_ENVIRONMENT),
        "wd" | "chdir" | "D" => part.add("wdir", values.next()?),

        // ---- Which ranks there are, and where ----
        "app" | "configfile" => read_app_file(values, part)?,
        "c" => part.c = Some(values.next()?),
        "N" => part.capital_n = Some(values.next()?),
        "ppn" | "perhost" => part.add("ntasks-per-node", values.next()?),
        "pernode" => part.add("ntasks-per-node", "1"),
        "npersocket" | "ntasks-per-socket" => part.add("map-by", format!("ppr:{}:socket", values.text()?)),
        "bynode" | "rr" => part.add("rank-by", "node"),
        "m" | "distribution" => match &*values.text()? {
            "block" | "block:block" | "*" => {}
            "block:cyclic" => part.add("map-by", "socket"),
            "cyclic" | "cyclic:block" => part.add("rank-by", "node"),
            other => match other.strip_prefix("plane=") {
                Some(ranks) => part.add("plane", ranks),
                None => return refuse(IN_BLOCKS),
            },
        },
        "het-group" | "pack-group" => part.het_group = Some(values.text()?),
        "exclude" if values.attached.iter().chain(values.rest.front()).take(1).any(|it| names_a_node(it)) => {
            part.objection = Some(explain(ALL_NODES));
            return Ok(false);
        }
        "f" => part.add("hostfile", values.next()?),
        "hosts" | "nodelist" | "w" => part.add("host", values.next()?),
        "iface" => part.add("interface", values.next()?),
        "rankfile" | "rf" | "cpu-set" | "cpu-list" => return refuse(IN_BLOCKS),

        // ---- Binding ----
        "cpus-per-proc" | "cpus-per-rank" | "depth" => part.add("cpus-per-task", values.next()?),
        // Cray's depth. Open MPI's `-d` has no value, and srun's names a dependency.
        "d" if !has_two_dashes => match values.text() {
            Ok(cores) if cores.parse::<u32>().is_ok() => part.add("cpus-per-task", cores),
            _ => return refuse("it takes only a number of cores for each rank, as Cray's mpiexec does"),
        },
        "bind-to-core" => part.add("bind-to", "core"),
        "bind-to-socket" => part.add("bind-to", "socket"),
        "cpu-bind" | "cpu_bind" | "hint" => {
            let text = values.text()?;
            let (words, listed) = cpu_lists::split_off(&text).map_err(|why| explain(&why))?;
            listed.into_iter().for_each(|it| part.add("bind-to-cpus", it));
            for word in words.split_terminator(',') {
                match word {
                    "q" | "quiet" => {}
                    "v" | "verbose" => part.flag("report-bindings"),
                    "no" | "none" => part.add("bind-to", "none"),
                    "core" | "cores" | "depth" | "nomultithread" => part.add("bind-to", "core"),
                    "thread" | "threads" | "multithread" => part.add("bind-to", "hwthread"),
                    "socket" | "sockets" => part.add("bind-to", "socket"),
                    "numa" | "ldoms" => part.add("bind-to", "numa"),
                    _ => return refuse(&format!("it has nothing like `{word}`; see --bind-to and --map-by")),
                }
            }
        }

        // ---- Streams ----
        "prepend-rank" => part.flag("label"),
        "stdin" if values.text()? == "0" => {}
        "stdin" => return refuse("standard input goes to rank 0"),

        // ---- What cutline does anyway ----
        "allow-run-as-root" | "genvall" | "envall" | "q" | "quiet" | "u" | "unbuffered" | "byslot" | "K"
        | "K1" | "k" | "no-kill" | "whole" | "line-buffer" | "no-transfer" => {}
        "kill-on-bad-exit" if values.attached.take().is_none_or(|it| it == "1") => {}
        "kill-on-bad-exit" => return refuse("a rank that fails ends the job"),
        // cutline is the process manager, and reaches the nodes in its own way.
        "mpi" | "launcher" | "bootstrap" => drop(values.next()?),
        _ => return Ok(false),
    }
    Ok(true)
}

/// `-x NAME` or `-x PREFIX*`. The ranks inherit nearly every variable, and naming one would make a resume compare it.
fn pass_on(pattern: &str, part: &mut Part) {
    let matches =
        |name: &str| pattern.strip_suffix('*').map_or(name == pattern, |start| name.starts_with(start));
    for (name, value) in std::env::vars_os() {
        let Some(text) = name.to_str().filter(|it| matches(it)) else { continue };
        if crate::run::ssh::is_private(&name) || part.leading.get(text).is_some_and(|it| *it != value) {
            export([name, value].join("=".as_ref()), part);
        } else {
            note_export(text.into(), value, part);
        }
    }
}

fn note_export(name: String, value: OsString, part: &mut Part) {
    if part.exported.insert(name.clone(), value.clone()).is_some_and(|earlier| earlier != value) {
        part.objection = Some(format!(
            "-x gives {name} two values, of which Open MPI 5 takes the first and Open MPI 4 the last; leave one out"
        ));
    }
}

/// `-x NAME=VALUE`. Whether one before the first program is for the others too depends on their MPI.
fn export(variable: OsString, part: &mut Part) {
    let (name, value) = split_at_equals(&variable);
    if part.is_first {
        part.add(super::LEADING_X, &name);
    }
    note_export(name, value.unwrap_or_default(), part);
    part.add("env", variable);
}

/// Whether this is a list of nodes for srun's `-x` or `--exclude`, with one of this Slurm job's among them.
fn names_a_node(value: &OsStr) -> bool {
    let nodes = |list: &OsStr| hostlist_parser::parse(list.to_str()?).ok();
    let of_job = std::env::var_os("SLURM_JOB_NODELIST").and_then(|list| nodes(&list));
    of_job.zip(nodes(value)).is_some_and(|(of_job, named)| named.iter().any(|it| of_job.contains(it)))
}

/// Open MPI's launcher also takes its list of variables from the environment. The other launchers pass it over.
pub(super) fn check_variable_list(variable: impl Fn(&str) -> Option<String>) -> Result<(), String> {
    const LIST: &str = "OMPI_MCA_mca_base_env_list";
    let delimiter = variable(&format!("{LIST}_delimiter")).unwrap_or(";".into());
    let list = variable(LIST).unwrap_or_default();
    let mut given = list.split(&delimiter).filter_map(|it| it.split_once('='));
    given.find(|(name, value)| variable(name).as_deref() != Some(value)).map_or(Ok(()), |(name, _)| {
        Err(format!("${LIST} sets {name}, which only Open MPI's own launcher would do; export {name} itself"))
    })
}

/// Puts the file's lines, with colons between them, in the place of the option.
fn read_app_file(values: &mut Values, part: &mut Part) -> Result<(), String> {
    let (flag, file) = (values.flag, std::path::PathBuf::from(values.next()?));
    let unusable = |why: &dyn std::fmt::Display| format!("cannot use {flag} {}: {why}", file.display());
    let text = crate::user_text::read(&file).map_err(|error| unusable(&error))?;
    let words_of = |line: &str| {
        Vec::from_iter(line.split_whitespace().take_while(|it| !it.starts_with('#')).map(String::from))
    };
    let mut lines = Vec::from_iter(text.lines().map(words_of));
    lines.retain(|words| !words.is_empty());
    lines
        .iter()
        .flatten()
        .try_for_each(|word| crate::user_text::check_encoding(word))
        .map_err(|it| unusable(&it))?;
    let is_ambiguous = |word: &&String| word.contains(['\'', '"', '\\', '#']) || word.contains("//");
    if let Some(word) = lines.iter().flatten().find(is_ambiguous) {
        return Err(unusable(&format!(
            "launchers differ on quotes, backslashes, # and //, as in {word}; put the programs on the command line, \
             with colons between them"
        )));
    }
    let is_for_open_mpi = flag.trim_start_matches('-') == "app";
    let differs = |word: &&String| ["-mca", "--mca"].contains(&&***word) || (*word == ":" && is_for_open_mpi);
    if let Some(word) = lines.iter().flatten().find(differs) {
        part.objection = Some(unusable(&format!(
            "launchers differ on `{word}` in it; give each program a line, and put --mca before {flag}"
        )));
    }
    let has_tab = |line: &str| line.split('#').next().is_some_and(|it| it.trim().contains('\t'));
    if is_for_open_mpi && text.lines().any(has_tab) {
        part.objection = Some(unusable(&"launchers differ on whether a tab parts two words; write a space"));
    }
    if part.options.iter().any(|it| super::is_for_one_program(it)) {
        return Err(unusable(
            &"launchers differ on a count, a variable or a directory before it; put that on its lines",
        ));
    }
    if lines
        .iter()
        .flatten()
        .any(|word| ["app", "configfile"].contains(&word.trim_start_matches('-')) && word.starts_with('-'))
    {
        return Err(unusable(&"it names another such file"));
    }
    if !values.rest.is_empty() {
        return Err(unusable(&"it has to be the last option, since it names all the programs"));
    }
    values.rest.extend(lines.join(&String::from(":")).into_iter().map(OsString::from));
    Ok(())
}
