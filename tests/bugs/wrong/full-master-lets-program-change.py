# needs: kind=waits cores=2 seconds=3
"""A user's open files have used up that user's share of a master's memory. A program that the user then starts can be opened for writing on another node, and one that the user
writes and keeps open can be run there. Right: the first open gives ETXTBSY. The write fails, or else the exec does."""
from tools import *
def main():
    (heard, done), program = os.pipe(), open("/bin/true", "rb").read(); os.mkdir(M[0] + "/open", 0o777)
    save(M[1] + "/sleep", open("/bin/sleep", "rb").read()), os.chmod(M[1] + "/sleep", 0o755)
    def fill_and_use():
        for number in range(500): os.open(f"{M[0]}/open/{number}", os.O_CREAT | os.O_WRONLY)
        subprocess.Popen([M[0] + "/sleep", "300"])
        print("the write gave", attempt(os.write, os.open(M[0] + "/open/program", os.O_CREAT | os.O_WRONLY, 0o755), program), flush=True)
        os.write(done, b"!"), time.sleep(300)
    fork(fill_and_use, 54321), os.close(done); assert os.read(heard, 1)
    ran, opened = attempt(subprocess.call, M[1] + "/open/program"), attempt(os.open, M[1] + "/sleep", os.O_WRONLY); print("the exec gave", ran, "and the open", opened)
    assert ran in (0, "ENOEXEC", "ETXTBSY") and (isinstance(opened, int) or opened == "ETXTBSY")
    return ran == 0 or opened != "ETXTBSY"
del M[2:]
run(main, "--masters", "1", "--master-memory", "2M")
