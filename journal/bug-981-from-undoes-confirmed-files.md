# B981: Going back to a stall's older commit undoes confirmed files (open)

**How it showed.** By reading the code.

**Cause.** While a wait might be a stall, the last commit before it is kept. That commit does not hold up `cutline confirm`,
since a model that waits for its script would otherwise wait for ever. Only `--from N` goes back to it.

**Left open.** The ledger could note that something was confirmed after it, and `--from` could then refuse.
