//! Tells the waits that a snapshot has caused from those that the program has anyway.
//!
//! Each wait that the program has had between snapshots, in as long a time, excuses one wait of up to twice its length.
//! Waits are cut into *layers* for that: the first 14 ms of each, the next 6 ms, the next 8 ms, and so on.

use std::time::Duration;

/// Each begins at the square root of two times the last. The last has no end.
const LAYERS: usize = 36;
/// A wait of this length excuses the first layer.
const OWN_WAIT_MIN_S: f64 = 0.01 / std::f64::consts::SQRT_2;
/// Own waits are counted in windows of this length, of twice this length, and so on.
const WINDOW_MIN: Duration = Duration::from_millis(250);
const WINDOW_LENGTHS: usize = 12;
/// Each era is as long as all before it, up to this. Two are remembered, so the waits of a program's start are soon forgotten.
const ERA_MAX: Duration = Duration::from_secs(1800);
/// By how much the number of the program's own waits may vary.
const RATE_SLACK: f64 = 1.25;
/// One wait shows no rate, unless it has taken this much of the time.
const LONE_WAIT_SHARE_MIN: f64 = 0.25;

/// The lengths at which the layers begin to be excused. A layer ends two steps further on.
fn steps_s() -> impl Iterator<Item = f64> {
    std::iter::successors(Some(OWN_WAIT_MIN_S), |it| Some(it * std::f64::consts::SQRT_2))
}

/// The waits between snapshots. Its clock is the *age*, which stands still during a snapshot.
pub(super) struct Habit {
    layers: [OwnWaits; LAYERS],
    /// When the older era and the newer one began.
    eras: [Duration; 2],
}

/// Those that are long enough to excuse one layer. Pairs are by era.
#[derive(Clone, Copy)]
struct OwnWaits {
    counts: [u32; 2],
    windows: [Window; WINDOW_LENGTHS],
}

#[derive(Clone, Copy)]
struct Window {
    number: u32,
    count: u32,
    most: [u32; 2],
}

/// The waits during a snapshot: how many have reached each layer, and their time in it.
#[derive(Clone, Copy)]
pub(super) struct Waits([(u32, f64); LAYERS]);

impl Waits {
    pub(super) const NONE: Self = Self([(0, 0.0); LAYERS]);

    pub(super) fn add(&mut self, wait: Duration) {
        let (wait_s, mut floor_s) = (wait.as_secs_f64(), 0.0);
        let ceilings_s = steps_s().skip(2).take(LAYERS - 1).chain([f64::MAX]);
        for ((count, seconds), ceiling_s) in self.0.iter_mut().zip(ceilings_s) {
            if wait_s > floor_s {
                (*count, *seconds) = (count.saturating_add(1), *seconds + wait_s.min(ceiling_s) - floor_s);
            }
            floor_s = ceiling_s;
        }
    }
}

impl Habit {
    pub(super) const NONE: Self = Self { layers: [OwnWaits::NONE; LAYERS], eras: [Duration::ZERO; 2] };

    pub(super) fn add(&mut self, wait: Duration, age: Duration) {
        let reached = steps_s().take(LAYERS).take_while(|step_s| *step_s <= wait.as_secs_f64()).count();
        if reached > 0 {
            self.reach(age);
            self.layers[..reached].iter_mut().for_each(|own| own.add(age));
        }
    }

    /// Forgets what is too old by then.
    pub(super) fn reach(&mut self, age: Duration) {
        while let Some(end) =
            Some(self.eras[1] + self.eras[1].clamp(WINDOW_MIN, ERA_MAX)).filter(|end| *end <= age)
        {
            self.eras = [self.eras[1], end];
            self.layers.iter_mut().for_each(OwnWaits::begin_era);
        }
    }

    /// What is not excused of the `waits` in a snapshot that began at `age`, and has lasted for `length`.
    pub(super) fn excess(&self, waits: &Waits, age: Duration, length: Duration) -> Duration {
        let watched = age.saturating_sub(self.eras[0]).max(WINDOW_MIN);
        let layers = waits.0.iter().zip(&self.layers).zip(steps_s());
        let excesses_s = layers.map(|((&(count, seconds), own), step_s)| {
            seconds * (1.0 - own.excused(step_s, watched, length) / f64::from(count.max(1))).max(0.0)
        });
        Duration::from_secs_f64(excesses_s.sum())
    }
}

impl OwnWaits {
    const NONE: Self =
        Self { counts: [0; 2], windows: [Window { number: 0, count: 0, most: [0; 2] }; WINDOW_LENGTHS] };

    fn add(&mut self, age: Duration) {
        self.counts[1] += 1;
        for (doublings, window) in self.windows.iter_mut().enumerate() {
            let number = (age.as_millis() / (WINDOW_MIN.as_millis() << doublings)) as u32;
            window.count = if window.number == number { window.count + 1 } else { 1 };
            (window.number, window.most[1]) = (number, window.most[1].max(window.count));
        }
    }

    fn begin_era(&mut self) {
        self.counts = [self.counts[1], 0];
        self.windows.iter_mut().for_each(|it| (it.count, it.most) = (0, [it.most[1], 0]));
    }

    /// How many the program may have in `length`: the most that it has had, or what their rate would give.
    fn excused(&self, step_s: f64, watched: Duration, length: Duration) -> f64 {
        let doublings = (0..WINDOW_LENGTHS - 1).take_while(|it| WINDOW_MIN * (1 << it) < length).count();
        let [older, newer] = self.windows[doublings].most;
        let (count, watched_s) = (self.counts[0] + self.counts[1], watched.as_secs_f64());
        if count == 0 || (count == 1 && step_s < LONE_WAIT_SHARE_MIN * watched_s) {
            return f64::from(count);
        }
        // One more may straddle the snapshot's start.
        RATE_SLACK * (f64::from(count) * length.as_secs_f64() / watched_s).max(f64::from(older.max(newer)))
            + 1.0
    }
}
