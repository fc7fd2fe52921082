#!/usr/bin/env python3
"""B1780: a job whose bundled MPI has lost its plug-ins never ends with 0 and no result.

The model writes by MPI-IO at its end. Its Open MPI is Debian's without libfabric, and so is swapped. The install is moved while the job is
suspended. If the job stops, the cure that it names must work.

`control`: the install stays.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import rig
from rig import Job, broken, fresh, held, void
from scene import CONTROL, shell

MODEL = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c, char **v) {
    int rank;
    MPI_File file;
    MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Barrier(MPI_COMM_WORLD);
    while (access(v[2], F_OK)) fclose(fopen(v[1], "w")), usleep(20000);
    char letter = 'a' + rank;
    MPI_File_open(MPI_COMM_WORLD, "result", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, rank, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Finalize();
}
"""
top, cues, source = fresh(), fresh(), Path(__file__).resolve().parents[3]
built = Path(rig.CUTLINE).parent
library = next(built.glob("../lib/cutline/build-*"), built)
(top / "model.c").write_text(MODEL)
shell(
    f"""mkdir -p site/openmpi old/bin old/lib/cutline; cp -L /usr/lib/x86_64-linux-gnu/libmpi.so.40 site
    ln -s /usr/lib/x86_64-linux-gnu/openmpi/lib/openmpi3/*.so site/openmpi; rm site/openmpi/*_ofi.so
    mpicc.openmpi -o model model.c -Wl,-rpath,{top}/site
    cp {rig.CUTLINE} {library}/libcutline.so {library}/cutline-restorer old/bin
    {source}/scripts/bundle.sh {top}/old/lib/cutline/mpi openmpi-4-local""",
    top,
)
rig.CUTLINE = str(top / "old/bin/cutline")
line = (f"--interval off --exclude {cues}", f"-n 2 {top}/model {cues}/at {cues}/go")
job = Job(*line)
(job.until((cues / "at").exists) and "swapped" in job.said()) or void(f"no swapped job: {job.said()}")
job.ask("suspend")
job.wait(30) == 75 or void("no suspension")
if not CONTROL:
    rig.CUTLINE = str((top / "old").rename(top / "new") / "bin/cutline")
(cues / "go").touch()
job = Job(*line, job.cwd, job.home)
if job.wait(60) == 2 and "or a link to it" in job.said():
    (top / "old").symlink_to("new")
    job = Job(*line, job.cwd, job.home)
code, result = job.wait(60), job.cwd / "result"
found = result.read_text() if result.exists() else None
(held if (code, found) == (0, "ab") else broken)(f"exit {code} with {found!r}, where mpirun gives 'ab'")
