# B3450: Taking a settled file stops `--retry` and `--from` (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The model had listed the directory, and the retry stopped with 65 at the missing name. `--resume` gets past it.

**Cause.** The replay of a listing asks about every name that has gone, whether or not it was settled.

**Fix.** Once a script has asked, an output that has gone from a listing is replayed without the question, as in any other restore.

**Test.** `fixed/b3450_taking_a_settled_file_stops_the_retry.py`.
