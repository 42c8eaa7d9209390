# needs: kind=waits cores=2 seconds=6
"""A program holds a lock, and starts another user's job, which closes the descriptor and never touches the volume. The node is fenced, and kills both.
Right: the job goes on (P262, as it was first written)."""
from holders import *
def hold():
    file = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_EX)
    fork(lambda: os.close(file) or idle("job"), 1001), time.sleep(400)
def main():
    holder = fork(hold); job = marker("job"); lose_locks(); assert was_killed(holder, "fcntl lock")
    return was_killed(job, "fcntl lock")
del M[2:]
run(main, "--size", "1G")
