# Where the second copy goes

The second copy went to the next node in name order. Neighbours share a chassis or a power strip, and in a stress test the death of two
of them left the job waiting for one to come back, where two others cost 4.8 s.

**Half way round the ring** costs nothing more: partners stay put, and with an even number of nodes they form pairs, so fewer double
losses are fatal than before. After spares have taken over, the far side may have its share already. A second share there is then
preferred to a neighbour. A random partner was not built: it is a neighbour now and then, and makes more fatal pairs with each snapshot.

**Slurm's topology** gives each task its path of switches in `SLURM_TOPOLOGY_ADDR`. Taking that for `--domain` has a trap: a commit needs
every piece in two domains, and an allocation of 499 nodes on one switch and one on another would send 499 copies to that one. So a rack
that the user has not declared is required only while no node gets more than four pieces by it.

**etcd's members** were replaced inside the racks that were left, and stayed there, so the next rack's loss took three of five. Removing
one and letting the usual growth replace it would have been less code, but leaves two of three for some seconds without need. The new
member therefore comes first.
