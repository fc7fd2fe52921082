//! A file that stays open from cut to cut has one pin for all that time.

use super::Scene;
use crate::stage::Stage;
use std::os::unix::fs::MetadataExt;

fn status(scene: &Scene) -> std::fs::Metadata {
    std::fs::metadata(scene.stage.path("out")).unwrap()
}

fn has_pin(scene: &Scene) -> bool {
    scene.stage.journal_paths().iter().any(|it| it.parent().unwrap().ends_with("held"))
}

/// The job has held `out` open through three commits.
fn holding() -> Scene {
    let mut scene = Scene::new(Stage::sharing_node, "open out; write 1", "write 2");
    (0..2).for_each(|_| scene.commit());
    scene
}

#[test]
fn no_pin_comes_or_goes_at_a_snapshot_and_none_is_left_after_the_close() {
    let mut scene = holding();
    let before = status(&scene);
    (0..3).for_each(|_| scene.commit());
    let after = status(&scene);
    assert_eq!((after.nlink(), after.ctime(), after.ctime_nsec()), (2, before.ctime(), before.ctime_nsec()));
    scene.obey("write 3; shut");
    assert_eq!(status(&scene).nlink(), 1);
}

#[test]
fn that_pin_brings_back_a_file_that_a_script_has_removed() {
    for lost in ["", "write 3"] {
        let mut scene = holding();
        let at_cut = scene.stage.tree();
        scene.obey(lost);
        scene.script("rm out");
        scene.refuses_for("out");
        scene.node = scene.node.redoing();
        scene.restore();
        scene.stage.assert_tree(&at_cut, lost);
    }
}

#[test]
fn it_goes_once_the_file_has_lost_its_name_or_its_writer() {
    for is_removed in [false, true] {
        let mut scene = holding();
        assert!(has_pin(&scene));
        if is_removed {
            scene.obey("remove out")
        } else {
            scene.restore()
        }
        (0..3).for_each(|_| scene.commit());
        assert!(!has_pin(&scene), "{is_removed}");
    }
}
