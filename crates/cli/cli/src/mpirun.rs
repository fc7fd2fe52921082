//! The habits that people bring from `mpirun`: long options with one dash, and options that we spell otherwise.

use crate::arguments::Run;
use clap::{Arg, Args};
use std::ffi::OsString;

/// What to do instead of an option that we do not have.
fn advice(name: &str) -> Option<&'static str> {
    Some(match name {
        "x" => "write --env NAME[=VALUE] to set a variable; srun's nodes to exclude go to srun",
        "genv" | "genvlist" | "envlist" | "export" => "write --env NAME[=VALUE]",
        "genvall" | "envall" => "leave it out, since the ranks get this command's environment",
        "mca" | "gmca" => "write --env OMPI_MCA_NAME=VALUE",
        "N" => "write --ntasks-per-node K for ranks on each node, or --local-nodes N or --nodes N for nodes",
        "ppn" | "perhost" | "pernode" => "write --ntasks-per-node K",
        "map-by" | "rank-by" => "ranks are dealt in even blocks, whose size --ntasks-per-node K limits",
        "c" => "write -n N for the number of ranks; srun's CPUs for each task go to srun",
        "f" => "write --hostfile FILE",
        "hosts" | "nodelist" => "write --host A,B",
        "wd" | "chdir" => "write --wdir DIR",
        "app" | "configfile" => "write --multi-prog FILE, or put colons between the programs",
        "cpu-bind" | "bind-to-core" => "write --bind-to core",
        "prepend-rank" => "write --label",
        "oversubscribe" | "use-hwthread-cpus" => "leave it out, since a node may have more ranks than cores",
        "allow-run-as-root" => "leave it out, since any user may run a job",
        _ => return None,
    })
}

/// Gives a long option its second dash, so that `-hostfile` is not read as `-h`. What follows the program's
/// name is the program's, and stays as it is.
pub(crate) fn respell(segment: &[OsString]) -> Result<Vec<OsString>, String> {
    let ours = Run::augment_args(clap::Command::new("run"));
    let long = |name: &str| {
        let is_alias = |option: &Arg| option.get_all_aliases().is_some_and(|aliases| aliases.contains(&name));
        ours.get_arguments().find(|option| option.get_long() == Some(name) || is_alias(option))
    };
    let short = |letter| ours.get_arguments().find(|option| option.get_short() == Some(letter));
    let takes_value = |option: &Arg| option.get_action().takes_values();

    let (mut words, mut at) = (segment.to_vec(), 0);
    while let Some(word) = segment.get(at).map(|word| word.to_string_lossy())
        && word.starts_with('-')
        && word != "--"
    {
        let (flag, is_long) = (word.split('=').next().unwrap_or_default(), word.starts_with("--"));
        let name = flag.trim_start_matches('-');
        let is_value_next = if let Some(option) = long(name) {
            if !is_long {
                words[at] = OsString::from_iter(["-".as_ref(), &*segment[at]]);
            }
            takes_value(option) && flag == word
        } else if let Some(advice) = advice(name) {
            return Err(format!("cutline has no {flag}; {advice}"));
        } else if name.starts_with('h') && !["h", "help"].contains(&name) {
            return Err(format!("cutline has no {flag}; `cutline help run` lists its options"));
        } else {
            // In a bunch of letters, the first that takes a value takes the rest.
            !is_long && word.find(|letter| short(letter).is_some_and(takes_value)) == Some(word.len() - 1)
        };
        at += 1 + usize::from(is_value_next);
    }
    Ok(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn respelt(line: &str) -> Result<String, String> {
        let words = respell(&Vec::from_iter(line.split(' ').map(OsString::from)))?;
        Ok(words.join(" ".as_ref()).into_string().unwrap())
    }

    #[test]
    fn long_options_may_have_one_dash() {
        assert_eq!(
            respelt("-hostfile h -l -wdir=w -host a -np 2 ./model").unwrap(),
            "--hostfile h -l --wdir=w --host a --np 2 ./model"
        );
    }

    #[test]
    fn values_and_the_programs_arguments_are_left_alone() {
        for line in ["--ssh -x -n 2 ./model -host a -x", "-ln 2 ./model -np 3", "-n2 -Hmain ./model -N 1"] {
            assert_eq!(respelt(line).unwrap(), line);
        }
    }

    #[test]
    fn an_option_that_we_lack_is_answered_with_ours_and_never_with_help() {
        for (line, ours) in [
            ("-n 2 -x A ./model", "--env"),
            ("--mca btl tcp ./model", "OMPI_MCA_"),
            ("-N 2 ./model", "--ntasks-per-node"),
            ("-oversubscribe ./model", "leave it out"),
            ("-hetero-nodes ./model", "cutline help run"),
        ] {
            assert!(respelt(line).unwrap_err().contains(ours), "{line}");
        }
    }
}
