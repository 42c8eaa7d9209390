# needs: kind=busy cores=4 seconds=15
"""A node with the least budget scans a tree, and its daemon's private memory passes that budget. Right: it stays within it."""
from watch import *
MEGABYTES, FILES = 16, 40_000
def scan():
    gw("bench", "populate", "--files", str(FILES), "--largest-directory", "1000", "--file-size", "0", *M[1:])
    for finder in [subprocess.Popen(["find", M[0], "-size", "+1G"], stderr=subprocess.DEVNULL) for _ in range(8)]: finder.wait()
def main():
    status, sizes, scanner = f"/proc/{pid('node-0')}/status", [], fork(scan)
    def is_over():
        sizes.extend(int(kilobytes) / 1024 for kilobytes in re.findall(r"RssAnon:\s*(\d+)", attempt(lambda: open(status).read())))
        return max(sizes) > MEGABYTES
    within(30, lambda: is_over() or os.waitpid(scanner, os.WNOHANG)[0])
    print(f"the daemon grew from {sizes[0]:.1f} to {max(sizes):.1f} MiB, and its budget is {MEGABYTES}")
    return max(sizes) > MEGABYTES
run(main, "--node-memory", f"{MEGABYTES}M")
