# needs: kind=busy cores=4 seconds=10 gigabytes=4
"""Programs under 128 user numbers, which lie too far apart to have one share, each keep eight of the daemon's threads reading their memory. A filter holds those
reads here, as memory that is mapped from a stalled file system would. A `chown` on another node must not wait for a free thread on that node."""
from tools import *

USERS, LOOKS_OF_A_USER = 128, 8


def lock_from_end():
    file = os.open(M[0] + "/log", os.O_RDONLY)
    lock = lambda: attempt(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 0, os.SEEK_END)
    for _ in range(LOOKS_OF_A_USER): threading.Thread(target=lock).start()
    time.sleep(90)


def main():
    held = []
    is_of_memory = lambda thread, file: os.readlink(f"/proc/{thread}/fd/{file}").endswith("/mem")
    stop("node-0")
    intercept(17, lambda thread, arguments, answer: held.append(answer) if attempt(is_of_memory, thread, arguments[0]) is True else answer())
    assert gw("up", DIR).returncode == 0
    save(M[0] + "/log", b"a"), save(M[1] + "/scene", b"")
    file = os.open(M[0] + "/scene", os.O_RDONLY); os.fstat(file)
    programs = [fork(lock_from_end, 2000 + (user << 16)) for user in range(USERS)]
    with contextlib.suppress(TimeoutError):
        until(lambda: len(held) >= 400, 10)                      # the pool now grows slowly, so the other looks are queued
    began = time.time(); answer = attempt(os.chown, M[1] + "/scene", 1000, 1000); took = time.time() - began
    print(f"with {len(held)} threads held, chown gave {answer} after {took:.1f} s")
    for let_go in held: let_go()
    signal_all(programs, signal.SIGKILL)
    return took > 10


run(main)
