# needs: kind=waits cores=2 seconds=20
"""A node loses the connection that carries its data, and cannot make another, as behind a firewall that has stopped admitting new ones.
The connection that carries its lease goes on working. It must not keep its locks on the strength of that, since it cannot write back.
Right: it is fenced, and others wait about 10 s at most."""
from tools import *
def main():
    store, node = (open(f"{DIR}/run/{name}.ip").read().strip() for name in ("store", "node-0"))
    save(M[0] + "/scene", b"old"), time.sleep(1)
    lease = port_of_lease(node, store)
    subprocess.run(["nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }; "
                    f"add rule ip t c ip saddr {node} tcp dport 7400 tcp sport != {lease} drop"], check=True)
    os.write(os.open(M[0] + "/scene", os.O_RDWR), b"new")   # it stays open, since a close would wait for the disk
    began = time.time(); error = attempt(save, M[1] + "/scene", b"newer"); waited = time.time() - began
    print(f"node-1 waited {waited:.1f} s, and got {error}; fenced:", *logged("member marked dead") or ["nobody"])
    subprocess.run(["nft", "delete table ip t"], check=True)
    until(lambda: attempt(os.listdir, M[0]) != "EIO")
    return error or waited > 15
run(main)
