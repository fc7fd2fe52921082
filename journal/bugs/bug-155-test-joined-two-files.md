# B155: A test joined the last line of one file to the first line of the next

**How it showed.** CI failed once, on `a_cluster_whose_machines_have_new_files_prints_the_earlier_lines_again_once`: "these steps' result
lines were never printed: [0]".

**Cause.** The test was wrong. It read the machines' output with `cat`, in the order of their process ids, and the program's last line has no
newline. Nearly always the first machine is elected, prints `result 0`, and its file comes first. This time the last machine was elected and
the first one finished the job, so `cat` gave `used seed -1result 0`. With the files in reverse order the test fails just so.

**Fix.** The files are read with `awk 1`, which ends each with a newline. The assertions, the workload and the faults are the same.

**Test.** That test. With the files in reverse order it failed before the change, and passed after it.

**Cost.** None.

**Found by** CI.
