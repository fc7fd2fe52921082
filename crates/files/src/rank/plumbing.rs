//! Kernel objects that lie wholly inside the process: pipes, socket pairs, event and timer descriptors, epoll.

use super::calls::raw;
use super::capture::CaptureError;
use super::socket_options::{Options, peek_offset, set_option};
use rustix::event::{EventfdFlags, PollFd, PollFlags};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, Shutdown, SocketFlags, SocketType, sockopt};
use rustix::pipe::{PipeFlags, SpliceFlags};
use rustix::time::{Itimerspec, Timespec};
use std::collections::BTreeSet;
use std::io;
use std::sync::Mutex;

/// A pipe or a pair of sockets, with what is waiting to be read.
#[derive(Debug)]
pub(super) enum Conduit {
    Pipe {
        capacity_bytes: usize,
        waiting: Vec<u8>,
    },
    /// The messages that wait at each end, and whether no more can come there.
    Sockets {
        kind: SocketType,
        waiting: [Vec<Vec<u8>>; 2],
        is_shut: [bool; 2],
        options: [Options; 2],
    },
}

impl Conduit {
    /// `reader` is None if the program has closed that end.
    pub(super) fn of_pipe(any_end: BorrowedFd, reader: Option<BorrowedFd>) -> io::Result<Self> {
        let capacity_bytes = rustix::pipe::fcntl_getpipe_size(any_end)?;
        let mut waiting = vec![0; reader.map_or(Ok(0), rustix::io::ioctl_fionread)? as usize];
        if let Some(reader) = reader.filter(|_| !waiting.is_empty()) {
            let (copy, into_copy) = pipe_of(capacity_bytes)?;
            rustix::pipe::tee(reader, into_copy, waiting.len(), SpliceFlags::NONBLOCK)?;
            io::Read::read_exact(&mut std::fs::File::from(copy), &mut waiting)?;
        }
        Ok(Self::Pipe { capacity_bytes, waiting })
    }

    pub(super) fn of_sockets(one: BorrowedFd, other: Option<BorrowedFd>) -> Result<Self, CaptureError> {
        let waiting = [peek_all(one)?, other.map_or(Ok(Vec::new()), peek_all)?];
        let is_shut = [Some(one), other].map(|end| end.is_some_and(|end| shows(end, PollFlags::RDHUP)));
        let options = [Some(one), other].map(|end| end.map(Options::of).unwrap_or_default());
        Ok(Self::Sockets { kind: sockopt::socket_type(one)?, waiting, is_shut, options })
    }

    /// A pipe's ends are for reading and for writing, in that order.
    pub(super) fn remake(&self) -> io::Result<[OwnedFd; 2]> {
        match self {
            Self::Pipe { capacity_bytes, waiting } => {
                let (reader, writer) = pipe_of(*capacity_bytes)?;
                io::Write::write_all(&mut std::fs::File::from(writer.try_clone()?), waiting)?;
                Ok([reader, writer])
            }
            Self::Sockets { kind, waiting, is_shut, options } => {
                let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
                let ends: [OwnedFd; 2] =
                    rustix::net::socketpair(AddressFamily::UNIX, *kind, flags, None)?.into();
                for (sender, messages) in ends.iter().rev().zip(waiting) {
                    let total_bytes: usize = messages.iter().map(Vec::len).sum();
                    sockopt::set_socket_send_buffer_size(
                        sender,
                        sockopt::socket_send_buffer_size(sender)?.max(total_bytes),
                    )?;
                    for message in messages {
                        if rustix::net::send(sender, message, SendFlags::empty())? < message.len() {
                            return Err(io::ErrorKind::WriteZero.into());
                        }
                    }
                }
                for (end, _) in ends.iter().zip(is_shut).filter(|(_, is_shut)| **is_shut) {
                    rustix::net::shutdown(end, Shutdown::Read)?;
                }
                for (end, options) in ends.iter().zip(options) {
                    options.give_to(end.as_fd())?;
                }
                Ok(ends)
            }
        }
    }
}

/// A user past the kernel's allowance for pipes gets only small ones, as in a plain run. That is no reason to
/// lose the job; if what was waiting does not fit, putting it in fails.
fn pipe_of(capacity_bytes: usize) -> io::Result<(OwnedFd, OwnedFd)> {
    let (reader, writer) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    let _ = rustix::pipe::fcntl_setpipe_size(&writer, capacity_bytes);
    Ok((reader, writer))
}

/// Whether the other end of a pipe or socket is closed everywhere.
pub(super) fn is_widowed(fd: BorrowedFd) -> bool {
    shows(fd, PollFlags::empty())
}

/// Whether one of these events has come, or a hang-up.
fn shows(fd: BorrowedFd, events: PollFlags) -> bool {
    let mut polled = [PollFd::from_borrowed_fd(fd, events)];
    rustix::event::poll(&mut polled, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

/// An empty datagram is refused. The kernel shows it to only one such search, so its socket stays refused until a cut
/// finds nothing waiting there.
fn peek_all(socket: BorrowedFd) -> Result<Vec<Vec<u8>>, CaptureError> {
    static HIDING: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
    let (mut hiding, inode) = (HIDING.lock().unwrap(), rustix::fs::fstat(socket)?.st_ino);
    let was_hiding = hiding.remove(&inode);
    let mut unseen_bytes = rustix::io::ioctl_fionread(socket)? as usize;
    // Then reading nothing, after the last byte, means the end.
    let has_ended = sockopt::socket_type(socket)? != SocketType::DGRAM && shows(socket, PollFlags::RDHUP);
    if unseen_bytes == 0 && (has_ended || !shows(socket, PollFlags::IN)) {
        return Ok(Vec::new());
    }
    let (mut buffer, mut messages) = (vec![0; 4 << 20], Vec::new());
    let (flags, own_offset) = (RecvFlags::PEEK | RecvFlags::DONTWAIT, peek_offset(socket));
    // Without an offset, the first shows even if the program has peeked at it.
    let mut has_empty = was_hiding || matches!(rustix::net::recv(socket, &mut buffer[..], flags), Ok((0, _)));
    set_option(socket, libc::SO_PEEK_OFF, 0)?;
    while !has_empty && (unseen_bytes > 0 || !has_ended) {
        match rustix::net::recv(socket, &mut buffer[..], flags) {
            Ok((0, _)) => has_empty = true,
            Ok((count, _)) => {
                unseen_bytes = unseen_bytes.saturating_sub(count);
                messages.push(buffer[..count].to_vec());
            }
            Err(_) => break,
        }
    }
    set_option(socket, libc::SO_PEEK_OFF, own_offset.unwrap_or(-1))?;
    if has_empty {
        hiding.insert(inode);
        let what = format!("an empty datagram waiting in a socket (descriptor {})", socket.as_raw_fd());
        return Err(CaptureError::Unsupported(what));
    }
    Ok(messages)
}

/// A descriptor without a file behind it.
#[derive(Debug)]
pub(super) enum Gadget {
    Counter {
        count: u64,
        is_semaphore: bool,
    },
    Timer {
        clock: usize,
        setting: Itimerspec,
        has_ticked: bool,
    },
    Signals {
        mask: u64,
    },
    /// Each watched descriptor, with its events and the program's own word for it.
    Epoll(Vec<(RawFd, u32, u64)>),
}

impl Gadget {
    /// `name` is the kernel's, and `fdinfo` what `/proc` says about the descriptor. None for other kinds.
    pub(super) fn of(fd: BorrowedFd, name: &str, fdinfo: &str) -> Option<Self> {
        let field = |text: &str, label: &str, radix| {
            u64::from_str_radix(text.split_once(label)?.1.split_whitespace().next()?, radix).ok()
        };
        let watch = |line| {
            Some((
                field(line, "tfd:", 10)? as RawFd,
                field(line, "events:", 16)? as u32,
                field(line, "data:", 16)?,
            ))
        };
        Some(match name.strip_prefix("anon_inode:")? {
            "[eventfd]" => Self::Counter {
                count: field(fdinfo, "eventfd-count:", 16)?,
                is_semaphore: field(fdinfo, "eventfd-semaphore:", 10) == Some(1),
            },
            "[timerfd]" => {
                let (clock, setting) =
                    (field(fdinfo, "clockid:", 10)? as usize, rustix::time::timerfd_gettime(fd).ok()?);
                Self::Timer { clock, has_ticked: has_ticked(fd, &setting), setting }
            }
            "[signalfd]" => Self::Signals { mask: field(fdinfo, "sigmask:", 16)? },
            "[eventpoll]" => Self::Epoll(fdinfo.lines().filter_map(watch).collect()),
            _ => return None,
        })
    }

    pub(super) fn remake(&self) -> io::Result<OwnedFd> {
        match *self {
            Self::Counter { count, is_semaphore } => {
                let flags = if is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() };
                let fd = rustix::event::eventfd(0, flags)?;
                rustix::io::write(&fd, &count.to_ne_bytes())?;
                Ok(fd)
            }
            Self::Timer { clock, ref setting, has_ticked } => {
                let fd = created(raw(libc::SYS_timerfd_create, [clock, 0, 0, 0, 0, 0]))?;
                // A tick that had not been read comes again at once.
                let it_value = if has_ticked { Timespec { tv_sec: 0, tv_nsec: 1 } } else { setting.it_value };
                let setting = Itimerspec { it_interval: setting.it_interval, it_value };
                rustix::time::timerfd_settime(&fd, rustix::time::TimerfdTimerFlags::empty(), &setting)?;
                Ok(fd)
            }
            Self::Signals { mask } => {
                created(raw(libc::SYS_signalfd4, [usize::MAX, &raw const mask as usize, 8, 0, 0, 0]))
            }
            Self::Epoll(_) => created(raw(libc::SYS_epoll_create1, [0; 6])),
        }
    }

    /// Once every descriptor has its number again.
    pub(super) fn connect(&self, fd: BorrowedFd) -> io::Result<()> {
        let Self::Epoll(watches) = self else { return Ok(()) };
        for &(watched, events, word) in watches {
            let event = libc::epoll_event { events, u64: word };
            let arguments = [
                fd.as_raw_fd() as usize,
                libc::EPOLL_CTL_ADD as usize,
                watched as usize,
                &raw const event as usize,
                0,
                0,
            ];
            checked(raw(libc::SYS_epoll_ctl, arguments))?;
        }
        Ok(())
    }
}

/// A timer that is due, but whose interrupt has yet to come, reads like one that is off. So its tick is waited for.
/// One that is really off seldom has an interval, and then the wait is short.
fn has_ticked(timer: BorrowedFd, setting: &Itimerspec) -> bool {
    let [has_time_left, repeats] =
        [setting.it_value, setting.it_interval].map(|time| time != Timespec::default());
    let tv_nsec = match (has_time_left, repeats) {
        (true, _) => 0,
        (false, true) => 20_000_000,
        (false, false) => 200_000,
    };
    let mut polled = [PollFd::from_borrowed_fd(timer, PollFlags::IN)];
    let patience = Timespec { tv_sec: 0, tv_nsec };
    rustix::io::retry_on_intr(|| rustix::event::poll(&mut polled, Some(&patience)))
        .is_ok_and(|ready| ready > 0)
}

pub(super) fn checked(result: isize) -> io::Result<isize> {
    if result < 0 { Err(io::Error::from_raw_os_error(-result as i32)) } else { Ok(result) }
}

fn created(result: isize) -> io::Result<OwnedFd> {
    // SAFETY: the call has just made this descriptor.
    checked(result).map(|fd| unsafe { OwnedFd::from_raw_fd(fd as RawFd) })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reader and the writer.
    fn pair_with(kind: SocketType, messages: &[&str]) -> (OwnedFd, OwnedFd) {
        let pair = rustix::net::socketpair(AddressFamily::UNIX, kind, SocketFlags::CLOEXEC, None).unwrap();
        for message in messages {
            rustix::net::send(&pair.1, message.as_bytes(), SendFlags::empty()).unwrap();
        }
        pair
    }

    fn is_refused(socket: &OwnedFd) -> bool {
        peek_all(socket.as_fd()).is_err_and(|error| error.is_unsupported())
    }

    #[test]
    fn an_empty_datagram_is_refused_wherever_it_waits() {
        for kind in [SocketType::DGRAM, SocketType::SEQPACKET] {
            for messages in [&[""][..], &["", "a"], &["a", ""], &["a", "", "b"]] {
                let (reader, _writer) = pair_with(kind, messages);
                rustix::net::recv(&reader, &mut [0; 1], RecvFlags::PEEK).unwrap();
                assert!(is_refused(&reader), "{kind:?} {messages:?}");
                assert!(is_refused(&reader), "{kind:?} {messages:?}, at the next cut");
            }
            assert!(is_refused(&pair_with(kind, &["a", "", "b"]).0), "{kind:?}, closed");
        }
    }

    #[test]
    fn a_repeating_timer_ticks_on_whenever_it_is_captured() {
        use rustix::time::{TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK).unwrap();
        let period = Timespec { tv_sec: 0, tv_nsec: 50_000 };
        let setting = Itimerspec { it_interval: period, it_value: period };
        rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting).unwrap();
        for _ in 0..20_000 {
            let _ = rustix::io::read(&timer, &mut [0; 8]);
            let fdinfo = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", timer.as_raw_fd())).unwrap();
            let captured = Gadget::of(timer.as_fd(), "anon_inode:[timerfd]", &fdinfo).unwrap();
            let Gadget::Timer { setting, has_ticked, .. } = captured else { panic!("{captured:?}") };
            assert!(has_ticked || setting.it_value != Timespec::default(), "it would come back switched off");
        }
    }

    #[test]
    fn the_end_of_a_socket_is_not_taken_for_an_empty_datagram() {
        for kind in [SocketType::STREAM, SocketType::DGRAM, SocketType::SEQPACKET] {
            for messages in [&[][..], &["a", "bc"]] {
                let (reader, _writer) = pair_with(kind, messages);
                let seen = || peek_all(reader.as_fd()).unwrap().concat();
                assert_eq!(seen(), messages.concat().as_bytes());
                rustix::net::shutdown(&reader, Shutdown::Read).unwrap();
                assert_eq!(seen(), messages.concat().as_bytes());
            }
        }
    }
}
