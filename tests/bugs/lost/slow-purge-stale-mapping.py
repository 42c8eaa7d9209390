# needs: kind=waits cores=2 seconds=25
"""A fenced node's kernel takes longer than the lease to drop its pages, as it does with gigabytes mapped. Here each notification is made to take 50 ms.
Its locks move all the same. Right: another node's write waits until no page is left, whether the daemon was killed or is frozen."""
from tools import *
import queue
FILES, waiting, is_slow = 120, queue.Queue(), threading.Event()
libc.mmap.restype = ctypes.c_void_p
def pace():
    while True: waiting.get()(), time.sleep(0.05)
def trial(node, fault):
    pages = [libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, os.open(f"{M[node]}/{n}", os.O_RDONLY), ctypes.c_long(0)) for n in range(FILES)]
    began = time.time(); is_slow.set(), os.kill(pid(f"node-{node}"), fault), save(M[3] + "/0", b"new")
    left = sum(map(is_cached, pages)); print(f"{fault.name}: the write was synced after {time.time() - began:.1f} s, with {left} pages still cached")
    is_slow.clear()
    with contextlib.suppress(queue.Empty):
        while True: waiting.get_nowait()()
    return left
def main():
    for n in range(FILES): save(f"{M[3]}/{n}", b"old")
    stop("node-0"), stop("node-1"), intercept_recalls(lambda answer: waiting.put(answer) if is_slow.is_set() else answer())
    threading.Thread(target=pace, daemon=True).start(); assert gw("up", DIR).returncode == 0
    return trial(0, signal.SIGKILL) + trial(1, signal.SIGSTOP)
run(main)
