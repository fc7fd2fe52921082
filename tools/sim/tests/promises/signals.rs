//! No restore or resume undoes a signal unless the user has been told.

use cutline_protocol::signals::{Recipients, Signal, receipt_for};
use cutline_protocol::{Ending, Epoch, Interval, Step, Then};
use cutline_sim::{Group, Mood, Setup, secs};

fn signal(group: &Group, id: u64) -> Signal {
    Signal { id, number: 12, to: Recipients::All, incarnation: group.record().map(|it| it.incarnation) }
}

/// Returns as soon as the first ranks have had it.
fn send(group: &mut Group, id: u64) {
    let before = group.signalled_blocks;
    group.user_request(group.worker(), Then::Signal(signal(group, id)));
    group.until(|group| group.signalled_blocks > before);
}

fn stops(group: &mut Group) -> u64 {
    match &group.endings()[0] {
        Ending::InDoubt(reason) => receipt_for(reason).expect(reason),
        other => panic!("{other}"),
    }
}

#[test]
fn whatever_strikes_as_the_first_rank_gets_a_signal_stops_the_run_until_the_user_has_been_told() {
    let faults: [fn(&mut Group); 4] = [
        |group| group.destroy(group.worker()),
        |group| [group.coordinator(), group.worker()].into_iter().for_each(|it| group.kill(it)),
        Group::cut_all_power,
        Group::move_to_new_allocation,
    ];
    for fault in faults {
        let mut group = Setup { has_archive: true, ..Setup::of(3, 2) }.running();
        send(&mut group, 1);
        fault(&mut group);
        group.start_all();
        let receipt = stops(&mut group);
        // That command was killed before it could say so.
        group.start_all();
        assert_eq!(stops(&mut group), receipt);
        let had = group.signalled_blocks;
        group.setup.told.push(receipt);
        group.start_all();
        group.finish();
        assert_eq!(group.signalled_blocks, had);
    }
}

#[test]
fn each_signal_reaches_each_block_once_and_only_going_back_before_its_commit_stops_the_run() {
    let mut group = Setup { keep: 200, ..Setup::of(3, 1) }.running();
    let first = group.committed();
    for id in 0..70 {
        send(&mut group, id);
        group.user_request(group.spare(), Then::Signal(signal(&group, id)));
        let last = group.record().unwrap().last_snapshot;
        group.until(|group| group.committed() > last);
    }
    assert_eq!(group.record().unwrap().signals.0.len(), 64);
    group.cut_all_power();
    group.start_all();
    group.next_restore();
    assert_eq!(group.signalled_blocks, 70 * 3);
    group.cut_all_power();
    group.ask_to_go_back(first);
    group.start_all();
    stops(&mut group);
}

#[test]
fn a_signal_waits_for_the_ledger() {
    let mut group = Setup::of(3, 1).running();
    group.set_ledger(Mood::Down);
    group.user_request(group.worker(), Then::Signal(signal(&group, 1)));
    group.pass(secs(2));
    assert_eq!(group.signalled_blocks, 0);
    group.set_ledger(Mood::default());
    group.until(|group| group.signalled_blocks == 3);
    group.finish();
}

#[test]
fn a_signal_for_ranks_that_have_been_restored_since_stops_the_run() {
    let mut group = Setup::of(3, 1).running();
    let late = signal(&group, 1);
    group.destroy(group.worker());
    group.next_restore();
    group.user_request(group.worker(), Then::Signal(late));
    stops(&mut group);
    assert_eq!(group.signalled_blocks, 0);
}

#[test]
fn a_suspension_that_follows_a_signal_saves_it() {
    let mut group = Setup { has_archive: true, ..Setup::of(3, 1) }.running();
    group.user_request(group.worker(), Then::Signal(signal(&group, 1)));
    group.user_request(group.coordinator(), Then::Suspend);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    group.move_to_new_allocation();
    group.finish();
    assert_eq!(group.signalled_blocks, 3);
}

#[test]
fn a_snapshot_follows_a_signal_at_once_so_that_a_later_loss_stops_nothing() {
    let mut group = Setup { interval: Interval::Off, ..Setup::of(3, 1) }.start();
    group.until(|group| group.record().is_some_and(|it| !it.halted));
    group.pass(secs(5));
    send(&mut group, 1);
    group.until(|group| group.committed() > Epoch(0));
    group.destroy(group.worker());
    group.finish();
    assert_eq!(group.signalled_blocks, 3);
}

#[test]
fn a_suspension_takes_another_snapshot_for_a_signal_that_comes_after_its_cut() {
    let mut group = Setup { has_archive: true, ..Setup::of(3, 1) }.running();
    group.user_request(group.coordinator(), Then::Suspend);
    group.until_step(Step::Seal);
    send(&mut group, 1);
    assert_eq!(group.endings(), vec![Ending::Suspended; 4]);
    group.move_to_new_allocation();
    group.finish();
}
