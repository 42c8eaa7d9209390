# needs: kind=waits cores=2 seconds=5
"""A user's open files have used up that user's share of a master's memory. The user writes one more file, maps it, makes it executable and keeps it open, and another node runs it.
The user can then change the running program through the mapping, even by way of a page that a reader has brought in. Right: the exec fails, or else every change does."""
from holders import *
def main():
    program, path = open("/bin/sleep", "rb").read(), "/open/program"; os.mkdir(M[0] + "/open", 0o777)
    def fill_and_write():
        for number in range(500): os.open(f"{M[0]}/open/{number}", os.O_CREAT | os.O_WRONLY)
        file = os.open(M[0] + path, os.O_CREAT | os.O_RDWR, 0o644); os.write(file, program); view = mmap.mmap(file, 0); view[9] = 0
        os.chmod(M[0] + path, 0o755), mark("written"), marker("running")
        def store(): view[9] = 1
        def load(): mmap.mmap(os.open(M[0] + path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[9]
        answers = wait(fork(store)), wait(fork(load)), wait(fork(store)), attempt(os.pwrite, file, b"\1", 9); print("a store, a load, a store and a write gave", answers)
        return 0 if answers[0] == answers[2] == -signal.SIGBUS and answers[3] in ("ENFILE", "ETXTBSY") else 77
    writer = fork(fill_and_write, 54321); marker("written")
    if attempt(subprocess.Popen, [M[1] + path, "300"]) == "ETXTBSY": return False
    mark("running"); end = wait(writer); assert end in (0, 77)
    return end == 77 or open(M[1] + path, "rb").read() != program
del M[2:]
run(main, "--masters", "1", "--master-memory", "2M")
