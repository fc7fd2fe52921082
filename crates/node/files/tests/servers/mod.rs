//! File servers, their clients' caches, and work that is late. FUSE stands for the client.

mod leftovers;

use crate::scripts::Mounted;
use crate::stage::{self, Node, Rank, Shelf, Stage};
use cutline_files::RollbackError;
use cutline_protocol::{Block, Epoch, Incarnation};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

const FOR_EVER: Duration = Duration::from_secs(3600);

/// A client that trusts its caches, and a way to the server behind its back, as another machine has.
struct Client {
    stage: Stage,
    mounted: Mounted,
}

impl Client {
    fn with(options: &str) -> Option<Self> {
        let bind = format!("mkdir $0/server $0/client && bindfs -o {options} $0/server $0/client");
        let mounted = Mounted::by(&format!("mount -t tmpfs -o mode=700 none $0 && {bind}"))?;
        Some(Self { stage: Stage::within(&mounted.0.path().join("client"), 0), mounted })
    }

    fn on_server(&self, name: &str) -> PathBuf {
        let top = self.mounted.0.path();
        top.join("server").join(self.stage.path(name).strip_prefix(top.join("client")).unwrap())
    }

    /// Without a change of its size or time, by which the client would notice.
    fn write_on_server(&self, name: &str, text: &str) {
        fs::write(self.on_server(name), text).unwrap();
        File::open(self.on_server(name)).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
}

fn obey(rank: &mut Rank, orders: &str) {
    orders.split("; ").for_each(|order| drop(rank.ask(order)));
}

fn commit(stage: &Stage, node: &Node, ranks: &mut [Rank], epoch: Epoch) -> Vec<u8> {
    stage::cut(ranks, epoch);
    let piece = node.save(epoch);
    stage.trim(node, epoch);
    piece
}

/// B2460.
#[test]
fn cutlines_own_reads_leave_no_page_that_hides_another_machines_write() {
    for (before, after) in [("scratch hist; put 0 old", "put 0 o"), ("stat hist", "consult hist")] {
        let Some(client) = Client::with("kernel_cache,attr_timeout=0") else { return };
        let node = client.stage.sharing_node();
        let mut ranks = node.start(1, Epoch(0));
        obey(&mut ranks[0], before);
        client.write_on_server("hist", "old");
        obey(&mut ranks[0], after);
        client.write_on_server("hist", "new");
        assert_eq!(fs::read_to_string(client.stage.path("hist")).unwrap(), "new", "after {after}");
    }
}

/// B2051. The kernel of an NFS client knows a deleted open file by such a name.
#[test]
fn a_clients_name_for_a_deleted_open_file_is_no_output_and_a_users_similar_name_is() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    obey(&mut ranks[0], "scratch .nfs000000000002a1f300000001; put 0 bytes; append .nfs-settings result");
    commit(&stage, &node, &mut ranks, Epoch(1));
    let outputs = Vec::from_iter(node.file_manager.outputs_so_far().unwrap().into_keys());
    assert_eq!(outputs, [stage.path(".nfs-settings")]);
}

/// B2050.
#[test]
fn a_rank_whose_lease_has_lapsed_at_the_seal_waits_and_gives_no_snapshot_up() {
    let stage = Stage::with_inputs(0).redoing();
    let mut node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    obey(&mut ranks[0], "append hist 1");
    let piece = commit(&stage, &node, &mut ranks, Epoch(1));
    obey(&mut ranks[0], "append hist 2; append other 2");
    drop(ranks);
    node.restore(Epoch(1), &piece).unwrap();
    let mut ranks = node.start(1, Epoch(1));
    obey(&mut ranks[0], "open hist; write 2; prepare 2; cut 2");
    node.lease(Duration::ZERO);
    ranks[0].tell("close 2");
    // Nothing shows that it is waiting. If it has not come so far by then, the test only proves less.
    std::thread::sleep(Duration::from_millis(200));
    node.lease(FOR_EVER);
    assert_eq!(ranks[0].answer(), "ok");
}

/// B2100.
#[test]
fn a_snapshot_that_is_saved_late_leaves_the_next_incarnation_alone() {
    let stage = Stage::with_inputs(0);
    let node = stage.sharing_node();
    let mut ranks = node.start(1, Epoch(0));
    obey(&mut ranks[0], "append result all");
    stage::cut(&mut ranks, Epoch(1));
    drop(ranks);
    node.file_manager.extend_lease(Incarnation(2), FOR_EVER);
    let error = node.file_manager.save_in(Incarnation(1), Block(0), Epoch(1), &mut Shelf::default());
    assert_eq!(error.unwrap_err().to_string(), RollbackError::Superseded.to_string());
}

/// B2103.
#[test]
fn a_snapshot_is_saved_while_the_archive_catches_up_with_earlier_ones() {
    const BEHIND: u64 = 20;
    let stage = Stage::with_inputs(0);
    let mut node = stage.lone_node();
    let mut ranks = node.start(1, Epoch(0));
    for epoch in (1..=BEHIND).map(Epoch) {
        obey(&mut ranks[0], "append a more");
        stage::cut(&mut ranks, epoch);
        node.save(epoch);
    }
    (0..400).for_each(|it| obey(&mut ranks[0], &format!("append new.{it} result")));
    let (last, at_cut, file_manager) = (Epoch(BEHIND + 1), stage.tree(), &node.file_manager);
    stage::cut(&mut ranks, last);
    let piece = std::thread::scope(|scope| {
        // Spread over the saving. If none falls into it, the test only proves less.
        scope.spawn(|| {
            for epoch in (1..=BEHIND).map(Epoch) {
                std::thread::sleep(Duration::from_millis(2 * epoch.0));
                file_manager.committed(epoch).unwrap();
            }
        });
        node.save(last)
    });
    drop(ranks);
    stage.replace_disk(0);
    node = stage.lone_node();
    node.restore(last, &piece).unwrap();
    stage.assert_tree(&at_cut, "on another disk");
}

/// B100. A descriptor from before the rollback stands for the cache of a client that was cut off.
#[test]
fn lines_that_a_lost_client_sends_late_do_not_reach_a_log_that_others_append_to() {
    for is_in_snapshot in [true, false] {
        let Some(mounted) = Mounted::by("bindfs -o attr_timeout=0 $0 $0") else { return };
        let stage = Stage::within(mounted.0.path(), 0).redoing();
        let (node, log) = (stage.sharing_node(), stage.path("log"));
        let mut ranks = node.start(1, Epoch(0));
        obey(&mut ranks[0], if is_in_snapshot { "append log saved" } else { "stat log" });
        let piece = commit(&stage, &node, &mut ranks, Epoch(1));
        let at_cut = fs::read_to_string(&log).ok();
        obey(&mut ranks[0], "open log; write first");
        let mut colleague = File::options().append(true).open(&log).unwrap();
        colleague.write_all(b"colleague").unwrap();
        // So many that the last ones are not sent at once.
        (0..30).for_each(|_| obey(&mut ranks[0], "write lost"));
        let cache = File::options().write(true).open(&log).unwrap();
        drop(ranks);
        let mut node = node.restart();
        node.restore(Epoch(1), &piece).unwrap();
        cache.write_all_at(b"late", 50).unwrap();
        colleague.write_all(b"more").unwrap();
        assert_eq!(fs::read_to_string(&log).ok(), at_cut);
        let aside = fs::read_to_string(stage.path("log.set-aside-2")).unwrap();
        assert!(aside.contains("colleague") && aside.ends_with("more"), "{aside}");
        // B2810. The late lines may just as well land on the colleague's.
        cache.write_all_at(&vec![b'?'; aside.len()], 0).unwrap();
        assert!(node.take_kept().iter().any(|it| it.contains("colleague")));
    }
}

/// B100
#[test]
fn such_a_log_with_a_name_that_cannot_be_found_stops_the_restore_until_that_is_a_copy() {
    let Some(mounted) = Mounted::by("bindfs -o attr_timeout=0 $0 $0") else { return };
    let stage = Stage::within(mounted.0.path(), 0).redoing();
    let (node, log) = (stage.sharing_node(), stage.path("log"));
    let mut ranks = node.start(1, Epoch(0));
    obey(&mut ranks[0], "append log saved");
    let (theirs, at_cut) = (mounted.0.path().join("theirs"), fs::read_to_string(&log).unwrap());
    fs::create_dir(&theirs).and_then(|()| fs::hard_link(&log, theirs.join("log"))).unwrap();
    std::os::unix::fs::chown(&theirs, Some(1), None).unwrap();
    let piece = commit(&stage, &node, &mut ranks, Epoch(1));
    obey(&mut ranks[0], "open log; write first");
    File::options().append(true).open(&log).unwrap().write_all(b"colleague").unwrap();
    (0..30).for_each(|_| obey(&mut ranks[0], "write lost"));
    let cache = File::options().write(true).open(&log).unwrap();
    drop(ranks);
    let mut node = node.restart();
    assert!(format!("{:?}", node.restore(Epoch(1), &piece).unwrap_err()).contains("NotFenced"));
    fs::remove_file(theirs.join("log")).unwrap();
    node = node.restart();
    node.restore(Epoch(1), &piece).unwrap();
    cache.write_all_at(b"late", 50).unwrap();
    assert_eq!(fs::read_to_string(&log).unwrap(), at_cut);
}
