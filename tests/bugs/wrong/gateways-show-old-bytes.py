# needs: kind=busy cores=3 seconds=25
"""Two gateways serve the volume, by NFS and by SMB, while nodes write. A client used to read 6 bytes of a 14-byte file, or get NFS4ERR_STALE.
Right: libnfs and smbclient see each change that has returned, other nodes see what they write, lists bar SMB clients, and an NFS client's open file outlasts a restart of the gateway."""
from smb_client import *
import itertools
def smb(command, share="farm"): return sh("smbclient", "-s", HERE + "/smb.conf", "-E" if command.startswith("get") else "-d0", "-U", "nobody%secret", "//127.0.0.1/" + share, "-c", command)
def readings(name): return [client.stdout for client in (sh("nfs-cat", url(name, 3)), sh("nfs-cat", url(name, 4)), smb(f"get {name} -"))]
def listings(name): return [set(re.findall(r"frame-\S+", client.stdout.decode())) for client in (sh("nfs-ls", url(name, 3)), sh("nfs-ls", url(name, 4)), smb(f"ls {name}/*"))]
def hold(name):
    client, file, buffer = ctypes.c_void_p(nfs.nfs_init_context()), ctypes.c_void_p(), ctypes.create_string_buffer(1 << 20)
    assert nfs.nfs_mount(client, b"127.0.0.1", b"/farm") == nfs.nfs_open(client, name.encode(), os.O_RDONLY, ctypes.byref(file)) == 0
    return lambda: length if (length := nfs.nfs_pread(client, file, WIDE(0), WIDE(len(buffer)), buffer)) < 0 else buffer[:length]
def render(node):
    """The draft is in another folder, since Ganesha 4.3 fails a listing from which a name goes, on any file system."""
    for n in itertools.count():
        name = f"frame-{node}-{n}"
        write(f"{M[node]}/part-{node}", name.encode() * 999), os.rename(f"{M[node]}/part-{node}", f"{M[node]}/shot/{name}"), time.sleep(0.05)
def main():
    wrong = []
    def expect(what, are_right): all(are_right) or wrong.append((what, are_right))
    os.mkdir(M[1] + "/shot"), write(M[1] + "/shot/plate", b"take 1")
    start_samba()
    ganesha, renderers = start_ganesha(), [fork(lambda: render(node)) for node in (1, 2)]
    read_held = hold("/shot/plate")
    for turn, size in enumerate([14, 300_000, 5, 70_000, 70_000, 4096]):
        write(M[1 + turn % 2] + "/shot/plate", data := os.urandom(size))
        expect("a rewritten file", [seen == data for seen in [read_held(), *readings("shot/plate")]])
        frames = {name for name in os.listdir(M[2] + "/shot") if name.startswith("frame")}
        expect("a listing", [frames <= seen for seen in listings("shot")])
        for frame in sorted(frames)[-1:]: expect("a frame", [seen == frame.encode() * 999 for seen in readings("shot/" + frame)])
        for way, note in [(3, data), (4, data[:3000]), ("smb", data)]:  # libnfs 4.0 cannot encode a longer write for version 4.
            write(HERE + "/note", note); name = f"by-{'smb' if way == 'smb' else 'nfs'}/{turn}-{way}"
            smb(f"put {HERE}/note {turn}-{way}", "by-smb") if way == "smb" else sh("nfs-cp", HERE + "/note", url(name, way))
            expect(f"a file that came by {way}", [open(f"{M[2]}/{name}", "rb").read() == note])
    for rights, shown in [("-", b""), ("r", data)]:
        sh("setfacl", "-m", f"u:{ARTIST}:{rights}", M[1] + "/shot/plate", check=True)
        expect("a list with " + rights, [smb("get shot/plate -").stdout == shown])
    os.rename(M[2] + "/shot/plate", M[2] + "/final"), expect("a renamed file", [read_held() == data])
    for renderer in renderers: os.kill(renderer, signal.SIGKILL), expect("a renderer", [wait(renderer) == -signal.SIGKILL])
    device = os.stat(ganesha.mount).st_dev
    os.open(ganesha.mount, os.O_PATH)  # This keeps the dead mount's device, so the next has another number.
    os.kill(ganesha.node, signal.SIGKILL); assert ganesha.process.wait(60) == 1 and os.stat(start_ganesha().mount).st_dev != device
    expect("a restarted gateway", [read_held() == data])
    print(*wrong, sep="\n")
    return wrong
del M[3:]
run_gateway(main)
