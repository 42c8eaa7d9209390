# needs: cores=2 seconds=15
"""A read through an io_uring into private memory is also written, by the daemon, over the synced bytes of a file that the program has mapped.
The program loads a plate into a mapped frame with a ring, paints the frame and syncs it. It then reads the plate again, into a private
buffer, with IORING_OP_READV. Another job on the node syncs a mapping of its own meanwhile. The frame has the plate's bytes again.

Right: a read changes only its buffer (P2, P19, P37).

Cause: `find_destination` in mount/src/pages/direct_reads.rs believes the only entry of a submission queue that fits, though that read is long over.

WAY=reused needs no other job: a second ring makes a plain IORING_OP_READ, and its entry is filled in again once it has been submitted.
With FREED=1 no read ever names the frame: the first buffer is private too, and the frame is later mapped where that was.
With CONTROL=1 the program wipes the first entry once it is done."""
from tools import *

SIZE, READ, READ_LIST, NOTHING, BY_A_WORKER = 4 << 20, 22, 1, 0, 16
address = lambda memory: ctypes.addressof(ctypes.c_char.from_buffer(memory))


class Reader(Ring):
    sent = heard = 0

    def send(self, operation, file=0, buffer=0, count=0, options=0):
        self.entry[:] = struct.pack("BBHiQQII", operation, options, 0, file, 0, buffer, count, 0).ljust(64, b"\0")
        self.sent += 1; struct.pack_into("I", self.queues, self.tail, self.sent)
        assert libc.syscall(426, self.file, 1, 0, 0, None, None) == 1

    def hear(self):
        assert libc.syscall(426, self.file, 0, 1, 1, None, None) == 0
        result = struct.unpack_from("Qi", self.queues, self.results + 16 * (self.heard % 2))[1]
        self.heard += 1; struct.pack_into("I", self.queues, self.tail + 4, self.heard)       # the head of the completions
        return result


def other_job():
    file = os.open(M[0] + "/other", os.O_CREAT | os.O_RDWR, 0o644); os.ftruncate(file, 4096); view = mmap.mmap(file, 4096)
    while True: view[0] = 1; view.flush(); time.sleep(0.005)


def main():
    is_reused, is_freed = os.environ.get("WAY") == "reused", os.environ.get("FREED")
    if not is_reused: fork(other_job)
    save(M[0] + "/plate", b"p" * SIZE)
    # Each turn leaves the node 4 MiB to retain while any page of the machine is pinned. Ten on one file would meet the open bug suspect-flood-fails-sync.
    ends = [wait(fork(lambda: paint_twice(f"/frame-{number}", is_reused, is_freed))) for number in range(5)]
    assert set(ends) <= {0, 1}, ends
    return 1 in ends


def paint_twice(name, is_reused, is_freed):
    paint, file = b"n" * SIZE, os.open(M[0] + name, os.O_CREAT | os.O_RDWR, 0o644); os.ftruncate(file, SIZE)
    plate, ring, second = os.open(M[0] + "/plate", os.O_RDONLY | os.O_DIRECT), Reader(), Reader()
    private = mmap.mmap(-1, SIZE, flags=mmap.MAP_PRIVATE)
    frame = mmap.mmap(-1, SIZE, flags=mmap.MAP_PRIVATE) if is_freed else mmap.mmap(file, SIZE)
    ring.send(READ, plate, address(frame), SIZE); assert ring.hear() == SIZE
    if is_freed: frame.close(); frame = mmap.mmap(file, SIZE)
    if os.environ.get("CONTROL"): ring.entry[:] = bytes(64)
    segments = ctypes.create_string_buffer(struct.pack("QQ", address(private), SIZE))
    for turn in range(2):
        frame[:] = paint; frame.flush(); os.fsync(file)
        for _ in range(10):
            if is_reused:
                second.send(READ, plate, address(private), SIZE, BY_A_WORKER), second.send(NOTHING); got = second.hear() + second.hear()
            else:
                second.send(READ_LIST, plate, ctypes.addressof(segments), 1); got = second.hear()
            assert got in (-errno.EAGAIN, -errno.EBUSY) or got > 0 and private[:got] == b"p" * got, got
        os.fsync(file)
        with open(M[1] + name, "rb") as seen: wrong = SIZE - seen.read().count(b"n")
        if wrong:
            print(f"turn {turn}: {wrong} of the frame's {SIZE} synced bytes have been overwritten, with no error")
            return True
    return False


run(main)
