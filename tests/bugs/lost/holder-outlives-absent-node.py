# needs: kind=waits cores=2 seconds=35
"""A program holds a lock on each of five nodes. They are stopped, killed, frozen, cut off and revoked, and none comes back. Another node gets each lock, and the old holders live on.
Right: each is killed, and a reader of the same file beside it is not."""
from holders import *
REVOKED = "/dev/shm/revoked"
def program(top, name, holds):
    file = os.open(f"{top}/{name}", os.O_RDWR)
    if holds: fcntl.flock(file, fcntl.LOCK_EX)
    idle(f"{name}.{holds}")
def main():
    command = lambda *words: subprocess.run([BIN, *words], cwd=DIR, check=True, capture_output=True, umask=0o22)
    command("certify", "revoked", REVOKED), os.mkdir(REVOKED + "/mnt")
    subprocess.Popen([BIN, "mount", "mnt", "--name", "revoked"], cwd=REVOKED, stderr=open(DIR + "/log/revoked.log", "w")), until(lambda: os.path.ismount(REVOKED + "/mnt"))
    faults = {"stopped": lambda: stop("node-0"), "killed": lambda: os.kill(pid("node-1"), signal.SIGKILL), "frozen": lambda: os.kill(pid("node-2"), signal.SIGSTOP),
              "cut": lambda: cut_off("node-3"), "revoked": lambda: command("revoke", "revoked")}
    for name, top in zip(faults, [*M[:4], REVOKED + "/mnt"]):
        save(f"{M[4]}/{name}", b"")
        for holds in True, False: fork(lambda: program(top, name, holds)), marker(f"{name}.{holds}")
    for name, fault in faults.items(): file = os.open(f"{M[4]}/{name}", os.O_RDWR); fault(), fcntl.flock(file, fcntl.LOCK_EX), os.close(file)
    living, end = lambda holds: [name for name in faults if not is_dead(marker(f"{name}.{holds}"))], time.time() + 45
    while living(True) and time.time() < end: time.sleep(0.2)
    print("holders that live:", living(True)); time.sleep(2); assert living(False) == list(faults)
    return living(True)
M.append(f"{DIR}/mnt/4")
run(main, "--size", "1G")
