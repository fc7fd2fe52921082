//! Every byte that is saved or copied passes through a stream, so that is where those threads give way to the ranks.

use cutline_guest::background::Turns;
use std::io::{self, Read, Write};

pub(crate) struct Yielding<Stream>(Stream, Turns);

impl<Stream> Yielding<Stream> {
    pub(crate) fn new(stream: Stream) -> Self {
        Self(stream, Turns::default())
    }
}

impl<Stream: Read> Read for Yielding<Stream> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.1.give_way();
        self.0.read(into)
    }
}

impl<Stream: Write> Write for Yielding<Stream> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.give_way();
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
