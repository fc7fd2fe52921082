//! Places calls, a few at a time, and remembers who does not answer.

use crate::handshake::{self, Call};
use crate::lock;
use cutline_protocol::time::SILENCE;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// Counted for each link broker, so that a dead one holds up no call to another.
const CALLS_PER_CALLEE: usize = 8;

/// Keeps a line busy, so that thousands of ranks that want a dead node make only so many calls a second.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(20);

/// TCP would wait ever longer between its own tries, and be slow to see that a cut has healed.
const CONNECT_EVERY: Duration = Duration::from_millis(1500);
/// On top of the handshake's two round trips.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Dialler {
    secret: [u8; 32],
    callees: Mutex<BTreeMap<SocketAddr, Callee>>,
}

struct Callee {
    lines: Arc<Semaphore>,
    silent_since: Option<Instant>,
}

impl Dialler {
    pub(crate) fn new(secret: [u8; 32]) -> Self {
        Self { secret, callees: Mutex::default() }
    }

    /// One try. Returns the connection and its number.
    pub(crate) async fn call(
        &self,
        address: SocketAddr,
        call: Call,
        is_padded: bool,
    ) -> Option<(TcpStream, u64)> {
        let lines = self.with_callee(address, |callee| callee.lines.clone());
        let _line = lines.acquire().await;
        let began = Instant::now();
        let calling = async {
            let mut stream = connect(address).await?;
            let handshake = handshake::call(&mut stream, &self.secret, call, is_padded);
            let number = timeout(HANDSHAKE_PATIENCE + began.elapsed() * 2, handshake).await??;
            io::Result::Ok(number.map(|number| (stream, number)))
        };
        let outcome = calling.await;
        match outcome {
            Ok(_) => self.heard_from(address),
            Err(ref error) => {
                tracing::debug!(%address, %error, "cannot reach a switchboard");
                self.with_callee(address, |callee| *callee.silent_since.get_or_insert(began));
            }
        }
        let answer = outcome.ok().flatten();
        if answer.is_none() {
            sleep(REST_AFTER_FAILURE).await;
        }
        answer
    }

    pub(crate) fn heard_from(&self, address: SocketAddr) {
        self.with_callee(address, |callee| callee.silent_since = None);
    }

    pub(crate) fn unreachable(&self) -> Vec<(SocketAddr, Duration)> {
        let callees = lock(&self.callees);
        callees
            .iter()
            .filter_map(|(&address, callee)| Some((address, callee.silent_since?.elapsed())))
            .collect()
    }

    fn with_callee<T>(&self, address: SocketAddr, work: impl FnOnce(&mut Callee) -> T) -> T {
        let fresh = || Callee { lines: Arc::new(Semaphore::new(CALLS_PER_CALLEE)), silent_since: None };
        work(lock(&self.callees).entry(address).or_insert_with(fresh))
    }
}

/// An earlier try goes on beside the later ones. A node whose answers take less than [`SILENCE`] counts as alive, and
/// must be reached.
async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let later = async |tries| {
        sleep(CONNECT_EVERY * tries).await;
        TcpStream::connect(address).await
    };
    tokio::select! {
        biased;
        first = TcpStream::connect(address) => first,
        second = later(1) => second,
        third = later(2) => third,
        () = sleep(SILENCE) => Err(io::ErrorKind::TimedOut.into()),
    }
}
