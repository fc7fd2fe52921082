//! Which hosts the user has named, in the ways that `mpirun` and Slurm write them.

use crate::arguments::Run;
use anyhow::{Context, bail, ensure};
use std::collections::{BTreeMap, HashSet};
use std::path::Path;

/// Far more than any job has. A mistyped range could otherwise take all memory.
const HOSTS_MAX: u64 = 1_000_000;

pub(crate) struct Hosts {
    pub(super) names: Vec<String>,
    /// For those that are written `user@host`.
    pub(super) users: BTreeMap<String, String>,
}

impl Hosts {
    pub(crate) fn find(run: &Run) -> anyhow::Result<Option<Self>> {
        match &run.ssh.hostfile {
            Some(file) => Self::read(file).map(Some),
            None if run.ssh.host.is_empty() => Ok(None),
            None => Self::parse(&run.ssh.host.join("\n")).map(Some),
        }
    }

    pub(crate) fn read(file: &Path) -> anyhow::Result<Self> {
        let text = crate::user_text::read(file)
            .with_context(|| format!("cannot read --hostfile {}", file.display()))?;
        Self::parse(&text).with_context(|| format!("cannot use --hostfile {}", file.display()))
    }

    pub(crate) fn count(&self) -> usize {
        self.names.len()
    }

    /// For each host, the command that runs `cutline` there. Its shell reads the `arguments`.
    pub(crate) fn commands(&self, run: &Run, arguments: &str) -> anyhow::Result<Vec<std::process::Command>> {
        let (shell, command) =
            (super::line::RemoteShell::of(run, &self.users)?, crate::handover::ssh::on_host(arguments));
        Ok(self.names.iter().map(|host| shell.command(host, &command)).collect())
    }

    /// Counts of slots (`a slots=8`, `a:8`, or `a` again) are passed over: see `--layout`.
    fn parse(text: &str) -> anyhow::Result<Self> {
        let (mut names, mut users) = (Vec::new(), BTreeMap::new());
        for line in text.lines().filter_map(|line| line.split('#').next()) {
            for (user, name) in parse_line(line, HOSTS_MAX - names.len() as u64)? {
                users.extend(user.map(|user| (name.clone(), user)));
                names.push(name);
            }
        }
        let mut seen = HashSet::new();
        names.retain(|host| seen.insert(host.clone()));
        ensure!(!names.is_empty(), "no host is named; write one on each line");
        Ok(Self { names, users })
    }
}

/// The hosts of one line, each with the user to log in as. There is `room` for so many.
fn parse_line(line: &str, room: u64) -> anyhow::Result<Vec<(Option<String>, String)>> {
    crate::user_text::check_encoding(line)?;
    // Open MPI allows `slots = 8`.
    let joined = Vec::from_iter(line.split('=').map(str::trim)).join("=");
    let mut words = joined.split_whitespace();
    let Some(list) = words.next() else { return Ok(Vec::new()) };
    // Grid Engine follows the count of slots with a queue and the processors.
    let is_of_grid_engine =
        matches!(Vec::from_iter(words.clone())[..], [slots, _, ..] if slots.parse::<u32>().is_ok());
    let mut user = None;
    for word in words.filter(|_| !is_of_grid_engine) {
        match word.split_once('=') {
            Some(("user" | "username", name)) => user = Some(name),
            Some(_) => {}
            None if word.parse::<u32>().is_ok() => {}
            None => {
                bail!("`{}` has `{word}` after its host; write each host on a line of its own", line.trim())
            }
        }
    }
    let mut hosts = Vec::new();
    for item in split_at_commas(list).filter(|it| !it.is_empty()) {
        let (user, host) = item.rsplit_once('@').map_or((user, item), |(user, host)| (Some(user), host));
        let bare = host.split(':').next().filter(|_| host.parse::<std::net::Ipv6Addr>().is_err());
        ensure!(
            count_names(host).saturating_add(hosts.len() as u64) <= room,
            "`{item}` makes more than {HOSTS_MAX} hosts; is a range mistyped?"
        );
        let named = bare.filter(|_| user != Some("")).and_then(|it| hostlist_parser::parse(it).ok());
        let named = named.with_context(|| format!("`{item}` is not a host or a list of hosts"))?;
        hosts.extend(named.into_iter().map(|name| (user.map(String::from), name)));
    }
    Ok(hosts)
}

/// At least as many as a name with ranges in brackets stands for.
fn count_names(pattern: &str) -> u64 {
    let length = |range: &str| {
        let number = |text: &str| text.parse::<u64>().unwrap_or(0);
        let (first, last) = range.split_once('-').unwrap_or_default();
        number(last).abs_diff(number(first)).saturating_add(1)
    };
    let lists = pattern.split('[').skip(1).filter_map(|rest| rest.split(']').next());
    lists.map(|list| list.split(',').map(length).fold(0, u64::saturating_add)).fold(1, u64::saturating_mul)
}

/// Not at those in brackets, as in `node[1,3]`.
fn split_at_commas(list: &str) -> impl Iterator<Item = &str> {
    let mut is_in_brackets = false;
    list.split(move |it| {
        is_in_brackets = it == '[' || (is_in_brackets && it != ']');
        it == ',' && !is_in_brackets
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_are_read_as_mpirun_and_slurm_write_them() {
        let hosts = Hosts::parse("# ours\na slots=8\n\nb:4,c:4 # new\nnode[09-10,12]\na\n10.0.0.1").unwrap();
        assert_eq!(hosts.names, ["a", "b", "c", "node09", "node10", "node12", "10.0.0.1"]);
        assert!(Hosts::parse("# none").is_err());
    }

    #[test]
    fn what_follows_a_host_is_understood_or_refused() {
        for line in ["a slots = 8 max_slots=9", "a 4", "a 4 all.q@a UNDEFINED", "a:4 ifhn=a-ib"] {
            assert_eq!(Hosts::parse(line).unwrap().names, ["a"], "{line}");
        }
        for line in
            ["a b", "a, b", "a slots=2 b slots=2", "a\tb", "10.0.0.1 10.0.0.2", "a;b", "fe80::1", "@a"]
        {
            assert!(Hosts::parse(line).is_err(), "{line}");
        }
    }

    #[test]
    fn a_range_is_counted_before_it_is_written_out() {
        for text in [
            "n[1-999999999]",
            "n[1-9999][1-9999][1-9999]",
            "n[1,0-18446744073709551615]",
            "a[1-600000]\nb[1-600000]",
        ] {
            assert!(Hosts::parse(text).is_err_and(|it| it.to_string().contains("mistyped")), "{text}");
        }
        assert_eq!(Hosts::parse("r[1-3]n[1,5-8]").unwrap().count(), 15);
    }

    #[test]
    fn a_user_is_kept_apart_from_the_hosts_name() {
        let hosts = Hosts::parse("ann@n[1,2]:4,c\nd username=bob").unwrap();
        let users = Vec::from_iter(hosts.names.iter().map(|it| hosts.users.get(it).map_or("", |it| it)));
        assert_eq!(users, ["ann", "ann", "", "bob"]);
        assert_eq!(hosts.names, ["n1", "n2", "c", "d"]);
    }

    #[test]
    fn only_a_comment_may_be_in_another_encoding() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |bytes: &[u8]| Hosts::read(std::fs::write(&file, bytes).map(|()| file.path()).unwrap());
        assert_eq!(read(b"# M\xfcller\na # \xe9\n").unwrap().names, ["a"]);
        for bytes in [&b"m\xfcller\n"[..], b"\xff\xfe#\0\n\0a\0"] {
            assert!(read(bytes).is_err_and(|it| format!("{it:#}").contains("UTF-8")));
        }
    }

    #[test]
    fn no_host_is_left_out_however_the_lines_end() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for end in ["\n", "\r\n", "\r"] {
            std::fs::write(&file, ["\u{feff}a slots=8", "", "b # new", "c"].join(end)).unwrap();
            assert_eq!(Hosts::read(file.path()).unwrap().names, ["a", "b", "c"], "{end:?}");
        }
    }
}
