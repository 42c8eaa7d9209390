# needs: kind=waits cores=2 seconds=12
"""A node's packets are all 45 ms late, which is under the limit for a bad link. Whoever shares its files waits for it each time. Right: it is fenced."""
from rig import *
from slow_link import delay
def main():
    delay(open(f"{DIR}/run/node-0.ip").read().strip(), 0.045); end, slow, turns = time.time() + 10, 0, 0
    while time.time() < end and not logged("marked dead"):
        with contextlib.suppress(OSError):
            open(f"{M[0]}/{turns}", "w").close(); began = time.time(); os.stat(f"{M[1]}/{turns}"); slow += time.time() - began > 0.045
        turns += 1
    print(f"{slow} of {turns} looks at its new files took over 45 ms; fenced:", logged("marked dead") or "nobody")
    return slow and not logged("marked dead")
run(main)
