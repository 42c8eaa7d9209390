# needs: kind=waits cores=2 seconds=45
"""Three nodes pause in turn, each too briefly to be fenced. A program on node 0 and one on node 1 each need one of their locks again and again, so each call takes 2.5 s.
Node 0 sees the other program's thread blocked all the time, takes it for one overdue call of its own, and gives EIO after 27 s. Right: no call fails, as with the argument `alone`."""
from watch import *
TURNS, PAUSE, USER = 15, 2.5, 54321
use_nodes(5)
holder = lambda turn: 2 + turn % 3
MAPPED, BEGUN, ERRORS = range(3)
figures = Figures(3)
def load_pages():
    mappings = [mmap.mmap(os.open(f"{M[1]}/page-{turn}", os.O_RDONLY), 4096, prot=mmap.PROT_READ) for turn in range(TURNS)]
    own = os.open(f"{M[1]}/own", os.O_CREAT | os.O_WRONLY); figures[MAPPED] = 1; until(lambda: figures[BEGUN])
    # `alone` is a control, which leaves this program idle. It gains nothing else, and is off because it hides the bug.
    # Pass it to rule out the rig. See journal/bugs/other-mounts-caller-fails-calls.md.
    for turn, mapping in enumerate(mappings if "alone" not in sys.argv else []):
        assert mapping[0] == ord("x")
        if turn % 4 == 3: os.fsync(own)                          # its own node would take a long run of faults for one call
def change_modes():
    until(lambda: figures[BEGUN])
    for turn in range(TURNS):
        began = time.monotonic()
        if error := attempt(os.chmod, f"{M[0]}/mode-{turn}", 0o600):
            assert error == "EIO"; figures[ERRORS] += 1; print(f"call {turn} gave EIO after {time.monotonic() - began:.1f} s")
def main():
    os.chmod(M[0], 0o777)
    for turn in range(TURNS):
        for kind in "page", "mode": os.mknod(path := f"{M[0]}/{kind}-{turn}", 0o666), os.truncate(path, 4096), os.chown(path, USER, USER)
    programs = [fork(load_pages, USER), fork(change_modes, USER)]; until(lambda: figures[MAPPED])
    for turn in range(TURNS):
        os.write(os.open(f"{M[holder(turn)]}/page-{turn}", os.O_WRONLY), b"x"), os.chmod(f"{M[holder(turn)]}/mode-{turn}", 0o644)
    daemon = lambda turn: [pid(f"node-{holder(turn)}")]
    for turn in range(TURNS):
        signal_all(daemon(turn), signal.SIGSTOP); signal_all(daemon(turn - 1), signal.SIGCONT); figures[BEGUN] = 1; time.sleep(PAUSE)
    signal_all(daemon(turn), signal.SIGCONT)
    ends = [wait(program) for program in programs]; assert ends == [0, 0], ends
    assert not logged("marked dead"), logged("marked dead")
    return figures[ERRORS] > 0
run(main)
