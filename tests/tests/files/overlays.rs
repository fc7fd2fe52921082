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

/// B9. No check at the start has seen that file system, and the journal cannot pin its files.
#[test]
fn the_first_change_on_a_fuse_file_system_that_was_not_checked_is_refused() {
    for change in ["rm ../side/old", "echo more >>../side/old", "echo new >../side/log", "mkdir ../side/new"]
    {
        let sandbox = Sandbox::default();
        let Some(_disk) = Disk::forgetful(sandbox.make_folder("disk")) else { return };
        sandbox.write("disk/side/old", "given\n");
        let side = sandbox.make_folder("side");
        assert!(
            std::process::Command::new("bindfs")
                .arg(sandbox.path("disk/side"))
                .arg(&side)
                .status()
                .unwrap()
                .success()
        );
        let model = Workload::new(1, "bash").arg("-c").arg(&format!("cat ../side/old; {change}"));
        let mut job = model.protected().interval("off").start_in(sandbox);
        let mounted = Mounted(side);
        job.wait().exits_with(2).says("unless the undo journal lies there too");
        assert_eq!(std::fs::read_dir(&mounted.0).unwrap().count(), 1, "{change}");
        assert_eq!(job.sandbox.read("side/old"), "given\n");
    }
}

/// B9. Below it is a tmpfs, which gives a number out again only after very many files, so no trial would show that.
#[test]
fn a_named_fuse_file_system_without_the_journal_is_refused_at_the_start() {
    let sandbox = Sandbox::default();
    if !(as_root() && mounts::go_private()) {
        return;
    }
    let (below, side) = (sandbox.make_folder("below"), sandbox.make_folder("side"));
    mount("tmpfs", &below, "tmpfs", MountFlags::empty(), None).unwrap();
    assert!(std::process::Command::new("bindfs").args([&below, &side]).status().unwrap().success());
    let model = Workload::new(1, "bash").arg("-c").arg("echo new >../side/log");
    let mut job = model.protected().interval("off").options("--shared ../side").start_in(sandbox);
    let mounted = [Mounted(side), Mounted(below)];
    job.wait().exits_with(2).says("cannot be protected").says("unless the undo journal lies there too");
    assert_eq!(std::fs::read_dir(&mounted[0].0).unwrap().count(), 0);
}

/// B9. No link can hold a deleted directory. Once `script` has deleted `in/old`, another program's `theirs` gets its number.
fn beside_a_reused_number(script: &str) -> Option<(Job, Mounted, Disk)> {
    use std::os::unix::fs::MetadataExt;
    let sandbox = Sandbox::default();
    let disk = Disk::forgetful(sandbox.make_folder("disk"))?;
    sandbox.make_folder("disk/in");
    // The journal's own files take the free numbers that come before.
    let spare = Vec::from_iter((0..300).map(|it| sandbox.make_folder(format!("disk/in/{it}"))));
    let (old, work) = (sandbox.make_folder("disk/in/old").metadata().unwrap().ino(), sandbox.path("work"));
    spare.iter().for_each(|it| std::fs::remove_dir(it).unwrap());
    assert!(
        std::process::Command::new("bindfs").arg(sandbox.path("disk")).arg(&work).status().unwrap().success()
    );
    let script = format!(
        "{script}; echo deleted; until [ -e ../cues/go ]; do sleep .05; done; echo line >>theirs/log"
    );
    let mut job =
        Workload::new(1, "bash").arg("-c").arg(&script).protected().interval("off").start_in(sandbox);
    let mounted = Mounted(work);
    job.prints("deleted");
    let make = |number: usize| job.sandbox.make_folder(format!("disk/in/{number}"));
    let reused = (0..2000).map(make).find(|it| it.metadata().unwrap().ino() == old).unwrap();
    std::fs::rename(reused, job.sandbox.path("disk/theirs")).unwrap();
    Some((job, mounted, disk))
}

#[test]
fn on_fuse_a_scripts_directory_with_the_number_of_one_that_the_job_has_deleted_is_refused() {
    let Some((mut job, _mounted, _disk)) = beside_a_reused_number("rmdir in/old") else { return };
    job.cue("go");
    job.wait().exits_with(2).says("has the inode number of another");
    assert!(!job.sandbox.path("disk/theirs/log").exists());
}

#[test]
fn nor_is_a_scripts_directory_moved_into_the_place_of_that_one() {
    let script = "touch theirs; rm theirs; rmdir in/old";
    let Some((mut job, _mounted, _disk)) = beside_a_reused_number(script) else { return };
    job.sandbox.write("disk/theirs/notes", "kept\n");
    // The kernel may remember for a second that the name was free.
    job.wait_until("the name", |job| job.sandbox.path("work/theirs/notes").exists());
    job.kill_rank(0);
    job.cue("go");
    job.wait().exits_with(65).says("has the inode number of a directory that the job has deleted");
    assert_eq!(job.sandbox.read("disk/theirs/notes"), "kept\n");
}

/// B102.
#[test]
fn an_ext4_without_a_journal_is_recognised_below_an_overlay() {
    for (features, is_unordered) in [("^has_journal", true), ("has_journal", false)] {
        let sandbox = Sandbox::default();
        let Some(_disk) = Disk::forgetful(sandbox.make_folder("disk")) else { return };
        let script = format!(
            "truncate -s 32M image; /sbin/mkfs.ext4 -q -O {features} image; umount disk; mount image disk; cd disk
            mkdir lower upper work; chown --reference=../cues upper
            mount -t overlay -o lowerdir=$PWD/lower,upperdir=$PWD/upper,workdir=$PWD/work none ../work"
        );
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", &script]).current_dir(sandbox.path("")).status().unwrap().success());
        let mut job =
            workload(".").protected().interval("off").options("--archive ../archive").start_in(sandbox);
        let mounted = Mounted(job.sandbox.path("work"));
        job.prints("ready");
        // What a power cut does to a journal with this mark is tested in `undo_journal`.
        let found = std::process::Command::new("find").arg(&mounted.0).args(["-name", "unsynced.*"]).output();
        assert_eq!(!found.unwrap().stdout.is_empty(), is_unordered);
    }
}
