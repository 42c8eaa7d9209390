# needs: kind=waits cores=2 seconds=9
"""A sound daemon gets no processor for 8 s. It holds nothing that another node wants, but it is fenced. Right: it carries on."""
from rig import *
def main():
    os.listdir(M[0]); daemon, end = pid("node-0"), time.time() + 8
    os.kill(daemon, signal.SIGSTOP)
    while time.time() < end and not logged("marked dead"): time.sleep(0.1)
    os.kill(daemon, signal.SIGCONT); print(*logged("marked dead")[:1])
    return any("node-0" in line for line in logged("marked dead"))
run(main)
