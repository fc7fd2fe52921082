use super::*;
use crate::identity::FileId;
use crate::record::{Entry, Record};
use crate::recorder::output::{Kept, Output};
use crate::{Journal, Writer, WriterState};
use cutline_protocol::{Epoch, Incarnation, Rank, Secret};
use rustix::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// It can make no pad while that is set.
struct Process(Arc<AtomicBool>);

impl Writer for Process {
    fn state(&self) -> WriterState {
        let epoch = Epoch(0);
        WriterState {
            epoch,
            previous_epoch: epoch,
            newest_prepared: epoch,
            is_snapshot_open: false,
            may_defer_sync: false,
        }
    }

    fn is_leased(&self) -> bool {
        true
    }

    fn keep(&self, fd: OwnedFd) -> io::Result<Kept> {
        if self.0.load(SeqCst) { Err(Errno::NOSPC.into()) } else { Ok(Box::new(fd)) }
    }
}

fn outputs(place: &std::path::Path, is_full: &Arc<AtomicBool>) -> Option<[Output; 2]> {
    let journal = Journal::at(&place.join("journal"), Secret([1; 32]));
    journal.begin(Incarnation(1)).unwrap();
    rustix::fs::setxattr(place, "user.test", b"1", rustix::fs::XattrFlags::empty()).ok()?;
    let output =
        |rank| Output::new(journal.clone(), Incarnation(1), Rank(rank), Box::new(Process(is_full.clone())));
    Some([0, 1].map(|rank| output(rank).inspect(|it| _ = it.home().unwrap()).unwrap()))
}

fn name(number: u64) -> Name {
    Name { directory: FileId(1), name: (&"n".repeat(1 + number as usize * 4)).into() }
}

/// Two processes change the records of many names. Sheets outgrow their pads, and at times there is no room for another.
#[test]
fn every_reader_finds_what_was_stored_last_wherever_that_has_gone() {
    let (place, is_full) = (tempfile::tempdir().unwrap(), Arc::default());
    let Some(mut outputs) = outputs(place.path(), &is_full) else { return };
    let (records, mut model, mut random) = (outputs[0].records.clone(), BTreeMap::new(), 1u64);
    for step in 0..4000 {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
        let [number, kind, action] =
            [(20, 60), (32, 9), (44, 8)].map(|(shift, count)| (random >> shift) % count);
        let (name, kind, value) = (name(number), KINDS[1 + kind as usize], [step as u8; 32]);
        is_full.store(step % 400 > 300, SeqCst);
        let mut all = NameRecords::open(&records, &name, Form::Sheet).unwrap();
        if action < 2 {
            assert_eq!(all.remove(kind).unwrap(), model.remove(&(kind, name.clone())).is_some());
        } else {
            assert_eq!(
                all.create(kind, &(&name, value)).unwrap(),
                !model.contains_key(&(kind, name.clone()))
            );
            model.entry((kind, name.clone())).or_insert(value);
        }
        all.store(Some(&mut outputs[step % 2])).unwrap();
        let found = records.read::<(Name, [u8; 32])>(&Key::of_name(&name, kind)).unwrap();
        assert_eq!(found.map(|it| it.1), model.get(&(kind, name)).copied(), "step {step}");
    }
    let mut found = Vec::new();
    for kind in &KINDS[1..] {
        found.extend(
            records.all::<(Name, [u8; 32])>(&[kind]).unwrap().into_iter().map(|it| ((*kind, it.0), it.1)),
        );
    }
    found.sort();
    assert_eq!(found, Vec::from_iter(model));
    assert!(
        (1..60).contains(&records.sheets(&KINDS).unwrap().len()),
        "some names have sheets, and some have links"
    );
}

#[test]
fn the_first_sheet_of_a_name_wins_and_a_copy_without_attributes_still_says_what_the_name_had_led_to() {
    let place = tempfile::tempdir().unwrap();
    let Some(mut outputs) = outputs(place.path(), &Arc::default()) else { return };
    let records = outputs[0].records.clone();
    for number in 0..60 {
        for (process, entry) in [(0, Entry::Absent), (1, Entry::File(FileId(2))), (0, Entry::File(FileId(3)))]
        {
            let mut all = NameRecords::blank(&records, &name(number), Form::Sheet);
            all.create(NAME, &Record::Name(name(number), entry)).unwrap();
            assert_eq!(all.store(Some(&mut outputs[process])).is_ok(), entry == Entry::Absent);
        }
    }
    let copy = place.path().join("copy");
    assert!(
        std::process::Command::new("cp")
            .arg("-R")
            .args([&place.path().join("journal"), &copy])
            .status()
            .unwrap()
            .success()
    );
    for records in [records, Journal::at(&copy, Secret([1; 32])).records(Incarnation(1), Epoch(0))] {
        assert!((0..60).all(|it| records.entry(&name(it)).unwrap() == Some(Entry::Absent)));
        assert_eq!(records.all::<Record>(&[NAME]).unwrap().len(), 60);
    }
}
