# needs: kind=waits cores=2 seconds=12
"""A rename replaces a job's working directory, and a fencing undoes that. The directory is back, but on that node it stays dead:
it lists as empty. Right: the rename is not undone, or every node sees the same."""
from rig import *


def main():
    for attempt in range(3):
        work, spare = f"/work-{attempt}", f"/spare-{attempt}"
        os.mkdir(M[1] + work), os.mkdir(M[1] + spare), os.fsync(os.open(M[1], os.O_RDONLY))
        subprocess.Popen(["sleep", "100"], cwd=M[1] + work)
        os.rename(M[1] + spare, M[1] + work)
        os.kill(pid("node-1"), signal.SIGSTOP), gw("fence", "node-1", "--config", DIR), os.kill(pid("node-1"), signal.SIGCONT)
        is_undone = os.path.exists(M[0] + spare)
        os.mknod(M[0] + work + "/frame"), time.sleep(3)
        lists = [os.listdir(top + work) for top in M]
        print(f"the rename was undone: {is_undone}; the nodes list {lists}")
        if lists != [["frame"]] * len(M):
            return True


del M[2:]
run(main)
