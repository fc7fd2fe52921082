//! `timerfd`: the time left, the period, and the expirations that have not been read.

use crate::kernel::{call, create, fdinfo, field};
use cutline_guest::TIMER_IS_OFF;
use rustix::fd::{AsRawFd, BorrowedFd, OwnedFd};
use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_gettime, timerfd_settime};
use std::io;

const TFD_IOC_SET_TICKS: usize = 0x4008_5400;
const SECOND_NS: i64 = 1_000_000_000;
/// Beyond this a timer fires faster than it can be read, and one expiration more or less means nothing.
const READINGS_MAX: usize = 8;

#[derive(Debug)]
pub(crate) struct TimerFd {
    clock: libc::clockid_t,
    flags: TimerfdTimerFlags,
    period: Timespec,
    /// If the program set an absolute deadline, that, by the program's clock; or else the time left. None if off.
    next_ns: Option<i64>,
    unread_ticks: u64,
}

impl TimerFd {
    pub(crate) fn capture(fd: BorrowedFd) -> io::Result<Self> {
        let ticks = || field(&fdinfo(fd)?, "ticks:", 10);
        let (mut setting, mut unread_ticks) = (timerfd_gettime(fd)?, ticks()?);
        for _ in 0..READINGS_MAX {
            setting = timerfd_gettime(fd)?;
            if std::mem::replace(&mut unread_ticks, ticks()?) == unread_ticks {
                break;
            }
        }
        let fdinfo = fdinfo(fd)?;
        let clock = field(&fdinfo, "clockid:", 10)? as libc::clockid_t;
        let flags = TimerfdTimerFlags::from_bits_retain(field(&fdinfo, "settime flags:", 8)? as u32);
        // With no time left, one that is on is due, and its interrupt is late. In a rank each of those has a period.
        let is_on = setting.it_interval != Timespec::default() && flags.bits() as i32 != TIMER_IS_OFF;
        let left_ns = to_ns(setting.it_value).max(is_on.into());
        let origin_ns = if flags.contains(TimerfdTimerFlags::ABSTIME) { programs_time_ns(clock)? } else { 0 };
        let next_ns = (left_ns > 0).then(|| origin_ns.saturating_add(left_ns));
        Ok(Self { clock, flags, period: setting.it_interval, next_ns, unread_ticks })
    }

    pub(crate) fn recreate(&self) -> io::Result<OwnedFd> {
        // SAFETY: the call touches no memory, and returns a new descriptor.
        let fd = unsafe { create(libc::SYS_timerfd_create, [self.clock as usize, 0]) }?;
        let mut next_ns = self.next_ns;
        if let Some(deadline_ns) =
            next_ns.as_mut().filter(|_| self.flags.contains(TimerfdTimerFlags::ABSTIME))
        {
            let left_ns = *deadline_ns - programs_time_ns(self.clock)?;
            *deadline_ns = kernels_time_ns(self.clock)?.saturating_add(left_ns).max(1);
        }
        let it_value = next_ns.map_or(Timespec::default(), from_ns);
        timerfd_settime(&fd, self.flags, &Itimerspec { it_interval: self.period, it_value })?;
        if self.unread_ticks > 0 {
            let arguments =
                [fd.as_raw_fd() as usize, TFD_IOC_SET_TICKS, &raw const self.unread_ticks as usize];
            // SAFETY: the kernel reads one number.
            unsafe { call(libc::SYS_ioctl, arguments) }?;
        }
        Ok(fd)
    }
}

/// In a rank, the C library's function shows the clocks that go on from a cut.
fn programs_time_ns(clock: libc::clockid_t) -> io::Result<i64> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it fills in a `timespec`.
    if unsafe { libc::clock_gettime(clock, &mut time) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(to_ns(Timespec { tv_sec: time.tv_sec, tv_nsec: time.tv_nsec }))
}

fn kernels_time_ns(clock: libc::clockid_t) -> io::Result<i64> {
    let mut time = Timespec::default();
    // SAFETY: the kernel fills in a `timespec`.
    unsafe { call(libc::SYS_clock_gettime, [clock as usize, &raw mut time as usize]) }?;
    Ok(to_ns(time))
}

fn to_ns(time: Timespec) -> i64 {
    time.tv_sec.saturating_mul(SECOND_NS).saturating_add(time.tv_nsec)
}

fn from_ns(ns: i64) -> Timespec {
    Timespec { tv_sec: ns / SECOND_NS, tv_nsec: ns % SECOND_NS }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fd::AsFd;
    use rustix::time::{TimerfdClockId, TimerfdFlags};

    #[test]
    fn a_repeating_timer_ticks_on_whenever_it_is_captured() {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK).unwrap();
        let period = Timespec { tv_sec: 0, tv_nsec: 50_000 };
        let setting = Itimerspec { it_interval: period, it_value: period };
        timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting).unwrap();
        for _ in 0..20_000 {
            // It may not have ticked yet.
            let _ = rustix::io::read(&timer, &mut [0; 8]);
            let captured = TimerFd::capture(timer.as_fd()).unwrap();
            assert!(captured.next_ns.is_some(), "it would come back switched off");
        }
    }
}
