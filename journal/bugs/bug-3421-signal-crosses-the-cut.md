# B3421: A signal from a script to a rank crossed the cut (fixed)

Independent testing of scripts beside a model, by a model, found this. After a loss the model had received more signals than the script had sent, and the job returned 0.

**Cause.** The two trees are cut at different moments, and `kill` took no heed of that.

**Fix.** A signal to another tree waits from the sender's preparation until all have cut. After ten seconds it is sent all the same, and that snapshot does not commit. Signals to a thread of another tree are not held back.

**Test.** `tests/known-issues/fixed/b3421_signal_crosses_the_cut.py`.
