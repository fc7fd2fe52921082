#!/usr/bin/env python3
"""One of two small ranks keeps 5,000 outputs open, one for each station, and writes nothing during the snapshots. It times itself.

Every cut stops it while each descriptor is examined (P7, Q55). The control keeps 10 open. Give it quiet cores: the best of five counts.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import resource

from sizes import *

MODEL = build(r"""
#include <time.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int c, char **v) {
    char name[99];
    begin();
    for (int i = 0; !rank && i < atoi(v[1]); i++) {
        sprintf(name, "station.%d", i);
        MUST(write(open(name, O_WRONLY | O_CREAT, 0644), "0\n", 2) == 2);
    }
    say("ready");
    for (double last = now();; last = now()) {
        usleep(1000);
        if (!rank && now() - last >= 0.01) printf("gap %f %f\n", last, now() - last), fflush(stdout);
    }
}""")
job = Job("--interval off --local-nodes 2 --spares 1", f"-n 2 {MODEL} {10 if CONTROL else 5000}", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384)))
job.need("ready", 90)
spans = []
for _ in range(6):
    time.sleep(1)
    began = time.time()
    job.ask("snapshot") == 0 or void(f"no commit: {job.last_words()}")
    spans.append((began, time.time()))
time.sleep(1)
gaps = [tuple(map(float, line.split()[1:])) for line in job.printed().splitlines() if line.startswith("gap")]
longest = [round(1000 * max([0] + [gap for at, gap in gaps if began - 0.01 <= at <= ended])) for began, ended in spans[1:]]
story = f"the longest stop in each snapshot was {longest} ms by the program's clock"
broken(story) if min(longest) > 100 else held(story) if sorted(longest)[2] <= 100 else void(story)
