# needs: kind=busy cores=4 seconds=140
"""Two nodes at work stand still for just over 2 s, and wake as `fsck --repair --fence-crashed` ends its watch on the leases. Their first renewal falls between that watch and the plan,
and the plan is over before the next. The volume is sound, but the command says "this damage is beyond repair", or lists damage. Right: it says that the volume is in use."""
from tools import *
import random
CONFIG = "--config", DIR + "/cluster.toml"
def work(mount):
    name = lambda: f"{mount}/{random.randrange(4)}/{random.randrange(400):0200}"
    while True: attempt(save, name(), bytes(5000)), attempt(os.rename, name(), name()), attempt(os.unlink, name()), attempt(os.mkdir, name() + "d"), attempt(os.rmdir, name() + "d")
def main():
    for n in range(4): os.mkdir(f"{M[0]}/{n}")
    workers = [fork(lambda: random.seed() or work(mount)) for mount in M]; time.sleep(4); wrong = tries = 0; end = time.time() + 130
    while time.time() < end and not wrong:
        nodes = [pid("node-0"), pid("node-1")]; signal_all(nodes, signal.SIGSTOP); time.sleep(0.05); tries += 1
        repair = subprocess.Popen([BIN, "fsck", *CONFIG, "--repair", "--fence-crashed"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(pause := random.uniform(2.02, 2.15))
        signal_all(nodes, signal.SIGCONT); said = repair.communicate()[0]
        if "volume is in use" not in said and ": clean" not in said: print(f"{pause:.3f}", repair.returncode, said[:300].replace("\n", "|")); wrong += "beyond repair" in said or "problem" in said or "panic" in said
        time.sleep(1)
    signal_all(workers, signal.SIGKILL), [*map(wait, workers)]; print(wrong, "of", tries)
    assert gw("down", DIR).returncode == 0 and gw("fsck", *CONFIG).returncode == 0
    return wrong > 0
del M[2:]
run(main, "--size", "1G")
