# needs: kind=waits cores=2 seconds=4
"""A file is open for writing on one node, and another node makes it executable and runs it. A running program that has lost its execute bits
is truncated from another node. Right: both give ETXTBSY."""
from tools import *
def main():
    save(M[0] + "/program", open("/bin/sleep", "rb").read()); writer = os.open(M[0] + "/program", os.O_WRONLY)
    os.chmod(M[1] + "/program", 0o755)
    run = attempt(subprocess.call, [M[1] + "/program", "0"]); os.close(writer)
    running = subprocess.Popen([M[1] + "/program", "100"]); os.chmod(M[1] + "/program", 0o644)
    truncate = attempt(os.truncate, M[0] + "/program", 0); print(f"the exec gives {run}, and the truncate {truncate}")
    assert run in (0, "ETXTBSY") and truncate in (None, "ETXTBSY")
    return not run or not truncate
run(main)
