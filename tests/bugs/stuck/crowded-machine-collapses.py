# needs: kind=busy cores=4 seconds=22
"""Sixteen nodes share two cores with 4,000 idle threads, and each stores to a new page of a mapping now and then. Each daemon then reads about
all of those threads every second, which under load leaves no processor for the farm. Right: after its first search, a daemon seldom does.
The script counts the daemons' reads and not their time, so a busy machine cannot make it show."""
from watch import *
NODES, THREADS, PAGE = 16, 4000, 4096
def reads(): return sum(int(line.split()[1]) for node in range(NODES) for line in open(f"/proc/{pid(f'node-{node}')}/io") if line.startswith("syscr"))
def store_for(seconds, mappings, pages):
    end = time.monotonic() + seconds
    for page in pages:
        for mapping in mappings: mapping[page * PAGE] = 1; mapping.flush()
        if time.monotonic() > end: return
        time.sleep(0.5)
def main():
    threading.stack_size(64 << 10); never = threading.Event()
    for _ in range(THREADS): threading.Thread(target=never.wait, daemon=True).start()
    mappings, pages = [], iter(range(64))
    for node, mount in enumerate(M):
        file = os.open(f"{mount}/mapped-{node}", os.O_CREAT | os.O_RDWR); os.ftruncate(file, 64 * PAGE); mappings.append(mmap.mmap(file, 0))
    store_for(8, mappings, pages)
    before = reads(); store_for(8, mappings, pages)
    each = (reads() - before) / NODES / THREADS
    print(f"each daemon made {each:.1f} reads for each thread of the machine")
    return each > 5
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
use_nodes(NODES)
run(main)
