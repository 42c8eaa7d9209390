# needs: kind=waits cores=2 seconds=40
"""A job keeps replacing a preview by `rename`, so its name is never absent. A workstation keeps opening it by SMB, and is now and then told that there is no such file.
It then runs on ext4 under the same server, and prints how soon that did the same.

Right: each open gets the old file or the new one (P20, P37, P163).

Cause, from its behaviour: Samba opens a name in several steps, and says "not found" if the file has lost its name between them."""
from smb_client import *
from local_disk import LocalDisk

NOT_FOUND = 0xC0000034


def replace_for_ever(top: str):
    while True: write(top + "/draft", b"pixels"), os.rename(top + "/draft", top + "/preview"), time.sleep(0.002)


def is_missed(top: str) -> bool:
    write(top + "/preview", b"pixels"); job, desk, end, opens, status = fork(lambda: replace_for_ever(top)), Station(), time.time() + 15, 0, 0
    while time.time() < end and not status:
        status, answer = desk.ask(5, opening("preview", READ)); opens += 1
        if not status: desk.close(answer[64:80])
    os.kill(job, signal.SIGKILL), wait(job), print(top, "gives", hex(status), "at open number", opens)
    assert status in (0, NOT_FOUND)
    return status == NOT_FOUND


def main():
    gateway = start_samba(); ours = is_missed(M[1]); gateway.stop()
    with same_server_on(top := LocalDisk("ext4").top, "smb"): is_missed(top)
    return ours


del M[2:]
run_gateway(main)
