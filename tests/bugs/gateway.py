"""Node 0 as a gateway, with the settings of docs/gateways.md."""
from rig import *
from tools import save
import re, socket
GUIDE, HERE, ARTIST = open(os.path.dirname(os.path.abspath(__file__)) + "/../../docs/gateways.md").read(), "/run/gateway", 65534
def sh(*words, **more):
    done = subprocess.run(words, capture_output=True, timeout=60, **more)
    if done.returncode: print(words[0], words[-1], done.stderr)
    return done
def write(path, data):
    with open(path, "wb") as file: file.write(data)
def settings(server): return re.search(f"```{server}\n(.*?)```", GUIDE, re.S)[1].replace("/mnt/farm", M[0]).replace("192.0.2.0/24", "127.0.0.1")
def serve(port, *command):
    server = subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
    until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
    return server
def start_ganesha():
    write(HERE + "/ganesha.conf", settings("ganesha").replace("NFSV4 {", f"NFSV4 {{ RecoveryRoot = {HERE}; " + os.environ.get("NFSV4", "")).encode())
    return serve(2049, "ganesha.nfsd", "-F", "-f", HERE + "/ganesha.conf", "-L", HERE + "/ganesha.log", "-p", HERE + "/ganesha.pid")
def url(name, version): return f"nfs://127.0.0.1/farm/{name}?version={version}"
def use_backports():
    """Lays the manual's versions of the servers over Debian 12's own, for this script alone."""
    servers = subprocess.check_output(os.path.dirname(os.path.abspath(__file__)) + "/fetch-servers", text=True).strip()
    sh("mount", "-t", "overlay", "-o", f"lowerdir={servers}/usr:/usr", "none", "/usr", check=True)
nfs, WIDE, CONTROL = ctypes.CDLL("libnfs.so.13"), ctypes.c_uint64, os.environ.get("CONTROL")
nfs.nfs_init_context.restype, nfs.nfs_get_error.restype = ctypes.c_void_p, ctypes.c_char_p
class Remote:
    """A workstation with one open file. Each call returns what libnfs does, which is negative for an error."""
    def __init__(self, version, name, flags):
        until(lambda: "SERVER INITIALIZED" in open(HERE + "/ganesha.log").read())
        self.both = client, file = ctypes.c_void_p(nfs.nfs_init_context()), ctypes.c_void_p()
        nfs.nfs_set_version(client, version), nfs.nfs4_set_client_name(client, os.urandom(8).hex().encode())
        assert nfs.nfs_mount(client, b"127.0.0.1", b"/farm") == nfs.nfs_open(client, name.encode(), flags, ctypes.byref(file)) == 0, nfs.nfs_get_error(client)
    def write(self, data, at=0): return nfs.nfs_pwrite(*self.both, WIDE(at), WIDE(len(data)), data)
    def sync(self): return nfs.nfs_fsync(*self.both)
    def close(self): return nfs.nfs_close(*self.both)
    def read(self):
        buffer = ctypes.create_string_buffer(99)
        return length if (length := nfs.nfs_pread(*self.both, WIDE(0), WIDE(99), buffer)) < 0 else buffer[:length]
def make(name, data, mode=0o666): save(M[1] + name, data), os.chmod(M[1] + name, mode)
def contents(name):
    with open(M[1] + name, "rb") as file: return file.read()
def farm_may_lock(name, mode=fcntl.LOCK_EX, take=fcntl.lockf):
    """Whether another node is granted a lock on the whole file, which it gives back."""
    with open(M[1] + name, "r+b") as file:
        try: return not take(file, mode | fcntl.LOCK_NB)
        except BlockingIOError: return False
def add_one(counter, lock=None):
    """A job on the farm adds to a counter, under a lock on it or on another file."""
    with open(M[1] + (lock or counter), "r+b") as guard, open(M[1] + counter, "r+b") as file:
        fcntl.lockf(guard, fcntl.LOCK_EX), os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0), os.fsync(file)
def fence_gateway():
    joins = len(logged("joined", "node-0"))
    os.kill(pid("node-0"), signal.SIGSTOP), time.sleep(10), os.kill(pid("node-0"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-0")) > joins), os.listdir(M[0])
def run_gateway(main, backports=True, room_for_lists=None):
    """The nodes keep lists in /run, so that is replaced before they start. With LOCAL_DISK=FOLDER there is no cluster, and that empty folder stands for every mount."""
    for folder in ("/run", "/var/log"): sh("mount", "-t", "tmpfs", "-o", "mode=755", "none", folder, check=True)
    os.mkdir(HERE, 0o755), os.mkdir("/run/rpcbind"), os.mkdir("/var/log/samba"), serve(111, "rpcbind", "-f")
    if room_for_lists: os.mkdir("/run/glockworks"), sh("mount", "-t", "tmpfs", "-o", f"mode=700,size={room_for_lists}", "none", "/run/glockworks", check=True)
    if backports and not os.environ.get("OLD_SERVERS"): use_backports()
    if not (disk := os.environ.get("LOCAL_DISK")): run(main, "--size", "1G")
    M[:] = [disk] * len(M); os.umask(0), verdict(main())
