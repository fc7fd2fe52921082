//! How everything else in the agent reaches the driver.

use crate::control_socket::{Request, View};
use crate::records::Unreadable;
use crate::rejoin::Successor;
use cutline_protocol::{Down, EndedJob, Ending, JobId, LedgerAnswer, LinkId, Report, Ticket, Up};
use tokio::sync::{mpsc, oneshot};

pub(crate) enum Input {
    Up(LinkId, Up),
    Down(LinkId, Down),
    Closed(LinkId),
    Answer(Ticket, Result<LedgerAnswer, Unreadable>),
    Report(Report),
    /// See [`cutline_protocol::Node::handle_mark`].
    Marked(Result<cutline_protocol::Epoch, cutline_protocol::ArchiveFault>),
    /// An answer, and the news that somebody is running the job in it.
    JobIsAlive(Ticket, LedgerAnswer),
    Visit(Request, oneshot::Sender<View>),
    Warning(String),
    /// This node cannot go on, whatever the others do.
    Quit(Ending),
    /// The job ended this way while this node was out of touch.
    Missed(JobId, Ending),
    /// The others have run this job without this node, whose command seems to have been meant for it.
    LeftOut(EndedJob),
    Superseded(Box<Successor>),
    /// The job is to go on from the archive, without the ledger that this machine holds.
    LedgerIsObsolete,
    /// Its members will not come back, and only a new command can give it up.
    LedgerIsStranded,
}

#[derive(Clone)]
pub(crate) struct Inputs(mpsc::UnboundedSender<Input>);

impl Inputs {
    pub(crate) fn open() -> (Self, mpsc::UnboundedReceiver<Input>) {
        let (sender, inbox) = mpsc::unbounded_channel();
        (Self(sender), inbox)
    }

    /// Once the driver has returned, nobody needs to hear anything.
    pub(crate) fn send(&self, input: Input) {
        let _ = self.0.send(input);
    }

    pub(crate) fn report(&self, report: Report) {
        self.send(Input::Report(report));
    }
}
