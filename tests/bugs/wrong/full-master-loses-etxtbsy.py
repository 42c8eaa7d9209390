# needs: kind=waits cores=2 seconds=3
"""A user's open files have used up that user's share of a master's memory. The user writes one more file, makes it executable and keeps it open, and another node can run it.
Right: ETXTBSY, or the open fails."""
from tools import *
def main():
    (heard, written), program = os.pipe(), open("/bin/true", "rb").read(); os.mkdir(M[0] + "/open", 0o777)
    def fill_and_write():
        for number in range(500): os.open(f"{M[0]}/open/{number}", os.O_CREAT | os.O_WRONLY)
        attempt(lambda: os.write(os.open(M[0] + "/open/program", os.O_CREAT | os.O_WRONLY, 0o644), program)), attempt(os.chmod, M[0] + "/open/program", 0o755)
        os.write(written, b"!"), time.sleep(300)
    fork(fill_and_write, 54321), os.close(written); assert os.read(heard, 1)
    ran = attempt(subprocess.call, M[1] + "/open/program"); print("the exec gave", ran)
    return ran == 0
del M[2:]
run(main, "--masters", "1", "--master-memory", "2M")
