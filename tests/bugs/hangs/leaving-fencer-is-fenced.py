# needs: kind=waits cores=2 seconds=30
"""A node is stopped just before it replays a dead node's journal, to a slow disk. It gives up and is fenced. Right: it leaves (P112)."""
from holders import *
PWRITE = 18


def start_slow_store():
    def work(): intercept(PWRITE, lambda thread, arguments, answer: threading.Timer(0.02, answer).start()), gw("up", DIR, "--only", "store"), idle("store")
    gw("down", DIR).check_returncode(), fork(work), marker("store"), start()


def main():
    start_slow_store()
    for turn in range(5):
        fencings = lambda: set(logged("fencing a dead member"))
        earlier, folder = fencings(), f"{M[0]}/{turn}"; os.mkdir(folder)
        for number in range(1500): os.mknod(f"{folder}/{number}")
        assert wait(fork(lambda: os.fsync(os.open(folder, os.O_RDONLY)))) == 0
        os.kill(pid("node-0"), signal.SIGKILL), until(lambda: fencings() - earlier)
        fencer = (fencings() - earlier).pop().split(".")[0]; daemon = pid(fencer)
        time.sleep(turn * 0.04), os.kill(daemon, signal.SIGTERM), until(lambda: is_dead(daemon), 80)
        if ends := [line for line in logged("this incarnation is over", fencer) if "fenced from the disk" in line]: return print(*ends) or True
        start()


del M[3:]
run(main, "--size", "1G")
