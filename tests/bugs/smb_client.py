"""A gateway with Samba, and just enough of an SMB 2.1 client to hold files open and flush them, which smbclient cannot."""
from gateway import *
import hmac

SECRET = bytes.fromhex("878d8014606cda29677a44efa1353fc7")       # the NT hash of "secret"
READ, WRITE, DELETE, PENDING = 0x80000000, 0x40000000, 0x10000, 0x103
EXISTING, NEW, OVERWRITE = 1, 2, 5                               # what an open expects of its name
SHARED, EXCLUSIVE, UNLOCK = 0x11, 0x12, 4                        # no lock waits
wide = lambda text: text.encode("utf-16-le")


def start_samba() -> Gateway:
    places = "".join(f"{place} = {HERE}\n" for place in ["private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"])
    write(HERE + "/smb.conf", f"[global]\n{places}".encode())
    sh("smbpasswd", "-c", HERE + "/smb.conf", "-s", "-a", "nobody", input=b"secret\nsecret\n", check=True)
    return start_publisher("smb", "--include", HERE + "/smb.conf")


def end_sessions(samba: int) -> None:
    """Kills the process that serves each connection, as a restart of Samba does."""
    for server in set(re.findall(r"pid=(\d+)", sh("ss", "-Htnp", "sport", "445").stdout.decode())) - {str(samba)}: os.kill(int(server), signal.SIGKILL)


def smbclient(command, share="farm"):
    words = "smbclient", "-s", HERE + "/smb.conf", "-U", "nobody%secret", "//127.0.0.1/" + share, "-c", command
    return sh(*words, env={**os.environ, "TZ": "UTC"}).stdout.decode()


class Station:
    def __init__(self, share="farm"):
        self.link, self.sent, self.session, self.tree = socket.create_connection(("127.0.0.1", 445), 35), 0, 0, 0
        self.answers = self.link.makefile("rb")
        self.must(0, struct.pack("<HHHHI16sQH", 36, 1, 1, 0, 0, os.urandom(16), 0, 0x210))
        setup, flags = lambda token: struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0) + token, 0x80205
        _, answer = self.ask(1, setup(struct.pack("<8sII16x", b"NTLMSSP", 1, flags)))
        offer, user = answer[answer.index(b"NTLMSSP"):], wide("nobody")
        challenge, length, at = struct.unpack_from("<24x8s8xH2xI", offer)
        blob = struct.pack("<QQ8s4x", 0x101, int(time.time() + 11644473600) * 10**7, os.urandom(8)) + offer[at:at + length] + bytes(4)
        proof = hmac.digest(hmac.digest(SECRET, wide("NOBODY"), "md5"), challenge + blob, "md5") + blob
        token, at = struct.pack("<8sI", b"NTLMSSP", 3), 64
        for field in b"", proof, b"", user, b"", b"":
            token += struct.pack("<HHI", len(field), len(field), at); at += len(field)
        self.must(1, setup(token + struct.pack("<I", flags) + proof + user))
        share = wide(rf"\\127.0.0.1\{share}"); self.must(3, struct.pack("<4H", 9, 0, 72, len(share)) + share)

    def ask(self, command, body):
        """Returns the status and the answer's body, or raises `TimeoutError` after 35 s of silence."""
        header = struct.pack("<4sHHIHHIIQIIQ16x", b"\xfeSMB", 64, 1, 0, command, 8, 0, 0, self.sent, 0, self.tree, self.session)
        self.sent += 1; self.link.sendall(struct.pack(">I", 64 + len(body)) + header + body)
        while True:
            answer = self.answers.read(struct.unpack(">I", self.answers.read(4))[0])
            status, tree, self.session = struct.unpack_from("<8xI24xIQ", answer)
            if command == 3: self.tree = tree
            if status != PENDING: return status, answer[64:]

    def must(self, command, body):
        status, answer = self.ask(command, body); assert status == 0, (command, hex(status))
        return answer

    def open(self, name, access, **more): return self.create(name, access, **more)[64:80]
    def create(self, name, access, **more): return self.must(5, opening(name, access, **more))
    def write(self, file, data, at=0): self.must(9, struct.pack("<HHIQ16s16x", 49, 112, len(data), at, file) + data)
    def read(self, file, length=99): return self.must(8, struct.pack("<HxxIQ16s17x", 49, length, 0, file))[16:]
    def size(self, file): return struct.unpack_from("<16xQ", self.must(16, struct.pack("<HBBI16x16sx", 41, 1, 5, 24, file)))[0]
    def flush(self, file): return self.ask(7, struct.pack("<H6x16s", 24, file))[0]
    def try_to_close(self, file): return self.ask(6, struct.pack("<H6x16s", 24, file))[0]
    def close(self, file): status = self.try_to_close(file); assert status == 0, hex(status)
    def lock(self, file, mode, length=1, at=0): return self.ask(10, struct.pack("<HH4x16sQQI4x", 48, 1, file, at, length, mode))[0]

    def rename(self, file, name, replace=False):
        wish = struct.pack("<?15xI", replace, 2 * len(name)) + wide(name)
        return self.ask(17, struct.pack("<HBBIH6x16s", 33, 1, 10, len(wish), 96, file) + wish)[0]


def opening(name, access, expect=EXISTING, sharing=7, options=0x40):
    return struct.pack("<HxxI16x5IHH8x", 57, 2, access, 0x80, sharing, expect, options, 120, 2 * len(name)) + wide(name)
