"""`glockworks gateway` beside a farm. The gateway `by-nfs` or `by-smb` publishes the folder of its own name, and M[1] stands for the farm."""
from rig import *
from tools import attempt, save
import errno, re, socket
HERE, ARTIST = "/run/gateway", 65534
def sh(*words, **more):
    done = subprocess.run(words, capture_output=True, timeout=60, **more)
    if done.returncode: print(words[0], words[-1], done.stderr)
    return done
def write(path, data):
    with open(path, "wb") as file: file.write(data)
def listens(port: int) -> bool:
    with socket.socket() as link: return link.connect_ex(("127.0.0.1", port)) == 0
def connect_as_root(port: int = 2049):
    """From a port under 1024, as a workstation's kernel does."""
    for own in range(1023, 0, -1):
        try: return socket.create_connection(("127.0.0.1", port), 60, ("127.0.0.1", own)).makefile("rwb")
        except OSError as error:
            if error.errno not in (errno.EADDRINUSE, errno.EADDRNOTAVAIL): raise
    raise AssertionError("no port under 1024 is free")
def serve(port, *command):
    server = subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
    until(lambda: listens(port))
    return server
def gateway_command(protocol: str, name: str, *more: str) -> list[str]:
    return [BIN, "gateway", protocol, "--config", DIR, "--name", name, "--node-name", name, "--state", f"{HERE}/{name}", "--clients", "127.0.0.1", *more]
class Gateway:
    """One that is serving. Root can reach the volume as its server does, at `mount`."""
    def __init__(self, protocol: str, name: str, *more: str) -> None:
        self.name, self.mount, self.port = name, f"{HERE}/{name}/private/farm", {"nfs": 2049, "smb": 445}[protocol]
        with open(f"{DIR}/log/{name}.log", "ab") as log:
            starts = self.count("SERVER INITIALIZED")
            self.process = subprocess.Popen(gateway_command(protocol, name, *more), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        def is_serving() -> bool:
            assert self.process.poll() is None, logged("", name)[-9:]
            return listens(self.port) and (protocol == "smb" or self.count("SERVER INITIALIZED") > starts)
        until(is_serving)
        self.node, self.server = map(int, open(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read().split())
    def count(self, text: str) -> int: return len(logged(text, self.name))
    def stop(self) -> None:
        self.process.terminate(); assert self.process.wait(90) == 0
        until(lambda: not listens(self.port))
    def pause_until_fenced(self) -> None:
        fencings = len(logged("fencing done"))
        os.kill(self.node, signal.SIGSTOP), until(lambda: len(logged("fencing done")) > fencings), os.kill(self.node, signal.SIGCONT)
    def fence(self) -> None:
        """Returns once it has joined again."""
        returns = self.count("serving calls again")
        self.pause_until_fenced(), until(lambda: self.count("serving calls again") > returns), os.listdir(self.mount)
def start_publisher(protocol: str, *more: str) -> Gateway:
    gateway = Gateway(protocol, name := "by-" + protocol, "--publish", name, *more)
    os.chmod(f"{gateway.mount}/{name}", 0o777)
    return gateway
def start_ganesha() -> Gateway: return start_publisher("nfs")
@contextlib.contextmanager
def same_server_on(top: str, protocol: str):
    """Serves a local disk with the settings that the stopped gateway of that protocol had. Yields the server's process."""
    name, settings, port = {"smb": ("by-smb", "smb.conf", 445), "nfs": ("by-nfs", "ganesha.conf", 2049)}[protocol]
    local, log = f"{HERE}/local-{settings}", f"{HERE}/local-{os.urandom(4).hex()}.log"
    os.chmod(top, 0o755), os.mkdir(f"{top}/{name}"), write(local, open(f"{HERE}/{name}/{settings}").read().replace(f"{HERE}/{name}/farm", top).encode())
    if protocol == "smb": server = serve(port, "smbd", "-F", "--no-process-group", "-s", local)
    else: server = serve(port, "ganesha.nfsd", "-F", "-f", local, "-L", log, "-p", HERE + "/ganesha.pid"); until(lambda: "SERVER INITIALIZED" in open(log).read())
    yield server
    os.killpg(server.pid, signal.SIGKILL), server.wait(), until(lambda: not listens(port))
def url(name, version): return f"nfs://127.0.0.1/farm/{name}?version={version}"
def use_backports():
    """Puts the manual's versions of the servers in the place of Debian 12's own, for this script alone."""
    servers = subprocess.check_output(os.path.dirname(os.path.abspath(__file__)) + "/fetch-servers", text=True).strip()
    sh("mount", "-t", "overlay", "-o", f"lowerdir={servers}/nfs/usr:/usr", "none", "/usr", check=True)
    os.environ["PATH"] = f"{servers}/smb/bin:{os.environ['PATH']}"
nfs, WIDE, CONTROL = ctypes.CDLL("libnfs.so.13"), ctypes.c_uint64, os.environ.get("CONTROL")
nfs.nfs_init_context.restype, nfs.nfs_get_error.restype = ctypes.c_void_p, ctypes.c_char_p
class Remote:
    """A workstation with one open file. Each call returns what libnfs does, which is negative for an error."""
    def __init__(self, version, name, flags):
        self.both = client, file = ctypes.c_void_p(nfs.nfs_init_context()), ctypes.c_void_p()
        nfs.nfs_set_version(client, version), nfs.nfs4_set_client_name(client, os.urandom(8).hex().encode())
        assert nfs.nfs_mount(client, b"127.0.0.1", b"/farm") == nfs.nfs_open(client, name.encode(), flags, ctypes.byref(file)) == 0, nfs.nfs_get_error(client)
    def write(self, data, at=0): return nfs.nfs_pwrite(*self.both, WIDE(at), WIDE(len(data)), data)
    def sync(self): return nfs.nfs_fsync(*self.both)
    def close(self): return nfs.nfs_close(*self.both)
    def read(self):
        buffer = ctypes.create_string_buffer(99)
        return length if (length := nfs.nfs_pread(*self.both, WIDE(0), WIDE(99), buffer)) < 0 else buffer[:length]
def to_write(name: str) -> str:
    """The path by which the side that may write `name` reaches it."""
    top = name.split("/")[1]
    return (f"{HERE}/{top}/private/farm" if top in ("by-nfs", "by-smb") else M[1]) + name
def make(name, data, mode=0o666): save(to_write(name), data), os.chmod(to_write(name), mode)
def contents(name):
    with open(M[1] + name, "rb") as file: return file.read()
def farm_may_share(name: str, take=fcntl.lockf) -> bool:
    """Whether the farm is granted a shared lock on the whole file, which it gives back."""
    with open(M[1] + name, "rb") as file:
        try: return not take(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError: return False
def farm_sees_lock(name: str) -> bool:
    with open(M[1] + name, "rb") as file:
        return struct.unpack_from("h", fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)))[0] != fcntl.F_UNLCK
def prepare_machine(backports=True, room_for_lists=None):
    """The nodes keep lists in /run, so that is replaced before they start."""
    for folder in ("/run", "/var/log"): sh("mount", "-t", "tmpfs", "-o", "mode=755", "none", folder, check=True)
    os.mkdir(HERE, 0o755), os.mkdir("/run/rpcbind"), os.mkdir("/var/log/samba"), serve(111, "rpcbind", "-f")
    if room_for_lists: os.mkdir("/run/glockworks"), sh("mount", "-t", "tmpfs", "-o", f"mode=700,size={room_for_lists}", "none", "/run/glockworks", check=True)
    if backports: use_backports()
def run_gateway(main, **machine): prepare_machine(**machine), run(main, "--size", "1G")
