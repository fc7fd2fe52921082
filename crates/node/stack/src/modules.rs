//! The program and the libraries of another process, as its dynamic loader lists them.

use libc::{PT_DYNAMIC, PT_GNU_EH_FRAME, PT_LOAD, PT_PHDR};
use std::fs::File;
use std::io;
use std::iter::successors;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use zerocopy::{FromBytes, IntoBytes};

const DT_DEBUG: u64 = 21;
/// The list is read while the process runs, so it may lead anywhere.
const MODULES_MAX: usize = 4096;
/// These hold the layout and the hash of the build, and no code that cutline patches.
const HEAD_BYTES: usize = 1024;

pub(crate) struct Memory {
    file: File,
    directory: PathBuf,
}

impl Memory {
    pub(crate) fn of(pid: u32) -> io::Result<Self> {
        let directory = PathBuf::from(format!("/proc/{pid}"));
        Ok(Self { file: File::open(directory.join("mem"))?, directory })
    }

    pub(crate) fn get<T: FromBytes + IntoBytes>(&self, address: u64) -> io::Result<T> {
        let mut value = T::new_zeroed();
        self.file.read_exact_at(value.as_mut_bytes(), address).map(|()| value)
    }

    fn text(&self, address: u64) -> String {
        let mut bytes = [0; libc::PATH_MAX as usize];
        let len = self.file.read_at(&mut bytes, address).unwrap_or(0);
        String::from_utf8_lossy(bytes[..len].split(|&byte| byte == 0).next().unwrap_or_default()).into()
    }
}

/// `Elf64_Phdr`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Segment {
    kind: u32,
    _flags: u32,
    _offset: u64,
    address: u64,
    _physical: u64,
    file_bytes: u64,
    bytes: u64,
    _alignment: u64,
}

/// The public beginning of `struct link_map`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Link {
    bias: u64,
    name: u64,
    _dynamic: u64,
    next: u64,
}

pub(crate) struct Module {
    pub(crate) name: String,
    pub(crate) is_program: bool,
    /// How far it lies from where it was linked.
    pub(crate) bias: u64,
    segments: Vec<Segment>,
    /// The index of the unwind table, and the table.
    tables: [OnceLock<Option<Vec<u8>>>; 2],
}

pub(crate) fn list(memory: &Memory) -> io::Result<Vec<Module>> {
    let vector = std::fs::read(memory.directory.join("auxv"))?;
    let auxiliary = |key| {
        let mut pairs = vector.chunks_exact(16).filter_map(|pair| <[u64; 2]>::read_from_bytes(pair).ok());
        pairs.find(|pair| pair[0] == key).map_or(0, |pair| pair[1])
    };
    let headers = auxiliary(libc::AT_PHDR);
    let segments = read_segments(memory, headers, auxiliary(libc::AT_PHNUM))?;
    let bias = segments.iter().find(|it| it.kind == PT_PHDR).map_or(0, |it| headers.wrapping_sub(it.address));
    let name = memory.text(auxiliary(libc::AT_EXECFN));
    let program = Module { name, is_program: true, bias, segments, tables: Default::default() };

    let entries = program.ranges(PT_DYNAMIC).flat_map(|range| range.step_by(16));
    let debug = entries.map_while(|at| memory.get::<[u64; 2]>(at).ok()).find(|entry| entry[0] == DT_DEBUG);
    let first = debug.and_then(|[_, debug]| memory.get::<Link>(memory.get::<[u64; 2]>(debug).ok()?[1]).ok());
    let links = successors(first, |link| memory.get(link.next).ok()).skip(1).take(MODULES_MAX);
    let library = |Link { bias, name, .. }| {
        let (offset, count) = (memory.get::<u64>(bias + 32).ok()?, memory.get::<u16>(bias + 56).ok()?);
        let segments = read_segments(memory, bias.checked_add(offset)?, count.into()).ok()?;
        Some(Module {
            name: memory.text(name),
            is_program: false,
            bias,
            segments,
            tables: Default::default(),
        })
    };
    Ok([program].into_iter().chain(links.filter_map(library)).collect())
}

fn read_segments(memory: &Memory, address: u64, count: u64) -> io::Result<Vec<Segment>> {
    (0..count).map(|index| memory.get(address + index * size_of::<Segment>() as u64)).collect()
}

impl Module {
    fn ranges(&self, kind: u32) -> impl Iterator<Item = Range<u64>> {
        let range =
            |it: &Segment| self.bias.wrapping_add(it.address)..self.bias.wrapping_add(it.address + it.bytes);
        self.segments.iter().filter(move |it| it.kind == kind).map(range)
    }

    pub(crate) fn holds(&self, address: u64) -> bool {
        self.ranges(PT_LOAD).any(|range| range.contains(&address))
    }

    /// With its address.
    pub(crate) fn unwind_index(&self, memory: &Memory) -> Option<(u64, &[u8])> {
        let range = self.ranges(PT_GNU_EH_FRAME).next()?;
        Some((range.start, self.tables[0].get_or_init(|| read(memory, range)).as_deref()?))
    }

    /// Nothing says how long it is, so this is the rest of its segment.
    pub(crate) fn unwind_table(&self, memory: &Memory, address: u64) -> Option<&[u8]> {
        let is_around = |it: &&Segment| it.kind == PT_LOAD && self.bias.wrapping_add(it.address) <= address;
        let segment = self.segments.iter().rfind(is_around)?;
        let end = self.bias.wrapping_add(segment.address + segment.file_bytes);
        self.tables[1].get_or_init(|| read(memory, address..end)).as_deref()
    }

    /// One that has been rebuilt since would give wrong names.
    pub(crate) fn find_file(&self, memory: &Memory) -> Option<PathBuf> {
        let loaded: [u8; HEAD_BYTES] = memory.get(self.ranges(PT_LOAD).next()?.start).ok()?;
        let begins_alike = |path: &PathBuf| {
            let mut stored = [0; HEAD_BYTES];
            path.is_file()
                && File::open(path).and_then(|it| it.read_exact_at(&mut stored, 0)).is_ok()
                && stored == loaded
        };
        let named = match Path::new(&self.name).strip_prefix("/proc/self") {
            Ok(below) => memory.directory.join(below),
            Err(_) => memory.directory.join("cwd").join(&self.name),
        };
        let found =
            [named, self.name.clone().into(), memory.directory.join("exe")].into_iter().find(begins_alike)?;
        Some(found.canonicalize().unwrap_or(found))
    }
}

fn read(memory: &Memory, range: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; u32::try_from(range.end.checked_sub(range.start)?).ok()? as usize];
    memory.file.read_exact_at(&mut bytes, range.start).ok().map(|()| bytes)
}
