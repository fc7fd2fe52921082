# "The same" is proved, or it is "changed"

**The problem.** B31, B98, B473 and B900 each came from a guess that let a file pass: 64 samples, a count of links, a young age, the size and time in a list, or the first 16 MiB of a pipe.

**The rule.** A file is the same if its identity, size, `mtime` and `ctime` are, or if the hash of all its bytes is. Standard input is the same as far as it was hashed.
The tests are in `unproved_inputs`, and in `input_check/standard_input.rs`.

## Who else moves a `ctime`
The rule alone would stop runs that nobody disturbs, since cutline and the job move the `ctime` of files that have no hash yet.

| Who | Options | Chosen |
|---|---|---|
| A snapshot's pin | Count links, as before. Pin only after the hash. | The second. It also ends B473. |
| A later snapshot's pin, when an earlier one is restored | Keep the hash under the old `ctime`, and read the file again. Note the two times around the link. | The note. Otherwise every node would read a very large input at a restore. |
| The job's rename or `chmod`, and its rollback | Stop. Leave the file to the undo journal. | The journal. A snapshot marks the files that have no hash, and a rollback first notes which of those have records. |

The last is a limit: an edit with a forged `mtime` hides behind the job's own change, until the file has a hash. Stopping there would end every job that moves a very large input away after reading it.
A hash that arrives after somebody has touched the file is accepted too. Refusing it would bring B473 back for good, since another job's pin may come at any time.

An old hash may say what is *expected* of a touched file, and never what the file *holds*. One function had served both, so a spare's large copy kept its hash through a hidden edit.

## What the job has written (B900)
The plan was one bit for each path in the lists of outputs. A job can write through a link that it then removes, so the lists have identities instead. The sessions in the notes
looked like enough, but a `chmod` opens one too. So there is a new note, `Written`, once an epoch for each older file. A fold drops the identities that no name leads to, but for the last 32.
Dropping one can only cause a refusal.

## Too many inputs
Beyond 100,000 inputs, changes were not looked for. Refusing at that number would have stopped chains that work today, so the limit is now a million, and beyond it a new command needs `--resume`.
The cost of a snapshot with a million inputs was not measured.

## Standard input (B31)
The spool is hashed whole, each byte once. The trial stopped any moved rank whose stream had not ended. Now the rank gets the part that is proved, and only a read beyond it stops the run.
Two wrong guesses were caught by reading: "the same machine" is not the same pipe once its command has been started again, and a node's own "new command" is also true for a replacement
that has just joined. So a stream has the identity of its command, and the coordinator says whether the command is new.
