# needs: kind=waits cores=2 seconds=8
"""A program's ring watches a pipe with a multishot poll, which has fired twice. It then reads into a mapping through that ring, beside a flood of other stores.
The ring has had as many completions as submissions, so the node takes it for idle and lets the pinned page go. The read and `msync` succeed, and the bytes are lost.
Right: they are kept. With CONTROL=1 the poll fires once."""
from pins import *
POLL_ADD, READ, MULTISHOT = 6, 22, 1
def read_by_ring(source, mapping):
    ring, (heard, told) = Ring(), os.pipe()
    settings = ctypes.create_string_buffer(120); os.close(libc.syscall(425, 1, settings)); head = struct.unpack_from("I", settings, 80)[0]
    number = lambda at: struct.unpack_from("I", ring.queues, at)[0]
    def submit(code, file, address, length, flags):
        ring.entry[:] = struct.pack("BBHiQQII", code, 0, 0, file, 0, address, length, flags).ljust(64, b"\0")
        struct.pack_into("I", ring.queues, ring.tail, number(ring.tail) + 1); assert libc.syscall(426, ring.file, 1, 0, 0, None, None) == 1
    def result():
        assert libc.syscall(426, ring.file, 0, 1, 1, None, None) == 0
        found = struct.unpack_from("Qi", ring.queues, ring.results + number(head) % 2 * 16)[1]
        struct.pack_into("I", ring.queues, head, number(head) + 1)
        return found
    submit(POLL_ADD, heard, 0, MULTISHOT, 1)
    for _ in range(1 if os.environ.get("CONTROL") else 2):
        os.write(told, b"!"); assert result() > 0; os.read(heard, 1)
    submit(READ, source, ctypes.addressof(ctypes.c_char.from_buffer(mapping)), len(NEW), 0)
    lengths.append(result())
def main():
    start_source()
    synced, page = pinned("frame", read_by_ring, flood)
    assert lengths == [len(NEW)], lengths
    time.sleep(2); page = first_page("frame")
    print(f"msync succeeded: {synced}; the file begins with {page[:8]}")
    return synced and page != KEPT
lengths = []
del M[2:]
run(main, "--node-memory", "64M")
