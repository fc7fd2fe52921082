# B2060: A cluster's `--fresh` stops another member of an ensemble (open)

**Found by** independent testing of the fix of B2010, which brought it.

**How it shows, and why.** A cluster's signature has no `--env`, so members that share a directory mark each other as given up. A suspended one then stops with 65. That fix stays, since B2010 was a wrong result.

**Fix.** None has been built. Now that signatures have a format, a cluster's could take in `--env`. But a cluster's line often passes on values that change with the machine or the allocation, as with `-x PATH`.
A requeued job that has lost its archive would then not recognise its own files, and would append to them. That is a wrong result, and this is a stop with a cure, so the signature stays.

**Test.** None yet.
