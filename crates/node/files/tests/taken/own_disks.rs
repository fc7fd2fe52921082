//! A script at work on a machine's own disk meets the same rules as on a shared one.

use super::Scene;
use super::changes::{HALVES, LATER};
use crate::stage::Stage;
use std::time::{Duration, Instant};

impl Scene {
    /// The machine is lost with its disk, and the block goes on on another.
    fn move_to_spare(&mut self) {
        self.ranks.clear();
        self.stage.replace_disk(0);
        self.node = self.stage.lone_node().catch_up_with(&self.node);
        self.restore();
    }
}

/// B1668 and B1180. The lost work's notes have gone with its machine.
#[test]
fn the_files_that_have_come_to_a_spare_are_guarded() {
    for (script, rest, goes_on) in [
        ("true", "stat out; patch out 0 3; consult out; read; shut; list .; remove out", true),
        ("cat out; echo new >delivery", "stat out; consult delivery; read; shut; list .", true),
        ("printf X >>out", "append out 2", true),
        ("printf X 1<>out", "stat out", false),
        ("printf X 1<>out", "consult out; read; shut", false),
        ("printf X 1<>out", "patch out 0 3", false),
        ("gzip out", "stat out", false),
        ("chmod u+x out", "stat out", false),
    ] {
        for commits in [0, 2] {
            let mut scene = Scene::new(Stage::lone_node, "append out 1", "");
            scene.move_to_spare();
            (0..commits).for_each(|_| scene.commit());
            scene.script(&format!("{LATER}; {script}"));
            assert_eq!(scene.goes_on_with(rest), goes_on, "{script} | {rest} | {commits}");
        }
    }
}

#[test]
fn that_guard_ends_when_a_script_asks() {
    let mut scene = Scene::new(Stage::lone_node, "append out 1", "");
    scene.move_to_spare();
    scene.commit();
    scene.node.settled(scene.commit);
    scene.script("gzip out");
    assert!(scene.goes_on_with("stat out"));
}

/// B1668.
#[test]
fn a_file_that_is_brought_back_does_not_end_the_guard_on_the_others() {
    let (first, second) = HALVES[1];
    for script in ["true", "printf X 1<>out"] {
        let mut scene = Scene::new(Stage::lone_node, "append out 1; append old 1", first);
        scene.obey(second);
        scene.node.settled(scene.commit);
        scene.script("rm old");
        scene.restore();
        scene.obey(first);
        scene.script(&format!("{LATER}; {script}"));
        assert_eq!(scene.goes_on_with(second), script == "true", "{script}");
    }
}

/// B1180.
#[test]
fn old_output_that_is_brought_back_goes_again_when_it_went() {
    let mut scene = Scene::new(Stage::lone_node, "append old 1", "");
    let before = scene.ranks[0].ask("stat old");
    scene.script("rm old");
    let after = scene.ranks[0].ask("stat old");
    scene.restore();
    assert_eq!([(); 2].map(|()| scene.ranks[0].ask("stat old")), [before, after]);
}

/// B990.
#[test]
fn a_flag_in_a_directory_of_the_jobs_does_not_come_early_before_the_first_commit() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, cutline_protocol::Epoch(0));
    ranks[0].ask("rename x month");
    assert_eq!(ranks[0].ask("stat month/ready"), "none");
    std::fs::write(stage.path("month/ready"), "").unwrap();
    drop(ranks);
    node.rewind(cutline_protocol::Epoch(0)).unwrap();
    let mut ranks = node.start(1, cutline_protocol::Epoch(0));
    ranks[0].ask("rename x month");
    assert_eq!(ranks[0].ask("stat month/ready"), "none");
}

/// B4.
#[test]
fn committed_files_may_not_be_taken_unasked() {
    let mut scene = Scene::new(Stage::lone_node, "mkdir days; patch days/1 0 1", "truncate done");
    scene.script("rm days/1");
    scene.stops_at("days/1");
    scene = Scene::new(Stage::lone_node, "mkdir days; patch days/1 0 1", "truncate done");
    scene.restore();
    scene.script("rm days/1");
    assert!(!scene.goes_on_with("truncate done"));
}

#[test]
fn a_block_that_returns_does_not_miss_what_it_has_removed_elsewhere() {
    let mut scene = Scene::new(Stage::lone_node, "append old 1", "");
    scene.ranks.clear();
    let disk = scene.stage.take_disk();
    scene.node = scene.stage.lone_node().catch_up_with(&scene.node);
    scene.restore();
    scene.obey("remove old");
    scene.commit();
    scene.ranks.clear();
    scene.stage.put_back(disk);
    scene.node = scene.stage.lone_node().catch_up_with(&scene.node);
    for _ in 0..2 {
        scene.restore();
        scene.obey("truncate done");
    }
    scene.commit();
    assert!(scene.ends());
}

/// B2545.
#[test]
fn an_open_output_may_not_be_replaced() {
    let scene = Scene::new(Stage::lone_node, "open log; write 1", "");
    scene.script("mv log log.1; : >log");
    scene.stops_at("log");
}

/// B1030.
#[test]
fn a_write_to_mapped_bytes_is_seen() {
    let scene = Scene::new(Stage::lone_node, "patch out 0 12", "store out");
    scene.script("printf X 1<>out");
    let began = Instant::now();
    while !scene.stage.own_journal_paths().iter().any(|it| it.to_string_lossy().contains(".broken.")) {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(1));
    }
    scene.stops_twice_at("out");
}

/// B1180.
#[test]
fn so_it_does_on_a_disk_that_has_lost_a_file_which_the_rollback_needed() {
    let mut scene = Scene::new(Stage::lone_node, "append old 1; append log 1", "append log 2");
    let before = scene.ranks[0].ask("stat old");
    scene.script("rm old");
    let after = scene.ranks[0].ask("stat old");
    scene.ranks.clear();
    scene.script("rm log");
    let journal = scene.stage.own_journal_paths().into_iter().find(|it| it.ends_with("incarnation.1"));
    std::os::unix::fs::symlink("damaged", journal.unwrap().with_file_name("damaged")).unwrap();
    scene.node = scene.node.redoing();
    scene.restore();
    assert_eq!([(); 2].map(|()| scene.ranks[0].ask("stat old")), [before, after]);
}

/// B1030. Once both have their files, no write is an agent's.
#[test]
fn so_it_is_before_the_first_cut_of_blocks_that_have_come_to_one_disk() {
    use cutline_protocol::Block;
    let mut scene = Scene::new(Stage::lone_node, "patch out 0 12", "");
    scene.ranks.extend(scene.node.start_block(Block(1), 1, scene.commit));
    scene.ranks[1].ask("patch other 0 1");
    scene.commit = scene.commit.next();
    crate::stage::cut(&mut scene.ranks, scene.commit);
    scene.piece = scene.node.save(scene.commit);
    let mut second = crate::stage::Shelf::default();
    scene.node.file_manager.save(Block(1), scene.commit, &mut second).unwrap();
    scene.ranks.clear();
    scene.stage.replace_disk(0);
    scene.node = scene.stage.lone_node().catch_up_with(&scene.node);
    scene.node.restore(scene.commit, &scene.piece).unwrap();
    scene.node.load_block(Block(1), scene.commit, &second.piece).unwrap();
    scene.ranks = scene.node.start(1, scene.commit);
    scene.obey("store out");
    scene.script("printf X 1<>out");
    let began = Instant::now();
    while !scene.stage.own_journal_paths().iter().any(|it| it.to_string_lossy().contains(".broken.")) {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(1));
    }
    scene.refuses_for("out");
}

/// B1180.
#[test]
fn old_output_in_the_temporary_directory_goes_again_when_it_went() {
    let mut scene = Scene::new(Stage::node_in_temporary, "append old 1", "");
    let before = scene.ranks[0].ask("stat old");
    scene.script("rm old");
    let after = scene.ranks[0].ask("stat old");
    scene.restore();
    assert_eq!([(); 2].map(|()| scene.ranks[0].ask("stat old")), [before, after]);
}

/// B1180. The agent brings `d/other` back, which excuses nothing about `old`.
#[test]
fn so_it_does_when_another_file_has_been_brought_there() {
    let mut scene = Scene::new(Stage::node_in_temporary, "append old 1; mkdir d; append d/other 1", "");
    let before = scene.ranks[0].ask("stat old");
    scene.script(&format!("{LATER}; mv old aside; echo 22 >old"));
    let after = scene.ranks[0].ask("stat old");
    scene.obey("stat d/other");
    scene.script("rm -r d");
    scene.restore();
    assert!(scene.stage.path("d/other").exists());
    assert_eq!([(); 2].map(|()| scene.ranks[0].ask("stat old")), [before, after]);
    assert!(scene.goes_on_with("stat d/other; consult d/other; read; shut"));
}
