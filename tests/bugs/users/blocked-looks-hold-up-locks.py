# needs: kind=busy cores=4 seconds=8 gigabytes=4
"""Somebody with a range of subordinate user numbers keeps a thousand reads of their programs' memory blocked. A filter holds those reads here, as memory
that is mapped from a stalled file system would. Right: another user's lock, which needs such a read too, does not wait for a free thread."""
from watch import *
FIRST_NUMBER, NUMBERS, LOOKS_OF_A_NUMBER = 100_000, 128, 8
def lock_from_end(file):
    return attempt(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 0, os.SEEK_END)
def attack():
    file = os.open(M[0] + "/log", os.O_RDONLY)
    for _ in range(LOOKS_OF_A_NUMBER): threading.Thread(target=lock_from_end, args=[file]).start()
    time.sleep(90)
def main():
    held = []
    def is_attackers(thread, file):
        path = os.readlink(f"/proc/{thread}/fd/{file}").split("/")
        return path[-1] == "mem" and int(re.search(r"Uid:\s(\d+)", open(f"/proc/{path[-2]}/status").read())[1]) >= FIRST_NUMBER
    stop("node-0")
    intercept(17, lambda thread, arguments, answer: held.append(answer) if attempt(is_attackers, thread, arguments[0]) is True else answer())
    assert gw("up", DIR).returncode == 0
    save(M[0] + "/log", b"a"), save(M[0] + "/scene", b"a")
    programs = [fork(attack, FIRST_NUMBER + number) for number in range(NUMBERS)]
    within(3, lambda: len(held) >= 400)
    began = time.time(); code = wait(fork(lambda: lock_from_end(os.open(M[0] + "/scene", os.O_RDONLY)) and 1, 1000)); took = time.time() - began
    print(f"with {len(held)} threads held, the lock {'failed' if code else 'was granted'} after {took:.1f} s")
    for let_go in held: let_go()
    signal_all(programs, signal.SIGKILL)
    return code or took > 10
run(main)
