# needs: kind=busy cores=4 seconds=10
"""Three nodes append to one log, and a fourth reads what is new every millisecond. The log's last page changed hands for every second line.

Right: the page changes hands seldom, whether the follower opened the log while it was quiet, and so reads through the page cache, or afterwards.
The follower gets every line.
"""
from counts import *

LINE, EACH = b"x" * 63 + b"\n", 1000


def callbacks_for_each(name, is_hot):
    open(M[0] + name, "w").close()
    logs = [os.open(mount + name, os.O_WRONLY | os.O_APPEND) for mount in M[:3]]
    early = sum(os.write(log, LINE) for log in logs * 10 * is_hot)
    followed = os.open(M[3] + name, os.O_RDONLY)
    def append(log):
        for _ in range(EACH): os.write(log, LINE)
    def follow():
        seen = b""
        while len(seen) < early + 3 * EACH * len(LINE): seen += os.read(followed, 1 << 20); time.sleep(0.001)
        assert seen == LINE * (len(seen) // len(LINE))
    each = cost("master_callbacks_total", lambda: at_once([lambda log=log: append(log) for log in logs] + [follow])) / (3 * EACH)
    print(f"opened {'hot' if is_hot else 'quiet'}: {each:.3f} callbacks for each line")
    return each


def main():
    """The follower rests for a time, which stalls of the machine can use up. So one trial in three is enough."""
    return any([all(callbacks_for_each(f"/log-{is_hot}-{trial}", is_hot) > (0.06 if is_hot else 0.25) for trial in range(3)) for is_hot in (False, True)])


run(main, "--metrics")
