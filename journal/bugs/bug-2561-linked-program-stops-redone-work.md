# B2561: Linking and unlinking a child's large program stops redone work (open)

**How it shows.** The run stops with 65, and says that the program "has been changed since". Its bytes are the same. This was seen twice, and without the `ln` the run ends with 0.

    cp $(which cutline) big; cutline run --dir s --interval off -n 1 sh -c 'sleep 2; ./big --version; sleep 2' &
    sleep 1; cutline snapshot --dir s; sleep 2; ln big ../l && rm ../l; kill -9 PID_OF_RANK_0

**Cause, by reading.** [B982](bug-982-open-input-grows.md) exempts programs from the check of the time of change, but `Read::is_same_as` (`undo/src/reads.rs`) does not know that. A large program that no commit has hashed has nothing else to go by.

**A fix that was reverted.** fdb3f590 let a program without a hash pass if only its time of change was new. That also let a program pass that had been patched and given its old size and time, so d4c0a91f took it out.

**A way round.** `--exclude` the program's directory.
