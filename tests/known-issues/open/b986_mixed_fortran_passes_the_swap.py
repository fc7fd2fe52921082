#!/usr/bin/env python3
"""B986: the swap of an MPI must refuse Fortran that calls MPI and that gfortran has not compiled.

A gfortran program for Debian's MPICH calls one routine of "another compiler's", which uses none of that compiler's runtime. This is a stand-in: C code with
Intel's note in `.comment`, and Intel's LOGICAL, in which an even number is false. It asks for `.not. flag` .or. `.not. flag` of a true flag.
The job has to be refused, or to find false. Intel's own MPI is not run for comparison.

`control`: the routine also names Intel's runtime, and the job is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from scene import CONTROL, shell

top = fresh()
(top / "main.f90").write_text("""program model
include 'mpif.h'
call mpi_init(i)
call any_unset(.true., mpi_logical, mpi_lor, mpi_comm_world, n)
print '(a,i0)', 'any unset: ', n
call mpi_finalize(i)
end
""")
(top / "other.c").write_text(
    r"""
__asm__(".ident \"Intel(R) Fortran Intel(R) 64 Compiler Classic for applications running on Intel(R) 64, Version 2021.10.0\"");
void mpi_allreduce_();
void any_unset_(int *flag, int *type, int *op, int *comm, int *found) {
    int unset = ~*flag, all, one = 1, error;
    mpi_allreduce_(&unset, &all, &one, type, op, comm, &error);
    *found = all & 1;
}
"""
    + ("void for_rtl_init_(void) {}" if CONTROL else "")
)
shell("gcc -fno-ident -c other.c && mpif90.mpich -o model main.f90 other.o", top)
job = Job("--local-nodes 2 --interval off", f"-n 2 {top}/model")
code, printed = job.wait(60), sorted(set(job.out.read_text().splitlines()))
if code == 2 and "Fortran" in job.said():
    held("the job is refused")
code == 0 or void(f"exit {code}: {job.said()[-300:]}")
(held if printed == ["any unset: 0"] else broken)(f"the job has run, and returned 0 with {printed}")
