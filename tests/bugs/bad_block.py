"""A block that the store's own disk cannot read."""
from tools import *


def place_of(address):
    file, at = on_disk(address)
    return os.readlink(f"/proc/self/fd/{file}"), at


def start_store_with_bad_block(address):
    bad_path, bad = place_of(address)
    start_store_whose_reads_fail(lambda path, at, length: path == bad_path and at < bad + 4096 and bad < at + length)


def start_store_whose_reads_fail(fails):
    """`fails` gets the path, the offset and the length of each read (x86-64)."""
    def judge(thread, arguments, answer):
        answer(errno.EIO if fails(attempt(os.readlink, f"/proc/{thread}/fd/{arguments[0]}"), arguments[3], arguments[2]) else 0)
    def work():
        steps = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in [(0x20, 0, 0, 0), (0x15, 0, 1, 327), (6, 0, 0, 0x50000 | errno.EAGAIN), (6, 0, 0, 0x7fff0000)]))
        assert libc.syscall(317, 1, 0, struct.pack("HP", 4, ctypes.addressof(steps))) == 0     # preadv2(RWF_NOWAIT): nothing is cached
        intercept(17, judge), gw("up", DIR, "--only", "store"), time.sleep(400)
    before = len(logged("is ready", "store"))
    os.kill(pid("store"), signal.SIGKILL), time.sleep(0.2), fork(work), until(lambda: len(logged("is ready", "store")) > before)


def is_readable_after_crash_with_bad_block(address):
    """Crashes node 0 while that block is bad, and reads one of its files on node 1."""
    save(M[0] + "/file", b"synced"), start_store_with_bad_block(address)
    save(M[0] + "/other", b"x"), os.kill(pid("node-0"), signal.SIGKILL)
    began, found = time.time(), attempt(lambda: open(M[1] + "/file", "rb").read())
    print(f"node 1 got {found} after {time.time() - began:.1f} s", *logged("recovery failed")[-1:])
    assert found in (b"synced", "EIO") and (found == "EIO" or logged("a sector cannot be read"))
    return found != "EIO"


def stops_replay(address):
    """Crashes node 0, which has saved `file`, while that block is bad."""
    start_store_with_bad_block(address)
    save(M[0] + "/other", b"x"), os.kill(pid("node-0"), signal.SIGKILL)
    found = attempt(lambda: open(M[1] + "/file", "rb").read()); print(found, *logged("recovery failed")[-1:])
    assert found == b"synced" or found == "EIO" and logged("recovery failed")
    return found == "EIO"
