# needs: kind=waits cores=4 seconds=18
"""One user keeps hundreds of the daemon's searches for pinned pages blocked. A filter holds their reads of memory here, as memory that is mapped from a stalled
file system would. Another user's direct read into a mapping is then not found, and meets a flood of stores. Right: the store is kept, or `msync` fails."""
from pins import *
USER, READS = 54321, 1100
def attack(source):
    mapping = create("decoy")
    for _ in range(READS): threading.Thread(target=attempt, args=[os.preadv, source, [bytearray(1)], 0]).start()
    flood(mapping), mapping.flush(), time.sleep(400)             # which starts the searches
def read_plainly(source, mapping):                               # a look at this call reads no memory, and so does not meet the filter
    libc.pread(source, ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(len(NEW)), ctypes.c_long(0))
def flood_in_a_child(mapping):                                   # so that this process can serve the filter meanwhile
    def work():
        for _ in range(2): flood(mapping); attempt(mapping.flush)
    wait(fork(work))
def main():
    held = []
    def is_attackers(thread, file):
        path = os.readlink(f"/proc/{thread}/fd/{file}").split("/")
        return path[-1] == "mem" and f"Uid:\t{USER}" in open(f"/proc/{path[-2]}/status").read()
    stop("node-0")
    intercept(17, lambda thread, arguments, answer: held.append(answer) if attempt(is_attackers, thread, arguments[0]) is True else answer())
    assert gw("up", DIR).returncode == 0
    start_source(), os.chmod(M[0], 0o777); source = os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    attacker = fork(lambda: attack(source), USER); until(lambda: len(held_reads) == READS); held_reads.clear()
    until(lambda: held); synced, page = pinned("frame", read_plainly, flood_in_a_child)
    print(f"with {len(held)} searches held, the sync {'succeeded' if synced else 'failed'} and the store was {'kept' if page == KEPT else 'lost'}")
    return synced and page != KEPT
run(main, "--node-memory", "64M")
