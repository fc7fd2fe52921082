//! A tender's memory and other tenders' cards, and every judgement that it then makes from them.

use super::card::Card;
use super::memory::Memory;
use super::scene::fixtures::*;
use super::{founding, homecoming, succession};
use cutline_fuzz::{check, reseal, scratch_folder};
use std::fs;

fn judge(cards: &[Card]) {
    let scene = scene(2, 1, cards);
    let _ = (founding::explain(&scene), cards.iter().any(|card| scene.own.defers_to(card)));
    founding::next_step(&scene).and_then(|(step, _)| founding::take(step, &scene, 1));
    if let Some(council) = scene.open_council() {
        let _ = (succession::removal(&scene, council), succession::growth(&scene, council));
        let _ = (homecoming::on_return(&scene, council), homecoming::may_go_alone(&scene, council));
        let _ = (homecoming::explain(&scene, council), homecoming::shortage(&scene, council));
    }
}

#[test]
fn tender_memory() {
    let (folder, open) = (scratch_folder(), council(&[1, 2, 3]));
    let memory =
        Memory { seat: Some(seat(1)), council: Some(open.clone()), progress: 9, ..Memory::default() };
    memory.save(folder.path()).unwrap();
    let file = folder.path().join("tender");
    check("tender_memory", &[fs::read(&file).unwrap()], |bytes| {
        fs::write(&file, reseal(bytes)).unwrap();
        let Ok(Memory { seat, council, progress, .. }) = Memory::load(folder.path()) else { return false };
        let has_seat = seat.is_some();
        judge(&[Card { seat, council, progress, ..blank(1) }, member(2, &open)]);
        has_seat
    });
}

#[test]
fn tender_cards() {
    let seeds = [council(&[1, 2]), proposal(&[1, 2])]
        .map(|council| [member(2, &council), member(1, &council), blank(3)]);
    check("tender_cards", &seeds.map(|cards| postcard::to_stdvec(&cards).unwrap()), |bytes| {
        postcard::from_bytes::<[Card; 3]>(bytes).map(|cards| judge(&cards)).is_ok()
    });
}
