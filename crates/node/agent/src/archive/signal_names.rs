//! A signal for the ranks that the archive's note may lack, told by the name of an empty file.
//!
//! A signal is passed on only once a later allocation would learn of it. A full disk still takes a name, and the job's undo
//! journal takes one while the archive hangs. Only the newest signal is kept, since a snapshot that has it has all.

use super::Kind;
use cutline_protocol::signals::{Note, Recipients, Signal};
use cutline_protocol::{Epoch, Record};
use std::io;
use std::path::{Path, PathBuf};

/// Durably.
pub(crate) fn leave(directory: &Path, record: &Record) -> io::Result<()> {
    let Some(Note { signal, after, unix_ms, .. }) = record.signals.0.last() else { return Ok(()) };
    let found = list(directory, record)?;
    if found.iter().all(|(_, it)| it.signal.id != signal.id) {
        let name = format!(
            "{}{}-{after}-{unix_ms}-{}-{}",
            Kind::Signal.prefix(),
            record.job.0,
            signal.id,
            signal.number
        );
        cutline_private::create_file(&directory.join(name))?.sync_all()?;
    }
    cutline_private::sync_directory(directory)?;
    // A coordinator that has been replaced must not remove its successor's.
    let older = found
        .iter()
        .filter(|(_, it)| (it.after, it.unix_ms) < (*after, *unix_ms) && it.signal.id != signal.id);
    older.for_each(|(path, _)| _ = std::fs::remove_file(path));
    Ok(())
}

/// Adds to `record` the signal that it has not heard of, if there is one.
pub(crate) fn add_to(directory: &Path, record: &mut Record) -> io::Result<()> {
    let newest =
        list(directory, record)?.into_iter().map(|(_, it)| it).max_by_key(|it| (it.after, it.unix_ms));
    let is_news =
        |new: &Note| record.signals.0.iter().all(|it| it.signal.id != new.signal.id && it.after <= new.after);
    record.signals.0.extend(newest.filter(is_news));
    Ok(())
}

fn list(directory: &Path, record: &Record) -> io::Result<Vec<(PathBuf, Note)>> {
    let parse = |path: PathBuf| {
        let numbers = path.file_name()?.to_str()?.strip_prefix(Kind::Signal.prefix())?.split('-');
        let numbers = numbers.map(|it| it.parse().ok()).collect::<Option<Vec<u64>>>()?;
        let [job, after, unix_ms, id, number] = numbers[..] else { return None };
        let signal = Signal { id, number: number as i32, to: Recipients::Nobody, incarnation: None };
        (job == record.job.0)
            .then_some((path, Note { signal, after: Epoch(after), unix_ms, is_released: true }))
    };
    Ok(super::names::list(directory)?.into_iter().filter_map(parse).collect())
}

#[test]
fn a_note_learns_of_the_newest_signal_of_its_own_job() {
    let (directory, silent) = (cutline_fuzz::scratch_folder(), Record::default());
    let with_signal = |id: u64| {
        let signal = Signal { id, number: 12, to: Recipients::Nobody, incarnation: None };
        let note = Note { signal, after: Epoch(id), unix_ms: id, is_released: true };
        Record { signals: cutline_protocol::signals::Notes(vec![note]), ..Record::default() }
    };
    [9, 10, 8].into_iter().for_each(|id| leave(directory.path(), &with_signal(id)).unwrap());
    let completed = |mut record| add_to(directory.path(), &mut record).map(|()| record).unwrap();
    assert_eq!(completed(silent.clone()), with_signal(10));
    assert_eq!(completed(with_signal(10)), with_signal(10));
    assert_eq!(completed(with_signal(11)), with_signal(11));
    assert_eq!(completed(Record { job: cutline_protocol::JobId(7), ..silent }).signals.0, []);
}
