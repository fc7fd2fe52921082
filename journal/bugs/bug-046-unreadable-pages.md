# B46: A read error in a rebuilt library was taken for its end

**How it showed.** A library was replaced on the file server, so its uncached pages could no longer be read. The next
snapshot committed without the library's variables, and the restored job ended with 0 and a wrong result.

**Cause.** The clone took any error in a file named `(deleted)` for the file's end, and left out the rest of the
mapping.

**Fix.** No page is left out on a guess. One that cannot be read is recorded as unreadable, the pages after it are
saved, and in the restored process it gives `SIGBUS`, as it would have in the original. That is allowed only if the page
is beyond the end of the very file that is mapped, or that file is gone. Any other error gives the snapshot up, and so
does one in a page that the program has changed, in shared anonymous memory, or in the code that a restore runs on.
Giving up at every error was tried first: a job then is never saved again, and a deleted file that is mapped past its
end is enough for that. The rest of the image code was searched for the same kind of mistake:

- A file's size decided which pages of a data mapping to keep, even if the file under that name was another one, or a
  device. It now counts only for the regular file with the mapped inode.
- The copy that is made in the pause had the same test for `(deleted)`, and held zeros for what it could not read.
- A failed `fstat` of a mapped file was taken for "unchanged", and a failed read of the memory map for "no altered
  copy".
- A file with inode number 0 was taken for anonymous memory, of which untouched pages are not saved.

**Test.** `pages_that_are_gone_with_their_file_stay_unreadable_and_the_others_are_saved` in `mapped_memory.rs`, and two
unit tests in `maps.rs`.

**Cost.** The image format is version 4. Each lost page costs the clone a failed read and a `stat` in every snapshot,
until the next restore.

A program that comes to need a lost page dies of `SIGBUS` after every restore, as it would once in a plain run.

**The C library and cutline's own.** No image can be woken without all of their pages, so a replacement of either on a file server ended all commits until the next restore.
A rank now makes those pages its own at its start if the file is on a server (`image/src/memory/own_code.rs`), which costs it about 2 MB for the C library. The first version failed its test:
`MADV_DONTNEED` dropped the copy. They now count among the copies that are never dropped. A kernel with `proc_mem.force_override=never` forbids the copy, and snapshots are then given up as before.
The test is `tests/known-issues/fixed/b046_c_library_is_replaced_on_a_file_server.py`.

**Found by** the review of the ranks, at 493d1ef.
