# B119: etcd never elects a leader again, if its leader is lost while it removes a member (open)

**How it shows.** The check of the promises found it with seed 27042: a power cut of one member, and then the loss of another's disk. All machines wait for a leader for ever. Aimed at the moment, it showed in 3 runs of 6, and in 3 of 3 at 493d1ef.

**The cause.** Member A restarts and stands aside. The leader, B, removes it from etcd and is destroyed just then. etcd's voters are now B and C, but every node still counts A. So A's etcd exits at each start, and C never goes on alone, as one of two would.

**Not fixed. What is left to try:** Have a node learn of its removal from its etcd's exit, and tell the others. It has no test of its own yet.
