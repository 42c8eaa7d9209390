# needs: kind=waits cores=2 seconds=5
"""The store's disk fails while whatever reads its log has stalled. The store waits to write its last line, so it never ends, and nothing starts it again.
Right: it ends."""
from tools import *
import resource
def main():
    os.kill(first := pid("store"), signal.SIGKILL); until(lambda: not os.path.exists(f"/proc/{first}"))
    unread, log = os.pipe(); os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    store = subprocess.Popen([BIN, "store", "--config", DIR], stderr=log, restore_signals=False)   # Python ignores SIGXFSZ
    counts = mmap.mmap(-1, len(M))
    def render(node):                                            # so that the store's own journal has work when the disk fails
        while attempt(save, f"{M[node]}/frame{node}", b"pixels") is None: counts[node] = 1
    for node in range(len(M)): fork(lambda: render(node))
    until(lambda: all(counts[:])); resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (0, 0))
    with contextlib.suppress(subprocess.TimeoutExpired): store.wait(10)
    print("the store", "still runs" if store.poll() is None else "has ended"); assert store.poll() in (None, -signal.SIGABRT)
    return store.poll() is None
run(main)
