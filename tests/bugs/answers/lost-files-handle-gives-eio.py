# needs: kind=waits cores=2 seconds=10
"""A fencing undoes the creation of two files, of which one is still open. Their handles then give ENOENT and EIO on that node. Right: ESTALE, as on the others."""
from rig import *
def handle_of(path):
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle
def error_of(handle, mount):
    assert libc.open_by_handle_at(os.open(mount, os.O_RDONLY), handle, os.O_RDONLY) < 0
    return errno.errorcode[ctypes.get_errno()]
def lose_two_files():
    """The other node's listing waits for the fencing. A periodic commit may have saved them."""
    for turn in range(10):
        names = [f"closed-{turn}", f"open-{turn}"]
        os.mknod(f"{M[1]}/{names[0]}"), os.open(f"{M[1]}/{names[1]}", os.O_CREAT | os.O_RDWR)   # a close would commit both
        handles = [handle_of(f"{M[1]}/{name}") for name in names]
        os.kill(pid("node-1"), signal.SIGSTOP), os.listdir(M[0]), os.kill(pid("node-1"), signal.SIGCONT)
        if not set(names) & set(os.listdir(M[1])): return handles
def main():
    handles = lose_two_files()
    elsewhere, here = [[error_of(handle, mount) for handle in handles] for mount in M]; print(elsewhere, here)
    assert elsewhere == ["ESTALE"] * 2
    return here != elsewhere
del M[2:]
run(main, "--size", "1G")
