# B1016: A link with 3 s of delay costs a restore (open)

**Found by** reading the code for the bugs of the [work that did not land](work-that-did-not-land.md).

**How it shows.** By reading, a machine behind such a link is taken for lost, though it answers.

**Fix.** None has been built.

**Test.** None yet.
