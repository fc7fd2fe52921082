//! The moments at which etcd would take a write that the loss of one disk undoes: the etcd supervisors' news lags behind it.

use crate::group::{Group, entry};
use cutline_ledger::Swap;
use cutline_protocol::envelope::Format;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A swap that is not refused takes milliseconds.
const A_WHILE: Duration = Duration::from_secs(3);

/// Node 0 has carried on alone, and node 1 cannot become its partner.
async fn leave_one_voter(group: &mut Group) {
    group.destroy(1).await;
    group.start_as_witness(1);
    let is_alone = |group: &Group| group.etcd_supervisor(0).voters() == ["0"];
    group
        .until("it serves alone", |it| is_alone(it) && it.etcd_supervisor(0).state().contains("runs on 0"))
        .await;
}

#[tokio::test]
async fn a_lone_voter_acknowledges_nothing_to_a_client_that_takes_it_for_one_of_two() {
    let mut group = Group::founded(2, 0).await;
    // Its etcd supervisor is about to stop, and so never hears of the change.
    let behind = group.etcd_supervisor(1).ledger();
    let next = entry(group.acknowledged + 1);
    leave_one_voter(&mut group).await;
    assert_ne!(timeout(A_WHILE, behind.swap(next.clone())).await, Ok(Swap::Applied));
    assert_ne!(behind.read().await, Ok(Some(next)));
}

/// The power fails, and takes `wiped`'s disk, before the other's etcd supervisor has written down that the learner has its vote.
async fn lose_a_disk_after_a_promotion(wiped: usize) {
    let mut group = Group::founded(2, 0).await;
    group.cut_power(1).await;
    group.advance().await;
    for node in 0..2 {
        group.kill(node).await;
    }
    group.wipe(wiped);
    forget_promotion(&group.folder(1 - wiped).join("tender"));
    (0..2).for_each(|node| group.start(node));
    group.advance().await;
}

fn forget_promotion(memory: &std::path::Path) {
    type Seat = (u64, String, String, String, u16, u16);
    type Membership = (u64, (u64, u64), Vec<Seat>, Option<Seat>);
    let format = Format { magic: *b"cutltend", version: 1 };
    let sealed = std::fs::read(memory).unwrap();
    let (seat, mut membership, progress, addresses): (Option<Seat>, Option<Membership>, u64, Vec<String>) =
        postcard::from_bytes(format.open(&sealed).unwrap().0).unwrap();
    let (_, (_, revision), voters, learner) = membership.as_mut().unwrap();
    if learner.is_none() {
        // The two founders were added by the first two entries of the log.
        (*revision, *learner) = (2, voters.pop());
    }
    let body = postcard::to_stdvec(&(seat, membership, progress, addresses)).unwrap();
    std::fs::write(memory, format.seal(&body)).unwrap();
}

#[tokio::test]
async fn a_learner_whose_etcd_supervisor_missed_its_promotion_outlives_its_partner() {
    lose_a_disk_after_a_promotion(0).await;
}

#[tokio::test]
async fn and_so_does_the_voter_whose_etcd_supervisor_missed_it() {
    lose_a_disk_after_a_promotion(1).await;
}

/// The voter could do without such a learner, so both might go on.
#[tokio::test]
async fn a_learner_that_has_no_vote_never_carries_on_alone() {
    let mut group = Group::founded(2, 0).await;
    leave_one_voter(&mut group).await;
    // Nobody gets a vote before every member's disk knows of it.
    group.block_memory(0).await;
    group.kill(1).await;
    group.start(1);
    // etcd says this when it has applied its own admission.
    let log = group.folder(1).join("etcd.log");
    let has_caught_up = || std::fs::read_to_string(&log).is_ok_and(|it| it.contains("learners=("));
    group.until("the learner has caught up", |_| has_caught_up()).await;
    group.cut_power(0).await;
    group.until("it says so", |group| group.etcd_supervisor(1).state().contains("lost the disks of 0")).await;
    sleep(Duration::from_secs(6)).await;
    assert_eq!(group.etcd_supervisor(1).voters(), ["0"]);
}

/// If the founder's disk were lost then, the blank machines would found an empty ledger.
#[tokio::test]
async fn a_new_ledger_acknowledges_nothing_while_only_its_founder_has_written_it_down() {
    let mut group = Group::new(2, 0);
    group.start(1);
    group.until("it has a seat", |group| group.folder(1).join("tender").exists()).await;
    let obstacle = group.block_memory(1).await;
    group.start(0);
    group.until("the ledger is open", |group| !group.etcd_supervisor(0).voters().is_empty()).await;
    assert_ne!(timeout(A_WHILE, group.etcd_supervisor(0).ledger().swap(entry(1))).await, Ok(Swap::Applied));
    std::fs::remove_dir(obstacle).unwrap();
    group.advance().await;
}
