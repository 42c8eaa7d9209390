# needs: kind=waits cores=2 seconds=40
"""The volume fills while a job has pages of a hot sparse frame. The job stores to every sixteenth page and closes the frame, which then keeps a block for every page, since its host has filled the advance with zeros.
Right: the blocks of pages that were not stored to go back. With CONTROL=1 the volume has room."""
from tools import *
PAGE, SIZE = 4096, 16 << 20
def main():
    blocks = lambda: os.stat(M[2] + "/frame").st_blocks * 512
    # A host advances a whole stretch only from groups that it has.
    for node, top in enumerate(M): save(f"{top}/other-{node}", bytes(1 << 20))
    save(M[2] + "/frame", b""), os.truncate(M[2] + "/frame", SIZE)
    files = [os.open(top + "/frame", os.O_RDWR) for top in M[:2]]
    for file in files * 4: os.utime(file)
    view = mmap.mmap(files[0], SIZE); bring_in(view)
    for top in [] if os.environ.get("CONTROL") else M * 2:
        filler = os.open(top + "/filler", os.O_CREAT | os.O_WRONLY)
        for step in 16 << 30, 256 << 20, 1 << 20, PAGE:
            while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
        os.close(filler)
    for at in range(0, SIZE, 16 * PAGE): view[at] = 1
    view.flush(), view.close()
    for file in files: os.close(file)
    with contextlib.suppress(TimeoutError): until(lambda: blocks() < SIZE // 4, 20)
    with open(M[2] + "/frame", "rb") as reader: assert reader.read().count(1) == SIZE // (16 * PAGE)
    print(f"{SIZE // 16} bytes of pages were stored to, and the frame keeps {blocks()}")
    return blocks() >= SIZE // 4
del M[3:]
run(main, "--size", "256G")
