# needs: kind=waits cores=2 seconds=8
"""A machine is revoked. A master is then started again while etcd is away, and completes a handshake with that machine's certificate.
Right (P173): every server refuses it. With CONTROL=1 etcd stays."""
from tools import *
import socket, ssl, tomllib
THEIRS = "/dev/shm/render-07"


def is_admitted(address: tuple[str, int]) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); context.check_hostname = False
    context.load_verify_locations(THEIRS + "/tls/ca-cert.pem"), context.load_cert_chain(THEIRS + "/tls/client-cert.pem", THEIRS + "/tls/client-key.pem")
    try: link = context.wrap_socket(socket.create_connection(address, 2))
    except OSError: return False
    try: return bool(link.recv(1))
    except TimeoutError: return True
    except OSError: return False


def main() -> bool:
    host, port = tomllib.load(open(DIR + "/cluster.toml", "rb"))["masters"]["addresses"][1].split(":"); address = host, int(port)
    os.umask(0o22), gw("certify", "render-07", THEIRS, "--config", DIR).check_returncode(); assert is_admitted(address)
    gw("revoke", "render-07", "--config", DIR).check_returncode(); assert not is_admitted(address)
    is_listening = lambda: socket.socket().connect_ex(address) == 0
    signal_all([pid("etcd-0")] * (not os.environ.get("CONTROL")) + [pid("master-1")], signal.SIGKILL), until(lambda: not is_listening())
    subprocess.Popen([BIN, "master", "--index=1", "--config", DIR], stderr=subprocess.DEVNULL), until(is_listening), time.sleep(3)
    return is_admitted(address)


del M[1:]
run(main, "--size", "1G")
