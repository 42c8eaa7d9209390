# needs: kind=waits cores=2 seconds=25
"""Two nodes only read holes of a hot sparse file through writable mappings, and close it. All the nodes that know it are killed before its host has given its advances back. The file keeps them, though it is read again and nobody maps it.
Right: a file that is only read stays sparse. With CONTROL=1 nobody is killed."""
from tools import *
SIZE, STRETCH = 128 << 20, 16 << 20
def keeps_blocks() -> bool:
    name = "/frame"
    blocks = lambda: os.stat(M[2] + name).st_blocks * 512
    save(M[2] + name, b""), os.truncate(M[2] + name, SIZE)
    files = [os.open(top + name, os.O_RDWR) for top in M[:2]]
    for file in files * 4: os.utime(file)
    views = [mmap.mmap(file, SIZE) for file in files]
    for number in range(SIZE // STRETCH): assert views[number % 2][number * STRETCH + (1 << 20)] == 0
    assert blocks() >= STRETCH, f"there was no advance, but {blocks()} bytes"
    for view in views: view.close()
    for file in files: os.close(file)
    # A withdrawal that came after the crash would make the next host look at the advances.
    time.sleep(0.5)
    if not os.environ.get("CONTROL"): [os.kill(pid(f"node-{node}"), signal.SIGKILL) for node in range(3)], until(lambda: gw("up", DIR).returncode == 0 and attempt(blocks) != "ENOTCONN", 120)
    with open(M[2] + name, "rb") as reader: assert reader.read() == bytes(SIZE)
    with contextlib.suppress(TimeoutError): until(lambda: blocks() < STRETCH, 15)
    print(f"the file keeps {blocks()} bytes")
    return blocks() >= STRETCH
def main():
    # A host advances a whole stretch only from groups that it has.
    for node, top in enumerate(M): save(f"{top}/other-{node}", bytes(1 << 20))
    return keeps_blocks()
del M[3:]
run(main, "--size", "256G")
