# needs: kind=waits cores=2 seconds=25
"""A revoked server gets etcd back at the next `revoke` of another server, if `certified.json` has been restored from a backup in between.

docs/deployment.md says to back that file up, and docs/security.md that etcd, the masters and the store's folder each restore its revocations. They do not.
So the next `revoke` writes a `revoked-servers.crl` that lacks the first server, tells the operator to copy that to each member, and then says that all is done.
The first server's key can then read and change etcd: the view, and the list of revoked certificates.
Right: a revocation outlasts the loss of any one of those copies (P327), and etcd goes on refusing a revoked server (P398).
It takes one restore by the manual. With CONTROL=1 the file is not restored."""
from tools import *
import socket, ssl, tomllib
FIRST, SECOND, REGISTER, BACKUP = "/dev/shm/first", "/dev/shm/second", DIR + "/certified.json", "/dev/shm/certified.json"


def reaches_etcd(folder: str) -> bool:
    host, port = tomllib.load(open(DIR + "/cluster.toml", "rb"))["etcd"]["addresses"][0].split(":")
    context = ssl.create_default_context(cafile=DIR + "/tls/ca-cert.pem")
    context.load_cert_chain(folder + "/tls/client-cert.pem", folder + "/tls/client-key.pem")
    with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection((host, int(port)), 20), server_hostname=host) as link:
        link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return b"200 OK" in link.recv(99)
    return False


def revoke_as_told(name: str) -> None:
    assert "systemctl restart glockworks-etcd" in gw("revoke", "--config", DIR, name).stderr
    os.kill(old := pid("etcd-0"), signal.SIGKILL), until(lambda: not os.path.exists(f"/proc/{old}"))
    gw("up", DIR).check_returncode(), until(lambda: reaches_etcd(DIR))
    (done := gw("revoke", "--config", DIR, name)).check_returncode(), print(done.stdout.strip())


def main() -> bool:
    for folder in FIRST, SECOND: gw("certify", "--config", DIR, "--server", os.path.basename(folder), folder).check_returncode()
    shutil.copy(REGISTER, BACKUP); assert reaches_etcd(FIRST)
    revoke_as_told("first"); assert not reaches_etcd(FIRST)
    if not os.environ.get("CONTROL"): shutil.copy(BACKUP, REGISTER)
    revoke_as_told("second"); assert not reaches_etcd(SECOND)
    print("the first server reaches etcd again:", shown := reaches_etcd(FIRST))
    return shown


del M[1:]
run(main, "--size", "1G")
