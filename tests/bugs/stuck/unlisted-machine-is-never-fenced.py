# needs: kind=waits cores=2 seconds=5
"""A farm on the block store has a fence agent that needs each machine's `ip`, as fence_ipmilan does. A node that is not listed mounts all the same.
When it dies the agent fails for good, so its files are out of everybody's reach.
Right: a node that could not be fenced is refused when it mounts, and told why. The listed one mounts."""
from power import *
del M[2:]


def main():
    needs_ip = 'echo "$input" | grep -q ^ip= || { echo "Failed: You have to enter fence address" >&2; exit 1; }'
    configure(write_agent(needs_ip, status=needs_ip), '\n[fence_agent.machines]\nnode-1 = { ip = "198.51.100.2" }\n')
    up = gw("up", DIR); print(up.stderr); until(lambda: os.path.ismount(M[1]))
    if os.path.ismount(M[0]): return True
    assert "node-0 could not be fenced" in up.stderr and "You have to enter fence address" in up.stderr
    save(M[1] + "/scene", b"new")


run(main)
