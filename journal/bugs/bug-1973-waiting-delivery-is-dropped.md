# B1973: A waiting delivery is dropped if the model had changed the item before it

**Found by** independent testing of the fixes to redone work.

**How it shows.** The model touches an item and removes it, a script delivers the next, and a node is lost. The job ends wrongly with 0, as at 882756b8.

**Cause.** Any note of a change counted as the job's filling of the name, even one from before the removal.

**Fix.** Only a creation, a link or a rename fills a name. The waiting delivery then comes back in its turn.

**What failed on the way.** With that alone, an item that the lost work had received, changed and removed was still skipped, with exit code 0. Such a file passes for the job's own, and a copy could not take
the redone change, which would hit the next item. The first redone removal now stops the run there.

A power cut also dropped the waiting delivery if the item before it had been read before the snapshot, changed or not. Only a logged read had marked a name as another program's.
A logged removal now does too, and its repetition stops the run, unless the job may have filled the name itself.

**Cost.** Those stops, which are listed under [B833](bug-833-waiting-delivery-stops-the-run.md).

**Tests.** The three cases `fixed/b1973_*.py`.
