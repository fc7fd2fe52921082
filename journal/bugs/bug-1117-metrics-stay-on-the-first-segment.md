# B1117: The metrics stay on a chain's first segment (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** `metrics --job N --listen`, started during segment 1, said "finished" throughout segment 2, so that no alert could fire.

**Cause.** The job's number, or the chain's directory, was turned into an archive once, at the start.

**Fix.** `metrics` and `top` do that for each look.

**Left as it is.** The server keeps its build. If a later segment is run by another, it answers 503 and says so, until it is started again.

**Cost.** With `--job`, a listing of the user's registered runs for each look.

**Test.** `the_metrics_follow_a_chain_to_its_next_segment`.
