# needs: kind=waits cores=2 seconds=4
"""A file is made in a hot directory, the directory is fsynced, and the node crashes. The file's times are then from before it was made. Right: they are those of its making."""
from tools import *
def main():
    os.mkdir(M[1] + "/out")
    def render(n):
        for frame in range(10**6): save(f"{M[n]}/out/{n}-{frame}", b""), time.sleep(0.005)
    others, times = [fork(lambda: render(n)) for n in (1, 2)], {}; time.sleep(1)
    for n in range(60):
        file = os.open(f"{M[0]}/out/ours-{n}", os.O_CREAT | os.O_WRONLY, 0o644); times[n] = os.fstat(file).st_mtime; time.sleep(0.02)
    os.fsync(os.open(M[0] + "/out", os.O_RDONLY))
    os.kill(pid("node-0"), signal.SIGKILL), signal_all(others, signal.SIGKILL), until(lambda: logged("member removed", "master"))
    early = [round(gap, 3) for n, was in times.items() if (gap := was - os.stat(f"{M[3]}/out/ours-{n}").st_mtime) > 0]
    print(len(early), "of 60 files have an earlier time than before the crash, by these seconds:", early[:8])
    return early
run(main)
