//! Bounds the bytes that a copy has on its way.
//!
//! Left alone, TCP sends until the queue before the slowest link is full, and every message of a rank then waits in that queue.
//! So the receiver tells each of the copy's connections how much it may have in flight, which is little more than the link
//! itself holds. `journal/the-copys-window.md` has the measurements, and what else was tried.

mod size;

use cutline_polled::tcp;
use size::Size;
use std::net::TcpStream;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

/// With fewer in flight, each acknowledgement would wait for the kernel's timer.
const PACKETS_MIN: u32 = 3;

/// All connections of one copy share it evenly.
#[derive(Default)]
pub struct Window {
    share_bytes: AtomicU32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with the bytes that it had received at the last look.
    connections: Vec<(Weak<TcpStream>, u64)>,
    packet_bytes: u32,
    looked_at: Option<Instant>,
    size: Size,
}

impl Window {
    /// False if the kernel tells too little about the connection, which then stays unbounded.
    pub(crate) fn admit(&self, stream: &Arc<TcpStream>) -> bool {
        let facts = tcp::facts(stream);
        if facts.arrived_bytes == 0 || facts.packet_bytes == 0 {
            return false;
        }
        let mut state = self.state.lock().unwrap();
        state.connections.push((Arc::downgrade(stream), facts.arrived_bytes));
        state.packet_bytes = state.packet_bytes.max(facts.packet_bytes);
        state.size.handle_round_trips(facts.round_trip, facts.least_round_trip);
        self.deal_out(&state);
        drop(state);
        tcp::grow_receive_buffer(stream);
        self.handle_read(stream);
        true
    }

    /// The kernel forgets the bound when a read makes it tune the buffer, or when packets change their size.
    pub(crate) fn handle_read(&self, stream: &TcpStream) {
        self.look();
        tcp::bound_window(stream, self.share_bytes.load(Relaxed));
    }

    /// The kernel's counts are taken, since the threads read in doses what has arrived steadily.
    fn look(&self) {
        let (Ok(mut state), now) = (self.state.try_lock(), Instant::now()) else { return };
        let span = now.saturating_duration_since(*state.looked_at.get_or_insert(now));
        if span < state.size.span_min() {
            return;
        }
        let (State { connections, size, .. }, mut arrived_bytes) = (&mut *state, 0);
        connections.retain_mut(|(stream, before)| {
            let Some(facts) = stream.upgrade().map(|stream| tcp::facts(&stream)) else { return false };
            arrived_bytes +=
                facts.arrived_bytes.saturating_sub(std::mem::replace(before, facts.arrived_bytes));
            size.handle_round_trips(facts.round_trip, facts.least_round_trip);
            true
        });
        // If this thread has lost its core meanwhile, then more time has passed. Too high a rate would never be forgotten.
        state.size.handle_look(arrived_bytes, span + now.elapsed());
        state.looked_at = Some(now);
        self.deal_out(&state);
    }

    fn deal_out(&self, state: &State) {
        let connections = state.connections.len().max(1) as f64;
        let bytes = state.size.bytes(connections * f64::from(PACKETS_MIN * state.packet_bytes));
        self.share_bytes.store((bytes / connections) as u32, Relaxed);
    }
}
