# needs: kind=waits cores=2 seconds=10
"""Workstations read a frame by NFS without a pause, and the gateway's node is killed. Until the gateway had seen that, Ganesha answered "server fault", which a client takes for final.
Here the gateway's own process is paused, so that it sees nothing.

Right: each request is answered rightly, or not at all, so that clients go on after the restart (P17, P315).

Cause: the supervisor refused calls while the server still lived."""
from nfs_client import *


def read_until_cut(mark: str) -> int:
    desk = Desk(0); assert desk.read("frame") == b"take 1"; write(mark, b"")
    try:
        while read := desk.read("frame"): assert read == b"take 1"
    except Refused as refusal: return print("a read gives", refusal) or 1
    except OSError: pass
    return 0


def main():
    make("/frame", b"take 1"); gateway, marks = start_ganesha(), [f"{HERE}/reading-{n}" for n in range(3)]
    desks = [fork(lambda: read_until_cut(mark)) for mark in marks]
    until(lambda: all(map(os.path.exists, marks)))
    gateway.process.send_signal(signal.SIGSTOP), os.kill(gateway.node, signal.SIGKILL)
    endings = {wait(it) for it in desks}; assert endings <= {0, 1}
    gateway.process.send_signal(signal.SIGCONT); assert gateway.process.wait(90) == 1
    return 1 in endings


del M[2:]
run_gateway(main)
