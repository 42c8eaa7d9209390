# needs: kind=waits cores=2 seconds=8
"""A program keeps 4,100 directories open, as `opendir` opens them. The last opens give ENFILE, and so does every listing by that user, even root.
Right: they count among a user's 131,072 open files, as in 0.6.0."""
from tools import *
import resource

COUNT = 4100


def main() -> bool:
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * COUNT, 2 * COUNT))
    for number in range(COUNT): os.mkdir(f"{M[0]}/{number}")
    opens = [attempt(os.open, f"{M[0]}/{number}", os.O_DIRECTORY | os.O_NONBLOCK) for number in range(COUNT)]
    errors = {it for it in [*opens, attempt(os.listdir, M[0])] if isinstance(it, str)}; assert errors <= {"ENFILE"}
    return bool(errors)


del M[1:]
run(main, "--size", "1G")
