# needs: kind=waits cores=2 seconds=25
"""On a farm of one machine, a node with a /run of its own is frozen. The masters and etcd then die, and etcd comes back empty, so a new era begins.
Right (P3): another node's fsynced write waits until that node shows no old page, and no longer."""
from proofs import *
from power import Program, lose_the_view, mapping
APART = "/dev/shm/apart"


def main():
    save(M[0] + "/scene", b"old"), os.mkdir(APART), subprocess.run(["mount", "--make-shared", "/dev/shm"], check=True)
    command = [BIN, "mount", APART, "--name", "apart", "--config", DIR]
    subprocess.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", 'mount -t tmpfs none /run && exec "$@"', "sh", *command],
                     stderr=subprocess.DEVNULL, env={**os.environ, "RIG_MARK": "apart"})
    until(lambda: os.path.exists(APART + "/scene"))
    reader = Program(lambda: mapping(APART + "/scene")); assert reader.first == "old"
    machine = [int(it.split("/")[2]) for it in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=apart" in attempt(lambda: open(it, errors="replace").read())]

    signal_all(machine, signal.SIGSTOP), lose_the_view()
    change = Change(save, M[0] + "/scene", b"new"); is_stale = change.is_done and reader.sees() == "old"
    signal_all(machine, signal.SIGCONT), change.must_end()
    return is_stale


use_nodes(1)
run(main, "--size", "1G")
