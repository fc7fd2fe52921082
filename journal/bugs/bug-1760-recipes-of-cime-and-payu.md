# B1760, B1761, B1865: The recipes for CIME and payu did not resume a suspended run (fixed)

**Found by** independent testing of the connectors, with imitations of both. B1865 was its lead, from reading.

| Bug | How it showed | Cause | Now |
|---|---|---|---|
| B1760 | Every submission after a suspension stopped with 65 | CIME empties `timing/` first, which counts as output that a script has taken. 882756b8 did not notice that | The recipe excludes it |
| B1761 | A run that SIGTERM had suspended began again, with no word | The signal killed the recipe's shell before it could keep the output | The shell waits for cutline |
| B1865 | Not seen. payu's recipe removed the kept files at the run's end | It removed the whole archive | They stay |

**Cost.** CIME's profiles are not rolled back. Both recipes have to be copied anew.

**Tests.** `b1760_cime_wipes_timing.py` and `b1761_payu_discards_a_run_saved_by_sigterm.py` in `tests/known-issues/fixed`, and `the_payu_recipe_starts_a_swept_run_anew_after_a_requeue_and_after_a_refusal`.
