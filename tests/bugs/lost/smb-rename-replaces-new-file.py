# needs: cores=2 seconds=10
"""A workstation renames a draft by SMB to a free name, and forbids replacing. Samba is slow to get from its look at the name to its `renameat` (x86-64).
Meanwhile the farm makes that name with `O_EXCL`, and syncs it. Both calls succeed, and the farm's file is gone.

Right: one of the two is refused (P2, P21, P23).

Cause: Samba looks, and then renames without `RENAME_NOREPLACE`. Its own lock keeps only its own clients out.

With CONTROL=1 the farm comes first. With RACE=1 nothing holds Samba up, and the two race 500 times."""
from smb_client import *
from tools import attempt, intercept, memory_of


def publish(name):
    file = os.open(M[1] + name, os.O_CREAT | os.O_EXCL | os.O_WRONLY); os.write(file, b"the farm's"), os.fsync(file), os.close(file)
    return True


def both_win(desk, name, meanwhile):
    make("/draft", b"the artist's"); file, answers = desk.open("draft", DELETE), []
    renamer = threading.Thread(target=lambda: answers.append(desk.rename(file, name)))
    published = meanwhile(renamer.start, lambda: attempt(publish, "/" + name)); renamer.join(), desk.close(file)
    assert answers[0] in (0, 0xc0000035) and published in (True, "EEXIST")   # OBJECT_NAME_COLLISION
    return answers == [0] and published is True and contents("/" + name) == b"the artist's"


def main():
    if os.environ.get("RACE"):
        start_samba(); desk = Station()
        print("files lost:", lost := sum(both_win(desk, f"v{n}", lambda rename, farm: (rename(), time.sleep(n % 50 / 20000), farm())[2]) for n in range(500)))
        return lost
    held = []
    def judge(thread, arguments, answer): held.append(answer) if attempt(memory_of, thread, arguments[3], 3) == b"v2\0" else answer()
    def in_between(rename, farm):
        rename(), until(lambda: held); published = farm(); held[0]()
        return published
    intercept(264, judge), start_samba()                         # renameat
    return both_win(Station(), "v2", (lambda rename, farm: (farm(), rename())[0]) if CONTROL else in_between)


del M[2:]
run_gateway(main)
