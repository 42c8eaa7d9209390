# needs: kind=waits cores=2 seconds=56
"""`down` finds a node whose kernel is slow to drop its pages, after its daemon has died, or its supervisor too. It aborts the connection
before the purge has ended, so mappings show old data for good. Right: no page is left when it returns."""
from tools import *
import queue
FILES, waiting, is_slow = 160, queue.Queue(), threading.Event()
libc.mmap.restype = ctypes.c_void_p
def pace():
    while True: waiting.get()(), time.sleep(0.1)
def mapped(path):   # closed, or a child's start would wait for a reply that only we can let through
    with open(path) as file: return libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, file.fileno(), ctypes.c_long(0))
def trial(victims):
    is_slow.clear(), stop("node-0"); machine = start_traced("node-0")
    for n in range(FILES): save(f"{M[1]}/{n}", b"old")
    pages = [mapped(f"{M[0]}/{n}") for n in range(FILES)]
    is_slow.set(), signal_all(machine[:victims][::-1], signal.SIGKILL); down = gw("down", DIR)
    print(f"with {victims} killed, `down` left", left := sum(map(is_cached, pages)), "pages cached", down.stderr, flush=True)
    assert down.returncode == 0
    return left
def main():
    intercept_recalls(lambda answer: waiting.put(answer) if is_slow.is_set() else answer()), threading.Thread(target=pace, daemon=True).start()
    first = trial(1); is_slow.clear(), start()
    return first + trial(2)
del M[2:]
run(main)
