//! The file that the command prints to is part of the job's state: the job reads it only as far as its surviving work has printed.

use cutline_tests::{Slurm, Workload, patiently};
use std::os::unix::fs::FileExt;

/// Rank 1, on another node than the scripts, announces each file with a time that differs in redone work. It goes on only once
/// the follower has answered, and stops in the middle of a file while there is the cue `hold.N`.
const MODEL: &str = r#"[ "$OMPI_COMM_WORLD_RANK" = 0 ] && exit
for n in 1 2 3 4 5 6; do
    echo first >hist.$n; touch "$TEST_CUES/at.$n"
    until [ -e "$TEST_CUES/go.$n" ]; do sleep .02; done
    echo second >>hist.$n; echo closed $n at $(date +%N)
    until [ -e seen.$n ]; do sleep .02; done
done
echo done
"#;

/// It keeps the log open, as `tail -f` does.
const FOLLOWER: &str = r#"trap 'last=yes' TERM
exec 7<"$1"
follow() { while read word n rest <&7; do [ $word = closed ] && cat hist.$n >>seen.$n; done; }
until [ "$last" ]; do follow; sleep .02; done
"#;

/// It opens the log anew each time, and by a link.
const WATCHER: &str = r#"trap 'last=yes' TERM
ln -s "$1" latest
until [ "$last" ]; do
    ls -Lt >/dev/null
    for n in $(grep closed latest | cut -d' ' -f2); do [ -e copy.$n ] || cp hist.$n copy.$n; done
    sleep .05
done
cp latest kept && [ $(stat -Lc %s latest) = $(wc -c <kept) ] && cut -d' ' -f1,2 kept >last-pass
"#;

/// B3258, B3190, B3257 and B3197.
#[test]
fn scripts_that_follow_the_log_meet_each_line_once_and_only_when_the_surviving_work_has_printed_it() {
    for (log, options) in [("../stdout", ""), ("../ranks/1/rank.1/stdout", "--output-filename ../ranks")] {
        let workload = Workload::new(2, "sh").arg("model").input("model", MODEL);
        let plan = workload.input("follower", FOLLOWER).input("watcher", WATCHER).protected().spares(2);
        let await_log = format!("until [ -e {log} ]; do sleep .02; done");
        let plan =
            plan.interval("off").options(options).beside(&format!("{await_log}; exec sh follower {log}"));
        let mut job = plan.beside(&format!("{await_log}; exec sh watcher {log}")).start();
        let reach = |job: &mut cutline_tests::Job, cues: &[u32], step: u32| {
            cues.iter().for_each(|it| job.cue(&format!("go.{it}")));
            job.wait_until("a step", |job| job.sandbox.path(format!("cues/at.{step}")).exists());
        };
        reach(&mut job, &[1], 2);
        for (rank, step) in [(1, 2), (0, 3)] {
            job.snapshot_now();
            reach(&mut job, &[step, step + 1], step + 2);
            for cue in [format!("go.{}", step + 1), format!("at.{}", step + 1), format!("at.{}", step + 2)] {
                std::fs::remove_file(job.sandbox.path(format!("cues/{cue}"))).unwrap();
            }
            job.destroy_node(&job.node_of(rank));
            job.next("restore_finished");
            reach(&mut job, &[], step + 1);
            job.wait_until("the watcher", |job| job.sandbox.path(format!("work/copy.{step}")).exists());
        }
        job.cutline("suspend").exits_with(0);
        job.wait().exits_with(75);
        job.run_again();
        (4..=6).for_each(|step| job.cue(&format!("go.{step}")));
        job.wait().exits_with(0);
        for name in
            (1..=6).map(|step| format!("work/seen.{step}")).chain((1..=3).map(|it| format!("work/copy.{it}")))
        {
            assert_eq!(job.sandbox.read(&name), "first\nsecond\n", "{log}: {name}");
        }
        let lines = String::from_iter((1..=6).map(|step| format!("closed {step}\n")));
        assert_eq!(job.sandbox.read("work/last-pass"), lines + "done\n", "{log}");
    }
}

/// B3251 and B3256. The second allocation's file loses a line, as if `srun` had dropped it.
#[test]
fn a_batch_scripts_own_file_ends_with_every_line() {
    let model = r#"[ "$OMPI_COMM_WORLD_RANK" = 0 ] && exit
for n in 1 2 3; do echo day $n; until [ -e "$TEST_CUES/$n" ]; do sleep .05; done; done
"#;
    let sandbox = Workload::new(2, "sh").input("model", model).sandbox();
    let slurm = Slurm::start(&sandbox);
    let cues = sandbox.path("cues").display().to_string();
    let options = format!("--exclude {cues} --archive ../archive --shared . --interval off");
    sandbox.write(
        "job.sh",
        format!("#!/bin/sh\nexport TEST_CUES={cues}\nexec cutline run {options} -n 2 sh model >model.out\n"),
    );
    let submit = || {
        slurm
            .run("sbatch --parsable --nodes=2 --open-mode=append --output=../stderr ../job.sh")
            .exits_with(0)
            .stdout
    };
    let await_end =
        || patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
    let await_lines =
        |lines: &str| patiently(lines, || (sandbox.read("work/model.out") == lines).then_some(()));
    let first = submit();
    await_lines("day 1\n");
    slurm.run(&format!("scancel --batch --signal=USR1 {first}")).exits_with(0);
    await_end();
    sandbox.write("cues/1", "");
    submit();
    await_lines("day 1\nday 2\n");
    let file = std::fs::File::options().write(true).open(sandbox.path("work/model.out")).unwrap();
    file.write_all_at(b".....", 6).unwrap();
    ["cues/2", "cues/3"].into_iter().for_each(|it| sandbox.write(it, ""));
    await_end();
    assert_eq!(sandbox.read("work/model.out"), "day 1\n.....\nday 3\nday 2\n", "{}", sandbox.read("stderr"));
}
