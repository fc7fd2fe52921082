# B987: A resume undoes a forwarded signal (open)

**How it showed.** The ranks had SIGUSR2, the command was interrupted three seconds later, and the resumed run ended with 0 as if it had never been signalled.

**Cause.** A node remembers the last signal in memory only. So a restore within one command stops with 65, and a new command knows nothing.

**Left open.** A note in the ledger, written before the signal is forwarded, would tell.
