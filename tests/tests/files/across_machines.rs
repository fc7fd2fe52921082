//! Files in a cluster: on disks of which each machine has its own, on one that they share without being
//! told, and on a real network file system, of which each machine is a client with caches of its own.

use cutline_tests::*;
use std::fs;
use std::path::Path;
use std::process::Command;

const MACHINES: usize = 4;

fn habit(name: &str) -> Workload {
    Workload::new(4, program(&format!("files/{name}"))).arg("100")
}

fn copy_into(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

/// Each time after a commit, and after steps that the restore will have to undo.
fn lose_both_working_machines(cluster: &mut Cluster) {
    for rank in [0, 2] {
        cluster.etcd_members(3);
        cluster.fresh_commit();
        let lines = |cluster: &Cluster| cluster.sandbox.read("stdout").lines().count();
        let before = lines(cluster);
        cluster.wait_until("two more steps", |cluster| lines(cluster) >= before + 2);
        let machine = cluster.machine_of(rank);
        cluster.kill(machine);
        cluster.is_restored();
    }
}

/// Finishes, and compares what the surviving machines see between them with a plain run's files.
fn ends_as_a_plain_run(mut cluster: Cluster, views: &Path) {
    let survivors = cluster.machines();
    cluster.hurry();
    cluster.all_exit_with(0);
    for machine in survivors {
        copy_into(&views.join(machine.to_string()), &cluster.sandbox.path("work"));
    }
    cluster.ends_as_a_plain_run();
}

#[test]
fn machines_that_share_a_disk_find_that_out() {
    let mut cluster = Cluster::new(&habit("append"), 2, 2).running();
    let first_host = cluster.machine_of(0);
    lose_both_working_machines(&mut cluster);

    // It comes back, and must not take the results for its own stale copies.
    cluster.start(first_host);
    cluster.wait_until("it to join", |cluster| cluster.all("node_up").len() > MACHINES);
    cluster.ends_as_a_plain_run();
}

#[test]
fn files_on_a_machines_own_disk_follow_their_rank() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, views) = Cluster::new(&habit("units").input("input", "17\n"), 2, 2).on_own_disks();
    let first_host = cluster.machine_of(0);
    lose_both_working_machines(&mut cluster);

    // It comes back with stale copies, which must not be found among the results.
    cluster.start(first_host);
    cluster.wait_until("it to join", |cluster| cluster.all("node_up").len() > MACHINES);
    ends_as_a_plain_run(cluster, &views);
}

#[test]
fn restart_files_and_links_follow_their_rank() {
    if !in_namespaces() {
        return;
    }
    for name in ["restarts", "links"] {
        let (mut cluster, views) = Cluster::new(&habit(name), 2, 2).on_own_disks();
        lose_both_working_machines(&mut cluster);
        ends_as_a_plain_run(cluster, &views);
    }
}

#[test]
fn the_time_of_a_symbolic_link_follows_its_rank() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, views) = Cluster::new(&habit("dates"), 2, 2).on_own_disks();
    lose_both_working_machines(&mut cluster);
    ends_as_a_plain_run(cluster, &views);
}

#[test]
fn a_write_protected_folder_follows_its_rank() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, views) = Cluster::new(&habit("protected"), 2, 2).on_own_disks();
    lose_both_working_machines(&mut cluster);
    ends_as_a_plain_run(cluster, &views);
}

#[test]
fn a_machine_that_falls_silent_with_finished_results_on_its_disk_does_not_take_them_with_it() {
    if !in_namespaces() {
        return;
    }
    let workload = Workload::new(6, program("finale")).comparing(grouped_by_rank);
    let (mut cluster, views) = Cluster::new(&workload, 3, 1).on_own_disks();
    cluster.etcd_members(3);
    cluster.sandbox.write("cues/finalize", "");
    cluster.wait_until("five ranks to exit", |it| it.sandbox.read("stdout").matches("exiting").count() == 5);
    cluster.fresh_commit();
    let rank = [2, 4].into_iter().find(|rank| cluster.machine_of(*rank) != cluster.coordinator()).unwrap();
    let machine = cluster.machine_of(rank);
    cluster.freeze(machine);
    cluster.hurry();
    cluster.next("node_lost");
    cluster.kill(machine);
    cluster.is_restored();

    let notice =
        format!("ranks {rank}-{} have moved to {}", rank + 1, cluster.name_of(cluster.machine_of(rank)));
    assert!(cluster.next("warning").text("message").contains(&notice));
    ends_as_a_plain_run(cluster, &views);
}

#[test]
fn a_half_read_listing_goes_on_where_it_was_on_a_disk_that_orders_names_differently() {
    if !in_namespaces() {
        return;
    }
    let cluster = Cluster::new(&habit("listing").input("disk/keep", ""), 2, 2);
    // In memory, a listing's order is that in which the names were made.
    let views = cluster.sandbox.make_folder("views");
    rustix::mount::mount("tmpfs", &views, "tmpfs", rustix::mount::MountFlags::empty(), None).unwrap();
    let (mut cluster, views) = cluster.on_own_disks();
    lose_both_working_machines(&mut cluster);
    cluster.hurry();
    cluster.all_exit_with(0);
    rustix::mount::unmount(&views, rustix::mount::UnmountFlags::DETACH).unwrap();
}

/// Three machines with two ranks each, of which one is lost.
fn packing(workload: Workload) -> Cluster {
    Cluster::new(&workload, 3, 0).options("--pack")
}

fn lose_one(cluster: &mut Cluster) {
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.kill(cluster.worker());
}

#[test]
fn blocks_whose_own_files_have_one_name_stop_rather_than_share_a_machine() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, _) = packing(Workload::new(6, program("files/slabs")).arg("100")).on_own_disks();
    lose_one(&mut cluster);
    cluster.hurry();
    cluster.all_exit_with(65);
    assert!(
        (0..3).any(|machine| cluster.stderr(machine).contains("of their own, and are now on one machine"))
    );
}

fn notice_board(path: &str) -> Workload {
    Workload::new(6, program("files/notice_board")).arg("100").env("NOTICES", path).input("run/keep", "")
}

fn lose_the_writer(cluster: &mut Cluster) {
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.kill(cluster.machine_of(0));
}

#[test]
fn a_packed_block_stops_rather_than_see_what_its_neighbour_keeps_on_its_own_disk() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, _) = packing(notice_board("inside")).after_shell("cd run").on_own_disks();
    lose_the_writer(&mut cluster);
    cluster.all_exit_with(65);
    assert!((0..3).any(|machine| cluster.stderr(machine).contains("a block from another machine")));
}

#[test]
fn a_write_to_the_machines_disk_outside_the_working_directory_is_refused() {
    let mut cluster = Cluster::new(&notice_board("../beside"), 2, 0).after_shell("cd run");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(2);
    let said = cluster.stderr(0) + &cluster.stderr(1);
    assert!(["work/beside", "--local", "--exclude"].iter().all(|words| said.contains(words)), "{said}");
    assert!(!cluster.sandbox.path("work/beside").exists());
}

#[test]
fn temporary_files_follow_their_rank_to_a_machine_with_another_tmpdir_and_are_removed_at_the_end() {
    let workload = habit("temporary").env("ELSEWHERE", "/var/tmp");
    let mut cluster = Cluster::new(&workload, 2, 2).after_shell("export TMPDIR=$(mktemp -d)").running();
    let job = fs::read_dir(cluster.sandbox.path("work")).unwrap().next().unwrap().unwrap().file_name();
    let prefix = job.to_str().unwrap().trim_start_matches('.').to_owned();
    let ours = |directory: &Path| {
        let names = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.file_name());
        names.filter(|name| name.to_string_lossy().starts_with(&prefix)).count()
    };
    assert_eq!(ours(Path::new("/tmp")), 2);
    lose_both_working_machines(&mut cluster);
    cluster.hurry();
    cluster.all_exit_with(0);
    let machines = fs::read_dir(cluster.sandbox.path("tmp")).unwrap().flatten();
    let left: usize = machines.map(|entry| ours(&entry.path())).sum();
    assert_eq!((ours(Path::new("/tmp")), left), (0, 2), "only the two dead machines keep theirs");
    cluster.ends_as_a_plain_run();
}

/// The first machine is lost and comes back, after `meanwhile` has been done to its working directory. Then the
/// second is lost, whose ranks need an input as it was before the job.
fn first_machine_returns(meanwhile: fn(&Path)) -> (Cluster, usize) {
    let (mut cluster, views) = Cluster::new(&habit("own_inputs").input("input", "17\n"), 2, 1).on_own_disks();
    let first = cluster.machine_of(0);
    lose_the_writer(&mut cluster);
    cluster.is_restored();
    meanwhile(&views.join(first.to_string()));
    cluster.wipe(first);
    cluster.start(first);
    cluster.next("node_up");
    cluster.etcd_members(3);
    cluster.fresh_commit();
    cluster.kill(cluster.machine_of(2));
    (cluster, first)
}

#[test]
fn a_machine_that_comes_back_is_cleaned_for_the_next_block() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, first) = first_machine_returns(|_| ());
    cluster.is_restored();
    assert_eq!(cluster.machine_of(2), first);
    cluster.hurry();
    cluster.all_exit_with(0);
}

#[test]
fn a_machine_that_comes_back_with_old_files_and_no_journal_is_left_out() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, first) = first_machine_returns(|directory| {
        let entries = fs::read_dir(directory).unwrap().flatten().map(|entry| entry.path());
        entries.filter(|path| path.is_dir()).for_each(|journal| fs::remove_dir_all(journal).unwrap());
    });
    let notice = format!("{} is left out", cluster.name_of(first));
    cluster.wait_until(&notice, |it| it.all("warning").iter().any(|it| it.text("message").contains(&notice)));
    let second = (0..3).find(|machine| !cluster.machines().contains(machine)).unwrap();
    cluster.start(second);
    cluster.is_restored();
    assert_eq!(cluster.machine_of(2), second);
    cluster.hurry();
    cluster.all_exit_with(0);
}

#[test]
fn packed_blocks_whose_files_have_different_names_go_on() {
    if !in_namespaces() {
        return;
    }
    let (mut cluster, views) = packing(Workload::new(6, program("files/restarts")).arg("100")).on_own_disks();
    lose_the_writer(&mut cluster);
    cluster.is_restored();
    cluster.fresh_commit();
    ends_as_a_plain_run(cluster, &views);
}

#[test]
fn packed_blocks_go_on_sharing_another_disk_that_they_always_shared() {
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(&disk, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    let notices = disk.path().join("notices");
    let local = format!("--local {}", disk.path().display());
    let mut cluster = packing(notice_board(notices.to_str().unwrap())).options(&local).running();
    lose_the_writer(&mut cluster);
    cluster.is_restored();
    cluster.fresh_commit();
    cluster.hurry();
    cluster.all_exit_with(0);
    fs::remove_file(notices).unwrap();
    cluster.ends_as_a_plain_run();
}

#[test]
fn blocks_that_have_always_shared_their_files_may_be_packed() {
    let mut cluster = packing(Workload::new(6, program("files/slabs")).arg("100")).running();
    lose_one(&mut cluster);
    cluster.is_restored();
    cluster.fresh_commit();
    cluster.ends_as_a_plain_run();
}

fn survives_on_a_network_file_system(workload: &Workload) {
    if !(as_root() && Lan::can_fail() && mounts::go_private()) {
        return;
    }
    let cluster = Cluster::new(workload, 2, 2).options("--shared .");
    let moose = MooseFs::start(&cluster, MACHINES);
    copy_into(&cluster.sandbox.path("work"), &moose.views.join("0"));
    let mut cluster = cluster.with_views(moose.views.clone()).running();
    lose_both_working_machines(&mut cluster);
    ends_as_a_plain_run(cluster, &moose.views);
}

/// B3201 to B3203, and B3196.
#[test]
fn a_rank_comes_back_in_the_directories_that_another_machine_has_renamed() {
    if !(as_root() && Lan::can_fail() && mounts::go_private()) {
        return;
    }
    let workload = Workload::new(2, program("files/rotations")).arg("4");
    let cluster = Cluster::new(&workload, 2, 0).options("--shared . --interval off");
    let mut moose = MooseFs::start(&cluster, 2);
    (0..2).for_each(|machine| moose.mount_with_lasting_directories(&cluster, machine));
    let mut cluster = cluster.with_views(moose.views.clone());
    (0..2).for_each(|machine| cluster.start(machine));
    for step in 0..3 {
        cluster.sandbox.write(format!("cues/step.{step}"), "");
        cluster.wait_until("the step", |it| it.sandbox.read("stdout").contains(&format!("step {step} ")));
        (step < 2).then(|| cluster.cutline(cluster.coordinator(), "snapshot").exits_with(0));
    }
    assert_eq!(cluster.all("snapshot_aborted"), []);
    cluster.skip_to_now();
    let rank = cluster.processes(cluster.machine_of(1), "rotations")[0];
    rustix::process::kill_process(rank, Signal::KILL).unwrap();
    cluster.next("restore_finished");
    // A new client shows what the server has.
    cluster.hurry();
    cluster.all_exit_with(0);
    moose.mount_with_lasting_directories(&cluster, 0);
    copy_into(&moose.views.join("0"), &cluster.sandbox.path("work"));
    cluster.ends_as_a_plain_run();
}

#[test]
fn confirm_does_not_take_lost_work_from_its_machines_cache() {
    if !(as_root() && Lan::can_fail() && mounts::go_private()) {
        return;
    }
    let model = "import os, time\n\
                 while not os.path.exists('../cues/hurry'):\n  \
                   if os.path.exists('../cues/mark') and not os.path.exists('done'): open('done', 'w').close()\n  \
                   time.sleep(0.02)";
    let workload = Workload::new(1, "/usr/bin/python3").arg("-c").arg(model);
    let cluster = Cluster::new(&workload, 1, 2).options("--shared . --interval off");
    let mut moose = MooseFs::start(&cluster, 3);
    let mut cluster = cluster.with_views(moose.views.clone());
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.wait_until("all to run", |it| it.all("node_up").len() == 3 && it.all("rank_started").len() == 1);
    let host = cluster.machine_of(0);
    let watcher = cluster.others(host)[0];
    cluster.cutline(host, "snapshot").exits_with(0);
    moose.mount_with_lasting_caches(&cluster, watcher);
    let marker = moose.views.join(format!("{watcher}/done"));
    cluster.sandbox.write("cues/mark", "");
    cluster.wait_until("the marker", |_| marker.exists());
    fs::remove_file(cluster.sandbox.path("cues/mark")).unwrap();
    cluster.skip_to_now();
    let rank = cluster.processes(host, "python3")[0];
    rustix::process::kill_process(rank, Signal::KILL).unwrap();
    cluster.next("restore_finished");
    assert!(marker.exists() && !moose.views.join(format!("{host}/done")).exists());

    cluster.sandbox.write("look.sh", "test -e done || exit 7");
    let confirm = format!("confirm --now --dir {} -- sh ../look.sh", cluster.disk(watcher).display());
    cluster.cutline(watcher, &confirm).exits_with(7);
}

#[test]
fn fortran_units_come_back_on_a_network_file_system() {
    survives_on_a_network_file_system(&habit("units").input("input", "17\n"));
}

#[test]
fn a_file_may_be_renamed_by_one_client_of_a_network_file_system_while_another_has_it_open() {
    survives_on_a_network_file_system(&habit("rename"));
}

#[test]
fn an_open_file_that_has_lost_one_name_on_a_network_file_system_keeps_its_other() {
    survives_on_a_network_file_system(&habit("bereft"));
}

#[test]
fn all_clients_of_a_network_file_system_may_overwrite_one_file() {
    survives_on_a_network_file_system(&Workload::new(4, program("files/stripes")).arg("40"));
}

#[test]
fn pnetcdf_comes_out_the_same_on_a_network_file_system() {
    survives_on_a_network_file_system(&habit("pnetcdf"));
}
