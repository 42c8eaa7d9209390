# needs: kind=waits cores=2 seconds=25
"""Holes that are handed to a writable mapping are promised room under their quota. That must not fail those who only read, or keep the room from writers.
Right (P373, P375): a mapping reads a frame that is larger than the quota. A writer then gets all of the quota, whether that reader is idle or its node has died.
And in the full tree, `read`, `sendfile` and a mapping that cannot store all give the frame's zeros, though the node has it open for writing too."""
from limits import *
SIZE, LIMIT = 24 << 20, 8 << 20


def is_room_kept(show, is_hot, dies):
    frame, (has_read, read) = make_show(show, str(LIMIT), SIZE), os.pipe()
    def reader():
        if is_hot: make_hot(frame)
        view = mmap.mmap(os.open(M[1] + frame, os.O_RDWR), SIZE)
        assert not any(view[::4096]) and not any(view[:LIMIT // 2:4096])
        os.write(read, b"!"), signal.pause()
    job = fork(reader); os.close(read)
    if not os.read(has_read, 1): return print(f"{show}: the reader ended with {wait(job)}") or True
    if dies: os.kill(pid("node-1"), signal.SIGKILL), os.kill(job, signal.SIGKILL), wait(job), until(lambda: logged("replaying a fenced"), 120)
    taken = fill_show(show); print(f"{show}: a writer got {taken} of {LIMIT} bytes")
    if not dies: os.kill(job, signal.SIGKILL), wait(job)
    return taken < LIMIT - (256 << 10)


def does_a_read_fail():
    frame = make_show("/full", "1M", LIMIT); fill_show("/full")
    reading, writing = (os.open(M[0] + frame, flags) for flags in (os.O_RDONLY, os.O_RDWR))
    copy = os.memfd_create("copy")
    outcomes = [attempt(os.pread, file, LIMIT, 0) == bytes(LIMIT) for file in (reading, writing)]
    outcomes.append(attempt(os.sendfile, copy, reading, 0, LIMIT) == LIMIT)
    outcomes.append(wait(fork(lambda: any(mmap.mmap(reading, LIMIT, prot=mmap.PROT_READ)[::4096]))) == 0)
    print("which reads worked in the full tree:", outcomes)
    return not all(outcomes)


def main():
    return any([does_a_read_fail(), is_room_kept("/idle", False, False), is_room_kept("/hot", True, False), is_room_kept("/dead", False, True)])


del M[2:]
run(main, "--size", "1G")
