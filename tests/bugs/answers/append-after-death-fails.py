# needs: kind=waits cores=2 seconds=10
"""A log's only writer is killed before it has synced. A survivor that has the log open appends at once, and gets `EIO`.
Right: the append waits for the recovery, and succeeds."""
from tools import *
del M[2:]


def main() -> bool:
    writer, survivor = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M]
    os.fsync(survivor), os.write(writer, b"never synced\n")
    os.kill(pid("node-0"), signal.SIGKILL)
    answer = attempt(os.write, survivor, b"survivor\n"); print(answer)
    if answer == "EIO": return True
    assert open(M[1] + "/log", "rb").read() in (b"survivor\n", b"never synced\nsurvivor\n")
    return False


run(main, "--size", "1G")
