# needs: kind=waits cores=2 seconds=10
"""A fenced node hides its files' ends from its kernel, which then takes them to be 2^62 bytes long. An append under any RLIMIT_FSIZE is
refused with SIGXFSZ. Right: the append waits until the node has joined again, and succeeds."""
from tools import *
import resource
def main():
    log = os.open(M[0] + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND); os.write(log, b"one\n"), os.fsync(log)
    def append():
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))
        answer = attempt(os.write, log, b"two\n"); print("the append gave", answer)   # Python ignores SIGXFSZ
        return {4: 0, "EFBIG": 1}[answer]
    os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: logged("fencing done"))
    child = fork(append); until(lambda: "request_wait" in open(f"/proc/{child}/wchan").read() or "State:\tZ" in open(f"/proc/{child}/status").read())
    os.kill(pid("node-0"), signal.SIGCONT); code = wait(child); assert code in (0, 1)
    return code
del M[2:]
run(main)
