# needs: kind=waits cores=2 seconds=10
"""A node's daemon is paused until the ends of its open files are hidden, and perhaps until it is fenced. It then serves again, but leaves those that are open only
for reading hidden. So it hears of no growth, and `FIONREAD` counts from the old size for good. Right: it soon follows the file again."""
from proofs import *
def left_in(file): return struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0]
def trial(node, is_fenced):
    names = [f"/{node}-{n}" for n in range(40)]
    for name in names: save(M[2] + name, bytes(100))
    files = [os.open(M[node] + name, os.O_RDONLY) for name in names]
    expect_no_proof(), os.kill(pid(f"node-{node}"), signal.SIGSTOP), until(lambda: all(kernels_size(file) >= 1 << 62 for file in files))
    if is_fenced: save(M[2] + names[0], bytes(200))
    os.kill(pid(f"node-{node}"), signal.SIGCONT)
    with contextlib.suppress(TimeoutError): until(lambda: all(kernels_size(file) < 1 << 62 for file in files), 30)
    for name in names: save(M[2] + name, bytes(300))
    print("of 300 bytes, FIONREAD gives", counts := set(map(left_in, files)))
    return counts != {300}
del M[3:]
run(lambda: trial(0, False) or trial(1, True))
