# needs: kind=busy cores=4 seconds=25
"""A user has some 90,000 files open for writing on one node, and can then open a running program for writing. Right: ETXTBSY, or another error."""
from tools import *
import resource
USER, EACH, HOLDERS = 54321, 15000, 6
def main():
    save(M[0] + "/program", open("/bin/sleep", "rb").read()), os.chmod(M[0] + "/program", 0o777)
    subprocess.Popen([M[1] + "/program", "300"]); resource.setrlimit(resource.RLIMIT_NOFILE, (EACH + 100,) * 2)
    heard, ready = os.pipe()
    def hold(folder):
        for number in range(EACH): os.open(f"{folder}/{number}", os.O_CREAT | os.O_WRONLY)
        os.write(ready, b"!"), time.sleep(300)
    for number in range(HOLDERS): os.mkdir(folder := f"{M[0]}/{number}", 0o777), fork(lambda: hold(folder), USER)
    for _ in range(HOLDERS): os.read(heard, 1)
    opened = not wait(fork(lambda: int(isinstance(attempt(os.open, M[0] + "/program", os.O_WRONLY), str)), USER))
    print("the running program was opened for writing:", opened)
    return opened
del M[2:]
run(main)
