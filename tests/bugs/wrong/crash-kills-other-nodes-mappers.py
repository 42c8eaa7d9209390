# needs: kind=waits cores=2 seconds=5
"""Programs on two nodes lock and map one file. The one on node 0 only reads it, and its node crashes. The other is killed, though nothing was lost. Right (P17, P262): it lives."""
from holders import *
def lock_and_map(node):
    file = os.open(M[node] + "/table", os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_SH); view = mmap.mmap(file, 3)
    assert view[:] == b"old"
    return view
def survive(): view = lock_and_map(1); mark("mapped"), marker("go"); assert view[:] == b"old"
def read(): _view = lock_and_map(0); idle("read")
def main():
    save(M[1] + "/table", b"old"); survivor = fork(survive); marker("mapped"), fork(read), marker("read")
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("fencing done")), mark("go")
    end = wait(survivor); print("the survivor ended with", end); assert end in (0, -signal.SIGKILL)
    return end != 0
del M[2:]
run(main, "--size", "1G")
