# needs: kind=waits cores=2 seconds=3
"""A long append through an io_uring to a file that is open with O_DIRECT is cut short, since another node appends. The kernel then appends the rest by
itself, and reports the whole. Right: all that it reports as written lies together, and the program can append the rest."""
from tools import *
def main():
    here, there = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DIRECT), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND)
    def append(data, options):
        ring, buffer = Ring(), ctypes.create_string_buffer(data)
        segments = ctypes.create_string_buffer(b"".join(struct.pack("QQ", ctypes.addressof(buffer) + at, 8) for at in range(0, len(data), 8)))
        ring.entry[:] = struct.pack("BBHiQQII", 2, options, 0, here, 0, ctypes.addressof(segments), len(data) // 8, 0).ljust(64, b"\0"); ring.submit()
        result = ring.result(); os.close(ring.file)
        assert result > 0, errno.errorcode.get(-result)
        return data[:result]
    def other():
        while True: os.write(there, b"|")
    child, written = fork(other), []; until(lambda: os.fstat(here).st_size)
    for number in range(20):
        rest = b"".join(b"%03d-%04d" % (number, segment) for segment in range(1000))
        while rest: written.append(append(rest, number % 2 * 16)); rest = rest[len(written[-1]):]
    os.kill(child, signal.SIGKILL), wait(child); log = open(M[2] + "/log", "rb").read()
    assert log.replace(b"|", b"") == b"".join(written)
    torn = sum(data not in log for data in written); print(torn, "of", len(written), "appends were torn")
    return torn
run(main)
