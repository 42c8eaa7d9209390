# needs: kind=waits cores=2 seconds=5
"""The store is away for 2 s. Every node drops all of its cached pages, so a busy farm has to read everything again. Right: unchanged files stay cached."""
from tools import *
def main():
    save(M[0] + "/texture", b"x" * (8 << 20)); file = open(M[1] + "/texture", "rb"); file.read()
    cached = lambda: int(subprocess.check_output(["fincore", "-nbo", "RES", M[1] + "/texture"]))
    assert cached() == 8 << 20
    os.kill(pid("store"), signal.SIGSTOP), time.sleep(2), os.kill(pid("store"), signal.SIGCONT), time.sleep(0.5)
    print((left := cached()), "bytes are still cached")
    return left == 0
run(main)
