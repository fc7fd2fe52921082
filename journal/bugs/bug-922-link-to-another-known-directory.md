# B922: A resumed job read another input through a link that led elsewhere

**How it showed.** The job resumed in new trees whose `../data` led to another directory than before. It had read one file there by its whole path. It read the wrong input, and ended with 0.

**Cause.** The first fix of [B914](bug-914-shared-input-behind-a-link.md) accepted any file that the inventory had, which does not show that the first node's link had led there.

**Fix.** That rule is gone. The snapshot notes where the links led.

**Test.** `but_a_link_that_leads_elsewhere_does_although_the_job_knows_that_place`, in `spares_inputs`.

**Cost.** See B914.

**Found by** an independent tester who attacked the fix of B914.
