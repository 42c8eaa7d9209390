# needs: kind=waits cores=2 seconds=10
"""A job fills a frame that was made for it in a temporary folder and, before its close would commit that, renames the folder. Its node has been fenced meanwhile,
and the write is lost. The rename succeeds, and publishes an empty frame. Right: it fails, as the file's own rename would, or the frame is whole."""
from tools import *

FRAME = b"new" * 4000


def trial(shot: str) -> bool:
    os.mkdir(f"{M[0]}/{shot}.tmp")
    save(f"{M[0]}/{shot}.tmp/frame", b"")
    written, tell = os.pipe()

    def write() -> None:   # In a child, since each program that this script starts would close the file.
        file = os.open(f"{M[0]}/{shot}.tmp/frame", os.O_WRONLY)
        os.fsync(file), os.write(file, FRAME), os.write(tell, b"."), time.sleep(400)

    daemon = pid("node-0")
    fork(write), os.read(written, 1), os.kill(daemon, signal.SIGSTOP)
    gw("fence", "node-0", "--config", DIR).check_returncode(), os.kill(daemon, signal.SIGCONT)
    error = attempt(os.rename, f"{M[0]}/{shot}.tmp", f"{M[0]}/{shot}")
    assert error in (None, "EIO")
    return not error and open(f"{M[1]}/{shot}/frame", "rb").read() != FRAME


del M[2:]
# A commit comes by itself within seconds, and may save one write.
run(lambda: any(trial(f"shot-{number}") for number in range(3)), "--size", "1G")
