//! Prints each rank's lines once and in order, however often restores have them written.

use super::marks::Marks;
use super::{Place, Stream, Text};
use cutline_net::Connection;
use cutline_protocol::Rank;
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::stdio::{stderr, stdout};
use std::collections::{BTreeMap, VecDeque};
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

const LIKENESSES_KEPT: usize = 1024;

#[derive(Clone)]
pub struct Printer(Paper);

#[derive(Clone)]
enum Paper {
    Here(Arc<Mutex<Streams>>),
    Distant(mpsc::UnboundedSender<(Batch, oneshot::Sender<()>)>),
}

/// What a node sends at one time.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Batch {
    pub(super) texts: Vec<Text>,
    /// The node's last batch was never confirmed, so another printer may have printed some of this.
    pub(super) is_resent: bool,
}

struct Streams {
    progress: BTreeMap<(Rank, Stream), Progress>,
    marks: Marks,
    is_labelled: bool,
    has_complained: bool,
}

#[derive(Default)]
struct Progress {
    mark: Place,
    /// Of the lines just before the mark.
    likenesses: VecDeque<u32>,
    /// Lines that were left out although they do not look like those that were printed in their place.
    withheld: VecDeque<Vec<u8>>,
}

impl Printer {
    /// With `is_labelled`, each line starts with its rank.
    pub fn new(marks: &Path, is_labelled: bool) -> Self {
        let marks = Marks::open(marks);
        let streams = Streams { progress: BTreeMap::new(), marks, is_labelled, has_complained: false };
        Self(Paper::Here(Arc::new(Mutex::new(streams))))
    }

    /// A printer that leaves each batch to the caller, who has it printed on another machine and then says so.
    pub fn distant() -> (Self, mpsc::UnboundedReceiver<(Batch, oneshot::Sender<()>)>) {
        let (sender, batches) = mpsc::unbounded_channel();
        (Self(Paper::Distant(sender)), batches)
    }

    /// False if it may not have been printed.
    pub async fn print(&self, batch: Batch) -> bool {
        match self.0.clone() {
            Paper::Here(streams) => {
                let printing = move || streams.lock().unwrap().print_all(&batch);
                tokio::task::spawn_blocking(printing).await.is_ok()
            }
            Paper::Distant(batches) => {
                let (confirm, printed) = oneshot::channel();
                batches.send((batch, confirm)).is_ok() && printed.await.is_ok()
            }
        }
    }

    /// Takes over a connection from a node's forwarder, until this printer `is_replaced`. What the network delivers
    /// after that, its successor has printed long since.
    pub fn serve(&self, mut connection: Connection, is_replaced: impl Future<Output = ()> + Send + 'static) {
        let printer = self.clone();
        let serving = async move {
            while let Ok(batch) = cutline_net::receive(&mut connection).await {
                if !printer.print(batch).await || cutline_net::send(&mut connection, &true).await.is_err() {
                    return;
                }
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = is_replaced => {}
                () = serving => {}
            }
        });
    }
}

impl Streams {
    fn print_all(&mut self, batch: &Batch) {
        let mut owes_notice = batch.is_resent;
        batch.texts.iter().for_each(|text| self.print(text, &mut owes_notice));
    }

    fn print(&mut self, text: &Text, owes_notice: &mut bool) {
        let progress = self.progress.entry((text.rank, text.stream)).or_insert_with(|| Progress {
            mark: self.marks.read(text.rank, text.stream),
            ..Progress::default()
        });
        let label = if self.is_labelled { format!("{}: ", text.rank) } else { String::new() };
        let news = progress.news(text, &label);
        if !news.is_empty() && std::mem::take(owes_notice) {
            let _ = rustix::io::write(stderr(), b"cutline: lines that were printed elsewhere may repeat\n");
        }
        let sink = if text.stream == Stream::Out { stdout() } else { stderr() };
        if let Err(error) = write_patiently(sink, &news)
            && !std::mem::replace(&mut self.has_complained, true)
        {
            // A reader that has gone away is no reason to end a three-week run.
            complain(&format!(
                "the job's output cannot be printed ({error}); each rank's log under --dir has it all"
            ));
        }
        self.marks.write(text.rank, text.stream, progress.mark);
    }
}

/// Waits for a full disk or a slow reader, since either may recover. The ranks run on meanwhile.
fn write_patiently(sink: BorrowedFd, mut bytes: &[u8]) -> Result<(), Errno> {
    let is_file =
        || rustix::fs::fstat(sink).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_file());
    let mut has_waited = false;
    while !bytes.is_empty() {
        match rustix::io::write(sink, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::INTR | Errno::AGAIN) => sleep(Duration::from_millis(1)),
            Err(Errno::NOSPC | Errno::DQUOT) if is_file() => {
                if !std::mem::replace(&mut has_waited, true) {
                    complain("the disk that the job's output goes to is full; printing waits for room");
                }
                sleep(Duration::from_millis(500));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn complain(message: &str) {
    let _ = rustix::io::write(stderr(), format!("cutline: warning: {message}\n").as_bytes());
}

impl Progress {
    /// The part of `text` that has not been printed before.
    fn news(&mut self, text: &Text, label: &str) -> Vec<u8> {
        let (mut news, mut place) = (Vec::new(), text.place);
        if place > self.mark {
            // An earlier printer has printed what lies between.
            self.mark = place;
            self.likenesses.clear();
        }
        for line in text.bytes.split_inclusive(|&byte| byte == b'\n') {
            let (start, end) = (place, place.after(line));
            place = end;
            let whole = (start.column == 0 && end.column == 0).then(|| likeness(line));
            let printed_bytes = match (self.mark.line - start.line) as usize {
                0 => line
                    .len()
                    .min((self.mark.column - start.column) as usize)
                    .min(line.len() - usize::from(end.column == 0)),
                lines_ago => {
                    if self.likenesses.get(lines_ago - 1).is_some_and(|&before| whole != Some(before)) {
                        self.withheld.truncate(LIKENESSES_KEPT - 1);
                        self.withheld.push_front([label.as_bytes(), line].concat());
                    }
                    line.len()
                }
            };
            if printed_bytes == 0 && start.column == 0 {
                news.extend(label.bytes());
            }
            news.extend(&line[printed_bytes..]);
            if end.line > self.mark.line {
                self.withheld.clear();
                self.likenesses.truncate(LIKENESSES_KEPT - 1);
                self.likenesses.push_front(whole.unwrap_or_default());
            }
            self.mark = self.mark.max(end);
        }
        // A lost life may have had more to say than the one that survives, such as a backtrace. Then the
        // survivor's last lines, perhaps its result, were no repeats.
        if text.is_last && place.line < self.mark.line {
            news.extend(self.withheld.drain(..).rev().flatten());
        }
        news
    }
}

/// Equal for lines that differ only in their numbers, as timings do. Words with a digit count as numbers.
fn likeness(line: &[u8]) -> u32 {
    let words =
        line.split(|byte| !byte.is_ascii_alphanumeric()).filter(|word| !word.iter().any(u8::is_ascii_digit));
    xxhash_rust::xxh3::xxh3_64(&words.flatten().copied().collect::<Vec<_>>()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(progress: &mut Progress, (line, column): (u64, u64), bytes: &str) -> String {
        let text = Text {
            rank: Rank(0),
            stream: Stream::Out,
            place: Place { line, column },
            bytes: bytes.into(),
            is_last: bytes.is_empty(),
        };
        String::from_utf8(progress.news(&text, "")).unwrap()
    }

    #[test]
    fn lines_that_a_restore_repeats_are_left_out_even_if_their_timings_differ() {
        let mut progress = Progress::default();
        assert_eq!(offer(&mut progress, (0, 0), "day 1\nday 2 took 9.9 s\n"), "day 1\nday 2 took 9.9 s\n");
        assert_eq!(offer(&mut progress, (1, 0), "day 2 took 1.01e+1 s\nday 3\n"), "day 3\n");
    }

    #[test]
    fn lines_that_a_restore_repeats_are_left_out_even_if_their_words_differ() {
        let mut progress = Progress::default();
        offer(&mut progress, (0, 0), "day 1\nday 2 on monday\n");
        assert_eq!(offer(&mut progress, (1, 0), "day 2 on tuesday\n"), "");
        assert_eq!(offer(&mut progress, (2, 0), ""), "");
    }

    #[test]
    fn the_last_lines_of_a_shorter_life_are_not_swallowed() {
        let mut progress = Progress::default();
        offer(&mut progress, (0, 0), "day 1\nday 2\nSegmentation fault\nBacktrace:\n");
        assert_eq!(offer(&mut progress, (1, 0), "day 2\nresult 42\n"), "");
        assert_eq!(offer(&mut progress, (3, 0), ""), "result 42\n");
    }

    #[test]
    fn a_line_that_was_printed_in_part_is_completed() {
        let mut progress = Progress::default();
        assert_eq!(offer(&mut progress, (0, 0), "...."), "....");
        assert_eq!(offer(&mut progress, (0, 0), ".."), "");
        assert_eq!(offer(&mut progress, (0, 2), "....\n"), "..\n");
    }

    #[tokio::test]
    async fn a_printer_that_has_been_replaced_prints_nothing_that_comes_late() {
        let network = cutline_net::Network::new(&cutline_net::Key::generate());
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let mut listener = network.listen(socket).unwrap();
        let mut node = network.dial(&address, cutline_net::Purpose::Output).await.unwrap();
        let ((printer, mut printed), (replace, is_replaced)) = (Printer::distant(), oneshot::channel());
        printer.serve(listener.accept().await.1, async { is_replaced.await.unwrap() });
        drop(printer);

        let batch = Batch { texts: Vec::new(), is_resent: false };
        cutline_net::send(&mut node, &batch).await.unwrap();
        printed.recv().await.unwrap().1.send(()).unwrap();
        assert!(cutline_net::receive::<bool>(&mut node).await.unwrap());
        replace.send(()).unwrap();
        let _ = cutline_net::send(&mut node, &batch).await;
        assert!(printed.recv().await.is_none());
    }

    #[test]
    fn a_new_printer_starts_wherever_the_stream_is() {
        assert_eq!(offer(&mut Progress::default(), (700, 0), "day 701\n"), "day 701\n");
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn printed_texts() {
        let text = |line, column, bytes: &str| Text {
            rank: Rank(0),
            stream: Stream::Out,
            place: Place { line, column },
            bytes: bytes.into(),
            is_last: false,
        };
        let seed =
            postcard::to_stdvec(&vec![text(0, 0, "day 1\nda"), text(1, 1, "ay 2\n"), text(0, 0, "x\n")]);
        cutline_fuzz::check("printed_texts", &[seed.unwrap()], |bytes| {
            let (mut progress, texts) = (Progress::default(), postcard::from_bytes::<Vec<Text>>(bytes));
            texts.map(|texts| texts.iter().for_each(|text| drop(progress.news(text, "0: ")))).is_ok()
        });
    }
}
