//! A chain under real Slurm, as its user sees it from a login node.

use cutline_tests::{Event, Sandbox, Signal, Slurm, patiently, repository};
use rustix::process::{Pid, kill_process_group};

const MODEL: &str = r#"[ $PMI_RANK != 0 ] || { seq $SEGMENT >"$PWD/begun$SEGMENT"; exec 3>>log; echo begins >&3; }
until [ -e "$TEST_CUES/$SEGMENT" ]; do sleep 0.1; done
[ $PMI_RANK != 0 ] || { echo ends >&3; cp "$PWD/begun$SEGMENT" "$PWD/ended$SEGMENT"; }"#;

fn await_nth(sandbox: &Sandbox, count: usize, kind: &str) -> Event {
    patiently(kind, || {
        Event::parse_all(&sandbox.read("events")).into_iter().filter(|event| event.is(kind)).nth(count - 1)
    })
}

fn submit(slurm: &Slurm, sandbox: &Sandbox) -> String {
    submit_in(slurm, sandbox, "work")
}

fn submit_in(slurm: &Slurm, sandbox: &Sandbox, directory: &str) -> String {
    let place = sandbox.make_folder(directory).display().to_string();
    sandbox.write("job.sbatch", std::fs::read(repository().join("examples/slurm/job.sbatch")).unwrap());
    sandbox.write("model.sh", MODEL);
    let run = "../job.sbatch --shared . --events ../events --spares 1 --interval 1s -n 3 sh ../model.sh";
    let job = slurm.run(&format!(
        "env -C {place} PWD={place} SEGMENTS=2 sbatch --parsable --nodes=4 -o ../stdout -e ../stderr {run}"
    ));
    job.exits_with(0).stdout.trim().to_owned()
}

fn await_end(slurm: &Slurm) {
    patiently("the job to end", || slurm.ask("squeue --noheader").is_empty().then_some(()));
}

#[test]
fn a_login_node_sees_the_whole_chain_and_its_settled_files() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    let job = submit(&slurm, &sandbox);
    await_nth(&sandbox, 1, "snapshot_archived");
    patiently("output", || sandbox.path("work/begun1").exists().then_some(()));
    assert_eq!(
        slurm.run(&format!("cutline confirm --now --job {job} -- cat begun1")).exits_with(0).stdout,
        "1\n"
    );
    slurm.run(&format!("cutline confirm --job {job} -- test -e ended1")).exits_with(1);
    let settled = || {
        slurm
            .run(&format!("cutline files --settled --job {job}"))
            .exits_with(0)
            .stdout
            .replace(sandbox.path("work").to_str().unwrap(), "")
    };
    assert_eq!(settled(), "/begun1\n", "the log is still open");

    let events = Event::parse_all(&sandbox.read("events"));
    let host = events.iter().rfind(|event| event.is("rank_started")).unwrap().node();
    let agent = events.iter().find(|event| event.is("node_up") && event.node() == host).unwrap();
    kill_process_group(Pid::from_raw(agent.number("pid") as i32).unwrap(), Signal::KILL).unwrap();
    await_nth(&sandbox, 1, "restore_finished");
    sandbox.write("cues/1", "");
    sandbox.write("cues/2", "");
    await_end(&slurm);

    let chain = format!("cutline-archive-{job}");
    let history = |words: &str| {
        let status = slurm.run(&format!("cutline status --json {words}")).exits_with(0).json();
        ["segments", "restores"].map(|name| status[name].as_u64().unwrap())
    };
    for words in [&*format!("--job {job}"), &format!("--dir {chain}"), "", "--dir ../work"] {
        assert_eq!(history(words), [2, 1], "{words}");
    }
    assert_eq!(history(&format!("--dir {chain}/segment-2")), [1, 0]);
    slurm.run("cutline report --output ../report.html").exits_with(0);
    assert!(sandbox.read("report.html").contains("1 restores, in 2 segments"));
    assert_eq!(settled(), "/begun2\n/ended2\n/log\n");
    slurm.run(&format!("cutline confirm --job {job} -- test -e ended2")).exits_with(0);
}

#[test]
fn a_cancelled_chain_goes_on_in_a_copy_of_its_directory_by_the_same_submission() {
    let sandbox = Sandbox::default();
    let slurm = Slurm::start(&sandbox);
    sandbox.write("cues/1", "");
    let job = submit_in(&slurm, &sandbox, "first");
    patiently("the second segment", || sandbox.path("first/begun2").exists().then_some(()));
    slurm.run(&format!("cutline snapshot --job {job}")).exits_with(0);
    slurm.run(&format!("scancel {job}")).exits_with(0);
    await_end(&slurm);

    slurm.run("cp -a ../first ../copy").exits_with(0);
    slurm.run("mv ../first ../original").exits_with(0);
    sandbox.write("cues/2", "");
    let run = "../job.sbatch --shared . --events ../events --spares 1 --interval 1s -n 3 sh ../model.sh";
    let pwd = sandbox.path("copy").display().to_string();
    slurm
        .run(&format!("env -C ../copy PWD={pwd} SEGMENTS=2 sbatch --nodes=4 -o ../stdout -e ../stderr {run}"))
        .exits_with(0);
    await_end(&slurm);
    assert_eq!(sandbox.read("copy/log"), "begins\nends\nbegins\nends\n", "{}", sandbox.read("stderr"));
    assert_eq!(sandbox.read("copy/ended2"), "1\n2\n");
    assert_eq!(sandbox.read("original/log"), "begins\nends\nbegins\n");
    assert!(!sandbox.path("original/ended2").exists());
    let status = slurm.run("env -C ../copy cutline status --json").json();
    assert_eq!((&status["exit_code"], &status["segments"]), (&0.into(), &2.into()));
}
