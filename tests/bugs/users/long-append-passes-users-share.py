# needs: kind=waits cores=2 seconds=10
"""A user's 256 MiB of waiting writes are used up. An append's first piece is small, so it needs no room, and the whole call is copied and written with it.
Its next piece is refused, so the count is false. And any number of such appends may wait, each with 1 MiB of the daemon's memory.
Right (P9, P401): an append needs room for all that is copied, and is refused before any of it lands."""
from watch import *
from concurrent.futures import ThreadPoolExecutor

FILES, SEGMENTS = 400, [b"a"] * 256 + [b"b" * 1_000_000]
LENGTH = sum(map(len, SEGMENTS))


def opened(name: object) -> int:
    return os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)


def main() -> bool:
    os.chmod(M[0], 0o777)
    for number in range(FILES):
        os.mknod(f"{M[0]}/{number}", 0o100666)
    (heard, tell), (go, let) = os.pipe(), os.pipe()
    is_false = Figures(1)

    def job() -> None:
        files = [opened(number) for number in range(FILES)]
        os.write(tell, b"."), os.read(go, 1)
        with ThreadPoolExecutor(FILES) as pool:
            calls = [pool.submit(attempt, os.writev, file, SEGMENTS) for file in files]
            within(3, lambda: sum(it.done() for it in calls) > FILES - 300)
            waiting = sum(not it.done() for it in calls)
            os.write(tell, b".")
        counts = [0 if it.result() == "ENOMEM" else it.result() for it in calls]
        false = sum(count != os.fstat(file).st_size or count not in (0, LENGTH) for count, file in zip(counts, files))
        print(f"{waiting} appends waited, {counts.count(0)} were refused, and {false} counts are short or false")
        assert LENGTH in counts
        is_false[0] = false or not counts.count(0)

    child = fork(job, 1000)
    os.read(heard, 1), os.kill(pid("store"), signal.SIGSTOP), os.write(let, b".")
    os.read(heard, 1), os.kill(pid("store"), signal.SIGCONT)
    assert not wait(child)
    return bool(is_false[0])


use_nodes(1)
run(main, "--size", "2G")
