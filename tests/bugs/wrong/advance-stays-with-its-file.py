# needs: kind=waits cores=2 seconds=30
"""Two nodes only read holes of a hot sparse file through writable mappings, and close it. The blocks that its host has advanced stay with it. Or they go back with those of an `fallocate`,
or while a job still has their pages, whose stores are then lost as the volume fills. Right: a file that is only read stays sparse, and what was allocated or mapped keeps its room."""
from tools import *
SIZE = 64 << 20
def main():
    blocks = lambda name: os.stat(M[2] + name).st_blocks * 512
    # A host advances a whole stretch only from groups that it has, and a small volume has small ones.
    for node, top in enumerate(M): save(f"{top}/other-{node}", bytes(1 << 20))
    for name in "/read", "/allocated", "/mapped":
        save(M[2] + name, b""), os.truncate(M[2] + name, SIZE)
        files = [os.open(top + name, os.O_RDWR) for top in M[:2]]
        for file in files * 4: os.utime(file)
        views = [mmap.mmap(file, SIZE) for file in files]
        assert views[0][1 << 20] == views[1][10 << 20] == 0 and blocks(name) >= 16 << 20, f"there was no advance, but {blocks(name)} bytes"
        if name == "/allocated": os.posix_fallocate(files[0], 2 << 20, 1 << 20)
        if name == "/mapped": bring_in(kept_view := views.pop(0), 4 << 20)
        for view in views: view.close()
        for file in files: os.close(file)
    ends = time.time() + 60
    while blocks("/read") > 8192 and time.time() < ends: time.sleep(0.2)
    time.sleep(5)   # two more reviews, in which the others' blocks could go
    print("afterwards:", blocks("/read"), blocks("/allocated"), blocks("/mapped"))
    filler = os.open(M[2] + "/filler", os.O_CREAT | os.O_WRONLY)
    for step in 16 << 30, 256 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    kept_view[:4 << 20] = b"x" * (4 << 20); error = attempt(kept_view.flush, 0, 4 << 20)
    stored = os.pread(os.open(M[2] + "/mapped", os.O_RDONLY), 4 << 20, 0).count(b"x"); print(f"on the full volume, msync gave {error} and kept {stored} bytes")
    return blocks("/read") > 8192 or blocks("/allocated") < 1 << 20 or stored < 4 << 20
del M[3:]
run(main, "--size", "256G")
