//! Resuming in a later allocation, and going back to an older commit when the user asks: P4 and P18.

use cutline_protocol::{Block, Ending, Epoch, Then};
use cutline_sim::{Group, Machine, Setup, secs};

fn archived_job() -> Group {
    Setup { has_archive: true, ..Setup::of(3, 1) }.running()
}

#[test]
fn a_suspended_job_moves_from_allocation_to_allocation_and_loses_no_commit() {
    let mut group = archived_job();
    for _ in 0..3 {
        group.user_request(Machine(0), Then::Suspend);
        assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
        let saved = group.committed();
        group.move_to_new_allocation();
        assert_eq!(group.next_restore(), Some(saved));
        group.next_commit();
    }
    group.finish();
}

#[test]
fn pieces_that_have_lost_every_copy_come_back_from_the_archive() {
    let mut group = archived_job();
    group.until(|group| group.archived() == group.committed());
    let saved = group.committed();
    group.destroy_all_copies(Block(1));
    group.start_all();
    assert_eq!(group.next_restore(), Some(saved));
    group.finish();
}

#[test]
fn the_job_goes_back_to_a_kept_commit_when_asked_and_only_once() {
    let mut group = Setup { keep: 3, ..Setup::of(3, 1) }.running();
    let older = Epoch(group.next_commit().0 - 2);
    group.pass(secs(1));
    group.cut_all_power();
    group.ask_to_go_back(older);
    group.start_all();
    assert_eq!(group.next_restore(), Some(older));
    let newer = group.next_commit();
    group.cut_all_power();
    group.start_all();
    assert_eq!(group.next_restore(), Some(newer));
    group.finish();
}
