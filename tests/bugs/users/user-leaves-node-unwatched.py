# needs: kind=waits cores=2 seconds=15
"""A user holds the lock of /proc, which is this script's own, so no process can start. A node's supervisor and undertaker are then both killed, and its daemon is frozen.
Nobody empties its cache, so a mapping keeps its old page after another node's write. Right: the page goes, or the write waits until it has."""
from proc_lock import *
def main():
    stop("node-0"); processes, daemon = start_traced("node-0"), pid("node-0")
    save(M[0] + "/frame", b"old")
    page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, file := os.open(M[0] + "/frame", os.O_RDONLY), ctypes.c_long(0))
    os.close(file)   # or the user's server could not end before the daemon, which may be waiting for it
    server = hold_lock_of_proc(); watchers = set(processes) - {daemon}
    signal_all(watchers, signal.SIGSTOP), signal_all(watchers, signal.SIGKILL), time.sleep(1)   # ample for a successor to start
    os.kill(daemon, signal.SIGSTOP); written = threading.Event()
    threading.Thread(target=lambda: save(M[1] + "/frame", b"new") or written.set(), daemon=True).start()
    until(lambda: written.is_set() or logged("locks wait for proof")); is_written = written.wait(3)   # `status` could not start
    seen = ctypes.string_at(page, 3) if is_cached(page) else "no page"; print("another node has written:", is_written, "; the mapping has", seen)
    os.kill(server, signal.SIGKILL), os.kill(daemon, signal.SIGCONT)
    libc.munmap(ctypes.c_void_p(page), 4096); assert written.wait(30)
    return is_written and seen == b"old"
run(main)
