"""A show with a quota, and jobs that map its frames."""
from tools import *

libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
KILLED_BY_A_FAULT = -signal.SIGBUS


def make_show(show, limit, frame_bytes):
    """Returns the name of a sparse frame in it."""
    os.mkdir(M[0] + show, 0o777), gw("quota", "set", M[0] + show, "--bytes", limit).check_returncode()
    save(f"{M[0]}{show}/frame", b""), os.truncate(f"{M[0]}{show}/frame", frame_bytes)
    return show + "/frame"


def fill_show(show, node=0):
    """Returns how many bytes it took."""
    filler = os.open(f"{M[node]}{show}/filler", os.O_CREAT | os.O_WRONLY)
    for size in 1 << 20, 4096:
        while (written := attempt(os.write, filler, bytes(size))) != "EDQUOT": assert written in range(1, size + 1), written
    taken = os.fstat(filler).st_size
    os.close(filler)
    return taken


def make_hot(frame):
    """Returns the handles that did it."""
    files = [os.open(top + frame, os.O_RDWR) for top in M[:2]]
    for file in files * 4: os.utime(file)
    return files


def contents(path):
    with open(path, "rb") as file: return file.read()
