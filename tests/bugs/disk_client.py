"""The disk's bytes, as a node reads and writes them through the block store, which must be running."""
from rig import *
import socket, ssl, tomllib

READ, WRITE, REGISTER, LIST_KEYS, FORCED, SALVAGE = 0, 1, 0x4701, 0x4703, 1, 1 << 15


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


class Attached:
    """It makes no `send` call, so a script that intercepts those can use it."""
    def __init__(self):
        config = tomllib.load(open(DIR + "/cluster.toml", "rb")); host, port = config["store"]["address"].split(":")
        self.link = socket.create_connection((host, int(port))); self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send = lambda data: os.write(self.link.fileno(), data)
        self.receive(18), self.send(struct.pack(">I", 3))
        if os.path.exists(DIR + "/tls/client-cert.pem"):
            self.option(5, b"")
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); context.check_hostname = False
            context.load_verify_locations(DIR + "/tls/ca-cert.pem"), context.load_cert_chain(DIR + "/tls/client-cert.pem", DIR + "/tls/client-key.pem")
            self.link = context.wrap_socket(self.link); self.send = self.link.sendall
        attach = varint(int(config["cluster_id"], 16)) + varint(int.from_bytes(os.urandom(7))) + bytes([1, 0, 0, 0])
        assert self.option(0x474c4b42, attach)[0] == 0, "the store refused"

    def receive(self, length):
        data = b""
        while len(data) < length: data += (more := self.link.recv(length - len(data))); assert more, "the store hung up"
        return data

    def option(self, number, data):
        self.send(b"IHAVEOPT" + struct.pack(">II", number, len(data)) + data)
        return self.receive(struct.unpack(">16xI", self.receive(20))[0])

    def ask(self, command, offset=0, length=0, flags=0, data=b""):
        self.send(struct.pack(">IHHQQI", 0x25609513, flags, command, 0, offset, length) + data)
        error, length = struct.unpack(">4xI16xI", self.receive(28)); assert error == 0, f"the store gave error {error}"
        return self.receive(length)

    def sectors(self, address, length):
        """The first address of the sectors that hold the range, and their bytes."""
        start = address // 512 * 512
        return start, self.ask(READ, start, (address + length + 511) // 512 * 512 - start, SALVAGE)


def peek(address, length=512):
    with (client := Attached()).link: start, data = client.sectors(address, length)
    return data[address - start:][:length]


def poke(address, data):
    """Changes the disk as one that lies would: the store's checksums agree with the damage. It borrows a key if any is registered."""
    with (client := Attached()).link:
        if keys := client.ask(LIST_KEYS): client.ask(REGISTER, int.from_bytes(keys[:8]))
        start, old = client.sectors(address, len(data)); new = bytearray(old); new[address - start:address - start + len(data)] = data
        client.ask(WRITE, start, len(new), FORCED, bytes(new))
