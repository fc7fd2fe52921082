//! One block's calls that have not been run. They come only from its own processes' sockets, and from its own piece.

use cutline_protocol::Epoch;
use cutline_protocol::after_commit::{Call, CallId};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};

/// Its name in a piece.
pub(crate) const PART: &str = "after-commit";

#[derive(Clone, Default)]
pub(crate) struct CallQueue(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    calls: BTreeMap<CallId, Call>,
    /// The last that has been run, in any block.
    done: Option<CallId>,
}

impl CallQueue {
    pub(crate) fn add(&self, id: CallId, call: Call) {
        let State { calls, done } = &mut *self.0.lock().unwrap();
        let last_of_rank = calls.range(id..).map(|(it, _)| *it).rfind(|it| it.rank == id.rank);
        calls.insert(id.following(last_of_rank.max(*done)), call);
    }

    pub(crate) fn forget_up_to(&self, id: CallId) {
        let State { calls, done } = &mut *self.0.lock().unwrap();
        calls.extract_if(..=id, |_, _| true).for_each(drop);
        *done = Some(id);
    }

    pub(crate) fn first(&self) -> Option<CallId> {
        self.0.lock().unwrap().calls.keys().next().copied()
    }

    pub(crate) fn get(&self, id: CallId) -> Option<Call> {
        self.0.lock().unwrap().calls.get(&id).cloned()
    }

    /// Call it once all the block's processes have said that they have cut for `snapshot`. Its files have the work of `finished`.
    pub(crate) fn save(&self, snapshot: Epoch, finished: Option<CallId>) -> Vec<u8> {
        let state = self.0.lock().unwrap();
        let held = Vec::from_iter(
            state
                .calls
                .iter()
                .take_while(|(id, _)| id.after < snapshot)
                .filter(|(id, _)| Some(**id) != finished),
        );
        postcard::to_stdvec(&held).expect("calls are plain data")
    }

    pub(crate) fn load(&self, mut part: impl Read) -> io::Result<()> {
        let mut bytes = Vec::new();
        part.read_to_end(&mut bytes)?;
        let calls: Vec<(CallId, Call)> = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        self.0.lock().unwrap().calls.extend(calls);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::Rank;

    fn add(queue: &CallQueue, (after, unix_us, rank): (u64, u64, u32), name: u32) {
        queue.add(
            CallId { after: Epoch(after), unix_us, rank: Rank(rank) },
            Call { umask: name, ..Call::default() },
        );
    }

    fn drain(queue: &CallQueue) -> Vec<u32> {
        let next = || {
            let id = queue.first()?;
            queue.get(id).map(|call| (queue.forget_up_to(id), call.umask).1)
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_snapshot_holds_the_calls_from_before_each_ranks_own_cut() {
        let (queue, restored) = (CallQueue::default(), CallQueue::default());
        add(&queue, (3, 10, 0), 1);
        add(&queue, (4, 20, 0), 3);
        add(&queue, (3, 30, 1), 2);
        restored.load(&queue.save(Epoch(4), None)[..]).unwrap();
        assert_eq!((drain(&restored), drain(&queue)), (vec![1, 2], vec![1, 2, 3]));
    }

    /// B3561.
    #[test]
    fn it_lacks_a_call_whose_work_it_has() {
        let (queue, restored) = (CallQueue::default(), CallQueue::default());
        (1..=2).for_each(|name| add(&queue, (3, name.into(), 0), name));
        restored.load(&queue.save(Epoch(4), queue.first())[..]).unwrap();
        assert_eq!(drain(&restored), [2]);
    }

    #[test]
    fn a_clock_that_goes_back_neither_loses_a_call_nor_moves_it_ahead() {
        let queue = CallQueue::default();
        [50, 50, 7].into_iter().zip(1..).for_each(|(unix_us, name)| add(&queue, (3, unix_us, 0), name));
        assert_eq!(drain(&queue), [1, 2, 3]);
        add(&queue, (3, 8, 1), 4);
        queue.forget_up_to(CallId { after: Epoch(3), unix_us: 52, rank: Rank(0) });
        assert_eq!(drain(&queue), [4]);
    }
}
