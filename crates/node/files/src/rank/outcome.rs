//! Records what a call has done. The call cannot be made again, and the program must not go on without the record, or a
//! script's taking of the result would pass for a call that was never made.

use super::kernel::nap_ns;
use super::operation::is_full;
use super::process::{has_job_ended, hooks, page, warn};
use std::io;

const NAP_NS: u64 = 200_000_000;
/// As long as a rollback waits for room. No snapshot can come meanwhile, so if only a commit would make room, a restore must.
const NAPS_MAX: u32 = 250;

/// Other threads may have taken the last descriptors.
fn lacks_room(error: &io::Error) -> bool {
    is_full(error) || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Repeats `record` until there is room. If it cannot be done, the rank fails, as if it had died in its call on `what`.
pub(super) fn record_outcome(what: impl Fn() -> String, mut record: impl FnMut() -> io::Result<()>) {
    let mut naps = 0;
    loop {
        match record() {
            Err(_) if has_job_ended() => return,
            // Either the lease comes back, or a restore ends this process.
            Err(error) if !page().is_leased() || error.kind() == io::ErrorKind::Interrupted => {
                nap_ns(2_000_000)
            }
            Err(error) if lacks_room(&error) && naps < NAPS_MAX => {
                naps += 1;
                warn(Some(format!("waits for room to journal its change of {}: {error}", what())));
                nap_ns(NAP_NS);
            }
            Err(error) => {
                return (hooks().fail)(&format!("could not journal its change of {}: {error}", what()));
            }
            Ok(()) if naps > 0 => return warn(None),
            Ok(()) => return,
        }
    }
}
