# needs: cores=2 seconds=10
"""A workstation renames a draft by SMB over a scene, and allows replacing. The farm replaces the scene between Samba's look at it and its `renameat` (x86-64). The rename is refused.

Right: it replaces the farm's file, as it does when nobody races (P21).

Cause: Samba does not tell the node whether replacing is allowed, so it may replace only a file that it has seen."""
from smb_client import *
from tools import attempt, intercept, memory_of


def main():
    def judge(thread, arguments, answer):
        if attempt(memory_of, thread, arguments[3], 6) == b"raced\0":
            os.unlink(M[1] + "/raced"), make("/raced", b"the farm's")
        answer()
    intercept(264, judge), start_samba()                         # renameat
    desk = Station()
    def save_over(name):
        make("/" + name, b"old"), make("/draft", b"the artist's"); file = desk.open("draft", DELETE)
        status = desk.rename(file, name, replace=True); desk.close(file)
        return status, contents("/" + name)
    assert save_over("quiet") == (0, b"the artist's")
    print("the rename gives", seen := save_over("raced"))
    assert seen in [(0, b"the artist's"), (0xc0000035, b"the farm's")]   # OBJECT_NAME_COLLISION
    return seen[0] != 0


del M[2:]
run_gateway(main)
