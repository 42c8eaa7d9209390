"""Node 0 as a gateway, with the settings of docs/gateways.md."""
from rig import *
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
    write(HERE + "/ganesha.conf", settings("ganesha").replace("NFSV4 {", f"NFSV4 {{ RecoveryRoot = {HERE};").encode())
    return serve(2049, "ganesha.nfsd", "-F", "-f", HERE + "/ganesha.conf", "-L", HERE + "/ganesha.log", "-p", HERE + "/ganesha.pid")
def url(name, version): return f"nfs://127.0.0.1/farm/{name}?version={version}"
def make_folders():
    for folder in ("/run", "/var/log"): sh("mount", "-t", "tmpfs", "-o", "mode=755", "none", folder, check=True)
    os.mkdir(HERE, 0o755), os.mkdir("/run/rpcbind"), os.mkdir("/var/log/samba")
