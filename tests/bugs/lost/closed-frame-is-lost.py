# needs: kind=waits cores=2 seconds=5
"""A job writes a frame, closes it and ends well. Its node then crashes. The next job, on another node, finds the frame missing or cut short, and no call fails.
Right, as on NFS: a frame that was closed is whole, whether it was written or stored to."""
from tools import *

FRAME = b"x" * 65536


def main() -> bool:
    os.mkdir(M[0] + "/shot")
    save(M[0] + "/shot/mapped", bytes(len(FRAME)))
    with open(M[0] + "/shot/mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        view[:] = FRAME
    with open(M[0] + "/shot/written", "wb", buffering=0) as file:
        for at in range(0, len(FRAME), 8192):
            file.write(FRAME[at : at + 8192])
    os.kill(pid("node-0"), signal.SIGKILL)

    def is_whole(name: str) -> bool:
        return open(f"{M[1]}/shot/{name}", "rb").read() == FRAME

    found = {name: attempt(is_whole, name) for name in ("mapped", "written")}
    print("whole:", found)
    return any(it is not True for it in found.values())


del M[2:]
run(main, "--size", "1G")
