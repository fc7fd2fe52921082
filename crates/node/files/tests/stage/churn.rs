//! Every kind of change, at random, to a handful of names. Many fail, and that is part of the test.

use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};

const FOLDERS: [&str; 4] = ["x", "y", "x/z", "y/z"];
const FILES: [&str; 9] = ["a", "b", "c", "d", "x/a", "x/b", "y/a", "x/z/a", "y/z/a"];

pub(crate) struct Dice(pub u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % limit
    }

    fn pick(&mut self, names: &[&'static str]) -> &'static str {
        names[self.below(names.len() as u64) as usize]
    }

    pub(crate) fn bytes(&mut self, len: u64) -> Vec<u8> {
        (0..len).map(|_| self.below(256) as u8).collect()
    }
}

/// `open` files stay open from one run to the next, and through being renamed and deleted.
pub(crate) fn run(seed: u64, steps: u64, open: &mut Vec<File>) {
    let mut dice = Dice(seed);
    for _ in 0..steps {
        let _ = step(&mut dice, open);
    }
}

/// The same, with a hard link after every few steps.
pub(crate) fn entangle(seed: u64, steps: u64, open: &mut Vec<File>) {
    let mut dice = Dice(seed);
    for _ in 0..steps {
        let _ = match dice.below(4) {
            0 => fs::hard_link(dice.pick(&FILES), dice.pick(&FILES)),
            _ => step(&mut dice, open),
        };
    }
}

/// Folders come and go as fast as they can, under the feet of whoever makes and removes names in them.
pub(crate) fn shuffle_folders(seed: u64, steps: u64) {
    let mut dice = Dice(seed);
    for _ in 0..steps {
        let (folder, name) = (dice.pick(&FOLDERS), dice.pick(&FILES[4..]));
        let _ = match dice.below(8) {
            0 | 1 => fs::create_dir(folder),
            2 => fs::remove_dir(folder),
            3 | 4 => fs::rename(folder, dice.pick(&FOLDERS)),
            5 => symlink("e", name),
            6 => fs::rename(name, dice.pick(&FILES[4..])),
            _ => fs::remove_file(name),
        };
    }
}

fn step(dice: &mut Dice, open: &mut Vec<File>) -> io::Result<()> {
    let (name, other, offset, len) =
        (dice.pick(&FILES), dice.pick(&FILES), dice.below(300_000), dice.below(90_000));
    let bytes = dice.bytes(len);
    let held = open.get(dice.below(4) as usize).ok_or(io::ErrorKind::NotFound);
    match dice.below(18) {
        0 => fs::write(name, bytes),
        1 => File::options().append(true).create(true).open(name)?.write_all(&bytes),
        2 => File::options().write(true).open(name)?.write_all_at(&bytes, offset),
        3 | 4 => {
            open.insert(0, File::options().write(true).create(true).truncate(false).open(name)?);
            open.truncate(4);
            Ok(())
        }
        5 => held?.write_all(&bytes),
        6 => held?
            .seek(SeekFrom::Start(offset))
            .and(held?.write_vectored(&[IoSlice::new(&bytes); 2]))
            .map(drop),
        7 | 8 => held?.set_len(offset),
        9 => fs::remove_file(name),
        10 | 11 => fs::rename(name, other),
        12 => fs::create_dir(dice.pick(&FOLDERS)),
        13 => fs::remove_dir(dice.pick(&FOLDERS)),
        14 => fs::rename(dice.pick(&FOLDERS), dice.pick(&FOLDERS)),
        15 => symlink(dice.pick(&["a", "b", "e"]), name),
        16 => fs::set_permissions(name, Permissions::from_mode(0o600 | (dice.below(8) as u32) << 3)),
        _ => fs::copy(name, other).map(drop),
    }
}
