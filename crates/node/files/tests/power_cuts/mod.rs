//! After a power cut the notes may be short, so it is the time of a change that tells whose it is.

use crate::stage::Stage;
use cutline_files::RollbackError;
use cutline_protocol::Epoch;
use std::fs;
use std::time::Duration;

/// The job appends to or overwrites a new file or an input.
const CHANGES: [(&str, &str); 4] = [
    ("output", "append output result"),
    ("output", "patch output 0 result"),
    ("a", "append a result"),
    ("a", "patch a 9 result"),
];

#[test]
fn an_edit_long_after_a_power_cut_is_not_destroyed() {
    for (name, order) in CHANGES {
        for loses_notes in [true, false] {
            let stage = Stage::with_inputs(0).redoing();
            let (inputs, mut node) = (stage.tree(), stage.sharing_node());
            node.start(1, Epoch(0))[0].ask(order);
            stage.lose_power(Duration::from_secs(600), loses_notes);
            let edited = "somebody else's text, which is longer than the input. ".repeat(2000);
            fs::write(stage.path(name), &edited).unwrap();

            let before = stage.tree();
            match node.rewind(Epoch(0)) {
                Err(RollbackError::Edited(_)) if name == "a" => assert_eq!(stage.tree(), before),
                outcome => {
                    outcome.unwrap();
                    let aside = format!("{name}.set-aside-2");
                    let kept = fs::read_to_string(stage.path(&aside));
                    assert!(kept.is_ok_and(|it| it == edited), "{order}, {loses_notes}");
                    assert!(node.file_manager.take_notices().concat().contains(&aside));
                    fs::remove_file(stage.path(&aside)).unwrap();
                    assert_eq!(stage.tree(), inputs, "{order}, {loses_notes}");
                }
            }
        }
    }
}

#[test]
fn what_was_written_near_a_power_cut_is_the_jobs_although_no_note_says_so() {
    for (_, order) in CHANGES {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        node.start(1, Epoch(0))[0].ask(order);
        stage.lose_power(Duration::from_secs(30), true);
        node.rewind(Epoch(0)).unwrap();
        assert_eq!(stage.tree(), inputs, "{order}");
    }
}

/// B793. The rollback only removes the new file, but it needs the input's bytes.
#[test]
fn old_bytes_that_a_power_cut_has_taken_are_missed_only_if_the_rollback_needs_them() {
    for (name, is_needed) in [("output", false), ("a", true)] {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let mut rank = node.start(1, Epoch(0)).remove(0);
        let [first, second] = ["0 abcdef", "1 xy"].map(|it| format!("patch {name} {it}"));
        [&first, "prepare 1", "cut 1", &second].iter().for_each(|order| _ = rank.ask(order));
        drop(rank);
        stage.lose_power(Duration::from_secs(30), true);
        let mut saved = stage.journal_paths();
        saved.retain(|it| it.file_stem().is_some_and(|it| it == "data"));
        assert!(!saved.is_empty());
        saved.iter().for_each(|it| fs::write(it, "").unwrap());
        let before = stage.tree();
        assert_eq!(node.rewind(Epoch(0)).is_err(), is_needed, "{name}");
        assert_eq!(stage.tree(), if is_needed { before } else { inputs }, "{name}");
    }
}

#[test]
fn what_somebody_else_writes_near_a_power_cut_is_kept_and_named() {
    for (name, order) in CHANGES {
        for loses_notes in [true, false] {
            let stage = Stage::with_inputs(0);
            let (inputs, mut node) = (stage.tree(), stage.sharing_node());
            node.start(1, Epoch(0))[0].ask(order);
            let mut file = fs::File::options().append(true).open(stage.path(name)).unwrap();
            std::io::Write::write_all(&mut file, b"a note").unwrap();
            drop(file);
            stage.lose_power(Duration::from_secs(30), loses_notes);
            node.rewind(Epoch(0)).unwrap();
            assert_eq!(stage.tree(), inputs, "{order}");
            assert!(node.take_kept().concat().contains("a note"), "{order}, {loses_notes}");
        }
    }
}

#[test]
fn copies_that_are_too_many_to_name_are_counted_with_their_directory() {
    let stage = Stage::with_inputs(0);
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    (0..25).for_each(|it| drop(rank.ask(&format!("patch day.{it} 0 result"))));
    drop(rank);
    stage.lose_power(Duration::from_secs(30), true);
    node.rewind(Epoch(0)).unwrap();
    let notices = node.file_manager.take_notices().join("\n");
    assert!(notices.contains("/kept-files has 5 more such copies"), "{notices}");
    assert!(!notices.contains("from outside the job"), "{notices}");
}

#[test]
fn a_colleague_may_append_to_a_restored_log_before_the_job_does_however_often_it_is_restored_again() {
    for loses_power in [true, false] {
        let stage = Stage::with_inputs(0);
        fs::write(stage.path("log"), "old;").unwrap();
        let mut node = stage.sharing_node();
        node.start(1, Epoch(0))[0].ask("append log ours;");
        if loses_power {
            stage.lose_power(Duration::from_secs(30), true);
        }
        node.rewind(Epoch(0)).unwrap();
        for line in ["one;", "", "two;"] {
            let mut log = fs::File::options().append(true).open(stage.path("log")).unwrap();
            std::io::Write::write_all(&mut log, line.as_bytes()).unwrap();
            node.rewind(Epoch(0)).unwrap();
        }
        assert_eq!(fs::read_to_string(stage.path("log")).unwrap(), "old;one;two;");

        fs::write(stage.path("log"), "edited, and longer than before").unwrap();
        let is_stopped = node.rewind(Epoch(0)).is_err();
        assert!(is_stopped || fs::read_to_string(stage.path("log")).unwrap() == "old;one;two;");
    }
}

#[test]
fn a_file_whose_disk_has_kept_a_later_link_and_lost_the_bytes_is_still_the_jobs() {
    // Unless the disk has been mounted anew, the same calls are those of a script that takes the bytes.
    loses_the_bytes_after_a_link(Stage::apart_from_its_journal(0).redoing(), false);
    loses_the_bytes_after_a_link(Stage::apart_from_its_journal(0), true);
}

fn loses_the_bytes_after_a_link(stage: Stage, is_mounted_anew: bool) {
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut rank = node.start(1, Epoch(0)).remove(0);
    rank.ask("patch a 70000 result");
    // Longer than a tick of the clock that stamps files.
    std::thread::sleep(Duration::from_millis(20));
    rank.ask("link a twin");
    drop(rank);
    // The times reach the disk with the names, and the size only with the bytes.
    let file = fs::File::options().write(true).open(stage.path("a")).unwrap();
    let written = file.metadata().unwrap();
    file.set_len(written.len() - 6).and_then(|()| file.set_modified(written.modified().unwrap())).unwrap();
    drop(file);
    is_mounted_anew.then(|| stage.remount_files());
    node.rewind(Epoch(0)).unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn a_log_whose_noted_bytes_were_lost_and_whose_later_ones_were_kept_is_the_jobs() {
    for name in ["output", "a"] {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        node.start(1, Epoch(0))[0].ask(&format!("append {name} result"));
        let mut bytes = fs::read(stage.path(name)).unwrap();
        let start = bytes.len() - "result".len();
        bytes[start..].fill(0);
        bytes.extend(b"a line whose note never reached the disk");
        fs::write(stage.path(name), bytes).unwrap();
        stage.lose_power(Duration::from_secs(30), false);
        node.rewind(Epoch(0)).unwrap();
        assert_eq!(stage.tree(), inputs, "{name}");
    }
}

#[test]
fn lines_that_another_writer_has_added_to_a_log_just_before_a_power_cut_stop_the_run_or_are_set_aside() {
    let stage = Stage::with_inputs(0);
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    let mut rank = node.start(1, Epoch(0)).remove(0);
    for theirs in ["first", "second"] {
        rank.ask("append a ours");
        fs::write(stage.path("a"), [fs::read(stage.path("a")).unwrap(), theirs.into()].concat()).unwrap();
    }
    drop(rank);
    stage.lose_power(Duration::from_secs(30), false);
    let before = stage.tree();
    assert!(matches!(node.rewind(Epoch(0)), Err(RollbackError::Taken(_))));
    assert_eq!(stage.tree(), before);
    node.redoing().rewind(Epoch(0)).unwrap();
    assert_eq!(fs::read_to_string(stage.path("a.set-aside-3")).unwrap(), "firstsecond");
    fs::remove_file(stage.path("a.set-aside-3")).unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn lines_whose_notes_were_lost_do_not_stay_in_a_log_that_somebody_appends_to_long_after_a_power_cut() {
    let stage = Stage::with_inputs(0);
    let (inputs, mut node) = (stage.tree(), stage.sharing_node());
    node.start(1, Epoch(0))[0].ask("append a result");
    stage.lose_power(Duration::from_secs(600), false);
    let unexplained = "the job's line, whose note was lost\nsomebody else's line\n";
    let mut log = fs::File::options().append(true).open(stage.path("a")).unwrap();
    std::io::Write::write_all(&mut log, unexplained.as_bytes()).unwrap();
    drop(log);
    node.rewind(Epoch(0)).unwrap();
    assert_eq!(fs::read_to_string(stage.path("a.set-aside-2")).unwrap(), unexplained);
    fs::remove_file(stage.path("a.set-aside-2")).unwrap();
    assert_eq!(stage.tree(), inputs);
}

#[test]
fn a_truncation_that_the_disk_finishes_when_it_is_next_mounted_is_the_jobs() {
    for (is_journals_disk, len_bytes) in [(true, 0), (false, 0), (false, 3)] {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        let mut rank = node.start(1, Epoch(0)).remove(0);
        ["truncate a", "patch a 0 result"].iter().for_each(|order| drop(rank.ask(order)));
        drop(rank);
        if is_journals_disk {
            stage.lose_power(Duration::from_secs(600), false)
        } else {
            stage.remount_files()
        }
        let file = fs::File::options().write(true).open(stage.path("a")).unwrap();
        // Longer than a tick of the clock that stamps files.
        std::thread::sleep(Duration::from_millis(20));
        file.set_len(len_bytes).unwrap();
        drop(file);
        node.rewind(Epoch(0)).unwrap();
        stage.assert_tree(&inputs, &format!("{is_journals_disk}, {len_bytes}"));
    }
}

#[test]
fn a_line_that_the_logs_disk_has_lost_is_not_taken_for_an_older_one_like_it() {
    let zeros = "\0".repeat("converged,".len());
    for (remains, theirs) in [("", ""), (&*zeros, ""), (&*zeros, "theirs,")] {
        let stage = Stage::with_inputs(0);
        fs::write(stage.path("log"), "converged,").unwrap();
        fs::File::open(stage.path("log")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        let mut node = stage.sharing_node();
        node.start(1, Epoch(0))[0].ask("append log converged,");
        stage.remount_files();
        fs::write(stage.path("log"), format!("converged,{remains}{theirs}")).unwrap();
        node.rewind(Epoch(0)).unwrap();
        assert_eq!(fs::read_to_string(stage.path("log")).unwrap(), format!("converged,{theirs}"));
    }
}

/// Open MPI makes and removes `NAME.locktest.RANK` in each `MPI_File_open`.
#[test]
fn a_file_whose_creation_is_missing_from_the_notes_is_not_taken_for_a_delivery() {
    // Nothing under /dev counts as an input.
    let stage = Stage::apart_from_its_journal(0);
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    rank.ask("remove a");
    let is_notes = |it: &std::path::PathBuf| it.parent().unwrap().file_stem().is_some_and(|it| it == "notes");
    let notes = stage.journal_paths().into_iter().filter(is_notes);
    let synced = Vec::from_iter(notes.map(|path| (std::fs::read(&path).unwrap(), path)));
    rank.ask("open a");
    drop(rank);
    synced.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    stage.lose_power(std::time::Duration::ZERO, false);

    node.rewind(Epoch(0)).unwrap();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    assert!(["remove a", "open a"].iter().all(|order| rank.survives(order)));
}

#[test]
fn threads_may_make_their_file_again_together_although_its_notes_are_lost() {
    let stage = Stage::apart_from_its_journal(0);
    let mut node = stage.sharing_node();
    let orders = Vec::from_iter((0..40).map(|it| format!("race output.{it}")));
    let mut rank = node.start(1, Epoch(0)).remove(0);
    orders.iter().for_each(|order| _ = rank.ask(order));
    drop(rank);
    stage.lose_power(Duration::ZERO, true);

    node.rewind(Epoch(0)).unwrap();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    assert!(orders.iter().all(|order| rank.survives(order)));
}

#[test]
fn an_input_that_the_job_has_read_and_moved_away_is_not_taken_for_its_own() {
    let stage = Stage::apart_from_its_journal(0);
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["consult a", "rename a first"].iter().for_each(|order| _ = rank.ask(order));
    fs::write(stage.path("a"), "February").unwrap();
    ["consult a", "remove a"].iter().for_each(|order| _ = rank.ask(order));
    drop(rank);
    stage.lose_power(Duration::ZERO, false);

    node.rewind(Epoch(0)).unwrap();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["consult a", "rename a first"].iter().for_each(|order| _ = rank.ask(order));
    assert_eq!(rank.ask("stat a"), "8");
}

#[test]
fn a_delivery_that_was_waiting_stops_the_redone_work_and_the_jobs_own_file_in_its_place_does_not() {
    for is_delivery in [true, false] {
        let stage = Stage::apart_from_its_journal(0);
        let mut node = stage.sharing_node();
        let mut rank = node.start(1, Epoch(0)).remove(0);
        ["consult a", "remove a"].iter().for_each(|order| _ = rank.ask(order));
        let is_notes =
            |it: &std::path::PathBuf| it.parent().unwrap().file_stem().is_some_and(|it| it == "notes");
        let notes = stage.journal_paths().into_iter().filter(is_notes);
        let synced = Vec::from_iter(notes.map(|path| (fs::read(&path).unwrap(), path)));
        match is_delivery {
            true => fs::write(stage.path("a"), "February").unwrap(),
            false => _ = rank.ask("append a own"),
        }
        drop(rank);
        synced.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        stage.lose_power(Duration::ZERO, false);

        node.rewind(Epoch(0)).unwrap();
        assert_eq!(node.start(1, Epoch(0))[0].survives("consult a"), !is_delivery);
    }
}

/// B832.
#[test]
fn a_delivery_that_was_waiting_at_a_snapshot_is_no_output_and_does_not_hide_the_next() {
    let stage = Stage::apart_from_its_journal(0);
    let mut node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    ["remove a", "append own line"].iter().for_each(|order| _ = ranks[0].ask(order));
    fs::write(stage.path("a"), "February").unwrap();
    crate::stage::cut(&mut ranks, Epoch(1));
    node.save(Epoch(1));
    node.file_manager.committed(Epoch(1)).unwrap();
    let settled = node.settled(Epoch(1));
    ["consult a", "remove a"].iter().for_each(|order| _ = ranks[0].ask(order));
    fs::write(stage.path("a"), "March").unwrap();
    drop(ranks);
    stage.lose_power(Duration::ZERO, false);

    node.rewind(Epoch(1)).unwrap();
    let has_gone_on = node.start(1, Epoch(1))[0].survives("consult a");
    assert_eq!((has_gone_on, settled), (false, [stage.path("own")].into()));
}

#[test]
fn a_file_that_the_job_has_renamed_over_one_that_it_had_read_is_not_taken_for_a_delivery() {
    let stage = Stage::apart_from_its_journal(0);
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    ["consult a", "append a.new next", "rename a.new a"].iter().for_each(|order| _ = rank.ask(order));
    drop(rank);
    stage.lose_power(Duration::ZERO, true);

    node.rewind(Epoch(0)).unwrap();
    assert!(node.start(1, Epoch(0))[0].survives("consult a"));
}

#[test]
fn a_restart_file_that_one_rank_has_read_and_another_has_replaced_is_not_taken_for_a_delivery() {
    for orders in [
        ["append a.new next", "rename a.new a"],
        ["remove a", "append a next"],
        ["rename a a.old", "append a next"],
    ] {
        let stage = Stage::apart_from_its_journal(0);
        let mut node = stage.sharing_node();
        let mut ranks = node.start(2, Epoch(0));
        ranks[0].ask("consult a");
        orders.iter().for_each(|order| _ = ranks[1].ask(order));
        drop(ranks);
        stage.lose_power(Duration::ZERO, true);

        node.rewind(Epoch(0)).unwrap();
        assert!(node.start(2, Epoch(0))[0].survives("consult a"), "{orders:?}");
    }
}

#[test]
fn a_file_that_the_job_has_made_while_its_directory_had_another_name_is_not_taken_for_a_delivery() {
    let stage = Stage::apart_from_its_journal(0);
    fs::create_dir(stage.path("here")).and_then(|()| fs::write(stage.path("here/restart"), "1")).unwrap();
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    let aside = ["consult here/restart", "rename here/restart here/old", "rename here there"];
    let next = ["append there/restart 2", "consult there/restart", "rename there here"];
    aside.iter().chain(&next).for_each(|order| _ = rank.ask(order));
    drop(rank);
    stage.lose_power(Duration::ZERO, true);

    node.rewind(Epoch(0)).unwrap();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    assert!(aside.iter().chain(&next).all(|order| rank.survives(order)));
}

#[test]
fn the_jobs_own_file_is_not_taken_for_a_delivery_because_its_directory_has_changed_places_with_an_inputs() {
    let stage = Stage::apart_from_its_journal(0);
    ["old", "new"].iter().for_each(|it| fs::create_dir(stage.path(it)).unwrap());
    fs::write(stage.path("old/restart"), "1").unwrap();
    let mut node = stage.sharing_node();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    let step = ["consult old/restart", "append new/restart 2", "consult new/restart"];
    let swap = ["rename old aside", "rename new old", "rename aside new"];
    step.iter().chain(&swap).for_each(|order| _ = rank.ask(order));
    drop(rank);
    stage.lose_power(Duration::ZERO, true);

    node.rewind(Epoch(0)).unwrap();
    let mut rank = node.start(1, Epoch(0)).remove(0);
    assert!(step.iter().chain(&swap).all(|order| rank.survives(order)));
}

/// B792. The first look has no note, as if the power cut had taken it, so nothing hides a file that is delivered again.
#[test]
fn nor_is_one_that_it_had_made_before_a_cut_whose_snapshot_has_not_committed() {
    for read in ["consult new/restart", "consult latest"] {
        let stage = Stage::apart_from_its_journal(0);
        ["old", "new"].iter().for_each(|it| fs::create_dir(stage.path(it)).unwrap());
        std::os::unix::fs::symlink("new/restart", stage.path("latest")).unwrap();
        let mut node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        ranks[0].ask("patch new/restart 0 first");
        crate::stage::cut(&mut ranks, Epoch(1));
        let step = [read, "patch new/restart 0 other"];
        let swap = ["rename old aside", "rename new old", "rename aside new"];
        let rest = || step.iter().chain(&swap).chain(&["stat old/restart", "consult old/restart"]);
        rest().for_each(|order| _ = ranks[0].ask(order));
        drop(ranks);
        stage.lose_power(Duration::ZERO, true);

        node.rewind(Epoch(0)).unwrap();
        let mut rank = node.start(1, Epoch(0)).remove(0);
        assert_eq!(rank.ask("stat old/restart"), "none", "{read}");
        assert!(["patch new/restart 0 first"].iter().chain(rest()).all(|order| rank.survives(order)));
    }
}

#[test]
fn a_waiting_delivery_is_not_skipped_under_a_name_that_has_been_an_outputs() {
    for own in [&["append x/item own"][..], &["remove x", "mkdir x"]] {
        let stage = Stage::apart_from_its_journal(0).redoing();
        let mut node = stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        own.iter().for_each(|order| _ = ranks[0].ask(order));
        fs::write(stage.path("x/item"), "February").unwrap();
        crate::stage::cut(&mut ranks, Epoch(1));
        node.save(Epoch(1));
        node.file_manager.committed(Epoch(1)).unwrap();
        ["consult x/item", "remove x/item"].iter().for_each(|order| _ = ranks[0].ask(order));
        fs::write(stage.path("x/item"), "March").unwrap();
        drop(ranks);
        stage.lose_power(Duration::ZERO, true);

        node.rewind(Epoch(1)).unwrap();
        assert!(!node.start(1, Epoch(1))[0].survives("consult x/item"), "{own:?}");
    }
}

/// B4. The job's own truncation may last while its note is lost.
#[test]
fn a_file_that_is_emptied_after_the_agent_has_synced_it_stops_the_restore_after_a_power_cut() {
    for emptier in ["nobody", "the job", "a script"] {
        let stage = Stage::with_inputs(0);
        let mut node = stage.sharing_node();
        let mut rank = node.start(1, Epoch(0)).remove(0);
        rank.ask("patch output 0 result");
        let deadline = std::time::Instant::now() + Duration::from_secs(60);
        while !stage.journal_paths().iter().any(|it| it.extension().is_some_and(|it| it == "done")) {
            assert!(std::time::Instant::now() < deadline, "the agent has noted nothing");
            std::thread::sleep(Duration::from_millis(20));
        }
        match emptier {
            "the job" => drop(rank.ask("truncate output")),
            "a script" => fs::write(stage.path("output"), "").unwrap(),
            _ => {}
        }
        drop(rank);
        stage.lose_power_after_sync(Duration::from_secs(30), true);
        match node.rewind(Epoch(0)) {
            Err(RollbackError::Taken(_)) => assert_eq!(emptier, "a script"),
            outcome => assert!(outcome.is_ok() && emptier != "a script", "{emptier}: {outcome:?}"),
        }
    }
}

/// B4. The file is still open, has grown again, or is a log that keeps some of its lines.
#[test]
fn so_does_one_that_the_job_goes_on_writing() {
    let block = "x".repeat(600);
    for (writes, left_bytes, then) in [
        (vec!["open output".to_owned(), "write result".into()], 0, "write more-than-before".to_owned()),
        (vec!["open output".into(), "write result".into()], 3, String::new()),
        (vec!["patch output 0 result".into()], 0, "truncate output".into()),
        (vec![format!("patch output 0 {block}")], 0, format!("patch output 8192 {block}")),
    ] {
        for has_script in [false, true] {
            let stage = Stage::with_inputs(0);
            let mut node = stage.sharing_node();
            let mut rank = node.start(1, Epoch(0)).remove(0);
            writes.iter().for_each(|it| drop(rank.ask(it)));
            let deadline = std::time::Instant::now() + Duration::from_secs(60);
            while !stage.journal_paths().iter().any(|it| it.extension().is_some_and(|it| it == "done")) {
                assert!(std::time::Instant::now() < deadline, "the agent has noted nothing");
                std::thread::sleep(Duration::from_millis(20));
            }
            if has_script {
                let file = fs::File::options().write(true).open(stage.path("output")).unwrap();
                file.set_len(left_bytes).unwrap();
            }
            (!then.is_empty()).then(|| rank.ask(&then));
            drop(rank);
            stage.lose_power_after_sync(Duration::from_secs(30), true);
            match node.rewind(Epoch(0)) {
                Err(RollbackError::Taken(_)) => assert!(has_script, "{then}"),
                outcome => assert!(outcome.is_ok() && !has_script, "{left_bytes} {then}: {outcome:?}"),
            }
        }
    }
}
