//! What a new user gets: the tarball, the .deb and the tutorial.

use cutline_tests::{Sandbox, program, repository};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Runs one of our scripts on the files that the tests have built.
fn script(name: &str, sandbox: &Sandbox, target: &str) -> PathBuf {
    let cutline = PathBuf::from(sandbox.cutline().get_program());
    let mut script = Command::new(repository().join("scripts").join(name));
    assert!(script.arg(cutline.parent().unwrap()).arg(sandbox.path(target)).status().unwrap().success());
    sandbox.path(target)
}

/// Standard error is part of the answer.
#[track_caller]
fn shell(sandbox: &Sandbox, path: &str, commands: &str) -> String {
    let mut bash = sandbox.command("/bin/bash");
    let outcome = sandbox.run(bash.env("PATH", path).args(["-ec", &format!("exec 2>&1\n{commands}")]));
    assert_eq!(outcome.code, 0, "{}", outcome.stdout);
    outcome.stdout
}

#[test]
fn the_tarball_works_anywhere_with_nothing_on_the_path_and_the_deb_holds_the_same() {
    let sandbox = Sandbox::default();
    script("dist.sh", &sandbox, "dist");
    let unpack = "tar xf ../dist/*.tar.gz; mv cutline-* moved; dpkg-deb --extract ../dist/*.deb deb
                  dpkg-deb --field ../dist/*.deb Depends; gunzip -r deb/usr/share/man
                  diff -r -x copyright moved deb/usr";
    assert!(shell(&sandbox, "/usr/bin", unpack).starts_with("libc6 (>= 2."));
    for file in [
        "man/man1/cutline-run.1",
        "bash-completion/completions/cutline.bash",
        "doc/cutline/examples/slurm/job.sbatch",
        "doc/cutline/licences/etcd",
    ] {
        assert!(sandbox.path(Path::new("work/moved/share").join(file)).is_file(), "{file} is missing");
    }
    let program = sandbox.install(&program("launch/introduce"));
    let run = format!("moved/bin/cutline run --ledger etcd -n 1 {}", program.display());
    assert!(shell(&sandbox, "/nowhere", &run).contains("0/1 in work"));
    let run = format!("CUTLINE_OPTIONS=--label mpiexec -env FIELD salt -n 1 {}", program.display());
    let path = format!("{}:/usr/bin", sandbox.path("work/moved/libexec/cutline/bin").display());
    assert!(shell(&sandbox, &path, &run).contains("0: 0/1 in work FIELD=salt"));
}

#[test]
fn the_tutorials_commands_work_and_say_what_it_shows() {
    let sandbox = Sandbox::default();
    let tree = script("install.sh", &sandbox, "tree");
    for recipe in ["payu/payu-mpirun", "cime/cime-mpirun", "archiver/archive.sh"] {
        shell(
            &sandbox,
            "/usr/bin",
            &format!("test -x {}/share/doc/cutline/examples/{recipe}", tree.display()),
        );
    }
    let tutorial = std::fs::read_to_string(tree.join("share/doc/cutline/docs/tutorial.md")).unwrap();
    let blocks = tutorial.split("```console\n").skip(1).map(|block| block.split("```").next().unwrap());
    let (commands, shown): (Vec<_>, Vec<_>) =
        blocks.flat_map(str::lines).partition(|line| line.starts_with("$ "));
    let commands = String::from_iter(commands.iter().map(|line| format!("{}\n", &line[2..])));

    let said = shell(&sandbox, &format!("{}/bin:/usr/bin", tree.display()), &commands);
    let mut lines = said.lines().map(without_figures);
    for line in shown.into_iter().filter(|line| *line != "...") {
        assert!(lines.any(|said| said == without_figures(line)), "{line:?} is not in its place in:\n{said}");
    }
    assert!(said.contains("exit code 75"));
}

fn without_figures(line: &str) -> Vec<&str> {
    let is_figure =
        |word: &&str| word.contains(|letter: char| letter.is_ascii_digit()) || ["ms", "s"].contains(word);
    line.split_whitespace().filter(|word| !is_figure(word)).collect()
}
