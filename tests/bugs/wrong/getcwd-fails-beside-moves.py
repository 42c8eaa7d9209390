# needs: kind=busy cores=4 seconds=5
"""While another node passes names round among three directories, by two exchanges, `getcwd` in one of them gives ENOENT, though none is ever removed. Its node is paused for a moment,
so that it falls behind by a whole round. Right: it gives a path."""
from watch import *
failed = Figures(1)
STEPS, FLAGS = (["at", "ba", "cb", "tc"], 0) if "renames" in sys.argv else (["ab", "bc"], 2)   # getcwd-fails-in-a-ring-of-renames.py gives the argument
def ask(folder):
    os.chdir(folder); buffer = ctypes.create_string_buffer(4096)
    while libc.syscall(79, buffer, 4096) >= 0: pass              # getcwd, without the library's second try
    failed[0] = ctypes.get_errno()
def main():
    for name in "abc": os.mkdir(f"{M[0]}/{name}")
    askers = [fork(lambda: ask(f"{M[0]}/{name}")) for name in "abc"]; time.sleep(0.5)
    for _ in range(3):
        for name in ".abc": os.utime(f"{M[1]}/{name}")           # so that the paused node has no lock on any
        os.kill(pid("node-0"), signal.SIGSTOP); (timer := threading.Timer(1.3, os.kill, (pid("node-0"), signal.SIGCONT))).start()
        for old, new in STEPS: assert libc.renameat2(-100, f"{M[1]}/{old}".encode(), -100, f"{M[1]}/{new}".encode(), FLAGS) == 0
        timer.join()
        if within(1, lambda: failed[0]): break
    signal_all(askers, signal.SIGKILL); print("getcwd gave", errno.errorcode.get(int(failed[0]), "a path every time"))
    assert failed[0] in (0, errno.ENOENT)
    return failed[0]
run(main)
