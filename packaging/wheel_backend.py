"""Makes a wheel of an installed tree. Usage: wheel_backend.py TREE OUT_FOLDER

It is also the build backend by which `pip install` builds a checkout or a git URL. The wheel holds no Python: pip only
unpacks the tree into its prefix.
"""

import base64
import hashlib
import re
import shutil
import subprocess
import sys
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
OLDEST_GLIBC_MINOR = 28


def output_of(*words: object) -> str:
    return subprocess.run([str(word) for word in words], check=True, stdout=subprocess.PIPE, text=True).stdout


def platform_of(tree: Path) -> str:
    """By the newest symbol that the command or its library needs."""
    symbols = output_of("objdump", "-T", tree / "bin/cutline", *tree.glob("lib/cutline/build-*/libcutline.so"))
    minor = max(OLDEST_GLIBC_MINOR, *map(int, re.findall(r"GLIBC_2\.(\d+)", symbols)))
    return f"manylinux_2_{minor}_x86_64"


def entries(tree: Path, name: str, version: str, tag: str) -> Iterator[tuple[str, bytes, int]]:
    """The path, the contents and the mode of each file. A wheel has no links, so those are followed."""
    for path in sorted(path for path in tree.rglob("*") if path.is_file()):
        place = f"scripts/{path.name}" if path.parent == tree / "bin" else f"data/{path.relative_to(tree)}"
        # pip removes the last install's MPIs, so the jobs that use them must find these at the same path.
        place = re.sub(r"^data/lib/cutline/mpi-\d+/", "data/lib/cutline/mpi/", place)
        if not place.startswith(("data/lib/cutline/mpi-in-use", "data/lib/cutline/882756b8/")):
            yield f"{name}.data/{place}", path.read_bytes(), path.stat().st_mode
    summary = "Carries an unmodified MPI run to its correct end, output files included, while machines die"
    texts = {
        "METADATA": f"Metadata-Version: 2.1\nName: cutline\nVersion: {version}\nSummary: {summary}\nLicense: MIT\n",
        "WHEEL": f"Wheel-Version: 1.0\nGenerator: cutline\nRoot-Is-Purelib: false\nTag: {tag}\n",
    }
    for file, text in texts.items():
        yield f"{name}.dist-info/{file}", text.encode(), 0o100644


def pack(tree: Path, out: Path) -> str:
    version = output_of(tree / "bin/cutline", "--version").split()[1]
    name, tag, record = f"cutline-{version}", f"py3-none-{platform_of(tree)}", ""
    with zipfile.ZipFile(out / f"{name}-{tag}.whl", "w") as wheel:
        for path, contents, mode in entries(tree, name, version, tag):
            entry = zipfile.ZipInfo(path)
            entry.external_attr = mode << 16
            wheel.writestr(entry, contents, zipfile.ZIP_DEFLATED)
            digest = base64.urlsafe_b64encode(hashlib.sha256(contents).digest()).rstrip(b"=").decode()
            record += f"{path},sha256={digest},{len(contents)}\n"
        wheel.writestr(f"{name}.dist-info/RECORD", f"{record}{name}.dist-info/RECORD,,\n")
    return f"{name}-{tag}.whl"


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    # Open MPI 4 is built from Debian's source package.
    parts = "mpich openmpi-5 etcd" + (" openmpi-4" if shutil.which("apt-get") else "")
    with tempfile.TemporaryDirectory() as folder:
        # pip's own search path would hide the standard library's `venv` and `pip` from the scripts.
        subprocess.run(
            ["env", "-u", "PYTHONPATH", "make", "-C", SOURCE, "install", f"PREFIX={folder}", f"BUNDLED={parts}"],
            check=True,
        )
        tree = Path(folder)
        output_of("strip", "--strip-debug", tree / "bin/cutline", *tree.glob("lib/cutline/build-*/*"))
        return pack(tree, Path(wheel_directory))


if __name__ == "__main__":
    print(f"dist: made {sys.argv[2]}/{pack(Path(sys.argv[1]), Path(sys.argv[2]))}")
