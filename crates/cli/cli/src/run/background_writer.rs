//! Writes on a thread of its own, so that a full pipe or a file server that hangs holds up no heartbeat.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

/// A write is waited for, so that it is on record before anything follows from it; but only so long in each period.
const PATIENCE: Duration = Duration::from_millis(700);
const PERIOD: Duration = Duration::from_secs(10);
/// How long the command stays at its end for what is still unwritten.
const LAST_PATIENCE: Duration = Duration::from_secs(30);
/// Later writes are dropped.
const UNWRITTEN_MAX: usize = 100_000;

type Errand<T> = Box<dyn FnOnce(&mut T) + Send>;

pub(super) struct BackgroundWriter<T> {
    errands: Sender<Errand<T>>,
    receipts: Receiver<()>,
    unwritten: usize,
    period_began: Instant,
    patience_left: Duration,
}

impl<T: Send + 'static> BackgroundWriter<T> {
    pub(super) fn start(mut sink: T) -> io::Result<Self> {
        let ((errands, inbox), (done, receipts)) = (mpsc::channel::<Errand<T>>(), mpsc::channel());
        std::thread::Builder::new().name(cutline_agent::UNWATCHED_THREAD.into()).spawn(move || {
            for errand in inbox {
                errand(&mut sink);
                let _ = done.send(());
            }
        })?;
        Ok(Self { errands, receipts, unwritten: 0, period_began: Instant::now(), patience_left: PATIENCE })
    }

    pub(super) fn write(&mut self, errand: impl FnOnce(&mut T) + Send + 'static) {
        self.wait(Duration::ZERO);
        if self.unwritten == 0 && self.period_began.elapsed() > PERIOD {
            (self.period_began, self.patience_left) = (Instant::now(), PATIENCE);
        }
        if self.unwritten < UNWRITTEN_MAX && self.errands.send(Box::new(errand)).is_ok() {
            self.unwritten += 1;
        }
        let began = Instant::now();
        self.wait(self.patience_left);
        self.patience_left = self.patience_left.saturating_sub(began.elapsed());
    }
}

impl<T> BackgroundWriter<T> {
    fn wait(&mut self, patience: Duration) {
        let began = Instant::now();
        while self.unwritten > 0
            && self.receipts.recv_timeout(patience.saturating_sub(began.elapsed())).is_ok()
        {
            self.unwritten -= 1;
        }
    }
}

impl<T> Drop for BackgroundWriter<T> {
    fn drop(&mut self) {
        self.wait(LAST_PATIENCE);
    }
}
