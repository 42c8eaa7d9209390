# needs: kind=waits cores=2 seconds=8
"""A fencing loses a store to one mapped file, and a `write` to another. Right: the program that stored is killed, and its store never lands. One that maps that file
only to read it goes on, as do one that has it open to write, and one that has mapped the other file to write but has stored nothing."""
from holders import *
def view_of(name, flags, access): return mmap.mmap(os.open(f"{M[0]}/{name}", flags), 4096, access=access)
def storer(): view = view_of("stored", os.O_RDWR, mmap.ACCESS_WRITE); view[:3] = b"old"; idle("storer")
def reader(): view = view_of("stored", os.O_RDONLY, mmap.ACCESS_READ); view[0], mark("reader"), marker("go"); return view[:3] != b"new"
def writer(): file = os.open(M[0] + "/stored", os.O_RDWR); mark("writer"), marker("go"); return attempt(os.write, file, b"old") != "EIO"
def mapper(): _view = view_of("written", os.O_RDWR, mmap.ACCESS_WRITE); mark("mapper"), marker("go")
def main():
    for name in "stored", "written": save(f"{M[0]}/{name}", bytes(4096))
    *others, victim = [fork(it) and marker(it.__name__) for it in (reader, writer, mapper, storer)]
    file = os.open(M[0] + "/written", os.O_WRONLY); os.write(file, b"old"), os.kill(pid("node-0"), signal.SIGSTOP)   # before the next commit
    lose_locks("pause", lambda: save(M[1] + "/stored", b"new")); assert attempt(os.fsync, file) == "EIO"
    mark("go"); ends = [wait(it) for it in others]; print("the others ended with", ends)
    assert was_killed(victim, "stores") and open(M[1] + "/stored", "rb").read(3) == b"new"
    return any(ends)
del M[2:]
run(main, "--size", "1G")
