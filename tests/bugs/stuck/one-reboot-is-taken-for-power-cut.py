# needs: kind=waits cores=2 seconds=60
"""One machine loses its power together with its controller, so the fence agent fails. As the manual says, it is booted and mounts, which frees its locks, and all is well.
Some seconds later another node crashes. Nobody runs its agent for three minutes, and calls on its files give EIO.
Right: one node's failure costs the others no error, and 10 s and the agent's time (P17, P72). The farm had no power cut, and the second node was seen alive after the boot.
Cause: `PowerCut::shown_by` (crates/cluster/src/member/power.rs) takes its own machine's unfenced member for proof that every member has lost its power, even those that are running.
With CONTROL=1 the first agent succeeds before the machine is back."""
from power import *
import uuid
use_nodes(2)


def lose_power(processes): signal_all(processes, signal.SIGSTOP), signal_all(processes, signal.SIGKILL)


def main():
    broken = "none" if os.environ.get("CONTROL") else "node-0"
    use_agent(f"test $GLOCKWORKS_NODE != {broken} && echo $GLOCKWORKS_NODE >>{POWERED_OFF}")
    stop("node-0"), lose_power(start_traced("node-0")), libc.umount2(M[0].encode(), 1 | 2)
    until(lambda: logged("the fence agent failed") or logged("fencing done"))
    with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
    subprocess.run(["mount", "--bind", "/dev/shm/boot", "/proc/sys/kernel/random/boot_id"], check=True)   # in this script's own /proc
    gw("up", DIR, "--only", "node-0").check_returncode(), until(lambda: os.path.ismount(M[0]))
    time.sleep(10), save(M[1] + "/frame", b"pixels")
    assert gw("status", "--config", DIR).returncode == 0, "all should be well"

    os.kill(pid("node-1"), signal.SIGKILL); began = time.time()
    found = attempt(lambda: open(M[0] + "/frame", "rb").read())
    print(f"the healthy node reads {found} after {time.time() - began:.0f} s", *logged("power cut"), sep="\n")
    return found == "EIO" and logged("the farm has had a power cut") and not os.path.exists(POWERED_OFF)


run(main, "--size", "1G")
