# needs: kind=waits cores=2 seconds=10
"""A truncate on another file system waits for a page, and a node that has a file open is fenced. It hides no end and gives no proof for as long as that lasts.
Right: the fencing ends, since only a seek can wake up to a hidden end."""
from tools import *


def truncate_for_ever():
    """On a file system of one file, whose reads are never answered. Returns its server."""
    attributes = lambda node, size: struct.pack("6Q10I", node, size, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 0, 0)
    def serve():
        while True:
            _, code, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 21))
            answers = {26: struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096) + bytes(40), 1: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2, 4096),
                       3: struct.pack("Q2I", 999, 0, 0) + attributes(node, 4096), 4: struct.pack("Q2I", 999, 0, 0) + attributes(node, 0), 14: struct.pack("Q2I", 0, 2, 0)}
            if code == 15: os.write(asked, b"!")
            elif code not in (2, 36, 42): os.write(device, struct.pack("IiQ", 16 + len(answers.get(code, b"")), 0 if code in answers else -errno.ENOSYS, unique) + answers.get(code, b""))
    own, device, (heard, asked) = tempfile.mkdtemp(dir="/dev/shm"), os.open("/dev/fuse", os.O_RDWR), os.pipe()
    assert libc.mount(b"own", own.encode(), b"fuse", 6, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()) == 0
    server = fork(serve); os.close(device)
    fork(lambda: attempt(os.read, os.open(own + "/file", os.O_RDONLY), 1) and 0), os.read(heard, 1)
    cutter = fork(lambda: attempt(os.truncate, own + "/file", 0) and 0)
    until(lambda: re.search("folio|page", open(f"/proc/{cutter}/wchan").read()))
    return server


def main():
    server = truncate_for_ever()
    save(M[0] + "/log", b"line\n"), os.open(M[0] + "/log", os.O_RDONLY)
    order = subprocess.Popen([BIN, "fence", "node-0", "--config", DIR], stdout=subprocess.DEVNULL)
    until(lambda: order.poll() is not None or logged("failing calls until", "node-0"))
    is_held_up = order.poll() is None; os.kill(server, signal.SIGKILL)
    assert order.wait() == 0
    return is_held_up


del M[2:]
run(main)
