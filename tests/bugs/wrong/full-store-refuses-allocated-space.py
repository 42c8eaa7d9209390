# needs: kind=waits cores=2 seconds=4
"""`fallocate` sets no space aside on the store's own disk. When that fills, a write into allocated space gives ENOSPC. Right: it succeeds, or `fallocate` fails."""
from tools import *
os.makedirs(DIR + "/store", 0o755), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "tmpfs", DIR + "/store"], check=True)
def main():
    file = os.open(M[0] + "/movie", os.O_CREAT | os.O_WRONLY)
    if refusal := attempt(os.posix_fallocate, file, 0, 700 << 20): return print("fallocate gave", refusal)
    def fill():
        for _ in range(700): os.write(file, b"x" * (1 << 20))
        os.fsync(file)
    answer = attempt(fill); print("writing what was allocated gave", answer or "no error")
    assert answer in (None, "ENOSPC")
    return answer
run(main, "--size", "4G")
