# B2540: Children that look for one absent name stop a job that is alone, after a power cut

**Found by** independent testing with random programs.

**Cause.** `check_gaps` read the path's last outcome twice. A sibling stored the same outcome in between, and any known outcome at the second reading counted as a different one.

**Fix.** It is read once. The case is `fixed/b2540_children_look_at_one_name_after_a_power_cut.py`.
