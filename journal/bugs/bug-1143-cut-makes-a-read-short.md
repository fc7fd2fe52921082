# B1143: A snapshot cut reads of random bytes and zeros short (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** With no failure. `getrandom`, or a read of 8 MB from `/dev/urandom` or `/dev/zero`, returned a part of its bytes, about once for each snapshot or `cutline stack`. A program that did not check went on with stale values.

**Cause.** The kernel ends these calls early for any pending signal or stop. Only waits and writes were made again.

**Fix.** They are finished. A whole result is one that the kernel could give after any signal, so there is no need to know whose signal it was.
`GRND_RANDOM` was first left out, since before Linux 5.6 the rest of such a call could wait. That rest is now asked for without waiting.

**Cost.** One `fstat` after each short read of a pipe, a socket or a device. A signal of the program's no longer makes such a call short either.

**Test.** `no_cut_makes_a_read_of_zeros_or_of_random_bytes_short`.
