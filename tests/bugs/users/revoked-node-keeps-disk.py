# needs: kind=busy cores=2 seconds=45 gigabytes=3
"""A machine is revoked while it has a connection to Ceph. It goes on writing to the pool.
Right: neither that connection nor a new one can write, and the other machines go on. If it shares its user of Ceph, `revoke` fails."""
from tools import *
import configparser
THEIRS, OTHER, SHARED = "/dev/shm/render", "/dev/shm/other", "/dev/shm/shared"
CLIENT = """import rados, sys
cluster = rados.Rados(conffile=sys.argv[1], name=sys.argv[2], conf=dict(keyring=sys.argv[3], client_mount_timeout='20')); cluster.connect()
pool = cluster.open_ioctx('glockworks')
for _ in sys.stdin:
    try: pool.write_full('trial', b'x'); print('writes', flush=True)
    except rados.Error: print('is refused', flush=True)
"""


def connect(folder: str) -> subprocess.Popen:
    """With the machine's own key if it was given one, and otherwise with the one that all machines share."""
    keys = configparser.ConfigParser()
    own = keys.read(folder + "/tls/ceph.keyring")
    user = [keys.sections()[0], own[0]] if own else ["client.glockworks", DIR + "/ceph/keyring"]
    return subprocess.Popen(["/usr/bin/python3", "-c", CLIENT, DIR + "/ceph.conf", *user], stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, text=True, bufsize=1)


def writes(client: subprocess.Popen) -> bool:
    with contextlib.suppress(BrokenPipeError): client.stdin.write("\n")
    return client.stdout.readline() == "writes\n"


def main() -> bool:
    for folder in THEIRS, OTHER: gw("certify", "--config", DIR, os.path.basename(folder), folder).check_returncode()
    old, other = connect(THEIRS), connect(OTHER)
    assert writes(old) and writes(other)
    revoked = gw("revoke", "--config", DIR, "render"); print(revoked.stderr), revoked.check_returncode()
    with contextlib.suppress(TimeoutError): until(lambda: not writes(old), 20)   # The OSDs hear of the blocklist within moments.
    if writes(old) or writes(connect(THEIRS)): return True
    assert writes(other); save(M[0] + "/frame", b"frame")

    # The product itself uses the machine's key, and no other.
    for folder in THEIRS, OTHER: shutil.copy(DIR + "/ceph.conf", folder)
    until(lambda: gw("status", "--config", OTHER).stdout.count("a volume of"))
    assert "a volume of" not in gw("status", "--config", THEIRS).stdout

    gw("certify", "--config", DIR, "--no-ceph-user", "shared", SHARED).check_returncode()
    revoked = gw("revoke", "--config", DIR, "shared"); assert revoked.returncode and "shares its user" in revoked.stderr
    gw("revoke", "--config", DIR, "shared", "--has-no-disk").check_returncode()
    return False


del M[1:]
run(main, "--size", "1G", "--disk", "ceph")
