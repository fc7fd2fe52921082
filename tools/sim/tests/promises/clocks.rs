//! A machine's time of day does not matter, however wrong it is.

use cutline_protocol::Interval;
use cutline_sim::{Group, Machine, Setup, secs};

const TWO_HOURS: std::time::Duration = secs(7200);

fn work_ms(group: &Group) -> u64 {
    group.record().unwrap().commit.as_ref().unwrap().work_ms
}

#[test]
fn a_new_coordinator_goes_on_with_the_clock_of_the_last() {
    let mut group = Setup { interval: Interval::Every(secs(20)), ..Setup::of(3, 1) }.start();
    group.cut_all_power();
    (0..3).for_each(|host| group.set_time_of_day_ahead(Machine(host), TWO_HOURS));
    group.start(Machine(3));
    group.pass(secs(1));
    group.start_all();
    group.next_commit();
    group.destroy(group.coordinator());
    group.next_commit();
    let (history, age_ms) = (&group.record().unwrap().history, group.now().as_millis() as u64);
    assert!(group.rollbacks() == 0 && work_ms(&group) <= age_ms);
    assert!((history.seen_unix_ms - history.founded_unix_ms).abs_diff(age_ms) < 1000);
}

#[test]
fn a_coordinator_that_comes_back_with_another_time_of_day_counts_no_work_for_that() {
    let mut group = Setup::of(3, 1).running_under_a_spare();
    let coordinator = group.coordinator();
    group.kill(coordinator);
    group.set_time_of_day_ahead(coordinator, TWO_HOURS);
    group.start(coordinator);
    group.pass(secs(30));
    group.next_commit();
    assert_eq!((group.coordinator(), group.rollbacks()), (coordinator, 0));
    assert!(work_ms(&group) <= group.now().as_millis() as u64);
}
