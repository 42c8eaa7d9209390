# needs: kind=busy cores=2 seconds=15
"""Two nodes overwrite one file at once, each with a single call: a `pwrite` of 8 MiB, and then a `pwritev` of 1,024 short segments.
The file ends up as a mixture. Right: it is what the two calls, with the counts that they gave, leave in one order or the other."""
from tools import *
from concurrent.futures import ThreadPoolExecutor


def count_mixtures(name: str, segments: int, length: int, rounds: int) -> int:
    save(M[0] + name, bytes(segments * length))
    files = [os.open(top + name, os.O_WRONLY) for top in M[:2]]
    gate, mixed, short = threading.Barrier(2), 0, 0

    def write(file: int, letter: bytes) -> int:
        data = [letter * length] * segments
        gate.wait()
        return os.pwritev(file, data, 0)

    for turn in range(rounds):
        letters = [bytes([ord("A") + turn % 13 * 2 + node]) for node in (0, 1)]
        with ThreadPoolExecutor(2) as pool:
            counts = list(pool.map(write, files, letters))
        orders = [letters[last] * counts[last] + letters[first] * (counts[first] - counts[last]) for first, last in ((0, 1), (1, 0))]
        mixed += open(M[2] + name, "rb").read(max(counts)) not in orders
        short += sum(count < segments * length for count in counts)
    print(f"{name}: {mixed} of {rounds} rounds left a mixture, and {short} calls were short")
    return mixed


del M[3:]
run(lambda: count_mixtures("/long", 1, 8 << 20, rounds=60) + count_mixtures("/segments", 1024, 100, rounds=300), "--size", "1G")
