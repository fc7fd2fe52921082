//! Lets a thread sleep until a rank has put a file into one of its queues. A thread that polled would take a core from some
//! rank fifty times a second, and most jobs never use the queue.

use super::roster::Roster;
use crate::page::{FileQueue, Page};
use cutline_guest::background::until_look;
use rustix::io::Errno;
use rustix::thread::futex::{self, ClockId, Timespec, Wait, WaitFlags, WaitPtr, WaitvFlags};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError, Weak};
use std::time::Duration;

/// The thread must notice that its roster is gone.
const PATIENCE: Duration = Duration::from_secs(1);
/// Before Linux 5.16, and with more queues than the kernel can wait for.
const POLL: Duration = Duration::from_millis(20);

/// Counts the ranks that have been enrolled.
static ENROLLED: AtomicU32 = AtomicU32::new(0);

/// Comes while the roster is locked.
pub(super) fn handle_new_rank() {
    ENROLLED.fetch_add(1, SeqCst);
    let _ = futex::wake(&ENROLLED, futex::Flags::empty(), i32::MAX as u32);
}

/// Returns at once if one of the `queues` of some rank has news, and may return without any.
pub(super) fn for_files<const N: usize>(roster: &Weak<Mutex<Roster>>, queues: fn(&Page) -> [&FileQueue; N]) {
    let Some(words) = roster.upgrade().map(|roster| {
        let roster = roster.lock().unwrap_or_else(PoisonError::into_inner);
        let queues = roster.ranks.values().flat_map(|rank| queues(Page::within(&rank.page)));
        let news = queues.map(|queue| while_equal(&queue.has_news, 0));
        Vec::from_iter(news.chain([while_equal(&ENROLLED, ENROLLED.load(SeqCst))]))
    }) else {
        return;
    };
    let end = Duration::from_nanos(crate::page::now_ns(ClockId::Monotonic)) + until_look(PATIENCE);
    // The kernel only reads the words, so a page that has been unmapped meanwhile does no harm.
    match futex::waitv(&words, WaitvFlags::empty(), Timespec::try_from(end).ok().as_ref(), ClockId::Monotonic)
    {
        Ok(_) | Err(Errno::AGAIN | Errno::TIMEDOUT) => {}
        Err(_) => std::thread::sleep(until_look(POLL)),
    }
}

fn while_equal(word: &AtomicU32, value: u32) -> Wait {
    let mut wait = Wait::new();
    (wait.uaddr, wait.val, wait.flags) =
        (WaitPtr::new(word.as_ptr().cast()), value.into(), WaitFlags::SIZE_U32);
    wait
}
