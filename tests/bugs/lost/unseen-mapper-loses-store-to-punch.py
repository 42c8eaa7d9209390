# needs: kind=busy cores=3 seconds=12
"""As `punch-zeroes-store-after-mprotect`, but the processes map the file through another FUSE mount, which has the kernel pass it through.
Their mappings name only that mount. Right: every store is kept, or the next sync fails."""
from edge_stores import *

INIT, LOOKUP, GETATTR, OPEN, UNANSWERED = 26, 1, 3, 14, (2, 36, 42)
EXTENDED_INIT, PASSTHROUGH, OPENED_THROUGH, REGISTER_BACKING_FILE = 1 << 30, 1 << 37 - 32, 1 << 7, 0x4010E501


def serve(device: int) -> None:
    """One file, of any name."""
    attributes = lambda node: struct.pack("6Q10I", node, 1 << 20, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 0, 0)
    backing_number = lambda: fcntl.ioctl(device, REGISTER_BACKING_FILE, bytearray(struct.pack("iIQ", os.open(M[0] + "/table", os.O_RDONLY), 0, 0)))
    answers = {INIT: lambda: struct.pack("4I2H2I2H2I24x", 7, 40, 0, EXTENDED_INIT, 0, 0, 4096, 0, 0, 0, PASSTHROUGH, 1),
               LOOKUP: lambda: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2),
               GETATTR: lambda: struct.pack("Q2I", 999, 0, 0) + attributes(node),
               OPEN: lambda: struct.pack("QIi", 0, OPENED_THROUGH, backing_number())}
    while True:
        _, code, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 21))
        if code not in UNANSWERED:
            answer = answers.get(code, bytes)()
            os.write(device, struct.pack("IiQ", 16 + len(answer), 0 if code in answers else -errno.ENOSYS, unique) + answer)


def main() -> bool:
    if "fuse_passthrough_mmap" not in open("/proc/kallsyms").read(): skip("this kernel passes no file through")
    other, device = "/dev/shm/other", os.open("/dev/fuse", os.O_RDWR)
    os.mkdir(other)
    assert libc.mount(b"other", other.encode(), b"fuse", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()) == 0
    fork(lambda: serve(device)), os.close(device)
    return wipes_a_store_in_silence("-DBY_PASSTHROUGH", f'-DOTHER_NAME="{other}/table"')


run(main, "--size", "1G")
