//! The one way by which frames leave: counted for the cut, and behind any marker that is owed.

use crate::frame::{Frame, HEADER_BYTES};
use crate::link::Link;
use cutline_protocol::cut::{Cut, PairId};

/// One turn sends no more than this, so that a thread is never long in coming to a cut.
const TURN_BYTES: usize = 1 << 20;

/// The sending end of a link, for one turn.
pub(crate) struct Wire<'a, L: ?Sized = dyn Link> {
    link: &'a mut L,
    cut: &'a mut Cut,
    pair: PairId,
    sent_bytes: usize,
}

impl<'a, L: Link + ?Sized> Wire<'a, L> {
    #[inline]
    pub(crate) fn new(link: &'a mut L, cut: &'a mut Cut, pair: PairId) -> Self {
        Self { link, cut, pair, sent_bytes: 0 }
    }

    pub(crate) fn has_sent(&self) -> bool {
        self.sent_bytes > 0
    }

    pub(crate) fn is_turn_over(&self) -> bool {
        self.sent_bytes >= TURN_BYTES
    }

    pub(crate) fn payload_bytes_max(&self) -> usize {
        self.link.payload_bytes_max()
    }

    /// Returns `None` if the frame has to wait for another turn.
    #[inline(always)]
    pub(crate) fn put(&mut self, frame: Frame, payload: &[u8]) -> Option<()> {
        self.admit(payload).then_some(())?;
        self.link.push(&frame.encode(), payload);
        Some(())
    }

    /// Like `put`, but the link may borrow the payload.
    ///
    /// # Safety
    /// As for [`Link::lend`].
    pub(crate) unsafe fn lend(&mut self, frame: Frame, payload: &[u8]) -> Option<()> {
        // SAFETY: the caller's promise.
        self.admit(payload).then(|| unsafe { self.link.lend(&frame.encode(), payload) })
    }

    /// Counts a frame as sent, if there is room for it.
    #[inline(always)]
    fn admit(&mut self, payload: &[u8]) -> bool {
        let has_room = !self.is_turn_over() && self.link.has_room(payload.len());
        if has_room {
            self.cut.handle_sent(self.pair, (HEADER_BYTES + payload.len()) as u64);
            self.sent_bytes += HEADER_BYTES + payload.len();
        }
        has_room
    }

    pub(crate) fn put_marker_if_owed(&mut self) -> Option<()> {
        if self.cut.owes_marker(self.pair) {
            let marker = self.link.has_room(0).then(|| self.cut.poll_marker(self.pair))??;
            self.link.push(&Frame::Marker(marker).encode(), &[]);
        }
        Some(())
    }
}
