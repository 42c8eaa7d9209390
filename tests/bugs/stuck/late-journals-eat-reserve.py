# needs: kind=busy cores=4 seconds=15
"""The store's own disk fills, and then more nodes mount, and overwrite and sync files that exist. Nothing has counted their sparse journals, which use up
the store's reserve, and commits wait for good. Right (docs/block-store.md): "Reads, overwrites, deletions, leases and fencing go on"."""
from watch import *
M[:] = [f"{DIR}/mnt/{n}" for n in range(7)]
os.makedirs(DIR + "/store", 0o755)
subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=800m,mode=700", "tmpfs", DIR + "/store"])
def main():
    for n in range(len(M)): save(f"{M[0]}/checkpoint-{n}", bytes(32768))
    late = [f"node-{n}" for n in range(1, len(M))]; signal_all(map(pid, late), signal.SIGTERM)
    until(lambda: all(logged(" left ", node) for node in late)); time.sleep(1.5)
    assert subprocess.run(["dd", "if=/dev/zero", f"of={M[0]}/cache", "bs=1M", "count=900", "conv=fsync"], capture_output=True).returncode
    up = gw("up", DIR); assert up.returncode == 0, up.stderr
    confirmed, end = Figures(1), time.time() + 20
    def render(n):
        file = os.open(f"{M[n]}/checkpoint-{n}", os.O_RDWR)
        while True: os.pwrite(file, os.urandom(32768), 0), os.fsync(file); confirmed[0] = time.time()
    confirmed[0] = time.time(); silence = lambda: time.time() - confirmed[0]
    renders = [fork(lambda: render(n)) for n in range(len(M))]
    while time.time() < end and silence() < 5: time.sleep(0.1)
    quiet, left = silence(), attempt(os.path.getsize, DIR + "/store/reserve"); signal_all(renders, signal.SIGKILL)
    print(f"no fsync has returned for {quiet:.1f} s; the reserve has {left} bytes left")
    return quiet >= 5 and left == 0
run(main)
