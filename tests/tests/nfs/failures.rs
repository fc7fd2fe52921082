//! Files on Linux's own NFS, whose clients and server fail. Each test boots four emulated machines and takes
//! minutes, so `make test` leaves them out and `make test-nfs` runs them.

use cutline_tests::NfsVersion::{V3, V4_2};
use cutline_tests::*;

/// Makes two tests of a function, one for each version.
macro_rules! on_both_versions {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            #[ignore = "make test-nfs runs it"]
            fn version_3() {
                super::$test(super::V3);
            }

            #[test]
            #[ignore = "make test-nfs runs it"]
            fn version_4_2() {
                super::$test(super::V4_2);
            }
        }
    )*};
}

on_both_versions!(
    a_client_is_killed,
    a_run_is_renamed_and_copied_behind_the_clients_caches,
    a_frozen_client_wakes_while_the_job_goes_on_without_it,
    a_client_that_was_cut_off_returns_after_the_end,
    the_server_restarts_and_then_a_client_is_lost,
    finished_files_are_archived_from_another_client_before_a_loss,
    a_client_reboots_and_takes_over_from_the_next_that_is_lost,
    two_clients_write_their_rows_of_one_netcdf_4_file,
    ranks_replace_and_remove_what_the_other_uses_and_holds,
    a_program_does_not_load_a_library_that_another_client_has_removed,
    writes_that_a_full_server_refuses_late_are_made_again,
);

/// The snapshot is taken while the ranks write. The steps after it are what a rollback has to undo, and the
/// last of them are still only in the clients' caches.
fn after_a_commit_and_more_steps(version: NfsVersion) -> NfsCluster {
    likewise_with_if_taken("stop", version)
}

fn likewise_with_if_taken(choice: &str, version: NfsVersion) -> NfsCluster {
    let workload = Workload::new(4, program("files/model_output")).arg("36").env("CUTLINE_IF_TAKEN", choice);
    let mut cluster = NfsCluster::running(&workload, version);
    cluster.allow_steps(4);
    cluster.snapshot();
    cluster.steps(5);
    cluster
}

fn a_client_is_killed(version: NfsVersion) {
    let mut cluster = after_a_commit_and_more_steps(version);
    let victim = cluster.worker();
    cluster.allow_steps(4);
    cluster.kill(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.assert_as_plain();
    // B2782
    assert!(!cluster.stderr().contains("open or locked"));
}

fn a_run_is_renamed_and_copied_behind_the_clients_caches(version: NfsVersion) {
    let model = r#"top=$PWD; for n in $(seq 0 11); do until [ -e $TEST_CUES/step.$n ] || [ -e $TEST_CUES/hurry ]; do sleep .5; done
        echo $n >>$top/log.$PMI_RANK; echo "step $n "; done"#;
    let mut cluster =
        NfsCluster::running_in("first", &Workload::new(2, "bash").arg("-ec").arg(model), version);
    cluster.move_to("second", "mv first second");
    cluster.steps(2);
    cluster.move_to("member", "cp -a second member; mv second original; mkdir second.switch");
    let survey = "cd original; find . -type f -exec cksum {} + | sort";
    let (before, victim) = (cluster.on_server(survey), cluster.worker());
    cluster.snapshot();
    cluster.steps(2);
    cluster.kill(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.on_server("seq 0 11 | cmp member/log.0 && cmp member/log.0 member/log.1");
    assert_eq!(before, cluster.on_server(survey));
}

fn a_frozen_client_wakes_while_the_job_goes_on_without_it(version: NfsVersion) {
    let mut cluster = after_a_commit_and_more_steps(version);
    let victim = cluster.worker();
    cluster.freeze(victim);
    cluster.is_restored();
    cluster.steps(3);
    // Otherwise the right bytes would still be in a cache too, and might reach the server after the stale ones.
    cluster.snapshot();
    cluster.thaw(victim);
    cluster.flush(victim);
    cluster.next("node_up");
    cluster.finish_without(&[]);
    cluster.assert_as_plain();
}

/// Its kernel then sends the writes that it has cached all along, whatever has become of cutline.
fn a_client_that_was_cut_off_returns_after_the_end(version: NfsVersion) {
    let mut cluster = after_a_commit_and_more_steps(version);
    let victim = cluster.worker();
    cluster.unplug(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.assert_as_plain();
    cluster.plug_in(victim);
    cluster.flush(victim);
    cluster.assert_as_plain();
}

/// The rollback needs undo records from before the restart, and from after it.
fn the_server_restarts_and_then_a_client_is_lost(version: NfsVersion) {
    let mut cluster = after_a_commit_and_more_steps(version);
    cluster.allow_steps(4);
    cluster.restart_server();
    cluster.steps(2);
    let victim = cluster.worker();
    cluster.kill(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.assert_as_plain();
}

/// These files were open at the snapshot. The program must make them again, and the archived copies must stay.
fn finished_files_are_archived_from_another_client_before_a_loss(version: NfsVersion) {
    let mut cluster = likewise_with_if_taken("redo", version);
    let (spare, victim) = (cluster.spare(), cluster.worker());
    cluster.shell(spare, "mkdir old; gzip month0.0 month0.2; mv month0.1 month0.3 month0.*.gz old");
    cluster.kill(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.shell(
        spare,
        "mv old x; gunzip x/*.gz; for n in 0 1 2 3; do cmp x/month0.$n month0.$n; done; rm -r x",
    );
    cluster.assert_as_plain();
}

/// The second rollback meets what the first has left, on the server and in the clients' caches.
fn a_client_reboots_and_takes_over_from_the_next_that_is_lost(version: NfsVersion) {
    let mut cluster = after_a_commit_and_more_steps(version);
    let first = cluster.worker();
    cluster.kill(first);
    cluster.is_restored();
    cluster.reboot(first);
    cluster.snapshot();
    cluster.steps(7);
    let second = cluster.worker();
    cluster.kill(second);
    cluster.is_restored();
    cluster.finish_without(&[second]);
    cluster.assert_as_plain();
}

/// B2460. Nothing fails, and each snapshot is asked for as the ranks go on to write.
fn two_clients_write_their_rows_of_one_netcdf_4_file(version: NfsVersion) {
    let mut cluster = NfsCluster::running(&Workload::new(2, program("files/netcdf_rows")), version);
    assert_ne!(cluster.client_of(0), cluster.client_of(1));
    for _ in 0..3 {
        cluster.allow_steps(3);
        cluster.snapshot();
    }
    cluster.finish_without(&[]);
    cluster.assert_as_plain();
}

/// B3340 and B3346 need no failure. B1743 and B3342 show at the snapshots, and B3343 to B3345 after the loss.
fn ranks_replace_and_remove_what_the_other_uses_and_holds(version: NfsVersion) {
    let mut cluster = NfsCluster::running(&Workload::new(2, program("files/neighbours")).arg("5"), version);
    assert_ne!(cluster.client_of(0), cluster.client_of(1));
    cluster.snapshot();
    cluster.steps(2);
    // The first commit removes the pins that the renames have made.
    (0..3).for_each(|_| drop(cluster.snapshot()));
    assert_eq!(cluster.all("snapshot_aborted"), []);
    cluster.steps(1);
    let victim = cluster.worker();
    cluster.kill(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.assert_as_plain();
}

/// B3340.
fn a_program_does_not_load_a_library_that_another_client_has_removed(version: NfsVersion) {
    let workload = Workload::new(2, program("files/replaced_library")).arg("2");
    let mut cluster = NfsCluster::running(&workload.input("lib/libtinfo.so.6", "no library"), version);
    assert_ne!(cluster.client_of(0), cluster.client_of(1));
    cluster.finish_without(&[]);
    cluster.assert_as_plain();
}

/// B3347.
fn writes_that_a_full_server_refuses_late_are_made_again(version: NfsVersion) {
    let mut cluster = NfsCluster::running(&Workload::new(2, program("files/neighbours")).arg("7"), version);
    cluster.steps(4);
    cluster.snapshot();
    cluster.steps(1);
    // What is reserved for root keeps etcd going.
    cluster.on_server("fallocate -l $(($(stat -f -c '%a * %S' /disk) + 1000000)) /disk/filler");
    cluster.allow_steps(1);
    cluster.next("restore_started");
    cluster.on_server("rm /disk/filler");
    cluster.finish_without(&[]);
    cluster.assert_as_plain();
}

/// The victim has read a file that the rollback must rename, so the server has given it a delegation.
#[test]
#[ignore = "make test-nfs runs it"]
fn a_wait_for_the_lease_of_version_4_is_explained_by_the_restore_and_by_doctor() {
    let mut cluster = after_a_commit_and_more_steps(V4_2);
    let victim = cluster.worker();
    cluster.kill(victim);
    cluster.is_restored();
    let explanation = "wait until the server ends the lease of a lost machine, which lasts 30 s";
    assert!(cluster.stderr().contains(explanation));
    let doctor = cluster.cutline(cluster.coordinator(), "doctor");
    assert!(doctor.stdout.contains(explanation), "{doctor:#?}");
}

/// Of the test rig (B660). The switch takes one of the two ports that there are, so all guests get the other.
#[test]
#[ignore = "make test-nfs runs it"]
fn guests_that_are_given_one_port_reach_each_other() {
    if !in_namespaces() {
        return;
    }
    // SAFETY: what is unsafe to unshare is the table of descriptors, and this flag leaves it alone.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }.unwrap();
    let loopback = std::process::Command::new("/sbin/ip").args(["link", "set", "lo", "up"]).status();
    assert!(loopback.unwrap().success());
    std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", "40000 40001").unwrap();
    NfsCluster::running(&Workload::new(4, program("files/model_output")).arg("36"), V3);
}
