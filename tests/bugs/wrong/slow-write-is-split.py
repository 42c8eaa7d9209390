# needs: kind=waits cores=2 seconds=8
"""A `write` of 4 MiB stands still in its middle, since its buffer is a mapping with a page that does not come. Another node empties the file meanwhile.
The file ends up with zeros at its start. Right: the truncate goes ahead, nobody is fenced, and the write is short, so that the file stays empty."""
from tools import *
from concurrent.futures import ThreadPoolExecutor

SIZE = 4 << 20
LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42


def attributes(node: int) -> bytes:
    return struct.pack("6Q10I", node, SIZE, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 0, 0)


def serve(device: int, stalled: int, go_on: int) -> None:
    """One file of letters. The first page of its second half is announced on `stalled`, and waits for `go_on`."""
    while not isinstance(request := attempt(os.read, device, 1 << 20), str):
        _, code, unique, node = struct.unpack_from("IIQQ", request)
        answers = {
            INIT: struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096) + bytes(40),
            LOOKUP: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2),
            GETATTR: struct.pack("Q2I", 999, 0, 0) + attributes(node),
            OPEN: struct.pack("Q2I", 0, 2, 0),
        }
        if code == READ:
            _, at, length = struct.unpack_from("QQI", request, 40)
            if at == SIZE // 2:
                os.write(stalled, b"."), os.read(go_on, 1)
            answers[READ] = b"a" * length
        if code not in (FORGET, INTERRUPT, BATCH_FORGET):
            body = answers.get(code, b"")
            os.write(device, struct.pack("IiQ", 16 + len(body), 0 if code in answers else -errno.ENOSYS, unique) + body)


def main() -> bool:
    point, device = tempfile.mkdtemp(dir="/dev/shm"), os.open("/dev/fuse", os.O_RDWR)
    assert libc.mount(b"source", point.encode(), b"fuse.glockworks-source", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()) == 0
    (has_stalled, stalled), (go_on, let_go_on) = os.pipe(), os.pipe()
    fork(lambda: serve(device, stalled, go_on))
    buffer = mmap.mmap(os.open(point + "/file", os.O_RDONLY), SIZE, prot=mmap.PROT_READ)
    buffer.madvise(mmap.MADV_RANDOM)
    writer, cutter = [os.open(top + "/file", os.O_CREAT | os.O_RDWR) for top in M]
    # A child makes the other calls, since the stalled fault can hold up the rest of this process.
    count = ThreadPoolExecutor(1).submit(lambda: os.read(begin, 1) and os.write(writer, buffer))

    def cut() -> None:
        os.write(let_begin, b"."), os.read(has_stalled, 1)
        try:
            os.ftruncate(cutter, 0)
        finally:
            os.write(let_go_on, b".")

    assert wait(fork(cut)) == 0 and not logged("fencing done")
    written, found = count.result(), open(M[0] + "/file", "rb").read()
    print(f"the write gave {written}, and the file has {len(found)} bytes, {found.count(0)} of them zeros")
    assert found or 0 < written <= SIZE // 2
    return found != b""


begin, let_begin = os.pipe()
del M[2:]
run(main, "--size", "1G")
