# needs: kind=waits cores=2 seconds=12
"""A farm has a fence agent. A daemon crashes and is started again with proof that its cache is empty, so its machine keeps its power.
`FIONREAD` on a file that is still open on the dead mount leaves out what another node then appends. Right: it fails, as `read` does, or counts the new bytes."""
from power import *
def main():
    use_agent(f"touch {POWERED_OFF}")
    save(M[1] + "/log", bytes(5000)); file = os.open(M[0] + "/log", os.O_RDONLY); os.read(file, 1000)
    os.kill(pid("node-0"), signal.SIGKILL), time.sleep(0.5), start(), save(M[1] + "/log", bytes(6000)); assert not os.path.exists(POWERED_OFF)
    print("with 5000 bytes left, FIONREAD gives", left := attempt(lambda: struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0]))
    return left not in (5000, "ENOTCONN")
del M[2:]
run(main)
