# needs: kind=busy cores=2 seconds=15
"""A deleted file is freed though another node holds it by an `O_PATH` descriptor from `open_by_handle_at`. Opening it through that gives `ENOENT`.

Node 1 opens a file by its handle, with `O_PATH`. Node 0 deletes it. 5 s later, node 1 must still read it through `/proc/self/fd`, as on tmpfs (P27).
Its space must come back once that descriptor is closed, even if an inotify watch is left."""
from tools import *

ROOM = 200 << 20


def free() -> int: usage = os.statvfs(M[0]); return usage.f_bfree * usage.f_frsize


def open_by_handle(path, opener):
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    file = libc.open_by_handle_at(os.open(opener, os.O_RDONLY), handle, os.O_PATH); assert file >= 0
    return file


def main():
    before, files = free(), {}
    for name in ("plain", "watched", "only watched"):
        save(path := f"{M[0]}/{name}", b"frame")
        with open(path, "r+") as file: os.posix_fallocate(file.fileno(), 0, ROOM), os.fsync(file)
        files[name] = open_by_handle(path, M[1])
        if "watched" in name: assert libc.inotify_add_watch(libc.inotify_init(), f"/proc/self/fd/{files[name]}".encode(), 0x400) > 0   # IN_DELETE_SELF
    os.close(files.pop("only watched")), until(lambda: free() < before - 2.5 * ROOM)
    for name in os.listdir(M[0]): os.unlink(f"{M[0]}/{name}")
    time.sleep(5), until(lambda: free() > before - 2.5 * ROOM)

    found = {attempt(lambda: open(f"/proc/self/fd/{file}", "rb").read(5)) for file in files.values()}; print("through the descriptors:", found)
    assert found <= {b"frame", "ENOENT", "ESTALE"}
    for file in files.values(): os.close(file)
    until(lambda: free() > before - ROOM / 2)
    return found != {b"frame"}


del M[2:]
run(main, "--size", "2G")
