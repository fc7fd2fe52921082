//! The job's files on an overlay, as in a container, and on file systems whose files have no lasting identity.

use cutline_tests::*;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use std::ffi::CString;
use std::path::PathBuf;

/// A disk that can lose its power, with both layers of an overlay. The lower one has the file `input`.
struct Overlay {
    disk: Disk,
    merged: PathBuf,
}

impl Overlay {
    fn at(sandbox: &Sandbox, place: &str) -> Option<Self> {
        let disk = Disk::forgetful(sandbox.make_folder("disk"))?;
        sandbox.write("disk/lower/input", "given\n");
        ["disk/upper", "disk/work"].iter().for_each(|it| drop(sandbox.make_folder(it)));
        let overlay = Self { disk, merged: sandbox.make_folder(place) };
        overlay.mount();
        rustix::fs::syncfs(std::fs::File::open(&overlay.disk.folder).unwrap()).unwrap();
        Some(overlay)
    }

    fn mount(&self) {
        let layers =
            format!("lowerdir={0}/lower,upperdir={0}/upper,workdir={0}/work", self.disk.folder.display());
        mount("overlay", &self.merged, "overlay", MountFlags::empty(), &*CString::new(layers).unwrap())
            .unwrap();
    }

    fn lose_power(&self) {
        // Unmounting the overlay would sync the disk.
        self.disk.stop();
        patiently("the overlay to be let go", || unmount(&self.merged, UnmountFlags::empty()).ok());
        self.disk.lose_power();
        self.mount();
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        _ = unmount(&self.merged, UnmountFlags::DETACH);
    }
}

struct Mounted(PathBuf);

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

fn workload(directory: &str) -> Workload {
    Workload::new(1, program("files/scratch_then_result")).arg(directory)
}

#[track_caller]
fn ends_with_its_result(job: &mut Job) {
    job.next("restore_finished");
    job.cue("end");
    job.finish().exits_with(0);
    let names = std::fs::read_dir(job.sandbox.path("work")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(Vec::from_iter(std::collections::BTreeSet::from_iter(names)), ["input", "result"]);
    assert_eq!([job.sandbox.read("work/result"), job.sandbox.read("work/input")], ["42\n", "given\nread\n"]);
}

#[test]
fn committed_output_on_an_overlay_outlives_a_power_cut() {
    let sandbox = Sandbox::default();
    let Some(overlay) = Overlay::at(&sandbox, "work") else { return };
    let mut job = workload(".").protected().interval("off").start_in(sandbox);
    job.cue("write");
    job.prints("written");
    job.snapshot_now();
    job.kill_everything();
    overlay.lose_power();
    job.run_again();
    ends_with_its_result(&mut job);
    drop(overlay);
}

#[test]
fn a_rollback_on_an_overlay_tells_files_with_one_inode_number_apart() {
    // With an archive, the journal lies on the overlay too.
    for options in ["", "--archive ../archive"] {
        let sandbox = Sandbox::default();
        let Some(overlay) = Overlay::at(&sandbox, "work") else { return };
        let mut job = workload(".").protected().interval("off").options(options).start_in(sandbox);
        job.prints("ready");
        job.snapshot_now();
        job.cue("write");
        job.prints("written");
        job.kill_rank(0);
        ends_with_its_result(&mut job);
        drop(overlay);
    }
}

#[test]
fn without_file_handles_an_overlay_is_refused_before_anything_is_written_there() {
    const NO_HANDLES: &str = "-f --seccomp-bpf -o /dev/null -e trace=name_to_handle_at -e inject=name_to_handle_at:error=EOPNOTSUPP";
    for place in ["work", "elsewhere"] {
        let sandbox = Sandbox::default();
        let Some(overlay) = Overlay::at(&sandbox, place) else { return };
        // Its files need no handles.
        let work = sandbox.path("work");
        (place != "work").then(|| mount("tmpfs", &work, "tmpfs", MountFlags::empty(), None).unwrap());
        let plan = workload(&format!("../{place}")).protected().interval("off").traced(NO_HANDLES);
        let mut job = plan.start_in(sandbox);
        job.finish().exits_with(2).says("no file handles");
        assert_eq!(job.stdout().contains("ready"), place != "work");
        assert_eq!(std::fs::read_dir(&overlay.merged).unwrap().count(), 1);
        drop(overlay);
        _ = unmount(&work, UnmountFlags::DETACH);
    }
}

#[test]
fn a_rollback_on_fuse_tells_files_apart_although_the_disk_below_reuses_inode_numbers() {
    let sandbox = Sandbox::default();
    let Some(_disk) = Disk::forgetful(sandbox.make_folder("disk")) else { return };
    sandbox.write("disk/input", "given\n");
    let work = sandbox.path("work");
    assert!(
        std::process::Command::new("bindfs").arg(sandbox.path("disk")).arg(&work).status().unwrap().success()
    );
    // With an archive, the journal lies there too.
    let mut job = workload(".").protected().interval("off").options("--archive ../archive").start_in(sandbox);
    let _mounted = Mounted(work);
    job.prints("ready");
    job.snapshot_now();
    job.cue("write");
    job.prints("written");
    job.kill_rank(0);
    ends_with_its_result(&mut job);
}

/// No check at the start has seen that file system, and the journal cannot pin its files.
#[test]
fn a_log_that_has_been_given_a_deleted_scratch_files_inode_number_on_fuse_is_rolled_back() {
    let model = "import os, time
def at(name):
    print('at', name, flush=True)
    while not os.access(os.environ['TEST_CUES'] + '/' + name, os.F_OK): time.sleep(0.02)
at('scratch'); open('../side/scratch', 'w').close(); os.remove('../side/scratch')
at('log'); open('../side/log', 'a').write('2\\n'); at('lost')";
    let sandbox = Sandbox::default();
    let Some(_disk) = Disk::forgetful(sandbox.make_folder("disk")) else { return };
    let side = sandbox.make_folder("side");
    assert!(
        std::process::Command::new("bindfs").arg(sandbox.path("disk")).arg(&side).status().unwrap().success()
    );
    let plan = Workload::new(1, "python3").arg("-c").arg(model).protected().interval("off");
    let mut job = plan.options("--exclude ../cues").start_in(sandbox);
    let _mounted = Mounted(side);
    job.prints("at scratch");
    job.snapshot_now();
    job.cue("scratch");
    job.prints("at log");
    job.sandbox.write("side/log", "1\n");
    job.cue("log");
    job.prints("at lost");
    job.kill_rank(0);
    job.next("restore_finished");
    job.cue("lost");
    job.wait().exits_with(0);
    assert_eq!(job.sandbox.read("side/log"), "1\n2\n");
}
