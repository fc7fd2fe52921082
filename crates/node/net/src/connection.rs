//! An encrypted stream to a proven peer: asynchronous for control, blocking for bulk.

use std::io::{self, BufReader, Read, Write};
use std::net::TcpStream;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

/// rustls asks the socket for 4 KiB at a time, which is too many system calls for a copy. This holds a chunk of an
/// image and its frame, which then go out in one call.
const BULK_BUFFER_BYTES: usize = 288 << 10;

/// What is written may stay buffered until it is flushed.
#[derive(Debug)]
pub struct Connection(Box<TlsStream<tokio::net::TcpStream>>);

impl Connection {
    pub(crate) fn new(stream: TlsStream<tokio::net::TcpStream>) -> Connection {
        Connection(Box::new(stream))
    }

    /// For a thread of its own. A read or write that gets nowhere for `stall` fails with `TimedOut`.
    pub fn into_blocking(self, stall: Duration) -> io::Result<BlockingConnection> {
        let (socket, mut session): (_, rustls::Connection) = match *self.0 {
            TlsStream::Client(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
            TlsStream::Server(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
        };
        session.set_buffer_limit(Some(BULK_BUFFER_BYTES));
        let socket = socket.into_std()?;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(stall))?;
        socket.set_write_timeout(Some(stall))?;
        Ok(BlockingConnection { session, socket: BufReader::with_capacity(BULK_BUFFER_BYTES, socket) })
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, into)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

/// A [`Connection`] outside the runtime. It must be flushed too. A call that timed out may be repeated.
pub struct BlockingConnection {
    session: rustls::Connection,
    socket: BufReader<TcpStream>,
}

impl Read for BlockingConnection {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.session.reader().read(into) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                done => return done,
            }
            patiently(|| self.session.read_tls(&mut self.socket))?;
            self.session.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for BlockingConnection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.session.writer().write(bytes)? {
            0 => self.flush().and_then(|()| self.session.writer().write(bytes)),
            count => Ok(count),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            patiently(|| self.session.write_tls(self.socket.get_mut()))?;
        }
        Ok(())
    }
}

/// Repeats an interrupted call, and gives a socket's timeout its proper name.
fn patiently(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "the peer has stalled"));
            }
            done => return done,
        }
    }
}
