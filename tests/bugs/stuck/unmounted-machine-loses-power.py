# needs: kind=waits cores=2 seconds=25
"""On a device that only an agent fences, a node unmounts while the master is being restarted. It writes everything back, frees its slot on the disk, and ends well.
When the master is back, the agent switches that machine off.
Right: after a clean unmount nobody is fenced (P112), and no node is fenced for another's failure (P73). With the block store the machine keeps its power.
Cause: `Core::leave` (crates/cluster/src/member/join.rs) ends though no master has heard it, and `power_off_writers` (member/power.rs) runs the agent before anybody reads the ledger.
With CONTROL=1 the node stays mounted through the restart."""
from shared_device import *
write_agent(f"echo $GLOCKWORKS_NODE >>{POWERED_OFF}"); save(M[0] + "/frame", b"pixels")
os.kill(int(subprocess.check_output(["pgrep", "-f", f"^{BIN} master"])), signal.SIGKILL); began = time.time()
if not os.environ.get("CONTROL"):
    subprocess.run(["umount.glockworks", M[0]], executable=BIN, check=True); assert nodes[0].wait(80) == 0
time.sleep(max(began + 4 - time.time(), 0)); print(f"the master is back after {time.time() - began:.1f} s"); daemon("master", "master", *CONFIG)
within(15, lambda: os.path.exists(POWERED_OFF)); assert open(M[1] + "/frame").read() == "pixels"
off = attempt(lambda: open(POWERED_OFF).read()); print("switched off:", off, *logged(" left ", "node-0")[-1:], *logged("incarnation is over"), *logged("marked dead"), sep="\n")
verdict("node-0" in off)
