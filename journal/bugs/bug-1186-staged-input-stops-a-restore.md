# B1186: A staged input, or a stranger's file in a listed `/tmp`, stops a restore (open)

**Found by** an independent review of the known bugs.

**How it shows.** The first makes the calls of a second answer (B138). The second cannot be hidden once the notes of the listing are lost (B980).

**Fix.** None has been built.

**Test.** The cases of those bugs, among the known issues.
