# needs: kind=waits cores=3 seconds=70 gigabytes=3
"""Ceph's pool is full, and the image has a snapshot, so writes wait. A program stores to 2,048 scattered pages of a mapping.
Their writes use up the client's limit of requests, the lease's renewals queue behind them, and the healthy node is fenced.
Right (P223): nobody is fenced, and the stores land once there is room."""
from tools import *
M[2:], PLACES = [], range(0, 16 << 20, 8192)


def ceph(*words: str) -> str:
    return subprocess.run(["ceph", "-c", DIR + "/ceph.conf", *words], check=True, capture_output=True, text=True, timeout=60).stdout


def call_full_at(share: str) -> None:
    for level in "nearfull", "backfillfull", "full": ceph("osd", f"set-{level}-ratio", share)


def store() -> None:
    view = mmap.mmap(os.open(M[0] + "/cache", os.O_RDWR), 0); assert set(view[::PLACES.step]) == set(b"o")
    os.kill(os.getpid(), signal.SIGSTOP)
    view[::PLACES.step] = b"n" * len(PLACES); attempt(view.flush)


def main() -> bool:
    save(M[0] + "/cache", b"o" * PLACES.stop)
    until(lambda: gw("snapshot", "create", "monday", "--config", DIR).returncode == 0)
    storer = fork(store); os.waitpid(storer, os.WUNTRACED)
    call_full_at("0.001"), until(lambda: "full" in ceph("osd", "pool", "ls", "detail")), time.sleep(3)
    os.kill(storer, signal.SIGCONT), time.sleep(21)
    if verdicts := logged("marked dead"): print(*verdicts, sep="\n"); return True
    assert "unanswered" in gw("status", "--config", DIR).stdout
    assert os.waitpid(storer, os.WNOHANG) == (0, 0), "the writes are held"
    call_full_at("0.95"), wait(storer)
    assert set(open(M[1] + "/cache", "rb").read()[::PLACES.step]) == set(b"n")
    return bool(logged("marked dead"))


run(main, "--disk", "ceph", "--size", "1G")
