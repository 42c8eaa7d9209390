# needs: kind=waits cores=2 seconds=25
"""While no master serves, a node appends to a hot log, and so asks for its waiver. It then reserves room in the log, which ends the deferral. The request outlived that, and was granted for good.
When the machine froze later, it lost its lock with the first stage, and its mapping showed old bytes. Right: a write waits for the fence agent."""
from watchdog import *
from proofs import Change
MASTERS = [it for it in KEEPERS if it.startswith("master")]
def main():
    use_agent(f"test -e /dev/shm/controller && kill -KILL $(cat {MACHINE})"); machine = boot_with_slow_watchdog()
    save(M[1] + "/log", b"old"); others = [os.open(top + "/log", os.O_WRONLY | os.O_APPEND) for top in M[1:]]
    for log in others * 20: os.write(log, b"line\n")
    own = os.open(M[0] + "/log", os.O_WRONLY | os.O_APPEND)

    kill_together(MASTERS), time.sleep(0.5), os.write(own, b"line\n")
    reserver = fork(lambda: libc.fallocate(own, 1, ctypes.c_long(0), ctypes.c_long(1 << 16)))
    time.sleep(1), gw("up", DIR, "--only", ",".join(MASTERS)).check_returncode(); assert wait(reserver) == 0
    for log in own, *others: os.close(log)
    assert not logged("member marked dead")

    reader = Program(lambda: mapping(M[0] + "/log")); assert reader.first == "old"
    writer = os.open(M[1] + "/log", os.O_WRONLY); assert reader.sees() == "old"
    signal_all(machine, signal.SIGSTOP)
    change = Change(os.pwrite, writer, b"new", 0, is_waiting=lambda: logged("member keeps only its locks on files"))
    print("the write is done:", change.is_done, "and the frozen machine's mapping shows:", seen := reader.sees()); assert seen == "old"
    if change.is_done: return True
    open("/dev/shm/controller", "w"), change.must_end(); assert reader.sees() == "nothing"
run(main, "--size", "1G")
