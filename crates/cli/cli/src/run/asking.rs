//! Runs a batch system's commands, whose server may be down or hang. This starts no thread.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, Read};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

/// Slurm's commands give up on their controller sooner.
const PATIENCE: Duration = Duration::from_secs(90);

/// What the command has printed, if it has succeeded.
pub(super) fn ask(command: &mut Command) -> io::Result<String> {
    let name = command.get_program().display().to_string();
    match answer(command, PATIENCE) {
        Ok((said, status)) if status.success() => Ok(said),
        Ok((_, status)) => Err(io::Error::other(format!("{name} has failed ({status})"))),
        Err(error) => Err(io::Error::other(format!("cannot run {name}: {error}"))),
    }
}

/// What the command has printed when it ends. It is killed once the time is up.
pub(super) fn answer(command: &mut Command, patience: Duration) -> io::Result<(String, ExitStatus)> {
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let (mut stdout, deadline) = (child.stdout.take().expect("it is piped"), Instant::now() + patience);
    let (mut said, mut buffer) = (Vec::new(), [0; 4096]);
    loop {
        let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
        match poll(&mut [PollFd::new(&stdout, PollFlags::IN)], left.as_ref()) {
            Err(rustix::io::Errno::INTR) => {}
            Ok(0) | Err(_) => break child.kill()?,
            Ok(_) => match stdout.read(&mut buffer)? {
                0 => break,
                len => said.extend(&buffer[..len]),
            },
        }
    }
    Ok((String::from_utf8_lossy(&said).into_owned(), child.wait()?))
}
