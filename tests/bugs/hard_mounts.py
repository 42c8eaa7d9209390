"""Nodes whose calls wait for the disk."""
from tools import *


def remount_hard(node, timing):
    config = f"{DIR}/hard-{node}.toml"
    with open(config, "w") as file: file.write(open(DIR + "/cluster.toml").read().replace("[timing]", "[timing]\n" + timing))
    os.chmod(config, 0o644), stop(f"node-{node}")
    daemon = subprocess.Popen([BIN, "mount", M[node], "--hard", "--name", f"hard-{node}", "--config", config], stderr=open(f"{DIR}/log/hard-{node}", "w"))
    until(lambda: os.path.ismount(M[node]))
    return daemon.pid


def ending_of(child):
    found = os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    return found and found.si_status
