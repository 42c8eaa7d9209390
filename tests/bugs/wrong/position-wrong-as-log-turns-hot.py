# needs: kind=waits cores=2 seconds=12
"""Two nodes race to append to a new log, and one hears late from the masters that it has turned hot. After both have returned, that one appends alone.
Its position is short by its own last line. Right: it is the end of the file."""
from concurrent.futures import ThreadPoolExecutor
from slow_link import *

LOGS, DELAY, LINE = 60, .01, b"line\n"


def append_twice(file: int, after: float) -> None:
    time.sleep(after), os.write(file, LINE), os.write(file, LINE)


def is_position_wrong(number: int, pool: ThreadPoolExecutor) -> bool:
    near, far = (os.open(f"{top}/log{number}", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for top in M)
    os.write(near, LINE)
    rival = pool.submit(append_twice, near, DELAY * (number % 4) / 2)
    os.write(far, LINE), rival.result()
    os.write(far, LINE)
    position, size = os.lseek(far, 0, os.SEEK_CUR), os.fstat(far).st_size
    os.close(near), os.close(far)
    assert size == 5 * len(LINE)
    return position != size


def main() -> bool:
    address = lambda name: open(f"{DIR}/run/{name}.ip").read().strip()
    delay(",".join(address(f"master-{number}") for number in range(3)) + " -d " + address("node-1"), DELAY)
    with ThreadPoolExecutor(1) as pool:
        wrong = [number for number in range(LOGS) if is_position_wrong(number, pool)]
    print(f"of {LOGS} logs, these had a wrong position: {wrong}")
    return bool(wrong)


del M[2:]
run(main)
