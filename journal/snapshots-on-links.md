# Snapshots on links, before and after the window

`scripts/snapshots/bench.py` took these on quiet virtual machines with 32 EPYC cores; [the manual](../docs/reference/benchmarks.md#a-modelled-network) has the method.
The builds took turns, and every job's checksum was right. Ranges cover all snapshots, first ones included.

| Case | Build | Snapshots | Pause, ms | Worst pace, % | C, s | L, s |
|---|---|---|---|---|---|---|
| 1G, close | d929322e | 6 | 2,033-5,807 | 1-10 | 3.4-6.2 | 4.4-7.4 |
| | c19f23a7 | 6 | 54-92 | 25-38 | up to 1.0 | 3.5-5.6 |
| 1G, loose | d929322e | 6 | 694-3,374 | 6-44 | 1.1-3.4 | 4.1-9.4 |
| | c19f23a7 | 6 | 146-263 | 53-57 | 0.7-1.0 | 2.8-5.3 |
| 10G, close | d929322e | 2 | 299-312 | 19-30 | 7.7-9.2 | 12-23 |
| | eebd5f98 | 3 | 23-60 | 24-39 | 4.6-6.0 | 9.4-11.2 |
| 10G, loose | d929322e | 4 | 255-452 | 44-52 | 3.2-3.8 | 14-21 |
| | eebd5f98 | 6 | **2,051-3,495** | 26-41 | **5.0-7.7** | 10-17 |

**At 10 Gbit/s, loosely coupled ranks are worse off than before.** efa1a6e8, which has the window and not the rations, paused them for 1,427 to 4,426 ms.
