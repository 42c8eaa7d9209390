# needs: kind=waits cores=2 seconds=15
"""A job has read the holes of its mapped frame. The frame then comes under a lower limit: its quota is lowered, or is first set from the job's node, or the frame is given to a user who has one.
The job paints all of the frame, far past that limit. Right (P375): it gets SIGBUS at the limit, and every store before that is kept."""
from limits import *
SIZE, LIMIT, STEP, USER = 12 << 20, 2 << 20, 4096, 1234


def set_limit(show, node=0): gw("quota", "set", M[node] + show, "--bytes", str(LIMIT)).check_returncode()
def set_limit_there(show): set_limit(show, 1)
def give_away(show): os.chown(f"{M[1]}{show}/frame", USER, 0)


def passes_limit(show, is_counted, is_hot, tighten):
    frame, progress = show + "/frame", mmap.mmap(-1, 8)
    if is_counted: make_show(show, "200M", SIZE)
    else: os.mkdir(M[0] + show), save(M[0] + frame, b""), os.truncate(M[0] + frame, SIZE)
    def job():
        if is_hot: make_hot(frame)
        view = mmap.mmap(os.open(M[1] + frame, os.O_RDWR), SIZE); assert not any(view[::STEP])
        tighten(show)
        for at in range(0, SIZE, STEP): view[at:at + STEP] = b"x" * STEP; struct.pack_into("q", progress, 0, at + STEP)
    end, (stored,) = wait(fork(job)), struct.unpack("q", progress)
    print(f"{show}: the job ended with {end} after {stored} bytes")
    assert end in (0, KILLED_BY_A_FAULT) and contents(M[0] + frame).count(b"x") == stored >= LIMIT - (256 << 10)
    return stored > LIMIT + (256 << 10)


def main():
    shown = [passes_limit("/first", False, False, set_limit_there), passes_limit("/lowered", True, False, set_limit), passes_limit("/hot", True, True, set_limit)]
    gw("quota", "set", M[0], "--user", str(USER), "--bytes", str(LIMIT)).check_returncode()
    return passes_limit("/given", True, False, give_away) or any(shown)


del M[2:]
run(main, "--size", "1G")
