//! The search of an ordinary test run: a few seconds of mutations, the same every time.

use crate::EXTREMES;
use fastrand::Rng;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

const MUTANTS: usize = 2000;
/// Each extreme is tried in place of each of the first so many bytes of an input.
const SWEPT_BYTES: usize = 256;

pub(crate) fn run(target: &str, inputs: &[Vec<u8>], attempt: &mut dyn FnMut(&[u8])) {
    let mut dice = Rng::with_seed(0);
    let mutants = inputs.iter().cycle().take(MUTANTS).map(|input| {
        let mut mutant = input.clone();
        (0..dice.usize(1..4)).for_each(|_| mutate(&mut mutant, &mut dice));
        mutant
    });
    let swept = inputs.iter().flat_map(|input| {
        let with_extremes_at =
            |at| EXTREMES.map(|extreme| [&input[..at], extreme, &input[at + 1..]].concat());
        (0..input.len().min(SWEPT_BYTES)).flat_map(with_extremes_at)
    });
    for input in inputs.iter().cloned().chain(swept).chain(mutants) {
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| attempt(&input))) {
            eprintln!("the input of {target} was b\"{}\"", input.escape_ascii());
            resume_unwind(panic);
        }
    }
}

fn mutate(bytes: &mut Vec<u8>, dice: &mut Rng) {
    let (start, extreme) = (dice.usize(..=bytes.len()), EXTREMES[dice.usize(..EXTREMES.len())]);
    let (replaced_len, with) = match dice.u8(..8) {
        0 => (bytes.len(), vec![]),
        1 => (dice.usize(1..40), vec![]),
        2 => (0, bytes[dice.usize(..=start)..start].to_vec()),
        3 => (1, extreme.to_vec()),
        4 => (extreme.len(), extreme.to_vec()),
        5 => (1, vec![dice.u8(..4)]),
        _ => (1, vec![dice.u8(..)]),
    };
    bytes.splice(start..bytes.len().min(start + replaced_len), with);
}
