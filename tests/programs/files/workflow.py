"""What an analysis script does with Python's own library: a database, rotating logs, archives and helpers."""

import asyncio, concurrent.futures, gzip, hashlib, logging.handlers, multiprocessing, os, shutil, sqlite3, subprocess, sys, time

import numpy
from mpi4py import MPI

world, steps = MPI.COMM_WORLD, int(sys.argv[1])
os.mkdir(f"rank.{world.rank}")
os.chdir(f"rank.{world.rank}")
log = logging.getLogger()
log.addHandler(logging.handlers.RotatingFileHandler("log", maxBytes=300, backupCount=2))
field = numpy.memmap("field", dtype="u8", mode="w+", shape=1000)
database = sqlite3.connect("results.db")
database.execute("create table results (step primary key, total)")


def pace():
    cues = os.environ.get("TEST_CUES")
    if cues and not os.path.exists(f"{cues}/hurry"):
        time.sleep(0.02)


def through_a_pool(step):
    with multiprocessing.Pool(2) as pool:
        return sum(pool.map(abs, range(step)))


def through_threads(step):
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        return sum(pool.map(os.path.getsize, ["field", "log"] * 2))


def through_a_command(step):
    return subprocess.run(["cksum", "log", "field"], capture_output=True, check=True).stdout


def through_an_archive(step):
    with open("field", "rb") as plain, gzip.GzipFile("field.gz", "wb", mtime=0) as packed:
        shutil.copyfileobj(plain, packed)
    shutil.rmtree("kept", ignore_errors=True)
    os.mkdir("kept")
    return gzip.open(shutil.copy2("field.gz", "kept")).read()


def through_an_event_loop(step):
    return asyncio.run(asyncio.sleep(0.02, step))


ways = [through_a_pool, through_threads, through_a_command, through_an_archive, through_an_event_loop]
for step in range(steps):
    field[step % 1000] += step
    with database:
        database.execute("insert into results values (?, ?)", (step, int(field.sum())))
    seen = ways[step % len(ways)](step), database.execute("select sum(total) from results").fetchone()
    digest = hashlib.sha1(repr(seen).encode()).hexdigest()
    log.warning("%d %s", step, digest)
    digests = world.gather(digest)
    if world.rank == 0:
        print("step", step, *digests, flush=True)
    for _ in range(40 if 2 * step > steps else 1):
        pace()
