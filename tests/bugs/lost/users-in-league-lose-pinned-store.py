# needs: kind=waits cores=4 seconds=20
"""Four users together block all the searches for pinned pages that their block of user numbers may have. A filter holds the daemon's reads of their memory here, as memory
that is mapped from a stalled file system would. The look at another user's direct read into a mapping then never begins, and a flood of stores comes. Right: the store is kept, or `msync` fails."""
from pins import *
USERS, READS = range(54321, 54325), 40
def attack(source):
    mapping = create(f"decoy-{os.getuid()}")
    for _ in range(READS): threading.Thread(target=attempt, args=[os.preadv, source, [bytearray(1)], 0]).start()
    mapping[0] = 1; mapping.flush(), time.sleep(400)             # a page that is retained for long starts the searches
def read_plainly(source, mapping):                               # a look at this call reads no memory, and so does not meet the filter
    libc.pread(source, ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(len(NEW)), ctypes.c_long(0))
def flood_in_a_child(mapping):                                   # so that this process can serve the filter meanwhile
    def work():
        for _ in range(2): flood(mapping); libc.sync_file_range(os.open(M[0] + "/frame", os.O_RDONLY), ctypes.c_long(0), ctypes.c_long(0), 7)
    wait(fork(work))
def main():
    held = []
    def is_attackers(thread, file):
        path = os.readlink(f"/proc/{thread}/fd/{file}").split("/")
        return path[-1] == "mem" and int(re.search(r"Uid:\t(\d+)", open(f"/proc/{path[-2]}/status").read())[1]) in USERS
    stop("node-0")
    intercept(17, lambda thread, arguments, answer: held.append(answer) if attempt(is_attackers, thread, arguments[0]) is True else answer())
    assert gw("up", DIR).returncode == 0
    start_source(), os.chmod(M[0], 0o777); source = os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    for user in USERS: fork(lambda: attack(source), user)
    until(lambda: len(held_reads) == READS * len(USERS)); held_reads.clear()
    until(lambda: len(held) >= 128); synced, page = pinned("frame", read_plainly, flood_in_a_child)
    print(f"with {len(held)} searches held, the sync {'succeeded' if synced else 'failed'} and the store was {'kept' if page == KEPT else 'lost'}")
    return synced and page != KEPT
run(main, "--node-memory", "64M")
