# needs: kind=waits cores=2 seconds=15
"""etcd has reached its quota, so it answers reads and refuses writes. `status` finds nothing wrong, and the masters flood their logs.
Right: `status` says that etcd is full, each master says so once, and after the runbook's commands a node that has died meanwhile is fenced.
The quota is made small, and is filled by this script, to save weeks."""
from tools import *
import pathlib, tomllib
del M[2:]
os.mkdir("/dev/shm/bin")
with open("/dev/shm/bin/etcd", "w") as file: file.write(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes=2000000\n')
os.chmod("/dev/shm/bin/etcd", 0o755); os.environ["PATH"] = "/dev/shm/bin:" + os.environ["PATH"]
CONFIG = DIR + "/cluster.toml"
RUNBOOK = (pathlib.Path(__file__).resolve().parents[3] / "docs/runbook.md").read_text()


def shell(commands):
    address = tomllib.load(open(CONFIG, "rb"))["etcd"]["addresses"][0]
    ctl = f"etcdctl --endpoints https://{address} --cacert {DIR}/tls/ca-cert.pem --cert {DIR}/tls/client-cert.pem --key {DIR}/tls/client-key.pem"
    return subprocess.run(["bash", "-ec", commands], env={**os.environ, "ctl": ctl}, capture_output=True, text=True)


def main():
    save(M[0] + "/scene", b"saved")
    until(lambda: shell("$ctl put zfill " + "x" * 100_000).returncode != 0)
    assert "NOSPACE" in shell("$ctl alarm list").stdout
    status = gw("status", "--config", CONFIG); print(status.stdout)
    os.kill(pid("node-0"), signal.SIGKILL); time.sleep(12)
    warnings = len(logged("changes of membership wait", "master")); print(warnings, "warnings")
    assert warnings and not logged("marked dead", "master")

    cure = shell(RUNBOOK.split("## etcd refuses writes")[1].split("```sh")[1].split("```")[0])
    assert cure.returncode == 0, cure.stderr
    assert open(M[1] + "/scene").read() == "saved"
    assert "is full" not in gw("status", "--config", CONFIG).stdout
    return status.returncode != 3 or "etcd is full" not in status.stdout or warnings > 12


run(main)
