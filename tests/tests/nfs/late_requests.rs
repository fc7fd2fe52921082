//! What an NFS client sends when it returns after it has been given up.

use cutline_tests::NfsVersion::{V3, V4_2};
use cutline_tests::*;

const CHANGES: &str = "unlinkat,renameat,renameat2";

/// Also returns a rank on a client that is not the coordinator.
fn after_a_commit_and_more_steps(version: NfsVersion) -> (NfsCluster, usize) {
    likewise_with_if_taken("stop", version)
}

fn likewise_with_if_taken(choice: &str, version: NfsVersion) -> (NfsCluster, usize) {
    let workload = Workload::new(4, program("files/late_requests")).arg("12").env("CUTLINE_IF_TAKEN", choice);
    let mut cluster = NfsCluster::running(&workload, version);
    cluster.snapshot();
    cluster.steps(3);
    let rank = cluster.workers_rank();
    (cluster, rank)
}

/// The other ranks finish their step first, so that this call is the only one under way. Returns the machine.
fn unplug_in_call(cluster: &mut NfsCluster, rank: usize, calls: &str, path: &str) -> usize {
    let victim = cluster.hold_in_call(rank, calls, path);
    for other in (0..4).filter(|it| *it != rank) {
        cluster.on_server(&format!("until grep -qs 'step 4' restart.{other}/new; do sleep 0.2; done"));
    }
    cluster.unplug_in_call(victim);
    victim
}

fn ends_and_the_return_changes_nothing(cluster: &mut NfsCluster, victim: usize) {
    // It removes the names under which it has kept deleted files open.
    const SUMS: &str = "find . -type f ! -name '.nfs*' | sort | xargs md5sum";
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    let before = cluster.on_server(SUMS);
    cluster.reconnect(victim);
    let after = cluster.on_server(SUMS);
    let changed = Vec::from_iter(before.lines().filter(|line| !after.contains(line)));
    assert!(before == after, "the client that has returned has changed {changed:?}");
}

/// The client also has writes in its cache to a file with two names.
fn the_restore_waits_for_the_call(version: NfsVersion, directory: &str) -> (NfsCluster, usize) {
    let (mut cluster, rank) = after_a_commit_and_more_steps(version);
    let victim = unplug_in_call(&mut cluster, rank, CHANGES, &format!("{directory}.{rank}"));
    cluster.restore_waits_for(victim);
    (cluster, victim)
}

fn ends_as_a_plain_run(mut cluster: NfsCluster, away: &[usize]) {
    cluster.is_restored();
    cluster.finish_without(away);
    // A client that loses its power leaves the names under which it has kept deleted files open.
    cluster.on_server("rm -f .nfs*");
    cluster.assert_as_plain();
}

fn a_delete_is_under_way(version: NfsVersion) {
    let (mut cluster, victim) = the_restore_waits_for_the_call(version, "out");
    cluster.plug_in(victim);
    ends_as_a_plain_run(cluster, &[]);
}

fn a_rename_is_under_way(version: NfsVersion) {
    let (mut cluster, victim) = the_restore_waits_for_the_call(version, "restart");
    cluster.plug_in(victim);
    ends_as_a_plain_run(cluster, &[]);
}

fn a_client_reboots_in_a_rename(version: NfsVersion) {
    let (mut cluster, victim) = the_restore_waits_for_the_call(version, "restart");
    cluster.kill(victim);
    cluster.plug_in(victim);
    cluster.reboot(victim);
    ends_as_a_plain_run(cluster, &[]);
}

fn a_client_dies_in_a_rename_and_is_said_to_be_off(version: NfsVersion) {
    let (mut cluster, rank) = after_a_commit_and_more_steps(version);
    let victim = unplug_in_call(&mut cluster, rank, CHANGES, &format!("restart.{rank}"));
    cluster.kill(victim);
    cluster.restore_waits_for(victim);
    ends_as_a_plain_run(cluster, &[victim]);
}

/// The machine still has its lease then, and all that it needs for the rename in its cache.
fn a_rename_begins_after_the_cut(version: NfsVersion) {
    let (mut cluster, rank) = after_a_commit_and_more_steps(version);
    let victim = unplug_in_call(&mut cluster, rank, "faccessat,faccessat2", &format!("restart.{rank}"));
    ends_and_the_return_changes_nothing(&mut cluster, victim);
    cluster.assert_as_plain();
}

/// The colleague's second line lies where the client's cached lines belong. By default the restore stops at that line, since
/// it cannot tell whose it is, and advises `--if-taken redo`. This does not hold yet for the log that is set aside (B2810).
fn appends_to_a_shared_log_are_cached(version: NfsVersion) {
    let (mut cluster, rank) = likewise_with_if_taken("redo", version);
    let (victim, spare) = (cluster.client_of(rank), cluster.spare());
    let append = format!("echo a line from a colleague >>log.{rank}");
    cluster.shell(victim, &append);
    cluster.steps(1);
    cluster.flush(victim);
    cluster.steps(2);
    cluster.unplug(victim);
    cluster.shell(spare, &append);
    ends_and_the_return_changes_nothing(&mut cluster, victim);
}

/// Makes two tests of each function, one for each version.
macro_rules! on_both_versions {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            #[ignore = "it boots four machines"]
            fn version_3() {
                $crate::late_requests::$test($crate::late_requests::V3);
            }

            #[test]
            #[ignore = "it boots four machines"]
            fn version_4_2() {
                $crate::late_requests::$test($crate::late_requests::V4_2);
            }
        }
    )*};
}

on_both_versions!(
    a_delete_is_under_way,
    a_rename_is_under_way,
    a_client_reboots_in_a_rename,
    a_client_dies_in_a_rename_and_is_said_to_be_off,
    a_rename_begins_after_the_cut,
    appends_to_a_shared_log_are_cached,
);
