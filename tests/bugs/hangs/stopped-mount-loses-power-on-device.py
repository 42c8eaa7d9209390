# needs: kind=waits cores=2 seconds=30
"""On a device that only an agent fences, one node dies as the master restarts, and its agent is slow. Meanwhile a healthy machine begins to mount, waits for the shards' rebuild,
and is stopped. The agent switches that machine off too. Right: it leaves, and keeps its power (P73)."""
from shared_device import *
RELEASE = "/dev/shm/release"
write_agent(f"test $GLOCKWORKS_NODE = node-1 && until test -e {RELEASE}; do sleep 0.1; done; echo $GLOCKWORKS_NODE >>{POWERED_OFF}")
nodes[0].terminate(); assert nodes[0].wait(80) == 0
for victim in nodes[1], servers[1]: victim.kill(), victim.wait()
daemon("master", "master", *CONFIG)
mount = lambda: daemon("node-0", "mount", M[0], "--name=node-0", "--config", f"{DIR}/0.toml")
stopped = mount(); until(lambda: logged(" joined ", "node-0") or logged("running the fence agent", "node-0")); assert not os.path.ismount(M[0])
stopped.terminate(), open(RELEASE, "w").close(), stopped.wait(80)
daemon("node-1", "mount", M[1], "--name=node-1", "--config", f"{DIR}/1.toml"), until(lambda: isinstance(attempt(os.listdir, M[1]), list), 60)
print("switched off:", off := attempt(lambda: open(POWERED_OFF).read()))
verdict("node-0" in off)
