# needs: kind=waits cores=2 seconds=25
"""One master after another has no room for its notes, until none has. Right: syncs go on succeeding, and nobody is fenced."""
from going_back import *
FULL = "/dev/shm/full"
def main():
    os.mkdir(FULL), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k,mode=755", "none", FULL], check=True), save(FULL + "/ballast", bytes(4096))
    file = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    for name in MASTERS:
        kill_together([name]), os.unlink(f"{DIR}/{name}.notes"), os.symlink(f"{FULL}/{name}", f"{DIR}/{name}.notes")
        gw("up", DIR, "--only", name).check_returncode(), until(lambda: logged("cannot write its notes", name))
        for _ in range(2):
            os.write(file, b"frame")
            if failure := attempt(os.fsync, file): return print(f"with {name} full too, fsync gives {failure}") or True
    return logged("incarnation is over")
run(main, "--size", "1G")
