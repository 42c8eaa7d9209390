# needs: kind=waits cores=2 seconds=5
"""A hot log's host commits an append, and dies with the other appender before it can tell a reader. No next host is chosen. Other nodes see the append,
but the reader's `sendfile` gives the old end for good. Right: it ends where the file does. So does the size of a reader that was told, and has asked for nothing."""
from tools import *
def main():
    logs = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[1:3]]
    reader, other, sink = os.open(M[0] + "/log", os.O_RDONLY), os.open(M[3] + "/log", os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    for log in logs * 20: os.write(log, b".")
    address = lambda n: open(f"{DIR}/run/node-{n}.ip").read().strip()
    subprocess.run(["nft", f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {{ {address(1)}, {address(2)} }} ip daddr {address(0)} drop"], check=True)
    threading.Thread(target=attempt, args=[os.write, logs[0], b"last"], daemon=True).start(), time.sleep(0.5)
    signal_all([pid("node-1"), pid("node-2")], signal.SIGKILL)
    until(lambda: len(logged("member removed")) >= 2)
    with contextlib.suppress(TimeoutError): until(lambda: kernels_size(other) == kernels_size(reader), 15)
    told = kernels_size(other)
    size = os.lseek(other, 0, os.SEEK_HOLE)                      # this ends the deferral, where a `stat` would choose a host
    sent = lambda: 40 + os.sendfile(sink, reader, 40, 100)       # from the old end, so that no page is asked for
    with contextlib.suppress(TimeoutError): until(lambda: sent() == size, 15)
    print(f"another node sees {size} bytes, and sendfile finds {sent()}. The reader that was told has {told}")
    return sent() != size or told != size
run(main)
