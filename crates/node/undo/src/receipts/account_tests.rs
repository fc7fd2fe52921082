use super::*;
use crate::receipts::checksum::of_cells;

/// A file in memory, and the receipts of the processes that have changed it.
struct Model {
    bytes: Vec<u8>,
    account: Account,
}

impl Model {
    fn new() -> Self {
        let mut account = Account::default();
        account.add(1, Change::Created);
        Self { bytes: vec![0; 5 * CELL_BYTES as usize], account }
    }

    fn write(&mut self, writer: u64, start: usize, new: &[u8]) {
        let (old, range) = (&mut self.bytes[start..][..new.len()], start as u64..(start + new.len()) as u64);
        let olds = of_cells(range.start, &[old]).into_iter().map(Some);
        let cells = of_cells(range.start, &[new]).into_iter().zip(olds).collect();
        self.account
            .add(writer, Change::Write { range, cells, how: How { is_relied_on: true, ..How::default() } });
        old.copy_from_slice(new);
    }

    fn truncate(&mut self, writer: u64, start: usize) {
        self.write(writer, start, &vec![0; self.bytes.len() - start]);
        self.account
            .add(writer, Change::Erase { range: start as u64..u64::MAX, is_summed: true, is_alone: false });
    }

    /// The offsets of the unproved bytes other than zeros, and whether each of the two rules finds an edit.
    fn judge(&mut self) -> (Vec<u64>, [bool; 2]) {
        self.account.sort();
        let all = crate::bytes::ranges(0..self.bytes.len() as u64);
        let read = |offset: u64, buffer: &mut [u8]| {
            io::Read::read_exact(&mut &self.bytes[offset as usize..], buffer)
        };
        let mut now = Bytes::new(self.bytes.len() as u64, read);
        let proved = self.account.proved(&all, &mut now, &mut Bytes::new(0, read)).unwrap();
        let unproved = (0..now.size_bytes).filter(|at| !proved.contains(at) && self.bytes[*at as usize] != 0);
        (
            unproved.collect(),
            [Rule::Open, Rule::OnlyTheJobs(&all)]
                .map(|it| self.account.is_contradicted(it, &mut now).unwrap()),
        )
    }
}

#[test]
fn the_jobs_own_changes_are_proved_and_raise_no_alarm_and_any_other_byte_is_found() {
    for seed in 0..600_u64 {
        let mut state = seed;
        let mut below = |limit: usize| {
            state = xxhash_rust::xxh3::xxh3_64(&state.to_le_bytes());
            state as usize % limit
        };
        let (mut model, writers) = (Model::new(), 1 + seed as usize % 3);
        for _ in 0..below(12) {
            let (writer, start, longest) = (1 + below(writers) as u64, below(10_000), [9, 9000][below(2)]);
            match below(6) {
                0 => model.truncate(writer, start),
                _ => model.write(
                    writer,
                    start,
                    &Vec::from_iter((0..=below(longest)).map(|_| below(255) as u8)),
                ),
            }
        }
        assert_eq!(model.judge(), (Vec::new(), [false; 2]), "seed {seed}");

        let edited = below(model.bytes.len());
        model.bytes[edited] = 255;
        let (unproved, [_, is_found]) = model.judge();
        assert!(unproved.contains(&(edited as u64)), "seed {seed}");
        assert!(is_found || writers > 1, "seed {seed}");
    }
}

#[test]
fn an_edit_shows_although_the_job_has_written_over_it() {
    let mut model = Model::new();
    model.bytes[6..12].copy_from_slice(b"DAY 2\n");
    model.write(1, 6, b"day 2\n");
    assert_eq!(model.judge(), (Vec::new(), [false, true]));
}

#[test]
fn a_process_relies_on_its_bytes_until_it_closes_the_file_also_after_emptying_it() {
    let mut model = Model::new();
    model.write(1, 0, b"first version");
    model.truncate(1, 0);
    model.write(1, 0, b"second");
    model.bytes[0] = b'S';
    assert!(model.judge().1[0]);
    model.account.add(1, Change::Closed);
    assert!(!model.judge().1[0]);
}

#[test]
fn a_write_that_a_kill_has_prevented_or_that_two_ranks_make_at_once_spoils_no_proof() {
    for is_made_twice in [false, true] {
        let mut model = Model::new();
        model.write(1, 0, b"........");
        model.write(2, 1, b"a");
        model.write(3, 4, b"b");
        model.bytes[4] = b'.';
        if is_made_twice {
            model.write(4, 4, b"b");
        }
        assert_eq!(model.judge().0, [0; 0]);
    }
}

#[test]
fn a_record_is_proved_although_another_rank_has_written_into_it_before_and_after() {
    let mut model = Model::new();
    model.write(2, 4, b"a");
    model.write(1, 0, b"....a...");
    model.write(2, 4, b"b");
    // The logs are read one after the other, and a long write does not read what it replaces.
    (model.account.pieces[1].by.number, model.account.pieces[1].old) = (0, None);
    assert_eq!(model.judge(), (Vec::new(), [false; 2]));
}

#[test]
fn on_a_server_only_the_lines_from_the_first_race_on_are_excused() {
    for (log, is_found) in [(b"a b d ", false), (b"a b c ", false), (b"a B d ", true), (b"A b c ", true)] {
        let mut account = Model::new().account;
        for (writer, start, line) in [(1, 0, b"a "), (2, 2, b"b "), (1, 4, b"c "), (2, 4, b"d ")] {
            let cells = of_cells(start, &[line]).into_iter().map(|it| (it, None)).collect();
            let how = How { is_append: true, ..How::default() };
            account.add(writer, Change::Write { range: start..start + 2, cells, how });
        }
        account.sort();
        let mut now = Bytes::new(6, |_, buffer| io::Read::read_exact(&mut &log[..], buffer));
        assert_eq!(account.is_contradicted(Rule::Log { is_remote: true }, &mut now).unwrap(), is_found);
    }
}

fn line(start: u64, text: &[u8]) -> Change {
    let cells = of_cells(start, &[text]).into_iter().map(|it| (it, None)).collect();
    let how = How { is_append: true, ..How::default() };
    Change::Write { range: start..start + text.len() as u64, cells, how }
}

/// B1668. Two writers have expected their lines at these offsets.
#[test]
fn an_append_to_a_log_that_is_read_back_on_a_server_is_found_before_the_first_race() {
    for (starts, log, is_found) in
        [([0, 2], "a b ", false), ([0, 2], "a b X", true), ([0, 3], "a Xb ", true), ([0, 0], "a b ", false)]
    {
        let mut account = Model::new().account;
        account.add(1, line(starts[0], b"a "));
        account.add(2, line(starts[1], b"b "));
        account.sort();
        let mut now =
            Bytes::new(log.len() as u64, |_, buffer| io::Read::read_exact(&mut log.as_bytes(), buffer));
        let data = crate::bytes::ranges(0..now.size_bytes);
        assert_eq!(account.is_contradicted(Rule::OwnLog(&data), &mut now).unwrap(), is_found, "{log}");
    }
}

#[test]
fn a_promise_does_not_vouch_for_the_epoch_before_it() {
    let promise = || Change::SentBelow { offset: 9, is_first_in_log: true };
    for (first, sent_below) in [(vec![], 0), (vec![line(0, b"a")], 0), (vec![line(0, b"a"), promise()], 9)] {
        let mut account = Account::default();
        [Change::Created].into_iter().chain(first).for_each(|it| account.add_logged((1, Epoch(1)), it));
        [line(1, b"b"), promise()].into_iter().for_each(|it| account.add_logged((1, Epoch(2)), it));
        assert_eq!(account.sent_below(), sent_below);
    }
}

/// B1030. A second writer's cache may be stale, so what it has found proves nothing.
#[test]
fn an_edit_that_the_job_has_written_over_shows_in_the_checksum_of_the_old_bytes() {
    for (is_edited, second_writer, is_found) in [(false, 1, false), (true, 1, true), (true, 2, false)] {
        let mut model = Model::new();
        model.write(1, 10, b"one");
        if is_edited {
            model.bytes[11] = b'X';
        }
        model.write(second_writer, 10, b"two");
        model.account.sort();
        let read = |offset: u64, buffer: &mut [u8]| {
            io::Read::read_exact(&mut &model.bytes[offset as usize..], buffer)
        };
        let (mut now, mut at_cut) = (Bytes::new(CELL_BYTES, read), Bytes::new(0, read));
        let news =
            model.account.written_news(&crate::bytes::ranges(0..CELL_BYTES), (&mut now, &mut at_cut), false);
        assert_eq!(!news.unwrap().is_empty(), is_found);
    }
}

/// B3221.
#[test]
fn writes_that_have_returned_take_no_memory_of_their_own_and_one_that_has_failed_is_told_apart() {
    let (mut account, count) = (Account::default(), 400_000);
    let write = |account: &mut Account, writer, at: u64, is_made: bool| {
        let (range, cells) = (16 * at..16 * at + 8, vec![(Checksum::OF_ZEROS, None)]);
        account.add(writer, Change::Write { range: range.clone(), cells, how: How::default() });
        is_made.then(|| account.add(writer, Change::Made(range)));
    };
    (0..count).for_each(|at| write(&mut account, 1, at, ![7, 8, 9].contains(&at)));
    // A later write of its own makes up for the first, and another process's does not for the second.
    write(&mut account, 1, 7, true);
    write(&mut account, 2, 8, true);
    account.sort();
    let unreturned = account.pieces.iter().filter(|it| !account.has_returned(it));
    assert_eq!(Vec::from_iter(unreturned.map(|it| it.range.start / 16)), [8, 9]);
    assert!(
        matches!(account.pieces, Spill::File(_))
            && account.made.values().map(RangeMap::len).sum::<usize>() == 2
    );
}

impl Account {
    /// For a new file in which the job has written a 1 at each even offset.
    pub(crate) fn of_scattered_writes(count: u64) -> Self {
        let mut model = Model { bytes: vec![0; 2 * count as usize], ..Model::new() };
        (0..count as usize).for_each(|it| model.write(1, 2 * it, &[1]));
        model.account.sort();
        model.account
    }
}
