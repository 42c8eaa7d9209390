# needs: kind=waits cores=2 seconds=12
"""On a farm with a fence agent, a command that has joined the cluster is killed. Its name is no machine's, so the agent fails.
Right: the agent is not run, since the disk has fenced the command and it has no pages, and its fencing ends."""
from power import *
M.clear()
def main():
    path = f"{DIR}/cluster.toml"; configure(write_agent("false"))
    assert gw("up", DIR, "--nodes", "2").returncode == 0
    bench = subprocess.Popen([BIN, "bench", "locks", "--config", path, "--nodes", "1", "--rate", "100", "--seconds", "60"])
    until(lambda: logged("client-0")); time.sleep(3); bench.kill()
    until(lambda: logged("fencing done") or logged("the fence agent failed"))
    print(*logged("fencing done"), *logged("the fence agent failed"), sep="\n")
    return logged("the fence agent failed")
run(main)
