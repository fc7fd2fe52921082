//! `--if-taken stop`: a script takes a file of lost work, or only seems to have.

mod changes;
mod logs;
mod own_disks;
mod proofs;
mod rests;
mod seals;
mod standing;
mod unasked;

use crate::stage::{self, Node, Rank, Shelf, Stage};
use cutline_files::RollbackError;
use cutline_protocol::{Block, Epoch, RunFailure};
use std::time::Duration;

struct Scene {
    ranks: Vec<Rank>,
    node: Node,
    stage: Stage,
    piece: Vec<u8>,
    commit: Epoch,
}

impl Scene {
    /// The job has obeyed `saved` before snapshot 1, and `lost` after it.
    fn new(node_of: fn(&Stage) -> Node, saved: &str, lost: &str) -> Self {
        Self::on(Stage::with_inputs(0), node_of, saved, lost)
    }

    fn on(stage: Stage, node_of: fn(&Stage) -> Node, saved: &str, lost: &str) -> Self {
        let node = node_of(&stage);
        let mut scene =
            Self { ranks: node.start(1, Epoch(0)), node, stage, piece: Vec::new(), commit: Epoch(0) };
        scene.obey(saved);
        scene.commit();
        scene.obey(lost);
        scene
    }

    fn obey(&mut self, orders: &str) {
        orders.split_terminator("; ").for_each(|order| drop(self.ranks[0].ask(order)));
    }

    fn commit(&mut self) {
        self.commit = Epoch(self.commit.0 + 1);
        stage::cut(&mut self.ranks, self.commit);
        self.piece = self.node.save(self.commit);
        self.stage.trim(&self.node, self.commit);
    }

    fn script(&self, line: &str) {
        let status =
            std::process::Command::new("sh").args(["-ec", line]).current_dir(self.stage.path("")).status();
        assert!(status.unwrap().success(), "{line}");
    }

    fn restore(&mut self) {
        self.ranks.clear();
        self.node.restore(self.commit, &self.piece).unwrap();
        self.ranks = self.node.start(1, self.commit);
    }

    /// Every restore names the file and changes nothing, until one has `--if-taken redo`.
    #[track_caller]
    fn stops_at(mut self, name: &str) {
        self.refuses_for(name);
        self.node.redoing().restore(self.commit, &self.piece).unwrap();
    }

    /// Likewise if the journal cannot undo the edit. Then `--if-taken redo` stops too, until the user has seen to the files.
    #[track_caller]
    fn stops_twice_at(mut self, name: &str) {
        self.refuses_for(name);
        self.node = self.node.redoing();
        let Err(RollbackError::StillEdited(edited)) = self.node.rewind(self.commit) else {
            panic!("no second stop at {name}")
        };
        assert!(edited.0.contains(&self.stage.path(name)), "{edited}");
        edited.0.iter().for_each(|it| self.script(&format!("{}; touch {}", changes::LATER, it.display())));
        self.node.restore(self.commit, &self.piece).unwrap();
    }

    #[track_caller]
    fn refuses_for(&mut self, name: &str) {
        self.ranks.clear();
        let before = self.stage.tree();
        for _ in 0..2 {
            let Err(RollbackError::Taken(taken)) = self.node.rewind(self.commit) else {
                panic!("no stop at {name}")
            };
            assert!(taken.0.contains(&self.stage.path(name)), "{taken}");
            self.stage.assert_tree(&before, name);
        }
    }
}

/// What the job does before the snapshot and after it, what the script then does, and the file that it has taken.
const TAKINGS: [(&str, &str, &str, &str); 12] = [
    ("", "patch out 0 1", "rm out", "out"),
    ("", "truncate done", "mv done seen", "done"),
    ("append out 1", "append out 2", "rm out", "out"),
    ("", "open out; write 1", "mv out out.1; : >out", "out"),
    ("", "child patch out 0 1", "cp out new; mv new out", "out"),
    ("", "patch draft 0 1; rename draft out", "rm out", "out"),
    ("patch draft 0 1", "rename draft out", "rm out", "out"),
    ("", "link a out", "rm out", "out"),
    ("", "patch out 0 1; child remove out; patch out 0 2; remove out; child patch out 0 3", "rm out", "out"),
    ("", "mkdir done", "rmdir done", "done"),
    ("", "mkdir new; patch new/out 0 1; rename new jan", "rm jan/out", "jan/out"),
    ("mkdir jan", "patch jan/out 0 1", "mv jan packing", "jan/out"),
];

#[test]
fn a_file_that_was_taken_from_lost_work_stops_every_restore_until_the_user_accepts_that() {
    for node_of in [Stage::sharing_node, Stage::lone_node] {
        for (saved, lost, script, name) in TAKINGS {
            let scene = Scene::new(node_of, saved, lost);
            scene.script(script);
            scene.stops_at(name);
        }
    }
}

#[test]
fn so_it_does_after_a_power_cut_that_has_taken_all_notes() {
    // On tmpfs, the records of a name that the job has removed and made again are not known to keep their order.
    for (saved, lost, script, name) in TAKINGS.into_iter().filter(|it| !it.1.contains("remove")) {
        let mut scene = Scene::new(Stage::sharing_node, saved, lost);
        scene.ranks.clear();
        scene.stage.lose_power(Duration::from_secs(30), true);
        scene.script(script);
        scene.stops_at(name);
    }
}

#[test]
fn so_it_does_if_the_job_has_made_the_next_file_of_that_name() {
    for request in ["child append request 1", "patch draft 0 1; rename draft request"] {
        for has_cut_in_between in [false, true] {
            let mut scene = Scene::new(Stage::sharing_node, "", request);
            scene.script("rm request");
            has_cut_in_between.then(|| stage::cut(&mut scene.ranks, Epoch(2)));
            scene.obey(request);
            scene.stops_at("request");
        }
    }
}

/// What the job does before the snapshot, before `out` is emptied, and afterwards.
const DRAININGS: [(&str, &str, &str); 5] = [
    ("", "append out 1", ""),
    ("", "patch draft 0 1; rename draft out", ""),
    ("truncate out", "child append out 1", ""),
    ("", "append out 1", "append out 2"),
    ("", "child append out 1", "child append out 2"),
];

#[test]
fn so_does_a_closed_file_that_a_script_has_emptied() {
    for (saved, lost, later) in DRAININGS {
        let mut scene = Scene::new(Stage::sharing_node, saved, lost);
        scene.script("touch -r out ../then; until [ out -nt ../then ]; do : >out; done");
        scene.obey(later);
        scene.stops_at("out");
    }
}

#[test]
fn a_file_that_the_job_or_a_power_cut_has_emptied_was_not_taken() {
    for (saved, lost, _) in DRAININGS {
        for emptying in ["truncate out", "child truncate out", "child truncate out; append out 2"] {
            Scene::new(Stage::sharing_node, saved, &format!("{lost}; {emptying}")).restore();
        }
        let mut scene = Scene::new(Stage::sharing_node, saved, lost);
        scene.ranks.clear();
        scene.script(": >out");
        scene.stage.lose_power(Duration::ZERO, false);
        scene.restore();
    }
}

#[test]
fn a_file_that_is_taken_while_it_is_made_again_lets_no_snapshot_commit_and_no_job_end() {
    for is_ending in [false, true] {
        for (saved, lost, script, name) in TAKINGS {
            let mut scene = Scene::new(Stage::sharing_node, saved, lost);
            scene.restore();
            scene.obey(lost);
            scene.obey("shut");
            scene.script(script);
            if is_ending {
                scene.node.file_manager.finish(Block(0)).unwrap_err();
            } else {
                stage::cut(&mut scene.ranks, Epoch(2));
                scene.node.file_manager.save(Block(0), Epoch(2), &mut Shelf::default()).unwrap_err();
                assert!(
                    matches!(scene.node.file_manager.objection(), Some((_, RunFailure::InDoubt(_)))),
                    "{lost}"
                );
            }
            scene.stops_at(name);
        }
    }
}

#[test]
fn a_half_made_file_that_is_taken_after_a_commit_stops_the_job_and_comes_back_when_the_user_accepts_that() {
    let mut scene = Scene::new(Stage::sharing_node, "", "append out 1; append out 2");
    scene.restore();
    scene.obey("append out 1");
    scene.commit();
    scene.script("rm out");
    assert!(!scene.ranks[0].survives("append out 2"));
    scene.refuses_for("out");
    scene.node = scene.node.redoing();
    scene.restore();
    scene.obey("append out 2");
    assert_eq!(std::fs::read(scene.stage.path("out")).unwrap(), b"12");
}

#[test]
fn a_file_that_is_taken_once_it_is_settled_brings_no_stop_and_no_warning() {
    for (saved, lost, script, _) in TAKINGS {
        let mut scene = Scene::new(Stage::sharing_node, saved, lost);
        scene.restore();
        scene.obey(lost);
        scene.obey("shut");
        scene.commit();
        scene.node.settled(scene.commit);
        scene.script(script);
        scene.obey("append log 1");
        scene.restore();
        scene.commit();
        scene.node.file_manager.finish(Block(0)).unwrap();
        let notices = scene.node.file_manager.take_notices().concat();
        assert!(!notices.contains("--if-taken") && !notices.contains(".made-again"), "{lost}: {notices}");
    }
}

/// B4. The lost work's marker has set a packer off, which would pack the empty directory over its archive the next time.
#[test]
fn committed_files_that_a_script_has_taken_without_asking_stop_the_restore() {
    for (marker, commits) in [("truncate done", 0), ("append log done", 0), ("truncate done", 5)] {
        let mut scene = Scene::new(Stage::sharing_node, "mkdir days; patch days/1 0 1; append log 1", "");
        (0..commits).for_each(|_| scene.commit());
        scene.obey(marker);
        scene.script("rm days/1");
        scene.stops_at("days/1");
    }
}

#[test]
fn the_first_snapshot_that_finds_such_a_file_gone_warns_of_the_stop() {
    let mut scene =
        Scene::new(Stage::sharing_node, "patch 1 0 x; patch 2 0 x; patch 3 0 x; patch x/4 0 x", "");
    for (orders, script, warns) in [
        ("child remove 1; rename x y", "true", false),
        ("append log 1", "rm 2", true),
        ("append log 2", "rm 3", false),
    ] {
        scene.obey(orders);
        scene.script(script);
        scene.commit();
        let notices = scene.node.file_manager.take_notices().concat();
        assert_eq!(notices.contains("has not asked cutline"), warns, "{script}: {notices}");
    }
}

#[test]
fn but_not_if_they_went_before_the_cut_or_no_work_is_lost_or_a_script_has_asked() {
    for case in ["before", "nothing lost", "asked"] {
        let mut scene = Scene::new(Stage::sharing_node, "patch day 0 1; open log; write 1", "");
        (case == "asked").then(|| scene.node.settled(scene.commit));
        scene.script("rm day");
        (case == "before").then(|| scene.commit());
        (case != "nothing lost").then(|| scene.obey("truncate done"));
        scene.restore();
    }
}

/// B1392. The name is not among the block's changes, and has a file again when the snapshot is saved.
#[test]
fn nor_does_an_older_file_that_was_gone_at_the_cut_and_is_made_again_after_it() {
    let mut scene = Scene::new(Stage::sharing_node, "patch day 0 1", "");
    scene.script("rm day");
    scene.commit = Epoch(2);
    stage::cut(&mut scene.ranks, scene.commit);
    scene.obey("patch day 0 2");
    scene.piece = scene.node.save(scene.commit);
    for _ in 0..2 {
        scene.obey("truncate done");
        scene.restore();
    }
}

/// The job runs on while a snapshot is saved, so that lists files which are younger than its cut.
#[test]
fn nor_do_files_that_the_job_itself_has_removed_or_has_made_after_the_cut() {
    for (saved, meanwhile) in [
        ("remove day", ""),
        ("", "remove day"),
        ("remove day", "patch day 0 2"),
        ("mkdir new", "patch new/day 0 1"),
        ("rename x old", "mkdir x; patch x/day 0 2"),
        ("", "rename x old; mkdir x"),
    ] {
        let mut scene = Scene::new(Stage::sharing_node, "patch day 0 1; patch x/day 0 1", saved);
        scene.commit = Epoch(2);
        stage::cut(&mut scene.ranks, scene.commit);
        scene.obey(meanwhile);
        scene.piece = scene.node.save(scene.commit);
        for _ in 0..2 {
            scene.obey("truncate done");
            scene.restore();
        }
    }
}

#[test]
fn the_first_snapshot_that_finds_an_unsettled_file_taken_warns_of_the_stop() {
    for (saved, lost, script, _) in TAKINGS {
        let mut scene = Scene::new(Stage::sharing_node, saved, lost);
        for (orders, script, warns) in [("shut", script, true), ("append next 1", "rm next", false)] {
            scene.obey(orders);
            scene.script(script);
            scene.commit();
            let notices = scene.node.file_manager.take_notices().concat();
            assert_eq!(notices.contains("`cutline confirm`"), warns, "{lost}: {notices}");
        }
    }
}

#[test]
fn the_jobs_own_removals_never_pass_for_a_scripts_at_whichever_call_it_dies() {
    let cases = [
        ("", "truncate out"),
        ("truncate out", "remove out"),
        ("truncate out; remove out", "truncate out"),
        ("truncate out; truncate draft", "rename draft out"),
        ("mkdir new; truncate new/out", "rename new jan"),
    ];
    for (earlier, last) in cases {
        for calls in 1.. {
            let mut scene = Scene::new(Stage::sharing_node, "", earlier);
            let is_done = !scene.ranks[0].stop_after_name_changes(last, calls);
            scene.ranks.clear();
            scene.stage.lose_power(Duration::ZERO, true);
            scene.restore();
            if is_done {
                assert!(calls > 2, "{last}");
                break;
            }
        }
    }
}

#[test]
fn nor_do_they_while_ranks_race_for_the_same_names_during_a_snapshot() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks = node.start(3, Epoch(0));
    for epoch in (1..=20).map(Epoch) {
        stage::churn(&mut ranks, epoch.0);
        ranks.iter_mut().for_each(|rank| drop(rank.ask("shut")));
        stage::cut(&mut ranks, epoch);
        for (rank, kind) in ranks.iter_mut().zip(["shuffle", "churn", "entangle"]) {
            rank.tell(&format!("{kind} {epoch} 100"));
        }
        node.save(epoch);
        ranks.iter_mut().for_each(|rank| drop(rank.answer()));
        node.file_manager.committed(epoch).unwrap();
    }
    assert_eq!(node.file_manager.take_notices(), [""; 0]);
}

#[test]
fn every_file_that_was_made_again_has_a_whole_copy_at_the_next_commit_or_else_at_the_end() {
    let cases = [
        ("append out 1", "append out 2; append out 3", "out 123"),
        ("", "open out; write 12; write 3; shut", "out 123"),
        ("", "patch draft 0 123; rename draft out", "out 123"),
        ("", "patch out 0 first; remove out; append out 12; append out 3", "out 123"),
        ("", "mkdir new; append new/out 123; rename new jan", "out 123"),
        ("", "append out 12; link out twin; append out 3", "out 123, twin 123"),
        ("", "append scratch 1; remove scratch; rename a forcing; truncate done", ""),
    ];
    for (node_of, is_ending) in [(Stage::sharing_node as fn(&_) -> _, true), (Stage::lone_node, false)] {
        for (saved, lost, copies) in cases {
            let mut scene = Scene::new(node_of, saved, lost);
            scene.restore();
            for order in lost.split("; ") {
                scene.obey(order);
                (!is_ending).then(|| scene.commit());
            }
            is_ending.then(|| scene.node.file_manager.finish(Block(0)).unwrap());
            assert_eq!(scene.node.made_again().join(", "), copies, "{lost}, {is_ending}");
        }
    }
}

#[test]
fn the_copy_outlasts_any_number_of_commits_and_follows_what_the_job_itself_does_to_the_file() {
    for (later, copies) in
        [("", "out 12"), ("append out 3", "out 123"), ("rename out done", "done 12"), ("remove out", "")]
    {
        let mut scene = Scene::new(Stage::sharing_node, "append out 1", "append out 2");
        scene.restore();
        scene.obey("append out 2");
        (0..20).for_each(|_| scene.commit());
        scene.obey(later);
        later.is_empty().then(|| scene.script("rm out"));
        scene.commit();
        scene.node.file_manager.finish(Block(0)).unwrap();
        assert_eq!(scene.node.made_again().join(", "), copies, "{later}");
    }
}

#[test]
fn a_copy_for_a_snapshot_that_did_not_commit_does_not_stand_for_the_file_that_is_made_once_more() {
    let mut scene = Scene::new(Stage::sharing_node, "", "append out 1; append out 2");
    scene.restore();
    scene.obey("append out 1");
    stage::cut(&mut scene.ranks, Epoch(2));
    scene.node.save(Epoch(2));
    scene.restore();
    scene.obey("append out 1; append out 2");
    scene.node.file_manager.finish(Block(0)).unwrap();
    assert_eq!(scene.node.made_again(), ["out 12"]);
}

#[test]
fn copies_that_have_gone_with_an_allocations_disk_are_made_again_at_the_end() {
    let mut scene = Scene::new(Stage::sharing_node, "", "append out 1");
    scene.restore();
    scene.obey("append out 1");
    scene.commit();
    scene.node = scene.node.wipe();
    scene.restore();
    scene.node.file_manager.finish(Block(0)).unwrap();
    assert_eq!(scene.node.made_again(), ["out 1"]);
}

#[test]
fn an_input_that_is_merely_open_for_writing_is_no_file_of_the_lost_work() {
    let mut scene = Scene::new(Stage::sharing_node, "edit a", "append out 1");
    scene.script("cp b new; mv new a");
    scene.restore();
}
