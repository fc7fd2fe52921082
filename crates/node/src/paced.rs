//! A stream whose user takes turns with the ranks.

use cutline_guest::pace::Pace;
use std::cell::RefCell;
use std::io::{self, Read, Write};

thread_local!(static PACE: RefCell<Pace> = RefCell::default());

pub(crate) struct Paced<S>(pub(crate) S);

impl<S: Read> Read for Paced<S> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        PACE.with_borrow_mut(Pace::breathe);
        self.0.read(into)
    }
}

impl<S: Write> Write for Paced<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        PACE.with_borrow_mut(Pace::breathe);
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
