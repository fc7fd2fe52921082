//! On a file server, a file that has come to rest is as good as closed.

use super::Scene;
use super::changes::LATER;
use crate::scripts::{FUSE, Mounted};
use crate::stage::Stage;
use cutline_protocol::Incarnation;
use std::time::{Duration, Instant};

/// Scattered writes, of which the server is promised nothing.
fn burst(order: &str) -> String {
    Vec::from_iter((0..40).map(|at| format!("{order} {} 3", at * 7 % 40))).join("; ")
}

impl Scene {
    fn on_server(server: &Mounted, saved: &str, lost: &str) -> Self {
        let stage = Stage::within(server.0.path(), 0);
        Self::on(stage, Stage::sharing_node, saved, &format!("ended 1; {lost}"))
    }

    /// Returns once the agent has sealed files so often since the cut.
    fn await_rests(&self, count: u64) {
        let began = Instant::now();
        let rests = || self.stage.journal_paths().into_iter().filter(|it| it.ends_with("0/rests"));
        while rests().map(|it| it.metadata().unwrap().len() / 128).sum::<u64>() < count {
            assert!(began.elapsed() < Duration::from_secs(120), "nothing has come to rest");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

/// Runs each at the same time, since they mostly wait.
fn side_by_side<T: Sync>(cases: &[T], run: impl Fn(&T) + Sync) {
    std::thread::scope(|scope| cases.iter().for_each(|it| _ = scope.spawn(|| run(it))));
}

/// B1030.
#[test]
fn an_edit_after_a_burst_of_writes_stops_the_rollback() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let scripts = ["", "printf X 1<>out", "printf X >>out", "truncate -s 9 out"];
    side_by_side(
        &Vec::from_iter(["", "patch out 0 12"].iter().flat_map(|it| scripts.map(|script| (it, script)))),
        |(saved, script)| {
            let mut scene = Scene::on_server(&server, saved, &format!("edit out; {}", burst("put")));
            scene.await_rests(1);
            scene.script(script);
            if script.is_empty() { scene.restore() } else { scene.refuses_for("out") }
        },
    );
}

/// A lost node is seldom the one that writes the file. The snapshot keeps the agent from sealing it sooner.
#[test]
fn so_does_one_in_the_middle_of_a_burst_if_the_writers_machine_lives_on() {
    let Some(server) = Mounted::by(FUSE) else { return };
    for script in ["", "printf X 1<>out"] {
        let mut scene = Scene::on_server(&server, "", &format!("prepare 2; edit out; {}", burst("put")));
        scene.script(script);
        scene.ranks.clear();
        // The agent gives up after a second, and a busy machine may take longer.
        let began = Instant::now();
        scene.node.file_manager.seal_read_logs(Some(Incarnation(u64::MAX)));
        if script.is_empty() {
            scene.restore()
        } else if began.elapsed() < Duration::from_secs(1) {
            scene.refuses_for("out")
        }
    }
}

/// The script stands for the job's own write, whose receipt has been lost with its client.
#[test]
fn but_not_once_the_job_has_begun_to_write_again() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let mut scene = Scene::on_server(&server, "", &format!("edit out; {}", burst("put")));
    scene.await_rests(1);
    // Then the agent seals nothing more.
    scene.obey(&format!("prepare 2; {}", burst("put")));
    scene.script("printf X 1<>out");
    scene.restore();
}

/// The file's last stamp from a rest is older than the job's writes, and the next rest only says that the file is held open.
#[test]
fn nor_do_the_jobs_own_writes_between_a_rest_and_a_snapshot_that_is_given_up() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let mut scene = Scene::on_server(&server, "", &format!("edit out; {}; consult out", burst("put")));
    scene.await_rests(1);
    scene.obey(&format!("prepare 2; {}; put 50 4; cut 2; close 2; ended 2", burst("put")));
    scene.await_rests(2);
    scene.restore();
}

/// B3000.
#[test]
fn so_does_one_of_a_file_with_several_writers_that_is_closed_or_at_rest() {
    let Some(server) = Mounted::by(FUSE) else { return };
    side_by_side(&[(0, ""), (0, "printf X 1<>out"), (1, ""), (1, "printf X 1<>out")], |&(rests, script)| {
        let close = if rests == 0 { "; shut" } else { "" };
        let mut scene = Scene::on_server(
            &server,
            "",
            &format!("edit out; {}; child patch out 50 4{close}", burst("put")),
        );
        scene.await_rests(rests);
        scene.script(script);
        if script.is_empty() { scene.restore() } else { scene.refuses_for("out") }
    });
}

/// B2831. The rollback would leave these bytes as they are, and redone work would read them too early.
#[test]
fn and_one_of_older_bytes_that_the_job_has_read() {
    let Some(server) = Mounted::by(FUSE) else { return };
    for (change, more) in [("append out 3", "append out 4"), ("patch out 1 3", "patch out 2 4")] {
        for script in ["true", "printf X 1<>out", "touch out"] {
            let mut scene =
                Scene::on_server(&server, "append out 12", &format!("{change}; consult out; read; shut"));
            scene.script(&format!("{LATER}; {script}"));
            scene.obey(more);
            if script.contains('X') { scene.refuses_for("out") } else { scene.restore() }
        }
    }
}

/// B18. These appends end no lines, so the server is told of them only when they have ceased.
#[test]
fn what_a_colleague_appends_after_a_burst_stays_in_the_log() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let mut scene = Scene::on_server(&server, "append out 1", &format!("open out{}", "; write 2".repeat(40)));
    scene.await_rests(1);
    scene.script("printf X >>out");
    scene.restore();
    assert_eq!(std::fs::read_to_string(scene.stage.path("out")).unwrap(), "1X");
}

/// B2832.
#[test]
fn redone_work_does_not_set_a_mode_over_a_scripts() {
    let Some(server) = Mounted::by(FUSE) else { return };
    let work = "chmod out 640; stat out; chmod out 600; stat out";
    for script in ["true", "chmod 755 out"] {
        let mut scene = Scene::on_server(&server, "append out 1", work);
        scene.restore();
        scene.script(script);
        assert_eq!(scene.goes_on_with(work), script == "true", "{script}");
    }
}
