# needs: kind=waits cores=2 seconds=15
"""Several nodes make files in one directory and delete them again, until they need no call for that. In a snapshot, the directory's time was from before the last deletion began.
Right: a change of its names changes a directory's times (P19)."""
from tools import *
VIEW = "/dev/shm/view"
def snapshot(*words): gw("snapshot", *words, "--config", DIR).check_returncode()


def main():
    subprocess.run(["sed", "-i", r"s/^\(# \)\?hold_seconds = .*/hold_seconds = 10/", DIR + "/cluster.toml"], check=True), os.mkdir(VIEW), os.mkdir(M[0] + "/frames")
    for _ in range(3):
        for number in range(30):
            paths = [f"{mount}/frames/{node}-{number}" for node, mount in enumerate(M)]
            for path in paths: save(path, b"")
            time.sleep(0.1 if number == 29 else 0); began = time.time()
            for path in paths: os.unlink(path)
        save(M[0] + "/other", b"commits the deletion"), snapshot("create", "monday"), snapshot("mount", "monday", VIEW)
        names, lag = os.listdir(VIEW + "/frames"), began - os.stat(VIEW + "/frames").st_mtime
        subprocess.run(["umount", VIEW], check=True), snapshot("delete", "monday")
        print(f"it has {names}, and its time is {lag:.3f} s before the deletions")
        # The snapshot's own time is a file's, by a clock that ticks only every few milliseconds.
        if len(names) < len(M) and lag > 0.05: return True


run(main, "--size", "1G")
