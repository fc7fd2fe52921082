# B1950: A script that uses `confirm` is stopped at a model's first wait after a loss

**Who found it.** Independent testing of the fix of [B138](bug-138-answer-to-a-repeated-request.md), which caused it.

**How it showed.** The lost work had not looked for the answer, and no request was repeated. The second confirmed answer stopped the run with 65.

**Cause.** Any first wait after a restore began the watch for a second answer.

**Fix.** It does not once a script has asked `confirm` or `--settled`. Another script, which does not ask, can then answer twice unnoticed; [B1972](bug-1972-second-answer-after-a-listing.md) has narrowed that.

**Left open.** Without that, two deliveries under one name stop the run even after commits. Those are the calls of a slow second answer.

**Test.** `fixed/b1950_first_wait_after_a_loss_stops_the_run.py`. Its form `staged` is expected to fail.
