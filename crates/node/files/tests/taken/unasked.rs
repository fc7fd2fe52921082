//! B4: a packer that a marker sets off takes committed files, at the moments when no list would have had them.

use super::Scene;
use crate::stage::{self, Shelf, Stage};
use cutline_protocol::Block;

#[test]
fn files_that_are_taken_just_after_the_cut_count_as_there() {
    for (older, newer) in [("patch day 0 1", ""), ("", "patch day 0 1")] {
        for (before, script) in [("true", "rm day"), ("rm day", "true"), ("true", "")] {
            let mut scene = Scene::new(Stage::sharing_node, older, newer);
            scene.script(before);
            scene.commit = scene.commit.next();
            scene.node.look_before_cut(scene.commit);
            script.is_empty().then(|| scene.obey("remove day"));
            stage::cut(&mut scene.ranks, scene.commit);
            scene.obey("truncate done");
            scene.script(script);
            scene.piece = scene.node.save(scene.commit);
            scene.stage.trim(&scene.node, scene.commit);
            if script == "rm day" { scene.stops_at("day") } else { scene.restore() }
        }
    }
}

#[test]
fn so_do_those_that_were_made_just_before_it_unless_the_job_has_removed_them() {
    for is_taken in [true, false] {
        let mut scene = Scene::new(Stage::sharing_node, "", "");
        scene.commit = scene.commit.next();
        scene.node.look_before_cut(scene.commit);
        scene.obey(if is_taken { "patch day 0 1" } else { "patch day 0 1; remove day" });
        stage::cut(&mut scene.ranks, scene.commit);
        scene.obey("truncate done");
        scene.script("rm -f day");
        scene.piece = scene.node.save(scene.commit);
        scene.stage.trim(&scene.node, scene.commit);
        if is_taken { scene.stops_at("day") } else { scene.restore() }
    }
}

#[test]
fn they_may_not_be_taken_however_many_commits_come_before_the_marker_does() {
    let mut scene = Scene::new(Stage::sharing_node, "patch day 0 1", "truncate done");
    scene.restore();
    (0..6).for_each(|_| scene.commit());
    scene.script("rm day");
    assert!(!scene.goes_on_with("truncate done"));
}

/// Twenty commits are enough for the list to be folded.
#[test]
fn a_question_excuses_only_the_files_that_its_commit_had_and_that_have_stayed_so() {
    for (name, may_go) in [("old", true), ("new", false), ("rewritten", false)] {
        for commits in [1, 20] {
            let mut scene = Scene::new(Stage::sharing_node, "patch old 0 1; patch rewritten 0 1", "");
            scene.node.settled(scene.commit);
            scene.obey("patch new 0 1; append rewritten 2");
            for _ in 0..commits {
                scene.obey("append log 1");
                scene.commit();
            }
            scene.obey("truncate done");
            scene.script(&format!("rm {name}"));
            if may_go { scene.restore() } else { scene.stops_at(name) }
        }
    }
}

#[test]
fn nor_may_those_of_a_block_that_has_ended() {
    for name in ["early", "last"] {
        for commits in [1, 5] {
            let mut scene = Scene::new(Stage::sharing_node, "", "");
            scene.ranks.extend(scene.node.start_block(Block(1), 1, scene.commit));
            scene.ranks[1].ask("patch early 0 1");
            scene.commit = scene.commit.next();
            stage::cut(&mut scene.ranks, scene.commit);
            scene.node.save(scene.commit);
            scene.node.file_manager.save(Block(1), scene.commit, &mut Shelf::default()).unwrap();
            scene.ranks.pop().unwrap().ask("patch last 0 1");
            scene.node.file_manager.finish(Block(1)).unwrap();
            (0..commits).for_each(|_| scene.commit());
            scene.obey("truncate done");
            scene.script(&format!("rm {name}"));
            scene.stops_at(name);
        }
    }
}

/// B2783.
#[test]
fn a_block_that_ends_soon_after_a_restore_still_has_its_files_in_the_restored_snapshot() {
    for later_commits in [0, 2] {
        let mut scene = Scene::new(Stage::sharing_node, "patch day 0 1", "");
        (0..later_commits).for_each(|_| scene.commit());
        scene.restore();
        scene.obey("truncate done");
        scene.ranks.clear();
        scene.node.file_manager.finish(Block(0)).unwrap();
        scene.script("rm day");
        scene.stops_at("day");
    }
}
