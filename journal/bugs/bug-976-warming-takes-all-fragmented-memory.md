# B976: On a machine with fragmented memory, a snapshot took 80 s and many times the rank's memory

**How it showed.** `a_message_of_over_two_gibibytes_is_cut_in_the_middle_and_arrives_whole` ran out of time once, and took 261 s another time. A rank of 2 GB held over 16 GB while its cut waited.

**Cause.** Before a cut, cold memory is warmed by touching small pages ([B95](bug-095-pause-of-large-ranks.md)). Those come first from the free memory that lies in small pieces, so all of that was touched. After hours of work a machine has tens of gigabytes of it.

**Fix.** With over 4 GiB of such memory nothing is warmed, and the reserve takes cold huge pages as they come.

**Test.** `memory_is_not_warmed_on_a_machine_whose_free_memory_lies_in_small_pieces`, in `crates/rank/image/src/memory/reserve.rs`.

**Cost.** On such a virtual machine each cold page takes a core for 5 to 10 ms before the cut, which may slow a rank that shares it. That was not measured.

**Found by** the test suite.
