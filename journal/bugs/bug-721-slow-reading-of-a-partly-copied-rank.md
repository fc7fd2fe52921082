# B721: A rank with a partial reserve is read slowly from end to end

**How it showed.** By reading [B95](bug-095-pause-of-large-ranks.md)'s fix. It was not run at such a size.

**The cause.** The rate was chosen so that what the clone had copied would be read in two minutes, and was then applied to the whole image. The reserve is often
smaller than the rank: on cold memory it ends at about 2 GB. A rank of 40 GB on busy cores would be read at 48 MB/s, for fourteen minutes, and most of it while still shared with the program.

**The fix.** The limit ends once as many bytes have been read as the reserve held. So it never costs more than two minutes.

**The test.** `only_as_much_as_the_clone_has_copied_is_read_slowly` (`crates/node/agent/src/supervisor/throttle.rs`).

**Cost.** The rest of such an image is saved at full speed, which takes more of a busy core.

**Found by** a tester who attacked the fix of B95.
