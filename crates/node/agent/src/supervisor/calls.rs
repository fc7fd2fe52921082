//! Takes in the block's calls of `cutline after-commit`.

use super::SupervisorTask;
use cutline_protocol::after_commit::{Call, CallId};
use cutline_protocol::{BlockNews, RunFailure};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

impl SupervisorTask {
    pub(super) fn handle_call(&mut self, id: CallId, descriptors: Vec<OwnedFd>) {
        let mut call = match read_call(descriptors) {
            Ok(call) => call,
            // The caller has gone on, so only a restore makes it call again.
            Err(error) => {
                let reason = format!("a call of `cutline after-commit` could not be taken in: {error}");
                return self.report_run_failure(RunFailure::NodeFailed(reason));
            }
        };
        // Another machine may have the working directory at another path.
        let directory = Path::new(OsStr::from_bytes(&call.directory));
        if let Ok(inside) = directory.strip_prefix(&self.job_context.site.config.working_folder) {
            call.directory = inside.as_os_str().as_bytes().into();
        }
        self.calls.add(id, call);
        self.report_next_call();
    }

    pub(super) fn report_next_call(&mut self) {
        let next = self.calls.first();
        if std::mem::replace(&mut self.next_call, next) != next {
            self.report(BlockNews::NextCall(next));
        }
    }
}

fn read_call(mut descriptors: Vec<OwnedFd>) -> io::Result<Call> {
    let file = descriptors.pop().ok_or_else(|| io::Error::other("too few descriptors; raise `ulimit -n`"))?;
    let (mut file, mut bytes) = (File::from(file), Vec::new());
    file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
