# needs: kind=waits cores=2 seconds=30
"""One rack loses power, with two of the three masters and half of the nodes, which hold locks. The fence agent takes 15 s.
Calls on the survivors give EIO before the farm works again. Right: they only wait, as they do if one node alone is lost (CONTROL=1)."""
from holders import *
from power import use_agent


def main():
    use_agent("sleep 15"); ages = sorted(range(4), key=lambda node: slot_of(f"node-{node}"))   # the oldest member survives
    until(lambda: len(logged("master takes its share")) >= 3), save(M[ages[2]] + "/frame", b"old")
    off = [f"node-{node}" for node in ages[2:]] + ["master-1", "master-2"]
    if os.environ.get("CONTROL"): del off[1:]
    for name in off: cut_off(name)
    signal_all(map(pid, off), signal.SIGKILL)
    began, outcome = time.time(), attempt(save, M[ages[0]] + "/frame", b"new")
    print(f"a write gave {outcome} after {time.time() - began:.0f} s"); assert outcome in (None, "EIO")
    until(lambda: attempt(save, M[ages[0]] + "/frame", b"new") is None, 90)
    return outcome


run(main, "--size", "1G")
