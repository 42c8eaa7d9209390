"""For the scripts in which a node dies with a clean, writable page of a locked file."""
from holders import *
del M[2:]


def is_killed_after(rest):
    """Calls `rest` with the address of node 0's page, and has that node crash. Returns whether node 1's mapper is killed."""
    def lock_and_map(node):
        file = os.open(M[node] + "/table", os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_SH); view = mmap.mmap(file, 3)
        assert view[:] == b"old"
        return view
    def survive(): view = lock_and_map(1); mark("mapped"), marker("go"); assert view[:] == b"old"
    def read(): view = lock_and_map(0); rest(ctypes.addressof(ctypes.c_char.from_buffer(view))), os.kill(pid("node-0"), signal.SIGKILL)
    save(M[1] + "/table", b"old"); survivor = fork(survive); marker("mapped")
    wait(fork(read)), until(lambda: logged("fencing done")), mark("go")
    end = wait(survivor); print("the survivor ended with", end); assert end in (0, -signal.SIGKILL)
    return end != 0
