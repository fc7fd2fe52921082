"""Keeps children in every state while the model runs, and then reports what it finds of them."""
import os
import signal
import socket
import subprocess
import sys


def fork(work):
    pid = os.fork()
    if pid == 0:
        os._exit(work())
    return pid


def echo():
    """Moves the offset that it shares with its parent, and answers through the socket."""
    os.close(go_writer)
    os.read(go, 1)
    os.write(shared, b"child\n")
    far.sendall(far.recv(100).upper())
    return 0 if os.getppid() == me else 1


def sleep():
    os.close(go_writer)
    while True:
        signal.pause()


me = os.getpid()
report = open("family." + os.environ["R"], "w")  # noqa: SIM115
shared = os.open("shared." + os.environ["R"], os.O_WRONLY | os.O_CREAT, 0o644)
os.write(shared, b"before\n")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
exited = fork(lambda: 7)
os.waitid(os.P_PID, exited, os.WEXITED | os.WNOWAIT)
killed = fork(lambda: os.kill(os.getpid(), signal.SIGHUP))
(go, go_writer), (near, far) = os.pipe(), socket.socketpair()
near.sendall(b"in flight")
echoer, leader, follower = fork(echo), fork(sleep), fork(sleep)
os.setpgid(leader, leader)
os.setpgid(follower, leader)

model = subprocess.run(sys.argv[1:], stdout=subprocess.PIPE, check=True)

print(len(model.stdout), signal.sigwaitinfo([signal.SIGCHLD]).si_pid == exited, file=report)
print(os.waitpid(exited, 0) == (exited, 7 << 8), os.waitpid(killed, 0) == (killed, signal.SIGHUP), file=report)
os.close(go_writer)
print(near.recv(100), os.wait() == (echoer, 0), os.getpgid(follower) == leader, file=report)
os.write(shared, b"after\n")
os.killpg(leader, signal.SIGKILL)
print({os.waitpid(-leader, 0)[0] for _ in range(2)} == {leader, follower}, file=report)
report.close()
