//! Answers calls. A connection that has not proved itself costs one descriptor, briefly.

use crate::group::Group;
use crate::{handshake, lock};
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const BACKLOG: i32 = 4096;
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

/// Beyond this the oldest is dropped. A real caller needs one round trip, so idle strangers cannot shut it out.
const UNPROVEN_MAX: usize = 256;

type Current = Arc<Mutex<Option<Arc<Group>>>>;

pub(crate) struct Acceptor {
    listener: std::net::TcpListener,
    secret: [u8; 32],
    current: Current,
}

impl Acceptor {
    pub(crate) fn new(
        listener: std::net::TcpListener,
        secret: [u8; 32],
        current: Current,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG)?;
        Ok(Self { listener, secret, current })
    }

    pub(crate) async fn open(self) -> io::Result<()> {
        tokio::spawn(accept_all(TcpListener::from_std(self.listener)?, self.secret, self.current));
        Ok(())
    }
}

async fn accept_all(listener: TcpListener, secret: [u8; 32], current: Current) {
    let mut unproven: VecDeque<JoinHandle<()>> = VecDeque::new();
    loop {
        let accepted = listener.accept().await;
        unproven.retain(|task| !task.is_finished());
        // An error most likely means that we are out of descriptors.
        if (unproven.len() >= UNPROVEN_MAX || accepted.is_err())
            && let Some(oldest) = unproven.pop_front()
        {
            oldest.abort();
        }
        let Ok((stream, caller)) = accepted else {
            sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        let current = current.clone();
        unproven.push_back(tokio::spawn(async move {
            if let Ok(Err(error)) = timeout(PATIENCE, answer(stream, secret, current)).await {
                tracing::debug!(%caller, %error, "refused a connection for a rank");
            }
        }));
        tokio::task::yield_now().await;
    }
}

async fn answer(mut stream: TcpStream, secret: [u8; 32], current: Current) -> io::Result<()> {
    let mut group = None;
    let admit = |call| {
        group = lock(&current).clone();
        group.as_ref()?.admit(call)
    };
    match (handshake::answer(&mut stream, &secret, admit).await?, group) {
        (Some(call), Some(group)) => group.hand_over(call.to, call.from, call.number, stream),
        _ => Ok(()),
    }
}
