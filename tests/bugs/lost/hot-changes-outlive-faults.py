# needs: kind=busy cores=4 seconds=25
"""Every node makes, renames, replaces and deletes files in one directory, and appends to one log, while a fault strikes. Arguments name other faults than the usual ones.
Right: a node that was not struck loses nothing and gets no error, a struck one keeps what was synced or seen by another node, and the volume is clean."""
from tools import *
import itertools, json, random

STOP, NODES = "/dev/shm/stop", range(len(M))
# With no sync or read, the most is left uncommitted. Stirring takes the directory and the log from their hosts.
MANNERS = ["lazy", "stirring", "lazy", "syncing"]
# The names of one frame after each of its steps, with the step that made each one's file.
STATES = [{}, {"new": 1}, {"done": 1}, {"done": 1, "next": 3}, {"done": 3}, {}]


def contents(frame, step): return f"{frame} {step};".encode() * random.Random(frame).choice([1, 1, 300, 5000])


def work(node, folder, record, pause, manner):
    random.seed(); me, out = os.getpid(), os.open(record, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    def note(*words): os.write(out, json.dumps([node, time.time(), *words]).encode() + b"\n")
    folders = [os.open(top + folder, os.O_RDONLY) for top in M]; here = folders[node]
    def exists(name, at): return not isinstance(attempt(lambda: os.stat(name, dir_fd=at)), str)
    def take(frame, step):
        note("tried", frame, step); way, there = 2 if manner == "lazy" else random.randrange(20), random.choice([it for it in folders if it != here])
        if step in (1, 3):
            file = os.open(f"{frame}.{'new' if step == 1 else 'next'}", os.O_CREAT | os.O_EXCL | os.O_WRONLY, dir_fd=here); os.write(file, contents(frame, step))
            if way >= 12: os.fsync(file), note("sure", frame, step), note("synced", frame, step)
            os.close(file)
        elif step == 5: os.unlink(frame + ".done", dir_fd=here)
        else: os.rename(f"{frame}.{'new' if step == 2 else 'next'}", frame + ".done", src_dir_fd=here, dst_dir_fd=here)
        note("did", frame, step)
        if way == 0: os.fsync(here), note("sure", frame, step)
        if way == 1 and step < 4 and exists(f"{frame}.{['new', 'done', 'next'][step - 1]}", there): note("sure", frame, step)
    def append(line):
        log = os.open(M[node] + folder + ".log", os.O_WRONLY | os.O_APPEND); note("sent", line); os.write(log, line.encode())
        note("appended", line)
        if manner != "lazy" and random.randrange(12) == 0: os.fsync(log), note("kept", line)
        os.close(log)
        if manner != "lazy" and random.randrange(100) == 0: note("read", open(M[node] + folder + ".log").read())
    def stir():
        inner = f"inner-{me}"
        random.choice([lambda: os.chmod(here, 0o777), lambda: os.chmod(M[node] + folder + ".log", 0o666), lambda: os.listdir(here),
                       lambda: (os.mkdir(inner, dir_fd=here), os.rmdir(inner, dir_fd=here))])()
    try:
        for number in itertools.takewhile(lambda _: not os.path.exists(STOP), itertools.count()):
            for step in range(1, random.randint(1, 5) + 1): take(f"{me}-{number}", step)
            append(f"{me}-{number}\n"), time.sleep(random.random() * pause)
            if manner == "stirring" and random.randrange(10) == 0: stir()
    except OSError as error: note("error", repr(error), traceback.format_exc()[-400:])


def breaches(notes, struck, folder):
    frames, names, log = {}, set(os.listdir(M[0] + folder)), open(M[0] + folder + ".log").read()
    lines = log.splitlines(True)
    if any(set(os.listdir(top + folder)) != names or open(top + folder + ".log").read() != log for top in M): yield "the nodes differ"
    for node, _, what, subject, *rest in notes:
        if what == "error" and node not in struck: yield f"node {node}: {rest}"
        if what == "kept" or what == "appended" and node not in struck:
            if subject not in lines: yield f"node {node}'s line {subject!r} was {what}, and is gone"
        if what == "read" and not log.startswith(subject): yield f"what node {node} read of the log has been undone"
        if what in ("tried", "did", "sure", "synced"):
            frame = frames.setdefault(subject, {"node": node, "did": 0, "sure": 0, "whole": set()}); frame[what] = rest[0]
            if what == "synced" or what == "did" and node not in struck: frame["whole"].add(rest[0])
    if sorted(lines, key=lambda it: it.split("-")[0]) != sorted(lines, key=lambda it: (it.split("-")[0], len(it), it)): yield "a worker's lines are out of order"
    if len(set(lines)) != len(lines) or set(lines) - {it[3] for it in notes if it[2] == "sent"}: yield "the log has a line twice, or a false one"
    for name, frame in frames.items():
        found = {end: attempt(lambda: open(f"{M[0]}{folder}/{name}.{end}", "rb").read()) for end in ("new", "done", "next") if f"{name}.{end}" in names}
        def fits(data, step): return data == contents(name, step) or step not in frame["whole"] and isinstance(data, bytes) and contents(name, step).startswith(data)
        allowed = STATES[frame["sure" if frame["node"] in struck else "did"]:frame["tried"] + 1]
        if not any(state.keys() == found.keys() and all(fits(found[end], state[end]) for end in state) for state in allowed):
            yield f"{name}, {frame}, is now { {end: (data[:20], len(data)) for end, data in found.items()} }"


def kill(*names): signal_all([pid(name) for name in names], signal.SIGKILL)
def pause(name, seconds, meanwhile=lambda: None): os.kill(pid(name), signal.SIGSTOP), time.sleep(seconds), meanwhile(), os.kill(pid(name), signal.SIGCONT)
def nodes(numbers): return [f"node-{number}" for number in numbers]
MASTERS = ["master-0", "master-1", "master-2"]
# How many nodes each fault strikes, and how.
FAULTS = {"node": (1, kill), "two-nodes": (2, kill), "node-and-master": (1, lambda node: kill(node, random.choice(MASTERS))),
          "node-and-masters": (1, lambda node: kill(node, *MASTERS)), "power": (len(M), lambda *all: kill("store", *all, *MASTERS, "etcd-0")),
          "store": (0, lambda: kill("store")), "outage": (0, lambda: (kill("store"), time.sleep(19))),
          "node-in-outage": (1, lambda node: pause("store", 3, lambda: kill(node))), "node-and-store": (1, lambda node: kill("store", node)),
          "master-in-outage": (0, lambda: pause("store", 3, lambda: (kill(random.choice(MASTERS)), time.sleep(3)))),
          "frozen": (1, lambda node: pause(node, 9))}


def trial(number, fault):
    manner = MANNERS[number % len(MANNERS)]
    folder, record, (count, strike) = f"/round-{number}", f"/dev/shm/record-{number}", FAULTS[fault]
    os.mkdir(M[0] + folder), save(M[0] + folder + ".log", b""), attempt(os.unlink, STOP)
    struck, rest = random.sample(NODES, count), random.choice([0.01, 0.05, 0.2])
    workers = [fork(lambda: work(node, folder, record, rest, manner)) for node in NODES for _ in range(2)]
    read = lambda: [json.loads(line) for line in open(record) if line.endswith("\n")]
    until(lambda: os.path.exists(record) and len({it[3].split("-")[0] for it in read() if it[2] == "appended"}) == len(workers))
    time.sleep(1 + random.random()), strike(*nodes(struck)), time.sleep(random.random())
    start(), time.sleep(0.3), open(STOP, "w").close()
    assert [wait(it) for it in workers] == [0] * len(workers)
    notes = read(); wrong = list(breaches(notes, struck, folder))
    print(f"{manner}, {fault} struck {struck}: {sum(it[2] in ('did', 'appended') for it in notes)} changes, {len(wrong)} breaches", *wrong[:5], sep="\n  ", flush=True)
    return wrong


def main():
    wrong = [trial(*it) for it in enumerate(sys.argv[1:] or ["node", "node-and-store", "two-nodes", "power"])]
    leave_only_the_store(), gw("up", DIR, "--only", "etcd-0").check_returncode()
    checked = gw("fsck", "--config", DIR); print(checked.stdout, checked.stderr, *logged("panicked"))
    return any(wrong) or checked.returncode or logged("panicked")


if __name__ == "__main__": run(main, "--lose-unflushed")
