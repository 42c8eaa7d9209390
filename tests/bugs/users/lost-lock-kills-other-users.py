# needs: kind=waits cores=4 seconds=7
"""A user locks files that others have open, and the node then loses the locks, first by a fencing and then by a crash. Root's and other users' programs were killed.
Right: they go on. The holder dies, and so do its daemon and a server of root's that took a lock in a user's name."""
from tools import *
def opened(name, flags=os.O_RDONLY): return os.open(f"{M[0]}/{name}", flags)

def holder(): fcntl.flock(opened("texture"), fcntl.LOCK_SH), fcntl.lockf(opened("table", os.O_RDWR), fcntl.LOCK_EX)
def daemon(): fcntl.flock(opened("job"), fcntl.LOCK_EX); os.fork() and os._exit(0)
def server(): os.seteuid(1003), fcntl.flock(opened("share"), fcntl.LOCK_EX), os.seteuid(0)
def reader(): opened("texture")
def mapper(): return mmap.mmap(opened("texture"), 4096, prot=mmap.PROT_READ)
def writer(): opened("table", os.O_RDWR)
HOLDERS, OTHERS = [(holder, 1001), (daemon, 1001), (server, 0)], [(it, user) for it in (reader, mapper, writer) for user in (0, 1002)]

def launch(program, user):
    heard, told = os.pipe()
    fork(lambda: (program(), os.write(told, b"%d" % os.getpid()), time.sleep(300)) and 0, user); os.close(told)
    return int(os.read(heard, 20))

def killed_by(fault):
    programs, joins = {it: launch(*it) for it in HOLDERS + OTHERS}, len(logged("joined", "node-0"))
    fault(), until(lambda: len(logged("joined", "node-0")) > joins), os.listdir(M[0]), time.sleep(1)
    is_dead = lambda it: attempt(lambda: open(f"/proc/{programs[it]}/stat").read().split()[2]) in ("Z", "ENOENT")
    until(lambda: all(map(is_dead, HOLDERS)), 10)
    print("killed without a lock:", wronged := [(it[0].__name__, it[1]) for it in OTHERS if is_dead(it)])
    return wronged

def fence(): assert gw("fence", "node-0", "--config", DIR).returncode == 0
def crash(): os.kill(pid("node-0"), signal.SIGKILL), time.sleep(1), start()

def main():
    for name in "texture", "table", "job", "share": save(f"{M[1]}/{name}", bytes(4096)), os.chmod(f"{M[1]}/{name}", 0o666)
    return killed_by(fence) + killed_by(crash)
del M[2:]
run(main, "--size", "1G")
