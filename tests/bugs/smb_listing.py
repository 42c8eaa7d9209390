"""Listings by SMB of a folder of frames that the gateway has not cached."""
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


def is_short_without(*servers: int) -> bool:
    """They are paused after the listing's first answer."""
    resume = threading.Timer(OUTAGE, lambda: [os.kill(it, signal.SIGCONT) for it in servers])
    def pause():
        if not resume.ident: [os.kill(it, signal.SIGSTOP) for it in servers], resume.start()
    try: count = count_frames(connect(), pause)
    except (OSError, struct.error): count = None
    resume.join(), print("through the outage the listing has", count, "frames of", FRAMES)
    return count not in (None, FRAMES)


def serve_frames() -> Gateway:
    os.mkdir(M[1] + "/frames")
    for n in range(FRAMES): write(f"{M[1]}/frames/{n}.exr", b"")
    return start_samba()
