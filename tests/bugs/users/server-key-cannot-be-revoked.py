# needs: kind=waits cores=2 seconds=25
"""A second server is certified and revoked. Its key still reaches etcd, and gives orders.
Right: the masters and the store refuse it at once. `revoke` fails until each member of etcd has been restarted and refuses it too. The farm goes on."""
from tools import *
import json, socket, ssl, tomllib
LOST, LATER, MEMBERS = "/dev/shm/lost", "/dev/shm/later", range(3)


def reaches_etcd(folder: str, member: int) -> bool:
    host, port = tomllib.load(open(DIR + "/cluster.toml", "rb"))["etcd"]["addresses"][member].split(":")
    context = ssl.create_default_context(cafile=DIR + "/tls/ca-cert.pem")
    context.load_cert_chain(folder + "/tls/client-cert.pem", folder + "/tls/client-key.pem")
    with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection((host, int(port)), 20), server_hostname=host) as link:
        link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return b"200 OK" in link.recv(99)
    return False


def restart(member: int) -> None:
    name = f"etcd-{member}"
    os.kill(old := pid(name), signal.SIGKILL), until(lambda: not os.path.exists(f"/proc/{old}"))
    gw("up", DIR).check_returncode(), until(lambda: reaches_etcd(DIR, member))


def main() -> bool:
    gw("certify", "--config", DIR, "--server", "lost", LOST).check_returncode()
    until(lambda: all(reaches_etcd(LOST, member) for member in MEMBERS))
    for member in MEMBERS:
        revoked = gw("revoke", "--config", DIR, "lost")
        print(revoked.stderr)
        if "systemctl restart glockworks-etcd" not in revoked.stderr: return True
        assert revoked.returncode and "no word from" not in revoked.stderr
        assert "revoked" in gw("grow", "--config", LOST).stderr.lower()
        restart(member)
    gw("revoke", "--config", DIR, "lost").check_returncode()
    gw("certify", "--config", DIR, "--server", "later", LATER).check_returncode()
    assert os.path.exists(LATER + "/tls/revoked-servers.crl") and reaches_etcd(LATER, 0)
    # Release 0.6.0 gave a server no serial.
    with open(DIR + "/certified.json", "r+") as file:
        entries = [*json.load(file), {"name": "old", "serial": None, "is_revoked": False}]
        file.seek(0), json.dump(entries, file), file.truncate()
    assert "replace the authority" in gw("revoke", "--config", DIR, "old").stderr
    save(M[0] + "/frame", b"frame"); assert not logged("incarnation is over")
    return any(reaches_etcd(LOST, member) for member in MEMBERS)


del M[1:]
run(main, "--size", "1G", "--etcd-members", "3")
