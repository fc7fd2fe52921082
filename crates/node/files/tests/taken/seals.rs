//! What only a seal, or the judge's look at a guarded file, can prove.

use super::Scene;
use super::changes::{HALVES, LATER};
use crate::scripts::{FUSE, Mounted};
use crate::stage::{Shelf, Stage};
use cutline_files::RollbackError;
use cutline_protocol::Block;
use std::time::{Duration, Instant};

const HIDDEN_EDIT: &str = "touch -r out stamp; printf X 1<>out; touch -r stamp out";

/// None unless the disk writes attributes in order, and has the journal too.
fn ordered_stage() -> Option<Stage> {
    let disk = std::env::temp_dir();
    let is_ordered =
        [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&rustix::fs::statfs(&disk).unwrap().f_type);
    is_ordered.then(|| Stage::with_journal_in(&disk, &disk, 0))
}

impl Scene {
    pub(super) fn ends(&self) -> bool {
        self.node.file_manager.finish(Block(0)).is_ok()
    }

    /// False if the job's end finds a script's change, or a rank does so first and the restore then stops.
    pub(super) fn goes_on_with(&mut self, orders: &str) -> bool {
        if orders.split("; ").all(|order| self.ranks[0].survives(order)) {
            return self.ends();
        }
        self.ranks.clear();
        let refusal = self.node.rewind(self.commit);
        assert!(matches!(refusal, Err(RollbackError::Taken(_) | RollbackError::Edited(_))), "{refusal:?}");
        false
    }

    fn can_restore(&mut self) -> bool {
        self.ranks.clear();
        self.node.rewind(self.commit).is_ok()
    }

    fn cut_power(&mut self) {
        self.ranks.clear();
        self.stage.lose_power(Duration::ZERO, false);
        self.stage.empty_notes(self.commit);
    }
}

/// B1669 and B18. The job could have made each of these changes itself.
#[test]
fn a_seal_outlasts_a_power_cut_that_takes_the_notes_and_receipts() {
    for (lost, script) in [
        ("patch out 0 3", "printf X 1<>out"),
        ("append out 3", "printf X >>out"),
        ("patch out 5 3", "printf X >>out"),
    ] {
        for is_alone in [true, false] {
            let Some(stage) = ordered_stage() else { return };
            let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12", lost);
            scene.cut_power();
            if is_alone {
                scene.restore();
            } else {
                scene.script(&format!("{LATER}; {script}"));
                scene.stops_at("out");
            }
        }
    }
}

/// B1669.
#[test]
fn after_a_power_cut_redone_work_does_not_write_over_an_edit_of_a_file_that_it_never_reads() {
    for (script, rest, goes_on) in [
        ("true", "patch out 0 3", true),
        ("printf X 1<>out", "patch out 0 3", false),
        ("printf X 1<>out", "", true),
    ] {
        let mut scene = Scene::new(Stage::sharing_node, "patch out 0 1", "patch out 0 2; patch out 0 3");
        scene.cut_power();
        scene.restore();
        scene.obey("patch out 0 2");
        scene.commit();
        scene.script(&format!("{LATER}; {script}"));
        scene.obey(rest);
        assert_eq!(scene.ends(), goes_on, "{script} | {rest}");
    }
}

/// B1030.
#[test]
fn an_edit_that_the_lost_work_has_read_counts_although_it_has_then_removed_the_file() {
    let mut scene = Scene::new(Stage::sharing_node, "", "patch out 0 1");
    scene.script(&format!("{LATER}; printf 2 1<>out"));
    scene.obey("consult out; read; shut; remove out");
    scene.stops_at("out");
}

/// B1668.
#[test]
fn an_edit_that_keeps_the_time_is_found_after_a_commit_in_redone_work_and_a_new_link_is_none() {
    for (script, goes_on) in [(HIDDEN_EDIT, false), ("ln out backup; touch -a out", true)] {
        let (first, second) = ("patch out 0 2; stat out", "consult out; read; shut");
        let mut scene = Scene::new(Stage::sharing_node, "append out 1", &format!("{first}; {second}"));
        scene.restore();
        scene.obey(first);
        (0..3).for_each(|_| scene.commit());
        scene.script(&format!("{LATER}; {script}"));
        scene.obey(second);
        assert_eq!(scene.ends(), goes_on, "{script}");
    }
}

/// B1668.
#[test]
fn a_file_servers_files_are_guarded_across_commits_too() {
    let Some(server) = Mounted::by(FUSE) else { return };
    for (first, second, scripts) in [
        (HALVES[0].0, HALVES[0].1, &["true", "printf X >>out", "rm out; echo X >out"][..]),
        (HALVES[2].0, HALVES[2].1, &["printf X 1<>out"]),
        (HALVES[4].0, HALVES[4].1, &["true", "chmod u+x out"]),
    ] {
        for &script in scripts {
            let stage = Stage::within(server.0.path(), 0);
            let mut scene =
                Scene::on(stage, Stage::sharing_node, "append out 1", &format!("{first}; {second}"));
            scene.restore();
            scene.obey(first);
            (0..2).for_each(|_| scene.commit());
            // The file's number must not go to its successor.
            let _held = std::fs::File::open(scene.stage.path("out"));
            scene.script(&format!("{LATER}; {script}"));
            assert_eq!(scene.goes_on_with(second), script == "true", "{first} | {script} | {second}");
        }
    }
}

/// B1668.
#[test]
fn and_so_is_a_log_with_several_writers_there() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let (first, second) = (format!("child append out 7; {}", HALVES[5].0), HALVES[5].1);
    for script in ["true", "printf X >>out"] {
        let stage = Stage::within(server.0.path(), 0);
        let mut scene = Scene::on(stage, Stage::sharing_node, "append out 1", &format!("{first}; {second}"));
        scene.restore();
        scene.obey(&first);
        scene.script(&format!("{LATER}; {script}"));
        assert_eq!(scene.goes_on_with(second), script == "true", "{script}");
    }
}

/// B3367.
#[test]
fn a_file_system_without_extended_attributes_has_seals_too() {
    let Some(memory) = Mounted::by("mount -t ramfs none $0") else { return };
    for (first, script, second) in [
        ("patch new 0 1", "chmod u+x new", "patch new 1 2"),
        ("store out; patch out 1 3", "printf X 1<>out", "patch out 2 4"),
    ] {
        for script in ["true", script] {
            let stage = Stage::with_journal_in(memory.0.path(), memory.0.path(), 0);
            let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12", first);
            scene.script(&format!("{LATER}; {script}"));
            assert_eq!(
                scene.ranks[0].survives(second) && scene.can_restore(),
                script == "true",
                "{first} | {script}"
            );
        }
    }
}

/// B1030. The first edit comes at once after the first store, and the others among the job's own calls.
#[test]
fn a_write_to_mapped_bytes_is_told_from_the_jobs_stores_and_calls() {
    for lost in ["store out", "store out; patch out 1 3; child patch out 1 4"] {
        for is_alone in [true, false] {
            let mut scene = Scene::new(Stage::sharing_node, "patch out 0 12", lost);
            if !is_alone {
                std::os::unix::fs::FileExt::write_all_at(
                    &std::fs::File::options().write(true).open(scene.stage.path("out")).unwrap(),
                    b"X",
                    0,
                )
                .unwrap();
            }
            // The agent has read all earlier events once it has recorded this one.
            scene.obey("patch out 1 5; store b");
            scene.script("printf X 1<>b");
            let (began, wanted) = (Instant::now(), 1 + usize::from(!is_alone));
            let count = |scene: &Scene| {
                scene.stage.journal_files().iter().filter(|it| it.contains(".broken.")).count()
            };
            while count(&scene) < wanted {
                assert!(began.elapsed() < Duration::from_secs(60), "{lost}");
                std::thread::yield_now();
            }
            assert_eq!(count(&scene), wanted, "{lost}");
            (!is_alone).then(|| scene.refuses_for("out"));
            scene.stops_twice_at("b");
        }
    }
}

#[test]
fn a_private_mapping_shows_a_colleagues_line_as_a_shared_one_does() {
    let scene = Scene::new(Stage::sharing_node, "open out; write 1; map privately; shut", "append out 2");
    scene.script("printf X >>out");
    scene.stops_twice_at("out");
}

/// B2548.
#[test]
fn redoing_waits_for_an_edit_of_a_log_that_has_also_grown_if_the_job_reads_it() {
    let saved = "patch out 199999 1; open out; write 1; map privately; shut";
    let scene = Scene::new(Stage::sharing_node, saved, "open out; write 2");
    scene.script("printf X 1<>out; printf Y >>out");
    scene.stops_twice_at("out");
}

/// B4. The packer has seen the marker of the lost work, and is slow.
#[test]
fn committed_files_may_not_be_taken_unasked_until_a_commit_has_the_marker_again() {
    for (before, has_asked, goes_on) in [("", false, false), ("", true, true), ("truncate done", false, true)]
    {
        for commits in [0, 1].into_iter().filter(|it| *it > 0 || before.is_empty()) {
            let mut scene = Scene::new(Stage::sharing_node, "mkdir days; patch days/1 0 1", "truncate done");
            scene.restore();
            has_asked.then(|| scene.node.settled(scene.commit));
            scene.obey(before);
            (0..commits).for_each(|_| scene.commit());
            scene.script("rm days/1");
            scene.obey("truncate done");
            assert_eq!(scene.ends(), goes_on, "{before} | {has_asked} | {commits}");
            (!goes_on).then(|| scene.stops_at("days/1"));
        }
    }
}

#[test]
fn files_that_are_made_again_are_warned_of_once_and_not_after_a_suspension() {
    let work = "patch one 0 1; patch x/two 0 2";
    let mut scene = Scene::new(Stage::sharing_node, "", work);
    let warning = format!(
        "{} and 1 more file will be made again after this failure, so a copy that is made now may be incomplete; let scripts \
         copy only what `cutline files --settled` lists",
        scene.stage.path("one").display()
    );
    scene.node.file_manager.note_suspended(&[Block(0)]).unwrap();
    for warnings in [vec![], vec![warning], vec![]] {
        scene.restore();
        assert_eq!(scene.node.file_manager.take_notices(), warnings);
        scene.obey(work);
    }
}

/// B2543.
#[test]
fn the_files_of_a_block_that_has_ended_may_be_removed_by_the_job() {
    for is_by_itself in [true, false] {
        let mut scene = Scene::new(Stage::sharing_node, "", "");
        scene.ranks.extend(scene.node.start_block(Block(1), 1, scene.commit));
        scene.ranks[1].ask("patch scratch 0 1");
        scene.commit = scene.commit.next();
        crate::stage::cut(&mut scene.ranks, scene.commit);
        scene.node.save(scene.commit);
        scene.node.file_manager.save(Block(1), scene.commit, &mut Shelf::default()).unwrap();
        is_by_itself.then(|| scene.ranks[1].ask("remove scratch"));
        scene.ranks.pop();
        scene.node.file_manager.finish(Block(1)).unwrap();
        scene.obey("remove scratch");
        scene.commit();
        scene.obey("append log 1");
        scene.restore();
    }
}

/// B2545.
#[test]
fn an_output_that_is_open_again_at_the_cut_does_not_come_back_once_it_is_taken() {
    let mut scene = Scene::new(Stage::sharing_node, "append log 1", "");
    scene.obey("edit log");
    scene.commit();
    scene.script("mv log log.1");
    scene.stops_at("log");
}

/// B2546.
#[test]
fn an_input_that_takes_the_place_of_a_linked_one_survives_although_the_job_has_linked_it_too() {
    let mut scene = Scene::new(Stage::sharing_node, "", "link a staged.1");
    scene.script(&format!("{LATER}; echo new >t; mv t a"));
    scene.obey("link a staged.2");
    scene.ranks.clear();
    assert!(matches!(scene.node.rewind(scene.commit), Err(RollbackError::Taken(_))));
    assert_eq!(std::fs::read(scene.stage.path("a")).unwrap(), b"new\n");
    scene.node.redoing().rewind(scene.commit).unwrap();
    assert_eq!(std::fs::read(scene.stage.path("a.set-aside-3")).unwrap(), b"new\n");
}

/// B3. The log's mark goes when the job has written more than the lost work had.
#[test]
fn an_edit_of_a_half_made_log_is_found_although_the_job_goes_beyond_the_lost_work() {
    for (script, goes_on) in [("printf X >>log", true), ("printf X 1<>log", false)] {
        let mut scene = Scene::new(Stage::sharing_node, "append log 1", "append log 2; append log 3");
        scene.restore();
        scene.obey("append log 2");
        scene.script(&format!("{LATER}; {script}"));
        assert_eq!(scene.goes_on_with("append log 3; append log 4; append log 5"), goes_on, "{script}");
    }
}

/// B1030.
#[test]
fn a_new_size_of_a_file_that_is_open_on_a_server_is_the_jobs_only_if_it_has_said_so() {
    let Some(server) = Mounted::by(FUSE) else { return };
    for (lost, script) in [("put 0 3", "printf X >>out"), ("put 0 3", "truncate -s 1 out"), ("put 2 3", "")] {
        let stage = Stage::within(server.0.path(), 0);
        let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12", &format!("edit out; {lost}"));
        scene.script(script);
        if script.is_empty() { scene.restore() } else { scene.stops_at("out") }
    }
}

/// B1030. In the last row a burst has used up what the rank may spend on sending receipts.
#[test]
fn an_edit_of_a_file_that_is_open_on_a_server_is_told_from_the_jobs_writes() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let burst = Vec::from_iter((1..40).map(|at| format!("put {at} 3"))).join("; ");
    for (saved, lost) in [
        ("patch out 0 12", "put 1 3"),
        ("patch out 0 12", "put 0 34"),
        ("", "put 0 12"),
        ("patch out 0 12", &burst),
    ] {
        for script in ["", "printf X 1<>out"] {
            println!("{saved} | {lost} | {script}");
            let stage = Stage::within(server.0.path(), 0);
            let mut scene = Scene::on(stage, Stage::sharing_node, saved, &format!("edit out; {lost}"));
            scene.script(script);
            if script.is_empty() { scene.restore() } else { scene.stops_at("out") }
        }
    }
}

/// B1030.
#[test]
fn a_write_to_mapped_bytes_on_a_server_is_the_jobs_only_if_it_has_made_a_call_on_that_file() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let stage = Stage::within(server.0.path(), 0);
    let lost = "store b; patch b 1 3; store out";
    let scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12; patch b 0 12", lost);
    scene.script("printf X 1<>out");
    let broken = || scene.stage.journal_files().iter().filter(|it| it.contains(".broken.")).count();
    let began = Instant::now();
    while broken() == 0 {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(broken(), 1);
    scene.stops_twice_at("out");
}

/// B1030. The script writes until it is seen, since an edit just after a call of the job's passes for that call.
#[test]
fn a_write_to_mapped_bytes_on_a_server_is_found_between_the_jobs_calls() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let lost = format!("store out; edit out{}", "; put 1 3; store out; put 1 4".repeat(40));
    for is_alone in [true, false] {
        let stage = Stage::within(server.0.path(), 0);
        let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12", &lost);
        if is_alone {
            scene.restore();
            continue;
        }
        let began = Instant::now();
        while !scene.stage.journal_files().iter().any(|it| it.contains(".broken.")) {
            assert!(began.elapsed() < Duration::from_secs(60));
            scene.script("printf X 1<>out");
            std::thread::sleep(Duration::from_millis(50));
        }
        scene.stops_at("out");
    }
}

/// A lost client may have sent a receipt without its bytes.
#[test]
fn a_write_that_has_not_reached_the_server_is_no_edit() {
    let Some(server) = Mounted::by(FUSE) else { return };
    for left in ["12", "34", "35"] {
        let stage = Stage::within(server.0.path(), 0);
        let mut scene =
            Scene::on(stage, Stage::sharing_node, "patch out 0 12", "edit out; put 0 34; put 1 5");
        scene.script(&format!("printf {left} 1<>out"));
        scene.restore();
    }
}

/// B1669.
#[test]
fn a_power_cut_does_not_hide_that_a_file_has_been_made_read_only() {
    for (lost, script) in [("patch out 0 3", "chmod u-w out"), ("patch out 0 3; chmod out 444", "")] {
        let Some(stage) = ordered_stage() else { return };
        let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 0 12", lost);
        scene.script(script);
        scene.cut_power();
        if script.is_empty() { scene.restore() } else { scene.stops_at("out") }
    }
}

/// B1668. The file is nearly all a hole, and no receipt covers the edit.
#[test]
fn an_edit_that_keeps_the_time_is_found_in_a_large_file_too() {
    let edit = "touch -r out stamp; printf X | dd of=out bs=1 seek=9999999 conv=notrunc; touch -r stamp out";
    for (script, goes_on) in [(edit, false), ("ln out backup", true)] {
        let (first, second) = ("patch out 0 2; stat out", "consult out; read; shut");
        let mut scene = Scene::new(Stage::sharing_node, "resize out 40", &format!("{first}; {second}"));
        scene.restore();
        scene.obey(first);
        (0..3).for_each(|_| scene.commit());
        scene.script(&format!("{LATER}; {script}"));
        scene.obey(second);
        assert_eq!(scene.ends(), goes_on, "{script}");
    }
}

/// B2547.
#[test]
fn a_rotated_log_counts_as_taken_although_the_job_has_then_removed_or_renamed_its_successor() {
    for then in ["remove log; append log 3", "rename log old; append log 3", "rename log old"] {
        Scene::new(Stage::sharing_node, "append log 1", &format!("append log 2; {then}")).restore();
        let mut scene = Scene::new(Stage::sharing_node, "append log 1", "append log 2");
        scene.script("mv log log.1; : >log");
        scene.obey(then);
        scene.stops_at("log");
    }
}

#[test]
fn a_stop_does_not_offer_to_redo_if_the_snapshots_bytes_are_gone() {
    let mut scene = Scene::new(Stage::sharing_node, "edit out; put 99999 1", "truncate done");
    scene.script("rm done; : >out");
    scene.ranks.clear();
    assert!(matches!(scene.node.rewind(scene.commit), Err(RollbackError::Edited(_))));
}

#[test]
fn a_power_cut_during_a_write_does_not_hide_a_later_change_of_the_mode() {
    let Some(stage) = ordered_stage() else { return };
    let mut scene = Scene::on(stage, Stage::sharing_node, "append out 1", "open out");
    scene.ranks.remove(0).kill_at_byte("write 2");
    scene.cut_power();
    scene.script("chmod u+x out");
    scene.stops_at("out");
}

/// B2549. In the last row the script takes the log before the job's next line.
#[test]
fn an_open_log_comes_back_although_the_job_has_made_its_name_again() {
    for (lost, script) in [("write 2", "gzip -f log"), ("write 2", "mv log log.1"), ("", "mv log log.1")] {
        let mut scene = Scene::new(Stage::sharing_node, "open log; write 1", "");
        let (path, committed) = (scene.stage.path("log"), std::fs::read(scene.stage.path("log")).unwrap());
        scene.obey(lost);
        scene.script(script);
        scene.obey("append log 3");
        scene.ranks.clear();
        let refusal = scene.node.rewind(scene.commit);
        assert!(matches!(&refusal, Err(RollbackError::Taken(it)) if it.0.contains(&path)), "{refusal:?}");
        scene.node.redoing().restore(scene.commit, &scene.piece).unwrap();
        assert_eq!(std::fs::read(path).ok(), Some(committed), "{lost} | {script}");
    }
}

/// B2548. In the third row the job has closed the log, and so copied it, only after the script's change.
#[test]
fn redoing_after_a_power_cut_does_not_keep_a_scripts_start_of_a_log() {
    for (before, script, after, is_restored) in [
        ("append log 2", "echo the version of a script >log", "", true),
        ("append log 2", "printf X 1<>log", "", true),
        ("open log; write 2", "echo the version of a script >log", "shut", false),
        ("append log 2", "echo a colleague >>log", "", true),
    ] {
        let Some(stage) = ordered_stage() else { return };
        let mut scene = Scene::on(stage, Stage::sharing_node, "append log 1", "");
        let committed = std::fs::read(scene.stage.path("log")).unwrap();
        scene.obey(before);
        scene.script(&format!("{}; {script}", LATER.replace("out", "log")));
        scene.obey(after);
        scene.cut_power();
        scene.node.rewind(scene.commit).unwrap_err();
        match scene.node.redoing().rewind(scene.commit) {
            Err(RollbackError::Edited(_)) if !is_restored => continue,
            outcome => outcome.unwrap(),
        };
        assert_eq!(std::fs::read(scene.stage.path("log")).unwrap(), committed, "{before} | {script}");
    }
}

/// B2545.
#[test]
fn an_open_output_that_a_script_has_replaced_stops_the_restore_although_no_work_is_lost() {
    for script in ["rm log; ln -s nothing log", "mv log log.1; : >log"] {
        for saved in ["open log; write 1", "append log 1; edit log"] {
            let scene = Scene::new(Stage::sharing_node, saved, "");
            scene.script(script);
            scene.stops_at("log");
        }
    }
}

/// B2548. The edit lies far from the bytes that the lost work has saved.
#[test]
fn redoing_after_a_power_cut_does_not_keep_a_scripts_edit_of_another_file() {
    let Some(stage) = ordered_stage() else { return };
    let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 199999 1", "");
    let committed = std::fs::read(scene.stage.path("out")).unwrap();
    scene.obey("patch out 199999 2");
    scene.script(&format!("{LATER}; printf X 1<>out"));
    scene.cut_power();
    assert!(matches!(scene.node.rewind(scene.commit), Err(RollbackError::Taken(_))));
    scene.node.redoing().rewind(scene.commit).unwrap();
    assert!(std::fs::read(scene.stage.path("out")).unwrap() == committed);
}

/// B2545.
#[test]
fn so_does_one_that_the_job_has_closed_since_and_of_which_the_journal_has_only_a_copy() {
    for script in ["rm log; ln -s nothing log", "echo new >t; mv t log", "printf 2 >t; mv t log"] {
        let mut scene = Scene::new(Stage::sharing_node, "open log; write 1", "shut");
        scene.ranks.clear();
        let is_pin = |it: &std::path::PathBuf| it.extension().is_some_and(|it| it == "pin");
        scene
            .stage
            .journal_paths()
            .into_iter()
            .filter(is_pin)
            .for_each(|it| std::fs::remove_file(it).unwrap());
        scene.script(script);
        scene.stops_at("log");
    }
}

/// B2548. The lost work has the file open, so the journal has no copy of it.
#[test]
fn redoing_waits_until_an_edit_that_it_cannot_undo_has_been_undone_or_accepted() {
    for (has_lost_power, is_seen_to_early) in [(false, false), (true, false), (false, true)] {
        let Some(stage) = ordered_stage() else { return };
        let mut scene = Scene::on(stage, Stage::sharing_node, "patch out 199999 1", "edit out; put 199999 2");
        scene.script(&format!("{LATER}; printf X 1<>out"));
        if has_lost_power {
            scene.cut_power()
        } else {
            scene.ranks.clear()
        }
        assert!(matches!(scene.node.rewind(scene.commit), Err(RollbackError::Taken(_))));
        scene.node = scene.node.redoing();
        for _ in (0..2).filter(|_| !is_seen_to_early) {
            assert!(matches!(scene.node.rewind(scene.commit), Err(RollbackError::StillEdited(_))));
        }
        scene.script(&format!("{LATER}; head -c1 /dev/zero 1<>out"));
        scene.restore();
        assert_eq!(std::fs::read(scene.stage.path("out")).unwrap()[0], 0);
    }
}

/// B2553. The job has read and removed the script's file, as it would a delivery.
#[test]
fn redoing_does_not_take_a_file_in_the_place_of_a_moved_output_for_a_delivery() {
    for (make, rest) in [
        ("patch out 0 1", "consult out; read; shut; remove out"),
        ("patch t 0 1; rename t out", "consult out; read; shut; patch t 0 2; rename t out"),
        ("patch out 0 1", "stat out; consult out; read; shut; rename out old"),
    ] {
        let mut scene = Scene::new(Stage::sharing_node, "", &format!("{make}; {rest}"));
        scene.restore();
        scene.obey(make);
        scene.script("mv out moved; : >out");
        scene.obey(rest);
        scene.refuses_for("out");
        scene.node = scene.node.redoing();
        scene.restore();
        assert!(scene.goes_on_with(&format!("{make}; {rest}")), "{make} | {rest}");
    }
}

/// B2548. The script writes where the job has not, so the journal cannot undo that.
#[test]
fn redoing_on_a_server_waits_for_an_edit_that_it_cannot_undo() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let stage = Stage::within(server.0.path(), 0);
    let scene = Scene::on(stage, Stage::sharing_node, "patch out 199999 1", "edit out; put 199999 2");
    scene.script("printf X 1<>out; printf Y >>out");
    scene.stops_twice_at("out");
}

/// B2833.
#[test]
fn a_file_that_is_made_again_can_be_saved_while_it_is_open_under_another_of_its_names() {
    for work in
        ["open one; write 1; link one two; patch two 0 2", "patch one 0 1; link one two; open two; write 2"]
    {
        let mut scene = Scene::new(Stage::sharing_node, "", &format!("{work}; write 3"));
        scene.restore();
        scene.obey(work);
        scene.commit();
        scene.restore();
    }
}
