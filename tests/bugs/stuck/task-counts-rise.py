# needs: kind=busy cores=4 seconds=25
"""A change makes one task of the main job cause more events. Each such rise looks harmless, and together they can halve the farm's speed.
Right: none is above its figure here by more than a quarter. Lower a figure when its count falls. Raise one only with a reason in the journal."""
from counts import *
import itertools, runpy, statistics

#: For each task. Unlike times, these repeat, since tasks take turns and so never meet in a frame.
USUAL = {"kernel requests": 52, "calls": 15.3, "lock requests": 8.7, "commits": 5.6, "disk requests": 18.4, "reads of /proc": 24}
MARGIN = 1.25
RATE = 20
#: Lock requests for a tile that is painted beside its neighbours: a run's pages, and its edges. It was 110 when guesses fought.
#: A starved machine has fewer painters at work at once, and a tile that meets nobody takes 3.
CROWDED_LIMIT = 60
TILE, TILES, FRAMES = 64 * 1024 + 64, 128, 5
#: A stall of the machine adds events to one window, and a dearer task to all of them.
#: They are measured in tasks, since caches fill with each task: by the clock, a slow machine would count colder ones.
WARMING_TASKS, WINDOWS, WINDOW_TASKS = 80, 4, 80
SOURCES = {"kernel requests": ("fuse", None), "calls": ("events", "calls"), "lock requests": ("events", "lock_requests"),
           "commits": ("events", "commits"), "disk requests": ("disk", None), "reads of /proc": ("events", "proc_reads")}
count_requests = runpy.run_path(os.path.dirname(sys.argv[0]) + "/../../../scripts/count-events")["count_requests"]


def tasks_in(counts: dict) -> float:
    return counts["fuse", "rename"]


def counts_after(tasks: int, job: subprocess.Popen) -> dict:
    while tasks_in(counts := count_requests(DIR)) < tasks:
        assert job.poll() is None, job.stdout.read()
        time.sleep(max(0.1, (tasks - tasks_in(counts)) / RATE))
    return counts


def for_each_task(window: dict) -> dict[str, float]:
    events = lambda family, name: sum(count for key, count in window.items() if key[0] == family and name in (None, key[1]))
    return {name: events(*source) / tasks_in(window) for name, source in SOURCES.items()}


def count_crowded_frame(name: str) -> float:
    """Each node's painter takes the next tile as soon as it is free."""
    with open(f"{M[0]}/{name}", "wb") as file:
        file.truncate(TILE * TILES)
    for mount in M * 2:                                          # this turns it hot
        with open(f"{mount}/{name}", "r+b") as file:
            file.write(b"x")
    numbers, feed = os.pipe()
    os.write(feed, bytes(range(1, TILES + 1))), os.close(feed)

    def paint(mount: str) -> None:
        while colour := os.read(numbers, 1):
            start = (colour[0] - 1) * TILE
            with open(f"{mount}/{name}", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
                view[start:start + TILE] = colour * TILE
                view.flush(start - start % mmap.PAGESIZE, TILE + start % mmap.PAGESIZE)

    requests = cost("master_requests_total", lambda: at_once([lambda mount=mount: paint(mount) for mount in M]))
    assert open(f"{M[0]}/{name}", "rb").read() == b"".join(bytes([1 + tile]) * TILE for tile in range(TILES))
    return requests / TILES


def main() -> bool:
    seconds = (WARMING_TASKS + WINDOWS * WINDOW_TASKS) // RATE + 4
    job = subprocess.Popen([BIN, "bench", "render", "--procs=32", "--in-turn", f"--rate={RATE}", f"--seconds={seconds}", "--textures=256", "--seed=1", *M], stdout=subprocess.PIPE, text=True)
    assert any(line.startswith("Rendering") for line in job.stdout)
    marks = [counts_after(WARMING_TASKS + number * WINDOW_TASKS, job) for number in range(WINDOWS + 1)]
    windows = [for_each_task(after - before) for before, after in itertools.pairwise(marks) if tasks_in(after) > tasks_in(before)]
    print(job.stdout.read()); assert job.wait() == 0
    least = {name: min(window[name] for window in windows) for name in USUAL}
    for name, count in least.items():
        print(f"{name}: {count:.1f}, usually {USUAL[name]}. By window:", *(f"{window[name]:.1f}" for window in windows))
    crowded = [count_crowded_frame(f"frame{number}") for number in range(FRAMES)]
    print("lock requests for a crowded tile:", *map(round, crowded), "at most", CROWDED_LIMIT)
    return statistics.median(crowded) > CROWDED_LIMIT or any(count > USUAL[name] * MARGIN for name, count in least.items())


M[:] = [f"{DIR}/mnt/{node}" for node in range(8)]
run(main, "--size", "8G", "--metrics")
