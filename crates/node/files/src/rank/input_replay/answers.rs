//! Stops a rank at the second delivery under one name, if the first has come while lost work was being redone.
//!
//! A script that answers the job meets a repeated request twice, and no file call tells which request a delivery answers.
//! Any file may be a request, and so may a line in one. So nothing is guessed: each new version of another program's file counts,
//! whether the rank finds it by a look, an open, a rename or a read.
//!
//! A script that has heard of a commit between the two has waited for it. No time excuses the second, since a script may be slow.
//! Only under `--if-taken redo` is a name forgotten, if the rank still goes on without a delivery there a whole interval later.

use super::super::process::{page, settings};
use super::super::readers;
use super::noting::COPY_BYTES_MAX;
use super::owners::may_ever_have_written;
use super::{domain_of_input, what_is_at};
use crate::agent::is_name_of_output;
use crate::places::Domain;
use crate::read_counts::Counter;
use cutline_guest::stack::with_room;
use cutline_protocol::Epoch;
use cutline_undo::identity::{Inode, Status, kernel_name};
use cutline_undo::reads::{Read, Version, name_at, steps_to};
use cutline_undo::{Journal, Name};
use rustix::fd::AsFd;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The doubt lasts for so many snapshots after the lost work has been redone.
const DOUBTED_SNAPSHOTS: u64 = 4;
/// A rank may look for a stale answer, make its request, and look again.
const VAIN_ROUNDS_MAX: u8 = 2;
/// The operating system's services keep their files there.
const SERVICES: [&str; 6] = ["/run", "/var/run", "/var/lib", "/var/cache", "/var/db", "/var/log"];

// The keys of counters, which are part of the rank's image.
/// How many files the rank has put in place, and whether the last may have been a repeated request.
const PUTS: &str = "\0puts";
const MAY_BE_WAITING: &str = "\0may be waiting";
/// The [`moment`] of that, and the last at which the job was found to be redoing.
const PUT_AT: &str = "\0put at";
const REDOING_AT: &str = "\0redoing at";

/// What the rank has last found under a name. These are all short hashes.
#[derive(Clone, Copy, Default, PartialEq)]
struct Seen {
    file: u16,
    /// Of its size and time. It is 0 if the rank has never found a file there.
    version: u32,
    /// The rank has found the name empty since, or has emptied it, after so many puts.
    gone_at: Option<u8>,
    /// How often it has put a file in place between two such looks.
    vain_rounds: u8,
}

/// A delivery that may have answered a repeated request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct First {
    entry: u16,
    /// Of its bytes, if a script has taken a file of the lost work. Otherwise 0.
    bytes: u16,
    epoch: u16,
    puts: u8,
    /// The rank has waited for it after a request of which no script had heard that it was committed.
    is_unconfirmed: bool,
    /// Since the second cut after it, the rank has looked in vain after so many different puts.
    vain_rounds: u8,
}

impl Seen {
    fn of(it: Version) -> Self {
        let version = xxh3_64_with_seed(&it.modified_ns.to_le_bytes(), it.size_bytes) as u32 | 1;
        Self { file: xxh3_64(&it.file.0.to_le_bytes()) as u16, version, gone_at: None, vain_rounds: 0 }
    }

    fn unpack(word: u64) -> Self {
        let gone_at = (word & 1 != 0).then_some((word >> 8) as u8);
        Self {
            version: (word >> 32) as u32,
            file: (word >> 16) as u16,
            gone_at,
            vain_rounds: word as u8 >> 1,
        }
    }

    fn pack(self) -> u64 {
        let gone_at = self.gone_at.map_or(0, |it| u64::from(it) << 8 | 1);
        u64::from(self.version) << 32
            | u64::from(self.file) << 16
            | u64::from(self.vain_rounds) << 1
            | gone_at
    }

    fn after_vain_look(self, puts: u8) -> Self {
        let has_gone_on = self.gone_at.is_some_and(|it| it != puts) && self.vain_rounds < VAIN_ROUNDS_MAX;
        Self { gone_at: Some(puts), vain_rounds: self.vain_rounds + u8::from(has_gone_on), ..self }
    }

    /// A rollback may rebuild a file, so another identity counts only if the name has been empty.
    fn is_followed_by(self, now: Self) -> bool {
        self.version != now.version || (self.file != now.file && self.gone_at.is_some())
    }
}

impl First {
    fn unpack(word: u64) -> Option<Self> {
        (word & 1 != 0).then_some(Self {
            entry: (word >> 48) as u16,
            bytes: (word >> 32) as u16,
            epoch: (word >> 16) as u16,
            puts: (word >> 8) as u8,
            is_unconfirmed: word & 2 != 0,
            vain_rounds: word as u8 >> 2,
        })
    }

    fn pack(self) -> u64 {
        let last =
            u16::from_be_bytes([self.puts, self.vain_rounds << 2 | u8::from(self.is_unconfirmed) << 1 | 1]);
        [self.entry, self.bytes, self.epoch, last].into_iter().fold(0, |all, it| all << 16 | u64::from(it))
    }

    fn epoch(self) -> Epoch {
        let now = page().epoch().0;
        Epoch(now.saturating_sub((now as u16).wrapping_sub(self.epoch).into()))
    }

    /// For a look that has found nothing new, after that cut. None if the name can be forgotten.
    fn after_vain_look(self, puts: u8, stops_if_taken: bool) -> Option<Self> {
        let vain_rounds = self.vain_rounds + u8::from(self.vain_rounds == 0 || puts != self.puts);
        let next = Self { vain_rounds: vain_rounds.min(VAIN_ROUNDS_MAX), puts, ..self };
        (stops_if_taken || vain_rounds <= VAIN_ROUNDS_MAX).then_some(next)
    }

    /// Whether a further delivery may answer the same request. `has_heard` is None unless a script has ever asked for a commit.
    fn may_be_repeated_by(self, bytes: u16, has_heard: Option<bool>, stops_if_taken: bool) -> bool {
        let is_confirmed = has_heard == Some(true) && !self.is_unconfirmed;
        !is_confirmed && (stops_if_taken || (self.bytes != 0 && self.bytes == bytes))
    }
}

/// None if the table is full, since a shared counter numbers the opens of other paths.
fn counter(key: &str) -> Option<&'static AtomicU64> {
    Some(page().reads.counter(key.as_ref())).filter(|it| it.is_own()).map(|it| &it.count)
}

fn value(key: &str) -> u64 {
    if page().reads.has_counter(key.as_ref()) { page().reads.count(key.as_ref()) } else { 0 }
}

fn set(key: &str, value: u64) {
    counter(key).inspect(|it| it.store(value, SeqCst));
}

/// The incarnation, and an epoch.
fn moment(epoch: u64) -> u64 {
    settings().incarnation.0 << 32 | u64::from(epoch as u32)
}

/// That is looked up once in each epoch, until the answer is no.
fn is_redoing() -> bool {
    let (known, now, no) = (value(REDOING_AT), moment(page().epoch().0), moment(u64::MAX));
    if settings().incarnation.0 == 1 || [now, no].contains(&known) {
        return known == now;
    }
    let since = Epoch(page().epoch().0.saturating_sub(DOUBTED_SNAPSHOTS));
    let has_any = with_room(|| {
        settings().layout.journals().any(|it| it.1.has_redone_output_since(since).unwrap_or(true))
    });
    set(REDOING_AT, if has_any { now } else { no });
    has_any
}

fn is_in_doubt() -> bool {
    value(MAY_BE_WAITING) != 0 || is_redoing()
}

/// The newest commit of which a script has heard, by `cutline confirm` or the like. None if none has ever asked.
fn newest_told() -> io::Result<Option<Epoch>> {
    match settings().layout.journal(Domain::Shared) {
        Some(journal) => journal.newest_told(),
        // It may have asked on another machine.
        None => Ok(Some(Epoch(page().newest_sealed.load(SeqCst)))),
    }
}

/// The rank is about to make, write, rename or link a file, which may be a request.
pub(super) fn handle_putting(name: &Path) {
    let _shield = cutline_guest::CriticalSection::raise();
    if settings().incarnation.0 > 1 && !settings().layout.excludes(name) {
        counter(PUTS).map(|it| it.fetch_add(1, SeqCst));
        set(PUT_AT, moment(page().epoch().0));
        set(MAY_BE_WAITING, is_redoing().into());
    }
}

/// What lost work has done at a name.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lost {
    Nothing,
    HasLooked,
    /// It has had this very answer, which was judged then.
    HasFoundThis,
}

/// Whether the last look at the name that `key` counts has found a file.
pub(super) fn has_just_found(key: &Path) -> bool {
    let seen =
        page().reads.has_counter(key).then(|| Seen::unpack(page().reads.counter(key).seen.load(SeqCst)));
    seen.is_some_and(|it| it.version != 0 && it.gone_at.is_none())
}

/// Whether it has found that very `version`.
pub(super) fn has_just_found_the_same(key: &Path, version: Version) -> bool {
    has_just_found(key) && Seen::unpack(page().reads.counter(key).seen.load(SeqCst)) == Seen::of(version)
}

/// The program is shown this `version` at `name`, or no file. `key` is that of the counter which remembers it.
pub(super) fn handle_finding(
    (name, key): (&Path, &Path),
    version: Option<Version>,
    lost: Lost,
) -> io::Result<()> {
    if !page().reads.has_counter(key) && version.is_none() {
        return Ok(());
    }
    let (counter, puts) = (page().reads.counter(key), value(PUTS) as u8);
    if !counter.is_own() {
        return Ok(());
    }
    let last = Seen::unpack(counter.seen.load(SeqCst));
    let now = version.map_or(last.after_vain_look(puts), Seen::of);
    // Another of the rank's processes may be dealing with the same finding.
    let is_ours = counter.seen.swap(now.pack(), SeqCst) == last.pack();
    let first = First::unpack(counter.first.load(SeqCst));
    // A script may take several writes over one delivery, and the rank may look between them.
    let is_same_delivery =
        first.is_some_and(|it| it.vain_rounds == 0 && it.puts == puts && last.file == now.file);
    match (version.filter(|_| is_ours && last.is_followed_by(now) && !is_same_delivery), first) {
        (Some(version), _) if first.is_some() || is_in_doubt() => {
            meet((name, counter), version, (last, first), lost).inspect_err(|_| {
                // The call is made again.
                counter.seen.store(last.pack(), SeqCst);
            })?;
        }
        (None, Some(first)) if page().epoch().0 >= first.epoch().0 + 2 => {
            counter
                .first
                .store(first.after_vain_look(puts, settings().stops_if_taken).map_or(0, First::pack), SeqCst);
        }
        _ => {}
    }
    Ok(())
}

/// For a new `version` at `name`.
fn meet(
    (name, counter): (&Path, &Counter),
    version: Version,
    (last, first): (Seen, Option<First>),
    lost: Lost,
) -> io::Result<()> {
    let (Some(found), epoch) = (Found::at(name, version)?, page().epoch().0) else { return Ok(()) };
    if let Some(first) = first.filter(|_| lost != Lost::HasFoundThis)
        && found.is_another_programs(name, first)?
    {
        let has_heard = newest_told()?.map(|it| it > first.epoch());
        if first.may_be_repeated_by(found.bytes()?, has_heard, settings().stops_if_taken) {
            stop(name);
        }
    }
    let put_at = value(PUT_AT);
    let is_unconfirmed = lost != Lost::Nothing
        && last.gone_at == Some(value(PUTS) as u8)
        && put_at >> 32 == settings().incarnation.0
        && newest_told()?.is_none_or(|it| moment(it.0) <= put_at);
    let is_steering = last.vain_rounds == VAIN_ROUNDS_MAX;
    let next = First {
        entry: found.entry,
        bytes: if is_in_doubt() && !is_steering && found.is_worth_a_hash()? { found.bytes()? } else { 0 },
        epoch: epoch as u16,
        puts: value(PUTS) as u8,
        is_unconfirmed,
        vain_rounds: 0,
    };
    counter.first.store(if is_in_doubt() { next.pack() } else { 0 }, SeqCst);
    Ok(())
}

/// A version that has come since the job began.
struct Found {
    domain: Domain,
    journal: Journal,
    real: PathBuf,
    entry: u16,
    version: Version,
    /// None if redone work is shown a version that has gone since.
    file: Option<(Inode, Status)>,
}

impl Found {
    fn at(name: &Path, version: Version) -> io::Result<Option<Self>> {
        let Some((file, status)) = what_is_at(name)? else { return Ok(None) };
        let real = kernel_name(file.fd.as_fd())?;
        let is_service = |it: &&str| real.starts_with(it) && !settings().working_directory.starts_with(it);
        let domain = domain_of_input(&real, file.file_system.medium());
        let Some(domain) = domain.filter(|_| !SERVICES.iter().any(is_service)) else { return Ok(None) };
        let journal = settings().layout.nearest(domain).1;
        let Some(Name { directory, name }) = name_at(&real) else { return Ok(None) };
        let entry = xxh3_64_with_seed(name.as_os_str().as_encoded_bytes(), directory.0) as u16;
        let is_it = (status.size_bytes(), status.modified_ns()) == (version.size_bytes, version.modified_ns);
        let is_new = journal.created_ns().is_ok_and(|it| it <= version.changed_ns);
        Ok(is_new.then(|| Self {
            domain,
            journal,
            real,
            entry,
            version,
            file: is_it.then_some((file, status)),
        }))
    }

    /// In this order, since a file is listed before the commit that removes its records.
    fn is_another_programs(&self, name: &Path, first: First) -> io::Result<bool> {
        let (journal, Version { modified_ns, changed_ns, .. }) = (&self.journal, self.version);
        // Each machine has its own copy, and a job script may have made that anew.
        if self.domain != Domain::Shared && changed_ns < page().reads.restored_ns.load(SeqCst) {
            return Ok(false);
        }
        // The job may itself have led the path to another file, by a link or a directory on its way.
        if first.entry != self.entry {
            let is_rerouted =
                |found, step: PathBuf| io::Result::Ok(found || journal.has_record_of_name(&step)?);
            if !(journal.created_ns()?..=changed_ns).contains(&modified_ns)
                || steps_to(name).into_iter().try_fold(false, is_rerouted)?
            {
                return Ok(false);
            }
        }
        let is_filled = |it| journal.may_have_filled(settings().incarnation, &it);
        let is_own = name_at(&self.real).map_or(Ok(true), is_filled)?
            || may_ever_have_written(journal, self.version.file)?
            || is_name_of_output(journal, &self.real)?;
        // The job runs on, and may have put another directory there.
        let is_there = || Found::at(name, self.version).map(|it| it.is_some_and(|it| it.entry == self.entry));
        Ok(!is_own && is_there()?)
    }

    fn is_worth_a_hash(&self) -> io::Result<bool> {
        Ok(!settings().stops_if_taken
            && self.journal.all_lost_changes()?.iter().any(|it| it.has_lost_a_file()))
    }

    /// A hash of its start, or 0 if that cannot be read.
    fn bytes(&self) -> io::Result<u16> {
        let Some((file, status)) = self.file.as_ref().filter(|_| !settings().stops_if_taken) else {
            return Ok(0);
        };
        let mut read = Read::of_file(&self.real, &self.real, file.id, *status);
        read.size_bytes = read.size_bytes.min(COPY_BYTES_MAX[0]);
        match readers::with(file.id, file.fd.as_fd(), |fd| read.take_hash(fd)) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(0),
            hashed => {
                hashed.map(|()| read.hash.map_or(0, |it| (it as u16 ^ status.size_bytes() as u16).max(1)))
            }
        }
    }
}

fn stop(name: &Path) {
    let name = name.display();
    let (finding, option) = match settings().stops_if_taken {
        true => ("delivered for the second time", "--if-taken redo".into()),
        false => ("with the same bytes for the second time", format!("--exclude {name}")),
    };
    super::stop_for_outsider(&format!(
        "has redone lost work, and now finds {name} {finding}, which may be a second answer to a repeated request; the last \
         commit is intact; take that answer away if it is one, and run the same command with {option}"
    ));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_delivery_stops_the_run_unless_it_was_confirmed_or_the_user_has_allowed_it() {
        // Whether a script has heard of a commit in between, and the first deliveries that a second then stops for.
        for (stops_if_taken, has_heard, stopping) in [
            (true, None, "plain unconfirmed same"),
            (true, Some(false), "plain unconfirmed same"),
            (true, Some(true), "unconfirmed"),
            (false, None, "same"),
            (false, Some(true), ""),
        ] {
            for kind in ["plain", "unconfirmed", "same"] {
                let bytes = if kind == "same" { 7 } else { 0 };
                let first = First { bytes, is_unconfirmed: kind == "unconfirmed", ..First::default() };
                let stops =
                    First::unpack(first.pack()).unwrap().may_be_repeated_by(7, has_heard, stops_if_taken);
                assert_eq!(stops, stopping.contains(kind), "{stops_if_taken} {has_heard:?} {kind}");
            }
        }
    }

    #[test]
    fn a_name_is_forgotten_only_with_the_users_leave_and_when_the_rank_has_gone_on_without_a_delivery() {
        for (puts, is_forgotten) in [([1, 1, 1, 1], false), ([1, 2, 2, 2], false), ([1, 1, 2, 3], true)] {
            for stops_if_taken in [false, true] {
                let look = |it: First, puts| First::unpack(it.after_vain_look(puts, stops_if_taken)?.pack());
                let kept = puts.into_iter().try_fold(First::default(), look);
                assert_eq!(kept.is_none(), is_forgotten && !stops_if_taken, "{puts:?}");
            }
        }
    }
}
