# needs: kind=waits cores=2 seconds=5
"""Node 0 writes a temporary file, closes it and crashes. Node 1 renames it over the last good frame, which is then empty. Right (P201): the rename fails, or the frame is whole."""
from tools import *
def main():
    save(M[0] + "/frame", b"old"), save(M[0] + "/frame.tmp", b"")
    with open(M[0] + "/frame.tmp", "ab") as file: file.write(b"new")
    os.kill(pid("node-0"), signal.SIGKILL)
    error, found = attempt(os.rename, M[1] + "/frame.tmp", M[1] + "/frame"), open(M[1] + "/frame", "rb").read()
    print(f"the rename gave {error}, and the frame has {found}"); assert error in (None, "EIO")
    return found not in (b"old", b"new")
del M[2:]
run(main, "--size", "1G")
