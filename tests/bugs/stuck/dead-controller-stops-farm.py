# needs: kind=waits cores=2 seconds=30
"""A machine freezes, and its power controller is dead. It had appended to the farm's log and made files in the shared directory, so every node's work waited for the agent.
Right: if it has a watchdog, only the file that it has mapped waits."""
from watchdog import *
from proofs import Change
def append(node):
    f = os.open(f"{M[node]}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
    try: os.write(f, b"line\n")
    finally: os.close(f)
def task(node, name):
    save(f"{M[node]}/frames/{name}.part", b"tile"), os.rename(f"{M[node]}/frames/{name}.part", f"{M[node]}/frames/{name}"), append(node)
def main():
    use_agent(f"test -e /dev/shm/controller && kill -KILL $(cat {MACHINE})"); machine = boot_with_slow_watchdog()
    os.mkdir(M[1] + "/frames"), save(M[1] + "/scene", b"old"); reader = Program(lambda: mapping(M[0] + "/scene"))
    listing = os.scandir(M[0] + "/frames")
    # The log must be hot as the machine fails, and its host may be any node.
    for number in range(20): [task(node, f"{node}-{number}") for node in range(4)]
    for _ in range(20): [append(node) for node in range(4)]
    append(0), signal_all(machine, signal.SIGSTOP), until(lambda: logged("the fence agent failed"))
    # The directory may have to wait for its long timeouts, and a crowded machine adds to that.
    outcomes = [attempt(task, 1, "late") and attempt(task, 1, "late")]
    if "EIO" in outcomes: return True
    outcomes += [attempt(task, node, f"{node}-late") for node in (2, 3)] + [attempt(os.mkdir, M[2] + "/more")]
    assert outcomes == [None] * 4, outcomes
    assert len(os.listdir(M[3] + "/frames")) == 83 and os.path.getsize(M[2] + "/log") == 5 * 164

    change = Change(save, M[1] + "/scene", b"new", is_waiting=lambda: True); assert not change.is_done and reader.sees() == "old"
    open("/dev/shm/controller", "w"), change.must_end(); assert reader.sees() == "nothing"
run(main, "--size", "1G")
