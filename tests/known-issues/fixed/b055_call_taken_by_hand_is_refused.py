#!/usr/bin/env python3
"""B55: a call that cutline refuses is refused also if the program takes it by `dlsym`.

The program calls `MPI_Barrier` through a layer that looks up the real one by hand, and which must not be led back to itself.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import MPICH_CC, Job, broken, fresh, held
from scene import shell

LAYER = r"""
#include <dlfcn.h>
#include <mpi.h>
void *by_hand(const char *name) {
    Dl_info library;
    dladdr(dlsym(RTLD_NEXT, "PMPI_Get_version"), &library);
    return dlsym(dlopen(library.dli_fname, RTLD_LAZY), name);
}
int MPI_Barrier(MPI_Comm all) { return ((int (*)(MPI_Comm))by_hand("MPI_Barrier"))(all); }
"""
MODEL = r"""
#include <dlfcn.h>
#include <mpi.h>
void *by_hand(const char *name);
int main(int argc, char **argv) {
    void *base;
    MPI_Win window;
    MPI_Init(&argc, &argv);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!by_hand("MPI_Comm_rank") || dlerror() || by_hand("MPI_Nothing") || !dlerror()) return 7;
    typeof(&MPI_Win_allocate_shared) allocate = by_hand("MPI_Win_allocate_shared");
    if (dlerror()) return 8;
    allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
"""
folder = fresh()
(folder / "layer.c").write_text(LAYER)
(folder / "model.c").write_text(MODEL)
shell(f"{MPICH_CC} -w -D_GNU_SOURCE -shared -fPIC -o {folder}/layer.so {folder}/layer.c -ldl")
shell(f"{MPICH_CC} -w -o {folder}/model {folder}/model.c {folder}/layer.so -ldl")
job = Job("--interval off", f"-n 2 {folder}/model")
code = job.wait(90)
is_refused = code == 2 and "MPI_Win_allocate_shared was called for several ranks" in job.said()
(held if is_refused else broken)(f"exit code {code}: {job.said()[-200:]!r}")
