# needs: kind=waits cores=2 seconds=15
"""A user holds the lock of /proc, which is this script's own, so no process can start. A node's supervisor and undertaker are then both killed, and its daemon is frozen.
Nobody empties its cache, so a mapping keeps its old page after another node's write. Right: the page goes."""
from proc_lock import *
def main():
    stop("node-0"); processes, daemon = start_traced("node-0"), pid("node-0")
    save(M[0] + "/frame", b"old")
    page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, os.open(M[0] + "/frame", os.O_RDONLY), ctypes.c_long(0))
    server = hold_lock_of_proc(); watchers = set(processes) - {daemon}
    signal_all(watchers, signal.SIGSTOP), signal_all(watchers, signal.SIGKILL), time.sleep(1)   # ample for a successor to start
    os.kill(daemon, signal.SIGSTOP), save(M[1] + "/frame", b"new")
    seen = ctypes.string_at(page, 3) if is_cached(page) else "no page"; print("after another node's write, the mapping has", seen)
    os.kill(server, signal.SIGKILL), os.kill(daemon, signal.SIGCONT)
    return seen == b"old"
run(main)
