//! Gives a restored rank's processes their parents, sessions and groups back, before each turns into the restorer.
//!
//! All of this but [`Forking::new`] and [`Roll::call`] runs between `fork` and `exec`, so it allocates nothing.

use cutline_guest::{AGENT_FD, IMAGE_FD, TREE_FD};
use cutline_protocol::processes::{Role, Tree};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpid, setpgid, setsid, waitid};
use std::io::{self, PipeReader, Read};
use std::os::fd::{AsRawFd, OwnedFd};

pub(super) struct Forking {
    tree: Tree,
    /// For each process that has not ended.
    images: Vec<Option<OwnedFd>>,
    roll: OwnedFd,
    agent: Pid,
}

/// Where each process writes its place in the tree and its id.
pub(super) struct Roll(PipeReader, usize);

fn succeeded(result: impl Into<i64>) -> io::Result<i64> {
    Some(result.into()).filter(|it| *it >= 0).ok_or_else(io::Error::last_os_error)
}

/// `None` in the child.
fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: there is one thread. The C library's function would take locks that the agent's other threads have held.
    Ok(Pid::from_raw(succeeded(unsafe { libc::syscall(libc::SYS_fork) })? as i32))
}

fn await_end(child: Pid, options: WaitIdOptions) -> io::Result<()> {
    Ok(retry_on_intr(|| waitid(WaitId::Pid(child), WaitIdOptions::EXITED | options)).map(drop)?)
}

/// Ends so that `wait` gives this status.
fn end_with(status: i32) -> ! {
    // SAFETY: these are plain system calls.
    unsafe {
        if libc::WIFSIGNALED(status) {
            libc::prctl(libc::PR_SET_DUMPABLE, 0);
            libc::signal(libc::WTERMSIG(status), libc::SIG_DFL);
            libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &0_u64, 0, size_of::<u64>());
            libc::kill(getpid().as_raw_pid(), libc::WTERMSIG(status));
        }
        libc::_exit(libc::WEXITSTATUS(status))
    }
}

impl Forking {
    /// `members` are their images, in the tree's order.
    pub(super) fn new(tree: Tree, leader: OwnedFd, members: Vec<OwnedFd>) -> io::Result<(Self, Roll)> {
        let aside = |fd: OwnedFd| rustix::io::fcntl_dupfd_cloexec(fd, TREE_FD + 1);
        let (mut leader, mut members) = (Some(leader), members.into_iter());
        let images = tree.iter().map(|branch| match branch.role {
            Role::Leader => leader.take(),
            Role::Member => members.next(),
            Role::Ended(_) => None,
        });
        let images = images.map(|image| image.map(aside).transpose()).collect::<Result<_, _>>()?;
        let ((reader, writer), count) = (io::pipe()?, tree.len());
        Ok((Self { tree, images, roll: aside(writer.into())?, agent: getpid() }, Roll(reader, count)))
    }

    /// For the root. It returns in every process that is to be restored.
    pub(super) fn run(&self) -> io::Result<()> {
        for orphan in self.children_of(None) {
            match fork()? {
                Some(parent) => await_end(parent, WaitIdOptions::empty())?,
                None if fork()?.is_some() => end_with(0),
                None => return self.become_process(orphan),
            }
        }
        self.become_process(0)
    }

    fn children_of(&self, parent: Option<usize>) -> impl Iterator<Item = usize> {
        (parent.unwrap_or(0) + 1..self.tree.len()).filter(move |index| self.tree[*index].parent == parent)
    }

    fn become_process(&self, index: usize) -> io::Result<()> {
        let (branch, pid) = (self.tree[index], getpid().as_raw_pid());
        for is_early in [true, false] {
            (branch.leads_session && !is_early).then(setsid).transpose()?;
            for child in
                self.children_of(Some(index)).filter(|it| self.tree[*it].precedes_session == is_early)
            {
                match (fork()?, self.tree[child].role) {
                    (None, _) => return self.become_process(child),
                    // Its signal must come now, when it is lost. If the program is yet to have one, the image holds that.
                    (Some(pid), Role::Ended(_)) => await_end(pid, WaitIdOptions::NOWAIT)?,
                    (Some(_), _) => {}
                }
            }
        }
        // Only now, since a child may be in the node's group. Those that are in another join it when they wake.
        (branch.founds_group && !branch.leads_session).then(|| setpgid(None, None)).transpose()?;
        rustix::io::write(&self.roll, [index as i32, pid].map(i32::to_ne_bytes).as_flattened())?;
        let image = match (branch.role, &self.images[index]) {
            (Role::Ended(status), _) => end_with(status),
            (_, image) => image.as_ref().ok_or(io::ErrorKind::InvalidData)?,
        };
        // SAFETY: these are plain system calls.
        unsafe {
            succeeded(libc::dup2(image.as_raw_fd(), IMAGE_FD))?;
            if branch.role == Role::Leader {
                libc::prctl(libc::PR_SET_PTRACER, self.agent.as_raw_pid() as libc::c_ulong);
                succeeded(libc::fcntl(AGENT_FD, libc::F_SETOWN, pid))?;
            }
        }
        Ok(())
    }
}

impl Roll {
    /// The processes' ids, in the tree's order. The [`Forking`] must have been dropped.
    pub(super) fn call(mut self) -> io::Result<Vec<i32>> {
        let mut entries = vec![[[0; 4]; 2]; self.1];
        self.0.read_exact(entries.as_flattened_mut().as_flattened_mut())?;
        entries.sort_by_key(|[index, _]| i32::from_ne_bytes(*index));
        Ok(entries.into_iter().map(|[_, pid]| i32::from_ne_bytes(pid)).collect())
    }
}
