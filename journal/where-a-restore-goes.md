# Where a restore's time goes

**The problem.** The time from a loss until all ranks compute again had never been profiled.
