# needs: kind=busy cores=2 seconds=20
"""On a full volume whose reserve has gone to mappings, a program reads a hole through a read-only handle, and then stores to it through a mapping.
It gets no SIGBUS, and the store is dropped. Right: the store is kept or gives SIGBUS, and the read gives zeros."""
from full_volume import *


def main() -> bool:
    frame = spend_the_reserve()
    view, reader, dropped = mmap.mmap(frame, FRAME_BYTES), os.open(M[0] + "/frame", os.O_RDONLY), 0
    view.flush()

    def read_and_store(at: int) -> None:
        assert os.pread(reader, 1, at) == b"\0"
        view[at] = 1

    for at in range(FRAME_BYTES - 4096, FRAME_BYTES - 40 * 65536, -65536):
        end = wait(fork(lambda: read_and_store(at)))
        assert end in (0, -signal.SIGBUS)
        if end == 0:
            attempt(os.fsync, frame)
            dropped += os.pread(frame, 1, at) != b"\1"
    print(dropped, "of 40 stores were taken and then dropped")
    return dropped > 0


del M[1:]
run(main, "--size", "1G")
