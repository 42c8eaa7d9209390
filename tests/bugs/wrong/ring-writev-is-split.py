# needs: kind=waits cores=2 seconds=6
"""An `io_uring` writes 1,024 short segments with one `writev`, while another node keeps overwriting the same bytes. The other node's write comes between
its pieces, and it still reports its whole length. Right: the bytes that it reports are all its own or all the other node's."""
from tools import *
SEGMENTS, ROUNDS = 1024, 300


def main() -> bool:
    save(M[0] + "/table", bytes(SEGMENTS))
    ours, theirs = [os.open(top + "/table", os.O_RDWR) for top in M]
    ring_byte = ctypes.create_string_buffer(b"r")
    segments = ctypes.create_string_buffer(struct.pack("QQ", ctypes.addressof(ring_byte), 1) * SEGMENTS)
    (begin, let_begin), (ended, say_ended) = os.pipe(), os.pipe()

    def overwrite() -> None:
        while os.read(begin, 1):
            os.pwrite(theirs, b"o" * SEGMENTS, 0), os.write(say_ended, b".")

    rival, mixed, short = fork(overwrite), 0, 0
    for _ in range(ROUNDS):
        # A truncate brings the file's lock here, however hot the file is.
        os.ftruncate(ours, 0), os.pwrite(ours, bytes(SEGMENTS), 0)
        ring = Ring()
        ring.entry[:] = struct.pack("BBHiQQII", 2, 16, 0, ours, 0, ctypes.addressof(segments), SEGMENTS, 0).ljust(64, b"\0")
        os.write(let_begin, b"."), ring.submit()
        written = ring.result(); assert written > 0, written
        os.read(ended, 1)
        mixed += len(set(os.pread(ours, written, 0))) > 1; short += written < SEGMENTS
    os.kill(rival, signal.SIGKILL)
    print(f"of {ROUNDS} calls, {mixed} were mixed and {short} short")
    return mixed > 0


del M[2:]
run(main, "--size", "1G")
