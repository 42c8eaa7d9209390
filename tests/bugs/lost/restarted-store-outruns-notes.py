# needs: kind=waits cores=2 seconds=20
"""After a crash of everything an old copy of the store starts five times, as in a loop of crashes, and only then the farm. The copy was believed.
This one is also from before the store's last start, so it has never heard of the run that the masters have noted. Right: it is refused, by any two masters."""
from going_back import *
STORE, OLD = DIR + "/store", "/dev/shm/old"
def copy(source, target): subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)
def start_store(): gw("up", DIR, "--only", "store").check_returncode()
def take_copy(): kill_together(["store"]), copy(STORE, OLD), start_store()
def main():
    sync_and_crash(take_copy, ["store"]), copy(OLD, STORE)
    for _ in range(4): start_store(), kill_together(["store"])
    KEEPERS.remove("master-0")
    return is_believed(["store"])
run(main, "--size", "1G")
