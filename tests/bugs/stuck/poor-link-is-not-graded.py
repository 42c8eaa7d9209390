# needs: kind=waits cores=2 seconds=14
"""A master's packets are all 50 ms late, which is under the limit for a bad link. It is never replaced, though the two others are sound,
so a third of all locks stay slow. Right: it stands by."""
from rig import *
from slow_link import delay
def main():
    until(lambda: len(logged("master takes its share")) == 3)
    delay(open(f"{DIR}/run/master-0.ip").read().strip(), 0.05); end, slow, turns = time.time() + 12, 0, 0
    while time.time() < end:
        began = time.time(); open(f"{M[0]}/{turns}", "w").close(), os.stat(f"{M[1]}/{turns}"); turns += 1; slow += time.time() - began > 0.05
    print(f"in 12 s, {slow} of {turns} new files took over 50 ms; masters that stood by: {len(moved := logged('its shards move'))}")
    return slow and not moved
run(main)
