# needs: kind=waits cores=2 seconds=10
"""Root's launcher has a log on the volume, which its jobs inherit as their output. One user's job locks its output, and ends. Later the node is fenced.
From then on the launcher and every job of every user, even one with another output, get EIO from each change anywhere on the volume.
Right: a user with no rights fails no other user's call. Only the log's handle is broken. With `control`, the job takes no lock."""
from tools import *
def main():
    os.chmod(M[1], 0o777); log = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o600); os.fsync(log)
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/lost-lock-stops-launchers-jobs.md covers the bug.
    assert subprocess.run(["true"] if sys.argv[1:] else ["flock", "1"], stdout=log, user=1001).returncode == 0
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1); time.sleep(6)
    job = subprocess.run(["touch", M[0] + "/result"], user=1002, capture_output=True, text=True); print("another user's job:", job.returncode, job.stderr)
    return "Input/output" in job.stderr
run(main)
