# needs: kind=waits cores=2 seconds=13
"""A daemon's pool of blocking threads hangs, so it cannot give up a file that it has cached. Its data connection is also slow, which has nothing
to do with that, but excuses it. A writer on another node waits for 25 s, and gets EIO. Right: the hung node is fenced within about 10 s."""
from tools import *
from slow_link import delay


def main():
    store, node = (open(f"{DIR}/run/{name}.ip").read().strip() for name in ("store", "node-0"))
    save(M[1] + "/scene", b"a" * 8192)
    file = os.open(M[0] + "/scene", os.O_RDONLY)
    assert mmap.mmap(file, 8192, prot=mmap.PROT_READ)[0] == ord("a")
    time.sleep(1)
    delay(f"{store} -d {node} -p tcp ! --dport {port_of_lease(node, store)}", 1.3)
    tracer = fork(lambda: hang_notifiers(pid("node-0"))); time.sleep(0.5)
    began = time.time(); error = attempt(save, M[1] + "/scene", b"b"); waited = time.time() - began
    fenced = logged("member marked dead"); os.kill(tracer, signal.SIGKILL)
    print(f"node-1 waited {waited:.1f} s, and got {error}; fenced:", *fenced or ["nobody"])
    return error == "EIO" and not fenced


run(main)
