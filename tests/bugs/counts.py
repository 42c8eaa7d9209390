"""For scripts that count what a piece of work costs. They start their cluster with `--metrics`."""
from rig import *
import glob, http.client

PORTS = {"master": 7411, "node": 7412}


def total(metric):
    """Over all masters, or all nodes, as its name begins."""
    role, lines = metric.split("_")[0], []
    for path in glob.glob(f"{DIR}/run/{role}*.ip"):
        server = http.client.HTTPConnection(open(path).read().strip(), PORTS[role])
        server.request("GET", "/metrics")
        lines += [line for line in server.getresponse().read().decode().splitlines() if re.match(rf"\w*{metric}\b", line)]
    assert lines, f"nobody counts {metric}"
    return sum(int(float(line.split()[-1])) for line in lines)


def cost(metric, work):
    before = total(metric)
    work()
    return total(metric) - before


def at_once(works):
    """Each in a process of its own. They start when the pipe is closed."""
    gate, opener = os.pipe()
    children = [fork(lambda: (os.close(opener), os.read(gate, 1), work()) and 0) for work in works]
    time.sleep(0.2), os.close(opener), os.close(gate)
    assert not any([wait(child) for child in children])
