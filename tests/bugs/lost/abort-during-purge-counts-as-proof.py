# needs: kind=waits cores=2 seconds=40
"""A farm has a fence agent. A node loses its lease, and root aborts the mount before the supervisor has emptied the cache. The purge then does nothing.
The node is fenced and joins again with that as its proof, so its machine keeps its power and a mapping shows old data for good.
The second time it loses only the store, and is asked for its lock. Right: once another node's write has returned, the mapping is gone."""
from power import *
del M[2:]
is_slow, held = threading.Event(), []
def ip(name): return open(f"{DIR}/run/{name}.ip").read().strip()
def trial(*lost):
    boot(); name = f"/scene-{len(lost)}"; save(M[1] + name, b"old"); program = Program(lambda: mapping(M[0] + name))
    others = ", ".join(map(ip, lost)); is_slow.set()
    subprocess.run(["nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }; "
                    f"add rule ip t c ip saddr {ip('node-0')} ip daddr {{ {others} }} drop; add rule ip t c ip daddr {ip('node-0')} ip saddr {{ {others} }} drop"], check=True)
    until(lambda: held); libc.umount2(M[0].encode(), 1)          # MNT_FORCE
    is_slow.clear(), [held.pop()() for _ in held[:]]
    mend = lambda: subprocess.run(["nft", "delete table ip t"], check=True)
    if len(lost) > 1: until(lambda: logged("running the fence agent")), mend()
    save(M[1] + name, b"new"); seen = program.sees(); print(f"without {', '.join(lost)}: after the write, the mapping shows {seen}")
    if len(lost) == 1: mend()
    if seen == "old": verdict(True)
    until(lambda: os.path.exists(POWERED_OFF))
def main():
    intercept_recalls(lambda answer: held.append(answer) if is_slow.is_set() else answer())
    use_agent(f"test $GLOCKWORKS_NODE = node-0 || exit; sleep 8; kill -KILL $(cat {MACHINE}); touch {POWERED_OFF}")
    trial("store", "master-0", "master-1", "master-2"), trial("store")
run_unbridged(main, "--size", "1G")
