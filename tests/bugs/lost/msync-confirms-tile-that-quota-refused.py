# needs: kind=waits cores=2 seconds=15
"""Four workers, which are threads or forked, share one mapping of a sparse frame. Each paints a tile and calls `msync`. The show is at its quota, or the store's own disk has filled since the faults.
All the tiles are lost, but only the first `msync` fails. Right (P48, P375): a worker gets SIGBUS, or an error from its sync, or its tile is kept. A thread or a handle that begins after the loss was told hears nothing of it."""
from full_store import *
from limits import *
WORKERS, TILE, FRAME = 4, 64 << 10, 8 << 20


class Thread(threading.Thread):
    def __init__(self, work): super().__init__(target=work), self.start()
    def end(self): self.join()


class Process:
    def __init__(self, work): self.child = fork(work)
    def end(self): assert wait(self.child) in (0, KILLED_BY_A_FAULT)


def render(frame, view, Worker, is_looked_at, confirmed):
    """Each worker paints before any syncs. Those whose sync succeeds set their byte of `confirmed`."""
    def paint(number, painted, turn):
        view[number << 20:(number << 20) + TILE] = b"t" * TILE
        os.write(painted, b"!"), os.read(turn, 1)
        confirmed[number] = attempt(view.flush, *((number << 20, TILE) if is_looked_at else ())) is None

    workers = []
    for number in range(WORKERS):
        (has_painted, painted), (turn, give_turn) = os.pipe(), os.pipe()
        workers.append((Worker(lambda: paint(number, painted, turn)), give_turn))
        if Worker is Process: os.close(painted)
        os.read(has_painted, 1)
    if is_looked_at: contents(M[0] + frame)
    for worker, give_turn in workers: os.write(give_turn, b"!"), worker.end()


def is_confirmed_but_lost(frame, confirmed):
    data = contents(M[0] + frame)
    kept = [data[number << 20:][:TILE] == b"t" * TILE for number in range(WORKERS)]
    print(f"{frame}: confirmed {list(confirmed[:])}, kept {kept}")
    return any(is_confirmed and not is_kept for is_confirmed, is_kept in zip(confirmed[:], kept))


def at_a_quota(Worker, is_looked_at):
    show, confirmed = f"/{Worker.__name__}-{is_looked_at}", mmap.mmap(-1, WORKERS)
    frame = make_show(show, "4M", FRAME); fill_show(show)
    assert wait(fork(lambda: render(frame, mmap.mmap(os.open(M[1] + frame, os.O_RDWR), FRAME), Worker, is_looked_at, confirmed))) in (0, KILLED_BY_A_FAULT)
    return is_confirmed_but_lost(frame, confirmed)


def on_a_full_store(Worker, is_looked_at):
    frame, confirmed, later = f"/frame-{Worker.__name__}-{is_looked_at}", mmap.mmap(-1, WORKERS), []
    resize_host(), until(lambda: attempt(save, M[1] + "/probe" + frame[1:], bytes(8 << 20)) is None)
    file = os.open(M[1] + frame, os.O_CREAT | os.O_RDWR); os.ftruncate(file, FRAME)
    view = mmap.mmap(file, FRAME); bring_in(view), fill_store([tempfile.mkdtemp(dir=top) for top in M])
    render(frame, view, Worker, is_looked_at, confirmed)
    assert not confirmed[0], "nothing was refused"
    Thread(lambda: later.extend([attempt(view.flush), attempt(os.fsync, os.open(M[1] + frame, os.O_RDWR))])).end()
    assert later == [None, None], f"a new thread's syncs gave {later}"
    return is_confirmed_but_lost(frame, confirmed)


def main():
    cases = [(Worker, is_looked_at) for Worker in (Thread, Process) for is_looked_at in (True, False)]
    return any([trial(*case) for trial in (at_a_quota, on_a_full_store) for case in cases])


del M[2:]
run(main, "--size", "1G")
