# needs: kind=busy cores=4 seconds=5
"""The store's own disk cannot read one block, the header of a group that nobody has used, and the volume fills. A program stores to 8 MiB of a sparse file's mapping.
Each page then makes a search for room of its own, so another node's read of the file gives EIO after 25 s. And a write does not wait for the room that a truncate has just made.
Right (P13, P52): the stores fail at once, the other node reads the file, and the write succeeds."""
from bad_block import *
SIZE = 8 << 20
def timed(what, call):
    began = time.time(); found = attempt(call); print(f"{what} gave {found} after {time.time() - began:.1f} s"); return found
def main():
    slots, map_blocks, groups, group_blocks = struct.unpack_from("<4I", peek(0), 32)
    home = int(f"{slot_of('node-0'):032b}"[::-1], 2) * groups >> 32
    start_store_with_bad_block(journal(slots) + (map_blocks + (home + 8) * group_blocks) * 4096)
    save(M[0] + "/old", bytes(1 << 20)), save(M[0] + "/mapped", b"synced"), os.truncate(M[0] + "/mapped", SIZE)
    view = mmap.mmap(os.open(M[0] + "/mapped", os.O_RDWR), SIZE); bring_in(view)
    fill, size = os.open(M[0] + "/fill", os.O_CREAT | os.O_RDWR), 0
    for step in (8 << 20, 1 << 20, 4096):
        while not attempt(os.posix_fallocate, fill, size, step): size += step
    os.truncate(M[0] + "/old", 0); rewritten = timed("a write into freed room", lambda: save(M[0] + "/old", bytes(1 << 19)))
    view[4096:] = b"x" * (SIZE - 4096)
    found = timed("a read on the other node", lambda: open(M[1] + "/mapped", "rb").read(6)); timed("msync", view.flush)
    print(len(logged("a sector cannot be read")), "log lines;", len(logged("joined", "node-0")), "joins")
    return bool(rewritten) or found != b"synced"
del M[2:]
run(main, "--size", "1G")
