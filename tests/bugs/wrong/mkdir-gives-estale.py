# needs: kind=waits cores=2 seconds=4
"""A thread looks up a name, another node removes that, and the thread then tries to make a directory that exists. Where `/proc` does not say which call a thread is in,
as for io_uring's, the daemon takes the two lookups for a rename's. It gives `ESTALE` so that the call starts over, which a `mkdir` does not do. Right: `EEXIST`."""
from tools import *
MKDIRAT, TURNS = 37, 10
def make_directory(parent, name):
    ring, name = Ring(), ctypes.create_string_buffer(name.encode())
    ring.entry[:] = struct.pack("BBHiQQI", MKDIRAT, 0, 0, parent, 0, ctypes.addressof(name), 0o755).ljust(64, b"\0"); ring.submit()
    return errno.errorcode.get(-ring.result(), "made")
def main():
    for turn in range(TURNS): os.makedirs(f"{M[1]}/scenes/{turn}"), os.makedirs(f"{M[1]}/shots/{turn}")
    scenes, shots, answers = os.open(M[0] + "/scenes", os.O_RDONLY), os.open(M[0] + "/shots", os.O_RDONLY), []
    for turn in range(TURNS):
        os.fstat(shots); answers.append(make_directory(scenes, str(turn)))
        os.rmdir(f"{M[1]}/scenes/{turn}"); answers.append(make_directory(shots, str(turn)))
    print(*answers)
    return "ESTALE" in answers
run(main)
