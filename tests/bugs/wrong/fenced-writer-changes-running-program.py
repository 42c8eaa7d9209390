# needs: kind=waits cores=4 seconds=8
"""A node has a program open for writing, and is fenced. Another node runs the program meanwhile. The first rejoins, and writes to it through its old handle.
Right: the write fails."""
from tools import *
def main():
    save(M[0] + "/program", open("/bin/sleep", "rb").read()), os.chmod(M[0] + "/program", 0o755)
    (heard, opened), (awaited, rejoined) = os.pipe(), os.pipe()
    def write():   # in a child, since starting a program closes this handle's copy, which would wait for the paused node
        file = os.open(M[0] + "/program", os.O_WRONLY); os.fsync(file), os.write(opened, b"!"), os.read(awaited, 1)
        return int(attempt(os.pwrite, file, b"\x7f", 0) == 1)
    writer = fork(write); os.read(heard, 1)
    os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: logged("marked dead"))
    until(lambda: not isinstance(attempt(subprocess.Popen, [M[1] + "/program", "100"]), str)); os.kill(pid("node-0"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-0")) > 1 and attempt(os.listdir, M[0]) == ["program"])
    os.write(rejoined, b"!"); written = wait(writer); assert written in (0, 1)
    print("the running program was written to:", bool(written))
    return written
del M[2:]
run(main)
