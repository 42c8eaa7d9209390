# needs: kind=waits cores=2 seconds=22
"""Two of etcd's three members lose their data. If only those are started empty, the third still knows them, and etcd never has a quorum again.
Right: the runbook's steps, which empty all three, bring etcd back, so that a node can be fenced."""
from tools import *
CONFIG, MEMBERS = ("--config", DIR + "/cluster.toml"), range(3)
def unit(member):
    while True: subprocess.run([BIN, "etcd", f"--index={member}", "--data", f"{DIR}/etcd-{member}", *CONFIG], stderr=open(f"{DIR}/log/unit-{member}", "a")); time.sleep(1)
def main():
    signal_all([pid(f"etcd-{member}") for member in MEMBERS], signal.SIGKILL); time.sleep(1)
    for member in MEMBERS: shutil.rmtree(f"{DIR}/etcd-{member}")
    for member in MEMBERS: threading.Thread(target=unit, args=(member,), daemon=True).start()
    time.sleep(15); fenced = gw("fence", "node-3", *CONFIG); print(fenced.stdout, fenced.stderr)
    assert fenced.returncode == 0 or logged("already been bootstrapped", "unit")
    return fenced.returncode
run(main, "--size", "1G", "--etcd-members", "3")
