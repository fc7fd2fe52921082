//! Finds out that a rank waits for a file that is there to change, so that [`super::second_answers`] can watch that file.
//!
//! A rank *waits* if it gets the same answer at three different times, and puts no file in place meanwhile.

use super::super::process::page;
use super::monotonic_ns;
use super::second_answers::{self, counter, value};
use crate::read_counts::{LOOKS, MADE};
use cutline_undo::identity::FileId;
use cutline_undo::reads::Version;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

/// The key of a counter: how many files the rank has put in place.
pub(super) const PUTS: &str = "\0puts";
/// For a name, the keys of the counters that hold its [`Streak`] and its [`Poll`].
const STREAK: &str = "\0streak";
const POLL: &str = "\0poll";
/// The several calls of one use come within so long a time, and count once.
const TICK_NS: u64 = 10_000_000;
const TICKS_OF_A_WAIT: u8 = 3;

/// A run of equal answers.
#[derive(Clone, Copy, Default)]
pub(super) struct Streak {
    /// A hash of the answer and of the number of puts.
    answer: u32,
    last_tick: u16,
    ticks: u8,
}

impl Streak {
    pub(super) const NONE: Self = Self { answer: 0, last_tick: 0, ticks: 0 };

    fn follow(self, answer: u32, tick: u16) -> Self {
        let ticks = if answer == self.answer {
            self.ticks.saturating_add((tick != self.last_tick).into())
        } else {
            1
        };
        Self { answer, last_tick: tick, ticks }
    }

    /// The rank has found this `version` of `file`. Returns whether it is waiting.
    pub(super) fn handle_answer(&mut self, file: FileId, version: u64) -> bool {
        let answer = hash([file.0, version, value(PUTS.as_ref())]);
        *self = self.follow(answer, (monotonic_ns() / TICK_NS) as u16);
        self.ticks >= TICKS_OF_A_WAIT
    }

    fn pack(self) -> u64 {
        u64::from(self.answer) << 32 | u64::from(self.last_tick) << 8 | u64::from(self.ticks)
    }

    fn unpack(word: u64) -> Self {
        Self { answer: (word >> 32) as u32, last_tick: (word >> 8) as u16, ticks: word as u8 }
    }
}

fn hash(words: [u64; 3]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened()) as u32
}

/// The watch on a name at which the rank has waited for the answer to a request that it may have repeated.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Poll {
    /// A hash of the last version that the rank was shown.
    version: u32,
    is_answered: bool,
    /// The number of new files that it had made at its last look, and how often that has grown while this version stayed.
    made: u16,
    gone_on: u8,
}

impl Poll {
    /// A rank that goes on making its output without a new version is being steered, and needs no answers.
    const GONE_ON_MAX: u8 = 1;

    /// Also returns whether this `version` may be a second answer.
    fn follow(self, version: u32, made: u16) -> (Self, bool) {
        let is_steered = self.gone_on > Self::GONE_ON_MAX;
        if version == self.version {
            return (
                Self { made, gone_on: self.gone_on.saturating_add((made != self.made).into()), ..self },
                false,
            );
        }
        let gone_on = if is_steered { self.gone_on } else { 0 };
        (Self { version, is_answered: true, made, gone_on }, self.is_answered && !is_steered)
    }

    fn pack(self) -> u64 {
        let flags = 2 | u64::from(self.is_answered);
        u64::from(self.version) << 32 | u64::from(self.made) << 16 | u64::from(self.gone_on) << 8 | flags
    }

    fn unpack(word: u64) -> Option<Self> {
        let (version, made) = ((word >> 32) as u32, (word >> 16) as u16);
        (word != 0).then_some(Self { version, is_answered: word & 1 != 0, made, gone_on: (word >> 8) as u8 })
    }
}

/// A look has shown the program a regular file at `name`, which is the lost work's answer if it `is_redone`.
pub(super) fn handle_look(
    name: &Path,
    Version { file, size_bytes, modified_ns, .. }: Version,
    is_redone: bool,
) -> io::Result<()> {
    // A script that writes over the file empties it first.
    if !second_answers::is_active() || (size_bytes == 0 && page().reads.has_counter(&name.join(POLL))) {
        return Ok(());
    }
    let (version, made) = (hash([file.0, size_bytes, modified_ns]), value(MADE.as_ref()) as u16);
    let next = match Poll::unpack(value(&name.join(POLL))) {
        Some(poll) => match poll.follow(version, made) {
            (next, true) if !is_redone => {
                second_answers::stop_unless_asked(name)?;
                // Whatever has excused this version excuses the later ones, and takes long to find out.
                Poll { gone_on: u8::MAX, ..next }
            }
            (next, _) => next,
        },
        None if has_begun_to_wait(name, file, version) => {
            Poll { version, is_answered: false, made, gone_on: 0 }
        }
        None => return Ok(()),
    };
    counter(&name.join(POLL)).inspect(|it| it.store(next.pack(), SeqCst));
    Ok(())
}

fn has_begun_to_wait(name: &Path, file: FileId, version: u32) -> bool {
    // Most names are used once, in a few calls, and need no counter.
    let is_candidate = second_answers::may_have_repeated_a_request() && value(&name.join(LOOKS)) > 2;
    let Some(stored) = is_candidate.then(|| counter(&name.join(STREAK))).flatten() else { return false };
    let mut streak = Streak::unpack(stored.load(SeqCst));
    let is_waiting = streak.handle_answer(file, version.into());
    stored.store(streak.pack(), SeqCst);
    is_waiting
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_answers_at_different_times_add_up_to_a_wait() {
        for (looks, ticks) in
            [([(7, 1), (7, 2), (7, 9)], 3), ([(7, 1), (7, 1), (7, 2)], 2), ([(7, 1), (7, 2), (8, 3)], 1)]
        {
            let follow = |it: Streak, (answer, tick)| Streak::unpack(it.follow(answer, tick).pack());
            assert_eq!(looks.into_iter().fold(Streak::NONE, follow).ticks, ticks);
        }
    }

    /// Each look has the version that it finds, and the number of files that the rank has made.
    #[test]
    fn the_second_new_version_is_suspect_unless_the_rank_has_gone_on_without_one() {
        let table: [(&[(u32, u16)], bool); 4] = [
            (&[(0, 0), (1, 0)], false),
            (&[(1, 0), (1, 5), (1, 5), (2, 5)], true),
            (&[(1, 0), (1, 1), (1, 2), (2, 3)], false),
            (&[(0, 1), (0, 2), (1, 3), (2, 4)], false),
        ];
        for (looks, is_second) in table {
            let first = Poll { version: 0, is_answered: false, made: 0, gone_on: 0 };
            let follow = |(poll, _): (Poll, _), look: &(_, _)| {
                Poll::unpack(poll.pack()).unwrap().follow(look.0, look.1)
            };
            assert_eq!(looks.iter().fold((first, false), follow).1, is_second, "{looks:?}");
        }
    }
}
