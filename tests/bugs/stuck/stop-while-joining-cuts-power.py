# needs: kind=waits cores=4 seconds=30
"""A farm has a fence agent. A node is told to stop just as it joins, or just as it has been fenced, or its folder is removed while it waits to join.
Its member vanishes, and the agent cuts the power of a healthy machine. Right: it leaves, and the agent is never run."""
from power import *
del M[2:]
def mount(path=M[0]):
    address = open(DIR + "/run/node-0.ip").read().strip()
    return subprocess.Popen([BIN, "mount", path, "--name=node-0", "--address", address, "--config", DIR], stderr=open(DIR + "/log/node-0.log", "a"))
def at_next(text, act):
    before, end, result = len(logged(text, "node-0")), time.time() + 40, act()
    while len(logged(text, "node-0")) == before: assert time.time() < end
    return result
def stop_as_it_joins():
    daemon = at_next(" joined ", mount); daemon.terminate(); assert daemon.wait(60) == 0
def stop_as_it_is_fenced():
    daemon = mount(); until(lambda: os.path.exists(M[0] + "/scene"))
    at_next("this incarnation is over", lambda: subprocess.Popen([BIN, "fence", "node-0", "--config", DIR], stdout=subprocess.DEVNULL))
    daemon.terminate(); assert daemon.wait(60) == 0
def remove_its_folder():
    folder = tempfile.mkdtemp(dir="/dev/shm"); open(HOLD, "w").close(); daemon = mount(folder)
    until(lambda: os.path.exists(HELD)); os.rmdir(folder), os.unlink(HOLD); assert daemon.wait(60) == 1
HOLD, HELD = "/dev/shm/hold", "/dev/shm/held"
def main():
    configure(write_agent(f"touch {POWERED_OFF}", status=f"while test -e {HOLD}; do touch {HELD}; sleep 0.1; done")), start()
    save(M[1] + "/scene", b"old"), stop("node-0"); cuts = []
    for fault in stop_as_it_joins, stop_as_it_is_fenced, remove_its_folder:
        fault(); cuts.append(within(7, lambda: os.path.exists(POWERED_OFF))); print(f"{fault.__name__}: the power was cut: {cuts[-1]}")
        if cuts[-1]: time.sleep(2), os.unlink(POWERED_OFF)
    return any(cuts)
run(main, "--size", "1G")
