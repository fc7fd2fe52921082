# B1600: A command fails at its start because the kernel holds a page (fixed)

**Found by** running new tests twenty times on a busy machine. One start of some five hundred failed.

**How it showed.** "cannot load cutline's own files: Device or resource busy". Any job, and so any test, could meet it.

**Cause.** The command copies its files into memory and seals them against writes. The kernel refuses that if anything still holds one of the pages after some 150 ms. What held it here was not traced; the machine was reclaiming memory.

**Fix.** The seal is tried again, for about half a minute. So is that of a program's sealed file in a restore. It costs nothing.

**Test.** `a_page_that_is_held_for_a_while_only_delays_the_seal`, in which a pipe holds the page.
