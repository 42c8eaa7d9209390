# needs: kind=busy cores=4 seconds=20
"""Jobs on 48 nodes overwrite one small file, as `echo $STATE > status` does. Each overwrite costs about two calls for every node.

Right: it costs a few calls, on any farm.
"""
from counts import *

M[:] = [f"{DIR}/mnt/{n}" for n in range(48)]
PROGRAMS, ROUNDS = 2, 4


def calls_for_each(name):
    def overwrite(mount):
        for _ in range(ROUNDS):
            with open(mount + name, "w") as file: file.write("rendering\n")
    works = [lambda mount=mount: overwrite(mount) for mount in M * PROGRAMS]
    each = cost("node_calls_to_hosts_total", lambda: at_once(works)) / (len(works) * ROUNDS)
    print(f"{each:.1f} calls for each overwrite")
    assert all(open(mount + name).read() == "rendering\n" for mount in M)
    return each


def main():
    """A trial in which few programs overlap is cheap by chance."""
    return any(calls_for_each(f"/status-{trial}") > len(M) / 2 for trial in range(3))


run(main, "--metrics")
