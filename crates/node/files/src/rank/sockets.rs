//! Sending and receiving. The signal that parks a thread cuts such a call short if it is half done, so we finish it.

use super::kernel::{Arguments, blocking, borrow};
use cutline_guest::detour::until_done;
use libc::{MSG_DONTWAIT, MSG_OOB, MSG_PEEK, MSG_WAITALL, c_int, c_long, iovec, msghdr};
use rustix::fd::RawFd;
use rustix::net::{SocketType, sockopt};

/// `sendto`, `sendmsg`, `recvfrom` or `recvmsg`.
pub(super) fn transfer(number: c_long, arguments: Arguments) -> isize {
    let [fd, b, c, d, ..] = arguments;
    let is_send = matches!(number, libc::SYS_sendto | libc::SYS_sendmsg);
    let is_vectored = matches!(number, libc::SYS_sendmsg | libc::SYS_recvmsg);
    let flags = if is_vectored { c } else { d };
    let has = |wanted: c_int| flags as c_int & wanted != 0;
    let first = blocking(number, arguments);
    if first <= 0 || !(is_send || has(MSG_WAITALL)) || has(MSG_DONTWAIT | MSG_PEEK | MSG_OOB) {
        return first;
    }
    let whole = [iovec { iov_base: b as _, iov_len: c }];
    let vectors = match is_vectored {
        // SAFETY: the kernel has just moved bytes by this header and its vectors, which are the program's.
        true => unsafe {
            let header = &*(b as *const msghdr);
            std::slice::from_raw_parts(header.msg_iov, header.msg_iovlen)
        },
        false => &whole,
    };
    let len = vectors.iter().map(|vector| vector.iov_len).sum();
    if first as usize >= len || sockopt::socket_type(borrow(fd as RawFd)) != Ok(SocketType::STREAM) {
        return first;
    }
    let plain = if is_send { libc::SYS_sendto } else { libc::SYS_recvfrom };
    until_done(len, |done| match rest_of_vector(vectors, done) {
        Some((start, len)) if done > 0 => blocking(plain, [fd, start, len, flags, 0, 0]),
        _ => first,
    })
}

/// The address and length of what is left of the vector that holds byte `offset`.
fn rest_of_vector(vectors: &[iovec], mut offset: usize) -> Option<(usize, usize)> {
    for vector in vectors {
        if offset < vector.iov_len {
            return Some((vector.iov_base as usize + offset, vector.iov_len - offset));
        }
        offset -= vector.iov_len;
    }
    None
}
