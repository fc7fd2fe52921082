//! What receipts prove: others' bytes are copied out in full, and a file that somebody has edited never passes for the job's.

use crate::scripts::{FUSE, Mounted, Scene};
use crate::stage::{self, Stage};
use cutline_files::RollbackError;
use cutline_protocol::{Block, Epoch};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// It leaves the time of modification as it was.
fn edit(stage: &Stage, name: &str, offset: u64, text: &str) {
    let file = File::options().write(true).open(stage.path(name)).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(text.as_bytes(), offset).and_then(|()| file.set_modified(modified)).unwrap();
}

fn on_a_disk_and_on_fuse(test: impl Fn(&dyn Fn() -> Stage)) {
    test(&|| Stage::with_inputs(0));
    Mounted::by(FUSE).inspect(|mounted| test(&|| Stage::within(mounted.0.path(), 0)));
}

fn lose_receipts(stage: &Stage) {
    let is_log =
        |it: &&std::path::PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("receipts.");
    stage.journal_paths().iter().filter(is_log).for_each(|it| fs::remove_dir_all(it).unwrap());
}

#[test]
fn others_bytes_are_kept_however_long_they_are_and_in_however_many_files() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    let lines = Vec::from_iter(
        (100..200).map(|it| format!("theirs {it}").repeat(if it == 100 { 2 << 20 } else { 1 })),
    );
    for (line, number) in lines.iter().zip(100..) {
        rank.ask(&format!("append log.{number} ours"));
        edit(&stage, &format!("log.{number}"), 4, line);
    }
    drop(rank);
    stage.lose_power(Duration::from_secs(30), true);
    node.rewind(Epoch(0)).unwrap();
    let kept = node.take_kept();
    assert!(kept.len() == lines.len() && kept.iter().zip(&lines).all(|(copy, line)| copy.ends_with(line)));
}

#[test]
fn without_room_for_a_copy_the_rollback_stops_before_it_changes_anything() {
    let Some(small) = Mounted::by("mount -t tmpfs -o size=64k,mode=700 none $0") else { return };
    let stage = Stage::with_inputs(0).redoing();
    let (mut node, theirs) = (stage.sharing_node(), "theirs".repeat(20_000));
    assert!(small.run(&format!("mkdir {0} && mount --bind $0 {0}", node.kept_files().display())));
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["edit hist", "put 0 ours"].iter().for_each(|it| drop(rank.ask(it)));
    edit(&stage, "hist", 4, &theirs);
    drop(rank);
    let before = stage.tree();
    assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::NoRoom(..))));
    assert_eq!(stage.tree(), before);
    assert!(small.run(&format!("umount {}", node.kept_files().display())));
    node.rewind(Epoch(0)).unwrap();
    assert_eq!(node.take_kept(), [theirs]);
}

#[test]
fn a_copy_that_the_archive_has_no_room_for_goes_beside_the_journal() {
    let Some(small) = Mounted::by("mount -t tmpfs -o size=64k,mode=700 none $0") else { return };
    let stage = Stage::with_inputs(0).redoing();
    let (mut node, theirs) = (stage.node_keeping_in(small.0.path()), "theirs".repeat(20_000));
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["edit hist", "put 0 ours"].iter().for_each(|it| drop(rank.ask(it)));
    edit(&stage, "hist", 4, &theirs);
    drop(rank);
    node.rewind(Epoch(0)).unwrap();
    let said = node.file_manager.take_notices().join(" ");
    let copy = said.split(' ').find(|it| it.contains("/.cutline-kept-files/")).expect(&said);
    assert!(fs::read_to_string(copy).unwrap().ends_with(&theirs));
}

#[test]
fn a_copy_goes_once_the_job_has_written_the_same_bytes_again() {
    for (order, theirs) in
        [("patch hist 0 ours", ""), ("append hist ours", ""), ("append hist ours", "theirs")]
    {
        let stage = Stage::with_inputs(0);
        let mut node = stage.sharing_node();
        for is_lost in [true, false] {
            node.start(1, Epoch(0))[0].ask(order);
            edit(&stage, "hist", 4, theirs);
            if is_lost {
                lose_receipts(&stage);
                stage.lose_power(Duration::from_secs(30), false);
                node.rewind(Epoch(0)).unwrap();
                assert_eq!(fs::read_dir(node.kept_files()).unwrap().count(), 1);
            }
        }
        node.file_manager.finish(Block(0)).unwrap();
        assert_eq!(node.take_kept().concat(), if theirs.is_empty() { "" } else { "ourstheirs" });
    }
}

#[test]
fn an_open_file_that_somebody_has_emptied_or_rewritten_stops_the_rollback() {
    on_a_disk_and_on_fuse(|new_stage| {
        // In the second the receipts of the file's first bytes are long gone, and in the third the job writes no more.
        for (commits, theirs, lost) in
            [(1, "", "put 0 longer"), (4, "", "put 0 longer"), (1, "THEIRS", "idle 0")]
        {
            let stage = new_stage();
            let mut node = stage.sharing_node();
            let mut ranks = node.start(1, Epoch(0));
            ["edit hist", "put 0 one"].iter().for_each(|it| drop(ranks[0].ask(it)));
            for epoch in (1..=commits).map(Epoch) {
                ranks[0].ask("append log line");
                stage::cut(&mut ranks, epoch);
                node.save(epoch);
                stage.trim(&node, epoch);
            }
            fs::write(stage.path("hist"), theirs).unwrap();
            ranks[0].ask(lost);
            drop(ranks);
            let before = stage.tree();
            for _ in 0..2 {
                assert!(
                    matches!(node.rewind(Epoch(commits)), Err(RollbackError::Edited(_))),
                    "{commits} {lost}"
                );
            }
            assert_eq!(stage.tree(), before);
        }
    });
}

#[test]
fn an_edit_that_keeps_the_size_and_time_of_a_file_that_is_made_again_costs_a_restore() {
    let held = ["edit hist", "put 1 2", "put 2 3", "shut"];
    let by_several = ["edit hist", "child patch hist 1 2", "put 2 3", "shut"];
    let over_it = ["patch hist 1 2", "idle 0", "patch hist 0 1", "patch hist 2 3"];
    on_a_disk_and_on_fuse(|new_stage| {
        for (work, is_saving) in
            [held, by_several, over_it].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut scene = Scene::on(new_stage().redoing(), &["patch hist 0 1"], &work);
            scene.obey(&work[..2]);
            edit(&scene.stage, "hist", 0, "X");
            scene.obey(&work[2..]);
            if is_saving {
                stage::cut(&mut scene.ranks, Epoch(2));
                scene.node.file_manager.save(Block(0), Epoch(2), &mut stage::Shelf::default()).unwrap_err();
            } else {
                scene.node.file_manager.finish(Block(0)).unwrap_err();
            }
            let edited = scene.read("hist");
            scene.restore(Epoch(1));
            scene.obey(&work);
            scene.node.file_manager.finish(Block(0)).unwrap();
            assert_eq!([scene.read("hist"), scene.read("hist.set-aside-3")], ["123", &edited], "{work:?}");
        }
    });
}

#[test]
fn so_does_one_of_a_file_or_a_log_that_the_lost_work_had_not_closed() {
    for work in [["edit hist", "put 1 2", "put 2 3"], ["open hist", "write 2", "write 3"]] {
        for stage in [Stage::with_inputs(0), Stage::with_inputs(0).redoing()] {
            let mut scene = Scene::on(stage, &["patch hist 0 1"], &work);
            scene.obey(&work[..2]);
            edit(&scene.stage, "hist", 0, "X");
            scene.obey(&work[2..]);
            scene.node.file_manager.finish(Block(0)).unwrap_err();
        }
    }
}

#[test]
fn an_edit_that_lengthens_a_restored_log_does_not_pass_for_an_append() {
    let mut scene = Scene::on(Stage::with_inputs(0).redoing(), &["append log 1"], &["append log 2"]);
    fs::write(scene.stage.path("log"), "one,two,").unwrap();
    scene.obey(&["append log 2"]);
    scene.node.file_manager.finish(Block(0)).unwrap_err();
    scene.restore(Epoch(1));
    assert_eq!([scene.read("log"), scene.read("log.set-aside-3")], ["1", "one,two,2"]);
}

#[test]
fn receipts_do_not_pile_up_while_a_file_is_unfinished_and_a_late_edit_is_still_found() {
    let mut scene = Scene::on(Stage::with_inputs(0), &["patch hist 0 1"], &["patch hist 9000 end"]);
    scene.obey(&["edit hist"]);
    for epoch in (2..9).map(Epoch) {
        scene.obey(&[&format!("put {} x", 5000 + epoch.0)]);
        scene.commit(epoch);
        let count = |prefix| scene.stage.journal_files().iter().filter(|it| it.starts_with(prefix)).count();
        assert_eq!([count("receipts."), count("baseline.")], [1, 1]);
    }
    edit(&scene.stage, "hist", 0, "X");
    scene.node.file_manager.finish(Block(0)).unwrap_err();
    scene.ranks.clear();
    assert!(matches!(scene.node.rewind(Epoch(8)), Err(RollbackError::Edited(_))));
}

/// B985 and B1174. The call's offset lies within the file, beyond its end, or is the descriptor's.
#[test]
fn an_append_by_a_flag_is_the_jobs_own_wherever_its_offset_points() {
    on_a_disk_and_on_fuse(|new_stage| {
        for offset in [0, 9000, -1] {
            let append = |text| format!("write {text} with RWF_APPEND at {offset}");
            let (saved, lost) = (["edit log", "put 0 1", &append(2)], ["edit log", &append(3), &append(4)]);
            let mut scene = Scene::on(new_stage(), &saved, &lost);
            assert_eq!(scene.read("log"), "12");
            scene.obey(&lost);
            scene.node.file_manager.finish(Block(0)).unwrap();
            assert_eq!((scene.read("log"), scene.node.take_kept()), ("1234".into(), vec![]), "{offset}");
        }
    });
}

/// B1045. A rank with a child that cannot be saved cannot cut, so its write comes after one that another has made past its own cut.
#[test]
fn a_snapshot_that_is_given_up_makes_no_write_of_the_jobs_pass_for_an_edit() {
    for [first, late] in [["append hist 2", "append hist 3"], ["patch hist 1 2", "patch hist 2 3"]] {
        let mut scene = Scene::on(Stage::with_inputs(0), &["append hist 1"], &[first, late, first, late]);
        scene.ranks = scene.node.start(2, Epoch(1));
        let [ahead, behind] = &mut scene.ranks[..] else { unreachable!() };
        ["fork", "prepare 2", "obstruct"].iter().for_each(|it| drop(behind.ask(it)));
        ["prepare 2", "cut 2", first].iter().for_each(|it| drop(ahead.ask(it)));
        [late, "reap", "cut 2"].iter().for_each(|it| drop(behind.ask(it)));
        assert!(ahead.ask("close 2") == "ok" && behind.ask("close 2").contains("before its cut"));
        scene.node.save(Epoch(2));
        scene.obey(&[late]);
        scene.commit(Epoch(3));
        scene.node.file_manager.finish(Block(0)).unwrap();
    }
}

/// B1038. A write behind the back of a FUSE client that keeps its cache stands for another machine's.
#[test]
fn old_bytes_are_saved_from_the_server_and_not_from_a_stale_cache() {
    let client = "mkdir $0/server $0/client && bindfs -o kernel_cache,attr_timeout=0 $0/server $0/client";
    let Some(mounted) = Mounted::by(&format!("mount -t tmpfs -o mode=700 none $0 && {client}")) else {
        return;
    };
    let (server, client) = (mounted.0.path().join("server"), mounted.0.path().join("client"));
    let mut scene = Scene::on(Stage::within(&client, 0), &[], &[]);
    let on_server = server.join(scene.stage.path("hist").strip_prefix(&client).unwrap());
    let write = |text| {
        fs::write(&on_server, text).unwrap();
        fs::File::open(&on_server).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    write("old");
    scene.read("hist");
    write("new");
    assert_eq!(scene.read("hist"), "old");
    scene.commit(Epoch(2));
    scene.obey(&["edit hist", "put 0 all"]);
    scene.restore(Epoch(2));
    assert_eq!(fs::read_to_string(&on_server).unwrap(), "new");
}

/// B1039. The link stands for what an NFS client leaves of a pin that is removed while the agent has it open.
#[test]
fn what_a_client_leaves_of_a_pin_is_not_taken_for_a_hard_link() {
    let Some(mounted) = Mounted::by(FUSE) else { return };
    let mut scene = Scene::on(Stage::within(mounted.0.path(), 0), &["patch hist 0 1"], &[]);
    scene.obey(&["edit hist", "put 0 2"]);
    assert!(mounted.run("dirname $(find $0 -path '*/epoch.1.*' -name '*.pin') >$0/shard"));
    scene.obey(&["put 0 1", "shut"]);
    scene.commit(Epoch(2));
    assert!(mounted.run("umask 77; mkdir -p $(cat $0/shard) && ln $0/.tmp*/hist $(cat $0/shard)/.nfs0001"));
    scene.obey(&["edit hist", "put 0 2"]);
    scene.restore(Epoch(2));
    assert_eq!(scene.read("hist"), "1");
}
