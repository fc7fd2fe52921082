#!/usr/bin/env python3
"""B1450; P11, P13: a job that nobody touches, and that meets no failure, computes what it does under mpirun.

A coroutine has a stack of 2 KiB in a local variable, just above its field, and switches to it by its own code, as Boost.Context does.
It opens and writes a file.

`control`: the stack has 64 KiB.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import Job, Plain, broken, build, fresh, held, os

os.environ["HOME"] = str(fresh())
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
enum { CELLS = 4096 };
static void task(void) {
    int file = open("out", O_CREAT | O_WRONLY, 0644);
    write(file, "x", 1), close(file);
}
int main(int argc, char **argv) {
    struct { volatile long field[CELLS]; char stack[STACK] __attribute__((aligned(16))); } memory = {0};
    int changed = 0;
    MPI_Init(&argc, &argv);
    asm volatile("mov %%rsp, %%rbx; mov %0, %%rsp; call *%1; mov %%rbx, %%rsp" : : "r"(memory.stack + STACK), "r"(task)
                 : "rax", "rbx", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "memory");
    for (int i = 0; i < CELLS; i++) changed += memory.field[i] != 0;
    printf("%d\n", changed);
    return MPI_Finalize();
}""", flags=f"-w -mno-red-zone -Wl,-z,now -DSTACK={65536 if 'control' in sys.argv else 2048}")
plain = Plain(f"-n 1 {program}").stdout.decode().strip()
job = Job("--interval off", f"-n 1 {program}")
code, changed = job.wait(120), job.out.read_text().strip()
if code == 2:
    held("the program is refused")
(held if (code, changed) == (0, plain) else broken)(f"exit {code}, with {changed} cells changed, and {plain} under mpirun")
