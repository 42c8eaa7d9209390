# needs: kind=waits cores=2 seconds=15
"""The volume has long been full. A job maps a sparse file, and `cat` reads that file on the same node. The job then fills its mapping, gets no SIGBUS and ends with 0. All its stores are dropped.
Right (P52, and "Limits and damage" in the semantics): SIGBUS, as with CONTROL=1, which leaves out the `cat`."""
from tools import *
SIZE = 2 << 20
def job():
    view = mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), SIZE)
    if not os.environ.get("CONTROL"): subprocess.run(["cat", M[0] + "/frame"], stdout=subprocess.DEVNULL, check=True)
    view[:] = b"x" * SIZE
def main():
    save(M[0] + "/frame", b""), os.truncate(M[0] + "/frame", SIZE); filler = os.open(M[1] + "/filler", os.O_CREAT | os.O_WRONLY)
    for pause in 8, 0:   # by then every node's counts show it
        for step in 64 << 20, 1 << 20, 4096:
            while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
        time.sleep(pause)
    end, kept = wait(fork(job)), open(M[1] + "/frame", "rb").read().count(b"x")
    print(f"the job ended with {end}, and {kept} of {SIZE} bytes are kept"); assert end in (0, -signal.SIGBUS)
    return end == 0 and kept < SIZE
del M[2:]
run(main, "--size", "1G")
