# needs: kind=busy cores=4 seconds=8
"""A small store's own disk fills, and then more nodes mount than its reserve has MiB. Even their short journals use the reserve up, and some nodes' commits wait for good.
Right (docs/block-store.md): "Reads, overwrites, deletions, leases and fencing go on"."""
from tools import *
NODES = 32
os.makedirs(DIR + "/store", 0o755)
subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=72m,mode=700", "tmpfs", DIR + "/store"])
def main():
    for n in range(NODES): save(f"{M[0]}/checkpoint-{n}", bytes(32768))
    assert subprocess.run(["dd", "if=/dev/zero", f"of={M[0]}/cache", "bs=1M", "count=100", "conv=fsync"], capture_output=True).returncode
    up = gw("up", DIR, "--nodes", str(NODES)); assert up.returncode == 0, up.stderr
    confirmed, end = memoryview(mmap.mmap(-1, 8 * NODES)).cast("d"), time.time() + 20
    def render(n):
        file = os.open(f"{DIR}/mnt/{n}/checkpoint-{n}", os.O_RDWR)
        while True: os.pwrite(file, os.urandom(32768), 0), os.fsync(file); confirmed[n] = time.time()
    for n in range(NODES): confirmed[n] = time.time()
    silence = lambda: time.time() - min(confirmed)
    renders = [fork(lambda: render(n)) for n in range(NODES)]
    while time.time() < end and silence() < 5: time.sleep(0.1)
    quiet, left = silence(), attempt(os.path.getsize, DIR + "/store/reserve"); signal_all(renders, signal.SIGKILL)
    print(f"one node's fsync has waited for {quiet:.1f} s; the reserve has {left} bytes left")
    return quiet >= 5 and left == 0
del M[1:]
run(main, "--size", "8G")
