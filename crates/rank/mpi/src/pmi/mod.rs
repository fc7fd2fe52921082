//! The process manager, which has no process: each rank keeps its own copy of the job's keys.
//!
//! PMI-1 promises only that a key put before a barrier can be read after it. So the barrier gathers the
//! new keys up a tree of ranks and hands them all back down, and every other request is answered on the
//! spot. Open MPI 4 asks through a `library`, MPICH over a `wire`, and
//! Open MPI 5 through `pmix`.
//!
//! Every rank is told that it is alone on its node. The MPI then shares no memory between ranks, and
//! behaves the same wherever a restore puts them.

pub(crate) mod barrier;
#[cfg(test)]
mod fuzz;
mod library;
mod pmix;
pub(crate) mod wire;

use crate::{FINALIZED, STARTED, errata, refuse, this_rank};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

const NAME_BYTES_MAX: usize = 256;
const KEY_BYTES_MAX: usize = 64;
const VALUE_BYTES_MAX: usize = 1024;

struct Keys {
    known: BTreeMap<Box<str>, Box<str>>,
    /// Put since the last barrier: key, zero, value, zero, and so on.
    unshared: String,
}

fn keys() -> MutexGuard<'static, Keys> {
    static KEYS: Mutex<Keys> = Mutex::new(Keys { known: BTreeMap::new(), unshared: String::new() });
    KEYS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn start() {
    let one_rank_to_a_node = format!("(vector,(0,{},1))", this_rank().world.size);
    keys().known.insert("PMI_process_mapping".into(), one_rank_to_a_node.into());
    STARTED.store(true, Relaxed);
}

fn finish() {
    FINALIZED.store(true, Relaxed);
}

fn abort(code: i32) -> ! {
    (this_rank().host.abort)(code)
}

fn store_name() -> String {
    format!("cutline_{}", this_rank().world.job)
}

fn put(key: &str, value: &str) {
    let mut keys = keys();
    keys.known.insert(key.into(), value.into());
    keys.unshared.extend([key, "\0", value, "\0"]);
}

fn get(key: &str) -> Option<Box<str>> {
    keys().known.get(key).cloned()
}

fn barrier() {
    errata::handle_barrier();
    let ours = std::mem::take(&mut keys().unshared);
    let everyones = barrier::exchange(ours.into_bytes());
    let everyones = String::from_utf8_lossy(&everyones);
    let mut words = everyones.split_terminator('\0');
    keys().known.extend(std::iter::from_fn(|| Some((words.next()?.into(), words.next()?.into()))));
}

pub(crate) fn refuse_dynamic_processes(call: &str) -> ! {
    refuse(&format!(
        "the program called {call}, but only the ranks that cutline started can be protected; start all \
         the programs together, as in `cutline run -n 4 ./a : -n 2 ./b`"
    ))
}
