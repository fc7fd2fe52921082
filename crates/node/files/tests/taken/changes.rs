//! A script changes a file of lost work in place (B1030).

use super::Scene;
use crate::stage::Stage;
use cutline_protocol::{Block, Epoch};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

/// Waits for the next tick of the clock that stamps files.
pub(super) const LATER: &str = "touch t; until touch u; [ u -nt t ]; do :; done; rm t u";

/// What the job does before the snapshot and after it, and what the script then does to `out`.
const CHANGES: [(&str, &str, &str); 10] = [
    ("", "patch out 0 12", "printf X 1<>out"),
    ("", "edit out; put 0 12", "printf X 1<>out"),
    ("", "edit out; put 0 12", "printf X >>out"),
    ("patch out 0 12", "edit out; put 1 3", "printf X 1<>out"),
    ("patch out 0 0", "edit out; put 0 1", "printf 0 1<>out"),
    ("patch out 0 12", "edit out; put 1 3", "truncate -s 9 out"),
    ("", "patch out 0 1", "chmod u+x out"),
    ("", "patch out 0 1; chmod out 600; stat out", "chmod g+r out"),
    ("append out 1", "append out 2; stat out", "printf X 1<>out"),
    ("append out 1", "append out 2; stat out", "printf X >>out"),
];

#[test]
fn a_change_in_place_stops_the_restore_and_the_jobs_own_do_not() {
    for (saved, lost, script) in CHANGES {
        println!("{saved} | {lost} | {script}");
        Scene::new(Stage::sharing_node, saved, lost).restore();
        let mut scene = Scene::new(Stage::sharing_node, saved, "");
        scene.script(LATER);
        scene.obey(lost);
        scene.script(&format!("{LATER}; {script}"));
        scene.stops_at("out");
    }
}

#[test]
fn so_does_one_that_the_lost_work_has_read_and_that_was_then_put_back() {
    let mut scene = Scene::new(Stage::sharing_node, "", "patch out 0 1");
    scene.script(&format!("{LATER}; touch -r out stamp; printf 2 1<>out"));
    scene.obey("consult out; read; shut");
    scene.script("printf 1 1<>out; touch -r stamp out");
    scene.stops_at("out");
}

#[test]
fn redone_work_does_not_end_after_a_change_of_a_file_that_it_reads_back() {
    for work in ["append out 2; stat out", "patch out 0 2; stat out", "edit out; put 0 2; stat out"] {
        for script in ["true", "printf X >>out", "printf X 1<>out", "chmod u+x out"] {
            let mut scene = Scene::new(Stage::sharing_node, "append out 1", work);
            scene.restore();
            scene.obey(work);
            scene.script(script);
            scene.obey("append out 3");
            assert_eq!(
                scene.node.file_manager.finish(Block(0)).is_ok(),
                script == "true",
                "{work} | {script}"
            );
        }
    }
}

#[test]
fn what_others_may_do_with_a_file_is_not_rolled_back_unless_the_job_has_set_it() {
    for (lost, script, mode) in [
        ("append out 2", "chmod 664 out", 0o664),
        ("rename out old", "chmod 755 old", 0o755),
        ("chmod out 664", "true", 0o600),
    ] {
        let mut scene = Scene::new(Stage::sharing_node, "append out 1; chmod out 600", lost);
        scene.script(script);
        scene.restore();
        assert_eq!(scene.stage.path("out").metadata().unwrap().mode() & 0o777, mode);
    }
}

/// B4.
#[test]
fn a_rank_notices_that_its_open_file_has_been_emptied_before_it_fills_it_again() {
    let mut scene = Scene::new(Stage::sharing_node, "", "edit out; put 0 1");
    scene.script(": >out");
    scene.obey("put 0 2");
    scene.stops_at("out");
    Scene::new(Stage::sharing_node, "", "edit out; put 0 1; child truncate out; put 0 2").restore();
}

/// B1640.
#[test]
fn a_copy_whose_source_the_job_writes_meanwhile_is_no_such_change() {
    let mut scene = Scene::new(Stage::sharing_node, "", "patch source 0 1");
    let mut other = scene.node.start_second(scene.commit);
    scene.ranks[0].stop_at("copy source out", libc::SYS_copy_file_range, false);
    other.ask("patch source 0 2");
    scene.ranks[0].release();
    scene.ranks[0].answer();
    assert_eq!(std::fs::read(scene.stage.path("out")).unwrap(), b"2");
    drop(other);
    scene.restore();
}

/// B1184.
#[test]
fn a_file_that_cannot_be_brought_back_may_be_excluded_and_still_loses_the_lost_works_bytes() {
    for (script, left) in [(": >out", "\0\0"), ("printf X 1<>out", "X2")] {
        let mut scene = Scene::new(Stage::sharing_node, "edit out; put 0 12", "");
        scene.script(script);
        scene.obey("put 2 3");
        scene.ranks.clear();
        let path = scene.stage.path("out");
        let refusal = scene.node.rewind(scene.commit).unwrap_err().to_string();
        assert!(refusal.contains(&format!("--exclude {}", path.display())), "{refusal}");
        scene.node.excluding(path.clone()).restore(scene.commit, &scene.piece).unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), left);
    }
}

#[test]
fn an_open_file_that_is_read_back_can_still_be_made_again_after_an_edit_in_redone_work() {
    let work = "edit out; put 99999 2; stat out";
    let mut scene = Scene::new(Stage::sharing_node, "patch out 0 1; patch out 99999 1", work);
    scene.restore();
    scene.obey(work);
    scene.script("printf X 1<>out");
    scene.stops_at("out");
}

/// What redone work does before a commit, and what it has still to repeat then.
pub(super) const HALVES: [(&str, &str); 6] = [
    ("append out 2; stat out", "append out 3; stat out"),
    ("patch out 0 2; stat out", "stat out"),
    ("patch out 0 2", "consult out; read; shut"),
    ("patch out 0 2; consult out; read", "read"),
    // `edit` opens for writing alone.
    ("edit out; put 0 2; consult out", "put 0 3; consult out"),
    ("open out; write 2; read", "write 3; read"),
];

/// B1668.
#[test]
fn commits_in_the_middle_of_redone_work_do_not_end_that_watch() {
    for (first, second) in HALVES {
        for script in ["true", "printf X >>out", "printf X 1<>out", "chmod u+x out"] {
            let mut scene = Scene::new(Stage::sharing_node, "append out 1", &format!("{first}; {second}"));
            scene.restore();
            scene.obey(first);
            scene.commit();
            scene.commit();
            scene.script(&format!("{LATER}; {script}"));
            assert_eq!(scene.goes_on_with(second), script == "true", "{first} | {script} | {second}");
        }
    }
}

#[test]
fn a_commit_after_it_does() {
    for (first, second) in HALVES {
        let work = format!("{first}; {second}; shut");
        let mut scene = Scene::new(Stage::sharing_node, "append out 1", &work);
        scene.restore();
        scene.obey(&work);
        scene.commit();
        scene.script("chmod u+x out");
        scene.obey("stat out; consult out; read");
        scene.node.file_manager.finish(Block(0)).expect(&work);
    }
}

/// B1668.
#[test]
fn a_new_file_that_is_replaced_after_a_commit_stops_the_run_only_while_uses_of_it_are_due() {
    let (first, replace) = ("append made 2; stat made", "echo X >t; mv t made");
    for (redone, script, rest, goes_on) in [
        (first, replace, "stat made", false),
        (first, replace, "stat out", true),
        (first, "true", "rename out made; stat made", true),
        ("append made 2; stat made; stat made", replace, "stat made", true),
    ] {
        let mut scene = Scene::new(Stage::sharing_node, "append out 1", &format!("{first}; stat made"));
        scene.restore();
        scene.obey(redone);
        scene.commit();
        scene.script(script);
        scene.commit();
        scene.obey(rest);
        let ending = scene.node.file_manager.finish(Block(0));
        assert_eq!(ending.is_ok(), goes_on, "{redone} | {script} | {rest}");
    }
}

/// B1669.
#[test]
fn nor_does_a_power_cut_that_takes_the_notes_of_the_writes() {
    for work in ["append out 2; stat out", "chmod out 600; stat out", "rename a out; stat out"] {
        for script in ["true", "printf X >>out", "chmod u+x out", "rm out"] {
            let mut scene = Scene::new(Stage::sharing_node, "append out 1", work);
            scene.ranks.clear();
            scene.stage.lose_power(Duration::ZERO, true);
            scene.restore();
            scene.obey(work);
            scene.commit();
            scene.script(script);
            scene.obey("stat out");
            let ending = scene.node.file_manager.finish(Block(0));
            assert_eq!(ending.is_ok(), script == "true", "{work} | {script}");
        }
    }
}

/// B1669.
#[test]
fn a_kind_of_change_that_the_job_has_not_made_is_not_undone_after_a_power_cut() {
    let disk = std::env::temp_dir();
    let ordered = [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC, libc::OVERLAYFS_SUPER_MAGIC];
    if !ordered.contains(&rustix::fs::statfs(&disk).unwrap().f_type) {
        return println!("skipped: {} is not known to write in order", disk.display());
    }
    for (lost, script) in [
        ("patch out 0 3", "printf X >>out"),
        ("append out 3", "truncate -s 1 out"),
        ("rename out old", "printf X >>old"),
        ("edit out; shorten 1", "chmod u+x out"),
        ("chmod out 600; stat out", "chmod g+w out"),
    ] {
        for (is_alone, loses_notes) in [(true, false), (false, false), (true, true), (false, true)] {
            let stage = Stage::with_journal_in(&disk, &disk, 0);
            let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12", lost);
            scene.ranks.clear();
            scene.script(if is_alone { "true" } else { script });
            scene.stage.lose_power(Duration::ZERO, false);
            loses_notes.then(|| scene.stage.empty_notes(scene.commit));
            if is_alone { scene.restore() } else { scene.stops_at("out") }
        }
    }
}

/// B1840.
#[test]
fn an_edit_of_a_renamed_input_is_not_the_jobs_for_being_listed_with_its_outputs() {
    let mut scene = Scene::new(Stage::sharing_node, "", "rename a in; stat in; stat in");
    scene.restore();
    scene.obey("rename a in; stat in");
    scene.script("printf X >>in");
    scene.commit();
    assert_eq!(scene.ranks[0].ask("stat in"), "70000");
}

#[test]
fn a_job_that_reads_many_files_back_is_restored_from_the_middle_of_redone_work() {
    let each = |order: &str| Vec::from_iter((0..60).map(|it| order.replace('N', &it.to_string()))).join("; ");
    let mut scene = Scene::new(Stage::sharing_node, &each("append N 1"), &each("append N 2; stat N"));
    scene.restore();
    scene.commit();
    scene.restore();
    scene.obey(&each("append N 2; stat N"));
    scene.node.file_manager.finish(Block(0)).unwrap();
}

#[test]
fn a_file_that_is_made_between_a_cut_and_its_commit_is_not_taken_to_be_at_rest() {
    let mut scene = Scene::new(Stage::sharing_node, "", "append out 1; append out 2; stat out");
    scene.restore();
    crate::stage::cut(&mut scene.ranks, Epoch(2));
    scene.obey("append out 1");
    scene.node.save(Epoch(2));
    scene.node.file_manager.committed(Epoch(2)).unwrap();
    scene.obey("append out 2; stat out");
    scene.node.file_manager.finish(Block(0)).unwrap();
}

#[test]
fn a_second_rank_that_goes_on_writing_a_file_after_its_rename_is_no_script() {
    let mut scene = Scene::new(Stage::sharing_node, "", "patch draft 0 1; rename draft out; patch out 0 22");
    scene.ranks.clear();
    scene.node.restore(scene.commit, &scene.piece).unwrap();
    scene.ranks = scene.node.start(2, scene.commit);
    for (rank, order) in [(1, "edit draft"), (1, "put 0 1"), (0, "rename draft out"), (1, "put 0 22")] {
        scene.ranks[rank].ask(order);
    }
    scene.obey("stat out; patch out 2 3");
    scene.ranks[1].ask("shut");
    scene.commit();
    assert_eq!(std::fs::read(scene.stage.path("out")).unwrap(), b"223");
}
