# B2564: On MooseFS, XIOS's shared file took longer than in a plain run (open)

In an early [trial of B2460](bug-2460-own-reads-leave-stale-pages.md#xios-run-again-no-finished-run-was-wrong), protected runs took 70 s, 225 s and over 200 s, and plain ones 36 and 93 s.
Ranks were stuck in writes in both. The runs were few, and had a debug build and a snapshot every second on a very busy machine. So cutline's share is not known, and nothing was traced.
