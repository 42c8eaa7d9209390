# needs: kind=waits cores=2 seconds=90
"""A workstation lists a folder of frames by SMB during a fault. The listing ended with "no more files" and no error, and lacked many of them.
First the block store is paused for longer than a call may take. Then the gateway's node is paused until it is fenced, in the middle of listings. Then it is killed in the middle of them.

Right: every frame is listed, or the listing fails (P6, P26, P163). The outage only makes it wait.

Cause: Samba leaves out each entry that it cannot `stat`, and takes a failed `readdir` for the end."""
from smb_client import *
import threading

FRAMES, NO_MORE_FILES, OUTAGE = 1500, 0x80000006, 35


def count_frames(desk: Station, between=lambda: None) -> int | None:
    """None if the listing has failed."""
    folder, count = desk.open("frames", 0x81, options=1), 0
    while True:
        status, answer = desk.ask(14, struct.pack("<HBBI16sHHI", 33, 1, 0, 0, folder, 96, 2, 16384) + wide("*"))   # QUERY_DIRECTORY
        if status: return count if status == NO_MORE_FILES else None
        count += answer.count(wide(".exr")); between()


def connect() -> Station:
    desk = Station(); desk.link.settimeout(200)
    return desk


def count_through_outage() -> int | None:
    store = pid("store"); resume = threading.Timer(OUTAGE, os.kill, (store, signal.SIGCONT))
    def pause():
        if not resume.ident: os.kill(store, signal.SIGSTOP), resume.start()
    count = count_frames(connect(), pause); resume.join()
    return count


def lists_short(mark: str) -> int:
    """Lists until that fails, or the mark is removed."""
    desk = connect(); assert count_frames(desk) == FRAMES; write(mark, b"")
    with contextlib.suppress(AssertionError, OSError, struct.error):
        while (count := count_frames(desk)) == FRAMES and os.path.exists(mark): pass
        if count not in (None, FRAMES): return print("a listing has", count, "frames, and no error") or 1
    return 0


def is_short_beside(fault) -> bool:
    marks = [f"{HERE}/listing-{n}" for n in range(3)]
    listers = [fork(lambda: lists_short(mark)) for mark in marks]
    until(lambda: all(map(os.path.exists, marks))), fault()
    for mark in marks: os.unlink(mark)
    endings = {wait(it) for it in listers}; assert endings <= {0, 1}
    return 1 in endings


def main():
    gateway = start_samba(); os.mkdir(M[1] + "/frames")
    for n in range(FRAMES): write(f"{M[1]}/frames/{n}.exr", b"")
    print("through the outage the listing has", count := count_through_outage(), "frames of", FRAMES)
    if count not in (None, FRAMES): return True
    assert count
    return is_short_beside(lambda: (gateway.pause_until_fenced(), until(lambda: gateway.count("joining again")))) or \
        is_short_beside(lambda: (os.kill(gateway.node, signal.SIGKILL), gateway.process.wait(90)))


del M[2:]
run_gateway(main)
