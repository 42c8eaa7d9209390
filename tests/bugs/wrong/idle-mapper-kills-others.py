# needs: kind=waits cores=2 seconds=10
"""Programs on two nodes lock and map one file. The one on node 0 reads it, and then rests until its node crashes. The other is killed, though nothing was lost. Right (P17, P262): it lives."""
from mappers import *
def rest(page):
    with contextlib.suppress(TimeoutError):
        until(lambda: not is_cached(page), 20)
        os.fsync(os.open(M[1] + "/table", os.O_RDONLY))   # in place of a wait for node 0 to leave the file's record
run(lambda: is_killed_after(rest), "--size", "1G")
