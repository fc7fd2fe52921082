# Restoring on another processor

**Problem.** Libraries ask the processor what it can do once, and the answer is in the image. The prototype hid
AVX-512 from glibc with a tunable, and still died in libgfortran, numpy and OpenSSL, which ask for themselves.
Hiding features also changes which variants of `libm` run, and we promise a plain run's bits.

**Chosen:** hide nothing, and only move a rank to a processor with every feature of the last. The price is that a
rank which has once been saved on a newer machine cannot go back.

Moving *up* has two traps. Signal frames are in the old XSAVE layout, so they are rebuilt. And the loader's lazy
binding saves registers in an area sized for the first machine. `LD_BIND_NOW=1` cures that, but would stop programs
with an undefined symbol that they never call. Instead the size is found through the two instructions that use it,
and raised; if they are not found, the restore fails and says so.

**Tried,** by hand, between QEMU (Haswell, Linux 6.1) and the host (AVX-512, Linux 6.18):

- Up: seven of the programs in `tests/programs/process`, among them `registers`, `clocks` and `fortran`. All right.
- Down: refused, naming the 25 missing features.
- Down with the check overridden and glibc's AVX-512 off, to try the newer vDSO on the older kernel: `clocks` and
  `timers` were right.
- In time namespaces shifted by -2,000 to 100,000 s, as after another boot: `waits`, `timers` and `clocks`, 12
  restores each, all right.

Not tried: AMD, where components lie at other offsets (a unit test covers the move), and AMX.
