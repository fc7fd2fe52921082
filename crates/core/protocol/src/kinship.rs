//! Plans how a restore gives a rank's processes their sessions and groups back.
//!
//! The plan is made at the cut, and a restore only follows it. So what cannot be made again is never committed.
//!
//! A session comes only by being forked in it. A group is founded by the process whose id it has, while the tree is
//! forked. Then the others join it, and last the founders that had left their groups move on.

/// A process, as the kernel shows it.
#[derive(Clone, Copy, Debug)]
pub struct Kin {
    pub pid: i32,
    /// Its index, which is lower. `None` for the root, and for a process whose parent has ended.
    pub parent: Option<usize>,
    pub group: i32,
    pub session: i32,
    pub has_ended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Group {
    /// The agent's.
    Node,
    /// The one that the process with this index founds.
    Of(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Place {
    /// It is forked before its parent begins a session.
    pub precedes_session: bool,
    pub leads_session: bool,
    pub founds_group: bool,
    /// Where it goes after it has been forked. A founder waits with that until all others have gone.
    pub joins: Option<Group>,
}

/// The error has the index of a process that no restore could place, and words that go on from its name.
pub fn plan(all: &[Kin], node_group: i32, node_session: i32) -> Result<Vec<Place>, (usize, &'static str)> {
    // The session that each has to be forked in. The leader of one needs only what its older children need.
    let mut wanted = Vec::from_iter(all.iter().map(|it| Some(it.session).filter(|id| *id != it.pid)));
    for (index, it) in all.iter().enumerate().rev() {
        if let Some(parent) = it.parent.filter(|&parent| wanted[index] != Some(all[parent].pid)) {
            wanted[parent] = wanted[parent].or(wanted[index]);
        }
    }
    let mut places = Vec::<Place>::new();
    // For each, the session that it is forked in, and the one that it ends up in.
    let mut sessions = Vec::<[i32; 2]>::new();
    for (index, it) in all.iter().enumerate() {
        let [older, newer] = it.parent.map_or([node_session; 2], |parent| sessions[parent]);
        let (leads_session, precedes_session) =
            (it.session == it.pid, older != newer && wanted[index] == Some(older));
        let inherited = if precedes_session { older } else { newer };
        if !leads_session && it.session != inherited && !it.has_ended {
            let what = "it is in another session than its parent, and does not lead that; start it with setsid itself";
            return Err((index, what));
        }
        sessions.push([inherited, if leads_session { it.pid } else { inherited }]);
        places.push(Place { precedes_session, leads_session, founds_group: it.group == it.pid, joins: None });
    }
    let is_founder = |it: &Kin| all.iter().any(|other| other.group == it.pid);
    for (index, it) in all.iter().enumerate().filter(|(_, it)| it.group != it.pid) {
        let session = sessions[index][1];
        // Only its parent could move a process that has ended, and only within its own session.
        if it.has_ended && it.parent.is_some_and(|parent| sessions[parent][1] != session) {
            continue;
        }
        let founder = all.iter().position(|other| other.pid == it.group);
        // A group ends with its last member, so a founder cannot count on one that its own founder leaves too.
        let lasts = |founder: usize| all[founder].group == it.group || !is_founder(it);
        match founder.filter(|&founder| sessions[founder][1] == session && lasts(founder)) {
            Some(founder) => {
                (places[founder].founds_group, places[index].joins) = (true, Some(Group::Of(founder)))
            }
            None if it.group == node_group && session == node_session => {
                places[index].joins = is_founder(it).then_some(Group::Node)
            }
            // All that is left of it is its status.
            None if it.has_ended => {}
            None => {
                return Err((index, "the leader of its process group is gone; give it a group of its own"));
            }
        }
    }
    Ok(places)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: i32 = 1;

    /// Each is its parent's index, its group and its session. The ids begin at 10.
    fn plan_of(all: &[(Option<usize>, i32, i32)], ended: &[usize]) -> Result<Vec<Place>, usize> {
        let kin = |(index, &(parent, group, session))| Kin {
            pid: 10 + index as i32,
            parent,
            group,
            session,
            has_ended: ended.contains(&index),
        };
        plan(&Vec::from_iter(all.iter().enumerate().map(kin)), NODE, NODE).map_err(|(index, _)| index)
    }

    #[test]
    fn a_founder_that_has_left_founds_its_group_again_and_then_moves_on() {
        let places = plan_of(&[(None, NODE, NODE), (Some(0), 10, NODE)], &[]).unwrap();
        assert_eq!((places[0].founds_group, places[0].joins), (true, Some(Group::Node)));
        assert_eq!((places[1].founds_group, places[1].joins), (false, Some(Group::Of(0))));
    }

    #[test]
    fn a_child_that_is_older_than_its_parents_session_is_forked_before_that() {
        let all = [(None, 10, NODE), (Some(0), 11, 11), (Some(1), 10, NODE), (Some(1), 11, 11)];
        let places = plan_of(&all, &[]).unwrap();
        assert_eq!((places[2].precedes_session, places[2].joins), (true, Some(Group::Of(0))));
        assert_eq!((places[3].precedes_session, places[3].joins), (false, Some(Group::Of(1))));
        assert_eq!(plan_of(&all, &[2]).unwrap()[2].joins, None, "its parent could not move it");
    }

    #[test]
    fn so_is_the_leader_of_a_session_whose_child_is_older_than_both() {
        let places = plan_of(&[(None, 10, 10), (Some(0), 11, 11), (Some(1), NODE, NODE)], &[]).unwrap();
        assert!(places[1].precedes_session && places[2].precedes_session);
    }

    #[test]
    fn what_no_restore_could_make_is_refused_unless_it_has_ended() {
        let founder_is_gone = [(None, NODE, NODE), (Some(0), 5, NODE)];
        let session_is_gone = [(None, NODE, NODE), (None, 5, 5)];
        let founders_have_swapped = [(None, NODE, NODE), (Some(0), 12, NODE), (Some(0), 11, NODE)];
        assert_eq!(plan_of(&founder_is_gone, &[]), Err(1));
        assert_eq!(plan_of(&session_is_gone, &[]), Err(1));
        assert_eq!(plan_of(&founders_have_swapped, &[]), Err(1));
        assert_eq!(plan_of(&founder_is_gone, &[1]).unwrap()[1], Place::default());
    }
}
