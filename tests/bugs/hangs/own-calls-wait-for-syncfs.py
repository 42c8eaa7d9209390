# needs: kind=waits cores=2 seconds=4
"""A `syncfs` waits for a punch that has not been answered. If that needs a private mount, which waits for any `syncfs`, neither ends before its deadline.
Here the punch is held up in its recall instead. Right: the `syncfs` returns meanwhile."""
from tools import *
held, is_holding = [], threading.Event()
def main():
    stop("node-0"), intercept_recalls(lambda answer: held.append(answer) if is_holding.is_set() else answer()); assert gw("up", DIR).returncode == 0
    save(M[0] + "/frame", b"x" * 8192); reader, writer = os.open(M[0] + "/frame", os.O_RDONLY), os.open(M[0] + "/frame", os.O_WRONLY)
    os.read(reader, 8192), is_holding.set()
    punch = threading.Thread(target=libc.fallocate, args=(writer, 3, ctypes.c_long(0), ctypes.c_long(4096)), daemon=True); punch.start(), until(lambda: held)
    sync = threading.Thread(target=libc.syncfs, args=(reader,), daemon=True); sync.start(), sync.join(10)
    waits = sync.is_alive(); print("syncfs waits for the punch:", waits); is_holding.clear()
    for answer in held: answer()
    punch.join(); return waits
del M[2:]
run(main)
