# needs: kind=waits cores=2 seconds=30
"""A farm has no watchdog and no fence agent, and all three processes of one node die. Another node's write to a file that it had open gives EIO,
until an operator says that the machine is off. Right: one failure costs the others seconds, and no error (P17)."""
from holders import *


def main():
    stop("node-0"); processes = start_traced("node-0")
    save(M[0] + "/scene", b"old"); reader = os.open(M[0] + "/scene", os.O_RDONLY); assert os.read(reader, 3) == b"old"
    signal_all(processes, signal.SIGSTOP), signal_all(processes[::-1], signal.SIGKILL)
    print("the write gives", outcome := attempt(save, M[1] + "/scene", b"new")); assert outcome in (None, "EIO")
    if outcome: gw("fence", "node-0", "--is-off", "--config", DIR).check_returncode(), until(lambda: attempt(save, M[1] + "/scene", b"new") is None)
    return outcome


del M[2:]
run(main, "--size", "1G")
