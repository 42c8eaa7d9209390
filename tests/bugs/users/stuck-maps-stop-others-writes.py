# needs: kind=waits cores=2 seconds=8
"""A user has a world-readable file locked and open for writing, never mapped, when the node is fenced. It also blocks the reading of its own `/proc/PID/maps`,
by an `mmap` that waits for its own FUSE mount. Each fault on that file by another user now uses up one of the victim's 8 looks at `/proc`, for as long as the first
likes. After 8, all of the victim's changes, to any file, hang for 25 s and give EIO. Right: a user with no rights fails no other user's call. With `control`, nothing is blocked."""
from tools import *
def block_own_maps(user):
    attributes = lambda node: struct.pack("6Q10I", node, 1 << 20, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 0, 0)
    def serve():   # one direct file, whose reads are never answered
        while True:
            _, code, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 21))
            answers = {26: struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096) + bytes(40), 1: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2),
                       3: struct.pack("Q2I", 999, 0, 0) + attributes(node), 14: struct.pack("Q2I", 0, 3, 0)}
            if code not in (2, 15, 36, 42): os.write(device, struct.pack("IiQ", 16 + len(answers.get(code, b"")), 0 if code in answers else -errno.ENOSYS, unique) + answers.get(code, b""))
    def block():
        file = os.open(own + "/file", os.O_RDONLY); libc.mmap.restype = ctypes.c_void_p; page = libc.mmap(None, 4096, 1, 2, file, 0)
        fork(lambda: ctypes.string_at(page, 1)); time.sleep(0.5); libc.mmap(ctypes.c_void_p(page), 4096, 1, 2 | 0x10, file, 0)   # MAP_FIXED
    own, device = tempfile.mkdtemp(dir="/dev/shm"), os.open("/dev/fuse", os.O_RDWR)
    assert libc.mount(b"own", own.encode(), b"fuse", 6, f"fd={device},rootmode=40000,user_id={user},group_id={user}".encode()) == 0   # as fusermount does for any user
    server = fork(serve, user); os.close(device); fork(block, user); time.sleep(1.5)
    return server
def hold(): fcntl.flock(os.open(M[0] + "/f", os.O_RDWR), fcntl.LOCK_SH); open("/dev/shm/held", "w"); time.sleep(999)
def load(page):
    view = mmap.mmap(os.open(M[0] + "/f", os.O_RDONLY), 0, access=mmap.ACCESS_READ); view.madvise(mmap.MADV_RANDOM); time.sleep(1); return view[page << 12]
def change():
    began = time.time(); outcome = attempt(save, M[0] + "/own", b"x"); print("the victim's write to its own file gave", outcome, "after", round(time.time() - began, 1), "s")
    return 77 if outcome else 0
def main():
    os.chmod(M[1], 0o777); save(M[1] + "/f", bytes(8 << 12)); os.chown(M[1] + "/f", 1001, 1001); fork(hold, 1001); until(lambda: os.path.exists("/dev/shm/held"))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/stuck-maps-stop-others-writes.md covers the bug.
    servers = [] if sys.argv[1:] else [block_own_maps(1001)]
    loads = [fork(lambda: load(page), 1002) for page in range(8)]; time.sleep(3)
    end = wait(fork(change, 1002)); signal_all(servers, signal.SIGKILL); print("the faults ended with", [wait(it) for it in loads])
    return end == 77
run(main)
