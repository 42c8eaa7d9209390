# needs: kind=waits cores=2 seconds=3
"""A user's open files have used up that user's share of a master's memory, and the user can then open a running program for writing.
Right: the open fails, and the user can still run programs."""
from tools import *
def main():
    save(M[0] + "/program", open("/bin/sleep", "rb").read()), os.chmod(M[0] + "/program", 0o777); subprocess.Popen([M[1] + "/program", "300"])
    os.mkdir(M[0] + "/open", 0o777)
    def fill_and_open():
        for number in range(500): os.open(f"{M[0]}/open/{number}", os.O_CREAT | os.O_WRONLY)
        opened = attempt(os.open, M[0] + "/program", os.O_WRONLY); print("the open gave", opened)
        if isinstance(opened, int): return 1
        assert opened in ("ENFILE", "ETXTBSY") and subprocess.call([M[0] + "/program", "0"]) == 0
    opened = wait(fork(fill_and_open, 54321)); assert opened in (0, 1)
    return opened
del M[2:]
run(main, "--masters", "1", "--master-memory", "2M")
