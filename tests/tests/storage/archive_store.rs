//! `--store archive`: the nodes keep no piece, and the archive alone carries the job through their loss.

use crate::*;

const STORE: &str = "--store archive --archive ../archive";

fn workload() -> Workload {
    Workload::new(2, program("storage/ballast"))
}

fn plan() -> Plan {
    workload().protected().nodes(2).spares(1).interval("off").options(STORE)
}

fn packs(folder: &Path) -> Vec<PathBuf> {
    Vec::from_iter(tree(folder).into_iter().filter(|it| it.extension() == Some("pack".as_ref())))
}

fn restores(job: &mut Job, saved: Option<u64>) {
    assert_eq!(job.next("restore_finished").snapshot(), saved);
}

#[test]
fn a_lost_node_is_restored_from_the_archive_and_its_heir_writes_only_what_has_changed() {
    let (mut job, saved) = saved_once(plan());
    let (archive, first) = (job.sandbox.path("archive"), packs(&job.sandbox.path("archive/block-1.1")));
    assert_eq!(packs(&job.sandbox.path("state")), Vec::<PathBuf>::new());
    assert!(job.cutline("status").exits_with(0).stdout.contains("in the archive alone"));
    job.destroy_node(&job.node_of(1));
    restores(&mut job, saved);
    job.snapshot_now();
    job.cutline("verify").exits_with(0);

    job.cutline("prune").exits_with(0);
    let indexes = || tree(&archive).iter().filter(|it| it.extension() == Some("piece".as_ref())).count();
    patiently("the older snapshots to go", || (indexes() == 2).then_some(()));
    assert!(packs(&archive).iter().any(|pack| pack.file_name() == first[0].file_name()));
    job.ends_as_a_plain_run();
    assert_eq!(packs(&archive), Vec::<PathBuf>::new());
}

#[test]
fn a_commit_outlives_every_machine_of_a_cluster_and_all_that_was_on_them() {
    let options = format!("{STORE} --trust-archive --interval off");
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 0).options(&options);
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() == 2);
    let saved = cluster.cutline(0, "snapshot --json").exits_with(0).json()["snapshot"].as_u64();
    cluster.cut_power();
    (0..2).for_each(|machine| cluster.wipe(machine));
    (0..2).for_each(|machine| cluster.start(machine));
    assert_eq!(cluster.next("restore_finished").snapshot(), saved);
    cluster.ends_as_a_plain_run();
}

#[test]
fn two_reboots_that_take_the_ledger_do_not_halt_a_job_that_stores_in_its_archive() {
    let options = format!("{STORE} --trust-archive --interval off");
    let mut cluster = Cluster::new(&Workload::new(2, program("ring")), 2, 1).options(&options);
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() == 2);
    let saved = cluster.cutline(0, "snapshot --json").exits_with(0).json()["snapshot"].as_u64();
    let members = cluster.etcd_members(3);
    members[..2].iter().for_each(|&machine| cluster.destroy(machine));
    members[..2].iter().for_each(|&machine| cluster.start(machine));
    assert_eq!(cluster.next("restore_finished").snapshot(), saved);
    cluster.ends_as_a_plain_run();
}

#[test]
fn a_purged_runtime_comes_back_with_the_next_commit_in_the_archive() {
    let (mut job, _) = saved_once(plan());
    let runtime = job.sandbox.path("archive/cutline-runtime");
    tree(&runtime).iter().filter(|it| it.is_file()).for_each(|file| std::fs::remove_file(file).unwrap());
    job.snapshot_now();
    job.sandbox.run(job.sandbox.cutline().args(["verify", "--dir", "../archive"])).exits_with(0);
    job.ends_as_a_plain_run();
}

#[test]
fn a_job_goes_back_and_changes_its_store_between_runs() {
    let (mut job, older) = saved_once(plan());
    job.cutline("suspend").exits_with(0);
    job.wait().exits_with(75);
    job.run_instead(&workload().protected().nodes(2).spares(1));
    job.wait().exits_with(2).says("resume it the same way");

    job.next_allocation(&plan().options(&format!("--from {}", older.unwrap())));
    restores(&mut job, older);
    let newer = job.cutline("suspend --json").exits_with(0).json()["snapshot"].as_u64();
    job.wait().exits_with(75);
    job.run_instead(
        &workload().protected().nodes(2).spares(1).interval("off").options("--archive ../archive"),
    );
    restores(&mut job, newer);
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn an_archive_that_hangs_delays_the_snapshot_and_nothing_else() {
    let sandbox = workload().sandbox();
    let Some(disk) = Disk::forgetful(sandbox.make_folder("archive")) else { return };
    let mut job = workload()
        .protected()
        .nodes(2)
        .spares(1)
        .options(STORE)
        .options("--rank-timeout 6s")
        .start_in(sandbox);
    job.fresh_commit();
    let frozen = disk.freeze();
    job.wait_until("a warning", |job| is_warned(job, "stuck in the kernel"));
    let (commits, steps) = (job.all("snapshot_committed"), job.stdout().len());
    job.wait_until("more steps", |job| job.stdout().len() > steps);
    assert_eq!(job.all("snapshot_committed"), commits);
    drop(frozen);
    job.fresh_commit();
    job.ends_as_a_plain_run();
    assert_eq!(job.all("restore_started"), []);
}

#[test]
fn a_full_archive_keeps_its_newest_commit_for_a_restore_and_takes_more_when_there_is_room() {
    if !in_namespaces() {
        return;
    }
    let sandbox = workload().sandbox();
    let disk = disks::Disk::at(sandbox.make_folder("archive"));
    let mut job = plan().options("--trust-archive").start_in(sandbox);
    job.prints("step 10:");
    let saved = job.snapshot_now().snapshot();
    disk.fill();
    let mut asking = job.sandbox.spawn(job.sandbox.cutline().args(["snapshot", "--dir", "../state"]));
    job.next_where("snapshot_aborted", |event| event.text("reason").contains("the archive is full"));
    job.destroy_node(&job.node_of(1));
    restores(&mut job, saved);
    disk.free();
    assert!(patiently("the snapshot", || asking.try_wait().unwrap()).success());
    job.ends_as_a_plain_run();
}

#[test]
fn a_dir_may_be_in_memory_but_the_archive_must_outlive_the_machine() {
    if !in_namespaces() {
        return;
    }
    let sandbox = Sandbox::default();
    let _memory = disks::Disk::at(sandbox.make_folder("memory"));
    sandbox.run(sandbox.cutline().args(["key", "../key"])).exits_with(0);
    let run = |options: &str| {
        let mut command = sandbox.cutline();
        command.env("CUTLINE_ALLOW_MEMORY_STORE", "0").args(["run", "--dir", "../memory/state"]);
        sandbox.run(command.args(options.split_whitespace()).args(["-n", "2", "true"]))
    };
    run("").exits_with(2).says("--store archive");
    run("--store archive").exits_with(2).says("needs an archive");
    run("--store archive --archive ../memory/archive").exits_with(2).says("is in memory");
    run(&format!("{STORE} --trust-archive")).exits_with(0);
    let cluster = "--nodes 2 --join 127.0.0.1:7640 --key ../key --wait 1s";
    run(&format!("{STORE} {cluster}")).exits_with(2).says("one machine's loss would take every commit");
}
