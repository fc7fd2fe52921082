//! Lets short messages that follow each other closely share one write to a socket.
//!
//! A *burst* is a run of sends with no poll and no pause in between. Its first message to each peer leaves at once,
//! and later ones are *held* until the burst ends. Nobody announces that, but programs repeat themselves: so all is
//! released as soon as the burst is as long as the shortest of the last few. If the guess is wrong and the program
//! goes off to compute, an alarm has the checkpointer release them.

use std::time::{Duration, Instant};

/// The alarm rings this long after the first message was held.
pub(crate) const HOLD_MAX: Duration = Duration::from_micros(200);
/// For longer messages a write of their own costs little beside the copying.
pub(crate) const HELD_BYTES_MAX: usize = 16 << 10;
const PAUSE: Duration = Duration::from_micros(50);
/// A burst that has gone on beyond this is a stream, whatever was expected.
const STREAM_MESSAGES: u32 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Send,
    Hold,
}

#[derive(Default)]
pub(crate) struct Burst {
    /// Tells this burst from all others.
    number: u64,
    messages: u32,
    has_repeats: bool,
    /// Of the last bursts that came back to a peer.
    lengths: [u32; 4],
    last_sent: Option<Instant>,
    held_since: Option<Instant>,
    /// The peers for which something is held.
    held: Vec<usize>,
}

/// The burst in which a peer was last sent to.
#[derive(Default)]
pub(crate) struct Visit(Option<u64>);

impl Burst {
    /// For a message that is not worth holding.
    #[inline]
    pub(crate) fn count(&mut self) {
        self.messages = self.messages.saturating_add(1);
    }

    pub(crate) fn judge(&mut self, now: Instant, peer: usize, visit: &mut Visit) -> Verdict {
        if self.last_sent.replace(now).is_some_and(|last| now.duration_since(last) > PAUSE) {
            self.end();
            self.last_sent = Some(now);
        }
        self.count();
        let is_repeat = visit.0.replace(self.number) == Some(self.number);
        self.has_repeats |= is_repeat;
        if !is_repeat || !self.should_go_on() {
            return Verdict::Send;
        }
        self.held_since.get_or_insert(now);
        if !self.held.contains(&peer) {
            self.held.push(peer);
        }
        Verdict::Hold
    }

    #[inline]
    pub(crate) fn end(&mut self) {
        if std::mem::take(&mut self.has_repeats) {
            self.lengths.rotate_left(1);
            self.lengths[0] = self.messages;
        }
        (self.number, self.messages, self.last_sent) = (self.number + 1, 0, None);
    }

    #[inline]
    pub(crate) fn is_holding(&self) -> bool {
        self.held_since.is_some()
    }

    /// True if what is held should leave now. A long burst does not wait for the alarm, which costs more.
    #[inline]
    pub(crate) fn is_release_due(&self) -> bool {
        self.held_since.is_some_and(|since| {
            let is_fresh = self.last_sent.is_some_and(|last| last.duration_since(since) < HOLD_MAX - PAUSE);
            !(is_fresh && self.has_repeats && self.should_go_on())
        })
    }

    /// The next peer to write to.
    #[inline]
    pub(crate) fn release(&mut self) -> Option<usize> {
        self.held_since = None;
        self.held.pop()
    }

    fn should_go_on(&self) -> bool {
        self.lengths.iter().all(|&length| self.messages < length) || self.messages > STREAM_MESSAGES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each message: `s` if it is sent, `h` if it is held, and in capitals if all is released after it.
    fn fates(burst: &mut Burst, peers: &[usize], gap: Duration) -> String {
        let (mut visits, mut now) = ([(); 4].map(|()| Visit::default()), Instant::now());
        let fates = String::from_iter(peers.iter().map(|&peer| {
            now += gap;
            let letter = if burst.judge(now, peer, &mut visits[peer]) == Verdict::Hold { 'h' } else { 's' };
            let is_released = burst.is_release_due() && std::iter::from_fn(|| burst.release()).count() > 0;
            if is_released { letter.to_ascii_uppercase() } else { letter }
        }));
        burst.end();
        while burst.release().is_some() {}
        fates
    }

    #[test]
    fn a_burst_that_keeps_coming_is_held_until_its_last_message() {
        let (burst, round, gap) = (&mut Burst::default(), [0, 1, 0, 0, 1, 2], Duration::from_micros(1));
        (0..4).for_each(|_| assert_eq!(fates(burst, &round, gap), "ssssss"));
        assert_eq!(fates(burst, &round, gap), "sshhhS");
        assert_eq!(fates(burst, &[0, 1, 2, 3], gap), "ssss", "nothing to share, and nothing to learn");
        assert_eq!(fates(burst, &[0; 8], gap), "shhhhSss");
        assert_eq!(fates(burst, &round, 2 * PAUSE), "ssssss");
        assert_eq!(fates(burst, &[0, 0], gap), "sh", "the alarm's case");
        assert_eq!(fates(burst, &[0, 0], gap), "ss");
    }
}
