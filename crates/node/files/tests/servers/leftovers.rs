//! What cutline's own doing, or a lost client, leaves on a file server and in its clients' caches.

use super::{Client, commit, obey};
use crate::stage::{Node, Rank, Stage};
use cutline_protocol::Epoch;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::time::SystemTime;

/// Commits after the `saved` orders, and ends the rank after the `lost` ones. Also returns the snapshot.
fn lose(stage: &Stage, saved: &str, lost: &str) -> (Node, Vec<u8>) {
    let node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    obey(&mut ranks[0], saved);
    let piece = commit(stage, &node, &mut ranks, Epoch(1));
    obey(&mut ranks[0], lost);
    (node, piece)
}

fn restore((mut node, piece): (Node, Vec<u8>)) -> (Node, Rank) {
    node.restore(Epoch(1), &piece).unwrap();
    let rank = node.start(1, Epoch(1)).remove(0);
    (node, rank)
}

/// B3341 and B3461. A copy of `cat` stands for the heir.
#[test]
fn a_program_that_an_heir_still_runs_does_not_keep_its_directory() {
    for orders in ["remove x/cutline-heir", "rename a x/cutline-heir; remove x/cutline-heir"] {
        let Some(client) = Client::with("attr_timeout=0") else { return };
        fs::copy("/bin/cat", client.on_server("x/cutline-heir")).unwrap();
        let node = client.stage.sharing_node();
        let mut heir = Command::new(client.stage.path("x/cutline-heir"));
        let mut heir = heir.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        heir.stdin.as_ref().unwrap().write_all(b"!").unwrap();
        heir.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        obey(&mut node.start(1, Epoch(0))[0], &format!("{orders}; remove x/a; try rmdir x"));
        assert!(!client.on_server("x").exists(), "{orders}");
        heir.wait().unwrap();
    }
}

/// B3343.
#[test]
fn redone_work_finds_what_another_machine_has_put_at_a_name_that_the_rollback_had_emptied() {
    let Some(client) = Client::with("negative_timeout=3600") else { return };
    let (_node, mut rank) = restore(lose(&client.stage, "stat a", "mkdir x/done"));
    assert!(!client.stage.path("x/done").exists());
    fs::create_dir(client.on_server("x/done")).unwrap();
    assert_ne!(rank.ask("stat x/done"), "none");
}

/// B3344. A hard link stands for the placeholder of a client that has died.
#[test]
fn a_rollback_removes_the_placeholders_of_the_jobs_files_and_no_others() {
    let Some(client) = Client::with("attr_timeout=0") else { return };
    let [saved, lost, foreign] = ["x/.nfs01", ".nfs02", ".nfs03"].map(|it| client.on_server(it));
    fs::write(&saved, "open at the cut").and_then(|()| fs::write(&foreign, "a colleague's")).unwrap();
    let (node, piece) = lose(&client.stage, "consult x/.nfs01", "rename a b");
    let is_pin = |it: &std::path::PathBuf| it.extension().is_some_and(|it| it == "pin");
    let replaced = client.stage.journal_paths().into_iter().filter(is_pin);
    let replaced = replaced.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    fs::hard_link(replaced, client.stage.path(".nfs02")).unwrap();
    restore((node, piece));
    assert_eq!([saved, lost, foreign].map(|it| it.exists()), [false, false, true]);
}

/// B3345. The test's lock stands for that of a client that has died.
#[test]
fn a_read_lock_that_outlives_the_job_is_left_behind_on_its_output_and_stays_on_an_input() {
    for (name, is_free) in [("restart", true), ("delivered", false)] {
        let Some(client) = Client::with("attr_timeout=0") else { return };
        let (node, path) = (client.stage.sharing_node(), client.stage.path(name));
        let mut ranks = node.start(1, Epoch(0));
        fs::write(client.stage.path("delivered"), "state").unwrap();
        obey(&mut ranks[0], "patch restart 0 state");
        let piece = commit(&client.stage, &node, &mut ranks, Epoch(1));
        obey(&mut ranks[0], &format!("consult {name}; lock shared"));
        let dead = File::open(&path).unwrap();
        dead.lock_shared().unwrap();
        drop(ranks);
        restore((node, piece));
        assert_eq!(File::open(&path).unwrap().try_lock().is_ok(), is_free, "{name}");
        assert_eq!(fs::read_to_string(&path).unwrap(), "state");
    }
}

/// B3204 and B3206. A descriptor from before the rollback stands for the writer's client.
#[test]
fn the_time_that_a_client_reports_late_does_not_reach_the_restored_file() {
    for lost in ["patch hist 0 2", "append hist 2"] {
        let Some(client) = Client::with("attr_timeout=0") else { return };
        let lost = lose(&client.stage, "append hist 1", lost);
        let writer = File::open(client.on_server("hist")).unwrap();
        restore(lost);
        writer.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_ne!(client.on_server("hist").metadata().unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
    }
}

/// B3462.
#[test]
fn an_open_output_that_has_lost_the_only_name_that_the_job_has_used_comes_back_under_all() {
    let Some(client) = Client::with("attr_timeout=0") else { return };
    fs::hard_link(client.on_server("b"), client.on_server("x/far")).unwrap();
    let (before, twins) = (client.stage.tree(), client.stage.twins());
    let (node, piece) = lose(&client.stage, "stat a", "edit b; put 0 lost; remove b");
    // That file system removes its placeholder only some time after the rank's end.
    let is_placeholder = |it: fs::DirEntry| cutline_undo::search::is_placeholder(&it.path());
    while fs::read_dir(client.on_server("")).unwrap().flatten().any(is_placeholder) {
        std::thread::yield_now();
    }
    restore((node, piece));
    client.stage.assert_tree(&before, "after the rollback");
    assert_eq!(client.stage.twins(), twins);
}

/// B3205.
#[test]
fn a_directory_whose_removal_has_failed_is_moved_back() {
    let Some(client) = Client::with("attr_timeout=0") else { return };
    let before = client.stage.tree();
    restore(lose(&client.stage, "stat a", "try rmdir x; rename x y"));
    client.stage.assert_tree(&before, "after the rollback");
}

/// B3199.
#[test]
fn a_job_may_not_rename_a_directory_above_its_journal() {
    let stage = Stage::with_inputs(0);
    let node = stage.node_within_x();
    assert!(!node.start(1, Epoch(0))[0].survives(&format!("rename {0} {0}.done", stage.path("x").display())));
    assert!(stage.path("x").exists());
}
