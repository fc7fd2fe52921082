#!/usr/bin/env python3
"""Runs real MPIs, C libraries and climate libraries plainly, and under $CUTLINE with a node destroyed, and compares.

Usage: CUTLINE=PREFIX/bin/cutline run.py FOLDER [PATTERN]

PATTERN is a regular expression for the rows' names, or `quick` for those that CI runs. FOLDER gets each row's logs, and
$CUTLINE_CACHE (build/cache) the packages, 6 GB for all rows. A row that cannot be set up counts as failed.
"""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from trial import attempt

HERE = Path(__file__).resolve().parent
CACHE = Path(os.environ.get("CUTLINE_CACHE", HERE / "../../build/cache")).resolve()
QUICK = "^(glibc-2.28-linux-4.18-ucx|mpich-4.0.2-debian-ucx-(traps|f08)|intel-provider-mlx)$"

# The build matters as much as the version: it decides whether there is UCX, libfabric, or a libfabric linked in.
CONDA = {
    "openmpi-4.0.5-tcp": "openmpi=4.0.5=hdf1f1ad_3",
    "openmpi-4.1.6-ucx": "openmpi=4.1.6=hc5af2df_101 ucx=1.17",
    "openmpi-5.0.3-ucx": "openmpi=5.0.3=h9a79eee_110 ucx=1.16",
    "openmpi-5.0.7": "openmpi=5.0.7=hb85ec53_100",
    "openmpi-5.0.8": "openmpi=5.0.8=h611b0e2_111",
    "openmpi-5.0.10": "openmpi=5.0.10=hee33aa4_2",
    "openmpi-5.0.11": "openmpi=5.0.11=hee33aa4_0",
    "mpich-3.4.3-ch3": "mpich=3.4.3=h846660c_101",
    "mpich-4.1.2-ofi-inside": "mpich=4.1.2=h846660c_104",
    "mpich-4.2.3": "mpich=4.2.3=h1a8bee6_104",
    "mpich-4.3.2": "mpich=4.3.2=h23078de_105",
    "mpich-5.0.2": "mpich=5.0.2=h76636b3_0",
    "mvapich-4.0": "mvapich=4.0=hd71cc9b_4",
    "mvapich-4.1": "mvapich=4.1=h079d206_22",
    "glibc-2.28": "",
    "glibc-2.34": "sysroot_linux-64=2.34",
    "glibc-2.39": "sysroot_linux-64=2.39",
    "climate": "python=3.12 mpich=4.3.2 esmf=8.9.1=mpi_mpich* esmpy netcdf4=*=mpi_mpich* parallelio=*=mpi_mpich* mpi4py",
}
INTEL = ["intel-2021.5.1", "intel-2021.9.0", "intel-2021.13.1", "intel-2021.18.1"]
WHEELS = {name: name.replace("intel-", "impi-rt==") for name in INTEL} | {
    "intel-headers": "impi-devel==2021.18.1",
    "intel-runtime": "intel-fortran-rt==2026.2.0 intel-openmp==2026.2.0 intel-cmplr-lib-rt==2026.2.0",
}


def output_of(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout.strip()


def have(name):
    """Installs it, once, and returns its folder."""
    if name in CONDA:
        return Path(output_of(HERE / "../../scripts/conda-env.sh", name, *CONDA[name].split()))
    folder = CACHE / name
    if not (folder / "installed").exists():
        output_of("/usr/bin/python3", "-m", "venv", "--clear", folder)
        output_of(folder / "bin/pip", "install", "--no-deps", "--only-binary", ":all:", *WHEELS[name].split())
        (folder / "installed").touch()
    return folder


class Job:
    """A program, built for one MPI, and how to start it."""

    def __init__(self, folder, mpi):
        folder.mkdir(parents=True, exist_ok=True)
        self.folder, self.program = folder, folder / "model"
        self.command, self.settings, self.protected_settings = [self.program], {}, {}
        self.around_cutline, self.refusal = [], None
        self.is_swapped = mpi.endswith(("-ucx", "-tcp", "-ch3", "-inside"))
        loose = ["--oversubscribe", "--bind-to", "none"]
        if mpi == "openmpi-4.1.4-debian":
            self.launcher = ["mpirun.openmpi", *loose]
            self.flags = " ".join(output_of("mpif90.openmpi", f"--showme:{it}") for it in ("compile", "link")).split()
            self.flags += output_of("mpicc.openmpi", "--showme:compile").split()
            return
        if mpi == "mpich-4.0.2-debian-ucx":
            self.launcher = ["mpiexec.mpich"]
            self.flags = ["-I/usr/include/x86_64-linux-gnu/mpich", "-lmpichfort", "-lmpich"]
            return
        self.top = top = have(mpi)
        self.launcher = [top / "bin/mpiexec"]
        self.flags = [
            f"-I{top}/include",
            f"-I{top}/lib",
            f"-L{top}/lib",
            f"-Wl,-rpath,{top}/lib,--allow-shlib-undefined",
        ]
        self.flags += (
            ["-lmpi_usempif08", "-lmpi_mpifh", "-lmpi"] if mpi.startswith("openmpi") else ["-lmpifort", "-lmpi"]
        )
        if mpi.startswith("openmpi"):
            self.launcher += loose
            # As a site's module does.
            self.settings = {"OPAL_PREFIX": top}
        elif mpi.startswith("mvapich"):
            self.settings = {"MVP_ENABLE_AFFINITY": 0}
        elif mpi.startswith("intel"):
            self.flags.append(f"-I{have('intel-headers')}/include")
            self.launcher = ["env", "I_MPI_FABRICS=shm", "I_MPI_PIN=0", top / "bin/mpiexec.hydra", "-launcher", "fork"]
            self.settings = {
                "I_MPI_ROOT": top,
                "PATH": f"{top}/bin:{os.environ['PATH']}",
                "LD_LIBRARY_PATH": f"{top}/lib:{top}/lib/libfabric",
                "FI_PROVIDER_PATH": f"{top}/lib/libfabric/prov:{top}/lib",
            }

    def build(self, source, *flags):
        is_c = source.endswith(".c")
        compiler = ["gcc"] if is_c else ["gfortran", "-fallow-argument-mismatch", f"-J{self.folder}"]
        output_of(*compiler, "-O1", "-w", "-o", self.program, HERE / source, *flags, "-Wl,--as-needed", *self.flags)
        return self

    def set(self, **settings):
        self.settings |= settings
        return self

    def set_when_protected(self, **settings):
        self.protected_settings |= settings
        return self

    def on_glibc(self, name):
        """The program gets that C library's own loader. DT_RPATH, unlike DT_RUNPATH, holds for its libraries too."""
        root = have(name)
        root = root if root.name == "sysroot" else root / "x86_64-conda-linux-gnu/sysroot"
        lib = root / "lib64"
        parts = [lib / f"lib{it}" for it in ("m.so.6", "pthread.so.0", "rt.so.1", "dl.so.2", "util.so.1")]
        link = f"-Wl,--dynamic-linker={lib}/ld-linux-x86-64.so.2,--disable-new-dtags,-rpath,{lib},--no-as-needed"
        return self.build("ring.c", f"--sysroot={root}", f"-B{root}/usr/lib64", f"-L{root}/usr/lib64", link, *parts)

    def on_old_kernel(self):
        self.around_cutline = [self.folder / "old_kernel"]
        output_of("gcc", "-o", *self.around_cutline, HERE / "old_kernel.c")
        return self

    def with_intel_runtime(self, source, *flags):
        lib = have("intel-runtime") / "lib"
        return self.build(source, f"-L{lib}", f"-Wl,--disable-new-dtags,-rpath,{lib}", *flags)

    def with_standard_abi(self):
        self.flags = self.flags[:-2]
        return self.build("ring.c", "-DMPI_ABI", "-lmpi_abi")

    def with_esmf(self):
        self.command = [self.top / "bin/python", HERE / "climate.py"]
        return self.set(ESMFMKFILE=self.top / "lib/esmf.mk")

    def behind_script(self, line):
        script = self.folder / "wrapper"
        script.write_text(f"#!/bin/sh\nmodel=model\n{line}\n")
        script.chmod(0o755)
        self.command = [script]
        return self

    def named_in_script(self):
        return self.behind_script(f'exec {self.program} "$@"')

    def hidden_in_script(self, *, is_named_aside):
        self.behind_script('exec "${0%/*}/$model" "$@"')
        self.refusal = None if is_named_aside else "CUTLINE_SWAP_MPI_FOR"
        return self.set_when_protected(CUTLINE_SWAP_MPI_FOR=self.program if is_named_aside else "")

    def under_crays_names(self):
        """Not Cray MPICH, but its ancestor under its sonames."""
        c, fortran = (self.folder / f"lib{it}_gnu_91.so.12" for it in ("mpi", "mpifort"))
        for old, new in ("libmpi.so.12", c), ("libmpifort.so.12", fortran):
            output_of("patchelf", "--set-soname", new.name, "--output", new, self.top / "lib" / old)
        output_of("patchelf", "--replace-needed", "libmpi.so.12", c.name, fortran)
        self.flags = [f"-I{self.top}/include", fortran, c, f"-Wl,--disable-new-dtags,-rpath,{self.folder}"]
        return self.build("traps.F90")


def rows():
    """Each is a name, an MPI, and what makes its job."""
    only_c = ["openmpi-4.0.5-tcp", "openmpi-5.0.7", "openmpi-5.0.8", "openmpi-5.0.10"]
    mpis = [
        "openmpi-4.1.4-debian",
        "mpich-4.0.2-debian-ucx",
        *(it for it in CONDA if re.match("(openmpi|m)", it)),
        *INTEL,
    ]
    for mpi in mpis:
        yield f"{mpi}-c", mpi, lambda job: job.build("ring.c")
        if mpi not in only_c:
            yield f"{mpi}-f", mpi, lambda job: job.build("ring.F90")
    mpich, ucx4, ucx5 = "mpich-4.3.2", "openmpi-4.1.6-ucx", "openmpi-5.0.3-ucx"
    yield "mpich-5.0.2-standard-abi", "mpich-5.0.2", Job.with_standard_abi
    yield "esmf-netcdf4-mpi4py", "climate", Job.with_esmf
    yield "parallelio-pnetcdf", "climate", lambda job: job.build("pio.c", "-lpioc")
    threads = {"OMP_NUM_THREADS": 2, "KMP_BLOCKTIME": 0, "OMP_WAIT_POLICY": "passive"}
    yield "libiomp5", mpich, lambda job: job.with_intel_runtime("ring.F90", "-fopenmp", "-liomp5").set(**threads)
    yield "libifcore", mpich, lambda job: job.with_intel_runtime("ifcore.c", "-lifcoremt")
    yield "libgomp-old-kernel", mpich, lambda job: job.build("ring.F90", "-fopenmp").set(**threads).on_old_kernel()
    yield "intel-provider-mlx", INTEL[2], lambda job: job.build("ring.c").set_when_protected(I_MPI_OFI_PROVIDER="mlx")
    for glibc, system in ("glibc-2.28", "el8"), ("glibc-2.34", "el9"), ("glibc-2.39", "el10"):
        yield f"{glibc}-{system}", mpich, lambda job, glibc=glibc: job.on_glibc(glibc)

    yield "glibc-2.28-linux-4.18", mpich, lambda job: job.on_glibc("glibc-2.28").on_old_kernel()
    yield "glibc-2.28-linux-4.18-ucx", ucx5, lambda job: job.on_glibc("glibc-2.28").on_old_kernel()
    for mpi in ucx4, ucx5, "mpich-4.0.2-debian-ucx", "mpich-4.1.2-ofi-inside":
        yield f"{mpi}-traps", mpi, lambda job: job.build("traps.F90")
        yield f"{mpi}-f08", mpi, lambda job: job.build("ring.F90", "-DF08")
    yield "mpich-3.4.3-under-crays-names", "mpich-3.4.3-ch3", Job.under_crays_names
    yield "swap-behind-script", ucx5, lambda job: job.build("ring.F90").named_in_script()
    yield "swap-by-variable", ucx4, lambda job: job.build("ring.c").hidden_in_script(is_named_aside=True)
    for mpi in ucx4, ucx5, "mpich-3.4.3-ch3":
        yield f"{mpi}-unseen-is-refused", mpi, lambda job: job.build("ring.c").hidden_in_script(is_named_aside=False)


def main(top, pattern=""):
    top, cutline = Path(top).resolve(), Path(os.environ["CUTLINE"]).resolve()
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")

    def report(name, verdict):
        print(f"{name:38} {verdict}".rstrip(), flush=True)
        return verdict == "works"

    def run(name, job):
        return report(name, attempt(job.folder, job, cutline))

    outcomes = []
    # A row wants about four cores.
    with ThreadPoolExecutor((len(os.sched_getaffinity(0)) + 3) // 4 + 1) as pool:
        for name, mpi, make in rows():
            if re.search(QUICK if pattern == "quick" else pattern, name):
                try:
                    outcomes.append(pool.submit(run, name, make(Job(top / "rows" / name, mpi))))
                except subprocess.CalledProcessError as error:
                    outcomes.append(pool.submit(report, name, f"CANNOT BE SET UP: {error.stderr[-400:]}"))
    good = sum(outcome.result() for outcome in outcomes)
    print(f"{good} of {len(outcomes)}")
    return not 0 < good == len(outcomes)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
