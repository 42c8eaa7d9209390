# needs: kind=waits cores=2 seconds=12
"""Programs hold locks, and each has begun a write while its node is out. Some of them are then ended, as by Ctrl-C or by another thread's `exit`, but must wait for that write.
Another node takes the locks and syncs the files. Linux drops the first node's `SIGKILL` to a process that is ending, so its write was let through. Right: no such write lands."""
from holders import *
def plain(file): os.pwrite(file, b"old", 0)
def interrupted(file): signal.signal(signal.SIGINT, signal.SIG_DFL), plain(file)
def terminated(file): plain(file)
def exiting(file): threading.Thread(target=plain, args=(file,)).start(), time.sleep(0.5)
def by_a_ring(file): ring = Ring(); ring.prepare_write(file, b"old", 0, 0), ring.submit(), time.sleep(400)
WAYS = plain, interrupted, terminated, exiting, by_a_ring
def hold(way):
    name = way.__name__; fcntl.flock(os.open(f"{M[0]}/{name}.lock", os.O_RDWR), fcntl.LOCK_EX)
    file = os.open(f"{M[0]}/{name}", os.O_RDWR); os.write(file, b"own"), os.fsync(file)   # so that the next write needs no other request
    mark(name), marker("out"), way(file)
def main():
    for way in WAYS: save(f"{M[1]}/{way.__name__}", b"..."), save(f"{M[1]}/{way.__name__}.lock", b"")
    holders = {way: fork(lambda: hold(way)) and marker(way.__name__) for way in WAYS}
    def meanwhile():
        for way in WAYS: fcntl.flock(os.open(f"{M[1]}/{way.__name__}.lock", os.O_RDWR), fcntl.LOCK_EX), save(f"{M[1]}/{way.__name__}", b"new")
    # The masters wait, since the holders are killed as soon as the locks are to move.
    signal_all([*masters(), pid("node-0")], signal.SIGSTOP), until(lambda: logged("the node has no lease", "node-0"))
    mark("out"), time.sleep(2), os.kill(holders[interrupted], signal.SIGINT), os.kill(holders[terminated], signal.SIGTERM), time.sleep(0.5)
    assert not any(is_dead(holders[way]) for way in WAYS); signal_all(masters(), signal.SIGCONT)
    lose_locks("pause", meanwhile), until(lambda: all(map(is_dead, holders.values())))
    found = {way.__name__: open(f"{M[1]}/{way.__name__}").read() for way in WAYS}; print(found)
    return set(found.values()) != {"new"}
del M[2:]
run(main, "--size", "1G")
