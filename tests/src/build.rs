//! Builds, on demand, what the tests run: cutline itself, the examples and the test programs.

use crate::Mpi;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;
use std::{env, io};

pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("the tests lie inside the repository")
}

/// `ocean`, `atmosphere` or `traffic`.
pub fn example(name: &str) -> PathBuf {
    let folder = profile_folder().join("mpi-examples");
    let _lock = lock(&folder);
    let examples = repository().join("examples");
    run(Command::new("make").arg("-C").arg(examples).arg(format!("OUT={}", folder.display())));
    folder.join(name)
}

/// Compiles `tests/programs/NAME.c`, `.cpp` or `.f90`; the name may include a subfolder.
/// A comment of the form `build with: -fopenmp -lm` in the source adds flags.
pub fn program(name: &str) -> PathBuf {
    Mpi::default().program(name)
}

pub(crate) fn program_for(mpi: Mpi, name: &str) -> PathBuf {
    let sources = repository().join("tests/programs");
    let (source, compiler) = [("c", "mpicc"), ("cpp", "mpicxx"), ("f90", "mpifort")]
        .into_iter()
        .map(|(extension, compiler)| (sources.join(name).with_extension(extension), compiler))
        .find(|(source, _)| source.exists())
        .unwrap_or_else(|| panic!("there is no program {name} in {}", sources.display()));

    let include = repository().join("crates/api/group/include");
    let built = profile_folder().join("mpi-programs").join(format!("{mpi:?}")).join(name);
    let _lock = lock(&built);
    if is_newer_than_all_in(&built, &[&sources, source.parent().unwrap(), &include]).unwrap_or(false) {
        return built;
    }
    // Built aside, because Fortran litters its working folder and a running test may hold the old program.
    let scratch = tempfile::tempdir_in(built.parent().unwrap()).unwrap();
    run(Command::new(mpi.compiler(compiler))
        .current_dir(&scratch)
        .args(["-O2", "-g", "-o", "program", "-I"])
        .arg(include)
        .arg("-I")
        .args([&sources, &source, &sources.join("cues.c")])
        .args(flags_in(&source)));
    fs::rename(scratch.path().join("program"), &built).unwrap();
    built
}

/// The files of cutline, up to date, in the profile that the tests themselves were built in.
pub(crate) fn cutline() -> [PathBuf; 3] {
    static BUILT: Once = Once::new();
    let folder = profile_folder();
    BUILT.call_once(|| {
        // nextest gives each test a process of its own, and only the first of a run has to ask Cargo.
        let (this_run, built_for) = (env::var("NEXTEST_RUN_ID").ok(), folder.join("built-for-run"));
        let _lock = lock(&built_for);
        if this_run.is_some() && this_run == fs::read_to_string(&built_for).ok() {
            return;
        }
        let mut cargo = Command::new(env!("CARGO"));
        cargo.current_dir(repository()).args(["build", "--quiet", "--workspace"]);
        cargo.args(folder.ends_with("release").then_some("--release"));
        // Build scripts watch what cargo sets for a test, and would all run again on seeing it.
        for (name, _) in env::vars().filter(|(name, _)| name.starts_with("CARGO_PKG_")) {
            cargo.env_remove(name);
        }
        run(cargo.env_remove("CARGO_MANIFEST_DIR").env_remove("CARGO_MANIFEST_PATH"));
        fs::write(built_for, this_run.unwrap_or_default()).unwrap();
    });
    ["cutline", "libcutline.so", "cutline-restorer"].map(|name| folder.join(name))
}

/// The folder with the release 4b149fb3, as `make dist` ships it. `None`, with a notice, in a tree without history.
pub fn released_build() -> Option<PathBuf> {
    let target = profile_folder().with_file_name("");
    let output = Command::new(repository().join("scripts/released/build.sh")).arg(&target).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(0 | 3)), "{said}");
    (output.status.success() || crate::privilege::lacking("history", said)).then(|| target.join("4b149fb3"))
}

/// `target/debug` or `target/release`; a test runs from `deps` inside it.
fn profile_folder() -> PathBuf {
    env::current_exe().unwrap().ancestors().nth(2).unwrap().to_owned()
}

fn flags_in(source: &Path) -> Vec<String> {
    let text = fs::read_to_string(source).unwrap();
    let flags = text.lines().find_map(|line| line.split_once("build with:")).map_or("", |(_, flags)| flags);
    flags.split_whitespace().filter(|&word| word != "*/").map(String::from).collect()
}

fn is_newer_than_all_in(built: &Path, folders: &[&Path]) -> io::Result<bool> {
    let built_at = built.metadata()?.modified()?;
    for folder in folders {
        for entry in folder.read_dir()? {
            if entry?.metadata()?.modified()? >= built_at {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Tests run in many processes at once, and one of them builds.
pub(crate) fn lock(product: &Path) -> File {
    fs::create_dir_all(product.parent().unwrap()).unwrap();
    let file = File::create(product.with_extension("lock")).unwrap();
    file.lock().unwrap();
    file
}

pub(crate) fn run(command: &mut Command) {
    let output =
        command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/setup.sh"));
    assert!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
}
