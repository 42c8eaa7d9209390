# needs: kind=waits cores=2 seconds=25 gigabytes=1
"""Replacing a node's daemon used to end its mount, and every bind of it, open file, mapping and lock. Right: after `glockworks restart` a job has them all, and nobody else has had its locks meanwhile.
A program that cannot take over is refused, and one that dies after the old daemon has gone is an ordinary crash."""
from rig import *
import rig
def restart(): return gw("restart", "node-1", "--config", DIR)
def install(script=None):
    if script: open("/dev/shm/draft", "w").write("#!/bin/sh\n" + script); os.chmod("/dev/shm/draft", 0o755)
    else: shutil.copy(BIN, "/dev/shm/draft")
    os.rename("/dev/shm/draft", "/dev/shm/glockworks")
def fails(work):
    try: work()
    except OSError as error: return error.errno
def main():
    show, job = M[0] + "/show/", "/dev/shm/job/"
    os.mkdir(show); os.mkdir(job); shutil.copy("/bin/sleep", show)
    subprocess.run(["mount", "--bind", M[1] + "/show", job], check=True); os.chdir(job)
    names = ["mapped", "removed", "flocked", "ranged", "awaited", "log"]
    theirs = {name: os.open(show + name, os.O_CREAT | os.O_RDWR) for name in names}
    fcntl.flock(theirs["awaited"], fcntl.LOCK_EX); waiter = subprocess.Popen(["flock", "awaited", "true"]); program = subprocess.Popen(["./sleep", "300"])
    own = {name: os.open(name, os.O_RDWR) for name in names}; log = os.open("log", os.O_WRONLY | os.O_APPEND)
    os.ftruncate(own["mapped"], 8192); mapping = mmap.mmap(own["mapped"], 8192)
    os.write(own["removed"], b"kept"); os.close(theirs["removed"]); os.unlink(show + "removed")
    fcntl.flock(own["flocked"], fcntl.LOCK_EX); fcntl.lockf(own["ranged"], fcntl.LOCK_EX, 10, 5)
    def thefts():
        return [fails(lambda: fcntl.flock(theirs["flocked"], fcntl.LOCK_EX | fcntl.LOCK_NB)), fails(lambda: fcntl.lockf(theirs["ranged"], fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 14)),
                fails(lambda: os.close(os.open(show + "sleep", os.O_WRONLY)))]
    def thief():
        while not os.path.exists("/dev/shm/stop"): assert (found := thefts()) == [errno.EAGAIN, errno.EAGAIN, errno.ETXTBSY], found; time.sleep(0.005)
    def writer():
        count = 0
        while not os.path.exists("/dev/shm/stop"): os.write(log, b"%07d\n" % count); count += 1; time.sleep(0.002)
        assert open(show + "log").read().split() == ["%07d" % line for line in range(count)]
    children, daemon = [fork(thief), fork(writer)], pid("node-1")
    for turn in range(1, 4):
        mapping[turn] = turn; install(); answer = restart(); print(answer.stdout, answer.stderr, end="")
        if answer.returncode: return True
        assert os.path.samefile(f"/proc/{daemon}/exe", "/dev/shm/glockworks")
        os.pwrite(theirs["mapped"], bytes([turn]), 5000)
        assert (mapping[5000], os.pread(theirs["mapped"], 1, turn)[0], os.pread(own["removed"], 9, 0)) == (turn, turn, b"kept")
        assert len(os.listdir(".")) == 6 and waiter.poll() is program.poll() is None
    for script, reason in [("echo no such setting >&2; exit 1", "no such setting"), ("true", "said nothing")]:
        install(script); answer = restart(); assert answer.returncode == 1 and reason in answer.stderr, answer
    assert "no node is called" in gw("restart", "node-9", "--config", DIR).stderr
    # It passes its rehearsal, and has gone by the time that it is needed.
    install(f'rm $0; exec {BIN} "$@"'); answer = restart(); assert "keeps its daemon" in answer.stderr, answer
    open("/dev/shm/stop", "w"); assert [wait(child) for child in children] == [0, 0]
    for descriptor in own.values(): os.fsync(descriptor)
    assert libc.syncfs(log) == 0 and not logged("fencing a dead member")
    fcntl.flock(theirs["awaited"], fcntl.LOCK_UN); assert waiter.wait(30) == 0
    fcntl.lockf(own["ranged"], fcntl.LOCK_UN); os.close(own["flocked"]); program.kill(); program.wait(); assert thefts() == [None] * 3

    holder = subprocess.Popen(["flock", "-F", "awaited", "sleep", "300"]); until(lambda: subprocess.run(["flock", "-n", show + "awaited", "true"]).returncode)
    mapping[9] = 9; mapping.close(); os.chdir("/")
    install(f'case $2 in --rehearse) exec {BIN} "$@";; esac; kill -9 $$'); order = subprocess.Popen([BIN, "restart", "node-1", "--config", DIR])
    fcntl.flock(theirs["awaited"], fcntl.LOCK_EX)
    assert os.pread(theirs["mapped"], 1, 9)[0] == 9 and fails(lambda: os.listdir(job)) == errno.ENOTCONN
    gw("up", DIR).check_returncode(); assert holder.wait(30) == -9 and order.wait() == 1 and len(os.listdir(M[1] + "/show")) == 6
del M[2:]
install(); rig.BIN = "/dev/shm/glockworks"; start("--size", "1G"); rig.BIN = BIN
verdict(main())
