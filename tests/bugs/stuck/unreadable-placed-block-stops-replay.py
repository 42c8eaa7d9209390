# needs: kind=busy cores=2 seconds=15
"""A node makes files and soon changes each again, until its journal has gone round. It crashes, and the disk cannot read their inodes.
The journal's tail has passed the first change of some, but not the second, so the replay reads them, and is tried for ever.
Right: the dead node's other files can be read."""
from bad_block import *

FILES, LAG = 1500, 10


def main() -> bool:
    save(M[0] + "/file", b"synced")
    recent, bad = [], {}
    for number in range(FILES):
        recent.append(file := os.open(f"{M[0]}/{number}", os.O_CREAT | os.O_WRONLY))
        os.setxattr(file, "user.filler", os.urandom(100)), os.fsync(file)
        if len(recent) > LAG:
            os.fchmod(old := recent.pop(0), 0o600)
            stripes, at = on_disk(os.fstat(old).st_ino % 2**41 * 512)
            bad.setdefault(os.readlink(f"/proc/self/fd/{stripes}"), []).append(at)
            os.close(stripes), os.close(old)
    for file in recent:
        os.close(file)

    os.kill(daemon := pid("node-0"), signal.SIGSTOP)
    start_store_whose_reads_fail(lambda path, at, length: any(at <= it < at + length for it in bad.get(path, ())))
    signal_all([daemon], signal.SIGKILL)
    found = attempt(lambda: open(M[1] + "/file", "rb").read())
    print(found, *logged("recovery failed")[-1:])
    assert found == b"synced" or found == "EIO" and logged("recovery failed")
    return found == "EIO"


del M[2:]
run(main, "--size", "1G")
