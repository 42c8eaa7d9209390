# needs: kind=waits cores=2 seconds=4
"""A node hides the ends of its open files while its daemon is paused, and again once that has died. `FIONREAD` then counts as if they were empty.
Right: it counts what is left, whichever node last changed the size."""
from tools import *
def trial(node, fault):
    files = {}
    for changer, size in (None, 5000), (node, 9000), (2, 9001), (node, 3000), (2, 3001):
        save(M[2] + (name := f"/{node}-{size}"), bytes(5000)); files[size] = os.open(M[node] + name, os.O_RDONLY); os.read(files[size], 1000)
        if size > 5000: save(M[changer] + name, bytes(size))
        if size < 5000: os.truncate(M[changer] + name, size)
    os.kill(pid(f"node-{node}"), fault), until(lambda: all(kernels_size(file) >= 1 << 62 for file in files.values()))
    counts = {size - 1000: struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0] for size, file in files.items()}
    print(f"{fault.name}: what is left, and what FIONREAD gives: {counts}")
    return any(left != count for left, count in counts.items())
del M[3:]
run(lambda: trial(0, signal.SIGKILL) | trial(1, signal.SIGSTOP))
