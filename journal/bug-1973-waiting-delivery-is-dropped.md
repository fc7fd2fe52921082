# B1973: A waiting delivery is dropped if the model had changed the item before it (open)

**Found by** independent testing of the fixes to redone work.

**How it shows.** The model touches an item and removes it, a script delivers the next, and a node is lost. The job ends wrongly with 0, as at 882756b8.

**Cause.** By reading, `undo/src/reads.rs` counts any note of a touch as filling the name, even one from before the removal.

**Fix.** None has been tried.

**Test.** `open/b1973_waiting_delivery_is_dropped_after_a_touch.py` among the known issues.
