# needs: kind=waits cores=2 seconds=30
"""On a device that only an agent fences, a node tries to mount during `format --force`, and is refused. The format then put back the ledger that it had read before,
so every node refused the new volume as an old disk. So they did after a format that was killed, and run again. Right: the new volume mounts."""
from shared_device import *
disk = os.open(DISK, os.O_RDONLY)
def format_that_stands_still(is_due):
    """`is_due` is given the address of the write that comes next."""
    woken, held, started = threading.Event(), threading.Event(), []
    def hold(thread, arguments, answer):
        with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            request, = struct.unpack("Q", os.pread(memory.fileno(), 8, arguments[2]))
            kind, address = struct.unpack("16xH22xq", os.pread(memory.fileno(), 48, request))
        if kind in (1, 8) and is_due(address): held.set(), woken.wait()   # IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV
        answer()
    def begin():                                                 # in a thread of its own, so that the filter is for this one child
        intercept(209, hold), started.append(subprocess.Popen([BIN, "format", "--force", *CONFIG]))   # io_submit
    starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
    return started[0], woken.set
def leave_all():
    while nodes: node = nodes.pop(); node.terminate(); assert node.wait() == 0
def mounts():
    nodes.append(node := daemon("again", "mount", M[0], "--name=node-1", "--config", DIR + "/1.toml")); until(lambda: os.path.ismount(M[0]) or node.poll())
    if node.poll(): return not nodes.pop()
    leave_all()
    return True
def judge():
    if not mounts(): print(*logged("refusing an old", "again")); assert logged("refusing an old", "again"); verdict(True)
leave_all()
tool, wake = format_that_stands_still(lambda address: address < 64 << 10)   # it is about to erase the superblocks
assert not mounts() and logged(f"process {tool.pid} on", "again")
wake(); assert tool.wait(60) == 0
judge()

tool, wake = format_that_stands_still(lambda address: address >= 16 << 20)   # it is about to empty the journals
tool.kill(), wake(), tool.wait()
assert gw("format", "--force", "--fence-crashed", *CONFIG).returncode == 0
judge()
verdict(False)
