# needs: kind=waits cores=2 seconds=5
"""A user who does not own the top folder walks through it again and again, while another node bars that user by a list, and lets them in again.
Right: most walks ask the daemon nothing, and yet each change holds once it has returned."""
from tools import *
import resource
GUEST, WALKS = 1001, 1000
def main():
    os.chmod(M[0], 0o755)
    def is_wrong(may_pass):
        sleeps = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
        before, passed = sleeps(), sum(os.access(M[1] + "/.", os.F_OK) for _ in range(WALKS))
        print(f"{passed} walks passed, with {(slept := sleeps() - before)} sleeps")
        return int(passed != WALKS * may_pass or may_pass and slept >= WALKS)   # the kernel asks again before each refusal
    verdicts = [wait(fork(lambda: is_wrong(True), GUEST))]
    for rights in ["-", "x", "r", "rx"] * 2:
        subprocess.run(["setfacl", "-m", f"u:{GUEST}:{rights}", M[0]], check=True)
        verdicts.append(wait(fork(lambda: is_wrong("x" in rights), GUEST)))
    assert 99 not in verdicts
    return any(verdicts)
run(main)
