"""A job appends records of 1 MiB by `io_submit`, and its node crashes."""
from watch import *

RECORD = 1 << 20
SETUP, GET_EVENTS, SUBMIT = 206, 208, 209   # x86-64


def is_torn(name: str, batch: int) -> bool:
    save(M[1] + name, b"")
    figures = Figures(1)

    def append() -> None:
        file, context = os.open(M[0] + name, os.O_WRONLY | os.O_APPEND), ctypes.c_ulong()
        assert libc.syscall(SETUP, batch, ctypes.byref(context)) == 0
        buffers = [ctypes.create_string_buffer(b"<" + b"a" * (RECORD - 2) + b">") for _ in range(batch)]
        blocks = [ctypes.create_string_buffer(struct.pack("QIiHhIQQ", 0, 0, 0, 1, 0, file, ctypes.addressof(it), RECORD), 64) for it in buffers]
        pointers, events = struct.pack(f"{batch}P", *map(ctypes.addressof, blocks)), ctypes.create_string_buffer(32 * batch)
        while figures[0] < 200 and libc.syscall(SUBMIT, context, batch, pointers) == batch:
            assert libc.syscall(GET_EVENTS, context, batch, batch, events, None) == batch
            if any(count != RECORD for _, _, count, _ in struct.iter_unpack("QQqq", events.raw)):
                return
            figures[0] += batch

    job = fork(append)
    until(lambda: figures[0] > 5), os.kill(pid("node-0"), signal.SIGKILL), wait(job)
    size = os.stat(M[1] + name).st_size
    os.unlink(M[1] + name), start()
    print("%d whole records, and %d bytes of one more" % divmod(size, RECORD))
    return size % RECORD > 0


def crash_beside_batches_of(batch: int) -> None:
    use_nodes(2)
    run(lambda: any(is_torn(f"/records-{number}", batch) for number in range(6)), "--size", "1G")
