# needs: kind=busy cores=2 seconds=10
"""Every node appends to a log, and the packets of its host become 40 ms late, which is under the limit for a bad link. So every append takes that long.
Right: another node becomes the host, and nobody is fenced."""
from rig import *
from slow_link import delay
import json
def host():
    paths = json.loads(gw("top", "--config", DIR, "--json", "--interval", "1").stdout)["paths"]
    return next((it.get("host") for it in paths if (it.get("path") or "").endswith("/log")), None)
def main():
    def work(node):
        log, lines = os.open(f"{M[node]}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644), 0
        while not os.path.exists("/dev/shm/stop"): lines += os.write(log, b"%d" % node); time.sleep(.01)
        os.fsync(log); assert open(f"{M[node]}/log").read().count(str(node)) == lines
    workers = [fork(lambda: work(node)) for node in range(len(M))]
    until(host); slow = host(); delay(open(f"{DIR}/run/{slow}.ip").read().strip(), 0.04); end = time.time() + 20
    while (latest := host()) in (slow, None) and time.time() < end: pass
    open("/dev/shm/stop", "w").close(); assert not any(map(wait, workers)) and not logged("marked dead")
    print(f"the host was {slow}, and is {latest}", *logged("its hosting moves"), sep="\n")
    return latest in (slow, None)
run(main)
