//! Counts what one machine spends. Bytes are those of the real wire.

use cutline_net::Frame;
use cutline_protocol::{Action, Down, Features, LedgerRequest, Member};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Meter {
    /// Not counting heartbeats.
    messages_sent: u64,
    heartbeats_received: u64,
    pub(super) bytes_sent: u64,
    pub(super) ledger_writes: u64,
    /// Real time inside the protocol: the only figure that does not follow from the seed.
    pub(super) busy: Duration,
}

/// The sizes of the latest desired states, so that each is packed once and not by every node.
#[derive(Default)]
pub(crate) struct Sizes(VecDeque<(Down, u64)>);

impl Meter {
    /// Beyond the heartbeats and their answers.
    pub(super) fn messages(&self) -> u64 {
        self.messages_sent.saturating_sub(self.heartbeats_received)
    }

    pub(crate) fn time(&mut self, work: impl FnOnce()) {
        let began_at = Instant::now();
        work();
        self.busy += began_at.elapsed();
    }

    pub(crate) fn count(&mut self, action: &Action, sizes: &mut Sizes) {
        let (messages, bytes) = match action {
            Action::SendUp(_, up) => (1, wire_bytes(Frame::plain(up))),
            Action::SendDown(_, down @ Down::DesiredState { .. }) => (1, sizes.of(down)),
            Action::SendDown(_, down) => {
                (u64::from(!matches!(down, Down::Heartbeat(..))), wire_bytes(Frame::plain(down)))
            }
            Action::Ask(_, LedgerRequest::Swap(_)) => return self.ledger_writes += 1,
            _ => return,
        };
        self.messages_sent += messages;
        self.bytes_sent += bytes;
    }

    pub(crate) fn count_received(&mut self, down: &Down) {
        self.heartbeats_received += u64::from(matches!(down, Down::Heartbeat(..)));
    }
}

impl Sizes {
    const KEPT: usize = 16;

    fn of(&mut self, desired_state: &Down) -> u64 {
        self.0.iter().find(|(known, _)| known == desired_state).map(|(_, bytes)| *bytes).unwrap_or_else(
            || {
                self.0.truncate(Self::KEPT);
                self.0.push_front((desired_state.clone(), wire_bytes(Frame::packed(desired_state))));
                self.0[0].1
            },
        )
    }
}

pub(super) fn wire_bytes(frame: std::io::Result<Frame>) -> u64 {
    frame.expect("every message can be encoded").wire_bytes() as u64
}

/// As a machine under Slurm describes itself.
pub(crate) fn lengthen(member: Member) -> Member {
    let (host, port) = (format!("{}.compute.example", member.name), 32_768 + member.life.nonce % 28_000);
    Member {
        name: format!("{host}:12345"),
        address: format!("{host}:12345"),
        channel_address: format!("{}.10.20:{port}", member.name),
        store: format!("/local/scratch/cutline-1234567-0-0-{host}/nodes/{host}:12345"),
        features: Features(vec![0xffff_fffb, 0x3fff_7fff, 0x1ff, 0]),
        ..member
    }
}
