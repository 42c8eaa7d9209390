# needs: kind=waits cores=2 seconds=5
"""A host tells a node that has closed a log of an append, and dies before it is made. That node later opens the log, and its kernel is given the size that never was.
Right: `FIONREAD`, and the position after an append, go by the true size."""
from tools import *
import termios


def main() -> bool:
    logs = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[1:3]]
    for log in logs * 20: os.write(log, b".")
    for top in M[0], M[3]: os.close(os.open(top + "/log", os.O_RDONLY))
    address = lambda n: open(f"{DIR}/run/node-{n}.ip").read().strip()
    subprocess.run(["nft", f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {{ {address(1)}, {address(2)} }} ip daddr {address(0)} drop"], check=True)
    threading.Thread(target=attempt, args=[os.write, logs[0], b"never made"], daemon=True).start(), time.sleep(0.5)
    signal_all([pid("node-1"), pid("node-2")], signal.SIGKILL)
    until(lambda: len(logged("member removed")) >= 2), time.sleep(1)
    log = os.open(M[3] + "/log", os.O_RDWR | os.O_APPEND)
    [unread] = struct.unpack("i", fcntl.ioctl(log, termios.FIONREAD, bytes(4)))
    os.write(log, b"!")
    position, size = os.lseek(log, 0, os.SEEK_CUR), os.fstat(log).st_size
    print(f"FIONREAD gave {unread}. After one more byte the position is {position}, and the size {size}")
    return (unread + 1, position) != (size, size)


run(main)
