# needs: kind=waits cores=2 seconds=10
"""Only an inotify watch keeps a file in a node's kernel, and the node has since evicted its locks. Another node gives the file a new owner and a new access list.
Opened by its handle, which needs no lookup, it keeps the old ones: its owner may not `chmod` it, and `getxattr` shows the old list.
Right: both changes show at once."""
from tools import *
LIST = "system.posix_acl_access"
def list_for(user):
    entries = [(1, 7, -1), (2, 7, user), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
def main():
    there, here, handle = M[0] + "/frame", (M[1] + "/frame").encode(), ctypes.create_string_buffer(struct.pack("I", 48), 56)
    save(there, b""), os.mkdir(M[1] + "/many")
    assert libc.inotify_add_watch(libc.inotify_init(), here, 4) > 0
    assert libc.name_to_handle_at(-100, here, handle, ctypes.byref(ctypes.c_int()), 0) == 0
    os.statvfs(M[1])                         # so that its lookup is known to have arrived
    os.utime(there, (1, 1)), time.sleep(2)   # node 1 loses the lock, and finds out what holds the file
    for number in range(12000): os.mknod(f"{M[1]}/many/{number}")
    os.chown(there, 7, 7)
    file = libc.open_by_handle_at(os.open(M[1], os.O_RDONLY), handle, os.O_PATH); assert file >= 0
    path = f"/proc/self/fd/{file}"
    is_refused = wait(fork(lambda: attempt(os.chmod, path, 0o755) == "EPERM", user=7)); assert is_refused in (0, 1)
    assert attempt(os.getxattr, path, LIST) == "ENODATA"
    os.setxattr(there, LIST, list_for(8)); has_old_list = attempt(os.getxattr, path, LIST) != list_for(8)
    print(f"its owner is refused: {bool(is_refused)}; its list is old: {has_old_list}")
    return is_refused or has_old_list
run(main, "--node-memory", "32M")
