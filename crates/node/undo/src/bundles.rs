//! Lets the records of one name share a disk block.
//!
//! On ext4 each record takes a block, and freeing one may wait for the disk. But a call knows most of its records when it
//! makes the first. So that link holds them all, as a *bundle*. Each is signed for its own key, and counts only once a link
//! has that key. Such a link is an *alias*, whose target is the bundle's name, and it takes no block. A record that turns
//! out otherwise than foreseen is stored as any other. See journal/file-costs.md.

use crate::codec::{Code, code_of};
use crate::link;
use crate::record::Key;
use crate::records::Records;
use serde::Serialize;
use std::collections::BTreeMap;
use std::io;

/// A bundle's text begins with this.
const MARK: u8 = b'*';

/// The records in the bundles that one process has made in one epoch, each with its bundle's kind.
#[derive(Default)]
pub(crate) struct Foreseen(BTreeMap<Code, &'static str>);

impl Foreseen {
    /// As [`Records::create`], for a record of this `kind`, which stays for as long as the job runs in its epoch.
    /// `next` are [signed](Records::sign) records of the same name.
    pub(crate) fn create_holder(
        &mut self,
        records: &Records,
        (key, kind): (&Key, &'static str),
        value: &impl Serialize,
        next: &[Vec<u8>],
    ) -> io::Result<bool> {
        let held = create(records, key, records.sign(key, value), next)?;
        self.0.extend(held.iter().flatten().map(|code| (*code, kind)));
        Ok(held.is_some())
    }

    /// As [`Records::create`].
    pub(crate) fn create(
        &mut self,
        records: &Records,
        key: &Key,
        value: &impl Serialize,
    ) -> io::Result<bool> {
        self.create_with_next(records, key, value, &[]).map(|held| held.is_some())
    }

    /// Likewise. None if it was not the first, and else those of `next` that the new link holds too.
    pub(crate) fn create_with_next(
        &mut self,
        records: &Records,
        key: &Key,
        value: &impl Serialize,
        next: &[Vec<u8>],
    ) -> io::Result<Option<Vec<Code>>> {
        let signed = records.sign(key, value);
        let Some(kind) = self.0.remove(&code_of(&signed)) else { return create(records, key, signed, next) };
        let holder = format!("{}.{kind}", stem(&key.name));
        Ok(records.create_with(key, |path| link::make_alias(&holder, path))?.then(Vec::new))
    }
}

fn create(records: &Records, key: &Key, signed: Vec<u8>, next: &[Vec<u8>]) -> io::Result<Option<Vec<Code>>> {
    let text = |count: usize| {
        let all = Vec::from_iter([&signed].into_iter().chain(&next[..count]));
        postcard::to_extend(&all, vec![MARK]).expect("records are plain data")
    };
    let largest = (1..=next.len())
        .rev()
        .map(|count| (count, text(count)))
        .find(|it| it.1.len() <= link::TEXT_BYTES_MAX);
    // A record by itself may need no block of a full disk.
    if let Some((count, text)) = largest
        && let Ok(is_first) = records.create_with(key, |path| link::make_spelt(&text, path))
    {
        return Ok(is_first.then(|| next[..count].iter().map(|it| code_of(it)).collect()));
    }
    Ok(records.create_signed(key, signed)?.then(Vec::new))
}

fn stem(name: &str) -> &str {
    name.split('.').next().unwrap_or(name)
}

/// Whether the link called `name` leads to another record of the same name.
pub(crate) fn is_alias(name: &str, target: &[u8]) -> bool {
    str::from_utf8(target).is_ok_and(|it| stem(it) == stem(name) && !it.contains('/'))
}

/// The signed records in a link's text. None if that is no bundle.
pub(crate) fn split(text: &[u8]) -> Option<Vec<&[u8]>> {
    Some(postcard::from_bytes(text.strip_prefix(&[MARK])?).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::FileId;
    use cutline_protocol::{Epoch, Incarnation, Secret};

    #[test]
    fn a_foreseen_record_counts_only_once_it_is_made_and_then_takes_no_block() {
        let place = tempfile::tempdir_in("/dev/shm").unwrap();
        let records = Records::new(place.path(), &Secret([1; 32]), Incarnation(1), Epoch(1));
        let keys = ["first", "right", "wrong", "long", "forged"].map(|kind| Key::of_file(FileId(7), kind));
        let ([first, right, wrong, long, forged], mut foreseen) = (&keys, Foreseen::default());
        let (read, many) = (|key| records.read::<String>(key), "x".repeat(300));
        let next = [records.sign(right, &"two"), records.sign(wrong, &"three"), records.sign(long, &many)];
        assert!(foreseen.create_holder(&records, (first, "first"), &"one", &next).unwrap());
        assert!(!foreseen.create_holder(&records, (first, "first"), &"other", &next).unwrap());
        assert_eq!(records.all::<String>(&["first", "right", "wrong", "long"]).unwrap(), ["one"]);

        for (key, value, is_short) in [(right, "two", true), (wrong, "four", false), (long, &many, false)] {
            assert!(foreseen.create(&records, key, &value).unwrap());
            assert!(!foreseen.create(&records, key, &value).unwrap());
            assert_eq!(read(key).unwrap().as_deref(), Some(value));
            let path = records.path(key);
            assert!(path.exists() && is_short == (path.read_link().unwrap().as_os_str().len() < 60));
        }
        link::make_alias(&first.name, &records.path(forged)).unwrap();
        assert!(read(forged).is_err());
        // As a commit may, while somebody reads.
        records.remove(first).unwrap();
        assert_eq!(read(right).unwrap(), None);
    }
}
