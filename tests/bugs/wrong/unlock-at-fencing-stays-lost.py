# needs: kind=waits cores=2 seconds=25
"""A program unlocks a whole file just as its node is cut off and fenced, so the unlock is still waiting for its master. It gets EIO, and has given the lock up.
But once the node is back, all its changes give EIO. Right: they work, as semantics.md says. With `control`, it unlocks after the node is back."""
from tools import *
def hold(lock, name):
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/unlock-at-fencing-stays-lost.md covers the bug.
    file = os.open(f"{M[0]}/{name}", os.O_RDWR); lock(file, fcntl.LOCK_EX); until(lambda: os.path.exists("/dev/shm/back" if sys.argv[1:] else "/dev/shm/cut"), 90)
    unlocked = attempt(lock, file, fcntl.LOCK_UN); until(lambda: os.path.exists("/dev/shm/back"), 90); time.sleep(6)
    changed = attempt(save, f"{M[0]}/{name}.data", b"x"); print(name, "unlock gave", unlocked, "and a later change", changed)
    return 77 if changed else 0
def main():
    locks = {"flock": fcntl.flock, "fcntl": fcntl.lockf}
    for name in locks: save(f"{M[1]}/{name}", b"")
    holders = [fork(lambda: hold(lock, name)) for name, lock in locks.items()]; time.sleep(1)
    ports = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout
    [address] = {line.split()[3].rsplit(":", 1)[0] for line in ports.splitlines() if f"pid={pid('node-0')}," in line}
    rule = lambda verb: [subprocess.run(["iptables", verb, "INPUT", side, address, "-j", "DROP"], check=True) for side in ("-s", "-d")]
    rule("-A"); open("/dev/shm/cut", "w"); time.sleep(10); rule("-D")
    until(lambda: len(logged("joined", "node-0")) > 1); open("/dev/shm/back", "w")
    return any([wait(it) for it in holders])
run(main)
