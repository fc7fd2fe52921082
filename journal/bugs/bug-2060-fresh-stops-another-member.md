# B2060: A cluster's `--fresh` stops another member of an ensemble (open)

**Found by** independent testing of the fix of B2010, which brought it.

**How it shows, and why.** A cluster's signature has no `--env`, so members that share a directory mark each other as given up. A suspended one then stops with 65. That fix stays, since B2010 was a wrong result.

**Fix.** None has been built.

**Test.** None yet.
