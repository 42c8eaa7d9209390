# needs: kind=waits cores=2 seconds=30
"""One master is left, and etcd is away, so nothing can be confirmed. A workstation makes a folder. The gateway made it, and kept its parent's lock for 25 s while it waited for a note.
So no node could read a file in that parent. Right (P84, P143): only the workstation waits, and its change is made when etcd is back."""
from gateway import *
from power import kill_together
from concurrent.futures import ThreadPoolExecutor
import glob
del M[2:]


def main():
    gateway, desk = start_ganesha(), ctypes.c_void_p(nfs.nfs_init_context())
    assert nfs.nfs_mount(desk, b"127.0.0.1", b"/farm") == 0
    make("/by-nfs/texture", b"frame"), kill_together(["master-1", "master-2"])
    until(lambda: re.search(r"has=64.*are granting", "".join(logged("this master's sh", "master-0"))), 120)
    assert nfs.nfs_mkdir(desk, b"/by-nfs/first") == 0 and contents("/by-nfs/texture") == b"frame"
    os.kill(pid("etcd-0"), signal.SIGSTOP)
    making = ThreadPoolExecutor(1).submit(nfs.nfs_mkdir, desk, b"/by-nfs/second")
    until(lambda: any(attempt(lambda: open(it).read()) == "request_wait_answer" for it in glob.glob(f"/proc/{gateway.server}/task/*/wchan"))), time.sleep(1)
    assert not making.done()
    found = attempt(contents, "/by-nfs/texture"); time.sleep(1)
    has_outlasted_it = making.done()
    os.kill(pid("etcd-0"), signal.SIGCONT)
    print("the farm reads", found, "and the workstation is told", making.result())
    if has_outlasted_it: return True
    assert found == b"frame" and making.result() == 0 and os.path.isdir(M[1] + "/by-nfs/second")
    return False


run_gateway(main)
