//! Giving up a ledger whose members are gone, for one that is founded on the archive.
//!
//! Only the node can tell whether the archive is as good as the ledger. The etcd supervisors say whether all agree, and keep
//! a machine that still holds the old ledger from bringing it back.

use super::cluster_view::ClusterView;
use super::memory::Memory;
use super::peer_state::PeerState;
use super::{EtcdSupervisor, rejoin};
use crate::embedded::sync_folder;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

const FILE: &str = "given-up";

/// How a node's ledger stands, if the node could do without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlook {
    Hopeful,
    /// It lacks members although a quorum of the group is here, and nobody here needs it.
    Stranded,
    /// Another node has given it up.
    GivenUp,
}

impl EtcdSupervisor {
    /// Whether this node could found a new ledger, and lose no commit by that.
    pub fn set_dispensable(&self, is_dispensable: bool) {
        self.shared.learn(|known| known.own.can_start_anew = is_dispensable && !known.is_relied_on);
    }

    /// This node has joined a run. A look at the archive that began before that cannot make the ledger dispensable again.
    pub fn rely_on_ledger(&self) {
        self.shared.learn(|known| (known.is_relied_on, known.own.can_start_anew) = (true, false));
    }

    pub fn outlook(&self) -> Outlook {
        self.shared.judge(outlook)
    }

    /// Whether the ledger would be [`Outlook::Stranded`], if nobody here needed it.
    pub fn lacks_members_despite_quorum(&self) -> bool {
        self.shared.judge(|cluster_view| {
            cluster_view.open_membership().is_some_and(|it| {
                !it.voters.iter().any(|seat| cluster_view.is_serving(seat))
                    && cluster_view.everyone().count() >= cluster_view.group.quorum
                    && rejoin::shortage(cluster_view, it).is_some()
            })
        })
    }
}

fn outlook(cluster_view: &ClusterView) -> Outlook {
    let Some(membership) = cluster_view.open_membership() else { return Outlook::Hopeful };
    let has_given_up = |peer_state: &PeerState| peer_state.gave_up == Some(membership.ledger);
    if !cluster_view.everyone().all(|peer_state| peer_state.can_start_anew || peer_state.is_leaving)
        || membership.voters.iter().any(|seat| cluster_view.is_serving(seat))
    {
        Outlook::Hopeful
    } else if cluster_view.everyone().any(has_given_up) {
        Outlook::GivenUp
    } else if cluster_view.everyone().count() >= cluster_view.group.quorum
        && rejoin::shortage(cluster_view, membership).is_some()
    {
        Outlook::Stranded
    } else {
        Outlook::Hopeful
    }
}

/// Empties the directory of an etcd supervisor that is not running, but for the name of its ledger.
pub fn give_up_ledger(folder: &Path) -> io::Result<()> {
    if !cutline_private::exists(folder)? {
        return Ok(());
    }
    // A memory that cannot be read is to go like any other.
    let membership = Memory::load(folder).ok().and_then(|memory| memory.membership);
    let ledger = membership.map(|membership| membership.ledger).or(recall(folder)?);
    cutline_private::remove_all(folder)?;
    let Some(ledger) = ledger else { return Ok(()) };
    write!(cutline_private::create_file(&folder.join(FILE))?, "{ledger}")?;
    sync_folder(folder)
}

/// Without it, the old ledger may be joined once more, and is then given up once more.
pub(super) fn recall(folder: &Path) -> io::Result<Option<u64>> {
    match cutline_private::read_file(&folder.join(FILE)) {
        Err(absent) if absent.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(String::from_utf8_lossy(&bytes?).parse().ok()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd_supervisor::cluster_view::fixtures::*;

    #[test]
    fn a_ledger_is_stranded_only_if_a_quorum_is_here_and_all_of_it_can_do_without() {
        let three = membership(&[1, 2, 3]);
        let willing = |n| PeerState { can_start_anew: true, ..idle(n, &three) };
        let verdict = |peer_states: &[PeerState]| outlook(&cluster_view(2, 1, peer_states));
        assert_eq!(verdict(&[willing(1), willing(4)]), Outlook::Stranded);
        assert_eq!(verdict(&[willing(1)]), Outlook::Hopeful);
        assert_eq!(verdict(&[willing(1), willing(2)]), Outlook::Hopeful);
        assert_eq!(verdict(&[willing(4), willing(5), idle(1, &three)]), Outlook::Hopeful);
    }

    #[test]
    fn a_ledger_that_one_node_has_given_up_is_not_brought_back_unless_the_archive_shows_it_alive() {
        let three = membership(&[1, 2, 3]);
        let first = PeerState { gave_up: Some(three.ledger), can_start_anew: true, ..blank(4) };
        let holder = PeerState { can_start_anew: true, ..idle(1, &three) };
        assert!(!first.defers_to(&holder));
        assert!(PeerState { can_start_anew: false, ..first.clone() }.defers_to(&holder));
        assert_eq!(outlook(&cluster_view(9, 0, &[holder, first])), Outlook::GivenUp);
    }
}
