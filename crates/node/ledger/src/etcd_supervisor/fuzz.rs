//! An etcd supervisor's memory and other etcd supervisors' cards, and every judgement that it then makes from them.

use super::cluster_view::fixtures::*;
use super::memory::Memory;
use super::peer_state::PeerState;
use super::{founding, reconfiguration, rejoin};
use cutline_fuzz::{check, reseal, scratch_folder};
use std::fs;

fn judge(peer_states: &[PeerState]) {
    let cluster_view = cluster_view(2, 1, peer_states);
    let _ = (
        founding::explain(&cluster_view),
        peer_states.iter().any(|peer_state| cluster_view.own.defers_to(peer_state)),
    );
    founding::next_step(&cluster_view).and_then(|(step, _)| founding::take(step, &cluster_view, 1));
    if let Some(membership) = cluster_view.open_membership() {
        let _ = (
            reconfiguration::removal(&cluster_view, membership),
            reconfiguration::retirement(&cluster_view, membership),
            reconfiguration::growth(&cluster_view, membership),
        );
        let _ =
            (rejoin::on_return(&cluster_view, membership), rejoin::may_go_alone(&cluster_view, membership));
        let _ = (rejoin::explain(&cluster_view, membership), rejoin::shortage(&cluster_view, membership));
    }
}

#[test]
fn etcd_supervisor_memory() {
    let (folder, open) = (scratch_folder(), membership(&[1, 2, 3]));
    let memory =
        Memory { seat: Some(seat(1)), membership: Some(open.clone()), progress: 9, ..Memory::default() };
    memory.save(folder.path()).unwrap();
    let file = folder.path().join("tender");
    check("tender_memory", &[fs::read(&file).unwrap()], |bytes| {
        fs::write(&file, reseal(bytes)).unwrap();
        let Ok(Memory { seat, membership, progress, .. }) = Memory::load(folder.path()) else { return false };
        let has_seat = seat.is_some();
        judge(&[PeerState { seat, membership, progress, ..blank(1) }, member(2, &open)]);
        has_seat
    });
}

#[test]
fn etcd_supervisor_peer_states() {
    let seeds = [membership(&[1, 2]), proposal(&[1, 2])]
        .map(|membership| [member(2, &membership), member(1, &membership), blank(3)]);
    check("tender_cards", &seeds.map(|peer_states| postcard::to_stdvec(&peer_states).unwrap()), |bytes| {
        postcard::from_bytes::<[PeerState; 3]>(bytes).map(|peer_states| judge(&peer_states)).is_ok()
    });
}
