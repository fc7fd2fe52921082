#!/usr/bin/env python3
"""B3527. A script outside the job keeps moving away what `cutline files --settled` lists, and nothing else. Nodes are lost.
Arguments: a seed. `control`: the script asks, and takes nothing."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import os
import random
import sys
import threading
import time

from rig import *

random.seed(sys.argv[1])
prog = build(r'''
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c,char**v){MPI_Init(&c,&v);int r;MPI_Comm_rank(MPI_COMM_WORLD,&r);char n[99];
for(int s=1;;s++){ usleep(20000); sprintf(n,"out.%d.%d",r,s); FILE*f=fopen(n,"w");fprintf(f,"%d\n",s);fclose(f); MPI_Barrier(MPI_COMM_WORLD);}}''')
dest = fresh()
job = Job("--local-nodes 3 --spares 6 --interval 500ms", f"-n 4 {prog}")
job.nth("snapshot_committed")
def take():
    while job.process.poll() is None:
        time.sleep(random.uniform(0, 1.5))
        for p in job.ask("files", "--settled").stdout.split() * ("control" not in sys.argv):
            os.rename(p, dest / os.path.basename(p))
threading.Thread(target=take, daemon=True).start()
for n in range(6):
    time.sleep(random.uniform(3, 5))
    if job.process.poll() is not None: break
    job.signal(job.rank(random.randrange(4))["node"], 9)
    job.until(lambda n=n: job.events("restore_finished")[n:], 15)
code = job.wait(3)
print("\n".join(it[:330] for it in job.said().replace(str(job.cwd), ".").splitlines() if "another program" in it or "removed" in it))
said = f"exit code {code} after {len(job.events('restore_finished'))} restores and {len(job.events('snapshot_committed'))} commits; {len(os.listdir(dest))} files taken"
held(said) if code is None else broken(said)
