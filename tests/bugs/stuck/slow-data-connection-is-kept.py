# needs: kind=waits cores=2 seconds=13
"""One node's data connection to the store is 0.3 s late, and its lease's connection is sound, as when one cable of a bond is bad.
Everyone who shares a file with it is slowed down for good. Right: it is fenced within 10 s, nobody else is, and it stays out."""
from tools import *
from slow_link import delay


def main():
    store, node = (open(f"{DIR}/run/{name}.ip").read().strip() for name in ("store", "node-0"))
    delay(f"{store} -d {node} -p tcp ! --dport {port_of_lease(node, store)}", 0.3)
    began = time.time()
    while time.time() - began < 10 and not logged("member marked dead"): time.sleep(0.1)
    print(f"after {time.time() - began:.1f} s, fenced:", *logged("member marked dead") or ["nobody"])
    if not logged("member marked dead"): return True
    time.sleep(4)
    assert ["node-0" in line for line in logged("member marked dead")] == [True]


run(main)
