#!/usr/bin/env python3
"""B1450; P11: a snapshot changes nothing that the program computes.

A coroutine works on a stack of 1 KiB that lies above its field. The cut's signal frame goes onto that stack.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, held, void

MODEL = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <ucontext.h>
#include <unistd.h>
enum { CELLS = 4096 };
static struct { volatile long field[CELLS]; char stack[1024]; } memory;
static void spin(void) {
    while (!memory.field[CELLS - 300] && memory.field[0] < 4000000000) memory.field[0]++;
}
int main(int argc, char **argv) {
    static ucontext_t model, task;
    int changed = 0;
    MPI_Init(&argc, &argv);
    getcontext(&task);
    task.uc_stack = (stack_t){.ss_sp = memory.stack, .ss_size = sizeof memory.stack};
    task.uc_link = &model;
    makecontext(&task, spin, 0);
    swapcontext(&model, &task);
    for (int i = 1; i < CELLS; i++) changed += memory.field[i] != 0;
    printf("%d\n", changed);
    return MPI_Finalize();
}
"""
job = Job("--interval 200ms", f"-n 1 {build(MODEL, flags='-Wl,-z,now')}")
if job.wait(120) != 0 or not job.events("snapshot_started"):
    void(f"the job failed, or had no cut: {job.said()[-300:]}")
changed = int(job.out.read_text())
(broken if changed else held)(f"exit code 0, and {changed} cells of the field are changed")
