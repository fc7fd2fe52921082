//! Logs whose appends race, are interrupted, or are followed by the job's own truncation.

use super::Scene;
use crate::stage::Stage;
use cutline_protocol::{Block, Epoch};
use std::io::Write;
use std::time::Duration;

/// The job is about to make `out` again, which has `12` and had `123456`.
fn redoing_a_log() -> Scene {
    let mut scene = Scene::new(Stage::sharing_node, "append out 12", "open out; write 3456");
    scene.restore();
    scene.obey("open out");
    scene
}

/// Whether the job's end finds an edit, after a script has made one at `offset` and the job has obeyed `later`.
fn finds_edit(mut scene: Scene, offset: Option<u64>, later: &str) -> bool {
    offset
        .inspect(|it| scene.script(&format!("printf X | dd of=out conv=notrunc status=none bs=1 seek={it}")));
    scene.obey(later);
    scene.node.file_manager.finish(Block(0)).is_err()
}

#[test]
fn lines_beyond_a_gap_are_missed_although_an_append_was_under_way() {
    for script in ["", "truncate -s 4 out; printf abcdef >>out"] {
        let mut scene = Scene::new(Stage::sharing_node, "", "append out 12");
        scene.script("printf ab >>out");
        scene.obey("child append out 34");
        let mut other = scene.node.start_second(Epoch(1));
        other.ask("open out");
        other.kill_at_byte("write 5");
        scene.script(script);
        if script.is_empty() { scene.restore() } else { scene.stops_at("out") }
    }
}

#[test]
fn an_edit_is_found_in_lines_that_ranks_have_raced_to_append() {
    for offset in [None, Some(2), Some(3)] {
        let mut scene = redoing_a_log();
        let mut other = scene.node.start_second(Epoch(1));
        other.ask("open out");
        scene.ranks[0].hold_before("write 3", libc::SYS_write, || {
            other.tell("write 4");
            std::thread::sleep(Duration::from_millis(200));
        });
        other.answer();
        assert_eq!(finds_edit(scene, offset, "write 56"), offset.is_some());
    }
}

#[test]
fn and_in_one_that_has_raced_with_a_colleagues() {
    for offset in [None, Some(3)] {
        let mut scene = redoing_a_log();
        let mut log = std::fs::File::options().append(true).open(scene.stage.path("out")).unwrap();
        scene.ranks[0].hold_before("write 3", libc::SYS_write, || log.write_all(b"-").unwrap());
        assert_eq!(finds_edit(scene, offset, "write 456"), offset.is_some());
    }
}

/// B3.
#[test]
fn and_in_one_whose_call_does_not_tell_where_it_has_landed() {
    for offset in [None, Some(3)] {
        let mut scene = redoing_a_log();
        let mut log = std::fs::File::options().append(true).open(scene.stage.path("out")).unwrap();
        let line = "write 3 with RWF_APPEND at 0";
        scene.ranks[0].hold_before(line, libc::SYS_pwritev2, || log.write_all(b"-").unwrap());
        assert_eq!(finds_edit(scene, offset, "write 456"), offset.is_some());
    }
}

#[test]
fn and_in_one_that_has_taken_the_place_of_an_interrupted_one() {
    for offset in [None, Some(2)] {
        let mut scene = redoing_a_log();
        let mut other = scene.node.start_second(Epoch(1));
        other.ask("open out");
        other.kill_at_byte("write 9");
        scene.obey("write 3");
        assert_eq!(finds_edit(scene, offset, "write 456"), offset.is_some());
    }
}

#[test]
fn and_in_what_the_jobs_own_truncation_leaves_of_a_log() {
    for later in ["write 6; shorten 4", "write 6; shorten 4; write 7; shorten 3; write 89"] {
        for offset in [None, Some(0), Some(2)] {
            let mut scene = redoing_a_log();
            scene.obey("write 345");
            assert_eq!(finds_edit(scene, offset, later), offset.is_some(), "{later}, {offset:?}");
        }
    }
}

/// B3.
#[test]
fn and_beside_bytes_that_the_job_overwrites() {
    for overwrite in ["patch out 1 a", "patch out 1 abc; child patch out 2 d; patch out 1 e"] {
        for (before, after) in [("idle 0", overwrite), (overwrite, "idle 0")] {
            for offset in [None, Some(0), Some(4)] {
                let mut scene = redoing_a_log();
                scene.obey(&format!("write 345; {before}"));
                assert_eq!(
                    finds_edit(scene, offset, after),
                    offset.is_some(),
                    "{before}, {offset:?}, {after}"
                );
            }
        }
    }
}
