# B601: A rank's memory grew in the soak (open)

**How it showed.** `make soak` failed P17, and nothing else: "rank memory KiB throughout grew from 12404 to 16948", over 84 restores and 3,024 commits. It had passed
with the same seed before the third batch of fixes. The code that failed had a few of those, among them most of B13, B96, B100 and B600. The machine was heavily loaded both times.

**Left open.** The cause is not known, and nothing has been tried. The soak is the only test that shows it.
