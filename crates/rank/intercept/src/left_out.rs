//! Ends the job at a system call on memory that is under `cutline_leave_out`.
//!
//! The program's own use of such memory crashes. The kernel only fails the call or cuts it short, and a program that
//! does not check its writes would go on with short output.

use crate::refusal::refuse;
use crate::table::{self, Row};
use cutline_guest::detour::Arguments;
use cutline_guest::pointers::read;
use cutline_image::scratch;
use libc::c_long;

/// No structure that a call takes is longer, and no path.
const STRUCTURE_BYTES_MAX: usize = 4096;

/// Comes after each of the program's calls.
#[inline]
pub(crate) fn check(number: c_long, arguments: &Arguments, row: &Row, result: isize) {
    if scratch::was_ever_used() {
        check_now(number, arguments, row, result);
    }
}

#[cold]
fn check_now(number: c_long, arguments: &Arguments, row: &Row, result: isize) {
    let has_faulted = result == -libc::EFAULT as isize;
    let meets = |[start, len_bytes]: [usize; 2]| scratch::meets(start..start.saturating_add(len_bytes));
    let is_short =
        || buffers(number, arguments).fold(0, |sum: usize, it| sum.saturating_add(it[1])) > result as usize;
    if (has_faulted && arguments.iter().any(|&start| meets([start, STRUCTURE_BYTES_MAX])))
        || ((has_faulted || (result > 0 && is_short())) && buffers(number, arguments).any(meets))
    {
        refuse(
            table::describe(number, arguments, row),
            "uses memory that is left out by cutline_leave_out",
            "call cutline_keep on that memory first",
        );
    }
}

/// The start and the length of each buffer of a call that may move only a part of its bytes.
fn buffers(number: c_long, &[first, second, third, ..]: &Arguments) -> impl Iterator<Item = [usize; 2]> {
    use libc::{SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2};
    use libc::{SYS_read, SYS_readv, SYS_recvfrom, SYS_sendto, SYS_vmsplice, SYS_write, SYS_writev};
    #[expect(non_upper_case_globals, reason = "the names of system calls are the C library's")]
    let (only, [vectors, count]) = match number {
        SYS_read | SYS_write | SYS_pread64 | SYS_pwrite64 | SYS_sendto | SYS_recvfrom => {
            (Some([second, third]), [0, 0])
        }
        SYS_readv | SYS_writev | SYS_preadv | SYS_pwritev | SYS_preadv2 | SYS_pwritev2 | SYS_vmsplice => {
            (None, [second, third])
        }
        libc::SYS_getrandom => (Some([first, second]), [0, 0]),
        libc::SYS_getdents64 => (Some([second, third as u32 as usize]), [0, 0]),
        libc::SYS_sendmsg | libc::SYS_recvmsg => {
            (None, read(second).map_or([0, 0], |[_, _, vectors, count]: [usize; 4]| [vectors, count]))
        }
        _ => (None, [0, 0]),
    };
    let indices = 0..(count as u32 as usize).min(libc::UIO_MAXIOV as usize);
    only.into_iter()
        .chain(indices.map_while(move |index| read(vectors.wrapping_add(index * size_of::<libc::iovec>()))))
}
