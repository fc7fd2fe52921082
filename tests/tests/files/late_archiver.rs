//! A script began on finished files before a loss, and deletes or replaces them while the job is writing them again. Under
//! `--if-taken redo` that is one more loss.

use cutline_tests::*;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

const WHOLE: [(&str, &str); 4] =
    [("appended", "#1234"), ("sized", "1234"), ("held", "1234"), ("sub/late", "#234")];

fn remove_all(directory: &Path) {
    WHOLE.iter().for_each(|(name, _)| fs::remove_file(directory.join(name)).unwrap());
}

#[track_caller]
fn assert_whole(directory: &Path) {
    let found = WHOLE.map(|(name, _)| fs::read_to_string(directory.join(name)).unwrap_or_default());
    assert_eq!(found, WHOLE.map(|(_, whole)| whole));
}

struct Model {
    job: Job,
    output: PathBuf,
}

impl Model {
    /// Its snapshot was taken after step 1. It has finished its files, lost a node, and done step 2 again.
    fn after_a_loss_in(output: Option<&Path>) -> Self {
        let workload =
            Workload::new(1, program("files/four_steps")).args(output.map_or("", |it| it.to_str().unwrap()));
        Self::after_a_loss_of(workload.protected(), workload.sandbox(), output)
    }

    fn after_a_loss_of(plan: Plan, sandbox: Sandbox, output: Option<&Path>) -> Self {
        let mut model = Self::before_a_loss(plan.options("--if-taken redo"), sandbox, output);
        model.lose_and_go_back_to(2);
        model
    }

    fn before_a_loss(plan: Plan, sandbox: Sandbox, output: Option<&Path>) -> Self {
        let job = plan.interval("off").spares(3).start_in(sandbox);
        let mut model = Self { output: output.map_or(job.sandbox.path("work"), Path::to_path_buf), job };
        model.step(1);
        model.job.snapshot_now();
        (2..=4).for_each(|step| model.step(step));
        model
    }

    fn after_a_loss() -> Self {
        Self::after_a_loss_in(None)
    }

    fn step(&mut self, step: u32) {
        self.job.cue(&step.to_string());
        self.job.wait_until("the step", |_| self.output.join(format!("done.{step}")).exists());
    }

    fn lose_and_go_back_to(&mut self, step: u32) {
        (step + 1..=4)
            .for_each(|later| drop(fs::remove_file(self.job.sandbox.path(format!("cues/{later}")))));
        self.job.destroy_node(&self.job.node_of(0));
        self.job.next("restore_finished");
        self.step(step);
    }

    /// Lets the job come to the files that have been taken, which brings a restore to the last commit.
    fn miss_them_at(&mut self, step: u32) {
        self.job.cue(&step.to_string());
        self.job.next("restore_finished");
        self.step(step);
    }

    /// The snapshot that finds them gone gives way to a restore.
    fn miss_them_at_a_snapshot(&mut self) {
        self.job.cutline("snapshot");
        self.job.next("snapshot_aborted");
        self.job.next("restore_finished");
    }

    #[track_caller]
    fn ends_with_whole_files(&mut self, restores: usize) -> Outcome {
        (3..=4).for_each(|step| self.step(step));
        assert_whole(&self.output);
        self.job.cue("end");
        let outcome = self.job.finish().exits_with(0);
        assert_whole(&self.output);
        assert_eq!(self.job.all("restore_finished").len(), restores);
        outcome
    }
}

#[test]
fn files_that_are_deleted_while_open_or_between_two_records_come_back_with_a_restore() {
    let mut model = Model::after_a_loss();
    remove_all(&model.output);
    model.miss_them_at(3);
    fs::remove_file(model.output.join("sub/late")).unwrap();
    fs::remove_file(model.output.join("sized")).unwrap();
    model.miss_them_at(4);
    model.ends_with_whole_files(3).says("held was moved, compressed or removed");
}

#[test]
fn by_default_that_stops_the_run_until_the_user_accepts_it() {
    let workload = Workload::new(1, program("files/four_steps"));
    let mut model = Model::before_a_loss(workload.protected(), workload.sandbox(), None);
    model.lose_and_go_back_to(2);
    model.job.snapshot_now();
    remove_all(&model.output);
    model.job.cue("3");
    model.job.wait().exits_with(65).says("work/appended").says("--if-taken redo").says("--beside");
    model.job.run_instead(&workload.protected().interval("off").spares(3).options("--if-taken redo"));
    (3..=4).for_each(|step| model.step(step));
    model.job.finish().exits_with(0);
    assert_whole(&model.output);
}

#[test]
fn they_come_back_after_a_commit_and_after_a_further_loss() {
    let mut model = Model::after_a_loss();
    remove_all(&model.output);
    model.miss_them_at_a_snapshot();
    model.step(2);
    model.job.snapshot_now();
    model.lose_and_go_back_to(2);
    model.ends_with_whole_files(3);
}

#[test]
fn the_script_may_outlast_commits_and_further_losses() {
    let mut model = Model::after_a_loss();
    model.job.snapshot_now();
    model.step(3);
    model.lose_and_go_back_to(3);
    model.job.snapshot_now();
    remove_all(&model.output);
    model.miss_them_at(4);
    model.ends_with_whole_files(3);
}

#[test]
fn it_may_also_outlast_the_files_being_finished_and_rolled_back_once_more() {
    let mut model = Model::after_a_loss();
    (3..=4).for_each(|step| model.step(step));
    model.lose_and_go_back_to(3);
    remove_all(&model.output);
    model.miss_them_at(4);
    model.ends_with_whole_files(3);
}

#[test]
fn a_converted_file_that_takes_the_name_is_set_aside() {
    let mut model = Model::after_a_loss();
    for (name, _) in WHOLE {
        fs::write(model.output.join("draft"), "converted").unwrap();
        fs::rename(model.output.join("draft"), model.output.join(name)).unwrap();
    }
    model.miss_them_at(3);
    model.ends_with_whole_files(2).says("set-aside");
    let files = ["", "sub"].into_iter().flat_map(|it| fs::read_dir(model.output.join(it)).unwrap());
    let is_converted = |path: &PathBuf| fs::read(path).is_ok_and(|it| it == b"converted");
    assert_eq!(files.map(|it| it.unwrap().path()).filter(is_converted).count(), 4);
}

#[test]
fn files_that_are_moved_away_half_written_are_finished_under_their_names() {
    let mut model = Model::after_a_loss();
    for (index, (name, _)) in WHOLE.iter().enumerate() {
        fs::rename(model.output.join(name), model.output.join(format!("tape.{index}"))).unwrap();
    }
    model.miss_them_at(3);
    model.job.snapshot_now();
    model.step(4);
    model.lose_and_go_back_to(3);
    model.ends_with_whole_files(3);
}

#[test]
fn a_file_that_is_finished_again_has_one_link_and_stays_away_if_it_is_deleted() {
    let mut model = Model::after_a_loss();
    model.job.snapshot_now();
    model.step(3);
    model.lose_and_go_back_to(2);
    (3..=4).for_each(|step| model.step(step));
    model.job.snapshot_now();
    let links = |name| fs::metadata(model.output.join(name)).unwrap().nlink();
    model.job.wait_until("the links to go", |_| WHOLE.iter().all(|(name, _)| links(name) == 1));
    remove_all(&model.output);
    model.job.cue("end");
    model.job.finish().exits_with(0);
    assert!(WHOLE.iter().all(|(name, _)| !model.output.join(name).exists()));
}

#[test]
fn the_files_may_be_on_another_file_system_than_the_journal() {
    let output = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(&output, fs::Permissions::from_mode(0o777)).unwrap();
    let mut model = Model::after_a_loss_in(Some(output.path()));
    // No link can keep the open one, so the next snapshot gives way to a restore.
    remove_all(&model.output);
    model.job.cutline("snapshot");
    model.job.next("restore_finished");
    model.step(2);
    model.job.snapshot_now();
    ["appended", "sized"].iter().for_each(|name| fs::remove_file(model.output.join(name)).unwrap());
    model.miss_them_at(3);
    model.lose_and_go_back_to(2);
    model.ends_with_whole_files(4);
    assert!(WHOLE.iter().all(|(name, _)| fs::metadata(model.output.join(name)).unwrap().nlink() == 1));
}

#[test]
fn the_closes_of_a_program_count_while_another_of_its_threads_is_writing() {
    let workload = Workload::new(1, program("files/four_steps")).env("BUSY", "1");
    let mut model = Model::after_a_loss_of(workload.protected(), workload.sandbox(), None);
    remove_all(&model.output);
    model.miss_them_at(3);
    model.step(4);
    assert_whole(&model.output);
    remove_all(&model.output);
    model.job.cue("end");
    model.job.finish().exits_with(0);
    assert!(WHOLE.iter().all(|(name, _)| !model.output.join(name).exists()));
}

#[test]
fn a_file_that_is_deleted_in_the_instant_of_its_creation_is_created_again() {
    let workload = Workload::new(1, program("files/four_steps"));
    let tracing = "-f --seccomp-bpf -e trace=linkat -e inject=linkat:delay_enter=200ms -o ../tmp/links";
    let mut model = Model::before_a_loss(
        workload.protected().options("--if-taken redo").traced(tracing),
        workload.sandbox(),
        None,
    );
    (2..=4).for_each(|step| fs::remove_file(model.job.sandbox.path(format!("cues/{step}"))).unwrap());
    model.job.kill_rank(0);
    model.job.next("restore_finished");
    model.job.cue("2");
    model.job.wait_until("the file", |_| fs::remove_file(model.output.join("sub/late")).is_ok());
    model.miss_them_at(3);
    model.ends_with_whole_files(2);
}

/// The files are on one disk and their journal on another. Each disk loses all that was not synced, or nothing.
/// `sub/late` is younger than the snapshot, so its pin must not bring it back.
#[test]
fn either_disk_may_lose_its_power_after_the_script_has_deleted_them() {
    for keeps in [[true, false], [false, true], [false, false]] {
        let workload = Workload::new(1, program("files/four_steps"));
        let sandbox = workload.sandbox();
        let disks = [sandbox.path("work"), sandbox.make_folder("state")].map(Disk::forgetful);
        let [Some(files), Some(journal)] = disks else { return };
        let mut model = Model::after_a_loss_of(workload.protected().journal_in("state"), sandbox, None);
        remove_all(&model.output);
        model.job.kill_everything();
        for (disk, keeps) in [&files, &journal].into_iter().zip(keeps) {
            if keeps {
                rustix::fs::syncfs(fs::File::open(&disk.folder).unwrap()).unwrap();
            }
            disk.lose_power();
        }
        model.job.run_again();
        model.job.next("restore_finished");
        model.step(2);
        remove_all(&model.output);
        model.miss_them_at(3);
        model.ends_with_whole_files(3);
        assert!(WHOLE.iter().all(|(name, _)| fs::metadata(model.output.join(name)).unwrap().nlink() == 1));
    }
}

/// It may have only a short copy, which nothing can tell. Their own names could set it off again.
#[test]
fn if_the_script_deletes_them_once_they_are_finished_again_they_are_named_and_kept() {
    let mut model = Model::after_a_loss();
    (3..=4).for_each(|step| model.step(step));
    remove_all(&model.output);
    fs::remove_dir(model.output.join("sub")).unwrap();
    model.job.snapshot_now();
    model.job.cue("end");
    let said = model.job.finish().exits_with(0).stderr;
    for (name, whole) in WHOLE {
        assert!(!model.output.join(name).exists() && !model.output.join("sub").exists());
        let warning = said.lines().find(|it| it.contains(&format!("work/{name} was removed"))).expect(name);
        assert_eq!(fs::read_to_string(warning.split_once("compare it with ").unwrap().1).unwrap(), whole);
    }
}

#[test]
fn a_file_is_settled_only_when_it_is_finished_again_and_does_not_come_back_then() {
    let mut model = Model::after_a_loss();
    model.job.snapshot_now();
    let settled = model.job.cutline("files --settled").stdout;
    assert!(!settled.contains("appended") && !settled.contains("late"), "{settled}");
    fs::remove_file(model.output.join("sized")).unwrap();
    model.miss_them_at(3);
    model.step(4);
    assert_whole(&model.output);
    model.job.snapshot_now();
    assert_eq!(model.job.cutline("files --settled").stdout.lines().count(), WHOLE.len());
    remove_all(&model.output);
    model.job.cue("end");
    model.job.finish().exits_with(0);
    assert_eq!(model.job.sandbox.run(model.job.sandbox.command("find").args(["-type", "f"])).stdout, "");
}

#[test]
fn a_child_that_exits_without_closing_has_finished_its_file_all_the_same() {
    let workload = Workload::new(1, program("files/four_steps")).env("CHILD", "1");
    let mut model =
        Model::before_a_loss(workload.protected().options("--if-taken redo"), workload.sandbox(), None);
    let reader = fs::File::open(model.output.join("appended")).unwrap();
    model.lose_and_go_back_to(2);
    assert_eq!(std::io::read_to_string(reader).unwrap(), "#1234");
    remove_all(&model.output);
    model.miss_them_at(3);
    model.step(4);
    assert_eq!(fs::metadata(model.output.join("appended")).unwrap().nlink(), 1);
    model.ends_with_whole_files(2);
}

#[test]
fn a_directory_that_is_deleted_half_filled_costs_one_more_restore() {
    let mut model = Model::after_a_loss();
    fs::remove_dir_all(model.output.join("sub")).unwrap();
    model.job.cue("3");
    model.job.next("restore_finished");
    model.ends_with_whole_files(2);
}

/// Its snapshot has the days 1 and 2 of `jan`. It has written day 3 since, which `script` has seen.
fn lose_a_node_after(script: &str) -> Job {
    let mut job = Workload::new(1, program("files/days"))
        .protected()
        .options("--if-taken redo")
        .interval("off")
        .spares(2)
        .start();
    job.prints("day 2");
    job.snapshot_now();
    job.cue("3");
    job.prints("day 3");
    job.sandbox.run(job.sandbox.command("sh").args(["-ec", script])).exits_with(0);
    job.destroy_node(&job.node_of(0));
    job
}

#[test]
fn a_directory_that_has_been_packed_and_deleted_is_not_made_again_with_only_its_last_files() {
    let mut job = lose_a_node_after("tar cf jan.tar jan; rm -r jan");
    job.wait().exits_with(65).says("jan was removed from outside the job").says("--beside");
    assert!(!job.sandbox.path("work/jan").exists());
    job.sandbox.run(job.sandbox.command("tar").args(["xf", "jan.tar"])).exits_with(0);
    job.run_again();
    job.finish().exits_with(0);
    assert_eq!(String::from_iter((1..=3).map(|day| job.sandbox.read(format!("work/jan/{day}")))), "123");
}

#[test]
fn one_that_has_only_been_moved_does_not_end_the_run() {
    let mut job = lose_a_node_after("mkdir archive; mv jan archive");
    job.next("restore_finished");
    job.finish().exits_with(0).says("jan was moved to");
    assert_eq!(
        String::from_iter((1..=3).map(|day| job.sandbox.read(format!("work/archive/jan/{day}")))),
        "123"
    );
}

#[test]
fn on_a_machines_own_disk_they_come_back_and_go_on_to_the_spare() {
    if !in_namespaces() {
        return;
    }
    let cluster = Cluster::new(&Workload::new(2, program("files/four_steps")), 2, 2)
        .options("--interval off --if-taken redo");
    let views = cluster.sandbox.make_folder("views");
    (0..4).for_each(|machine| drop(cluster.sandbox.make_folder(format!("views/{machine}"))));
    let mut cluster = cluster.with_views(views.clone());
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.wait_until("every machine to join", |cluster| cluster.all("node_up").len() >= 4);
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() >= 2);
    let output = |cluster: &Cluster| views.join(cluster.machine_of(0).to_string());
    let step = |cluster: &mut Cluster, step: u32| {
        cluster.sandbox.write(format!("cues/{step}"), "");
        cluster.wait_until("the step", |cluster| output(cluster).join(format!("done.{step}")).exists());
    };
    let lose = |cluster: &mut Cluster, rank| {
        cluster.etcd_members(3);
        cluster.destroy(cluster.machine_of(rank));
        cluster.is_restored();
    };
    step(&mut cluster, 1);
    cluster.cutline(cluster.machine_of(0), "snapshot").exits_with(0);
    (2..=4).for_each(|number| step(&mut cluster, number));
    (3..=4).for_each(|number| fs::remove_file(cluster.sandbox.path(format!("cues/{number}"))).unwrap());
    lose(&mut cluster, 1);
    step(&mut cluster, 2);
    remove_all(&output(&cluster));
    step(&mut cluster, 3);
    ["appended", "sub/late"].iter().for_each(|name| fs::remove_file(output(&cluster).join(name)).unwrap());
    let restores = cluster.all("restore_finished").len();
    cluster.cutline(cluster.machine_of(0), "snapshot");
    cluster.wait_until("a restore", |cluster| cluster.all("restore_finished").len() > restores);
    step(&mut cluster, 3);
    cluster.cutline(cluster.machine_of(0), "snapshot").exits_with(0);
    lose(&mut cluster, 0);
    step(&mut cluster, 4);
    cluster.sandbox.write("cues/end", "");
    cluster.all_exit_with(0);
    assert_whole(&output(&cluster));
}
