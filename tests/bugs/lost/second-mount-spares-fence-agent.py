# needs: kind=waits cores=2 seconds=12
"""A farm has a fence agent, and one machine has the volume mounted twice, under one name and address. The first mount's three processes are killed together.
The second mount is taken for the first one's return, so the locks move with no run of the agent, and a mapping shows old data for good.
Right: the agent has run before another node can write."""
from power import *
CONFIG, SECOND = DIR + "/cluster.toml", "/dev/shm/second"


def main():
    use_agent(f"touch {POWERED_OFF}"), stop("node-0"); first = start_traced("node-0"); save(M[1] + "/scene", b"old")
    address = open(DIR + "/run/node-0.ip").read().strip(); os.mkdir(SECOND)
    subprocess.Popen([BIN, "mount", SECOND, "--read-only", "--name", "node-0", "--address", address, "--config", CONFIG], stderr=subprocess.DEVNULL)
    until(lambda: os.path.exists(SECOND + "/scene"))
    view = mmap.mmap(os.open(M[0] + "/scene", os.O_RDONLY), 3, prot=mmap.PROT_READ); assert view[:3] == b"old"
    assert not os.path.exists(POWERED_OFF)
    signal_all(first, signal.SIGSTOP), signal_all(first[::-1], signal.SIGKILL), save(M[1] + "/scene", b"new")
    return not os.path.exists(POWERED_OFF)


run(main)
