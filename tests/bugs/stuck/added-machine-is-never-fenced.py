# needs: kind=waits cores=2 seconds=25
"""A machine is added to the fence agent's list while the other nodes run, and then mounts. When it is frozen, they run the agent without its `ip`,
which fails for good, so its files are out of everybody's reach.
Right: adding a machine restarts nothing. A configuration that is broken later does not stop a fencing either."""
from power import *
del M[2:]
CONFIG = DIR + "/cluster.toml"


def is_fenced_when_frozen(processes, name):
    save(f"{M[0]}/{name}", b"frame"), signal_all(processes, signal.SIGSTOP)
    read = attempt(lambda: open(f"{M[1]}/{name}", "rb").read()); print(name, read)
    if not os.path.exists(POWERED_OFF): return False
    assert read == b"frame"
    return True


def main():
    needs_ip = 'echo "$input" | grep -q ^ip= || exit 1'
    off = f"{needs_ip}; kill -KILL $(cat {MACHINE}); touch {POWERED_OFF}"
    configure(write_agent(off, status=needs_ip), '\n[fence_agent.machines]\nnode-1 = { ip = "198.51.100.2" }\n')
    gw("up", DIR); until(lambda: os.path.ismount(M[1])); assert not os.path.ismount(M[0])
    survivor = pid("node-1")
    with open(CONFIG, "a") as file: file.write('node-0 = { ip = "198.51.100.1" }\n')
    processes = start_traced("node-0"); put_on_machine(*processes); assert pid("node-1") == survivor
    if not is_fenced_when_frozen(processes, "first"): return True
    processes = boot()
    with open(CONFIG, "a") as file: file.write("half a line")
    assert is_fenced_when_frozen(processes, "second")


run(main)
