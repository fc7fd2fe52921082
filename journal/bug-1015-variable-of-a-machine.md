# B1015: A variable that differs between machines stops a resume (open)

**Found by** reading the code for the bugs of the [work that did not land](work-that-did-not-land.md).

**How it shows.** By reading, a resume on other machines takes such a variable for a changed input.

**Fix.** None has been built.

**Test.** None yet.
