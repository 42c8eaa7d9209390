# needs: kind=waits cores=2 seconds=5
"""Every master is killed, and a node syncs a file whose lock it has. A build whose commits waited for the masters' notes failed that sync.
Right: it succeeds, since it needs no lock that the node lacks."""
from power import *
def main():
    file = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY); os.write(file, b"old"), os.fsync(file)
    kill_together(KEEPERS[1:]); began = time.time()
    os.pwrite(file, b"new", 0); outcome = attempt(os.fsync, file)
    print(f"fsync gave {outcome} after {time.time() - began:.2f} s")
    return outcome is not None
del M[1:]
run(main, "--size", "1G")
