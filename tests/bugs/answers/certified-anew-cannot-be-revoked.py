# needs: kind=waits cores=2 seconds=25
"""A server that release 0.6.0 once certified can never be revoked under its name, whatever the operator does.

The changelog says "Servers: certify them anew, so that they can be revoked". After that, `revoke` still refuses the name, and revokes nothing: the new key goes on giving orders.
It says to replace the authority. After those steps of docs/security.md, which stop the farm, the old certificate is void, but `revoke` says the same again.
Right: a server that this release has certified can be revoked while the farm works (P398).
It takes plain use, on any farm that began before 0.7.0. With CONTROL=1 the server has no earlier certificate."""
from tools import *
import json
NAME, FRESH = "server-2", "/dev/shm/fresh"


def is_revoked_after_certifying(folder: str) -> bool:
    gw("certify", "--config", DIR, "--server", NAME, folder).check_returncode()
    gw("grow", "--config", folder).check_returncode()
    print(gw("revoke", "--config", DIR, NAME).stderr.strip())
    order = gw("grow", "--config", folder)
    print("an order with its key:", (order.stdout + order.stderr).strip())
    return order.returncode != 0 and "revoked" in order.stderr.lower()


def main() -> bool:
    if not os.environ.get("CONTROL"):
        # What `certify --server` of release 0.6.0 writes.
        with open(DIR + "/certified.json", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file: json.dump([{"name": NAME, "serial": None, "is_revoked": False}], file)
    if is_revoked_after_certifying("/dev/shm/second"): return False

    text = open(DIR + "/cluster.toml").read()
    store, etcd = re.search(r'\[store\].*?address = "([\d.]+)', text, re.S)[1], re.search(r'\[etcd\].*?addresses = \["([\d.]+)', text, re.S)[1]
    gw("down", DIR).check_returncode(), os.umask(0o22)
    gw("init", FRESH, "--size", "1G", "--store", store, "--store-folder", DIR + "/store", "--masters", etcd, "--etcd", etcd).check_returncode()
    subprocess.run(f"rm -r {DIR}/tls && mv {FRESH}/tls {FRESH}/authority-key.pem {DIR}", shell=True, check=True)
    gw("up", DIR).check_returncode()
    return not is_revoked_after_certifying("/dev/shm/third")


del M[1:]
run(main, "--size", "1G")
