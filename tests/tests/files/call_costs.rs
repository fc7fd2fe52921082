//! A rank's common file calls cost no more than they did. journal/file-costs.md has the counts, and the least that would do.

use cutline_tests::{Workload, program};

const ROUNDS: usize = 300;
/// Each call with its mark in the program, and the most system calls that it may make.
const BOUNDS: [(&str, i32, usize); 5] = [
    ("create", 101, 123),
    ("rename", 102, 113),
    ("unlink", 103, 73),
    ("append", 104, 23),
    ("mkdir", 105, 38),
];

/// A debug build checks each descriptor before it closes that. The look at the next mark's descriptor belongs to the mark.
/// Whether an argument's memory has to be tried, by a mask that is none, depends on where the stack happens to lie.
fn is_counted(call: &str) -> bool {
    !call.starts_with("rt_sigprocmask(0xffffffff")
        && !call.contains("F_GETFD")
        && !call.starts_with(&format!("statx({},", i32::MAX))
}

fn makes_inode(call: &str) -> bool {
    // A new witness is given a length.
    call.starts_with("symlink") || call.starts_with("ftruncate") || call.contains("O_TMPFILE")
}

#[test]
fn a_call_on_a_new_file_makes_few_others_however_many_files_there_have_been() {
    let plan = Workload::new(1, program("files/marked_calls")).protected().nodes(2).spares(0);
    let mut job = plan.interval("off").counting_all_calls().start();
    job.finish().exits_with(0);
    // Elsewhere each record is a link.
    let magic = rustix::fs::statfs(job.sandbox.path("work")).unwrap().f_type;
    let has_sheets = [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&magic);
    for (name, mark, most_calls) in BOUNDS {
        let rounds = job.calls_after_mark(mark);
        assert_eq!(rounds.len(), ROUNDS);
        // The first rounds make the journal's directories, and some work is done by the clock.
        for part in [&rounds[..ROUNDS / 6], &rounds[ROUNDS * 5 / 6..]] {
            let least = |is_it: fn(&str) -> bool| {
                part.iter().map(|calls| calls.iter().filter(|it| is_it(it)).count()).min().unwrap()
            };
            let (calls, inodes) = (least(is_counted), least(makes_inode));
            assert!(
                calls > 0 && calls <= most_calls * if has_sheets { 1 } else { 3 },
                "{name}: {calls} calls"
            );
            assert!(inodes == 0 || !has_sheets, "{name}: {inodes} inodes");
        }
    }
}
