# needs: kind=waits cores=2 seconds=21
"""Node 0 renames a directory, and its reply waits for over a second for node 2, which it cannot hear. Node 1 meanwhile removes the directory under its new name.
After that `rmdir` has returned, `getcwd` on node 0 gives a path again for a moment. Right: it gives ENOENT from then on."""
from watch import *
ROUNDS = 3
is_removed, is_over, revived = Figures(1), Figures(1), Figures(1)
def ask():
    buffer = ctypes.create_string_buffer(4096)
    while not is_over[0]:
        if is_removed[0] and libc.syscall(79, buffer, 4096) >= 0: revived[0] += 1; return   # getcwd, without the library's second try
def cut(action):
    source, destination = [open(f"{DIR}/run/node-{n}.ip").read().strip() for n in (2, 0)]
    subprocess.run(["iptables", action, "INPUT", "-s", source, "-d", destination, "-j", "DROP"], cwd="/", check=True)
def main():
    for n in range(ROUNDS): os.makedirs(f"{M[0]}/parent/old-{n}")
    _known = [os.open(f"{M[2]}/parent/old-{n}", os.O_RDONLY) for n in range(ROUNDS)]
    outwait_timeouts(); unlock = lock_folders([M[2] + "/parent"])   # so that node 2 takes 0.1 s over its second answer
    for n in range(ROUNDS):
        old, new = f"/parent/old-{n}", f"/parent/new-{n}"
        os.chdir(M[0] + old); is_removed[0] = is_over[0] = False
        asker, mover = fork(ask), fork(lambda: os.rename(M[0] + old, M[0] + new)); os.chdir("/"); time.sleep(0.03)
        cut("-A"); until(lambda: attempt(os.rmdir, M[1] + new) != "ENOENT"); is_removed[0] = True; cut("-D")
        wait(mover), time.sleep(0.02); is_over[0] = True; wait(asker)
        if revived[0]: break
    unlock(); print(f"the path came back in {revived[0]:.0f} of {n + 1} rounds")
    return revived[0]
use_nodes(3)
run(main)
