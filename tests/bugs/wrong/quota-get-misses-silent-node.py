# needs: kind=waits cores=2 seconds=12
"""A node syncs a file in a tree with a quota, and is paused. `quota get` on another node leaves that file's bytes out, and says nothing.
Right: it waits until the node has answered or its journal has been replayed."""
import json
from rig import *

SIZE = 1 << 20


def main() -> bool:
    os.mkdir(M[0] + "/show")
    gw("quota", "set", M[0] + "/show").check_returncode()
    with open(M[1] + "/show/frame", "wb", 0) as frame:
        gw("quota", "get", M[0] + "/show").check_returncode()  # so that node 0 needs no lock of node 1's afterwards
        frame.write(bytes(SIZE)), os.fsync(frame)
    os.kill(pid("node-1"), signal.SIGSTOP)
    report = gw("quota", "get", "--json", M[0] + "/show")
    os.kill(pid("node-1"), signal.SIGCONT)
    assert not report.returncode, report.stderr
    print(report.stdout)
    return json.loads(report.stdout)["quotas"][0]["bytes"] < SIZE


run(main)
