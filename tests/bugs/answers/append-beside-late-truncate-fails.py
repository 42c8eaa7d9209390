# needs: kind=waits cores=2 seconds=10
"""A node truncates a log while its link to another is cut. That one appends before it has heard of it, and gets `EIO`.
Right: the append succeeds."""
from tools import *
del M[3:]


def main() -> bool:
    writer, appender = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M[:2]]
    os.write(writer, b"old line\n"), os.close(writer), time.sleep(0.2)
    one, other = [open(f"{DIR}/run/node-{number}.ip").read().strip() for number in range(2)]
    rules = "".join(f"; add rule ip t c ip saddr {source} ip daddr {target} drop" for source, target in [(one, other), (other, one)])
    subprocess.run(["nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }" + rules], check=True)
    truncater = fork(lambda: os.truncate(M[0] + "/log", 0))
    until(lambda: os.stat(M[2] + "/log").st_size == 0)
    answer = attempt(os.write, appender, b"new\n"); print(answer)
    assert wait(truncater) == 0
    if answer == "EIO": return True
    assert open(M[2] + "/log", "rb").read() == b"new\n"
    return False


run(main, "--size", "1G")
