# needs: kind=waits cores=2 seconds=15
"""The nodes crash after they have made and synced files in a hot directory. They start again, leave cleanly, and their slots rot. The directory still lists those slots,
so a repair says that it gives up changes to its names, though every name is there. Right: it reports no loss."""
from holders import *
FILES = 300


def main():
    os.mkdir(M[0] + "/frames"); nodes = [f"node-{node}" for node in range(len(M))]; slots = list(map(slot_of, nodes))
    def make(node):
        for number in range(FILES): os.mknod(f"{M[node]}/frames/{node}-{number}")
        os.listdir(M[node] + "/frames"), os.fsync(os.open(M[node] + "/frames", os.O_RDONLY))
    assert not any(wait(child) for child in [fork(lambda: make(node)) for node in range(len(M))])
    daemons = list(map(pid, nodes)); signal_all(daemons, signal.SIGKILL), until(lambda: all(map(is_dead, daemons)))
    start(), until(lambda: len(logged("fencing done")) >= len(M)), leave_only_the_store()
    for slot in slots: flip((16 << 20) + slot * 512 + 100)
    gw("up", DIR, "--only", "etcd-0").check_returncode()
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout, repair.stderr); assert "Repaired" in repair.stdout
    start(); assert len(os.listdir(M[0] + "/frames")) == FILES * len(M)
    return "give up any last changes to its names" in repair.stdout


run(main, "--size", "1G")
