# needs: kind=waits cores=2 seconds=15
"""While a snapshot was mounted, `remove --status` showed the removals of that snapshot's time as unfinished, and exited with 3 for one that had long been mended.
Right: with no folder given, it speaks only of the volume. A read-only mount of that still counts."""
from tools import *
VIEW = "/dev/shm/view"


def main() -> bool:
    os.mkdir(M[0] + "/renders"), save(M[0] + "/renders/kept", b""), subprocess.run(["chattr", "+i", M[0] + "/renders/kept"], check=True)
    gw("remove", M[0] + "/renders").check_returncode(), until(lambda: gw("remove", "--status", M[0]).returncode == 3)
    gw("snapshot", "create", "monday", "--config", DIR).check_returncode()
    os.mkdir(VIEW), gw("snapshot", "mount", "monday", VIEW, "--config", DIR).check_returncode()
    subprocess.run(["mount", "-i", "-o", "remount,bind,ro", M[0]], check=True)
    print((status := gw("remove", "--status")).stdout)
    assert status.returncode == 3 and M[0] + "/renders" in status.stdout
    return VIEW in status.stdout


del M[1:]
run(main, "--size", "1G")
