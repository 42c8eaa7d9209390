# needs: kind=waits cores=2 seconds=12
"""A daemon's pool of blocking threads hangs, so it cannot give up a file that it has cached. Every node's data connection is slow, so the
masters blame none of them for that, and the hung node pleads the disk for ten minutes. Right: it alone is fenced, within 10 s of the callback."""
from concurrent.futures import ThreadPoolExecutor
from tools import *
from slow_link import delay


def main():
    store = open(f"{DIR}/run/store.ip").read().strip()
    nodes = [open(f"{DIR}/run/node-{number}.ip").read().strip() for number in range(len(M))]
    save(M[1] + "/scene", b"a" * 8192)
    file, writer = os.open(M[0] + "/scene", os.O_RDONLY), os.open(M[1] + "/scene", os.O_WRONLY)
    assert mmap.mmap(file, 8192, prot=mmap.PROT_READ)[0] == ord("a")
    with ThreadPoolExecutor(len(nodes)) as pool: leases = list(pool.map(lambda node: port_of_lease(node, store), nodes))
    delay(f"{store} -p tcp -m multiport ! --dports {','.join(leases)}", 1.3)
    tracer = fork(lambda: hang_notifiers(pid("node-0"))); time.sleep(0.5)
    began = time.time(); fork(lambda: attempt(os.write, writer, b"b") and 0)
    while time.time() - began < 10 and not logged("member marked dead"): time.sleep(0.1)
    fenced = logged("member marked dead"); os.kill(tracer, signal.SIGKILL)
    print(f"after {time.time() - began:.1f} s, fenced:", *fenced or ["nobody"])
    assert all("node-0" in line for line in fenced)
    return not fenced


run(main)
