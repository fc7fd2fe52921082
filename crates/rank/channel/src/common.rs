//! What all the peers of a rank share.

use crate::held::Holding;
use crate::inbox::ReceiveQueues;
use crate::record::Recorder;
use cutline_protocol::cut::Cut;

pub(crate) struct Common {
    pub cut: Cut,
    pub recorder: Recorder,
    pub holding: Holding,
    pub receive_queues: ReceiveQueues,
    /// Something has happened that a waiting thread may care about.
    pub news: bool,
    /// A marker has come in since the tally was last looked at.
    pub tally_is_stale: bool,
}
