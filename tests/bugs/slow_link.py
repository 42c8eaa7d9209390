"""A link whose packets are late."""
from rig import *
import collections, select, socket


def delay(source, seconds):                                      # NFQUEUE, since not every kernel has netem
    s = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12); s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24); s.bind((0, 0))
    field = lambda kind, value: struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)
    send = lambda kind, body: s.send(struct.pack("IHHII", 20 + len(body), 3 << 8 | kind, 1, 0, 0) + struct.pack(">BBH", 0, 0, 1) + body)
    send(2, field(1, struct.pack(">BxH", 1, 2))), send(2, field(2, struct.pack(">IB", 0, 1)))
    def line():
        held = collections.deque()
        while True:
            if select.select([s], [], [], max(0, held[0][0] - time.time()) if held else 1)[0]:
                with contextlib.suppress(OSError): held.append((time.time() + seconds, s.recv(65536)[24:28]))
            while held and held[0][0] <= time.time(): send(1, field(2, struct.pack(">I", 1) + held.popleft()[1]))
    fork(line)
    subprocess.run(f"iptables -A INPUT -s {source} -j NFQUEUE --queue-num 1 --queue-bypass".split(), check=True)


def delay_store(seconds):
    """Makes every answer of the store late, for all nodes alike."""
    delay(open(f"{DIR}/run/store.ip").read().strip(), seconds)
