# needs: kind=waits cores=2 seconds=25
"""Two of etcd's three members are emptied and started while the third is down. They form a cluster with the old one's identities, and take writes.
The third then joins them with another history. Right: they wait for the third, and refuse to start once they find that it has data."""
from tools import *
import tomllib
CONFIG = ("--config", DIR + "/cluster.toml")


def member(number: int) -> subprocess.Popen:
    return subprocess.Popen([BIN, "etcd", f"--index={number}", "--data", f"{DIR}/etcd-{number}", *CONFIG], stderr=open(f"{DIR}/log/unit-{number}", "a"))


def takes_a_write() -> bool:
    address = tomllib.load(open(CONFIG[1], "rb"))["etcd"]["addresses"][0]
    keys = [f"--cacert={DIR}/tls/ca-cert.pem", f"--cert={DIR}/tls/client-cert.pem", f"--key={DIR}/tls/client-key.pem"]
    return subprocess.run(["etcdctl", f"--endpoints=https://{address}", "--command-timeout=2s", *keys, "put", "trial", "1"], capture_output=True).returncode == 0


def main() -> bool:
    until(takes_a_write)
    signal_all(old := [pid(f"etcd-{number}") for number in range(3)], signal.SIGKILL)
    until(lambda: not any(os.path.exists(f"/proc/{it}") for it in old))
    for number in 0, 1: shutil.rmtree(f"{DIR}/etcd-{number}")
    emptied = [member(0), member(1)]
    with contextlib.suppress(TimeoutError):
        until(takes_a_write, 8)
        return True
    member(2), until(lambda: all(it.poll() is not None for it in emptied))
    assert len(logged("but etcd-2 has", "unit")) == 2
    return False


del M[1:]
run(main, "--size", "1G", "--etcd-members", "3")
