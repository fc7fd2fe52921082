//! Tells the agent which named files a rank had open or mapped at its cut.
//!
//! A restore opens them again by name. So the agent checks that the names still lead to the same bytes, and does not
//! call such a file settled.

use super::captured::{Captured, Object, Whereabouts};
use super::exchanged::Handle;
use super::inputs::is_system_file;
use super::process::{journal_fd, settings};
use crate::page::{Note, OpenFile, OpenFor};
use cutline_protocol::Epoch;
use rustix::fs::OFlags;
use rustix::mm::ProtFlags;
use std::collections::BTreeSet;
use std::io;
use std::os::unix::ffi::OsStrExt;

/// `others` are those of the rank's other processes.
pub(super) fn announce(captured: &Captured, others: Vec<OpenFile>, epoch: Epoch) -> io::Result<()> {
    Note::OpenFiles.write(journal_fd(), &(epoch, [list(captured), others].concat()))
}

/// This is part of the pause, so it makes no call.
pub(super) fn list(captured: &Captured) -> Vec<OpenFile> {
    let describe = |handle: Handle, whereabouts: &Whereabouts, purpose| match whereabouts {
        Whereabouts::Named(path)
            if !is_system_file(path.as_os_str().as_bytes())
                && !settings().layout.excludes(path)
                && !super::own_output::is_view(path) =>
        {
            let &(file, version) = captured.versions.get(&handle)?;
            Some(OpenFile { path: path.clone().into(), file, version, purpose, is_mapped: false })
        }
        _ => None,
    };
    let own = captured.descriptors.iter().filter(|it| !captured.borrowed.contains(&it.number));
    let opened = own.filter_map(|descriptor| {
        let Object::File { whereabouts, output, .. } = &descriptor.object else { return None };
        let purpose = match descriptor.flags.intersects(OFlags::WRONLY | OFlags::APPEND | OFlags::PATH) {
            _ if output.is_some() => OpenFor::Writing,
            true => OpenFor::Other,
            false => OpenFor::Reading,
        };
        describe(Handle::Descriptor(descriptor.number), whereabouts, purpose)
    });
    let code = captured.views.iter().map(|it| &it.0).filter(|it| it.access.contains(ProtFlags::EXEC));
    let code = BTreeSet::from_iter(code.map(|it| it.file));
    let mapped = captured.views.iter().filter_map(|(view, whereabouts)| {
        let purpose = match view.is_shared {
            true if view.is_writable() => OpenFor::Writing,
            true => OpenFor::Reading,
            false => OpenFor::PrivateMapping,
        };
        let file = describe(Handle::Mapping(view.file), whereabouts, purpose)?;
        Some(OpenFile { is_mapped: !code.contains(&view.file), ..file })
    });
    opened.chain(mapped).collect()
}
