# B3196: On MooseFS, `mv -b` made the next loss stop (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** The rollback said that another program had changed `restart~`.

**Cause.** While a process has a directory open and listed, its client answers its looks from that listing, even about a name that it has renamed over since. The journal recorded such an answer.

**Fix.** On FUSE, a listing is read through a descriptor of cutline's, which is closed at once. The client then keeps no listing, for the journal or for the program. A `stat` after a listing now takes a request.

**Test.** `a_rank_comes_back_in_the_directories_that_another_machine_has_renamed`.
