use super::*;

/// A rank on a clock of its own, in milliseconds. Its pause is read and kept as the checkpointer and the agent do that.
struct Rank {
    gaps: Gaps,
    now: Instant,
    reported: Duration,
    random: u64,
}

impl Rank {
    fn new(seed: u64) -> Self {
        let mut rank = Self { gaps: Gaps::NONE, now: Instant::now(), reported: Duration::ZERO, random: seed };
        rank.gaps.turn(rank.now, false);
        rank
    }

    fn between(&mut self, least: u64, most: u64) -> u64 {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        least + (self.random >> 33) % (most - least + 1)
    }

    fn work(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
        self.reported = self.reported.max(self.gaps.sum_at(self.now));
    }

    /// A long wait is noted bit by bit.
    fn wait(&mut self, ms: u64) {
        for done in (0..ms).step_by(50) {
            let to = self.now + Duration::from_millis((ms - done).min(50));
            self.gaps.note(Gap { from: std::mem::replace(&mut self.now, to), to, stopped: Duration::ZERO });
            self.work(0);
        }
    }

    fn stop(&mut self, ms: u64) {
        let stopped = Duration::from_millis(ms);
        self.gaps.note(Gap { from: self.now, to: self.now + stopped, stopped });
        self.work(ms);
    }

    fn repeat(&mut self, seconds: u64, mut step: impl FnMut(&mut Self)) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            step(self);
        }
    }

    fn pause_ms(&mut self, snapshot: impl FnOnce(&mut Self)) -> u64 {
        self.gaps.turn(self.now, true);
        snapshot(self);
        self.gaps.turn(self.now, false);
        (std::mem::take(&mut self.reported).as_secs_f64() * 1e3).round() as u64
    }
}

#[test]
fn stops_and_waits_join_up_and_count_once_from_ten_milliseconds_on() {
    let pause_ms = Rank::new(0).pause_ms(|it| {
        it.wait(4);
        it.stop(8);
        it.work(8);
        it.stop(9);
        it.work(11);
        it.wait(9);
        it.work(5);
        // A stop inside a wait, which is noted later.
        let from = it.now;
        it.work(2);
        it.stop(12);
        it.work(1);
        it.gaps.note(Gap { from, to: it.now, stopped: Duration::ZERO });
        it.work(45);
        it.wait(3000);
    });
    assert_eq!(pause_ms, 12 + 15 + 3000);
}

#[test]
fn messages_that_trickle_into_one_call_are_one_gap() {
    for (first, pause_ms) in [(Place::InCall, 39), (Place::Elsewhere, 0)] {
        let (place, ms) = (Cell::new(first), Duration::from_millis);
        let trickle = |it: &mut Rank| {
            for _ in 0..10 {
                it.gaps.note_wait(&place, it.now, it.now + ms(3));
                it.work(4);
            }
        };
        assert_eq!(Rank::new(0).pause_ms(trickle), pause_ms);
    }
}

/// B3002. The program waits long at its start, and its machine has a hiccup in each rest.
#[test]
fn late_messages_count_to_within_a_fifth_however_long_they_are() {
    for (seed, (least, most)) in (0..100).zip([(10, 30), (200, 260), (10, 900), (1000, 2000)].repeat(25)) {
        let mut rank = Rank::new(seed);
        rank.wait(300);
        rank.work(50);
        rank.wait(90);
        rank.work(20);
        rank.wait(60);
        rank.work(2000);
        for _ in 0..5 {
            let mut true_ms = 0;
            let pause_ms = rank.pause_ms(|it| {
                it.repeat(8, |it| {
                    let (late, rest) = (it.between(least, most), it.between(1, 400));
                    it.wait(late);
                    it.work(rest);
                    true_ms += late;
                })
            });
            assert!((true_ms * 4 / 5..=true_ms).contains(&pause_ms), "seed {seed}: {pause_ms} of {true_ms}");
            let hiccup = rank.between(10, 60);
            rank.work(1000);
            rank.wait(hiccup);
            rank.work(3000);
        }
    }
}

/// Each is a step of a program: so many times it waits for so long and works for so long, and then it works on.
const HABITS: [(u64, u64, u64, u64); 6] = [
    (1, 4000, 1, 0),
    (1, 9, 5, 0),
    (1, 30, 70, 0),
    (1, 400, 600, 0),
    (1, 2000, 1, 30_000),
    (300, 15, 5, 20_000),
];

fn step(rank: &mut Rank, (times, wait, work, further): (u64, u64, u64, u64), percent: u64) {
    for _ in 0..times {
        let wait = rank.between(wait * 9 / 10, wait * 11 / 10) * percent / 100;
        rank.wait(wait);
        rank.work(work);
    }
    rank.work(further);
}

#[test]
fn the_programs_own_waits_do_not_count_though_a_snapshot_lengthens_them_a_little() {
    for (seed, habit) in (0..60).zip(HABITS.repeat(10)) {
        let mut rank = Rank::new(seed);
        for seconds in [1, 20, 60] {
            let rest = rank.between(200, 300);
            rank.repeat(rest, |it| step(it, habit, 100));
            let pause_ms = rank.pause_ms(|it| it.repeat(seconds, |it| step(it, habit, 120)));
            assert!(pause_ms < 10, "seed {seed}: {pause_ms} in {seconds} s of {habit:?}");
        }
    }
}

#[test]
fn a_stall_and_a_stop_show_among_the_programs_own_waits() {
    for habit in HABITS.into_iter().filter(|it| it.1 < 100) {
        let mut rank = Rank::new(1);
        rank.repeat(200, |it| step(it, habit, 100));
        let pause_ms = rank.pause_ms(|it| {
            it.stop(20);
            it.repeat(5, |it| step(it, habit, 100));
            it.wait(600);
        });
        assert!((500..=620).contains(&pause_ms), "{pause_ms} with {habit:?}");
    }
}

#[test]
fn a_snapshot_within_one_long_wait_counts_only_its_stop() {
    let mut rank = Rank::new(0);
    rank.wait(4000);
    rank.work(1);
    rank.wait(1000);
    let snapshot = |it: &mut Rank| {
        it.wait(40);
        it.stop(12);
        it.wait(900);
    };
    assert_eq!(rank.pause_ms(snapshot), 12);
}
