//! Trial: ways for background work to share a core with a rank, chosen by `CUTLINE_TRIAL_*` settings.

use crate::syscall::bare;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static KNOBS: [AtomicU64; 12] = [const { AtomicU64::new(0) }; 12];
const NAMES: [&str; 12] =
    ["YIELD", "QUANTUM", "REST", "NICE", "SLICE", "ROTATE", "GANG", "PACK", "RACE", "CLONE", "BATCH", "IDLE"];

pub fn load() {
    for (knob, name) in KNOBS.iter().zip(NAMES) {
        let value = std::env::var(format!("T_{name}")).ok().and_then(|it| it.parse().ok());
        knob.store(value.unwrap_or(if name == "NICE" { 5 } else { 0 }), Relaxed);
    }
}

pub fn knob(name: &str) -> u64 {
    KNOBS[NAMES.iter().position(|it| *it == name).unwrap()].load(Relaxed)
}

fn call(number: i64, [a, b, c]: [usize; 3]) -> isize {
    // SAFETY: a trial.
    unsafe { bare(number, [a, b, c, 0, 0, 0]) }
}

fn clock_ns(clock: i32) -> u64 {
    let mut time = [0u64; 2];
    call(libc::SYS_clock_gettime, [clock as usize, &raw mut time as usize, 0]);
    time[0] * 1_000_000_000 + time[1]
}

fn sleep_ns(ns: u64) {
    let time = [ns / 1_000_000_000, ns % 1_000_000_000];
    call(libc::SYS_nanosleep, [&raw const time as usize, 0, 0]);
}

pub fn step_back(nice: u64) {
    let policy = if knob("IDLE") > 0 { 5 } else { 3 * knob("BATCH") };
    let attributes: [u64; 6] = [48 | policy << 32, 0, nice, knob("SLICE") * 1000, 0, 0];
    call(libc::SYS_sched_setattr, [0, &raw const attributes as usize, 0]);
    call(libc::SYS_prctl, [libc::PR_SET_TIMERSLACK as usize, 1000, 0]);
}

#[derive(Default)]
pub struct Pace {
    since_ns: u64,
    allowed: [u64; 16],
    turns: u64,
}

impl Pace {
    pub fn breathe(&mut self) {
        if knob("QUANTUM") == 0 {
            return;
        }
        let used_ns = clock_ns(libc::CLOCK_THREAD_CPUTIME_ID) - self.since_ns;
        if used_ns < knob("QUANTUM") * 1000 {
            return;
        }
        self.turns += 1;
        if knob("ROTATE") > 0 && self.turns % knob("ROTATE") == 0 {
            if self.allowed == [0; 16] {
                call(libc::SYS_sched_getaffinity, [0, 128, &raw mut self.allowed as usize]);
            }
            let mut cpu = 0u32;
            call(libc::SYS_getcpu, [&raw mut cpu as usize, 0, 0]);
            let next = (1..=1024)
                .map(|step| (cpu as usize + step) % 1024)
                .find(|it| self.allowed[it / 64] >> (it % 64) & 1 != 0)
                .unwrap();
            let mut only = [0u64; 16];
            only[next / 64] = 1 << (next % 64);
            call(libc::SYS_sched_setaffinity, [0, 128, &raw const only as usize]);
        }
        if knob("GANG") > 0 {
            let period_ns = knob("GANG") * 1000;
            let phase_ns = clock_ns(libc::CLOCK_REALTIME) % period_ns;
            if phase_ns > period_ns * 100 / (100 + knob("REST")) {
                sleep_ns(period_ns - phase_ns);
            }
        } else if knob("REST") > 0 {
            sleep_ns(used_ns.min(2_000_000) * knob("REST") / 100);
        }
        if knob("YIELD") > 0 {
            call(libc::SYS_sched_yield, [0; 3]);
        }
        self.since_ns = clock_ns(libc::CLOCK_THREAD_CPUTIME_ID);
    }
}
