# needs: kind=waits cores=2 seconds=10
"""An append's first piece is small, so it needs no room, and the whole call is copied with it. In an outage any number of them wait, each with 1 MiB of the daemon's memory.
Right (P9): a user's waiting writes hold 256 MiB at most. A further append is refused whole, and every count is true."""
from watch import *
from concurrent.futures import ThreadPoolExecutor

FILES, SEGMENTS = 400, [b"a"] * 256 + [b"b" * 1_000_000]
LENGTH = sum(map(len, SEGMENTS))
IS_OPEN, IS_STALLED, HAS_WAITED, IS_WRONG = range(4)


def main() -> bool:
    os.chmod(M[0], 0o777)
    figures = Figures(4)

    def job() -> None:
        files = [os.open(f"{M[0]}/{number}", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC) for number in range(FILES)]
        figures[IS_OPEN] = 1
        until(lambda: figures[IS_STALLED])
        with ThreadPoolExecutor(FILES) as pool:
            calls = [pool.submit(attempt, os.writev, file, SEGMENTS) for file in files]
            within(10, lambda: any(it.done() for it in calls))
            figures[HAS_WAITED] = 1
        counts = [0 if it.result() == "ENOMEM" else it.result() for it in calls]
        false = sum(count != os.fstat(file).st_size or count not in (0, LENGTH) for count, file in zip(counts, files))
        print(f"{counts.count(0)} of {FILES} appends were refused, and {false} counts are short or false")
        assert LENGTH in counts
        figures[IS_WRONG] = false or not counts.count(0)

    child = fork(job, 1000)
    until(lambda: figures[IS_OPEN], 120), os.kill(pid("store"), signal.SIGSTOP)
    figures[IS_STALLED] = 1
    until(lambda: figures[HAS_WAITED], 120), os.kill(pid("store"), signal.SIGCONT)
    assert not wait(child)
    return bool(figures[IS_WRONG])


use_nodes(1)
run(main, "--size", "2G")
