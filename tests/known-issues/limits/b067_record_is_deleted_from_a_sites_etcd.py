#!/usr/bin/env python3
"""P20: no other user can stop the job.

Somebody without the key overwrites the job's record in an etcd that lets everybody write.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CUES = fresh()
import base64, socket

program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    puts("ready"), fflush(stdout);
    while (access(CUES "/go", F_OK)) usleep(10000);
    return MPI_Finalize();
}""".replace("CUES", f'"{CUES}"'))
sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
client, peer = [f"http://127.0.0.1:{it.getsockname()[1]}" for it in sockets]
[it.close() for it in sockets]
shutil.which("etcd") and shutil.which("etcdctl") or void("it needs etcd and etcdctl")
line = ["etcd", "--data-dir", fresh() / "data", "--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
atexit.register(subprocess.Popen(line, stderr=subprocess.DEVNULL).kill)


def etcdctl(*words):
    return subprocess.run(["etcdctl", f"--endpoints={client}", *words], capture_output=True, env={**os.environ, "ETCDCTL_API": "3"}).stdout


job = Job(f"--interval off --etcd {client} --exclude {CUES}", f"-n 1 {program}")
job.until(job.out.read_text) and job.ask("snapshot").returncode == 0 or void(f"no snapshot: {job.said()[-300:]}")
for pair in json.loads(etcdctl("get", "--prefix", "/cutline", "-w", "json"))["kvs"]:
    etcdctl("put", base64.b64decode(pair["key"]).decode(), "something else, which is not a record of cutline's")
(CUES / "go").touch()
code = job.wait(15)
held("the job has ended with 0") if code == 0 else broken(f"exit {code}: {job.said()[-200:]}")
