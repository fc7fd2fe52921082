//! Copies a program without its debug information, which is four fifths of it.
//!
//! The command loses its symbols too, which are a fifth of the rest. The library keeps them and its section table, since a
//! Fortran program's crash handler reads those of every library.

use super::COMMAND;
use super::manifest::Entry;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// Of the file's header, and of each section's.
const HEADER_BYTES: usize = 64;
const TABLE_OFFSET: Range<usize> = 40..48;
const SECTION_COUNT: Range<usize> = 60..62;
const NAMES_INDEX: Range<usize> = 62..64;

const SECTION_NAME: Range<usize> = 0..4;
const SECTION_TYPE: Range<usize> = 4..8;
const SECTION_FLAGS: Range<usize> = 8..16;
const SECTION_OFFSET: Range<usize> = 24..32;
const SECTION_SIZE: Range<usize> = 32..40;
const SHT_NOBITS: u64 = 8;
const SHF_ALLOC: u64 = 2;

type Header = [u8; HEADER_BYTES];

/// A file that has the listed size has been stripped already, perhaps by a build that kept more of it.
pub(super) fn copy_listed(entry: &Entry, file: &File, to: &mut impl Write) -> io::Result<()> {
    match file.metadata()?.len() == entry.bytes {
        true => copy_range(file, 0..entry.bytes, to),
        false => copy_stripped(&entry.name, file, to),
    }
}

/// A file that has nothing to drop, or is not ELF, is copied as it is. So a copy of the copy is the same.
pub(super) fn copy_stripped(name: &str, file: &File, to: &mut impl Write) -> io::Result<()> {
    let len = file.metadata()?.len();
    let Some(Tables { mut header, mut sections, names }) = read_tables(file, len)? else {
        return copy_range(file, 0..len, to);
    };
    let dropped: &[&[u8]] =
        if name == COMMAND { &[b".debug_", b".symtab\0", b".strtab\0"] } else { &[b".debug_"] };
    let is_dropped = |it: &Header| {
        let name = names.get(field(it, SECTION_NAME) as usize..).unwrap_or_default();
        dropped.iter().any(|start| name.starts_with(start)) && !is_loaded(it)
    };
    let loaded_end = sections.iter().filter(|it| is_loaded(it)).map(|it| extent(it).end).max();
    let first_dropped = sections.iter().filter(|it| is_dropped(it)).map(|it| extent(it).start).min();
    let Some(kept_end) = first_dropped.filter(|start| loaded_end.is_some_and(|end| end <= *start)) else {
        return copy_range(file, 0..len, to);
    };

    let (mut ranges, mut end) = (Vec::new(), kept_end.next_multiple_of(8));
    ranges.push(HEADER_BYTES as u64..kept_end);
    for section in &mut sections {
        let range = extent(section);
        if is_dropped(section) {
            *section = [0; HEADER_BYTES];
        } else if range.start >= kept_end && !is_loaded(section) {
            section[SECTION_OFFSET].copy_from_slice(&end.to_le_bytes());
            end += (range.end - range.start).next_multiple_of(8);
            ranges.push(range);
        }
    }
    header[TABLE_OFFSET].copy_from_slice(&end.to_le_bytes());
    to.write_all(&header)?;
    for range in ranges {
        let padding = (range.end - range.start).wrapping_neg() % 8;
        copy_range(file, range, to)?;
        to.write_all(&[0; 8][..padding as usize])?;
    }
    to.write_all(sections.as_flattened())
}

struct Tables {
    header: Header,
    sections: Vec<Header>,
    names: Vec<u8>,
}

fn read_tables(file: &File, len: u64) -> io::Result<Option<Tables>> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header[..HEADER_BYTES.min(len as usize)], 0)?;
    if !header.starts_with(b"\x7fELF\x02\x01") {
        return Ok(None);
    }
    let mut sections = vec![[0; HEADER_BYTES]; field(&header, SECTION_COUNT) as usize];
    file.read_exact_at(sections.as_flattened_mut(), field(&header, TABLE_OFFSET))?;
    let Some(range) = sections.get(field(&header, NAMES_INDEX) as usize).map(extent) else { return Ok(None) };
    let mut names = Vec::new();
    copy_range(file, range, &mut names)?;
    Ok(Some(Tables { header, sections, names }))
}

fn field(header: &Header, at: Range<usize>) -> u64 {
    header[at].iter().rfold(0, |sum, byte| sum << 8 | u64::from(*byte))
}

fn is_loaded(section: &Header) -> bool {
    field(section, SECTION_FLAGS) & SHF_ALLOC != 0
}

fn extent(section: &Header) -> Range<u64> {
    let start = field(section, SECTION_OFFSET);
    let len = if field(section, SECTION_TYPE) == SHT_NOBITS { 0 } else { field(section, SECTION_SIZE) };
    start..start.saturating_add(len)
}

/// Leaves the file's position alone, which other threads and processes share.
fn copy_range(file: &File, range: Range<u64>, to: &mut impl Write) -> io::Result<()> {
    const BUFFER_BYTES: usize = 64 << 10;
    let mut buffer = vec![0; BUFFER_BYTES];
    for start in range.clone().step_by(BUFFER_BYTES) {
        let chunk = &mut buffer[..BUFFER_BYTES.min((range.end - start) as usize)];
        file.read_exact_at(chunk, start)?;
        to.write_all(chunk)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::{LIBRARY, manifest::Hashing};
    use super::*;

    fn file_with(bytes: &[u8]) -> File {
        let mut file =
            File::from(rustix::fs::memfd_create("program", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.write_all(bytes).unwrap();
        file
    }

    fn stripped_as(name: &str, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let mut copy = Vec::new();
        copy_stripped(name, &file_with(bytes), &mut copy).map(|()| copy)
    }

    fn stripped(bytes: &[u8]) -> io::Result<Vec<u8>> {
        stripped_as(LIBRARY, bytes)
    }

    #[test]
    fn a_command_loses_its_symbols_unless_an_earlier_build_has_stored_it_with_them() {
        let whole = std::fs::read("/proc/self/exe").unwrap();
        let (with_symbols, without) = (stripped(&whole).unwrap(), stripped_as(COMMAND, &whole).unwrap());
        assert!(without.len() < with_symbols.len());
        assert!(stripped_as(COMMAND, &without).unwrap() == without);
        for (installed, stored) in [(&whole, &without), (&with_symbols, &with_symbols)] {
            let (mut hashing, mut copy) = (Hashing::new(io::sink()), Vec::new());
            hashing.write_all(stored).unwrap();
            copy_listed(&hashing.finish(COMMAND), &file_with(installed), &mut copy).unwrap();
            assert!(copy == *stored);
        }
    }

    #[test]
    fn a_stored_program_is_smaller_and_is_stored_again_as_it_is() {
        let whole = std::fs::read("/proc/self/exe").unwrap();
        let copy = stripped(&whole).unwrap();
        assert!(copy.len() < whole.len() / 2);
        assert!(copy[HEADER_BYTES..1 << 20] == whole[HEADER_BYTES..1 << 20]);
        assert!(stripped(&copy).unwrap() == copy);
        assert!(stripped(&copy[..copy.len() / 2]).is_err(), "half a program was taken for a whole one");
        assert_eq!(stripped(b"#!/bin/sh\n").unwrap(), b"#!/bin/sh\n");
    }
}
