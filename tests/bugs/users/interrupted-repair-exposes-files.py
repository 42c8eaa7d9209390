# needs: kind=busy cores=2 seconds=40
"""On a volume with no inode left, a private directory rots. The repair names its files in the root, and closes them to all but their owner.
It is killed just after it has written the root. The second run finds the names, and leaves the files open to every user.
Right: a second run ends with the same files (P118, P144). With CONTROL=1 the repair is not killed."""
from tools import *
import itertools, socket, tomllib
def repair_through_relay(is_last):
    """Kills the repair as it sends the write after the one for whose address `is_last` holds."""
    text = open(DIR + "/cluster.toml").read(); store = tomllib.loads(text)["store"]["address"]
    listener = socket.create_server(("127.0.0.1", 0)); os.mkdir("/dev/shm/relayed", 0o700)
    save("/dev/shm/relayed/cluster.toml", text.replace(store, f"127.0.0.1:{listener.getsockname()[1]}").encode())
    tool = subprocess.Popen([BIN, "fsck", "--repair", "--yes", "--config", "/dev/shm/relayed"])
    def requests(source, sink):
        read, is_over = source.makefile("rb").read, False; sink.sendall(read(4))
        while header := read(16):
            if header.startswith(b"IHAVEOPT"): sink.sendall(header + read(int.from_bytes(header[12:]))); continue
            header += read(12); command, address, length = struct.unpack(">6xH8xQI", header); data = read(length) if command == 1 else b""
            if data and is_over: return tool.kill()
            sink.sendall(header + data); is_over |= bool(data) and is_last(address)
    def replies(source, sink):
        while data := source.recv(1 << 20): sink.sendall(data)
    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(tuple(store.split(":")))
            for link in near, far: link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for work in (requests, near, far), (replies, far, near): threading.Thread(target=attempt, args=work, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return tool.wait()
def main():
    is_control = bool(os.environ.get("CONTROL"))
    os.mkdir(M[0] + "/private", 0o700), save(M[0] + "/private/contract", b"secret"), os.mkdir(M[0] + "/many")
    private, root = (os.stat(M[0] + name).st_ino % 2**41 * 512 for name in ("/private", ""))
    assert next(filter(None, (attempt(os.mknod, f"{M[0]}/many/{n}") for n in itertools.count()))) == "ENOSPC"
    leave_only_the_store(), rot(private + 100, b"rot")
    written = []
    assert repair_through_relay(lambda address: written.append(address) or address == root and not is_control) == (0 if is_control else -signal.SIGKILL)
    again = gw("fsck", "--config", DIR, "--repair", "--yes", "--fence-crashed"); print(again.stdout), again.check_returncode()
    start(); [rescued] = glob.glob(M[0] + "/lost+found-*")
    is_read = wait(fork(lambda: int(attempt(lambda: open(rescued).read()) == "secret"), user=54321)) == 1
    print(f"{rescued} has mode {os.stat(rescued).st_mode & 0o777:o}; another user reads it: {is_read}")
    print("the first writes went to", written[:2])                # the superblocks, whose flag keeps nodes out
    return is_read or written[:2] != [60 << 10, 0]
del M[1:]
run(main, "--size", "1G", "--no-tls")
