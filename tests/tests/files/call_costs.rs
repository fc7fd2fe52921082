//! A rank's common file calls cost no more than they did. journal/file-costs.md has the counts, and the least that would do.

use cutline_tests::{Workload, program};

/// Each call with its mark in the program, the most calls that it may make, and the most disk blocks that its records may take.
const BOUNDS: [(&str, i32, usize, usize); 5] = [
    ("create", 101, 98, 2),
    ("rename", 102, 135, 4),
    ("unlink", 103, 70, 1),
    ("append", 104, 10, 0),
    ("mkdir", 105, 49, 2),
];

#[test]
fn a_call_on_a_new_file_makes_few_others_and_takes_few_blocks() {
    let plan = Workload::new(1, program("files/marked_calls")).protected().nodes(2).spares(0);
    let mut job = plan.interval("off").counting_file_calls().start();
    job.finish().exits_with(0);
    // Only there does each link take a block, and only there are records bundled.
    let is_ext4 = rustix::fs::statfs(job.sandbox.path("work")).unwrap().f_type == libc::EXT4_SUPER_MAGIC;
    let counts = BOUNDS.map(|(name, mark, ..)| {
        let rounds = job.calls_after_mark(mark);
        assert_eq!(rounds.len(), 41);
        // The first rounds make the journal's directories, and some work is done by the clock.
        let least = |beginning| {
            rounds.iter().map(|it| it.iter().filter(|it| it.starts_with(beginning)).count()).min()
        };
        (name, least("").unwrap(), least("symlinkat(\"/").unwrap())
    });
    for ((_, calls, blocks), (name, _, most_calls, most_blocks)) in counts.into_iter().zip(BOUNDS) {
        let most_calls = if is_ext4 { most_calls } else { 2 * most_calls };
        assert!(
            calls > 0 && calls <= most_calls && (blocks <= most_blocks || !is_ext4),
            "{name}: {counts:?}"
        );
    }
}
