# needs: kind=busy cores=4 seconds=15
"""Node 1 moves a directory away from a name, and only then makes a file. A rename of that file to that name on node 0 gives EISDIR,
though the two never existed together. Right: it succeeds, or finds no file."""
from rig import *
def main():
    for name in "abc": os.mkdir(f"{M[0]}/{name}")
    end = time.time() + 8
    def mover():
        while time.time() < end:
            os.mkdir(M[1] + "/a/name"), os.stat(M[0] + "/a/name")
            os.rename(M[1] + "/a/name", M[1] + "/c/gone"), os.mknod(M[1] + "/b/file")
            while time.time() < end and not os.path.exists(M[1] + "/a/name"): pass
            if time.time() < end: os.unlink(M[1] + "/a/name"), os.rmdir(M[1] + "/c/gone")
    def renamer():
        while time.time() < end:
            with contextlib.suppress(FileNotFoundError):
                try: os.rename(M[0] + "/b/file", M[0] + "/a/name")
                except IsADirectoryError: print("the rename gave EISDIR"); return 1
    child, renamers = fork(mover), [fork(renamer) for _ in range(2)]
    shown = any([wait(it) for it in renamers]); assert wait(child) == 0
    return shown
run(main)
