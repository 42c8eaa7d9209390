"""Just enough of an NFS 4 client for what libnfs cannot send."""
from gateway import *

FARM, ANYBODY = [struct.pack(">I", 24), struct.pack(">II4s", 15, 4, b"farm")], bytes(16)   # PUTROOTFH and LOOKUP; the state of no open file

READING, WRITING, ALL = 1, 2, bytes(8) + b"\xff" * 8                                        # two kinds of lock, and the range of a `flock`
READ_ONLY, DENIED, GRACE = 30, 10010, 10013


def xdr(*items):
    return b"".join(struct.pack(">I", it) if isinstance(it, int) else xdr(len(it)) + it.encode() + bytes(-len(it) % 4) if isinstance(it, str) else it for it in items)


class Refused(Exception): pass


def status_of(call, *words) -> int:
    try: call(*words)
    except Refused as refusal: return refusal.args[0]
    return 0


class Desk:
    """A client of version 4.0, or one of 4.1 or 4.2 with a session."""
    def __init__(self, minor, folder=""):
        self.folder = FARM + [xdr(15, folder)] * bool(folder)
        self.link, self.minor, self.session, self.sent = connect_as_root(), minor, None, 0
        if minor:
            client = self.call(xdr(42, os.urandom(8), os.urandom(8).hex(), 0x10000, 0, 0))                  # EXCHANGE_ID
            channel = xdr(0, 1 << 20, 1 << 20, 4096, 16, 1, 0)
            self.session = self.call(xdr(43, client[:12], 0, channel, channel, 0x40000000, 1, 0))[:16]      # CREATE_SESSION
            self.client = client[:8]; self.call(xdr(58, 0))                                                 # RECLAIM_COMPLETE

    def call(self, *steps):
        """Returns the last step's result. The others must have none."""
        if self.session: self.sent += 1; steps = xdr(53, self.session, self.sent, 0, 0, 0), *steps           # SEQUENCE
        body = xdr(os.urandom(4), 0, 2, 100003, 4, 1, 1, 24, 0, "desk", ARTIST, ARTIST, 0, 0, 0, "", self.minor, len(steps), *steps)
        self.link.write(xdr(1 << 31 | len(body), body)), self.link.flush()
        reply = self.link.read(int.from_bytes(self.link.read(4), "big") % 2**31)
        if status := int.from_bytes(reply[24:28], "big"): raise Refused(status)
        return reply[36 + 8 * len(steps) + (36 if self.session else 0):]

    def on(self, name, step): return self.call(*self.folder, xdr(15, name), step)
    def open(self, name, access=3): return self.call(*self.folder, xdr(18, 0, access, 0, self.client, "opener", 0, 0, name))[:16]
    def lock(self, name, opened, mode): return self.on(name, xdr(12, mode, 0, ALL, 1, 0, opened, 0, self.client, "locker"))
    def read(self, name): answer = self.on(name, xdr(25, ANYBODY, bytes(8), 99)); return answer[8:8 + int.from_bytes(answer[4:8], "big")]
    def write(self, name, text, at=0): self.on(name, xdr(38, ANYBODY, 0, at, 2, text))
