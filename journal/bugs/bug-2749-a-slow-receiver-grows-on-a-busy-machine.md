# B2749: On a busy machine, a slow receiver holds more of a flood than it needs to (open)

**Found by** `a_slow_receiver_holds_its_senders_back_instead_of_growing`, which allows 32 MiB and failed with 45 and 44 in two of four runs, at a load of about 90 on 32 cores.

**It is not new.** Under that load the test's receiver grew by 55 and 16 MiB on 40a6da01. With the channel's shortcut it grew by 54 and 32 MiB, and by 60 and 14 without any snapshot.

**Likely cause, by reading.** `Account::handle_waiting` doubles the credit of a starved sender of which nothing has been matched for 16 ms for each MiB held, even while the rank gets on with others. A receiver that takes
three floods in their order of arrival is not waiting for anything, but each sender's turn comes only after the others' backlog. If the receiver often loses its core, that takes longer than the patience.
The longer backlog then delays the others in turn, until the patience grows with the square, from 32 MiB on.

**Not built.** Time in which the rank matches messages that it already held when the stall began need not count. That must not stop the credit of a rank that is busy with others and does wait for the starved sender.

**Tried and taken back.** A busy rank's wait was not counted until it had matched all that it held of other senders, or for 2 s. Beside 36 busy loops on 16 cores, six runs grew by 19 to 46 MiB with that, and by 21 to 43 without.
So that is not the cause. The next guess is the time in which a rank has no core between two looks, which counts as being stuck.
