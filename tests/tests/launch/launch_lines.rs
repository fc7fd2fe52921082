//! Tables of launch lines. Each is run by the real launcher and by cutline, and the ranks must get the same.

use cutline_tests::{Mpi, Sandbox, Slurm, patiently};
use std::process::Command;

fn sorted(text: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(text.lines().map(String::from));
    lines.sort();
    lines
}

/// `P` stands for the program. `B` is exported.
fn agrees_with(mpi: Mpi, lines: &[&str]) {
    let sandbox = Sandbox::default();
    let program = sandbox.install(&mpi.program("launch/received")).display().to_string();
    sandbox.make_folder("work/sea");
    let ranks_of = |mut launcher: Command, line: &str| {
        mpi.offer_to(&mut launcher, &sandbox);
        launcher.env("B", "exported").env("PWD", sandbox.path("work"));
        sorted(
            &sandbox
                .run(launcher.args(line.split(' ').map(|it| if it == "P" { &program } else { it })))
                .exits_with(0)
                .stdout,
        )
    };
    for line in lines {
        let mut cutline = sandbox.cutline();
        cutline.args(["run", "--fresh"]);
        let theirs = ranks_of(mpi.launcher(&sandbox), line);
        assert!(!theirs.is_empty());
        assert_eq!(ranks_of(cutline, line), theirs, "{line}");
    }
}

const OF_OPEN_MPI: [&str; 3] = [
    "-x B=2 -n 1 P : -x B -n 1 P",
    "-x A=1 -x B=2 -n 1 P x : -x B=3 -n 1 P : -wdir sea -n 1 P -n 2",
    "-wdir sea -np 1 P : -x A=2 -x B -np 1 P : -np 1 P",
];

#[test]
fn ranks_get_what_open_mpi_4_gives() {
    agrees_with(Mpi::OpenMpi, &OF_OPEN_MPI);
}

#[test]
fn ranks_get_what_open_mpi_5_gives() {
    agrees_with(Mpi::OpenMpi5, &OF_OPEN_MPI);
}

#[test]
fn ranks_get_what_hydra_gives() {
    agrees_with(Mpi::Mpich, &["-genv A 1 -n 1 P x : -env B 3 -n 1 P : -wdir sea -n 1 P -n 2"]);
}

#[test]
fn a_variable_on_which_launchers_differ_is_refused() {
    let sandbox = Sandbox::default();
    let run = |variable: (&str, &str), line: &str| {
        sandbox.run(sandbox.cutline().envs([variable]).arg("run").args(line.split(' ')))
    };
    run(("A", "0"), "-x A=1 -n 1 true : -n 1 true").exits_with(2).says("--genv");
    run(("OMPI_MCA_mca_base_env_list", "PATH;A=1"), "-n 1 true").exits_with(2).says("export A");
    for line in ["-x n2 -n 1 true", "--exclude=n[2,9] -n 1 true"] {
        run(("SLURM_JOB_NODELIST", "n[1-3]"), line).exits_with(2).says("leaves a node out");
    }
}

const PROGRAMS: &str = r#"# ranks, program and arguments
3,0-1 ./show ocean.%t %o%t '%time' 'part %o' "a b" #1 \%t x\ y '' 'it'\''s' \\z a\
b
* ./show air.%o
"#;

#[test]
fn ranks_get_what_srun_gives() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("work/programs", PROGRAMS);
    sandbox.make_folder("work/sea");
    sandbox.write(
        "work/show",
        "#!/bin/sh\nprintf '%s\\n' \"$SLURM_PROCID/$SLURM_NTASKS $(pwd -P) $A $B $(printf '[%s]' \"$@\")\"",
    );
    sandbox.run(sandbox.command("chmod").args(["+x", "show"])).exits_with(0);
    let lines = [
        "-n 5 --multi-prog programs all%t 'c d'",
        "-n 2 --export=ALL,A=1,B=2 --chdir sea $PWD/show",
        "-N 2 -n 6 --cpu-freq=high sh -c 'echo $SLURM_PROCID $SLURM_LOCALID $SLURM_CPU_FREQ_REQ'",
    ];
    let compare =
        |(at, line)| format!("srun --overcommit {line} >../theirs{at}; cutline run {line} >../ours{at}\n");
    let script = String::from_iter(lines.iter().enumerate().map(compare));
    sandbox.write("job.sh", format!("#!/bin/sh -e\nexport B=exported\n{script}"));
    slurm.run("sbatch --nodes=2 --output=../stderr ../job.sh").exits_with(0);
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    for (at, line) in lines.iter().enumerate() {
        let [ours, theirs] = ["ours", "theirs"].map(|name| sorted(&sandbox.read(format!("{name}{at}"))));
        assert!(!theirs.is_empty());
        assert_eq!(ours, theirs, "{line}");
    }
}

#[test]
fn programs_with_nodes_of_their_own_lie_as_under_srun() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("work/show", "#!/bin/sh\necho $SLURM_PROCID $SLURMD_NODENAME $SLURM_LOCALID $1");
    sandbox.run(sandbox.command("chmod").args(["+x", "show"])).exits_with(0);
    let lines = [
        "-N 2 -n 7 ./show ocean : -N 1 -n 2 ./show io",
        "--het-group=0 -N 1 -n 1 ./show io : --het-group=1 --nodes=3 --ntasks-per-node=3 -n 9 ./show air",
    ];
    let compare = |(at, line): (usize, &&str)| {
        let theirs = line.replace(" : ", " : --overcommit ");
        format!("srun --overcommit {theirs} >../theirs{at}\ncutline run {line} >../ours{at}\n")
    };
    sandbox.write(
        "job.sh",
        format!("#!/bin/sh -e\n{}", String::from_iter(lines.iter().enumerate().map(compare))),
    );
    slurm.run("sbatch --nodes=4 --output=../stderr ../job.sh").exits_with(0);
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    for (at, line) in lines.iter().enumerate() {
        let [ours, theirs] = ["ours", "theirs"].map(|name| {
            // Which node has which ranks is not promised, only which ranks share one.
            let ranks = sorted(&sandbox.read(format!("{name}{at}")));
            let node_of = |rank: &str| format!(" {} ", rank.split(' ').nth(1).unwrap());
            let first_beside = |rank: &str| ranks.iter().position(|it| node_of(it) == node_of(rank)).unwrap();
            Vec::from_iter(
                ranks.iter().map(|it| it.replace(&node_of(it), &format!(" beside {} ", first_beside(it)))),
            )
        });
        assert!(!theirs.is_empty());
        assert_eq!(ours, theirs, "{line}");
    }
}
