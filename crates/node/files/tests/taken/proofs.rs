//! Takings that the job's own calls, its death or an interrupted rollback could hide.

use super::Scene;
use crate::scripts::{FUSE, Mounted};
use crate::stage::{self, Shelf, Stage};
use cutline_files::RollbackError;
use cutline_protocol::{Block, Epoch};
use std::time::Duration;

/// What the job does before the snapshot and after it. A `cut` is for a snapshot that does not commit.
const REFILLINGS: [(&str, &str); 6] = [
    ("", "append out 1; remove out; cut 2; append out 2"),
    ("append out 1", "remove out; cut 2; cut 3; child append out 2"),
    ("", "append out 1; remove out; prepare 2; append out 2; remove out; append out 3"),
    ("", "append draft 1; rename draft out; append draft 2; rename draft out"),
    ("", "append out 1; try rename out x"),
    ("append out 1", "try rename out x; append out 2"),
];

fn obey(scene: &mut Scene, orders: &str) {
    for order in orders.split("; ") {
        match order.strip_prefix("cut ") {
            Some(epoch) => stage::cut(&mut scene.ranks, Epoch(epoch.parse().unwrap())),
            None => scene.obey(order),
        }
    }
}

#[test]
fn a_name_that_the_job_has_removed_or_tried_to_excuses_no_later_taking() {
    for (saved, lost) in REFILLINGS {
        for script in ["", "rm out", "cp out new; mv new out"] {
            for has_lost_power in [false, true] {
                let mut scene = Scene::new(Stage::sharing_node, saved, "");
                obey(&mut scene, lost);
                scene.ranks.clear();
                has_lost_power.then(|| scene.stage.lose_power(Duration::from_secs(30), true));
                scene.script(script);
                if script.is_empty() { scene.restore() } else { scene.stops_at("out") }
            }
        }
    }
}

#[test]
fn nor_does_it_excuse_an_earlier_one() {
    for (script, later) in [
        ("mv out seen; echo answer >out", "remove out"),
        ("mv out seen; echo answer >out", "cut 2; remove out"),
        ("rm out", "cut 2; cut 3; append out 2; remove out"),
    ] {
        let mut scene = Scene::new(Stage::sharing_node, "", "append out 1");
        scene.script(script);
        obey(&mut scene, later);
        scene.stops_at("out");
    }
}

#[test]
fn nor_the_taking_of_a_delivery_that_the_job_has_written_into() {
    let mut scene = Scene::new(Stage::sharing_node, "append out 1", "remove out");
    scene.script("echo form >out");
    obey(&mut scene, "cut 2; append out 2");
    scene.script("rm out");
    scene.stops_at("out");
}

#[test]
fn nor_do_ranks_that_have_raced_to_remove_it() {
    let mut scene = Scene::new(Stage::sharing_node, "", "append out 1");
    let mut other = scene.node.start_second(Epoch(1));
    for _ in 0..200 {
        [&mut other, &mut scene.ranks[0]].into_iter().for_each(|it| it.tell("remove out"));
        [&mut other, &mut scene.ranks[0]].into_iter().for_each(|it| drop(it.answer()));
        scene.obey("append out 1");
    }
    drop(other);
    scene.script("rm out");
    scene.stops_at("out");
}

#[test]
fn a_file_that_is_taken_while_it_is_made_again_under_such_a_name_lets_no_snapshot_commit() {
    let (saved, lost) = REFILLINGS[3];
    let mut scene = Scene::new(Stage::sharing_node, saved, lost);
    scene.restore();
    scene.obey(lost);
    scene.script("cp out new; mv new out");
    stage::cut(&mut scene.ranks, Epoch(2));
    scene.node.file_manager.save(Block(0), Epoch(2), &mut Shelf::default()).unwrap_err();
    scene.stops_at("out");
}

/// Kills the rank after so many calls for `order`, and returns whether `out` is there. None if it is done sooner.
fn kill_in(scene: &mut Scene, order: &str, calls: u32) -> Option<bool> {
    let is_stopped = scene.ranks[0].stop_after_name_changes(order, calls);
    scene.ranks.clear();
    is_stopped.then(|| scene.stage.path("out").exists())
}

#[test]
fn a_file_that_a_rank_has_renamed_into_place_is_missed_at_whichever_call_the_rank_dies() {
    for calls in 1.. {
        let mut scene = Scene::new(Stage::sharing_node, "", "append draft 1");
        let Some(is_there) = kill_in(&mut scene, "rename draft out", calls) else { break };
        if is_there {
            scene.script("rm out");
            scene.stops_at("out");
        }
    }
}

#[test]
fn one_that_it_has_created_just_before_its_death_counts_as_made_again() {
    for calls in 1.. {
        let mut scene = Scene::new(Stage::sharing_node, "", "");
        let Some(is_there) = kill_in(&mut scene, "truncate out", calls) else { break };
        if is_there {
            scene.restore();
            scene.obey("truncate out");
            scene.script("rm out");
            scene.node.file_manager.finish(Block(0)).unwrap_err();
        }
    }
}

#[test]
fn a_file_that_a_script_has_cut_short_was_taken_whether_or_not_the_job_has_it_open() {
    let (head, tail, all) =
        ("tail -c 2 out >../rest$$; cat ../rest$$ >out; rm ../rest$$", "truncate -s 2 out", ": >out");
    for (lost, later) in [
        ("patch out 0 12; patch out 2 34", "patch out 4 56"),
        ("append out 12; append out 34", "append out 56"),
        ("child append out 12; child append out 34", "child append out 56"),
        ("edit out; put 0 12; put 2 34; put 4 5", "put 5 6"),
        ("open out; write 12; write 34", "write 56"),
    ] {
        for script in [head, tail, all] {
            for later in ["", later] {
                let mut scene = Scene::new(Stage::sharing_node, "", lost);
                scene.script(script);
                scene.obey(later);
                scene.stops_at("out");
            }
        }
    }
}

#[test]
fn the_jobs_own_file_in_a_directory_that_a_rollback_has_made_again_is_nobody_elses() {
    let mut scene = Scene::new(Stage::sharing_node, "mkdir jan", "truncate jan/out; remove jan");
    scene.restore();
    scene.obey("truncate jan/out");
    scene.commit();
    scene.restore();
    scene.obey("truncate jan/out");
    scene.node.file_manager.finish(Block(0)).unwrap();
}

#[test]
fn a_redone_creation_that_meets_another_programs_file_lets_no_job_end() {
    for (lost, creation, name) in [
        ("scratch out; shut; remove out", "try create out", "out"),
        ("truncate out", "patch out 0 1", "out"),
        ("link a out", "try link a out", "out"),
        ("mkdir new; truncate new/out", "try create new/out", "new/out"),
    ] {
        for losses in [1, 2] {
            let mut scene = Scene::new(Stage::sharing_node, "", lost);
            (0..losses).for_each(|_| scene.restore());
            name.contains('/').then(|| scene.obey("mkdir new"));
            scene.script(&format!("echo answer >{name}"));
            scene.obey(creation);
            assert!(scene.node.file_manager.finish(Block(0)).is_err(), "{lost}, {losses}");
            scene.ranks.clear();
            assert!(matches!(scene.node.rewind(Epoch(1)), Err(RollbackError::Taken(_))), "{lost}");
        }
    }
}

#[test]
fn a_process_that_dies_in_a_call_on_a_name_excuses_no_later_taking() {
    for order in ["remove out", "rename draft out"] {
        for calls in 1.. {
            let mut has_died = false;
            for script in ["", "rm out"] {
                let mut scene = Scene::new(
                    Stage::sharing_node,
                    "",
                    "append out 1; remove out; append out 2; append draft 3",
                );
                let mut other = scene.node.start_second(Epoch(1));
                has_died = other.stop_after_name_changes(order, calls);
                drop(other);
                scene.obey("remove out; append out 4");
                scene.script(script);
                if script.is_empty() { scene.restore() } else { scene.stops_at("out") }
            }
            if !has_died {
                break;
            }
        }
    }
}

#[test]
fn nor_does_a_later_call_hide_the_taking_of_what_it_had_renamed_there() {
    for calls in 1.. {
        let mut scene = Scene::new(Stage::sharing_node, "", "append draft 1");
        let mut other = scene.node.start_second(Epoch(1));
        if !other.stop_after_name_changes("rename draft out", calls) {
            break;
        }
        drop(other);
        if scene.stage.path("out").exists() {
            scene.script("rm out");
            scene.obey("append out 2; remove out");
            scene.stops_at("out");
        }
    }
}

#[test]
fn the_last_write_to_an_open_file_is_missed_too() {
    for script in [": >out", "truncate -s 2 out"] {
        let scene = Scene::new(Stage::sharing_node, "", "edit out; put 0 1234");
        scene.script(script);
        scene.stops_at("out");
    }
}

#[test]
fn so_are_the_lines_of_a_log_that_others_have_filled_again() {
    for lost in ["append out 12", "open out; write 12", "child append out 1; child append out 2"] {
        for script in ["printf ab >out", "printf abcdef >out"] {
            let scene = Scene::new(Stage::sharing_node, "", lost);
            scene.script(script);
            scene.stops_at("out");
        }
    }
}

#[test]
fn a_directory_that_the_job_moves_hides_no_such_meeting() {
    let moves = ["mkdir one; rename one two; mkdir new", "mkdir new; rename new jan"];
    for (moves, name) in moves.into_iter().zip(["new/out", "jan/out"]) {
        for is_committed in [false, true] {
            for is_foreign in [false, true] {
                let mut scene = Scene::new(Stage::sharing_node, "", &format!("{moves}; truncate {name}"));
                scene.restore();
                scene.obey(moves);
                if is_committed {
                    scene.commit();
                    scene.restore();
                }
                match is_foreign {
                    true => scene.script(&format!("echo answer >{name}")),
                    false => scene.obey(&format!("truncate {name}")),
                }
                scene.obey(&format!("try create {name}"));
                assert_eq!(
                    scene.node.file_manager.finish(Block(0)).is_err(),
                    is_foreign,
                    "{moves}, {is_committed}"
                );
            }
        }
    }
}

#[test]
fn a_new_directory_that_a_rollback_takes_for_the_snapshots_has_the_snapshots_files() {
    let anew = "remove jan/out; remove jan; mkdir jan; mkdir one; rename one two";
    for foreign in [None, Some("jan/late"), Some("two/out")] {
        let lost = format!("{anew}; truncate two/out");
        let mut scene = Scene::new(
            Stage::sharing_node,
            "mkdir jan; truncate jan/out",
            &format!("{lost}; truncate jan/late"),
        );
        scene.restore();
        scene.obey(anew);
        scene.restore();
        scene.obey("try create jan/out");
        scene.obey(anew);
        if let Some(name) = foreign {
            scene.script(&format!("echo answer >{name}"));
            scene.obey(&format!("try create {name}"));
        }
        assert_eq!(scene.node.file_manager.finish(Block(0)).is_err(), foreign.is_some(), "{foreign:?}");
    }
}

#[test]
fn an_edit_of_a_log_that_is_made_again_is_found_beyond_others_lines_and_in_a_long_or_shared_log() {
    let (append, edit) = ("printf - >>out", "printf X | dd of=out conv=notrunc status=none bs=1 seek");
    // The scripts before the job starts, in the lost work and after the restore, and the offset of the edit.
    for (first, lost, redone, offset) in
        [("", "", append, 2), ("", append, "", 0), ("head -c 33M /dev/zero >>out", "", "", 0)]
    {
        for is_edited in [false, true] {
            let mut scene = Scene::new(Stage::sharing_node, "append out 1", "");
            scene.script(first);
            scene.commit();
            scene.obey("open out; write 2");
            scene.script(lost);
            scene.obey("write 3; write 4");
            scene.restore();
            scene.script(redone);
            scene.obey("open out; write 2");
            is_edited.then(|| scene.script(&format!("{edit}={offset}")));
            scene.obey("write 3; write 4");
            assert_eq!(
                scene.node.file_manager.finish(Block(0)).is_err(),
                is_edited,
                "{first}, {lost}, {redone}"
            );
        }
    }
}

/// The first rank stands still in its call. The second has another file to lock, as if it were on another machine.
#[test]
fn a_call_waits_for_another_on_the_same_name_where_locks_do_not_reach() {
    let mut scene = Scene::new(Stage::sharing_node, "", "append out 1");
    let mut other = scene.node.start_second(Epoch(1));
    other.stop_at("remove out", libc::SYS_unlinkat, false);
    let locks = scene.stage.journal_paths().into_iter().find(|it| it.ends_with("name-locks"));
    std::fs::remove_file(locks.unwrap()).unwrap();
    scene.ranks[0].tell("remove out");
    std::thread::sleep(Duration::from_millis(300));
    assert!(scene.stage.path("out").exists());
}

#[test]
fn on_a_file_server_a_log_with_several_writers_is_missed_too() {
    let Some(mounted) = Mounted::by(FUSE) else { return };
    for script in ["", "truncate -s 1 out", "printf abcdef >out"] {
        let stage = Stage::within(mounted.0.path(), 0);
        let node = stage.sharing_node();
        let mut scene =
            Scene { ranks: node.start(1, Epoch(0)), node, stage, piece: Vec::new(), commit: Epoch(0) };
        scene.obey("append out 1; child append out 2");
        scene.script(script);
        scene.ranks.clear();
        match scene.node.rewind(Epoch(0)) {
            Err(RollbackError::Taken(_)) => assert!(!script.is_empty()),
            result => assert!(script.is_empty() && result.is_ok(), "{script}"),
        }
    }
}

#[test]
fn a_rank_waits_for_room_to_record_what_its_call_has_left() {
    let Some(small) = Mounted::by("mount -t tmpfs -o nr_inodes=400 none $0") else { return };
    for calls in 1.. {
        let stage = Stage::within(small.0.path(), 0);
        let node = stage.lone_node();
        let mut scene =
            Scene { ranks: node.start(1, Epoch(0)), node, stage, piece: Vec::new(), commit: Epoch(0) };
        scene.commit();
        assert!(scene.ranks[0].stop_after_name_changes("truncate out", calls));
        if scene.stage.path("out").exists() {
            assert!(small.run("cd $0; seq -f hog%g 400 | xargs touch 2>/dev/null; ! touch hog 2>/dev/null"));
            scene.ranks[0].release();
            std::thread::sleep(Duration::from_millis(300));
            assert!(small.run("rm $0/hog*"));
            scene.ranks[0].answer();
            scene.script("rm out");
            return scene.stops_at("out");
        }
    }
}
