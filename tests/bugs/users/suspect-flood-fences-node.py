# needs: kind=busy cores=4 seconds=10
"""One user floods a mapping with stores, and looks as if every page of it were pinned, so write-backs wait for room. Another node then
needs the dirty pages of somebody else's file, which the kernel writes back one by one.
Right: that node gets them in good time, nobody is fenced, and the owner's sync succeeds."""
from tools import *

IO_SETUP = {"x86_64": 206, "aarch64": 0}[os.uname().machine]
PAGES, ROUNDS = 1500, 3


def mapped(name, length):
    file = os.open(f"{M[0]}/{name}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, length)
    return mmap.mmap(file, 0)


def flood():
    """A buffer that is registered with a ring counts as a pin. With AIO and a direct file, it could be of any page."""
    ring, buffer = Ring(), ctypes.create_string_buffer(4096)
    assert libc.syscall(427, ring.file, 0, struct.pack("QQ", ctypes.addressof(buffer), 4096), 1) == 0
    assert libc.syscall(IO_SETUP, 1, ctypes.byref(ctypes.c_ulong())) == 0
    os.open("/dev/shm/direct", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    mapping = mapped("flood", 128 << 20)
    while True:
        for start in range(0, len(mapping), 1 << 20):
            mapping[start : start + (1 << 20)] = b"f" * (1 << 20)
            attempt(mapping.flush, start, 1 << 20)


def main():
    os.chmod(M[0], 0o777)
    fork(flood, 1000), until(lambda: logged("too many pages are pinned"))
    mapping, longest, outcomes = mapped("frame", PAGES * 4096), 0, set()
    for number in range(1, ROUNDS + 1):
        data = bytes([number]) * len(mapping)
        mapping[:] = data
        began = time.time()
        outcomes.add(attempt(lambda: open(f"{M[1]}/frame", "rb").read() == data))
        longest = max(longest, time.time() - began)
        if logged("fenced"):
            break
    synced = attempt(mapping.flush)
    print(f"longest read {longest:.1f} s", outcomes, synced, logged("fenced")[:1])
    return outcomes != {True} or synced is not None or bool(logged("fenced"))


run(main)
