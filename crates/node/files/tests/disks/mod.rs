//! Files on machines' own disks, while blocks move and journals are lost.

mod commands;
mod sharing;

use crate::stage::{self, Node, Rank, Shelf, Stage};
use cutline_files::{DiskError, RollbackError};
use cutline_protocol::{Block, Epoch, Incarnation, RunFailure};
use std::fs;

fn commit(node: &Node, ranks: &mut [Rank], epoch: u64) -> Vec<u8> {
    stage::cut(ranks, Epoch(epoch));
    let piece = node.save(Epoch(epoch));
    node.file_manager.committed(Epoch(epoch)).unwrap();
    piece
}

/// Each snapshot finds a restart file under a new name, in a new folder.
fn rotate(node: &Node, ranks: &mut [Rank], epochs: std::ops::Range<u64>) -> Vec<u8> {
    let step = |epoch: u64| {
        ranks[0].ask("mkdir draft");
        ranks[0].ask("append draft/state values");
        ranks[0].ask(&format!("rename draft restart.{epoch}"));
        ranks[0].ask(&format!("append restart.{epoch}/done yes"));
        ranks[0].ask(&format!("remove restart.{}", epoch - 1));
        commit(node, ranks, epoch)
    };
    epochs.map(step).last().unwrap()
}

#[test]
fn names_that_are_gone_are_forgotten_but_a_deleted_input_is_not() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("remove a");
    let (early, late) = (rotate(&node, &mut ranks, 1..20), rotate(&node, &mut ranks, 20..90));
    assert!(late.len() < early.len() + 50, "from {} to {} bytes", early.len(), late.len());

    let at_cut = stage.tree();
    stage.replace_disk(0);
    stage.lone_node().restore(Epoch(89), &late).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

/// A machine is lost in the middle of an epoch, and its block goes on elsewhere for long. Returns that machine,
/// with its disk in place again, and the block's last piece and files.
fn left_out_for_long(stage: &Stage, node: fn(&Stage) -> Node) -> (Node, Vec<u8>, stage::Tree) {
    let (first, second) = (node(stage), node(stage));
    let mut ranks = first.start(1, Epoch(0));
    let piece = rotate(&first, &mut ranks, 1..6);
    ranks[0].ask("remove restart.5");
    for epoch in 6..10 {
        stage::cut(&mut ranks, Epoch(epoch));
        first.save(Epoch(epoch));
    }
    drop(ranks);

    let disk = stage.take_disk();
    let mut second = second.catch_up_with(&first);
    second.restore(Epoch(5), &piece).unwrap();
    let mut ranks = second.start(1, Epoch(9));
    ranks[0].ask("remove restart.5");
    let (piece, tree) = (rotate(&second, &mut ranks, 10..20), stage.tree());
    stage.put_back(disk);
    (first.catch_up_with(&second), piece, tree)
}

#[test]
fn a_block_that_returns_to_a_disk_finds_nothing_that_it_has_deleted_since() {
    for node in [Stage::lone_node, Stage::node_with_another_disk] {
        let stage = Stage::with_inputs(0);
        let (mut returned, piece, at_cut) = left_out_for_long(&stage, node);
        returned.restore(Epoch(19), &piece).unwrap();
        assert_eq!(stage.tree(), at_cut);
    }
}

#[test]
fn another_block_finds_nothing_of_the_one_that_was_there_before() {
    let stage = Stage::with_inputs(0);
    let inputs = stage.tree();
    left_out_for_long(&stage, Stage::lone_node).0.hosting(Block(1)).begin_again().unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn pythons_cache_keeps_no_directory_through_a_rollback_or_a_cleaning() {
    let stage = Stage::with_inputs(0);
    let (inputs, mut node) = (stage.tree(), stage.lone_node());
    let mut ranks = node.start(1, Epoch(0));
    let import = |rank: &mut Rank, case: &str| {
        for order in
            ["mkdir _", "append _/settings.py text", "mkdir _/CACHE", "append _/CACHE/settings.pyc code"]
        {
            rank.ask(&order.replace('_', case).replace("CACHE", "__pycache__"));
        }
    };
    import(&mut ranks[0], "early");
    let (piece, at_cut) = (commit(&node, &mut ranks, 1), stage.tree());
    import(&mut ranks[0], "late");
    drop(ranks);
    node.restore(Epoch(1), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
    node.file_manager.remove_journal(&[]).unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn other_files_in_the_directory_of_pythons_cache_are_rolled_back_and_travel() {
    let (stage, other) = (Stage::with_inputs(0), Stage::with_inputs(0));
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    let ask = |rank: &mut Rank, orders: &[&str]| {
        orders.iter().for_each(|order| drop(rank.ask(&order.replace("CACHE", "__pycache__"))));
    };
    ask(
        &mut ranks[0],
        &["mkdir draft", "mkdir draft/CACHE", "append draft/CACHE/log early", "rename draft case"],
    );
    let piece = commit(&node, &mut ranks, 1);
    ask(&mut ranks[0], &["append case/CACHE/log late", "append case/CACHE/new late"]);
    ask(&mut ranks[0], &["append case/CACHE/a.cpython-311.pyc.1403 code", "mkdir late", "mkdir late/CACHE"]);
    drop(ranks);
    fs::write(stage.path("late/__pycache__/notes"), "somebody else's").unwrap();

    node.restore(Epoch(1), &piece).unwrap();
    other.lone_node().restore(Epoch(1), &piece).unwrap();
    for stage in [&stage, &other] {
        assert_eq!(fs::read_to_string(stage.path("case/__pycache__/log")).unwrap(), "early");
        assert!(!stage.path("case/__pycache__/new").exists());
    }
    assert!(stage.path("case/__pycache__/a.cpython-311.pyc.1403").exists());
    assert!(stage.path("late/__pycache__/notes").exists());
}

#[test]
fn a_cache_of_pythons_that_the_lost_work_has_removed_comes_back() {
    for (is_shared, is_made_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let stage = Stage::with_inputs(0);
        let mut node = if is_shared { stage.sharing_node() } else { stage.lone_node() };
        let mut ranks = node.start(1, Epoch(0));
        let ask = |rank: &mut Rank, orders: &[&str]| {
            orders.iter().for_each(|order| drop(rank.ask(&order.replace("CACHE", "__pycache__"))));
        };
        let making = ["mkdir case", "mkdir case/CACHE", "append case/CACHE/a.pyc code"];
        ask(&mut ranks[0], &making);
        ask(&mut ranks[0], &["append case/CACHE/log early"]);
        let piece = commit(&node, &mut ranks, 1);
        ask(&mut ranks[0], &["remove case"]);
        assert!(!stage.path("case").exists());
        if is_made_again {
            ask(&mut ranks[0], &making);
            ask(
                &mut ranks[0],
                &["mkdir late", "mkdir late/CACHE", "append late/CACHE/b.pyc code", "remove late/CACHE"],
            );
        }
        drop(ranks);

        node.restore(Epoch(1), &piece).unwrap();
        assert_eq!(fs::read_to_string(stage.path("case/__pycache__/a.pyc")).unwrap(), "code");
        assert_eq!(fs::read_to_string(stage.path("case/__pycache__/log")).unwrap(), "early");
        let names = Vec::from_iter(fs::read_dir(stage.path("case/__pycache__")).unwrap().flatten());
        assert_eq!(names.len(), 2, "{names:?}");
        assert!(!stage.path("late").exists());
    }
}

fn run_failure(outcome: std::io::Result<()>) -> Option<RunFailure> {
    outcome.err().map(|error| DiskError::run_failure_behind(&error).unwrap_or_else(|| panic!("{error}")))
}

#[test]
fn a_shared_journal_that_is_deleted_while_no_agent_runs_is_missed_before_the_first_commit() {
    for is_wiped in [false, true] {
        let stage = Stage::with_inputs(0);
        let node = stage.sharing_node();
        node.start(1, Epoch(0))[0].ask("append a more");
        stage.delete_journals();
        let mut node = if is_wiped { node.after_the_start().wipe() } else { node.restart() };
        assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::Lost(_))));
    }
}

#[test]
fn a_machine_that_has_kept_the_jobs_files_and_lost_their_journal_is_left_out() {
    for (restart, has_commit) in
        [(Node::restart as fn(_) -> _, false), (Node::wipe, false), (Node::wipe, true)]
    {
        let stage = Stage::with_inputs(0);
        let node = stage.lone_node();
        let mut ranks = node.start(1, Epoch(0));
        let piece = has_commit.then(|| commit(&node, &mut ranks, 1));
        ranks[0].ask("append new late");
        drop(ranks);
        stage.delete_journals();
        let mut node = restart(node);
        // Trying does not make it look clean.
        for _ in 0..2 {
            let outcome =
                if let Some(piece) = &piece { node.restore(Epoch(1), piece) } else { node.begin_again() };
            assert!(matches!(run_failure(outcome), Some(RunFailure::Unusable(_))));
        }
    }
}

/// A backup of a machine at work has the notes of a later moment than the records.
#[test]
fn a_disk_whose_journal_lacks_its_last_records_is_still_cleared_of_old_results_at_the_end() {
    let stage = Stage::with_inputs(0);
    let (inputs, node) = (stage.tree(), stage.lone_node());
    let mut ranks = node.start(1, Epoch(0));
    rotate(&node, &mut ranks, 1..3);
    for order in ["append draft late", "rename draft restart.3", "mkdir new", "append new/file late"] {
        ranks[0].ask(order);
    }
    let backed_up = stage.own_journal_paths();
    ranks[0].ask("append later values");
    drop(ranks);
    let is_record = |it: &std::path::PathBuf| {
        cutline_files::link::read(it).is_ok_and(|it| !it.as_os_str().is_empty())
            || (it.is_file() && it.iter().any(|it| it == "sheets"))
    };
    let later = stage.own_journal_paths().into_iter().filter(|it| is_record(it) && !backed_up.contains(it));
    later.chain([stage.path("later")]).for_each(|path| fs::remove_file(path).unwrap());

    let said = node.restart().file_manager.remove_journal(&[]).unwrap_err().to_string();
    assert!(said.contains("may hold old files"), "{said}");
    assert_eq!(stage.tree(), inputs);
}

/// A commit moves the knowledge of a new file from the records to the list of originals. A backup that reads the list
/// before the snapshot, and the records after the commit, has neither.
#[test]
fn a_backup_that_was_made_across_a_commit_is_cleared_of_old_results_at_the_end() {
    let stage = Stage::with_inputs(0);
    let (inputs, node) = (stage.tree(), stage.lone_node());
    let mut ranks = node.start(1, Epoch(0));
    rotate(&node, &mut ranks, 1..3);
    let list = stage.own_journal_paths().into_iter().find(|it| it.ends_with("originals/list")).unwrap();
    let backed_up = fs::read(&list).unwrap();
    ranks[0].ask("append restart.3 late");
    commit(&node, &mut ranks, 3);
    drop(ranks);
    fs::write(list, backed_up).unwrap();
    put_back_a_copy(&stage, back_up(&stage, "."));

    let _ = node.restart().file_manager.remove_journal(&[]);
    assert_eq!(stage.tree(), inputs);
}

fn back_up(stage: &Stage, name: &str) -> tempfile::TempDir {
    let backup = tempfile::tempdir_in("/dev/shm").unwrap();
    copy_into(&backup, stage, name);
    backup
}

fn copy_into(backup: &tempfile::TempDir, stage: &Stage, name: &str) {
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-aT").arg(stage.path(name)).arg(backup.path().join(name)).status().unwrap().success());
}

fn put_back_a_copy(stage: &Stage, backup: tempfile::TempDir) {
    drop(stage.take_disk());
    stage.put_back(backup);
}

#[test]
fn a_backup_whose_files_are_newer_than_its_journal_gets_them_from_the_snapshot() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history early");
    let (piece, at_cut) = (commit(&node, &mut ranks, 1), stage.tree());
    let backup = back_up(&stage, ".");
    ranks[0].ask("append history late");
    drop(ranks);
    copy_into(&backup, &stage, "history");
    put_back_a_copy(&stage, backup);
    node.restore(Epoch(1), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_copy_of_a_disk_keeps_its_inputs_and_the_users_files() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    fs::write(stage.path("notes"), "the user's").unwrap();
    let (inputs, mut ranks) = (stage.tree(), node.start(1, Epoch(0)));
    ranks[0].ask("remove a");
    rotate(&node, &mut ranks, 1..3);
    ranks[0].ask("append a late");
    drop(ranks);
    put_back_a_copy(&stage, back_up(&stage, "."));
    node.restart().file_manager.remove_journal(&[]).unwrap();
    // The rollback does not know the job's last `a` by its new inode.
    let mut tree = stage.tree();
    tree.retain(|path, _| !path.to_string_lossy().starts_with("a.set-aside-"));
    assert_eq!(tree, inputs);
}

#[test]
fn what_the_user_has_written_over_a_finished_file_is_kept_when_the_disk_is_a_copy() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history early");
    let (piece, at_cut) = (commit(&node, &mut ranks, 1), stage.tree());
    drop(ranks);
    fs::write(stage.path("history"), "mended").unwrap();
    let backup = back_up(&stage, ".");
    // The job stopped an hour ago.
    let signs = ["(", "-name", "job-is-alive", "-o", "-name", "cache", ")"];
    let touch = ["-exec", "touch", "-h", "-d", "-1hour", "{}", "+"];
    let mut find = std::process::Command::new("find");
    assert!(find.arg(backup.path()).args(signs).args(touch).status().unwrap().success());
    put_back_a_copy(&stage, backup);
    node.restore(Epoch(1), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
    let kept = fs::read_dir(node.own_folder().join("set-aside")).into_iter().flatten();
    let kept = Vec::from_iter(kept.map(|it| fs::read_to_string(it.unwrap().path().join("history")).unwrap()));
    assert_eq!(kept, ["mended"]);
}

#[test]
fn so_is_what_the_user_has_written_there_as_soon_as_the_job_had_stopped() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history early");
    let piece = commit(&node, &mut ranks, 1);
    drop(ranks);
    fs::write(stage.path("history"), "mended").unwrap();
    // However slow this machine is, the edit is no later than the job's last sign of life.
    let edited = fs::File::options().write(true).open(stage.path("history")).unwrap();
    edited.set_modified(stage.path("a").metadata().unwrap().modified().unwrap()).unwrap();
    drop(edited);
    put_back_a_copy(&stage, back_up(&stage, "."));
    node.restore(Epoch(1), &piece).unwrap();
    let is_kept = node.own_folder().join("set-aside").exists();
    assert!(is_kept || fs::read(stage.path("history")).unwrap() == b"mended");
}

/// Whether anything is set aside if the job's finished file has `text` in a copy that has not kept the times.
fn is_set_aside_from_a_copy_without_times(text: &str) -> bool {
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("patch history 0 early");
    let piece = commit(&node, &mut ranks, 1);
    drop(ranks);
    fs::write(stage.path("history"), text).unwrap();
    put_back_a_copy(&stage, back_up(&stage, "."));
    let mut find = std::process::Command::new("find");
    let touch = ["-exec", "touch", "-h", "-d", "+1hour", "{}", "+"];
    assert!(find.arg(stage.path(".")).args(touch).status().unwrap().success());
    node.restore(Epoch(1), &piece).unwrap();
    node.own_folder().join("set-aside").exists()
}

#[test]
fn and_what_has_another_size_in_a_copy_that_has_not_kept_the_times() {
    assert!(is_set_aside_from_a_copy_without_times("mended"));
    assert!(!is_set_aside_from_a_copy_without_times("early"));
}

#[test]
fn and_what_has_the_same_size_there() {
    assert!(is_set_aside_from_a_copy_without_times("later"));
}

/// B682. The user's edit keeps the size and the time.
#[test]
fn an_edit_survives_a_resume_in_a_copy_whatever_the_job_had_last_done_to_the_file() {
    for (before, after) in [
        (&["append history early"][..], &[][..]),
        (&["append history early"], &["append history late"]),
        (&["scratch history", "write early"], &[]),
        (&["scratch history", "write early"], &["write late"]),
        (&["resize history 3", "link history twin"], &[]),
        (&[], &["append history lately"]),
        (&["append draft early"], &["rename draft history"]),
    ] {
        let stage = Stage::with_inputs(0);
        let mut node = stage.lone_node();
        let mut ranks = node.start(1, Epoch(0));
        before.iter().for_each(|order| drop(ranks[0].ask(order)));
        let piece = commit(&node, &mut ranks, 1);
        after.iter().for_each(|order| drop(ranks[0].ask(order)));
        drop(ranks);
        let mut file = fs::File::options().write(true).open(stage.path("history")).unwrap();
        let time = file.metadata().unwrap().modified().unwrap();
        std::io::Write::write_all(&mut file, b"MENDS").and_then(|()| file.set_modified(time)).unwrap();
        put_back_a_copy(&stage, back_up(&stage, "."));
        node.restore(Epoch(1), &piece).unwrap();
        let mut grep = std::process::Command::new("grep");
        grep.args(["-rq", "--exclude-dir=.cutline-*", "MENDS"]).arg(stage.path(".")).arg(node.own_folder());
        assert!(grep.status().unwrap().success(), "{before:?} {after:?}");
    }
}

#[test]
fn a_working_directory_that_was_emptied_may_change_its_new_copies_of_the_inputs() {
    for restart in [Node::restart, Node::wipe] {
        let stage = Stage::with_inputs(0);
        let node = stage.lone_node().after_the_start();
        node.start(1, Epoch(0))[0].ask("append a late");
        drop(stage.take_disk());
        let mut node = restart(node);
        node.begin_again().unwrap();
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("append a late");
        commit(&node, &mut ranks, 1);
    }
}

#[test]
fn files_that_were_wiped_from_under_their_journal_come_from_the_snapshot() {
    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history early");
    let (piece, at_cut) = (rotate(&node, &mut ranks, 1..3), stage.tree());
    ranks[0].ask("append history late");
    drop(ranks);
    fs::remove_file(stage.path("history"))
        .and_then(|()| fs::remove_dir_all(stage.path("restart.2")))
        .unwrap();
    node.restore(Epoch(2), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn files_on_another_disk_are_rolled_back_although_the_nodes_directory_is_gone() {
    let stage = Stage::with_inputs(0);
    let node = stage.node_with_another_disk();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append a early");
    let (piece, at_cut) = (rotate(&node, &mut ranks, 1..3), stage.tree());
    for order in [
        "append a late",
        "append b late",
        "mkdir new",
        "append new/file late",
        "rename restart.2/state state",
    ] {
        ranks[0].ask(order);
    }
    drop(ranks);
    node.wipe().restore(Epoch(2), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_spare_that_turns_out_to_see_the_other_disk_removes_what_was_made_there_after_the_cut() {
    let stage = Stage::with_inputs(0);
    let (node, spare) = (stage.node_with_another_disk(), stage.node_with_another_disk());
    let mut ranks = node.start(1, Epoch(0));
    let (piece, at_cut) = (rotate(&node, &mut ranks, 1..3), stage.tree());
    ranks[0].ask("append new late");
    drop(ranks);
    spare.catch_up_with(&node).restore(Epoch(2), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_change_beside_the_working_directory_is_refused_before_it_is_made() {
    for order in [
        "append new line",
        "append a more",
        "truncate a",
        "remove a",
        "mkdir new",
        "rename a x/c",
        "rename x/a c",
        "link x/a c",
        "child append new line",
    ] {
        let stage = Stage::with_inputs(0);
        let (inputs, node) = (stage.tree(), stage.node_within_x());
        let mut rank = node.start(1, Epoch(0)).remove(0);
        // Fortran opens its inputs for writing too.
        assert!(
            ["open a", "read", "remove none", "append x/new line", "remove x/new"]
                .map(|it| rank.survives(it))
                == [true; 5]
        );
        assert!(!rank.survives(order), "{order}");
        assert_eq!(stage.tree(), inputs, "{order}");
    }
}

#[test]
fn a_file_beside_the_working_directory_may_have_a_name_only_for_a_moment() {
    let stage = Stage::with_inputs(0);
    let node = stage.node_within_x();
    let mut ranks = node.start(1, Epoch(0));
    for order in ["scratch tmp", "write early", "link tmp semaphore", "remove tmp", "remove semaphore"] {
        ranks[0].ask(order);
    }
    commit(&node, &mut ranks, 1);
    ["write late", "scratch brief"].iter().for_each(|order| drop(ranks[0].ask(order)));
    stage::cut(&mut ranks, Epoch(2));
    ranks[0].ask("remove brief");
    assert!(node.file_manager.save(Block(0), Epoch(2), &mut Shelf::default()).is_err());
    commit(&node, &mut ranks, 3);
    assert_eq!(node.file_manager.objection(), None);

    ranks[0].ask("scratch kept");
    let refusal = run_failure(node.file_manager.finish(Block(0)).map(drop));
    assert!(
        matches!(refusal, Some(RunFailure::Unsupported(why)) if why.contains("/kept") && why.contains("--local"))
    );
}

#[test]
fn files_with_several_names_move_from_disk_to_disk_and_back() {
    for seed in 0..60 {
        let stage = Stage::with_inputs(0);
        let mut node = stage.lone_node();
        let mut away: Option<(Node, tempfile::TempDir)> = None;
        for epoch in [2, 4, 6] {
            let mut ranks = node.start(2, Epoch(epoch - 2));
            let entangle = |ranks: &mut [Rank], turn: u64| {
                for (rank, index) in ranks.iter_mut().zip(0u64..) {
                    rank.ask(&format!("entangle {} 25", seed * 1000 + epoch * 100 + turn * 10 + index));
                }
            };
            entangle(&mut ranks, 0);
            commit(&node, &mut ranks, epoch - 1);
            entangle(&mut ranks, 1);
            stage::cut(&mut ranks, Epoch(epoch));
            let at_cut = (stage.tree(), stage.twins());
            entangle(&mut ranks, 2);
            let piece = node.save(Epoch(epoch));
            drop(ranks);

            let disk = stage.take_disk();
            let next = away.take().map_or_else(
                || stage.lone_node(),
                |(node, disk)| {
                    stage.put_back(disk);
                    node
                },
            );
            let next = next.catch_up_with(&node);
            away = Some((std::mem::replace(&mut node, next), disk));
            node.restore(Epoch(epoch), &piece).unwrap();
            assert_eq!((stage.tree(), stage.twins()), at_cut, "seed {seed}, snapshot {epoch}");
        }
    }
}

/// B3200.
#[test]
fn two_names_of_a_symbolic_link_are_one_link_on_the_next_disk() {
    use std::os::unix::fs::MetadataExt;
    let stage = Stage::with_inputs(0);
    std::os::unix::fs::symlink("a", stage.path("new")).unwrap();
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ["rename new latest", "link latest kept"].iter().for_each(|it| drop(ranks[0].ask(it)));
    let piece = commit(&node, &mut ranks, 1);
    stage.replace_disk(0);
    stage.lone_node().restore(Epoch(1), &piece).unwrap();
    let [latest, kept] = ["latest", "kept"].map(|it| stage.path(it).symlink_metadata().unwrap());
    assert!(latest.is_symlink() && latest.ino() == kept.ino());
}

#[test]
fn a_block_does_not_move_to_where_an_input_that_it_has_changed_has_another_name() {
    for (orders, has_twin, moves) in [
        (&["append a more"][..], true, false),
        (&["append new state", "rename new a"], true, true),
        (&["remove a"], true, true),
        (&["append a more", "append new state", "rename new a"], true, false),
        (&["append a more", "remove a"], true, false),
        (&["rename a c", "append c more"], true, false),
        (&["append b more", "open a", "read"], true, true),
        (&["append a more", "remove a"], false, true),
        (&["link a 0", "append 0 more"], false, true),
    ] {
        let stage = Stage::with_inputs(0);
        let link = || has_twin.then(|| fs::hard_link(stage.path("a"), stage.path("twin")).unwrap());
        link();
        let mut node = stage.lone_node();
        let mut ranks = node.start(1, Epoch(0));
        orders.iter().for_each(|order| drop(ranks[0].ask(order)));
        let (piece, at_cut) = (commit(&node, &mut ranks, 1), (stage.tree(), stage.twins()));
        node.restore(Epoch(1), &piece).unwrap();
        assert_eq!((stage.tree(), stage.twins()), at_cut, "{orders:?}");
        stage.replace_disk(0);
        link();
        match stage.lone_node().restore(Epoch(1), &piece) {
            Ok(()) => assert!(moves && (stage.tree(), stage.twins()) == at_cut, "{orders:?}"),
            Err(error) => assert!(!moves && error.to_string().contains("other names"), "{error}"),
        }
    }
}

#[test]
fn an_input_with_other_names_keeps_them_on_the_next_disk_or_the_move_is_refused() {
    for orders in [
        &["rename a c"][..],
        &["rename a c", "remove c"],
        &["rename a c", "append twin more"],
        &["rename a c", "append c more", "remove c"],
        &["rename a c", "link c 0", "append 0 more"],
        &["rename a b", "append b more", "append a new"],
        &["append a more", "rename a c"],
        &["append b more", "remove a"],
        &["link a 0"],
        &["link a 0", "append 0 more"],
        &["mkdir old", "rename a old/a", "rename old older"],
        &["mkdir old", "rename a old/a", "rename old older", "append older/a more"],
        &["rename x y"],
        &["rename x y", "append y/a more"],
        &["rename x y", "append cousin more"],
    ] {
        for breaks_off in [false, true] {
            let stage = Stage::with_inputs(0);
            let link = || {
                for (name, other) in [("a", "twin"), ("a", "triplet"), ("x/a", "cousin")] {
                    fs::hard_link(stage.path(name), stage.path(other)).unwrap();
                }
            };
            link();
            let mut node = stage.lone_node();
            let mut ranks = node.start(1, Epoch(0));
            orders.iter().for_each(|order| drop(ranks[0].ask(order)));
            let (piece, at_cut) = (commit(&node, &mut ranks, 1), (stage.tree(), stage.twins()));
            node.restore(Epoch(1), &piece).unwrap();
            assert_eq!((stage.tree(), stage.twins()), at_cut, "{orders:?}");
            stage.replace_disk(0);
            link();
            let mut spare = stage.lone_node();
            breaks_off.then(|| spare.restore(Epoch(1), &piece[..piece.len() - 1]).unwrap_err());
            match spare.restore(Epoch(1), &piece) {
                Ok(()) => assert_eq!((stage.tree(), stage.twins()), at_cut, "{orders:?}"),
                Err(error) => assert!(error.to_string().contains("other names"), "{orders:?}: {error}"),
            }
        }
    }
}

#[test]
fn a_restore_that_breaks_off_can_be_repeated_for_any_block() {
    let stage = Stage::with_inputs(0);
    let (inputs, node) = (stage.tree(), stage.lone_node());
    let mut ranks = node.start(1, Epoch(0));
    ["rename a c", "append b more", "append z last"].iter().for_each(|order| drop(ranks[0].ask(order)));
    let (piece, at_cut) = (commit(&node, &mut ranks, 1), stage.tree());
    stage.replace_disk(0);
    let mut spare = stage.lone_node();
    spare.restore(Epoch(1), &piece[..piece.len() - 1]).unwrap_err();
    spare = spare.hosting(Block(1));
    spare.begin_again().unwrap();
    assert_eq!(stage.tree(), inputs);
    spare = spare.hosting(Block(0));
    spare.restore(Epoch(1), &piece[..piece.len() - 1]).unwrap_err();
    spare.restore(Epoch(1), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_folder_of_inputs_that_is_renamed_twice_brings_them_along() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("rename x old");
    stage::cut(&mut ranks, Epoch(1));
    let at_cut = stage.tree();
    ranks[0].ask("rename old older");
    let piece = node.save(Epoch(1));
    stage.replace_disk(0);
    stage.lone_node().restore(Epoch(1), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn only_what_has_changed_is_read_again_and_a_bounded_part_of_the_rest() {
    const MIB: usize = 1 << 20;
    let stage = Stage::with_inputs(0);
    let (node, mut shelf) = (stage.lone_node(), Shelf::default());
    let mut ranks = node.start(2, Epoch(0));
    ranks[0].ask("resize 0history 300");
    let orders = [
        &["patch 0history 290000000 first"][..],
        &["append 0history more", "patch 0history 200000000 second"],
        &["resize 0history 280", "resize 0history 302"],
        &["patch 0history 2097150 across", "rename 0history 0renamed"],
        &[],
        &["append 0renamed last"],
    ];
    for (orders, epoch) in orders.into_iter().zip(1..) {
        orders.iter().for_each(|order| drop(ranks[epoch as usize % 2].ask(order)));
        stage::churn(&mut ranks, epoch);
        stage::cut(&mut ranks, Epoch(epoch));
        stage::churn(&mut ranks, epoch + 100);
        let piece = node.save_to(&mut shelf, Epoch(epoch));
        assert!(epoch == 1 || shelf.pushed_bytes < 160 * MIB, "{} bytes were read", shelf.pushed_bytes);
        // An empty shelf can repeat nothing.
        assert!(piece == node.save(Epoch(epoch)), "snapshot {epoch}");
    }
}

/// Does something else in the middle of each push.
struct Stalling<F>(F);

impl<F: FnMut()> cutline_files::Sink for Stalling<F> {
    fn push(&mut self, _: &[u8]) -> std::io::Result<cutline_files::ChunkHash> {
        self.0();
        Ok(Default::default())
    }

    fn repeat(&mut self, _: cutline_files::ChunkHash) -> bool {
        false
    }
}

#[test]
fn an_aborted_snapshot_that_is_saved_late_makes_no_file_be_forgotten() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    stage::cut(&mut ranks, Epoch(1));
    let mut pushes = 0;
    node.file_manager.save(Block(0), Epoch(1), &mut Stalling(|| pushes += 1)).unwrap();
    let overtake_at_the_last = || {
        pushes -= 1;
        if pushes == 0 {
            ranks[0].ask("append new values");
            commit(&node, &mut ranks, 2);
        }
    };
    node.file_manager.save(Block(0), Epoch(1), &mut Stalling(overtake_at_the_last)).unwrap();
    let (piece, at_cut) = (commit(&node, &mut ranks, 3), stage.tree());
    stage.replace_disk(0);
    stage.lone_node().restore(Epoch(3), &piece).unwrap();
    assert_eq!(stage.tree(), at_cut);
}

#[test]
fn a_spare_leaves_the_shared_journal_until_the_hosts_have_listed_their_outputs() {
    let (stage, own) = (Stage::with_inputs(0), tempfile::tempdir().unwrap());
    let node = stage.node_with_another_disk();
    node.start(1, Epoch(0))[0].ask("append history record");
    node.file_manager.finish(Block(0)).unwrap();
    let spare = node.spare_with(own.path());
    let spare = std::thread::spawn(move || spare.all_outputs(&[]).and_then(|_| spare.remove_journal(&[])));
    // Only so that a spare that does not wait comes first.
    std::thread::sleep(std::time::Duration::from_millis(300));
    assert_eq!(node.file_manager.all_outputs(&[Block(0)]).unwrap(), Some([stage.path("history")].into()));
    spare.join().unwrap().unwrap();
}

#[test]
fn deleted_files_that_fill_the_disk_do_not_keep_out_the_commit_that_frees_them() {
    // SAFETY: the descriptors stay shared. The mounts become this thread's own, and those of what it starts.
    if unsafe { libc::unshare(libc::CLONE_NEWNS) } != 0 {
        return;
    }
    let (top, text) = (tempfile::tempdir().unwrap(), "x".repeat(4000));
    let run = |line: &str| {
        let status = std::process::Command::new("sh").args(["-c", line]).arg(top.path()).status();
        assert!(status.unwrap().success(), "{line}");
    };
    run("mount --make-rprivate / && mount -t tmpfs -o size=16m none $0");
    let stage = Stage::within(top.path(), 0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    let name = |set: u64, field: u32| format!("restart.{set}.ocean_tracers.field_{field:04}.nc");
    for set in 1..=3 {
        for field in 0..100 {
            ranks[0].ask(&format!("remove {}", name(set - 1, field)));
            ranks[0].ask(&format!("patch {} 0 {text}", name(set, field)));
        }
        run("! cat /dev/zero >$0/hog 2>/dev/null");
        commit(&node, &mut ranks, set);
        run("rm $0/hog");
        node.file_manager.committed(Epoch(set)).unwrap();
        assert_eq!(node.settled(Epoch(set)).len(), 100);
    }
    drop(ranks);
    run("umount -l $0");
}

#[test]
fn scratch_files_beside_the_working_directory_cost_only_the_snapshots_that_meet_them() {
    let stage = Stage::with_inputs(0);
    std::fs::create_dir(stage.path("tmp")).unwrap();
    rustix::fs::chmod(stage.path("tmp"), rustix::fs::Mode::from_raw_mode(0o1777)).unwrap();
    let mut node = stage.node_within_x();
    let mut ranks = node.start(2, Epoch(0));
    let use_scratch = |ranks: &mut [Rank], top: &str| {
        let orders = ["child mkdir @d", "child append @d/a line", "rename @d/a @d/b", "child rename @d @e"];
        let orders = orders.into_iter().chain(["append @e/b more", "truncate @e/b", "child remove @e"]);
        for (order, turn) in orders.zip(0..) {
            ranks[turn % 2].ask(&order.replace('@', top));
        }
    };
    use_scratch(&mut ranks, "tmp/");
    let (piece, saved) = (commit(&node, &mut ranks, 1), stage.tree());
    use_scratch(&mut ranks, "");

    ranks[0].ask("child append slow line");
    stage::cut(&mut ranks, Epoch(2));
    assert!(node.file_manager.save(Block(0), Epoch(2), &mut Shelf::default()).is_err());
    assert_eq!(node.file_manager.objection(), None);
    ranks[1].ask("append slow more");
    // What was there before the job is still not its to replace.
    assert!(!ranks[1].survives("rename slow a"));

    drop(ranks);
    node.restore(Epoch(1), &piece).unwrap();
    assert_eq!(stage.tree(), saved);
}

#[test]
fn a_machine_whose_block_has_ended_elsewhere_lists_none_of_its_old_files() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history half");
    commit(&node, &mut ranks, 1);
    drop(ranks);
    assert_eq!(node.file_manager.all_outputs(&[]).unwrap(), Some([].into()));
    node.file_manager.remove_journal(&[]).unwrap();
    assert!(!stage.path("history").exists());
}

#[test]
fn a_frozen_neighbour_that_holds_the_disks_lock_holds_up_nothing_after_its_incarnation() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history record");
    stage::cut(&mut ranks, Epoch(1));
    let lock = stage.own_journal_paths().into_iter().find(|path| path.ends_with("disk/lock.1")).unwrap();
    let frozen = fs::File::open(&lock).unwrap();
    frozen.lock().unwrap();
    let times_open = || {
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        descriptors.filter(|it| fs::read_link(it.path()).is_ok_and(|it| it == lock)).count()
    };
    let (done, saved) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| done.send(node.file_manager.save(Block(0), Epoch(1), &mut Shelf::default()).is_ok()));
        while times_open() < 2 {
            std::thread::yield_now();
        }
        node.file_manager.extend_lease(cutline_protocol::Incarnation(2), std::time::Duration::MAX);
        let outcome = saved.recv_timeout(std::time::Duration::from_secs(60));
        drop(frozen);
        assert_eq!(outcome, Ok(false));
    });
}

#[test]
fn nor_does_one_that_has_another_dir_now() {
    let stage = Stage::with_inputs(0);
    let node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    ranks[0].ask("append history half");
    commit(&node, &mut ranks, 1);
    drop(ranks);
    let (dir, history) = (tempfile::tempdir().unwrap(), stage.path("history"));
    assert!(!node.neighbour_in(dir.path()).all_outputs(&[]).unwrap().unwrap().contains(&history));
}

#[test]
fn old_files_are_removed_by_spares_with_other_dirs_unless_they_are_of_the_last_incarnation() {
    for last in [Incarnation(1), Incarnation(2)] {
        let stage = Stage::with_inputs(0);
        let (inputs, node) = (stage.tree(), stage.lone_node());
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("append history half");
        commit(&node, &mut ranks, 1);
        ranks[0].ask("append restart late");
        drop(ranks);
        let (results, dirs) = (stage.tree(), [(); 3].map(|()| tempfile::tempdir().unwrap()));
        let spares = dirs.each_ref().map(|dir| node.neighbour_in(dir.path()));
        std::thread::scope(|scope| {
            for spare in &spares {
                spare.handle_end(last);
                scope.spawn(|| spare.remove_journal(&[]).unwrap());
            }
        });
        assert_eq!(stage.tree(), if last == Incarnation(1) { results } else { inputs });
    }
}
