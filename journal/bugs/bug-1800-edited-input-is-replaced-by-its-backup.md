# B1800: Redone work missed an edit of an open input that had then been replaced by its backup (fixed)

**Found by** a trial of copies for [B741](bug-741-input-on-another-file-system-has-no-pin.md).

**How it showed.** A script edited an open input in place, and the model read that. The script moved a copy of the first version back, and a node was lost. Redone work read the first version both times, and the run ended with 0.

**Cause.** The restore accepts a true copy by its hash. The rank then looked for what the lost work had read under the copy's identity, and found nothing.

**Fix.** It also looks under the identity that the file had at the cut, and so stops with 65.

**Cost.** That stop.

**Test.** `b1800_edited_input_is_replaced_by_its_backup.py`.
