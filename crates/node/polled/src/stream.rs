//! A connection for snapshots.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;

/// Bytes that are *sealed* are encrypted already, and whoever reads them checks them. So the connection may carry them as they
/// are. Each such call must be repeated for the rest of its bytes before anything else is written.
pub trait Stream: Read + Write + Send {
    fn write_sealed(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write(bytes)
    }

    /// The kernel may go on reading the file's pages until the other end has had them.
    fn write_sealed_file(&mut self, file: &File, offset: u64, bytes: usize) -> io::Result<usize> {
        self.write_sealed(&read_out(file, offset, bytes)?)
    }
}

impl Stream for std::os::unix::net::UnixStream {}

impl Stream for Box<dyn Stream> {
    fn write_sealed(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (**self).write_sealed(bytes)
    }

    fn write_sealed_file(&mut self, file: &File, offset: u64, bytes: usize) -> io::Result<usize> {
        (**self).write_sealed_file(file, offset, bytes)
    }
}

/// The slow way from a file to a connection.
pub fn read_out(file: &File, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
    let mut copy = vec![0; bytes];
    file.read_exact_at(&mut copy, offset).map(|()| copy)
}
