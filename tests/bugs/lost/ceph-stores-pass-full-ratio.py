# needs: kind=waits cores=3 seconds=50 gigabytes=3
"""Ceph calls its OSDs full, and the image has a snapshot. A program then stores to pages of an old file that it had mapped and read before, which no node can refuse. The stores are written, and take new room on the full OSDs.
Right (P223): they wait, other nodes still read, nobody is fenced, and the stores land once there is room."""
from tools import *
M[2:], NEW = [], os.urandom(4 << 20)


def ceph(*words: str) -> str:
    return subprocess.run(["ceph", "-c", DIR + "/ceph.conf", *words], check=True, capture_output=True, text=True, timeout=60).stdout


def call_full_at(share: str) -> None:
    for level in "nearfull", "backfillfull", "full": ceph("osd", f"set-{level}-ratio", share)


def store() -> None:
    view = mmap.mmap(os.open(M[0] + "/cache", os.O_RDWR), 0); bring_in(view)
    os.kill(os.getpid(), signal.SIGSTOP)
    view[:] = NEW; view.flush()


def main() -> bool:
    save(M[1] + "/texture", b"pixels"), save(M[0] + "/cache", bytes(len(NEW))), os.stat(M[1] + "/texture")
    until(lambda: gw("snapshot", "create", "monday", "--config", DIR).returncode == 0)
    storer = fork(store); os.waitpid(storer, os.WUNTRACED)
    call_full_at("0.001"), until(lambda: "full" in ceph("osd", "pool", "ls", "detail")), time.sleep(3)

    os.kill(storer, signal.SIGCONT), time.sleep(10)
    if os.waitpid(storer, os.WNOHANG) == (storer, 0): return True
    assert open(M[1] + "/texture").read() == "pixels"
    call_full_at("0.95")
    assert wait(storer) == 0 and open(M[1] + "/cache", "rb").read() == NEW and not logged("marked dead")
    return False


run(main, "--disk", "ceph", "--size", "1G")
