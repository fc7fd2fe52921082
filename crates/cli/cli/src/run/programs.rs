//! The job's programs: checked before anything starts, and described so that a resume can tell them again.

use super::multi_prog;
use crate::arguments::{Run, Segment};
use anyhow::{Context, ensure};
use cutline_agent::Program;
use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};

const NO_COUNT: &str = "say how many ranks run each program, with -n N; options go before the program, or \
                        before the file of --multi-prog";
const LAUNCHERS: [&str; 5] = ["mpirun", "mpiexec", "orterun", "prterun", "srun"];

/// Returns the programs, and their description. A lone program without `-n` takes all the `room` there is.
pub(super) fn check(run: &Run, room: Option<u32>) -> anyhow::Result<(Vec<Program>, String)> {
    [&run.first].into_iter().chain(&run.others).try_for_each(refuse_launcher)?;
    let ranks = run.first.ranks.or(room.filter(|_| run.others.is_empty())).context(NO_COUNT)?;
    let mut segments = if run.placing.multi_prog {
        ensure!(run.others.is_empty(), "--multi-prog takes all programs from its file; leave the colons out");
        multi_prog::read(&run.first, ranks)?
    } else {
        [&[Segment { ranks: Some(ranks), ..run.first.clone() }], &run.others[..]].concat()
    };
    share_leading_variables(&mut segments, &run.leading_x)?;
    let mut first_rank = 0;
    let check_next = |segment: &Segment| {
        let checked = check_one(segment, first_rank, if first_rank == 0 { &run.beside } else { &[] });
        first_rank += i64::from(segment.ranks.unwrap_or(0));
        checked
    };
    let (programs, descriptions): (_, Vec<_>) =
        segments.iter().map(check_next).collect::<anyhow::Result<_>>()?;
    Ok((programs, descriptions.join(" : ")))
}

/// False if every program is known to run with its own MPI.
pub(crate) fn may_swap_mpi(run: &Run) -> bool {
    // That file may be a pipe, which can be read only once.
    run.placing.multi_prog
        || check(run, Some(1)).map_or(true, |(programs, _)| programs.iter().any(|it| it.mpi_swap.is_some()))
}

/// Open MPI 5 gives every program what `-x` sets before the first. Open MPI 4 gives it to the first alone.
fn share_leading_variables(segments: &mut [Segment], names: &[OsString]) -> anyhow::Result<()> {
    let given = |segment: &Segment, name: &OsString| segment.env.iter().rfind(|it| it.0 == *name).cloned();
    let mpi_of = |segment: &Segment| {
        let (file, words) = locate(segment);
        crate::site_mpi::inspect(&file, &words[1..], folder_of(segment), &segment.env).ok()?
    };
    let mpi = if names.is_empty() { None } else { segments.iter().find_map(mpi_of) };
    let Some((first, others)) = segments.split_first_mut() else { return Ok(()) };
    for (name, value) in names.iter().filter_map(|name| given(first, name)) {
        for other in others.iter_mut().filter(|it| given(it, &name).is_none()) {
            match &mpi {
                Some(mpi) => other.env.extend(mpi.is_open_mpi_5.then(|| (name.clone(), value.clone()))),
                None => ensure!(
                    std::env::var_os(&name).as_ref() == Some(&value),
                    "Open MPI 5 gives -x {} to every program and Open MPI 4 to the first, and these programs do not \
                     show which they use; write --genv for every program, or --env for the first",
                    name.display()
                ),
            }
        }
    }
    Ok(())
}

/// By the stem, which takes in `mpirun.openmpi` and `mpiexec.hydra`.
fn refuse_launcher(segment: &Segment) -> anyhow::Result<()> {
    let name = Path::new(&segment.words[0]).file_stem().unwrap_or_default().to_string_lossy();
    ensure!(
        !LAUNCHERS.contains(&&*name),
        "cutline stands in the place of {name}, and starts the ranks itself; write `cutline run -n N PROGRAM`"
    );
    Ok(())
}

fn folder_of(segment: &Segment) -> &Path {
    segment.wdir.as_deref().unwrap_or(Path::new("."))
}

/// The program's file, and the words that start it from its folder.
fn locate(segment: &Segment) -> (PathBuf, Vec<OsString>) {
    let folder = folder_of(segment);
    let mut words = segment.words.clone();
    let named = Path::new(&words[0]);
    // Like `mpirun`, look along PATH for a bare name, and then in the folder where it starts.
    let is_bare = named.components().count() == 1 && !named.starts_with(".");
    let file = match which::which(named).ok().filter(|_| is_bare) {
        Some(on_path) => on_path,
        None if is_bare && !folder.join(named).exists() => named.to_owned(),
        None if is_bare => {
            let file = folder.join(named);
            words[0] = Path::new(".").join(named).into();
            file
        }
        None => segment.wdir.as_ref().map_or(named.to_owned(), |folder| folder.join(named)),
    };
    (file, words)
}

fn check_one(segment: &Segment, first_rank: i64, beside: &[String]) -> anyhow::Result<(Program, String)> {
    let ranks = segment.ranks.context(NO_COUNT)?;
    let folder = folder_of(segment);
    ensure!(folder.is_dir(), "--wdir {} is not a folder; create it first", folder.display());
    let (file, words) = locate(segment);
    let mpi_swap = crate::site_mpi::prepare(&file, &words[1..], folder, &segment.env)?;
    let checksum = checksum(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let said: Vec<_> = segment.words.iter().map(|word| word.to_string_lossy()).collect();
    let place = describe_folder(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    let task = super::allocation::array_task().map_or(String::new(), |it| format!(" (as array task {it})"));
    let offset = segment.range_start.map(|start| first_rank - start);
    let offset = offset.filter(|offset| *offset != 0 && said.iter().any(|word| word.contains("%o")));
    let offset = offset.map_or(String::new(), |offset| format!(" (%o from {offset})"));
    let beside = String::from_iter(beside.iter().map(|line| format!(" (--beside {line:?})")));
    let description = format!("-n {ranks} {}{offset}{place}{task}{beside} [{checksum:08x}]", said.join(" "));
    Ok((
        Program {
            ranks,
            range_start: segment.range_start,
            words,
            mpi_swap,
            binding: None,
            environment: segment.env.clone(),
            folder: segment.wdir.clone(),
            real_folder: segment.wdir.as_deref().map(Path::canonicalize).transpose()?,
        },
        description,
    ))
}

/// The same program in another `--wdir` is another job, as the members of an ensemble are.
///
/// Within the working directory links are followed, since one may have been pointed at the next member. Outside it they
/// may lead to another disk on each machine.
fn describe_folder(folder: &Path) -> std::io::Result<String> {
    let real = folder.canonicalize()?;
    Ok(match real.strip_prefix(std::env::current_dir()?) {
        Ok(inside) if inside.as_os_str().is_empty() => String::new(),
        Ok(inside) => format!(" (in {inside:?})"),
        Err(_) => format!(" (in {:?})", PathBuf::from_iter(folder.components())),
    })
}

/// The programs that have been rebuilt or edited, if two descriptions differ in nothing else.
pub(super) fn find_changed(before: &str, now: &str) -> Option<Vec<String>> {
    let split = |command: &'_ str| Vec::from_iter(command.split("] : -n ").map(str::to_owned));
    let (before, now) = (split(before), split(now));
    let mut changed = Vec::new();
    for (before, now) in before.iter().zip(&now).filter(|(before, now)| before != now) {
        let (words, _checksum) = now.rsplit_once(" [")?;
        before.rsplit_once(" [").filter(|(earlier, _)| *earlier == words)?;
        changed.push(words.trim_start_matches("-n ").split(' ').nth(1)?.to_owned());
    }
    (before.len() == now.len() && !changed.is_empty()).then_some(changed)
}

/// A rebuilt program is another program: a snapshot would go on running the old one.
fn checksum(path: &Path) -> std::io::Result<u32> {
    let (mut file, mut hasher, mut buffer) =
        (std::fs::File::open(path)?, xxhash_rust::xxh3::Xxh3::new(), vec![0; 1 << 20]);
    while let len @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..len]);
    }
    Ok(hasher.digest() as u32)
}
