# needs: kind=waits cores=2 seconds=6
"""Another node appends twice. The daemon's thread that retires the first old end is slow to finish, and the second append comes meanwhile.
A ring then writes at the second old end, and clears its entry, as it may. Right: the write succeeds there, and does not give EAGAIN."""
from tools import *
CLOSE = 3
is_armed, held = threading.Event(), []
def hold_the_touch(thread, arguments, answer):
    is_the_log = lambda: os.readlink(f"/proc/{thread}/fd/{arguments[0]}").endswith("/log") and os.path.exists(f"/proc/{daemon}/task/{thread}")
    if not (is_armed.is_set() and attempt(is_the_log) is True): return answer()
    is_armed.clear(), held.append(answer)
def main():
    global daemon
    daemon = pid("node-0")
    here, there, ring = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), Ring()
    os.write(here, b"head"), is_armed.set()
    os.write(there, b"one."), until(lambda: held)
    threading.Timer(0.1, held[0]).start(), os.write(there, b"two."), time.sleep(1)
    os.kill(daemon, signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 8, 0), ring.submit(); ring.entry[:] = bytes(64)
    os.kill(daemon, signal.SIGCONT)
    result = ring.result(); print("the write gave", errno.errorcode.get(-result, result))
    assert result == -errno.EAGAIN or result == 4 and os.pread(os.open(M[1] + "/log", os.O_RDONLY), 99, 0) == b"headone.ours"
    return result < 0
subprocess._USE_VFORK = False   # such a child would wait for our answer while its parent holds the interpreter
del M[2:]
intercept(CLOSE, hold_the_touch)
run(main)
