# needs: kind=waits cores=2 seconds=4
"""A program that has lost its execute bits while it runs can be opened for writing on another node. Right: that gives ETXTBSY."""
from tools import *
def main():
    shutil.copy("/bin/sleep", M[0] + "/program")
    running = subprocess.Popen([M[0] + "/program", "100"])
    assert attempt(os.open, M[1] + "/program", os.O_WRONLY) == "ETXTBSY"
    os.chmod(M[1] + "/program", 0o644)
    answer = attempt(os.open, M[1] + "/program", os.O_WRONLY); print("after chmod 644, an open for writing gives", answer)
    assert running.poll() is None
    return isinstance(answer, int)
run(main)
