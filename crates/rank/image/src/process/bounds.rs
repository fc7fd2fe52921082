//! Where the kernel believes the heap, the command line and the environment to be.
//!
//! Left at the restorer's values, the next `brk` would hand `malloc` memory in another place altogether.

use crate::kernel::{self, call};
use std::ffi::CStr;
use std::io;

pub(super) struct Bounds {
    addresses: [usize; 11],
    auxiliary_vector: Vec<u8>,
}

/// The kernel's `prctl_mm_map`.
#[repr(C)]
struct Request {
    addresses: [usize; 11],
    auxiliary_vector: *const u8,
    auxiliary_vector_bytes: u32,
    executable: i32,
}

/// The field of `stat` for each address of a request. The break, which is not there, starts as its lower end.
const STAT_FIELDS: [usize; 11] = [26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51];
const BREAK: usize = 5;
const ARGUMENTS_START: usize = 7;
const ARGUMENTS_END: usize = 8;

/// Makes `name` the calling thread's name, and the process's whole command line.
pub fn retitle(name: &CStr) -> io::Result<()> {
    // The kernel reads a command line only from anonymous memory.
    let line = name.to_bytes_with_nul().to_vec().leak().as_ptr_range();
    let mut bounds = Bounds::note()?;
    bounds.addresses[ARGUMENTS_START] = line.start as usize;
    bounds.addresses[ARGUMENTS_END] = line.end as usize;
    bounds.put_back()?;
    Ok(rustix::thread::set_name(name)?)
}

impl Bounds {
    pub(super) fn note() -> io::Result<Self> {
        let stat = kernel::read(c"/proc/thread-self/stat")?;
        let mut addresses = [0; 11];
        for (address, field) in addresses.iter_mut().zip(STAT_FIELDS) {
            let value = kernel::stat_field(&stat, field).and_then(|value| value.parse().ok());
            *address = value.ok_or(io::ErrorKind::InvalidData)?;
        }
        // SAFETY: asking for a break of zero changes nothing, and returns the present one.
        addresses[BREAK] = unsafe { call(libc::SYS_brk, [0])? };
        Ok(Self { addresses, auxiliary_vector: kernel::read(c"/proc/thread-self/auxv")? })
    }

    pub(super) fn put_back(&self) -> rustix::io::Result<()> {
        // An older kernel has room for fewer entries. Those that it never knew come last.
        let room_bytes = kernel::read(c"/proc/thread-self/auxv")?.len();
        let request = Request {
            addresses: self.addresses,
            auxiliary_vector: self.auxiliary_vector.as_ptr(),
            auxiliary_vector_bytes: self.auxiliary_vector.len().min(room_bytes) as u32,
            // Changing the executable is the only part that needs a privilege.
            executable: -1,
        };
        let (option, part) = (libc::PR_SET_MM as usize, libc::PR_SET_MM_MAP as usize);
        // SAFETY: the addresses describe this process's memory.
        unsafe { call(libc::SYS_prctl, [option, part, &raw const request as usize, size_of::<Request>()]) }
            .map(drop)
    }
}
