# needs: kind=waits cores=2 seconds=40
"""A fence agent takes 8 s to reach its power controller. A daemon is killed and started again, so its machine is spared and its locks move.
The agent that was already running is not ended, so it then cuts the power of the healthy node. The second time, the daemon that runs the agent is killed too.
Right: once a node has been let back in and has taken writes, no earlier run of the agent takes effect."""
from power import *
BEGAN, FIRED = "/dev/shm/began", "/dev/shm/fired"
del M[2:]


def trial(*also_killed):
    save(M[0] + "/scene", b"old"), attempt(os.unlink, BEGAN)
    os.kill(pid("node-0"), signal.SIGKILL); killed = time.time()
    until(lambda: os.path.exists(BEGAN)); print(f"the agent began after {time.time() - killed:.1f} s")
    signal_all(map(pid, also_killed), signal.SIGKILL), time.sleep(1); assert gw("up", DIR).returncode == 0
    save(M[0] + "/scene", b"new"); assert open(M[1] + "/scene", "rb").read() == b"new"
    assert not os.path.exists(FIRED); print(f"node-0 was back, and its write was read on node-1, after {time.time() - killed:.1f} s")
    if has_fired := within(12, lambda: os.path.exists(FIRED)): print(f"the agent cut a machine's power after {time.time() - killed:.1f} s")
    return has_fired


def main():
    use_agent(f"touch {BEGAN}; (sleep 8; touch {FIRED}) & wait")
    return trial() or trial("node-1")


run(main)
