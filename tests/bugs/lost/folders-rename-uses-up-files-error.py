# needs: kind=waits cores=2 seconds=10
"""A fencing loses the writes to two frames. A folder above one is renamed, at the second try. That used up the frame's error, so its job's rename published it empty.
The other had been moved, and the folder that it had left was refused in place of the one that it is in.
Right: a frame's own rename fails whatever became of its folders, and only a folder that holds it is refused."""
from tools import *

FRAME = b"new" * 4000


def main() -> bool:
    def rename(old: str, new: str): return attempt(os.rename, f"{M[0]}/{old}", f"{M[0]}/{new}")
    def is_whole(name: str) -> bool: return attempt(lambda: open(f"{M[1]}/{name}", "rb").read()) == FRAME
    for folder in "show/shot", "left", "entered.tmp": os.makedirs(f"{M[0]}/{folder}")
    written, tell = os.pipe()

    def write() -> None:   # In a child, since each program that this script starts would close the files.
        files = [os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_WRONLY) for name in ("show/shot/frame.tmp", "left/frame")]
        assert not rename("left/frame", "entered.tmp/frame") and libc.syncfs(files[0]) == 0
        for file in files: os.write(file, FRAME)
        os.write(tell, b"."), signal.pause()

    daemon = pid("node-0")
    fork(write), os.read(written, 1), os.kill(daemon, signal.SIGSTOP)
    gw("fence", "node-0", "--config", DIR).check_returncode(), os.kill(daemon, signal.SIGCONT)
    assert not (rename("show", "film") and rename("show", "film"))
    errors = rename("film/shot/frame.tmp", "film/shot/frame"), rename("left", "empty"), rename("entered.tmp", "entered")
    print(errors); assert set(errors) <= {None, "EIO"}
    return bool(not (errors[0] or is_whole("film/shot/frame")) or errors[1] or not (errors[2] or is_whole("entered/frame")))


del M[2:]
run(main, "--size", "1G")
