//! Real processes change files at random under the journal, and are rolled back.
//!
//! The test program plays the agent. Started again with `JOURNAL_FD` open, it plays a rank instead.

mod disks;
mod lost_records;
mod many_files;
mod other_users;
mod outputs;
mod power_cuts;
mod receipts;
mod scripts;
mod servers;
mod snapshot_costs;
mod stage;
mod taken;

use cutline_files::RollbackError;
use cutline_protocol::{Block, Epoch, Incarnation};
use stage::{Node, Stage, Tree};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

const SEEDS: u64 = 30;

/// Two ranks that have made a mess, cut for snapshot 1, and gone on through an aborted snapshot.
fn mess_after_a_cut(stage: &Stage, node: &Node, seed: u64) -> Tree {
    let mut ranks = node.start(2, Epoch(0));
    stage::churn(&mut ranks, seed);
    stage::cut(&mut ranks, Epoch(1));
    let at_cut = stage.tree();
    stage::churn(&mut ranks, seed + 100);
    stage::cut(&mut ranks, Epoch(2));
    stage::churn(&mut ranks, seed + 200);
    assert_ne!(stage.tree(), at_cut);
    at_cut
}

#[test]
fn whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest() {
    for seed in 0..SEEDS {
        let stage = Stage::with_inputs(seed);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let at_cut = mess_after_a_cut(&stage, &node, seed);
        node.rewind(Epoch(1)).unwrap();
        stage.assert_tree(&at_cut, &format!("seed {seed}"));
        stage::churn(&mut node.start(2, Epoch(2)), seed + 300);
        node.rewind(Epoch(1)).unwrap();
        stage.assert_tree(&at_cut, &format!("seed {seed}, restored again"));
        node.rewind(Epoch(0)).unwrap();
        stage.assert_tree(&inputs, &format!("seed {seed}, from the beginning"));
    }
}

#[test]
fn so_it_is_if_a_rank_has_missed_a_snapshot() {
    for seed in 0..2 * SEEDS {
        let stage = Stage::with_inputs(seed);
        let mut node = stage.sharing_node();
        let mut ranks = node.start(2, Epoch(0));
        stage::churn(&mut ranks, seed);
        stage::cut(&mut ranks, Epoch(1));
        let at_cut = stage.tree();
        ranks[0].ask(&format!("churn {} {}", seed + 100, seed % 20));
        ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 2")));
        ranks[0].ask("cut 2");
        ranks.iter_mut().for_each(|rank| drop(rank.ask("close 2")));
        (0..30)
            .for_each(|turn| drop(ranks[turn as usize % 2].ask(&format!("churn {} 4", seed * 100 + turn))));
        drop(ranks);
        node.rewind(Epoch(1)).unwrap();
        stage.assert_tree(&at_cut, &format!("seed {seed}"));
    }
}

/// B2790.
#[test]
fn an_input_that_a_slower_rank_has_not_replaced_again_is_no_second_answer() {
    for change in ["append a more", "append draft new; rename draft a", "rename b a"] {
        for look in ["stat a", "consult a"] {
            let stage = Stage::with_inputs(0);
            let mut node = stage.sharing_node();
            let mut ranks = node.start(2, Epoch(0));
            stage::cut(&mut ranks, Epoch(1));
            change.split("; ").chain(["append log line"]).for_each(|order| drop(ranks[1].ask(order)));
            ranks[0].ask(look);
            drop(ranks);
            node.rewind(Epoch(1)).unwrap();
            let mut ranks = node.start(2, Epoch(1));
            for order in [look, "append log line", look] {
                assert!(ranks[0].survives(order), "{change}; {look}");
            }
        }
    }
}

/// B2792.
#[test]
fn a_second_directory_that_the_job_makes_under_one_name_is_its_own_too() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let mut ranks = node.start(2, Epoch(0));
    stage::cut(&mut ranks, Epoch(1));
    ranks[1].ask("rename x out");
    assert_ne!(ranks[0].ask("stat out/a"), "none");
    drop(ranks);
    node.rewind(Epoch(1)).unwrap();
    let mut ranks = node.start(2, Epoch(1));
    // In another tick of the clock that stamps files than the rollback.
    ["idle 20", "mkdir out", "rename out first", "mkdir out"].iter().for_each(|it| drop(ranks[1].ask(it)));
    assert_eq!(ranks[0].ask("stat out/a"), "none");
}

#[test]
fn an_old_file_does_not_pass_for_new_under_a_name_that_a_rank_in_another_epoch_has_used() {
    for (giver, verb) in [(0, "rename"), (1, "rename"), (0, "link"), (1, "link")] {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let mut ranks = node.start(2, Epoch(0));
        ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 1")));
        ranks[0].ask("cut 1");
        ranks.iter_mut().for_each(|rank| drop(rank.ask("close 1")));
        ["append task first", "remove task"].iter().for_each(|order| drop(ranks[1 - giver].ask(order)));
        ranks[giver].ask(&format!("{verb} a task"));
        ranks[1 - giver].ask("patch task 9 changed");
        drop(ranks);
        node.rewind(Epoch(0)).unwrap();
        stage.assert_tree(&inputs, &format!("rank {giver} did the {verb}"));
    }
}

#[test]
fn a_file_that_one_rank_has_written_after_its_cut_is_no_open_input_of_a_rank_that_cuts_later() {
    for write in ["patch a 9 later", "append a later"] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let mut ranks = node.start(2, Epoch(0));
        ["consult a", "consult b"].iter().for_each(|order| drop(ranks[1].ask(order)));
        ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 1")));
        ranks[0].ask("cut 1");
        ranks[0].ask(write);
        ranks[1].ask("cut 1");
        let inputs = node.file_manager.open_inputs(Block(0), Epoch(1)).unwrap();
        let is_input = |name| inputs.iter().any(|it| it.path == stage.path(name));
        assert!(!is_input("a") && is_input("b"), "{write}: {inputs:?}");
    }
}

#[test]
fn a_directory_that_a_rollback_moves_back_is_not_taken_for_a_removal_of_its_files() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let phases: [&[&str]; 3] = [
        &["mkdir out", "mkdir next"],
        &["rename out first", "append first/log the-first-case-is-done"],
        &["rename next out", "append out/log begun"],
    ];
    let obey = |rank: &mut stage::Rank, orders: &[&str]| orders.iter().for_each(|it| drop(rank.ask(it)));
    let mut ranks = node.start(1, Epoch(0));
    obey(&mut ranks[0], phases[0]);
    for (epoch, orders) in [(Epoch(1), phases[1]), (Epoch(2), phases[2])] {
        stage::cut(&mut ranks, epoch);
        obey(&mut ranks[0], orders);
        drop(ranks);
        node.rewind(epoch).unwrap();
        ranks = node.start(1, epoch);
        obey(&mut ranks[0], orders);
    }
    assert_eq!(fs::read(stage.path("out/log")).unwrap(), b"begun");
}

#[test]
fn a_journal_on_another_file_system_copies_what_it_cannot_link() {
    for seed in 0..SEEDS {
        let stage = Stage::apart_from_its_journal(seed);
        let mut node = stage.sharing_node();
        let at_cut = mess_after_a_cut(&stage, &node, seed);
        node.rewind(Epoch(1)).unwrap();
        stage.assert_tree(&at_cut, &format!("seed {seed}"));
    }
}

/// B1174. The user may have no right to write further up. The file is found under a name that the job has not used.
#[test]
fn a_rollback_writes_to_no_directory_above_those_that_the_job_has_changed() {
    let (stage, top) = (Stage::apart_from_its_journal(0), "up/".repeat(60));
    let path = |name: &str| stage.path(&format!("{top}{name}"));
    fs::create_dir_all(path("old")).and_then(|()| fs::rename(stage.path("a"), path("old/a"))).unwrap();
    fs::hard_link(path("old/a"), path("twin")).unwrap();
    let times = || {
        let time = |it: &Path| it.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
        Vec::from_iter(path("").ancestors().skip(1).take(60).map(time))
    };
    let (mut node, at_start, before) = (stage.sharing_node(), stage.tree(), times());
    node.start(1, Epoch(0))[0].ask(&format!("remove {top}old"));
    node.rewind(Epoch(0)).unwrap();
    stage.assert_tree(&at_start, "");
    assert!(times() == before);
}

#[test]
fn ranks_killed_in_the_middle_of_a_change_are_rolled_back() {
    for seed in 0..SEEDS {
        let stage = Stage::with_inputs(seed);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let mut ranks = node.start(3, Epoch(0));
        for (rank, index) in ranks.iter_mut().zip(0..) {
            rank.tell(&format!("churn {} 1000000", seed * 3 + index));
        }
        while let Some(rank) = ranks.pop() {
            std::thread::sleep(Duration::from_millis(40));
            drop(rank);
        }
        node.rewind(Epoch(0)).unwrap();
        stage.assert_tree(&inputs, &format!("seed {seed}"));
    }
}

#[test]
fn names_in_folders_that_other_ranks_are_moving_are_rolled_back() {
    for seed in 0..SEEDS {
        let stage = Stage::with_inputs(seed);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let mut ranks = node.start(6, Epoch(0));
        for (rank, index) in ranks.iter_mut().zip(0..) {
            rank.tell(&format!("shuffle {} 150", seed * 6 + index));
        }
        ranks.into_iter().for_each(|mut rank| assert_eq!(rank.answer(), "ok"));
        node.rewind(Epoch(0)).unwrap();
        stage.assert_tree(&inputs, &format!("seed {seed}"));
    }
}

#[test]
fn a_rollback_can_be_interrupted_again_and_again() {
    let mut interruptions = 0;
    for seed in 0..SEEDS / 2 {
        let stage = Stage::with_inputs(seed);
        let mut node = stage.sharing_node();
        let at_cut = mess_after_a_cut(&stage, &node, seed);
        let mut allowance = Duration::from_micros(300);
        while node.rewind_for(Epoch(1), allowance).is_err() {
            (allowance, interruptions) = (allowance * 11 / 10, interruptions + 1);
        }
        stage.assert_tree(&at_cut, &format!("seed {seed}"));
    }
    assert!(interruptions > 0);
}

#[test]
fn files_on_a_lost_disk_come_back_as_of_the_cut_though_they_were_saved_while_changing() {
    for seed in 0..SEEDS {
        let stage = Stage::with_inputs(seed);
        let node = stage.lone_node();
        let mut ranks = node.start(2, Epoch(0));
        stage::churn(&mut ranks, seed);
        stage::cut(&mut ranks, Epoch(1));
        node.save(Epoch(1));
        node.file_manager.committed(Epoch(1)).unwrap();
        stage::churn(&mut ranks, seed + 100);
        stage::cut(&mut ranks, Epoch(2));
        let at_cut = stage.tree();
        ranks[0].ask(&format!("churn {} 40", seed + 200));
        ranks[1].tell(&format!("churn {} 1000000", seed + 300));
        let piece = node.save(Epoch(2));
        drop(ranks);

        stage.replace_disk(seed);
        let mut spare = stage.lone_node();
        spare.rewind(Epoch(2)).unwrap();
        spare.load(Epoch(2), &piece);
        stage.assert_tree(&at_cut, &format!("seed {seed}"));
    }
}

/// B1430. The rank is held up between its `rmdir` and its note of that.
#[test]
fn a_snapshot_waits_for_a_rank_that_has_just_removed_a_directory() {
    for count in 1.. {
        let stage = Stage::with_inputs(0);
        let node = stage.lone_node();
        let mut ranks = node.start(1, Epoch(0));
        ["mkdir old", "patch old/a 0 1"].iter().for_each(|it| drop(ranks[0].ask(it)));
        stage::cut(&mut ranks, Epoch(1));
        ranks[0].ask("remove old/a");
        assert!(ranks[0].stop_after_name_changes("remove old", count));
        if stage.path("old").exists() {
            continue;
        }
        let file_manager = &node.file_manager;
        return std::thread::scope(|scope| {
            let saving = scope.spawn(|| file_manager.save(Block(0), Epoch(1), &mut stage::Shelf::default()));
            // Nothing shows that it is waiting. If it has not come so far by then, the test only proves less.
            std::thread::sleep(Duration::from_millis(300));
            ranks[0].release();
            saving.join().unwrap().unwrap();
        });
    }
}

#[test]
fn a_node_that_ends_with_another_block_drops_what_its_first_block_made() {
    for has_hosted_again in [false, true] {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.lone_node());
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("append committed early");
        stage::cut(&mut ranks, Epoch(1));
        node.save(Epoch(1));
        node.file_manager.committed(Epoch(1)).unwrap();
        ranks[0].ask("append uncommitted late");
        drop(ranks);

        assert!(stage.path("committed").exists());
        if has_hosted_again {
            node = node.hosting(Block(1));
            node.begin_again().unwrap();
        }
        node.file_manager.remove_journal(if has_hosted_again { &[Block(1)] } else { &[] }).unwrap();
        assert_eq!(stage.tree(), inputs);
    }
}

#[test]
fn a_saving_that_begins_while_the_journal_is_being_removed_does_not_make_it_anew() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append result all");
    stage::cut(&mut ranks, Epoch(1));
    drop(ranks);

    // The removal's first step ends every incarnation, and its last comes before the saving's last.
    node.file_manager.extend_lease(Incarnation(u64::MAX), Duration::ZERO);
    assert!(node.file_manager.save(Block(0), Epoch(1), &mut stage::Shelf::default()).is_err());
}

#[test]
fn nodes_that_share_a_disk_without_knowing_undo_each_others_changes() {
    let stage = Stage::with_inputs(0);
    let (dying, mut spare) = (stage.lone_node(), stage.lone_node());
    let mut ranks = dying.start(1, Epoch(0));
    stage::cut(&mut ranks, Epoch(1));
    let (at_cut, piece) = (stage.tree(), dying.save(Epoch(1)));
    stage::churn(&mut ranks, 1);
    drop((ranks, dying));
    spare.rewind(Epoch(1)).unwrap();
    spare.load(Epoch(1), &piece);
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_rank_that_has_not_cut_does_so_before_it_touches_what_another_changed_after_its_cut() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let mut ranks = node.start(2, Epoch(0));
    ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 1")));
    ranks[0].ask("cut 1");
    let at_cut = stage.tree();
    ranks[0].ask("append common early");
    assert_eq!(ranks[1].ask("append common late"), "cut first");
    assert_eq!(ranks[1].ask("close 1"), "ok");
    drop(ranks);
    node.rewind(Epoch(1)).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

/// Rank 1 raises a flag, and is held up before its call returns. Rank 0 sees the flag and lowers it. If rank 1 then cut
/// inside that call, a restore would raise the flag once more.
#[test]
fn a_write_that_another_rank_may_have_answered_is_not_made_again_after_a_restore() {
    an_answered_write_is_not_made_again(|| Stage::with_inputs(0));
}

#[test]
fn nor_is_it_on_a_file_server() {
    let Some(mounted) = scripts::Mounted::by(scripts::FUSE) else { return };
    an_answered_write_is_not_made_again(|| Stage::within(mounted.0.path(), 0));
}

fn an_answered_write_is_not_made_again(new_stage: impl Fn() -> Stage) {
    for (after_the_cut, is_spoiled) in [("patch other 0 x", false), ("put 1 x", false), ("put 0 x", true)] {
        let stage = new_stage();
        fs::write(stage.path("flags"), "00").unwrap();
        let node = stage.sharing_node();
        let mut ranks = node.start(2, Epoch(0));
        ranks.iter_mut().for_each(|rank| ["edit flags", "prepare 1"].iter().for_each(|it| _ = rank.ask(it)));
        let [first, second] = &mut ranks[..] else { unreachable!() };
        second.hold_after("put 0 1", libc::SYS_pwrite64, || {
            assert_eq!(fs::read_to_string(stage.path("flags")).unwrap(), "10");
            ["put 0 0", "cut 1", after_the_cut].iter().for_each(|order| _ = first.ask(order));
        });
        assert_eq!(second.ask("wants cut"), "false", "{after_the_cut}");
        second.ask("cut 1");
        assert_eq!(second.ask("close 1").contains("same bytes"), is_spoiled, "{after_the_cut}");
    }
}

/// Rank 0 cuts, writes its own part and closes the file, which leaves a copy in the journal. Only then does rank 1's write
/// land. It is not made again, so a snapshot that commits has to have it, also when a script has taken the file.
#[test]
fn a_write_that_is_not_made_again_is_not_lost_with_a_copy_that_was_taken_before_it() {
    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.sharing_node();
    let mut ranks = node.start(2, Epoch(0));
    let [first, second] = &mut ranks[..] else { unreachable!() };
    ["edit history", "put 0 00", "prepare 1"].iter().for_each(|order| _ = first.ask(order));
    ["edit history", "prepare 1"].iter().for_each(|order| _ = second.ask(order));
    second.hold_before("put 0 1", libc::SYS_pwrite64, || {
        ["cut 1", "put 1 x", "shut"].iter().for_each(|order| _ = first.ask(order));
    });
    second.ask("cut 1");
    if [second.ask("close 1"), first.ask("close 1")] == ["ok", "ok"] {
        node.save(Epoch(1));
        second.ask("shut");
        drop(ranks);
        fs::remove_file(stage.path("history")).unwrap();
        node.rewind(Epoch(1)).unwrap();
        assert_eq!(fs::read_to_string(stage.path("history")).unwrap(), "10");
    }
}

/// Unless a second such write goes to the same bytes, and may have come after they were saved.
#[test]
fn and_it_costs_no_snapshot() {
    for (other_write, is_saved) in [("put 2 2", true), ("put 0 2", false)] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let mut ranks = node.start(3, Epoch(0));
        let [first, second, third] = &mut ranks[..] else { unreachable!() };
        ["edit history", "put 0 000", "prepare 1"].iter().for_each(|order| _ = first.ask(order));
        for rank in [&mut *second, &mut *third] {
            ["edit history", "prepare 1"].iter().for_each(|order| _ = rank.ask(order));
        }
        third.hold_before(other_write, libc::SYS_pwrite64, || {
            second.hold_before("put 0 1", libc::SYS_pwrite64, || {
                ["cut 1", "put 1 x", "shut"].iter().for_each(|order| _ = first.ask(order));
            });
        });
        ranks[1..].iter_mut().for_each(|rank| _ = rank.ask("cut 1"));
        let answers = Vec::from_iter(ranks.iter_mut().map(|rank| rank.ask("close 1")));
        assert_eq!(answers == ["ok"; 3], is_saved, "{answers:?}");
    }
}

#[test]
fn a_rank_that_cannot_cut_spoils_the_snapshot_only_by_a_real_conflict() {
    let stage = Stage::with_inputs(0);
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut ranks = node.start(3, Epoch(0));
    ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 1")));
    ranks[0].ask("cut 1");
    ranks[0].ask("append common early");
    ranks.iter_mut().for_each(|rank| drop(rank.ask("obstruct")));
    ranks[1].ask("child append own late");
    assert_eq!(ranks[1].ask("close 1"), "ok");
    ranks[2].ask("child append common late");
    assert!(ranks[2].ask("close 1").contains("common before its cut"));
    drop(ranks);
    node.rewind(Epoch(0)).unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn a_snapshot_is_spoiled_if_a_rank_that_cuts_later_renames_an_open_file_first() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks = node.start(2, Epoch(0));
    ranks[0].ask("open x/a");
    for (epoch, rename, verdict) in [(1, "a c", "ok"), (2, "x/a x/b", "x/a open"), (3, "x y", "x/b open")] {
        ranks.iter_mut().for_each(|rank| drop(rank.ask(&format!("prepare {epoch}"))));
        ranks[0].ask(&format!("cut {epoch}"));
        ranks[1].ask(&format!("rename {rename}"));
        ranks[1].ask(&format!("cut {epoch}"));
        assert!(ranks[0].ask(&format!("close {epoch}")).contains(verdict), "{rename}");
        assert_eq!(ranks[1].ask(&format!("close {epoch}")), "ok");
    }
}

#[test]
fn a_snapshot_is_spoiled_if_a_rank_may_have_seen_a_later_change_through_a_mapping() {
    for (change, is_unmapped, verdict) in [
        ("truncate a", true, "a mapped while"),
        ("append a more", false, "a mapped while"),
        ("truncate b", false, "ok"),
    ] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let mut ranks = node.start(2, Epoch(0));
        ranks[1].ask("open a");
        ranks[1].ask("map");
        ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 1")));
        ranks[0].ask("cut 1");
        ranks[0].ask(change);
        is_unmapped.then(|| ranks[1].ask("unmap"));
        ranks[1].ask("cut 1");
        assert!(ranks[1].ask("close 1").contains(verdict), "{change}");
    }
}

#[test]
fn private_mappings_count_as_read_too_and_so_do_those_of_children() {
    for (before, after) in [
        (&["open a", "map privately"][..], &[][..]),
        (&["open a"], &["map privately", "unmap"]),
        (&[], &["child map a"]),
        (&["link a twin", "open twin", "map privately"], &[]),
        (&["open a", "map privately", "fork", "unmap"], &["reap"]),
    ] {
        for (change, verdict) in [("patch a 9 new", "mapped while"), ("patch b 9 new", "ok")] {
            let stage = Stage::with_inputs(0);
            let node = stage.sharing_node();
            let mut ranks = node.start(2, Epoch(0));
            before.iter().for_each(|order| drop(ranks[1].ask(order)));
            ranks.iter_mut().for_each(|rank| drop(rank.ask("prepare 1")));
            after.iter().for_each(|order| drop(ranks[1].ask(order)));
            ranks[0].ask("cut 1");
            ranks[0].ask(change);
            ranks[1].ask("cut 1");
            assert!(ranks[1].ask("close 1").contains(verdict), "{before:?} {after:?} {change}");
        }
    }
}

#[test]
fn a_large_file_is_emptied_without_a_copy_unless_somebody_else_has_it_open() {
    for is_shared in [false, true] {
        let stage = Stage::with_inputs(0);
        fs::write(stage.path("restart"), vec![7; 20 << 20]).unwrap();
        fs::set_permissions(stage.path("restart"), std::os::unix::fs::PermissionsExt::from_mode(0o640))
            .unwrap();
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let mut ranks = node.start(2, Epoch(0));
        is_shared.then(|| ranks[1].ask("open restart"));
        ranks[0].ask("truncate restart");
        ranks[1].ask("open restart");
        ranks[1].ask("write new");
        assert_eq!(stage.tree()[std::path::Path::new("restart")].0, 0o100640);
        assert_eq!(fs::read(stage.path("restart")).unwrap(), b"new");
        assert_eq!(stage.log_bytes() > 1 << 20, is_shared);
        drop(ranks);
        node.rewind(Epoch(0)).unwrap();
        assert_eq!(stage.tree(), inputs);
    }
}

#[test]
fn a_large_file_is_cut_short_without_being_copied() {
    let stage = Stage::with_inputs(0);
    fs::write(stage.path("restart"), vec![7; 8 << 20]).unwrap();
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut ranks = node.start(1, Epoch(0));
    ["open restart", "shorten 3", "write new"].iter().for_each(|order| drop(ranks[0].ask(order)));
    assert_eq!(fs::read(stage.path("restart")).unwrap(), b"\x07\x07\x07new");
    assert!(stage.log_bytes() < 1 << 20);
    drop(ranks);
    node.rewind(Epoch(0)).unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn a_rank_that_dies_as_it_cuts_a_large_file_short_leaves_nothing_behind() {
    let stage = Stage::with_inputs(0);
    fs::write(stage.path("restart"), vec![7; 8 << 20]).unwrap();
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut rank = node.start(1, Epoch(0)).remove(0);
    rank.ask("open restart");
    // That call gives the descriptor to the short file, which has just got the name.
    rank.kill_at("shorten 3", libc::SYS_dup3);
    assert_eq!(fs::read(stage.path("restart")).unwrap(), [7; 3]);
    node.rewind(Epoch(0)).unwrap();
    stage.assert_tree(&inputs, "rolled back");
}

#[test]
fn nor_does_one_that_dies_as_it_moves_a_file_in_from_an_excluded_directory() {
    let stage = Stage::with_inputs(0);
    fs::create_dir(stage.path("drafts")).unwrap();
    let (inputs, mut node) = (stage.tree(), stage.node_excluding("drafts"));
    let mut rank = node.start(1, Epoch(0)).remove(0);
    rank.ask("append drafts/result 1");
    rank.kill_after("rename drafts/result result", libc::SYS_renameat2);
    assert!(stage.path("result").exists());
    node.rewind(Epoch(0)).unwrap();
    stage.assert_tree(&inputs, "rolled back");
}

#[test]
fn a_rank_that_opens_a_file_while_another_empties_it_gets_the_same_file() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    for round in 0..200 {
        let name = format!("restart.{round}");
        fs::File::create(stage.path(&name)).unwrap().set_len(2 << 20).unwrap();
        let mut ranks = node.start(3, Epoch(0));
        ranks.iter_mut().for_each(|rank| drop(rank.ask("remove nothing")));
        ranks[0].tell(&format!("truncate {name}"));
        std::thread::sleep(Duration::from_micros(round * 3));
        ranks[1..].iter_mut().for_each(|rank| rank.tell(&format!("open {name}")));
        ranks.iter_mut().for_each(|rank| drop(rank.answer()));
        ranks[1..].iter_mut().for_each(|rank| drop(rank.ask("write x")));
        assert_eq!(fs::read(stage.path(&name)).unwrap(), b"xx", "round {round}");
    }
}

#[test]
fn without_a_lease_a_change_waits() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    rank.ask("open log");
    rank.ask("write one");
    node.lease(Duration::ZERO);
    rank.tell("write two");
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(fs::read(stage.path("log")).unwrap(), b"one");
    node.lease(Duration::from_secs(600));
    rank.answer();
    assert_eq!(fs::read(stage.path("log")).unwrap(), b"onetwo");
}

/// The job has `history` open, with a header and one record in it. The result is what the rollback has kept.
fn kept_of_history(stage: Stage, orders: &[&str], meanwhile: impl Fn(&fs::File)) -> Vec<String> {
    fs::write(stage.path("history"), "count 1, title ....;record 1;").unwrap();
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["edit history", "put 6 2", "put 29 record-2;"].iter().chain(orders).for_each(|it| drop(rank.ask(it)));
    meanwhile(&fs::File::options().write(true).open(stage.path("history")).unwrap());
    // It is killed, with the file still open.
    drop(rank);
    node.rewind(Epoch(0)).unwrap();
    assert_eq!(stage.tree(), inputs);
    node.take_kept()
}

#[test]
fn what_somebody_else_writes_into_an_open_file_is_kept_and_named() {
    use std::os::unix::fs::FileExt;
    let write = |offset, text: &'static str| {
        move |file: &fs::File| file.write_all_at(text.as_bytes(), offset).unwrap()
    };
    assert_eq!(kept_of_history(Stage::with_inputs(0).redoing(), &[], write(38, "a note")), ["a note"]);
    assert_eq!(kept_of_history(Stage::with_inputs(0).redoing(), &[], write(15, "mine")), ["mine"]);
    assert_eq!(kept_of_history(Stage::with_inputs(0).redoing(), &[], write(29, "RECORD")), ["RECORD-2;"]);
    assert_eq!(
        kept_of_history(Stage::with_inputs(0).redoing(), &["child patch history 0 C"], write(29, "RECORD")),
        ["RECORD-2;"]
    );
}

#[test]
fn so_is_a_write_over_the_jobs_new_bytes_after_which_the_job_goes_on() {
    for next in ["put 2 c", "shut"] {
        let stage = Stage::with_inputs(0).redoing();
        let mut node = stage.sharing_node();
        let mut rank = node.start(1, Epoch(0)).remove(0);
        // The clock that stamps files has to tick in between.
        ["edit history", "put 0 ab", "idle 20"].iter().for_each(|it| drop(rank.ask(it)));
        fs::write(stage.path("history"), "aB").unwrap();
        rank.ask(next);
        drop(rank);
        node.rewind(Epoch(0)).unwrap();
        assert!(node.take_kept().concat().starts_with("aB"), "{next}");
    }
}

#[test]
fn nothing_is_kept_of_what_the_job_alone_has_written() {
    let scattered = Vec::from_iter((0..300).map(|it| format!("put {} x", it * 7919 % 100_003)));
    let scattered = Vec::from_iter(scattered.iter().map(String::as_str));
    let habits: [&[&str]; 6] = [
        &scattered,
        &["idle 20", "child patch history 90 x", "put 9 x", "idle 20", "put 10 x"],
        &["shorten 3", "put 9 x"],
        &["shorten 99999"],
        &["append history x"],
        &["child patch history 90 x"],
    ];
    for orders in habits {
        assert_eq!(kept_of_history(Stage::with_inputs(0), orders, |_| ()), [""; 0], "{orders:?}");
    }
}

#[test]
fn nor_of_what_it_has_written_between_two_holes() {
    assert_eq!(kept_of_history(Stage::with_inputs(0), &["put 100 x", "put 200 x"], |_| ()), [""; 0]);
}

#[test]
fn nor_of_an_open_file_that_it_has_touched_well_after_its_last_write() {
    assert_eq!(kept_of_history(Stage::with_inputs(0), &["idle 2100", "touch"], |_| ()), [""; 0]);
}

#[test]
fn a_hole_comes_back_as_a_hole_and_written_zeros_as_data() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    fs::write(stage.path("field"), vec![0; 1 << 20]).unwrap();
    fs::File::options().write(true).open(stage.path("field")).unwrap().set_len(8 << 20).unwrap();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["patch field 5000 x", "patch field 5000000 x"].iter().for_each(|it| drop(rank.ask(it)));
    drop(rank);
    node.rewind(Epoch(0)).unwrap();
    let find = |from| rustix::fs::seek(fs::File::open(stage.path("field")).unwrap(), from).ok();
    let edges = [rustix::fs::SeekFrom::Hole(0), rustix::fs::SeekFrom::Data(1 << 20)].map(find);
    assert_eq!(edges, [Some(1 << 20), None]);
}

#[test]
fn somebody_elses_edit_is_set_aside_and_a_file_that_the_job_only_opened_is_left_alone() {
    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    rank.ask("open a");
    rank.ask("patch output 0 result");
    drop(rank);
    fs::write(stage.path("a"), "a new input").unwrap();
    fs::write(stage.path("output"), "result, with notes").unwrap();

    node.rewind(Epoch(0)).unwrap();
    assert!(!stage.path("output").exists());
    assert_eq!(fs::read(stage.path("output.set-aside-2")).unwrap(), b"result, with notes");
    assert!(node.file_manager.take_notices().concat().contains("output.set-aside-2"));
    assert_eq!(fs::read(stage.path("a")).unwrap(), b"a new input");
}

#[test]
fn lines_that_another_jobs_rollback_has_moved_are_found_again() {
    for (theirs_before, theirs_later) in [("", ""), ("", "B7 B8 B9 B10 B11 B12 "), ("B1 ", "B2 ")] {
        let stage = Stage::with_inputs(0);
        let log = stage.path("shared");
        let add = |text: &str| fs::write(&log, fs::read_to_string(&log).unwrap() + text).unwrap();
        fs::write(&log, "a0,B1 B2 B3 ").unwrap();
        let mut node = stage.sharing_node();
        let mut rank = node.start(1, Epoch(0)).remove(0);
        rank.ask("append shared a1,");
        add("B4 ");
        rank.ask("append shared a2,");
        fs::write(&log, format!("a0,{theirs_before}a1,a2,")).unwrap();
        add(theirs_later);
        drop(rank);

        node.rewind(Epoch(0)).unwrap();
        assert_eq!(fs::read_to_string(&log).unwrap(), format!("a0,{theirs_before}{theirs_later}"));
    }
}

/// `tar` compares it before and after reading a file.
#[test]
fn a_pin_that_goes_does_not_move_the_time_of_change_and_a_rename_does() {
    let after_a_tick = || std::thread::sleep(std::time::Duration::from_millis(25));
    for look in ["changed", "changed a"] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("open a");
        ranks[0].ask("write more");
        let before = ranks[0].ask(look);
        after_a_tick();
        stage::cut(&mut ranks, Epoch(1));
        // The cut adds a pin, and the commit removes one. Only through a descriptor are both hidden at once.
        if look != "changed" {
            assert_eq!(ranks[0].ask(look), before);
        }
        node.save(Epoch(1));
        node.file_manager.committed(Epoch(1)).unwrap();
        assert_eq!([ranks[0].ask(look), ranks[0].ask(look)], [before.clone(), before.clone()]);

        ranks[0].ask("rename a moved");
        ranks[0].ask("rename moved a");
        assert_ne!(ranks[0].ask(look), before);
    }
}

/// B1171. The second restore is on another disk.
#[test]
fn a_time_before_1970_or_centuries_ahead_comes_back() {
    let centuries = |count: u64| Duration::from_secs(count * 3_155_760_000);
    for time in [std::time::UNIX_EPOCH - centuries(1), std::time::UNIX_EPOCH + centuries(10)] {
        let stage = Stage::with_inputs(0);
        let mut node = stage.lone_node();
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("append restart 1");
        fs::File::open(stage.path("restart")).unwrap().set_modified(time).unwrap();
        stage::cut(&mut ranks, Epoch(1));
        let piece = node.save(Epoch(1));
        ranks.remove(0).ask("append restart 2");
        for is_moved in [false, true] {
            if is_moved {
                stage.replace_disk(0);
                node = node.wipe();
            }
            node.restore(Epoch(1), &piece).unwrap();
            assert_eq!(stage.path("restart").metadata().unwrap().modified().unwrap(), time);
        }
    }
}

/// B1169 and B12. A model may tell its newest restart file by that time.
#[test]
fn nor_does_a_rollback_move_it() {
    let after_a_tick = || std::thread::sleep(Duration::from_millis(25));
    let lost_works = [&["remove a", "remove x"][..], &["rename a c", "rename x y", "append b more"]];
    for stage in [Stage::with_inputs, Stage::apart_from_its_journal] {
        for lost in lost_works {
            let stage = stage(0);
            let mut node = stage.sharing_node();
            let mut ranks = node.start(1, Epoch(0));
            let times =
                |rank: &mut stage::Rank| ["a", "b", "x", "x/a"].map(|it| rank.ask(&format!("changed {it}")));
            let before = times(&mut ranks[0]);
            for epoch in [Epoch(1), Epoch(2)] {
                stage::cut(&mut ranks, epoch);
                let piece = node.save(epoch);
                stage.trim(&node, epoch);
                for _ in 0..2 {
                    after_a_tick();
                    lost.iter().for_each(|it| drop(ranks[0].ask(it)));
                    ranks.clear();
                    node.restore(epoch, &piece).unwrap();
                    ranks = node.start(1, epoch);
                    assert_eq!(times(&mut ranks[0]), before, "{lost:?} {epoch}");
                }
            }
            after_a_tick();
            ["rename a c", "rename c a"].iter().for_each(|it| drop(ranks[0].ask(it)));
            assert_ne!(ranks[0].ask("changed a"), before[0]);
        }
    }
}

#[test]
fn nor_do_pins_move_it_for_a_process_that_has_not_looked_before() {
    let after_a_tick = || std::thread::sleep(std::time::Duration::from_millis(25));
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks = node.start(4, Epoch(0));
    ranks[0].ask("open a");
    ranks[0].ask("write more");
    let before = ranks[0].ask("changed a");
    for (rank, epoch) in [(1, Epoch(1)), (2, Epoch(2))] {
        after_a_tick();
        stage::cut(&mut ranks, epoch);
        node.save(epoch);
        node.file_manager.committed(epoch).unwrap();
        if rank == 2 {
            ranks[0].ask("shut");
        }
        assert_eq!(ranks[rank].ask("changed a"), before);
    }
    // Somebody else's change shows, even one that leaves the file looking the same.
    after_a_tick();
    fs::set_permissions(stage.path("a"), stage.path("a").metadata().unwrap().permissions()).unwrap();
    assert_ne!(ranks[3].ask("changed a"), before);
}

#[test]
fn a_commit_frees_the_records_before_it_and_then_there_is_no_going_back() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let at_cut = mess_after_a_cut(&stage, &node, 0);
    node.file_manager.committed(Epoch(1)).unwrap();
    let has_epoch = |epoch| stage.journal_files().iter().any(|name| name.starts_with(epoch));
    assert!(!has_epoch("epoch.0.") && has_epoch("epoch.1."));
    assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::TooFar { .. })));
    node.rewind(Epoch(1)).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_rewind_may_overtake_the_commit_that_drops_a_deleted_file() {
    for seed in 0..SEEDS {
        let stage = Stage::with_inputs(seed);
        let mut node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        ["open a", "remove a"].iter().for_each(|order| drop(ranks[0].ask(order)));
        // Each cut adds a record about the file, which only the journal's link leads to.
        for epoch in 1..20 {
            stage::cut(&mut ranks, Epoch(epoch));
            ranks[0].ask("write more");
        }
        drop(ranks);
        let collector = node.neighbour();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_micros(seed * 30));
                collector.committed(Epoch(1))
            });
            node.rewind(Epoch(1)).unwrap();
        });
    }
}

#[test]
fn a_deleted_file_does_not_come_back_parted_from_its_other_names() {
    let stage = Stage::apart_from_its_journal(0);
    stage.hide_twin_of_a();
    let mut node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    ["append a more", "remove a"].iter().for_each(|order| drop(ranks[0].ask(order)));
    drop(ranks);
    assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::HardLinks(_))));
}

#[test]
fn a_snapshot_is_spoiled_if_an_open_file_has_only_names_that_cannot_be_found() {
    let stage = Stage::with_inputs(0);
    stage.hide_twin_of_a();
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut ranks = node.start(1, Epoch(0));
    for order in ["open a", "remove a", "write early", "prepare 1", "cut 1", "write late"] {
        ranks[0].ask(order);
    }
    assert!(ranks[0].ask("close 1").contains("other names"));
    drop(ranks);
    node.rewind(Epoch(0)).unwrap();
    assert!(stage.tree() == inputs);
}

#[test]
fn old_bytes_that_have_been_cut_short_anywhere_stop_the_rollback_before_it_changes_anything() {
    for eighths in 0..8 {
        let stage = Stage::with_inputs(0);
        let mut node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        ["patch a 9 new", "patch b 9 new", "patch x/a 9 new"]
            .iter()
            .for_each(|order| drop(ranks[0].ask(order)));
        drop(ranks);
        stage.shorten_logs_to(stage.log_bytes() * eighths / 8);
        let before = stage.tree();
        assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::Damaged(_))), "{eighths}");
        assert_eq!(stage.tree(), before);
    }
}

#[test]
fn a_blocks_first_file_is_not_settled_for_lying_in_a_directory_that_another_block_has_made() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks =
        Vec::from_iter([0, 1].into_iter().flat_map(|it| node.start_block(Block(it), 1, Epoch(0))));
    ["mkdir out", "truncate out/finished"].iter().for_each(|order| drop(ranks[0].ask(order)));
    stage::cut(&mut ranks, Epoch(1));
    ["open out/begun", "write half"].iter().for_each(|order| drop(ranks[1].ask(order)));
    for block in [Block(0), Block(1)] {
        node.file_manager.save(block, Epoch(1), &mut stage::Shelf::default()).unwrap();
    }
    assert_eq!(node.settled(Epoch(1)), [stage.path("out/finished")].into());
}

#[test]
fn a_snapshot_that_does_not_commit_does_not_forget_that_a_removed_directory_had_files() {
    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    ["mkdir jan", "append jan/1 day"].iter().for_each(|order| drop(ranks[0].ask(order)));
    stage::cut(&mut ranks, Epoch(1));
    node.save(Epoch(1));
    node.file_manager.committed(Epoch(1)).unwrap();
    ranks[0].ask("append jan/2 day");
    fs::remove_dir_all(stage.path("jan")).unwrap();
    // Enough for the list of outputs to be folded.
    (0..20).for_each(|number| drop(ranks[0].ask(&format!("append other.{number} x"))));
    stage::cut(&mut ranks, Epoch(2));
    node.save(Epoch(2));
    drop(ranks);
    assert!(matches!(node.rewind(Epoch(1)), Err(RollbackError::Emptied(_))));
}
