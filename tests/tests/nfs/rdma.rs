//! Messages over libfabric's verbs provider, on the kernel's soft-RoCE. Each test boots four emulated machines and takes
//! minutes, so `make test` leaves them out and `make test-rdma` runs them. They say nothing about speed.

use cutline_tests::*;

const ADD_DEVICE: &str = "rdma link add rxe0 type rxe netdev eth0 && chmod a+rw /dev/infiniband/*";
const PACKETS_SENT: &str = "cat /sys/class/infiniband/rxe0/ports/1/hw_counters/sent_pkts";

fn after_a_commit_and_more_steps() -> NfsCluster {
    let workload =
        Workload::new(4, program("files/model_output")).arg("36").env("CUTLINE_FABRIC", "ofi:verbs");
    // Soft-RoCE cannot make a completion queue of the default size.
    let mut cluster =
        NfsCluster::running_after(ADD_DEVICE, &workload.env("FI_UNIVERSE_SIZE", "8"), NfsVersion::V3);
    cluster.allow_steps(4);
    cluster.snapshot();
    cluster.steps(5);
    assert_ne!(cluster.shell(cluster.worker(), PACKETS_SENT).stdout, "0\n");
    cluster
}

#[test]
#[ignore = "make test-rdma runs it"]
fn a_proxy_is_killed_and_then_a_machine() {
    let mut cluster = after_a_commit_and_more_steps();
    cluster.shell(cluster.worker(), "kill -KILL $(pgrep -x cutline-proxy)");
    cluster.is_restored();
    cluster.steps(2);
    let victim = cluster.worker();
    cluster.allow_steps(4);
    cluster.kill(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.assert_as_plain();
}

#[test]
#[ignore = "make test-rdma runs it"]
fn a_link_is_cut_and_a_low_limit_on_locked_memory_is_named() {
    let mut cluster = after_a_commit_and_more_steps();
    let victim = cluster.worker();
    cluster.unplug(victim);
    cluster.is_restored();
    cluster.finish_without(&[victim]);
    cluster.assert_as_plain();
    let run =
        "ulimit -l 64; ../bin/cutline run --fabric ofi:verbs --dir /disk/job/other -n 2 ../bin/model_output";
    let refused = cluster.shell(cluster.coordinator(), &format!("{run} || [ $? = 2 ]"));
    refused.says("ulimit -l allows only 64 KiB");
}
