"""A master that is started as systemd starts it writes its notes at a program's priority, though every sync waits for them.
Right: all its threads have the daemon's niceness."""
from rig import *


def main() -> bool:
    command = open(f"/proc/{pid('master-0')}/cmdline").read().split("\0")[:-1]
    gw("down", DIR).check_returncode()
    master = subprocess.Popen(command, preexec_fn=lambda: os.setpriority(os.PRIO_PROCESS, 0, 0))
    try:
        threads = lambda: {open(f"/proc/{master.pid}/task/{it}/comm").read().strip(): os.getpriority(os.PRIO_PROCESS, int(it))
                           for it in os.listdir(f"/proc/{master.pid}/task")}
        until(lambda: os.getpriority(os.PRIO_PROCESS, master.pid) < 0 and "notebook" in threads(), 30)
        print(niceness := threads())
        return len(set(niceness.values())) > 1
    finally:
        master.kill(), master.wait()


del M[1:]
run(main)
