# B1610: A model that reloads a file when `stat` shows a change gets the new version early

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model opens its settings only if their time has changed. A script replaced them after step 2. After a loss the model reloaded at step 1, and returned 0.

**Cause.** Every look showed the version of the next open that was still to be redone, however many looks came before that.

**Fix.** That holds only for a look that had found that very version. Any other gets its own size, times and inode number again.

**A file that was replaced twice.** The copy of the version in between has an inode number and a time of change of its own. The look before its open showed those, and the next look the original's, so a model that compares them reloaded too early.
Now the later looks show the copy's too (`a_version_that_has_come_and_gone_is_one_file_to_all_its_looks_and_opens`). Showing the original's number for the copy was not taken: the file system has often given it to another file, which `cp` then calls the same.

**What that left.** Those two change once, if the model opens a version that it had already seen at the snapshot, and a script has replaced it since.

**Cost, counted and not timed.** None without a loss.

**Tests.** `a_look_that_tells_the_model_when_to_reload_does_so_at_the_same_step`, and `fixed/b1610_look_shows_the_next_opens_version.py`.

**The rest.** The rollback now reserves the number of an input that has been replaced or removed (`undo/src/reads/reserved.rs`), and the copy is shown under it. A file that the file system gives the same number
is shown another. The copy also gets the original's time of change. The tests are `fixed/b1610_reopened_version_has_a_new_number.py` and `a_replaced_input_keeps_the_number_and_the_time_of_change_that_it_had_at_the_snapshot`.

**What is left.** The number still changes once if the script acts only after the rollback, or if the original has a second name or is open. The job may by then know another file under that number, so either would have to change.
A stop there would hit every model that asks whether its steering file exists before it opens it.

**An original that has a second name or a pin** keeps its number from all other files, so the copy is now shown under that number too (`a_replaced_input_that_has_a_second_name_keeps_its_number_under_both`). Only a replacement after the rollback is left.

**A replacement after the rollback.** The rollback now keeps each copied input open that is still there (`O_PATH`, until the lost work has been committed), so no other file can get its number, and the copy is shown under it.
The ranks make no call for that. The test is `an_input_that_is_replaced_after_the_rollback_keeps_its_number`.

**What stays** is such a replacement on a file server, which knows nothing of that descriptor, or beyond the first 128 inputs. There the job may be shown a new file under the freed number before it opens the input again, and one of the two must then change its number.
A model that compares the numbers and a steered model whose runtime only calls `fstat` on each file, as Python and Fortran do, make the same calls, and the second must go on. A hard link would keep the number. But `gzip` refuses a file that has one, so a script that packs used inputs would fail.

**A file server is closed.** A file that has been edited in place keeps its number for the copy, on a server too. If it has been replaced, and the rank has seen that version under a number that cannot be kept, the rank does not go on
(`substitutes::give_number`). The case is `fixed/b1610_input_is_replaced_on_a_server_after_the_rollback.py`.
A first version asked too late what the rank had seen, and that case passed only when the copy happened to get the freed number. Beyond 128 local inputs, see `open/b1610_one_of_many_inputs_is_replaced.py`.
