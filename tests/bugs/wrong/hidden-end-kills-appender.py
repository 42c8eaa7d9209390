# needs: kind=waits cores=2 seconds=4
"""A node that has lost its lease hides its files' ends from its kernel, which then takes them to be 2^62 bytes long. An append under any RLIMIT_FSIZE is
refused with SIGXFSZ, though the outage is only 4 s. Right: the append waits, and succeeds."""
from tools import *
import resource
def main():
    log = os.open(M[0] + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND); os.write(log, b"one\n"), os.fsync(log)
    def append():
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))
        answer = attempt(os.write, log, b"two\n"); print("the append gave", answer)   # Python ignores SIGXFSZ
        return {4: 0, "EFBIG": 1}[answer]
    os.kill(pid("store"), signal.SIGSTOP), time.sleep(3.8); child = fork(append); time.sleep(0.2), os.kill(pid("store"), signal.SIGCONT)
    code = wait(child); assert code in (0, 1)
    return code
run_unbridged(main)
