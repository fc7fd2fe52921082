# Telling a snapshot's cost from the program's own waits (B3002, B3280)

## The problem

An unmodified program does not say how far it has got, or why it waits. `pause_ms_max` avoided the program's own waits by leaving out nearly all waits, and was up to a hundred times too low.
`cost_ms` made the opposite mistake, and took seconds of them for a cost. Both now ask what the program does when there is no snapshot.

## The pause

| Option | Result |
|---|---|
| Count a wait that is under 250 ms and twice the longest own one (the old rule). | One wait at the program's start, or one hiccup, hides everything. |
| Stamp each message with the time at which it was sent. | It was not built. It needs room in every frame and clocks that agree, and does not show who has kept the sender. |
| Take off the share of time that the program waits anyway. | It was not built. A rare long wait of its own that falls into a snapshot would count almost in full. |
| Let each own wait excuse one wait of up to twice its length. | This was chosen. By itself it reported only 3 to 18% of the meter for closely coupled ranks. |
| Also make all waits in one blocking call one gap. | This was needed too, and gave 65 to 84%. |

My wrong guess was that the rule for own waits was the whole bug. Synthetic traces agreed with that, and the first real job did not: behind a full queue, the messages of one `MPI_Waitall` come a few
milliseconds apart, and each ended the gap. The program's meter sees one long call.

The rank counts its own waits by length, in windows of a quarter of a second to eight minutes. A snapshot may have a quarter more of each length than the busiest window as long as itself, or than their rate would give.
A single wait excuses a single one. The rank remembers between a half and three quarters of its time between snapshots, and at most an hour, so the waits of its start are soon forgotten. Stops always count in full.
The table takes 7 KB, and only a wait of over 5 ms touches it. A blocking call pays two stores.

The figures above are from eight ranks on four nodes behind links of 1 Gbit/s, on a machine with a load of about 40. The program's meter showed 500 to 1,300 ms.

What the figure still misses is the time for which a rank lacks a core while no other rank waits 10 ms for it, and the last report before the commit.

## The cost

| Option | Result |
|---|---|
| Cap the cost at the processor time of the agents and clones. | It was not built. A cost that comes from the network has no such bound. |
| Test the sign that is fallen back on by its root mean square. | By arithmetic, a rest of twelve spans with one burst passes that test, so it was not built. |
| Bound the error by the worst run of quiet spans. | It read 5.2 s in a synthetic job whose rests each caught one burst too many, since the pace itself was wrong. |
| Bound the pace's error too, and double both for the two stretches that a cost is taken from. | This was chosen. |

A sign counts if that error is under half of the loss or an eighth of the time. Among the signs that count, the choice is [as before](choosing-the-interval.md). With none, the block is left out of the average.

The test runs 576 free snapshots of programs with steps of 2 to 11 s, under six schedules. Without the rule, 126 of them read over 2 s and over an eighth of their time. With it none does.
Six still read 1.8 s: a long rest is read in spans of 20 to 30 s, which happened to be near multiples of that program's step of 2 s.
