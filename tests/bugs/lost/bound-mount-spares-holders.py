# needs: kind=waits cores=2 seconds=10
"""A folder of the volume is also bound to another place. A program holds a lock when its node is stopped and started again. The bound mount, now dead, is taken for
another node's, so the program lives, and overwrites what the next holder has synced. Right: it is killed, and so after a crash whose mount the operator has detached."""
from holders import *
def hold(name): fcntl.flock(os.open(f"{M[0]}/{name}", os.O_RDWR), fcntl.LOCK_EX), mark(name), marker(name + ".go"), save(f"{M[0]}/{name}", b"old")
def detach(): until(lambda: attempt(os.statvfs, M[0]) == "ENOTCONN"); assert libc.umount2(M[0].encode(), 2) == 0
def is_spoiled(fault, meanwhile):
    save(f"{M[1]}/{fault}", b"..."), subprocess.run(["mount", "--bind", M[0] + "/folder", tempfile.mkdtemp(dir="/dev/shm")], check=True)
    holder = fork(lambda: hold(fault) and 0); marker(fault), lose_locks(fault, meanwhile)
    fcntl.flock(os.open(f"{M[1]}/{fault}", os.O_RDWR), fcntl.LOCK_EX), save(f"{M[1]}/{fault}", b"new"), mark(fault + ".go")
    end, found = wait(holder), open(f"{M[1]}/{fault}").read(); print(f"{fault}: the holder ended with {end}, and the file has {found}")
    return found != "new" or not was_killed(holder, "flock")
del M[2:]
run(lambda: os.mkdir(M[1] + "/folder") or any([is_spoiled("stop", lambda: None), is_spoiled("crash", detach)]), "--size", "1G")
