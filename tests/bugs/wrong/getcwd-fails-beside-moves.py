"""While another node passes names round among three directories, and this one renames a fourth, `getcwd` in one of them gives ENOENT, though none is ever removed. Right: it gives a path."""
from tools import *
def main():
    for name in "abc": os.mkdir(f"{M[0]}/{name}")
    def mover():
        while True:
            for old, new in "at", "ba", "cb", "tc": os.rename(f"{M[1]}/{old}", f"{M[1]}/{new}")
    def walker():
        while True:
            for name in "abc": attempt(os.stat, f"{M[0]}/{name}")
    def rename_too():
        while True: os.rename(M[0] + "/x", M[0] + "/y"), os.rename(M[0] + "/y", M[0] + "/x")
    os.mkdir(M[0] + "/x"); _known = os.open(M[1] + "/x", os.O_RDONLY)
    os.chdir(M[0] + "/a"); others, end, answer = [fork(mover), fork(walker), fork(walker)], time.time() + 10, None
    if "alone" not in sys.argv: others.append(fork(rename_too))
    buffer = ctypes.create_string_buffer(4096)
    while time.time() < end and not answer:
        if libc.syscall(79, buffer, 4096) < 0: answer = errno.errorcode[ctypes.get_errno()]   # getcwd, without the library's second try
    signal_all(others, signal.SIGKILL); print("getcwd gave", answer or "a path every time")
    assert answer in (None, "ENOENT")
    return answer
run(main)
