//! Reads a launch line that was written for `mpirun`, `mpiexec` or `srun`, and rewrites it in cutline's own options.
//!
//! Each option of ours comes out as one word, `--name` or `--name=VALUE`. Rewriting the result again changes nothing.

mod cpu_lists;
mod foreign;
mod own_nodes;
mod placing;

pub(crate) use own_nodes::parse_later_program;
pub(crate) use placing::Placing;

use crate::arguments::Run;
use clap::{Arg, Args};
use std::collections::{BTreeMap, VecDeque};
use std::ffi::{OsStr, OsString};

/// Our `mpirun` puts this first, so that options which `srun` has with another meaning are not in doubt.
const AS_MPIRUN: &str = "--as-mpirun";
/// Names a variable that `-x` has given to the first of several programs.
const LEADING_X: &str = "leading-x";

/// One program of the line.
#[derive(Default)]
struct Part {
    options: Vec<OsString>,
    program: Vec<OsString>,
    /// The values of `-c` and `-N`. What they mean depends on the rest.
    c: Option<OsString>,
    capital_n: Option<OsString>,
    het_group: Option<String>,
    is_first: bool,
    /// Those of the options that `--mca` has given.
    own_parameters: Vec<OsString>,
    /// The value of each variable that `-x` has named.
    exported: BTreeMap<String, OsString>,
    /// Likewise for the first program, if this is a later one.
    leading: BTreeMap<String, OsString>,
    objection: Option<String>,
}

pub(crate) struct Line {
    pub(crate) words: Vec<OsString>,
    /// Why this build does not run the line. An earlier one did, and is still handed the jobs that it has started.
    pub(crate) objection: Option<String>,
}

impl Part {
    fn add(&mut self, name: &str, value: impl AsRef<OsStr>) {
        self.options.push([OsStr::new(&format!("--{name}=")), value.as_ref()].join(OsStr::new("")));
    }

    fn flag(&mut self, name: &str) {
        self.options.push(format!("--{name}").into());
    }

    fn value(&self, name: &str) -> Option<&str> {
        self.options
            .iter()
            .find_map(|it| it.to_str()?.strip_prefix("--")?.strip_prefix(name)?.strip_prefix('='))
    }
}

/// `words` are those after `run`. Under Slurm the line may have been `srun`'s, and `slurm_nodes` is the size of the
/// allocation.
pub(crate) fn rewrite(words: &[OsString], slurm_nodes: Option<u32>) -> Result<Line, String> {
    let mut objection = foreign::check_variable_list(|name| std::env::var(name).ok()).err();
    let as_mpirun = words.first().is_some_and(|word| word == AS_MPIRUN);
    let ours = Run::augment_args(clap::Command::new("run"));
    let mut rest = VecDeque::from(words[usize::from(as_mpirun)..].to_vec());
    let (mut read, mut parts) = (vec![read_part(&ours, &mut rest, None)?], Vec::<Part>::new());
    while rest.pop_front().is_some() {
        read.push(read_part(&ours, &mut rest, read.first())?);
    }
    let (slurm_nodes, is_alone) = (slurm_nodes.filter(|_| !as_mpirun), read.len() == 1);
    own_nodes::lay_out(&mut read, slurm_nodes)?;
    for mut part in read {
        settle_letters(&mut part, slurm_nodes, is_alone)?;
        objection = objection.or(part.objection.take());
        // Drivers repeat the job's options before each program.
        if let Some(first) = parts.first_mut() {
            if !part.own_parameters.iter().all(|it| first.options.contains(it)) {
                objection = Some("launchers differ on an --mca after a colon; put it before the first program, or give that \
                            program alone -x OMPI_MCA_NAME=VALUE"
                    .into());
            }
            let is_for_all = |option: &mut OsString| option.as_encoded_bytes().starts_with(b"--genv=");
            first.options.extend(part.options.extract_if(.., is_for_all));
            let has_own_nodes = part.options.iter().any(|option| option == own_nodes::OWN_PLACING);
            let is_own =
                |it: &OsStr| is_for_one_program(it) || has_own_nodes && own_nodes::is_for_binding(it);
            part.options.retain(|option| is_own(option) || !first.options.contains(option));
        }
        parts.push(part);
    }
    if let [only] = &mut parts[..] {
        only.options.retain(|it| !it.as_encoded_bytes().starts_with(format!("--{LEADING_X}=").as_bytes()));
    }
    let words_of = |part: Part| {
        // An option may be said twice, as by `--cpu-bind=cores --hint=nomultithread`. The last value of a variable counts.
        let is_last = |(at, option): &(usize, &OsString)| {
            option.as_encoded_bytes().starts_with(b"--beside=") || !part.options[at + 1..].contains(option)
        };
        let options = part.options.iter().enumerate().filter(is_last).map(|(_, option)| option.clone());
        Vec::from_iter(options.chain(["--".into()]).chain(part.program.iter().cloned()))
    };
    Ok(Line { words: Vec::from_iter(parts.into_iter().map(words_of)).join(&OsString::from(":")), objection })
}

fn is_for_one_program(option: &OsStr) -> bool {
    ["--ntasks=", "--env=", "--wdir="]
        .iter()
        .any(|name| option.as_encoded_bytes().starts_with(name.as_bytes()))
}

/// Takes the words up to the next colon.
fn read_part(
    ours: &clap::Command,
    rest: &mut VecDeque<OsString>,
    first: Option<&Part>,
) -> Result<Part, String> {
    let leading = first.map(|it| it.exported.clone()).unwrap_or_default();
    let mut part = Part { is_first: first.is_none(), leading, ..Part::default() };
    while let Some(word) = rest.pop_front_if(|word| word.as_encoded_bytes().starts_with(b"-") && word != "-")
    {
        if word == "--" {
            break;
        }
        read_option(ours, &word, rest, &mut part)?;
    }
    part.program.extend(std::iter::from_fn(|| rest.pop_front_if(|word| word != ":")));
    Ok(part)
}

fn read_option(
    ours: &clap::Command,
    word: &OsStr,
    rest: &mut VecDeque<OsString>,
    part: &mut Part,
) -> Result<(), String> {
    let (flag, attached) = split_at_equals(word);
    let (name, has_two_dashes) = (flag.trim_start_matches('-'), flag.starts_with("--"));
    let is_named = |option: &&Arg| {
        let is_alias = option.get_all_aliases().is_some_and(|aliases| aliases.contains(&name));
        let is_letter = !has_two_dashes && option.get_short().is_some_and(|it| it.to_string() == name);
        option.get_long() == Some(name) || is_alias || is_letter
    };
    let mut values = Values { flag: &flag, attached, rest };
    if foreign::translate(name, has_two_dashes, &mut values, part)? {
        return values.attached.map_or(Ok(()), |_| Err(format!("{flag} takes no value")));
    }
    if let Some(option) = ours.get_arguments().find(is_named) {
        let long = option.get_long().expect("every option has a long name");
        match option.get_action().takes_values() || values.attached.is_some() {
            true => part.add(long, values.next()?),
            false => part.flag(long),
        }
        return Ok(());
    }
    // `-n4`, `-Hnode1` or `-ln 4`. Any other word, such as `-nolocal`, is a long option that we do not have.
    let text = word.to_string_lossy();
    let (letter, tail) = (text.get(..2).unwrap_or_default(), text.get(2..).unwrap_or_default());
    let tail = match letter {
        "-n" | "-N" | "-c" | "-d" if tail.parse::<u32>().is_ok() => tail.to_owned(),
        "-H" => tail.to_owned(),
        "-l" if tail.starts_with('n') => format!("-{tail}"),
        _ if has_two_dashes || ["h", "help"].contains(&name) => {
            // The parser has the best words for it.
            part.options.push(if name == "help" && !has_two_dashes { "--help".into() } else { word.into() });
            return Ok(());
        }
        _ => return Err(format!("cutline has no {flag}; `cutline help run` lists its options")),
    };
    rest.push_front(tail.into());
    rest.push_front(letter.into());
    Ok(())
}

fn split_at_equals(word: &OsStr) -> (String, Option<OsString>) {
    use std::os::unix::ffi::OsStrExt;
    let mut halves = word.as_bytes().splitn(2, |&byte| byte == b'=').map(OsStr::from_bytes);
    (halves.next().unwrap_or_default().to_string_lossy().into(), halves.next().map(OsString::from))
}

/// What follows an option's name.
struct Values<'a> {
    flag: &'a str,
    attached: Option<OsString>,
    rest: &'a mut VecDeque<OsString>,
}

impl Values<'_> {
    fn next(&mut self) -> Result<OsString, String> {
        let value = self.attached.take().or_else(|| self.rest.pop_front_if(|word| word != ":"));
        value.ok_or_else(|| format!("{} needs a value", self.flag))
    }

    fn text(&mut self) -> Result<String, String> {
        self.next()?.into_string().map_err(|_| format!("the value of {} is not text", self.flag))
    }
}

/// To `mpirun`, `-c` is the number of ranks and `-N` the ranks on each node. To `srun` they are the cores of each rank and
/// the number of nodes. Beside `-n` that changes at most where the ranks lie.
fn settle_letters(part: &mut Part, slurm_nodes: Option<u32>, is_alone: bool) -> Result<(), String> {
    let has_count = part.value("ntasks").is_some();
    if slurm_nodes.is_some() && !has_count && (part.c.is_some() || part.capital_n.is_some()) {
        return Err(
            "without -n, mpirun and srun start different numbers of ranks for -c and -N; add -n, or write \
                    --cpus-per-task, --ntasks-per-node or --nodes"
                .into(),
        );
    }
    if let Some(value) = part.c.take() {
        part.add(if has_count { "cpus-per-task" } else { "ntasks" }, value);
    }
    if let Some(value) = part.capital_n.take() {
        let number = value.to_str().and_then(|it| it.parse().ok());
        let is_sruns =
            number.zip(slurm_nodes).is_some_and(|(it, nodes)| counts_nodes(it, nodes, part, is_alone));
        part.add(if is_sruns { "nodes" } else { "ntasks-per-node" }, value);
    }
    Ok(())
}

/// Whether `-N` is srun's: it names all working nodes of the allocation, or cannot be the ranks on each.
fn counts_nodes(number: u32, allocated: u32, part: &Part, is_alone: bool) -> bool {
    let count = |name| part.value(name).and_then(|it| it.parse::<u32>().ok());
    let working = allocated.saturating_sub(count("spares").unwrap_or(0));
    let leaves_ranks_over = is_alone && count("ntasks") > Some(number.saturating_mul(working));
    let has_other_meaning = part.value("ntasks-per-node").is_some_and(|it| it != number.to_string());
    let names_nodes =
        ["nodes", "local-nodes", "host", "hostfile"].into_iter().any(|it| part.value(it).is_some());
    !names_nodes && (number == working || (number < working && (leaves_ranks_over || has_other_meaning)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(line: &str, is_in_slurm: bool) -> Result<String, String> {
        let slurm_nodes = is_in_slurm.then_some(4);
        let Line { words, objection } =
            rewrite(&Vec::from_iter(line.split(' ').map(OsString::from)), slurm_nodes)?;
        objection.map_or(Ok(()), Err)?;
        assert_eq!(rewrite(&words, slurm_nodes).map(|it| it.words).as_ref(), Ok(&words));
        Ok(words.join(" ".as_ref()).into_string().unwrap())
    }

    #[test]
    fn other_launchers_options_become_ours() {
        for (line, ours) in [
            ("-hostfile h -l -wdir=w -np 2 m", "--hostfile=h --label --wdir=w --ntasks=2 -- m"),
            ("--ssh -x -ln 2 m -host a -x", "--ssh=-x --label --ntasks=2 -- m -host a -x"),
            ("-n2 -Hmain -- m -N 1", "--ntasks=2 --host=main -- m -N 1"),
            ("-x A=1=2 -x PATH --oversubscribe -q m", "--env=A=1=2 --oversubscribe -- m"),
            (
                "--mca io romio321 a : --mca io romio321 --gmca b 1 b",
                "--genv=OMPI_MCA_io=romio321 --genv=OMPI_MCA_b=1 -- a : -- b",
            ),
            ("--mca btl_tcp_if_include ib0 m", "--interface=ib0 -- m"),
            ("-env A 1 -env B=2 a : -genv C 3 b", "--env=A=1 --env=B=2 --genv=C=3 -- a : -- b"),
            ("-x A=1 a : -x B=2 b", "--leading-x=A --env=A=1 -- a : --env=B=2 -- b"),
            ("--export=ALL,PATH=/kept m", "-- m"),
            ("-f h -ppn 2 -prepend-rank m", "--hostfile=h --ntasks-per-node=2 --label -- m"),
            ("-c 4 -N 2 m", "--ntasks=4 --ntasks-per-node=2 -- m"),
            ("-n 8 -c4 --mpi=pmix -K1 -u m", "--ntasks=8 --cpus-per-task=4 -- m"),
            ("--export=ALL,A=1 --chdir d m", "--genv=A=1 --wdir=d -- m"),
            ("--cpu-bind=verbose,cores --hint=nomultithread m", "--report-bindings --bind-to=core -- m"),
            ("-n 8 -m plane=4 --cpu-freq=2250000 m", "--ntasks=8 --plane=4 --cpu-freq=2250000 -- m"),
            ("-d 4 --cpu-bind depth --line-buffer m", "--cpus-per-task=4 --bind-to=core -- m"),
            ("--cpu-bind=v,mask_cpu:0xfe,0x100 m", "--bind-to-cpus=1-7:8 --report-bindings -- m"),
            ("-m cyclic:block -npersocket 2 m", "--rank-by=node --map-by=ppr:2:socket -- m"),
            (
                "--map-by numa -n 1 a : --map-by numa -n 1 b",
                "--map-by=numa --ntasks=1 -- a : --ntasks=1 -- b",
            ),
        ] {
            assert_eq!(rewritten(line, false).as_deref(), Ok(ours));
        }
    }

    #[test]
    fn in_an_allocation_of_four_nodes_capital_n_counts_nodes_or_ranks_by_what_fits() {
        for (line, meaning) in [
            ("-N 4 -n 512 m", "--nodes=4"),
            ("-N 4 -n 8 m", "--nodes=4"),
            ("-N 3 -n 9 --spares 1 m", "--nodes=3"),
            ("-N 3 -n 384 m", "--nodes=3"),
            ("-N 2 -n 8 --ntasks-per-node 4 m", "--nodes=2"),
            ("-N 128 -n 512 m", "--ntasks-per-node=128"),
            ("-N 2 -n 8 m", "--ntasks-per-node=2"),
            ("-N 4 -n 8 --local-nodes 2 m", "--ntasks-per-node=4"),
            ("--as-mpirun -N 4 -n 8 m", "--ntasks-per-node=4"),
        ] {
            assert!(rewritten(line, true).unwrap().ends_with(&format!("{meaning} -- m")), "{line}");
        }
    }

    #[test]
    fn programs_with_nodes_of_their_own_become_a_layout() {
        for (line, ours) in [
            ("-N 2 -n 7 a : -N 1 -n 2 b", "--ntasks=7 --layout=4,3,2 -- a : --ntasks=2 --own-placing -- b"),
            ("-N 1 -n 4 a : -N 1 -n 2 b", "--ntasks=4 --layout=4,2 -- a : --ntasks=2 --own-placing -- b"),
            (
                "-l --het-group=0 -n 1 -c 8 a : -l --het-group=1 --nodes=3 --ntasks-per-node=4 -c 8 b",
                "--label --ntasks=1 --layout=1,4x3 --cpus-per-task=8 -- a : --ntasks=12 --own-placing --cpus-per-task=8 -- b",
            ),
            ("-N 2 -n 4 a : -N 2 -n 2 b", "--ntasks=4 --ntasks-per-node=2 -- a : --ntasks=2 -- b"),
            ("--nodes 3 -n 4 a : --nodes 3 -n 2 b", "--nodes=3 --ntasks=4 -- a : --ntasks=2 -- b"),
        ] {
            assert_eq!(rewritten(line, true).as_deref(), Ok(ours));
        }
    }

    #[test]
    fn the_lines_of_an_app_file_are_the_programs() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for end in ["\r\n", "\r"] {
            let lines = ["# ocean", "-np 2 a x y # two words", "", "-x A=1 -np 1 b", ""];
            std::fs::write(&file, lines.join(end)).unwrap();
            assert_eq!(
                rewritten(&format!("-l --app {}", file.path().display()), false).unwrap(),
                "--label --ntasks=2 -- a x y : --env=A=1 --ntasks=1 -- b"
            );
        }
        let refusal =
            |before| rewritten(&format!("{before} --app {}", file.path().display()), false).unwrap_err();
        assert!(["-wdir d", "-x A=1"].map(refusal).iter().all(|it| it.contains("launchers differ")));
        for word in ["'x y'", "x\\y", "x#y", "x\ty", "// y", ": -np 1 b", "\n--mca k v -np 1 b"] {
            std::fs::write(&file, format!("-np 2 a {word}")).unwrap();
            assert!(refusal("-l").contains("launchers differ"), "{word}");
        }
    }

    #[test]
    fn what_cannot_be_honoured_is_refused() {
        for (line, words) in [
            ("-hetero-nodes m", "cutline help run"),
            ("-nolocal m", "has no -nolocal"),
            ("--rankfile f m", "in blocks"),
            ("--export=NONE m", "whole environment"),
            ("--export=ALL,A='1,2' m", "quotes"),
            ("-n 1 a : --mca k v -n 1 b", "after a colon"),
            ("-x A=1 -x A=2 m", "two values"),
            ("-x PATH -x PATH=/other m", "two values"),
            ("-genvlist A m", "whole environment"),
            ("--mca mca_base_env_list A=1 m", "mca_base_env_list"),
            ("--cpu-bind=map_ldom:0,2 m", "map_ldom"),
            ("-d afterok:7 m", "number of cores"),
            ("--het-group=1 -n 1 a : --het-group=0 -n 1 b", "in order"),
            ("--het-group=0,1 -n 4 a", "in order"),
            ("--het-group=0 -n 4 a : --het-group=1 -n 1 b", "program 1 is to have"),
            ("-N 2 -n 4 a : -N 1 -n 4 --ntasks-per-node 2 b", "program 2 is to have"),
            ("-N 2 -n 1 a : -N 1 -n 4 b", "program 1 is to have"),
            ("--het-group=0 -N 1-2 -n 1 a", "program 1 is to have"),
            ("--het-group=0 -N 0 -n 1 a", "program 1 is to have"),
            ("-N 2 -n 4 a : -N 1 -n 4 --cpu-freq low b", "of their own"),
            ("--stdin all m", "rank 0"),
            ("-n 2 -x", "needs a value"),
            ("-c 4 m", "add -n"),
            ("-N 4 m", "add -n"),
        ] {
            assert!(rewritten(line, true).unwrap_err().contains(words), "{line}");
        }
        assert!(rewritten("--as-mpirun -N 4 m", true).is_ok());
    }
}
