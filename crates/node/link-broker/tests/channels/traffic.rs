//! One rank's share of uneven random traffic, in which every message is checked for order and content.

use crate::cluster::{LANE, noise, until};
use cutline_channel::{Completion, Endpoint, INJECT_BYTES_MAX, Outcome};
use cutline_protocol::Rank;
use fastrand::Rng;
use std::collections::HashMap;

const LEN_MAX: usize = 700_000;
const SENDS_AT_ONCE: usize = 24;
const RECEIVES_AT_ONCE: usize = 4;

/// The destination and length of each message of one sender. Low ranks get most of them.
fn plan(from: usize, size: usize, messages: usize) -> Vec<(usize, usize)> {
    let mut random = Rng::with_seed(from as u64);
    let message = |_| {
        let longest = [1, 100, 100, 100, 5000, 5000, 70_000, LEN_MAX][random.usize(..8)];
        (random.usize(..size).min(random.usize(..size)), random.usize(..longest))
    };
    (0..messages).map(message).collect()
}

fn content(from: usize, number: usize, len: usize) -> Vec<u8> {
    noise((from << 32 | number) as u64, len)
}

pub(crate) struct Traffic {
    rank: usize,
    plans: Vec<Vec<(usize, usize)>>,
    sent: usize,
    sending: HashMap<usize, Vec<u8>>,
    /// For each receive that has been posted, its buffer while it is open, and then what it got.
    receives: Vec<Result<(usize, usize), Vec<u8>>>,
    open_receives: usize,
    due: usize,
}

impl Traffic {
    pub(crate) fn new(rank: usize, size: usize, messages: usize) -> Self {
        let plans: Vec<_> = (0..size).map(|from| plan(from, size, messages)).collect();
        let due = plans.iter().flatten().filter(|&&(to, _)| to == rank).count();
        Self { rank, plans, sent: 0, sending: HashMap::new(), receives: Vec::new(), open_receives: 0, due }
    }

    pub(crate) fn is_done(&self) -> bool {
        let is_sent = self.sent == self.plans[self.rank].len() && self.sending.is_empty();
        is_sent && self.receives.len() == self.due && self.open_receives == 0
    }

    /// Never waits. Returns false if there was nothing to do.
    pub(crate) fn step(&mut self, endpoint: &Endpoint) -> bool {
        self.send(endpoint)
            | self.receive(endpoint)
            | endpoint.poll(LANE).map(|done| self.complete(done)).is_some()
    }

    pub(crate) fn finish(mut self, endpoint: &Endpoint) {
        until(|| {
            if !self.step(endpoint) {
                endpoint.idle(true);
            }
            self.is_done().then_some(())
        });
        for (from, plan) in self.plans.iter().enumerate() {
            let sent = (0..plan.len()).filter(|&number| plan[number].0 == self.rank);
            let received = self.receives.iter().flatten().filter(|got| got.0 == from).map(|got| got.1);
            assert!(sent.eq(received), "messages from {from} were lost, doubled or reordered");
        }
    }

    fn send(&mut self, endpoint: &Endpoint) -> bool {
        let next = self.plans[self.rank].get(self.sent).filter(|_| self.sending.len() < SENDS_AT_ONCE);
        let Some(&(to, len)) = next else { return false };
        let (to, number, bytes) = (Rank(to as u32), self.sent, content(self.rank, self.sent, len));
        let is_injected =
            len <= INJECT_BYTES_MAX && endpoint.inject(LANE, to, 0, number as u64, &bytes).is_ok();
        if !is_injected {
            // SAFETY: the bytes stay in `sending` until the completion.
            unsafe { endpoint.send(LANE, to, 0, number as u64, bytes.as_ptr(), len, Some(number)) };
            self.sending.insert(number, bytes);
        }
        self.sent += 1;
        true
    }

    fn receive(&mut self, endpoint: &Endpoint) -> bool {
        let is_due = self.receives.len() < self.due && self.open_receives < RECEIVES_AT_ONCE;
        if is_due {
            let mut buffer = Vec::with_capacity(LEN_MAX);
            // SAFETY: the buffer stays in `receives` until the completion.
            unsafe { endpoint.receive(LANE, None, 0, 0, buffer.as_mut_ptr(), LEN_MAX, self.receives.len()) };
            self.receives.push(Err(buffer));
            self.open_receives += 1;
        }
        is_due
    }

    fn complete(&mut self, Completion { context, outcome }: Completion) {
        let Outcome::Received { arrival, stored_len, .. } = outcome else {
            return drop(self.sending.remove(&context).expect("a send completes once"));
        };
        let (from, number) = (arrival.from.0 as usize, arrival.data as usize);
        let mut buffer = std::mem::replace(&mut self.receives[context], Ok((from, number))).unwrap_err();
        // SAFETY: the endpoint says that it has stored so many.
        unsafe { buffer.set_len(stored_len) };
        assert!(
            buffer == content(from, number, self.plans[from][number].1),
            "{number} from {from} is damaged"
        );
        self.open_receives -= 1;
    }
}
