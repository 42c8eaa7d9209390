# needs: kind=waits cores=2 seconds=35
"""A machine is detached with `umount -l` and mounted again, and its old node leaves cleanly. Much later the masters and etcd die, and etcd comes back empty.
Right: the machine joins the new era, and keeps its power."""
from power import *


def main():
    use_agent_with_a_list(), save(M[1] + "/scene", b"old"); leaves, joins = len(logged(" left ", "node-0")), len(logged(" joined ", "node-1"))
    with open(M[0] + "/scene"):
        assert libc.umount2(M[0].encode(), 2) == 0   # MNT_DETACH
        subprocess.Popen([BIN, "mount", M[0], "--name", "node-0", "--config", DIR], stderr=subprocess.DEVNULL)
        until(lambda: os.path.exists(M[0] + "/scene"))
    until(lambda: logged(" left ", "node-0")[leaves:])
    lose_the_view(), until(lambda: os.path.exists(POWERED_OFF) or logged(" joined ", "node-1")[joins:], 90)
    return os.path.exists(POWERED_OFF)


use_nodes(2)
run(main, "--size", "1G")
