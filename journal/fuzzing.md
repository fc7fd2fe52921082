# Fuzzing the decoders, and loom on the ring

## Where the targets live

Nearly every decoder is private to its crate. A separate fuzzing crate, as `cargo fuzz` makes, would have needed a public
door into ten of them, or a feature that gives the tests and the release different builds. So a target is a unit test, and
`tools/fuzz` either mutates its seeds or hands it to libFuzzer's driver. `scripts/fuzz.sh` sets the compiler's coverage
flags itself, on stable Rust, with no sanitizer.

A target must accept its seeds, or it would prove nothing. Where a checksum guards the body, the target mends it: what is
tried there is not rot, which the checksum catches, but a writer with a bug.

| Targets | The bytes are | Asked besides no panic and 16 MiB |
|---|---|---|
| `net_hello_and_frames`, `net_key` | the stream inside TLS; the key's file | |
| `control_messages` | `Up`, `Down`, both rank messages, a command's request and view, the configuration | |
| `ledger_record` | the record, from which a real `Node` then takes over, restores and commits for 20 simulated seconds | |
| `ledger_entry`, `tender_memory`, `tender_cards` | the embedded ledger's file; what a tender recalls or hears, and then judges | no wrong entry is read |
| `channel_packets`, `channel_frames`, `channel_record` | what reaches an endpoint that is in a snapshot | no buffer is overrun |
| `switchboard_handshake` | a stranger's words on either side; a call that is properly signed | no stranger gets in |
| `store_index`, `store_pack`, `store_wire` | a store's files; both sides of a copy; a stream of chunks | no wrong byte is read |
| `files_journal`, `files_manifest` | the undo log; the files that travel | |
| `image_records` | an image's header and records | nothing overlaps the restorer or another region |
| `pmi_text`, `program_file` | an MPI's requests; an ELF file | |
| `printed_texts`, `printed_transcript` | output on its way; the copy of what was printed | no line is left out that the copy lacks |
| `net_postcards`, `note_of_the_end`, `testimony` | what a machine that was away is told | no changed postcard is heard |
| `bookmark_and_log`, `files_notes` | a rank's place in its output; its shared page | |
| `etcd_value`, `ssh_line` | our key in etcd; what passes between the launcher and a host | |

## What was run

Four rounds under libFuzzer, niced, on 6 to 8 cores of a machine whose load was between 60 and 180: 30 s, 45 s and 180 s for
each of the 21 targets, and then 150 s more for `ledger_record`. The third tried 106 million inputs, from 80,000 for
`store_wire`, which starts threads, to 32 million for `image_records`. That is minutes, not the days that a fuzzer likes.

Later, with 30 targets, each had another 30 s. That found the note below.

## What it found

| Bug | Cure |
|---|---|
| The marks of what was printed had no checksum. One that was too far on would have swallowed a resumed job's output, in silence. | A checksum; a damaged mark counts as none |
| A record whose commit had fewer pieces than blocks crashed the node that read it | `Record::is_sound`; such a record is damaged |
| A store index that gave a chunk 4 GiB was believed, and the memory taken | The index is damaged |
| So was an undo record of 4 GiB of zeros | An error beyond the 4 MiB that are ever written |
| A label among the travelling files took the memory that it announced | Memory follows the bytes that come |
| A note in a rank's shared page that claimed a mebibyte was read as a list of zeros, in 25 MB | A checksum |
| Data before a channel's first marker crashed the rank | A fault |
| A proposal without voters crashed a tender | It lapses |
| Totals in the history, and places in the output, could overflow | They saturate |

Only the first needs no more than a bad disk, and the note needs a wild write by the program. Of the others, all but the places lie behind a checksum or the key's proof
and a packet's check; the places lie behind the key.

Most were suspected on reading the code, and all were then shown by a target before they were cured. A wrong guess was that
coverage would find the rest: libFuzzer missed the 4 GiB chunk in 109,000 tries, and the overflow of a place in 815,000,
because a large number in postcard is five or ten particular bytes in place of one. Trying each extreme at each position
found the chunk in a second. That sweep is now part of `make test`, and the extremes are libFuzzer's dictionary.

The third round broke only a new assertion of ours, that every record written is sound, with a count one short of its limit.
The assertion now asks only that the parts fit.

## Not covered

- TLS and etcd's protocol are other people's code. The journal's head is one number, and has no target. A list of hosted files
  is decoded as in `files_manifest`.
- Messages between agents are decoded, but not then given to a `Node`: their sender has proved the key.
- Undo records and travelling files are decoded but not applied, since that would write wherever the fuzzer says.
- For an image it is the judgement that is fuzzed. The system calls that follow have fourteen damaged images in
  `crates/rank/restorer/tests`, run on the real program.

## loom

The ring lives in raw shared memory, which loom cannot see. So that memory moved into `tract.rs`, and `ring.rs` and `bell.rs`,
which hold every ordering, are compiled a second time over loom's atomics and cells: a ring of four lines. The event is a
real eventfd. Nobody blocks on it; a sleeper has been wronged if there is work for it at the end and the event is not readable.
The five models take under a second, and found nothing wrong. Each of these changes was then made by hand:

| Change | Caught by |
|---|---|
| The stamp stored, or loaded, `Relaxed` | four models each |
| `freed` loaded `Relaxed` on the fast path | frames arrive whole |
| An old payload that looks like a stamp is left | frames arrive whole |
| Any of the four `SeqCst` accesses to `freed` and `writer_waits` made `Release` or `Acquire` | a writer never sleeps |
| No fence before ringing | a reader never sleeps; a frame as it stops watching |
| No fence after falling asleep | both models of a sleeping reader |
| No fence after ceasing to watch | a frame as it stops watching |
| `rung` set `Relaxed` | a neighbour that is not watched |
| `rung` taken `Relaxed` | nothing: a fence follows it |
| `is_asleep` loaded `Relaxed` | nothing, though the language needs it after `rung` is set |

The last is a limit of the model. loom's `SeqCst` is weaker than the language's, so the model stores its first zeros with
`SeqCst`, and puts a fence after the setting of `rung`, as the processor does. Several threads asleep in one rank, in
`idle.rs`, are not modelled.
