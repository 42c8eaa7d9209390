# needs: kind=waits cores=2 seconds=40
"""Three nodes pause in turn, each too briefly to be fenced. A program on the fourth loads from one mapped page after another, and each fault takes 2.5 s.
The node takes them all for one call, and the program dies of SIGBUS after 25 s. Right: each fault has 25 s of its own, as it does with the argument `syncs`."""
from watch import *
TURNS, PAUSE = 14, 2.5
holder = lambda turn: 1 + turn % 3
MAPPED, BEGUN = range(2)
figures = Figures(2)
def load_pages():
    mappings = [mmap.mmap(os.open(f"{M[0]}/{turn}", os.O_RDONLY), 4096, prot=mmap.PROT_READ) for turn in range(TURNS)]
    own = os.open(f"{M[0]}/own", os.O_CREAT | os.O_WRONLY); figures[MAPPED] = 1; until(lambda: figures[BEGUN])
    for mapping in mappings:
        assert mapping[0] == ord("x")
        # `syncs` is a control, which ends each call in the node's sight. It gains nothing else, and is off because it hides the bug.
        # Pass it to rule out the rig. See journal/bugs/early-eio-in-outage.md.
        if "syncs" in sys.argv: os.fsync(own)
def main():
    for turn in range(TURNS): os.mknod(f"{M[0]}/{turn}", 0o666), os.truncate(f"{M[0]}/{turn}", 4096)
    program = fork(load_pages); until(lambda: figures[MAPPED])
    for turn in range(TURNS): os.write(os.open(f"{M[holder(turn)]}/{turn}", os.O_WRONLY), b"x")
    daemon = lambda turn: [pid(f"node-{holder(turn)}")]
    for turn in range(TURNS):
        signal_all(daemon(turn), signal.SIGSTOP); signal_all(daemon(turn - 1), signal.SIGCONT); figures[BEGUN] = 1; time.sleep(PAUSE)
    signal_all(daemon(turn), signal.SIGCONT)
    end = wait(program); assert end in (0, -signal.SIGBUS) and not logged("marked dead"), end
    return end != 0
run(main)
