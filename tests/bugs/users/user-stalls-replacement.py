# needs: kind=waits cores=2 seconds=16
"""A user holds the lock of /proc, so no process can start. Node 0's supervisor dies, and its daemon hangs in starting another: it is fenced, and loses what it had not synced.
So does node 1, which is then paused until its undertaker ends the mount. Node 2's undertaker dies, and its supervisor hangs likewise, so nobody empties the cache of its frozen daemon.
Right: node 0 goes on, node 1 writes everything back, and node 2's page goes."""
from proc_lock import *
def main():
    machines = [stop(f"node-{node}") or start_traced(f"node-{node}") for node in range(3)]
    daemons = [pid(f"node-{node}") for node in range(3)]
    named = lambda node, name: next(it for it in machines[node] if open(f"/proc/{it}/comm").read() == name + "\n")
    victims = [named(0, "glock-supervise"), named(1, "glock-supervise"), named(2, "undertaker")]
    for node in range(3): save(f"{M[node]}/{node}", b"old")
    files = [os.open(f"{M[node]}/{node}", os.O_RDWR) for node in range(3)]
    page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, files[2], ctypes.c_long(0))
    server = hold_lock_of_proc()
    for file in files[:2]: os.pwrite(file, b" and more", 3)
    signal_all(victims, signal.SIGKILL), time.sleep(0.3)
    signal_all(daemons[1:], signal.SIGSTOP), until(lambda: logged("no supervisor and no lease", "node-1")), os.kill(daemons[1], signal.SIGCONT)
    save(M[3] + "/2", b"new"); is_stale = is_cached(page)
    seen = [open(f"{M[3]}/{node}", "rb").read() for node in range(2)]
    print("another node reads", seen, "and node 2's old page is", "cached" if is_stale else "gone", *logged("marked dead"), sep="\n")
    os.kill(server, signal.SIGKILL), os.kill(daemons[2], signal.SIGCONT)
    return is_stale or seen != [b"old and more"] * 2
run(main)
