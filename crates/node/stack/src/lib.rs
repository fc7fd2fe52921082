//! Reads the call stack of another process's main thread.
//!
//! A restored rank holds its program and libraries as nameless copies, so `/proc/PID/maps` tells nothing. `modules` goes by
//! the dynamic loader's list instead, and `unwind` by the tables in the process's own memory, while `thread` holds it
//! still. Only the names come from files, and only from those that begin as the loaded copy does.

mod modules;
mod thread;
mod unwind;

use addr2line::Loader;
use modules::{Memory, Module};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io;
use std::path::PathBuf;

/// A thread may be passing through a stub that has no table. It gets this long to be given a processor and move on.
const RETRY_DELAYS_MS: [u64; 5] = [1, 4, 10, 30, 100];

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Frame {
    pub function: Option<String>,
    /// The source file and the line.
    pub place: Option<(String, u32)>,
    /// The program's or the library's path.
    pub module: String,
    pub is_in_program: bool,
    /// As the module was linked.
    pub address: u64,
}

/// Ranks share their libraries, whose names are read once.
#[derive(Default)]
pub struct StackReader {
    symbols: HashMap<PathBuf, Option<Loader>>,
}

impl StackReader {
    /// Innermost first. The thread stands still for about a millisecond. Its parent must not be the caller, which would
    /// take the stop for news of its own.
    pub fn read(&mut self, pid: u32) -> io::Result<Vec<Frame>> {
        let memory = Memory::of(pid)?;
        let modules = modules::list(&memory)?;
        let look = || thread::while_still(pid, |registers| unwind::walk(&memory, &modules, registers));
        let mut walk = look()?;
        for delay_ms in RETRY_DELAYS_MS {
            if walk.is_err() {
                std::thread::sleep(std::time::Duration::from_millis(delay_ms));
                walk = look()?;
            }
        }
        let (Ok(addresses) | Err(addresses)) = walk;
        let describe = |address| match modules.iter().find(|it| it.holds(address)) {
            Some(module) => self.describe(&memory, module, address - module.bias),
            None => vec![Frame { address, ..Frame::default() }],
        };
        Ok(addresses.into_iter().flat_map(describe).collect())
    }

    /// Several, where functions were inlined.
    fn describe(&mut self, memory: &Memory, module: &Module, address: u64) -> Vec<Frame> {
        let file = module.find_file(memory);
        let name = file.as_ref().map_or(module.name.clone(), |it| it.display().to_string());
        let bare = Frame { module: name, is_in_program: module.is_program, address, ..Frame::default() };
        let open = |path: &PathBuf| Loader::new(path).ok();
        let Some(symbols) = file.and_then(|file| self.symbols.entry(file).or_insert_with_key(open).as_ref())
        else {
            return vec![bare];
        };
        let symbol =
            symbols.find_symbol(address).map(|it| addr2line::demangle_auto(it.into(), None).into_owned());
        let (mut inlined, mut frames) = (symbols.find_frames(address).ok(), Vec::new());
        while let Some(frame) = inlined.as_mut().and_then(|it| it.next().ok()?) {
            let function =
                frame.function.and_then(|it| Some(it.demangle().ok()?.into_owned())).or(symbol.clone());
            let place = frame.location.and_then(|it| Some((it.file?.into(), it.line?)));
            frames.push(Frame { function, place, ..bare.clone() });
        }
        if frames.is_empty() { vec![Frame { function: symbol, ..bare }] } else { frames }
    }
}
