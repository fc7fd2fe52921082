//! Copies that rot.

use crate::*;
use std::fs::File;
use std::os::unix::fs::FileExt;

/// Flips bits all over a node's packs, so that every piece there is hit. A second call undoes it.
fn rot(job: &Job, node: &str) {
    for pack in files_of(job, node, "pack") {
        // A running job may collect or shorten a pack at any moment.
        let Ok(file) = File::options().read(true).write(true).open(pack) else { continue };
        let (mut byte, mut offset) = ([0], 1000);
        while file.read_exact_at(&mut byte, offset).is_ok() {
            file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
            offset += 300_000;
        }
    }
}

#[test]
fn the_scrub_finds_a_rotten_copy_and_has_it_repaired() {
    let (mut job, saved) = saved_once(ballast(2));
    let (rotten, sound) = (job.node_of(0), job.node_of(1));
    rot(&job, &rotten);
    assert_eq!(job.next("redundancy_restored").snapshot(), saved);
    job.wait_until("every copy to be intact", |job| job.cutline("verify").code == 0);
    assert!(is_warned(&job, "is damaged"));

    job.destroy_node(&sound);
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

#[test]
fn the_last_copy_counts_again_once_it_can_be_read_again() {
    let (mut job, saved) = saved_once(ballast(2).spares(0).options("--pack"));
    let packs = files_of(&job, &job.node_of(0), "pack");
    let lost = job.node_of(1);
    let allow = |job: &Job, mode| {
        job.sandbox.run(job.sandbox.command("chmod").arg(mode).args(&packs)).exits_with(0);
    };
    // It must not repair the other's copies meanwhile.
    job.freeze_node(&lost);
    allow(&job, "0");
    job.destroy_node(&lost);
    job.next("restore_refused");
    allow(&job, "600");
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

#[test]
fn a_restore_that_meets_a_rotten_copy_uses_the_good_one() {
    let (mut job, saved) = saved_once(ballast(2));
    rot(&job, &job.node_of(0));
    job.kill_rank(1);
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

#[test]
fn a_commit_does_not_inherit_rot_from_the_one_before() {
    let (mut job, _) = saved_once(ballast(2).spares(0));
    nodes(&job).iter().for_each(|node| rot(&job, node));
    let saved = job.snapshot_now().snapshot();
    job.cutline("verify").exits_with(0);
    job.kill_rank(0);
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run();
}

#[test]
fn with_every_copy_rotten_the_job_stops_and_names_the_machines() {
    let (mut job, saved) = saved_once(ballast(2).spares(0));
    let nodes = nodes(&job);
    job.kill_everything();
    job.cutline("verify").exits_with(0);
    rot(&job, &nodes[0]);
    assert!(job.cutline("verify").exits_with(1).stdout.contains(&format!("damaged on {}", nodes[0])));
    rot(&job, &nodes[1]);
    job.cutline("verify").exits_with(65);

    job.run_again();
    let refusal = job.next("restore_refused");
    assert!(nodes.iter().all(|node| refusal.text("reason").contains(node)), "{refusal:?}");
    job.wait().exits_with(65).says("no intact copy");
    assert_eq!((job.all("restore_finished"), job.all("job_finished")), (vec![], vec![]));

    // Nothing was thrown away, so the cure that it names works.
    nodes.iter().for_each(|node| rot(&job, node));
    job.run_again();
    assert_eq!(job.next("restore_finished").snapshot(), saved);
    job.ends_as_a_plain_run_bar_repeats();
}

#[test]
fn with_both_holders_away_the_job_waits_for_one_and_takes_no_older_snapshot() {
    let (mut job, older) = saved_once(ballast(3).spares(2));
    let [host, partner] = &holders(&job)[0][..] else { panic!("two copies") };
    let [old_store, new_store] = ["old", "new"].map(|name| job.sandbox.path(name));
    // Just after a commit the node still renames the draft of its record, and `cp` fails if it has listed that.
    cutline_tests::patiently("a whole copy of the store", || {
        let _ = std::fs::remove_dir_all(&old_store);
        let copy =
            std::process::Command::new("cp").arg("-a").args([&job.store_of(host), &old_store]).status();
        copy.unwrap().success().then_some(())
    });
    let newest = job.snapshot_now().snapshot();
    assert!(newest > older && holders(&job)[0] == [host.clone(), partner.clone()]);

    [host, partner].iter().for_each(|node| job.freeze_node(node));
    [host, partner].iter().for_each(|node| job.kill_node(node));
    let names = |node: &str| {
        let node = node.to_owned();
        move |refusal: &Event| refusal.text("reason").contains(&node)
    };
    job.next_where("restore_refused", |refusal| names(host)(refusal) && names(partner)(refusal));

    std::fs::rename(job.store_of(host), new_store).unwrap();
    std::fs::rename(old_store, job.store_of(host)).unwrap();
    job.start_node(host);
    job.next_where("restore_refused", |refusal| names(partner)(refusal) && !names(host)(refusal));
    job.start_node(partner);
    job.next("restore_finished");
    assert!(job.all("restore_started").iter().all(|restore| restore.snapshot() == newest));
    job.ends_as_a_plain_run();
}

/// Snapshots follow each other without a break, so each blow meets drafts, copies and collection under way.
#[test]
fn one_store_after_another_can_be_ruined_at_any_moment() {
    let mut job = ballast(3).interval("10ms").start();
    job.fresh_commit();
    let nodes = nodes(&job);
    for round in 0..24 {
        // A snapshot that was open during the last blow may have lost a copy to it.
        let saved = job.fresh_commit().snapshot();
        std::thread::sleep(std::time::Duration::from_millis(round as u64 * 7));
        let node = &nodes[round % nodes.len()];
        match round % 3 {
            0 => rot(&job, node),
            1 => job.wipe_store(node),
            _ => files_of(&job, node, "piece").iter().for_each(|index| _ = std::fs::write(index, "x")),
        }
        job.kill_rank(round % 3);
        assert!(job.next("restore_finished").snapshot() >= saved);
    }
    job.ends_as_a_plain_run();
}
