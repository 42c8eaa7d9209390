# needs: kind=busy cores=4 seconds=15
"""A program of the lowest priority looks for a cached file under a name that another node has changed, and so frees the file's inode with all its pages.
Another node then changes the file's mode. The daemon's one thread tells the kernel, which makes it wait until the inode has gone, and the node is fenced.
Right: only that program is slow."""
from rig import *
USER, CORE, SIZE = 54321, max(os.sched_getaffinity(0)), 1500 << 20
def render():
    os.sched_setaffinity(0, [CORE])
    while True: pass
def look():
    os.sched_setaffinity(0, [CORE]); os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    assert not os.path.exists(M[0] + "/old")
def main():
    with open(M[0] + "/old", "wb") as f: f.truncate(SIZE); os.fsync(f.fileno())
    with open(M[0] + "/old", "rb", 0) as f:
        os.rename(M[1] + "/old", M[1] + "/new")
        while f.read(1 << 20): pass
    renderers = [fork(render, USER) for _ in range(2)]
    frame = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY); os.fsync(frame); time.sleep(1); os.write(frame, b"x" * 1000)
    began, places, looker, changer = time.time(), [], fork(look, USER), None
    while not os.waitpid(looker, os.WNOHANG)[0] and time.time() < began + 12:
        if not changer and "evict" in open(f"/proc/{looker}/stack").read(): changer = fork(lambda: os.chmod(M[1] + "/new", 0o600))
        places.append(open(f"/proc/{pid('node-0')}/wchan").read()); time.sleep(0.05)
    for renderer in renderers: os.kill(renderer, 9)
    time.sleep(3)
    print(f"the daemon's thread spent {sum('freeing' in place for place in places) / 20} s waiting for the inode to be freed")
    try: os.fsync(frame); failed = False
    except OSError as error: failed = True; print("root's fsync of another file:", error.strerror)
    print(f"root wrote 1000 bytes; another node sees {os.stat(M[1] + '/frame').st_size}", *logged("marked dead")[:1], sep="\n")
    return failed or logged("marked dead")
run(main)
