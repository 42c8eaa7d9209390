# needs: kind=waits cores=2 seconds=40
"""A node syncs, and at once fails with the store and the two masters that noted the sync. The store comes back on a copy from just before.
Another node and the third master replayed the dead node's journal there, and served the file without that sync.
Right: they wait for a master that would know, and then refuse the copy. One that has lost its notes would not know."""
from going_back import *
from concurrent.futures import ThreadPoolExecutor
STORE, OLD = DIR + "/store", "/dev/shm/old"
M.append(DIR + "/mnt/1")
def copy(source, target): subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)
def up(names): gw("up", DIR, "--only", names).check_returncode()
def main():
    save(M[1] + "/own", b"frame"), os.fsync(os.open(M[1] + "/own", os.O_RDONLY))
    until(lambda: all(re.search(r"has=2[12]\b", "".join(logged("share of shards", name))) for name in MASTERS))
    # No shard can move or be rebuilt below, and the write may need any of them.
    def has_taken_over(name): return re.search(r"had=2[12] has=32.*are granting", "".join(logged("this master's sh", name)))
    kill_together(["master-2"]), until(lambda: all(map(has_taken_over, MASTERS[:2])))
    frozen = [pid("node-1"), pid("etcd-0")]
    # The file must not stay open: `cp` would close it as it starts, which can wait for the frozen store.
    def sync(data): save(M[0] + "/frame", data)
    def syncs_unseen():
        """The survivor and etcd are frozen for a moment, so neither learns how far the store has come."""
        sync(b"old"), signal_all(frozen, signal.SIGSTOP), time.sleep(0.1), shutil.rmtree(OLD, ignore_errors=True)
        os.kill(pid("store"), signal.SIGSTOP), copy(STORE, OLD), os.kill(pid("store"), signal.SIGCONT)
        syncing = pool.submit(sync, b"new")
        # If the write needs one of those two, the stage must be set again.
        if not (is_done := within(1, syncing.done)): signal_all(frozen, signal.SIGCONT)
        syncing.result()
        return is_done
    pool = ThreadPoolExecutor(1)
    until(syncs_unseen, 120), kill_together(["node-0", "master-0", "master-1", "store"])
    copy(OLD, STORE), signal_all(frozen, signal.SIGCONT), up("store,master-2")
    refusals = lambda: logged("old or empty", "node-1") + logged("old copy", "node-1")
    replays = lambda: logged("replaying a fenced member's journal", "node-1")
    until(lambda: replays() or refusals() or logged("whether the store lacks a sync", "node-1"), 120)
    if not replays() and not refusals():
        os.unlink(DIR + "/master-1.notes"), up("master-1")
        if not within(8, replays): up("master-0"), until(lambda: replays() or refusals(), 120)
    if not replays(): return False
    seen = lambda: attempt(lambda: open(M[1] + "/frame").read())
    until(lambda: seen() == "old" or refusals(), 120); print("the survivor reads", seen())
    return True
run(main, "--size", "1G")
