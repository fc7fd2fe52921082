//! Takes the nodes' batches and has them printed, for as long as this process is the one that prints.

use super::console::Console;
use super::kept_logs::LogPlaces;
use super::rank_files::{self, RankFiles};
use super::sink::InitialSizes;
use super::text::{Batch, Receipt};
use crate::clock;
use cutline_net::Connection;
use cutline_protocol::{Term, Time};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot, watch};

const FIRST_TERM: Term = Term(1);
/// A node that has more to print sends it well within this time.
const NEXT_BATCH_WITHIN: Duration = Duration::from_millis(300);
/// A reader that has not taken a batch by then is not waited for by a command that has been told to stop.
const READER_PATIENCE: Duration = Duration::from_secs(3);
/// While a batch waits for the reader, its node hears this often that the printer is alive.
const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Printer {
    destination: Destination,
    busy_until: Arc<Mutex<Instant>>,
    /// Each batch that is being printed holds a receiver.
    in_progress: watch::Sender<()>,
}

#[derive(Clone)]
enum Destination {
    Here(Arc<Shared>),
    Distant(mpsc::UnboundedSender<(Batch, oneshot::Sender<Receipt>)>),
}

struct Shared {
    /// Locked while printing, which a slow reader can hold up. With it, the term in which it last printed.
    console: Mutex<(Console, Term)>,
    /// On a cluster: this node's term as coordinator, and until when no other can have taken its place.
    lease: Mutex<Option<(Term, Time)>>,
    /// Dropped at its first error.
    rank_files: Mutex<Option<rank_files::Writer>>,
    has_lost_lines: Arc<AtomicBool>,
    follows_loss: AtomicBool,
    /// Taken when the first batch comes.
    initial_sizes: Mutex<InitialSizes>,
}

impl Printer {
    /// Keeps a copy of what it prints in `transcripts`, and what it cannot print beside the `logs` in `--dir`.
    /// With `is_labelled`, each line starts with its rank.
    pub fn new(
        transcripts: &Path,
        logs: LogPlaces,
        is_labelled: bool,
        initial_sizes: InitialSizes,
        rank_files: Option<RankFiles>,
    ) -> Self {
        let console = Console::new(transcripts.into(), logs, is_labelled);
        let (has_lost_lines, console) = (console.has_lost_lines(), Mutex::new((console, FIRST_TERM)));
        let initial_sizes = Mutex::new(initial_sizes);
        let shared = Arc::new(Shared {
            console,
            lease: Mutex::new(None),
            rank_files: Mutex::new(rank_files.map(rank_files::Writer::new)),
            has_lost_lines,
            follows_loss: AtomicBool::new(false),
            initial_sizes,
        });
        let ticking = Arc::downgrade(&shared);
        cutline_files::start_thread(move || tick(&ticking));
        Self::to(Destination::Here(shared))
    }

    /// A printer that leaves each batch to the caller, who has it printed on another machine and then says so.
    pub fn distant() -> (Self, mpsc::UnboundedReceiver<(Batch, oneshot::Sender<Receipt>)>) {
        let (sender, batches) = mpsc::unbounded_channel();
        (Self::to(Destination::Distant(sender)), batches)
    }

    fn to(destination: Destination) -> Self {
        Self {
            destination,
            busy_until: Arc::new(Mutex::new(Instant::now())),
            in_progress: watch::Sender::new(()),
        }
    }

    /// True if standard output is a file, and some lines could not be written to it.
    pub fn has_lost_lines(&self) -> bool {
        matches!(&self.destination, Destination::Here(shared) if shared.has_lost_lines.load(Relaxed))
    }

    /// True while output keeps coming and being taken.
    pub fn is_busy(&self) -> bool {
        Instant::now() < *self.busy_until.lock().unwrap()
    }

    /// True while a batch waits for the reader or the disk, however long that takes.
    pub fn has_batch(&self) -> bool {
        self.in_progress.receiver_count() > 0
    }

    /// Once this has been called, the printer prints only while its lease lasts. A coordinator that was frozen
    /// therefore drops what it had been sent, and its successor prints that.
    pub(crate) fn extend_lease(&self, term: Term, until: Time) {
        if let Destination::Here(shared) = &self.destination {
            let mut lease = shared.lease.lock().unwrap();
            *lease = (*lease).max(Some((term, until)));
        }
    }

    /// The job is running under another coordinator, so this machine's files are not expected to have its earlier lines.
    pub(crate) fn handle_other_printer(&self) {
        if let Destination::Here(shared) = &self.destination {
            *shared.initial_sizes.lock().unwrap() = InitialSizes::default();
        }
    }

    /// A machine has been lost, and perhaps with it the program that passes the lines on.
    pub(crate) fn handle_loss(&self) {
        if let Destination::Here(shared) = &self.destination {
            shared.follows_loss.store(true, Relaxed);
        }
    }

    /// `None` if it may not have been printed.
    pub async fn print(&self, batch: Batch) -> Option<Receipt> {
        *self.busy_until.lock().unwrap() = Instant::now() + READER_PATIENCE;
        let in_progress = self.in_progress.subscribe();
        let receipt = match self.destination.clone() {
            Destination::Here(shared) => {
                // The thread goes on even if this future is dropped.
                let print = move || (shared.print(&batch), drop(in_progress)).0;
                tokio::task::spawn_blocking(print).await.ok().flatten()
            }
            Destination::Distant(batches) => {
                let (confirm, printed) = oneshot::channel();
                // If nobody takes it, `confirm` is dropped.
                drop(batches.send((batch, confirm)));
                printed.await.ok()
            }
        };
        *self.busy_until.lock().unwrap() = Instant::now() + NEXT_BATCH_WITHIN;
        receipt
    }

    /// A heartbeat is a `None` in place of the receipt.
    async fn print_with_heartbeats(&self, batch: Batch, connection: &mut Connection) -> Option<Receipt> {
        let mut printing = std::pin::pin!(self.print(batch));
        loop {
            match tokio::time::timeout(HEARTBEAT_EVERY, &mut printing).await {
                Ok(receipt) => return receipt,
                Err(_) => cutline_net::send(connection, &None::<Receipt>).await.ok()?,
            }
        }
    }

    /// Takes over a connection from a node's forwarder, until this printer `is_replaced`. What the network delivers
    /// after that, its successor has printed long since.
    pub fn serve(&self, mut connection: Connection, is_replaced: impl Future<Output = ()> + Send + 'static) {
        let printer = self.clone();
        let serving = async move {
            while let Ok(batch) = cutline_net::receive(&mut connection).await
                && let Some(receipt) = printer.print_with_heartbeats(batch, &mut connection).await
                && cutline_net::send(&mut connection, &Some(receipt)).await.is_ok()
            {}
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = is_replaced => {}
                () = serving => {}
            }
        });
    }
}

impl Shared {
    fn print(&self, batch: &Batch) -> Option<Receipt> {
        let (console, last_term) = &mut *self.console.lock().unwrap();
        let term = self.current_term()?;
        if std::mem::replace(last_term, term) != term {
            console.take_over();
        }
        if self.follows_loss.swap(false, Relaxed) {
            console.handle_loss();
        }
        let initial_sizes = std::mem::take(&mut *self.initial_sizes.lock().unwrap());
        let (receipt, has_printed) = console.print(batch, initial_sizes);
        let mut rank_files = self.rank_files.lock().unwrap();
        if let Some(Err(error)) = rank_files.as_mut().map(|it| it.write(batch)) {
            crate::say!("cutline: warning: cannot write the files of --output-filename: {error}");
            *rank_files = None;
            console.handle_lost_copy();
        }
        if has_printed && self.current_term() != Some(term) {
            console.handle_late_print();
        }
        Some(receipt)
    }

    /// `None` if another process may be printing by now.
    fn current_term(&self) -> Option<Term> {
        let lease = *self.lease.lock().unwrap();
        lease.map_or(Some(FIRST_TERM), |(term, until)| (clock::now() < until).then_some(term))
    }
}

fn tick(shared: &Weak<Shared>) {
    while let Some(shared) = shared.upgrade() {
        if shared.current_term().is_some() {
            shared.console.lock().unwrap().0.handle_tick();
        }
        drop(shared);
        std::thread::sleep(clock::until_look(TICK));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::{Incarnation, JobId};

    fn batch() -> Batch {
        Batch { job: JobId(1), incarnation: Incarnation(1), texts: Vec::new(), is_resent: false }
    }

    #[tokio::test]
    async fn a_printer_that_has_been_replaced_prints_nothing_that_comes_late() {
        let network = cutline_net::Network::new(&cutline_net::Key::generate());
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let mut listener = network.listen(socket).unwrap();
        let mut node = network.dial(&address, cutline_net::Purpose::Output).await.unwrap();
        let ((printer, mut printed), (replace, is_replaced)) = (Printer::distant(), oneshot::channel());
        printer.serve(listener.accept().await.1, async { is_replaced.await.unwrap() });
        drop(printer);

        cutline_net::send(&mut node, &batch()).await.unwrap();
        printed.recv().await.unwrap().1.send(Receipt { offsets: vec![7], may_lack_lines: false }).unwrap();
        while cutline_net::receive::<Option<Receipt>>(&mut node).await.unwrap().is_none() {}
        replace.send(()).unwrap();
        let _ = cutline_net::send(&mut node, &batch()).await;
        assert!(printed.recv().await.is_none());
    }

    #[tokio::test]
    async fn a_coordinator_whose_lease_has_ended_prints_nothing() {
        let directory = cutline_fuzz::scratch_folder();
        let printer = Printer::new(
            &directory.path().join("printed"),
            LogPlaces { layout: crate::Layout(directory.path().into()), archive: None, own: String::new() },
            false,
            InitialSizes::default(),
            None,
        );
        printer.extend_lease(Term(1), clock::now());
        assert!(printer.print(batch()).await.is_none());
        printer.extend_lease(Term(3), clock::now() + Duration::from_secs(600));
        assert!(printer.print(batch()).await.is_some());
    }
}
