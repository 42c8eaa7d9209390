# needs: kind=waits cores=2 seconds=45
"""A command that has joined the cluster is given a dead node to fence, and is stopped while its slow fence agent runs. The node comes back with proof.
The command is fenced without losing its power, so its run goes on, and cuts the power of the healthy node. Right: that run has ended before the node serves."""
from power import *
BEGAN, GO_ON, FIRED = "/dev/shm/began", "/dev/shm/go-on", "/dev/shm/fired"
del M[1:]
def main():
    use_agent(f"touch {BEGAN}; until test -e {GO_ON}; do sleep 0.1; done; touch {FIRED}"); save(M[0] + "/scene", b"old")
    bench = subprocess.Popen([BIN, "bench", "locks", "--config", DIR, "--nodes", "1", "--rate", "10", "--seconds", "300"])
    until(lambda: logged("client-0")); time.sleep(3)
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: os.path.exists(BEGAN)); os.kill(bench.pid, signal.SIGSTOP)
    start(), save(M[0] + "/scene", b"new"); assert not os.path.exists(FIRED)
    open(GO_ON, "w").close()
    return within(3, lambda: os.path.exists(FIRED))
run(main, "--size", "1G")
