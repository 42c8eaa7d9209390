# needs: kind=waits cores=3 seconds=15
"""A program on node 0 opens an LMDB database while another there is reading it, and the reader ends. One on node 1 makes five synced commits, and then node 1 crashes.
The idler had found its page in the cache, so it is not taken for a mapper, and lives. Its lock makes a newcomer on node 2 trust the stale `lock.mdb`, and synced commits are lost.
Right: what was confirmed survives (P2, P19). It takes a race, so there are twelve databases. With CONTROL=1 there is no reader. It uses python3-lmdb."""
from holders import *
import lmdb
NAMES, CONFIRMED = [f"base-{number}" for number in range(12)], [f"confirmed {number}" for number in range(5)]


def use(node, name, keys=(), then=lambda base: None):
    def program():
        with lmdb.open(f"{M[node]}/{name}") as base:
            for key in keys:
                with base.begin(write=True) as change: change.put(key.encode(), b"done")
            then(base)
    return fork(program, 1000)


def main():
    def read(base):
        mark(name + ".reading")
        while not os.path.islink(f"{MARK_FOLDER}/{name}.idle"):
            for _ in range(1000): base.begin().abort()
    os.chmod(M[0], 0o777); idlers, writers, missing = [], [], {}
    for name in NAMES:
        assert wait(use(0, name, ["first"])) == 0
        reader = None if os.environ.get("CONTROL") else use(0, name, then=read)
        if reader: marker(name + ".reading")
        idlers.append(use(0, name, then=lambda _: idle(name + ".idle"))), marker(name + ".idle")
        assert not reader or wait(reader) == 0
    for name in NAMES: writers.append(use(1, name, CONFIRMED, lambda _: idle(name + ".written")))
    for name in NAMES: marker(name + ".written")
    signal_all([pid("node-1"), *writers], signal.SIGKILL), time.sleep(3)
    for name in NAMES: assert wait(use(2, name, ["later"])) == 0
    print(sum(not is_dead(idler) for idler in idlers), "idlers have outlived the crash")
    signal_all(idlers, signal.SIGKILL), [wait(idler) for idler in idlers]
    for name in NAMES:
        assert wait(use(3, name, ["last"])) == 0
        with lmdb.open(f"{M[3]}/{name}") as base, base.begin() as look: keys = {key.decode() for key, _ in look.cursor()}
        if gone := {"first", *CONFIRMED, "later", "last"} - keys: missing[name] = sorted(gone)
    print(f"{len(missing)} databases lack confirmed commits: {missing}")
    return missing


run(main, "--size", "1G")
