# needs: kind=busy cores=4 seconds=14
"""`fsck --repair --fence-crashed` is run while nodes that the operator has overlooked are still at work. The volume is sound, but the command listed damage,
or said "this damage is beyond repair ... format the disk", or panicked. Right (`fsck --help`): it says only that the volume is in use."""
from tools import *
import random
CONFIG = "--config", DIR + "/cluster.toml"
def work(mount):
    name = lambda: f"{mount}/{random.randrange(4)}/{random.randrange(200):060}"
    while True: attempt(save, name(), bytes(5000)), attempt(os.rename, name(), name()), attempt(os.unlink, name())
def main():
    for n in range(4): os.mkdir(f"{M[0]}/{n}")
    workers = [fork(lambda: random.seed() or work(mount)) for mount in M]; time.sleep(2)
    answers = [gw("fsck", *CONFIG, "--repair", "--yes", "--fence-crashed") for _ in range(3)]
    for answer in answers: print(answer.returncode, answer.stdout[:250], answer.stderr[:250])
    signal_all(workers, signal.SIGKILL), [*map(wait, workers)]
    assert gw("down", DIR).returncode == 0 and gw("fsck", *CONFIG).returncode == 0 and all(answer.returncode for answer in answers)
    return any(answer.stdout or "the volume is in use" not in answer.stderr for answer in answers)
del M[2:]
run(main, "--size", "1G")
