"""The checker. `judge.py RECORD [ONLY_THIS_KEY]` prints one line of JSON, and writes the evidence to RECORD/../violations.txt.

Every cell, size, attribute, set of names and tree must be linearizable. A history is first checked as if nothing could
be lost. If that fails at or after a crash, it is checked again with the crashed node's unsynced changes optional: each
either happened within its call or never did, so whatever another node saw still binds all later reads.
"""
import bisect, collections, itertools, json, os, sys, zlib
import judge_features
from judge_features import UNSURE, UNSYNCED_SECONDS as WINDOW

INF, PAGE = float("inf"), 4096
ERRORS = dict(stat="ENOENT", getxattr="ENODATA", excl="EEXIST", creat="EISDIR ELOOP", mkdir="EEXIST", symlink="EEXIST", unlink="ENOENT EISDIR",
              rmdir="ENOENT ENOTDIR ENOTEMPTY", rename="ENOENT EEXIST EISDIR ENOTDIR ENOTEMPTY", link="ENOENT EEXIST EPERM",
              linkfd="ENOENT EEXIST", mkchild="ENOENT EEXIST", rmchild="ENOENT", lstat="ENOENT", hold="ENOENT ELOOP",
              setup="EEXIST ENOENT", look="ENOENT", move="ENOENT EINVAL", lock="EAGAIN EINTR ETXTBSY", own="ENOENT", seekdata="ENXIO", cwd="ENOENT",
              tmplink="EEXIST", byhandle="ESTALE", view="ENOENT", grant="EPERM", owner="ENOENT", **{"try": "EACCES ENOENT ENODATA"}, **judge_features.ERRORS)
SYNCS = ("fsync", "msync", "syncfs", "syncdirs", "setup", "empty")
MAPPED = ("mapped", "outage")  # losses that can take only stores to mappings; the second is not allowed, but has a name of its own


class Call:
    __slots__ = "t0 t1 key op args err res node cid loss limit known since".split()

    def show(o, zero):
        return f"{o.t0 - zero:10.6f} {o.t1 - zero:10.6f} node-{o.node} c{o.cid:<3} {o.op} {o.args} -> {o.err or o.res}" + " (losable)" * bool(o.loss)


def linearize(steps, state):
    """steps: (start, end, fn, writes, optional, call). A write's fn gives the next states, and a read's says whether it
    fits. Returns None if there is an order, "unknown", or (the step that fits nowhere, the states before it)."""
    events = sorted([(s[0], 0, i) for i, s in enumerate(steps)] + [(s[1], 1, i) for i, s in enumerate(steps)])
    configs, reads, writes, slot, free = {(state, 0)}, {}, {}, {}, [1 << i for i in range(200, -1, -1)]
    for _, returned, i in events:
        _, _, fn, is_write, optional, _ = steps[i]
        if not returned:
            if not free:
                return "unknown"
            bit = slot[i] = free.pop()
            (writes if is_write else reads)[bit] = fn
            configs = {(s, todo if not is_write and fn(s) else todo | bit) for s, todo in configs}
            continue
        bit = slot.pop(i)
        after, stack = {c for c in configs if not c[1] & bit}, [c for c in configs if c[1] & bit]
        seen = set(stack)
        if optional:
            after.update((s, todo & ~bit) for s, todo in stack)
        while stack:
            s, todo = stack.pop()
            for b, write in writes.items():
                if todo & b:
                    for t in write(s):
                        left = todo & ~b
                        for rb, read in reads.items():
                            if left & rb and read(t):
                                left &= ~rb
                        if not left & bit:
                            after.add((t, left))
                        elif (t, left) not in seen:
                            seen.add((t, left)), stack.append((t, left))
                            optional and after.add((t, left & ~bit))
            if len(seen) > 30000:
                return "unknown"
        if not after:
            return steps[i], {s for s, _ in configs}
        configs = after
        (writes if is_write else reads).pop(bit), free.append(bit)


class Judge(judge_features.Features):
    def __init__(j, record, only=None):
        j.record, j.f = record, json.load(open(f"{record}/facts.json"))
        j.plan, j.episodes, j.zero = j.f["plan"], j.f["episodes"], j.f["plan"]["start"]
        j.found, j.count = collections.defaultdict(list), collections.Counter()
        j.clients, j.alarms = [], []
        for name in os.listdir(record):
            if name[0] == "c":
                (cid, node), lines, calls = map(int, name[1:].split(".n")), [x for x in open(f"{record}/{name}") if x[-1] == "\n"], []
                if only:
                    lines = [x for i in range(0, len(lines), 2) if f'"{only}"' in lines[i] for x in lines[i:i + 2]]
                rows = json.loads("[" + ",".join(lines) + "]") + [[j.f["ended"].get(str(cid), INF), "NOREPLY", None]]
                since = 0  # when the client last opened the mount
                for ask, reply in zip(rows[::2], rows[1::2]):
                    o = Call()
                    (o.t0, o.key, o.op, o.args), (o.t1, o.err, o.res), o.node, o.cid, o.loss, o.known = ask, reply, node, cid, None, None
                    o.limit = o.t1 if o.err not in UNSURE else max([o.t1] + [e["end"] for e in j.during(o)]) + 1
                    o.since = since = o.t0 if o.op == "connect" else since
                    calls.append(o)
                j.clients.append(calls)
        j.keys = collections.defaultdict(list)
        for o in sorted((o for calls in j.clients for o in calls), key=lambda o: o.t0):
            j.keys[o.key].append(o)
        j.whole_syncs = [o for calls in j.clients for o in calls if o.op == "syncfs" and not o.err]
        for node, t0, t1 in j.f["unmounts"]:  # one that succeeded covers as much
            j.whole_syncs.append(o := Call())
            o.op, o.node, o.t0, o.t1 = "syncfs", node, t0, t1
        # A loss: (when the node died or learnt of its fence, when the trouble began, what may be lost).
        j.losses = collections.defaultdict(list)
        for node, t, what, *why in j.f["losses"]:
            e = ([e for e in j.episodes if e["start"] <= t] or [None])[-1]
            j.losses[node].append((t, e["start"] if e else t - 8, what) if what != "mapped" else (e["end"], e["start"], what))
            if what == "fenced" and (not e or t > e["end"] + 3 or not e["chaos"] and (node not in e["victims"] or node in e.get("spared", []))):
                j.flag(f"healthy node fenced ({'+'.join(e['kinds']) if e and t < e['end'] + 3 else 'no fault'})", f"node-{node} at {t - j.zero:.2f}: {why} in {e and e['what']}")
            elif what == "fenced" and node not in e["victims"] and not {"new_era", "empty_etcd"} & {*e["kinds"]}:
                j.flag("healthy node fenced, as faults overlapped or all masters were away", f"node-{node} at {t - j.zero:.2f}: {why} in {e['what']}")
        for node in range(j.plan["nodes"]):
            j.losses[node] = sorted(j.losses[node] + [(e["end"], e["start"], "mapped") for e in j.episodes if e.get("full")] +
                                    [(e["end"], e["start"], "outage") for e in j.episodes if e.get("no_masters")])
        for e in j.episodes:
            if "healed" in e and not e["chaos"] and e["end"] - max(e["healed"], e["recovering"]) > 5.5:
                j.flag(f"nodes did not work within 5 s of the end of a fault ({e['kinds'][0]})", f"{e['end'] - e['recovering']:.1f} s after {e['what']}")

    def flag(j, promise, text):
        j.found[promise].append(text)

    def during(j, o, slack=1):
        return [e for e in j.episodes if o.t0 < e["end"] + slack and o.t1 > e["start"]]

    def beside(j, o):
        calls = j.keys[o.key]
        last = bisect.bisect(calls, o.t1, key=lambda x: x.t0)
        return (x for x in reversed(calls[max(last - 3000, 0):last]) if x.limit > o.t0 and x.cid != o.cid)

    def raced(j, o, how):
        mine = [x for x in j.keys[o.key] if x.node == o.node and x.t0 < o.t1]
        if how == "pinned":
            return any(x.op == "mswap" and x.args[2] == how and any(j.beside(x)) for x in mine)
        return any(x.op == how and x.args[2] & 18 and any(y.node == o.node and y.op in ("mswap", "mload") for y in j.beside(x)) for x in mine)

    def deaths(j):
        """Each death must be a logged kill, within a fault that lost its node, for a reason that the client's own record bears out."""
        by_cid = {calls[0].cid: calls for calls in j.clients if calls}
        for cid, pid, node, t, code in j.f["deaths"]:
            if code != -9 or not any(k[2] == pid for k in j.f["kills"]):
                j.flag("a client died, and no node logged it", f"c{cid} on node-{node} at {t - j.zero:.2f}: {code}")
        for node, t, pid, why in j.f["kills"]:
            calls, text = by_cid.get(j.f["pids"].get(str(pid))), f"c{j.f['pids'].get(str(pid))} by node-{node} at {t - j.zero:.3f}: {why}"
            if any(e.get("twice") == node and e["start"] < t < e["end"] and not any(e["start"] <= at <= e["end"] for at, *_ in j.losses[node]) for e in j.episodes):
                j.flag("a new mount kills a holder on the detached one", text)
            elif calls and "stores" in why and not any(what == "fenced" and began < t < at + 3 for at, began, what in j.losses[node]) and \
                    any(x.op in ("mswap", "mload") for *_, some in j.dead_writers(calls[-1]) for x in some) and \
                    any(x.op == "lockend" and x.node == node and x.t0 < t for x in j.keys[calls[-1].key]):
                j.flag("a mapper of a locked file is killed for another node's death", text)
            elif not calls or calls[0].node != node or not any(began < t < max([at] + [e["end"] for e in j.episodes if e["start"] == began]) + 3 for at, began, _ in j.losses[node]):
                j.flag("a kill of a stranger, or outside a fault", text)
            elif "lock" in why:
                held = 0
                for o in calls:
                    if o.op in ("lock", "lockend") and o.args[0] not in ("directory", "program") and (not o.err or o.err in UNSURE):
                        held = o.t1 if o.op == "lockend" and not o.err else INF
                    elif o.op == "unlock" or o.op == "close" and o.key.startswith("locks"):
                        held = min(held, o.t1)
                j.count["killed for a lock"] += 1
                held > t - .25 or j.flag("a kill for a lock that was not held", "\n".join([text] + [x.show(j.zero) for x in calls[-8:]]))
            else:
                j.count["killed for stores"] += 1
                key = next((o.key for o in reversed(calls) if o.op == "mmap" and o.args == ["rw"] or o.op == "dirty" or o.args[1:] == ["mapped"]), None)
                all_ = j.keys.get(key, [])
                last = {o.args[0] if o.args else 0: o for o in all_ if o.node == node and o.t0 < t and o.res != -1 and not (o.op == "mswap" and o.err) and (o.op in ("mswap", "dirty") or o.args[1:] == ["mapped"])}
                seen = {v for o in all_ if o.node != node and not o.err for v in ([o.res] if o.op in ("mswap", "mload") else o.res[1].values() if o.op == "read" else [])}
                any(o.op != "mswap" or o.loss and o.args[1] not in seen for o in last.values()) or \
                    j.flag("a kill for stores that were not lost", "\n".join([text, str(key)] + [x.show(j.zero) for x in [*last.values(), *calls[-8:]]]))

    def may_fail(j, o):
        """Whether the call's node was lost about then, or a fault has lasted for about the 25 s after which calls are failed."""
        return any(began < o.t1 and o.t0 < t + 3 and what != "outage" for t, began, what in j.losses[o.node]) or \
            any(o.t1 > e["start"] + 17 and not e.get("no error") and (o.node in e["victims"] or not e["single"]) for e in j.during(o))

    def named(j, o):
        """The name of a known way in which this call's answer may be old."""
        for e in j.episodes:
            if any(n == o.node and o.since < t + .05 and t < o.t1 for n, t in e.get("three", [])):
                return "old data after a daemon, its supervisor and its undertaker were killed"
            if any(n == o.node and t < o.t1 and o.t0 < t + 1 for n, t in e.get("woke", [])) and (o.op in ("mload", "mswap", "peek") or "sendfile" in o.args):
                return "old data in the second after a frozen machine woke"
            if "sendfile" in o.args and any(what == "mapped" and n == o.node and e["start"] <= t < min(e["end"], o.t1) and o.t0 < e["end"] + 8 for n, t, what, *_ in j.f["losses"]):
                return "sendfile keeps the old end after its node was stopped"

    def detached(j, o):
        """A prefix for what goes wrong on a node that serves on after `umount -l`."""
        return "after umount -l, " * any(n == o.node and t < o.t1 and o.t0 < e["end"] for e in j.episodes for n, t in e.get("detached", []))

    def closes(j, calls: list[Call]) -> list[Call]:
        """Those that have made writes durable, as none did before release 0.7.0."""
        return [o for o in calls if o.op == "close" and o.args and not o.err and "mixed" not in j.plan]

    def reports(j, calls):
        """Gives a test of whether a sync that succeeded would have had to report the loss of a change, even after a fencing."""
        inode = {o.args[0]: o.res for o in calls if o.op == "inode"}
        failed = [o for o in calls if o.err and (o.op in SYNCS or o.op == "write" and o.args[3] == "sync")]
        def test(o, s):
            if s.op != "fsync" or inode.get(o.args[-1], 0) != inode.get(s.args[-1]) or \
                    any(what != "fenced" and o.t0 < t + 1 and began < s.t1 for t, began, what in j.losses[o.node]):
                return False
            told = {x.cid for x in failed if x.node == o.node and x.t1 > o.t0 and x.t0 < s.t1}
            return not told or s.cid == o.cid and o.op != "mswap" and o.cid not in told
        return test

    def expose(j, changes, syncs, same_handle=lambda o, s: False, anywhere=lambda o, s: False):
        """Marks the changes that a crash of their node may have lost: recent ones, which no sync followed.
        `anywhere` says whether another node's sync covers the change too, if it ended before any trouble began."""
        for o in changes:
            for t, began, what in j.losses[o.node]:
                if o.t0 < t + 1 and (o.op == "mswap" or o.args[1:] == ["mapped"] or what not in MAPPED and o.t1 > began - WINDOW):
                    if any(s.node == o.node and (s is o or s.t0 >= o.t1 and (s.t1 < (began if what in MAPPED else t) or s.op != "syncfs" and same_handle(o, s)))
                           for s in itertools.chain(syncs(o), j.whole_syncs)):
                        pass
                    elif any(o.t1 <= s.t0 and s.t1 < began and not o.err and anywhere(o, s) for s in syncs(o)):
                        j.count["changes kept by another node's sync"] += 1
                    elif what == "outage":
                        o.known = "stores to a mapping are lost when masters are away for over 25 s"
                    else:
                        o.loss = (o.loss[0] if o.loss else began, t + 1)

    def check(j, promise, what, state, items):
        """items: (call, guard, change, trusted). `guard` tests a state; `change` gives the next ones; `trusted` says that the
        call saw something which no crash could undo. A change may have `loosely`, for when it is optional, and `bug` (as may a guard): the name
        of a known violation in which it has no effect, so that this is told apart from new ones."""
        if not any(change for _, _, change, _ in items):
            items = [x for x in items if not x[1](state)]
            if not items:
                return
        def steps(relaxed, bugs, strict=False):
            doubt, out, last = collections.defaultdict(dict), [], {}
            for o, _, change, _ in items:
                if change and (o.loss and relaxed or o.err in UNSURE and o.loss):
                    doubt[o.node].setdefault(o.loss[1], o.t0)
            for o, guard, change, trusted in items:
                if guard and not trusted and any(o.t0 < until and o.t1 > since for until, since in doubt[o.node].items()):
                    guard = None
                if change:
                    last[o.cid] = o
                    optional = bool(o.err in UNSURE or o.err == "ENOSPC" or relaxed and o.loss or getattr(change, "bug", None) in bugs)
                    fn = getattr(change, "loosely", change) if optional else change
                    if guard and getattr(change, "bug", None) not in bugs:
                        fn = lambda s, g=guard, c=fn: c(s) if g(s) else ()
                    out.append((o.t0, o.limit, fn, True, optional and not hasattr(change, "always"), o))
                elif guard and getattr(guard, "bug", None) not in bugs:
                    # A node's own kernel may learn last of a change that has not returned. That is told apart, below.
                    t0 = min([o.t0] + [x.t0 for x in last.values() if x.node == o.node and x.t1 > o.t0]) if what not in ("", "..") or o.op == "fstat" else o.t0
                    out.append((o.t0 if strict else t0, o.t1, guard, False, False, o))
            return out
        def attempt(bugs):
            bad = linearize(steps(False, bugs), state)
            if bad and crash < INF and (bad == "unknown" or bad[0][1] >= crash):
                bad = linearize(steps(True, bugs), state)
                j.count["histories with an allowed loss"] += not bad
            return bad
        j.count["histories"] += 1
        crash = min([o.loss[0] for o, _, c, _ in items if c and o.loss], default=INF)
        if not (late := linearize(steps(False, [], True), state)):
            return
        bad, bugs, known = attempt([]), sorted({f.bug for x in items for f in x[1:3] if hasattr(f, "bug")}), None
        if bad and bad != "unknown" and bugs:
            worse = attempt(bugs)
            if worse in (None, "unknown"):
                known = next((b for b in bugs[:-1] if not attempt([b])), bugs[-1])
            else:
                bad = worse
        if not bad and late != "unknown" and late[0][1] < crash:
            bad, known = late, f"a change in flight is seen, and then not seen on its own node: {promise}, {late[0][5].op}"
        if bad == "unknown":
            j.count["histories undecided"] += 1
        elif bad:
            o, calls = bad[0][5], list({id(x[0]): x[0] for x in items}.values())
            near = [x for x in calls if x.t0 <= o.t1]
            changes = {id(x[0]) for x in items if x[2]}
            near = [x for x in near[:-25] if id(x) in changes][-12:] + near[-25:]
            fault = "no fault" if not any(e["start"] < o.t1 and e["end"] > calls[0].t0 for e in j.episodes) else "fault"
            if known and known.startswith("RWF_APPEND") and promise.startswith(("FIONREAD", "a lock counted")):  # these calls' own old sizes look the same
                known = None
            j.flag(f"{known} ({fault})" if known else f"{j.detached(o)}{promise}: {o.op}{' ' + o.err if o.err else ''} ({fault})", f"{o.key} {what}; states {list(bad[1])[:6]}\n" +
                   "\n".join(("  >>" if x is o else "    ") + x.show(j.zero) for x in near))

    # ---- Times and errors
    def calls(j):
        j.longest, j.ops, told = collections.Counter(), set(), collections.Counter()
        for calls in j.clients:
            connected = 0
            for o in calls:
                j.count["calls"] += 1
                took = o.t1 - o.t0
                if o.op == "connect" and not o.err:
                    connected = o.t0
                j.ops.add("program" if o.op == "lock" and o.args[0] == "program" else o.op)
                if took < .25 and (not o.err or o.err in ERRORS.get(o.op, "").split()) and o.err != "EINTR":
                    continue
                es = j.during(o)
                if any(o.cid in e.get("stopped", []) for e in es):
                    took = 0
                if j.plan["hard"]:  # the time does not count while the node lacks the disk or a lease
                    took = min([took] + [o.t1 - e.get("healed", e["recovering"]) for e in es if o.node in e["victims"] or {"store_gone", "store_away"} & {*e["kinds"]}])
                excused = any(o.node in e["victims"] or not e["single"] for e in es)
                if o.err != "NOREPLY" and o.op != "lock":
                    kind = "no fault" if not es else "victims or several faults" if excused else "bystanders of one fault"
                    j.longest[kind] = max(j.longest[kind], round(took, 2))
                where = f"{o.key} {o.show(j.zero)} in {[e['what'] for e in es]}"
                if took > 30 and not any(e.get("unfenced") and o.node not in e["victims"] for e in es):
                    j.flag(f"30 s: {o.op} ({'+'.join(es[0]['kinds']) if es else 'no fault'})", where)
                elif took > 10.5 and not excused:
                    j.flag(f"10 s ({es[0]['kinds'][0] if es else 'no fault'})", where)
                elif took > 3.5 and not excused and o.op != "lock" and any(e.get("starved", o.node) != o.node for e in es):
                    j.flag("a starved program holds up another node for over 2.5 s", where)
                if o.err == "EIO" and j.meets_rot(o):
                    j.count["reads refused for damage"] += 1
                elif o.err in UNSURE or o.op == "connect" and o.err:
                    j.count["calls failed by a fault"] += 1
                    lost = [(t, what) for t, began, what in j.losses[o.node] if began < o.t1]
                    dead_handle = any(connected < t + 1 and (what not in MAPPED or o.err != "EIO") for t, what in lost)
                    if o.op == "connect" and o.err == "ENOENT" and es and all(e["kinds"] == ["kill_node"] and "forced" not in str(e["what"]) for e in es):
                        j.flag("the bare mount point shows while a crashed node starts again", where)
                    elif o.op == "connect" and o.err == "ENOENT" and any(e.get("twice") == o.node for e in es):
                        pass  # the folder is bare between the two mounts
                    elif o.op == "lockend" and o.err == "ENOLCK" and not j.may_fail(o):
                        j.flag("a lock counted from SEEK_END gives ENOLCK", where)
                    elif dead_handle or o.err == "NOREPLY" or excused and j.may_fail(o):
                        pass
                    elif o.op in SYNCS and lost and told[(once := (o.cid, o.op == "syncfs" or (o.args[0] if o.key.startswith("quota") else o.key), lost[-1]))] < 2:
                        told[once] += 1  # a loss is reported once through a handle and once to a thread, however late
                    elif o.err == "EIO" and (o.op in ("fsync", "msync") or "sync" in o.args) and j.dead_writers(o):
                        j.alarms.append((o, where))
                    elif o.err == "EIO" and (o.op in SYNCS or "sync" in o.args) and any(e.get("twice") == o.node and e["start"] < o.since for e in j.episodes):
                        j.flag("a new mount reports a loss of the detached one's changes", where)
                    elif o.err == "EIO" and (o.op in ("fsync", "msync", "close") or "sync" in o.args) and j.raced(o, "fallocate"):
                        j.flag("a sync fails after a punch beside its node's mapping", where)
                    elif o.err == "EIO" and (o.op in ("fsync", "msync", "close") or "sync" in o.args) and j.raced(o, "pinned"):
                        j.flag("a sync fails after a pinned store beside another call", where)
                    elif o.err == "EIO" and o.op == "syncfs" and (how := next((how for how in ("fallocate", "pinned") for some in j.clients for x in some if x.err == "EIO" and
                                                                               x.node == o.node and x.t0 < o.t1 and x.op != "syncfs" and j.raced(x, how)), None)):
                        j.flag(f"a sync fails after a {'pinned store beside another call' if how == 'pinned' else 'punch, as did an earlier one'}", where)
                    elif j.plan["hard"] and any(e.get("no error") for e in es):
                        j.flag(f"a hard mount fails a call in an outage: {o.op} {o.err}", where)
                    elif excused:
                        j.flag(f"an error long before 25 s, on a node that was not fenced: {o.op} {o.err} ({'+'.join(es[0]['kinds'])})", where)
                    else:
                        j.flag(f"error on a healthy node: {o.op} {o.err} ({'+'.join(es[0]['kinds']) if es else 'no fault'})", where)
                elif o.err == "EAGAIN" and "ring" in o.args and (o.op == "write" or o.op == "append" and any(
                        x.node != o.node and x.op in ("append", "write", "truncate", "fallocate") for x in j.beside(o))):
                    j.flag("EAGAIN through an io_uring", where)
                elif o.err == "EBUSY" and o.op == "fallocate" and o.args[2] & 18 and any(
                        x.node == o.node and x.op in ("mswap", "mload") and o.args[0] // PAGE <= x.args[0] // PAGE <= (sum(o.args[:2]) - 1) // PAGE for x in j.beside(o)):
                    j.flag("a punch gives EBUSY beside its node's mapping", where)
                elif o.err == "EBUSY" and o.op == "fallocate" and o.args[2] == 16 and any(x.node != o.node and x.op == "truncate" for x in j.beside(o)):
                    j.flag("a zeroing gives EBUSY beside another node's truncate", where)
                elif o.err == "EAGAIN" and "ring" in o.args and o.op == "append" and excused:
                    j.flag("a ring's append gives EAGAIN after a lapse, with no rival", where)
                elif o.err == "EFAULT" and j.may_fail(o) or (o.op == "open" or o.op == "truncate" and o.args[1] != "fd") and o.err == "ENOENT" and j.losses_near(o):
                    j.count["calls failed by a fault"] += 1
                elif o.err == "ENOSPC" and any(e.get("full") for e in j.during(o, 30)):
                    j.count["ENOSPC"] += 1
                    if o.op in ("unlink", "rmdir", "rmchild") or o.args == ["unlink"]:
                        j.flag("cannot delete on a full volume", where)
                    elif o.op in ("fsync", "close") and not any((x.op in ("mswap", "dirty") or x.args[1:] == ["mapped"]) and x.node == o.node for x in j.keys[o.key]):
                        j.flag("a change succeeds on a full volume, and then fsync or close gives ENOSPC", where)
                elif o.err and (o.err not in ERRORS.get(o.op, "").split() or o.err == "EINTR" and not o.args[4]):
                    fenced = any(what == "fenced" and began < o.t1 and o.t0 < t + 10 for t, began, what in j.losses[o.node])
                    j.flag(f"{j.detached(o)}impossible error: {o.op} {o.err} ({'its node was fenced' if fenced else 'fault' if es else 'no fault'})", where)

    def dead_writers(j, o: Call) -> list[tuple[int, float, list[Call]]]:
        """Each death before the end of this sync, with the calls by which that node had changed the file, or got a writable page of it."""
        def is_writable_page(x: Call) -> bool:  # whichever handle brought it in, another could map it
            return x.op in ("mload", "read") and any(y.op == "open" and y.node == x.node and y.t0 < x.t1 and y.args[1] & 3 == os.O_RDWR for y in j.keys[o.key])
        def writes(x: Call) -> bool:
            return x.op in ("write", "append", "truncate", "fallocate", "mswap", "dirty", "fill", "put") or is_writable_page(x)
        deaths = [(node, began, [x for x in j.keys[o.key] if x.node == node and x.t0 < t + 1 and writes(x) and (x.op in ("mswap", "mload", "read", "dirty") or x.t1 > began - WINDOW)])
                  for node, losses in j.losses.items() for t, began, what in losses if node != o.node and began < o.t1 and what != "outage"]
        return [death for death in deaths if death[2]]

    def others_losses(j) -> None:
        """A sync may fail once through each handle for each other node that may have lost changes to its file. Call once those are marked."""
        told: collections.Counter[tuple[int, str, object]] = collections.Counter()
        for o, where in j.alarms:
            deaths = j.dead_writers(o)
            told[handle := (o.cid, o.key, o.args[-1])] += 1
            if told[handle] > len(deaths):
                j.flag("a loss is reported twice through one handle", where)
            elif any(x.loss for *_, calls in deaths for x in calls):
                j.count[f"losses of another node, told by {o.op}"] += 1
            else:
                j.flag("a survivor's fsync fails though the dead writer lost nothing", where)

    def fencings(j) -> None:
        """Each must take its steps in order. With an agent, its machine must have lost its power, or joined again, before its end."""
        log = sorted(j.f["members"], key=lambda x: x["t"])
        for done in [x for x in log if x["event"] == "fencing done" and "slot" in x and not x.get("cause", "").startswith("it left")]:
            j.ops.add("fencing")
            own = [x for x in log if x["member"] == done["member"] and x["t"] <= done["t"]]
            steps = [x.get("step", x["event"]) for x in own]
            if "release" in steps:  # the agent runs beside the first stage, and later turns skip that
                steps = [x for x in steps[:len(steps) - 1 - steps[::-1].index("release")] if x != "agent"] + steps[-2:]
            if [x for x in steps if x in ("preempt", "replay")][-2:] != ["preempt", "replay"] or [x for x in steps if x != "proof"][-4:-1] != ["lease", "replay", "free"]:  # a farewell needs no other proof
                j.flag("a fencing skips a step", f"{done}: {steps}")
            if {"by", "cause", "preempt_ms", "lease_ms", "replay_ms"} - {*done}:
                j.flag("a fencing is not logged in full", str(done))
            joined = next((x["t"] for x in own if x["event"] == "joined"), None)
            if "farm" in j.plan and joined and done["node"].startswith("node-"):
                node = int(done["node"][5:])
                cleared = [t for n, t in j.f["agent"] if n == node] + [t for n, t, _ in j.f["unmounts"] if n == node] + \
                    [x["t"] for x in log if x["event"] == "joined" and x["node"] == done["node"]]
                if not any(joined < t < done["t"] + .5 for t in cleared):
                    j.flag("locks leave a machine that has power and no proof", f"at {done['t'] - j.zero:.2f}: {done}")

    # ---- The trace of lock modes, read as docs/internals/trace.md says
    def trace(j):
        j.ops.add("trace")
        events, holders, gone = [], collections.defaultdict(dict), set()
        for name in os.listdir(f"{j.record}/trace"):
            events += [json.loads(x) | dict(who=name) for x in open(f"{j.record}/trace/{name}") if x.endswith("}\n")]
        if "device" in j.plan.get("farm", []):  # no trace has a device's fences, so the log must do
            events += [dict(ns=x["t"] * 1e9, event="fence", incarnation=int(x["member"])) for x in j.f["members"] if x.get("step") == "preempt"]
            events += [dict(ns=t * 1e9, event="fence", incarnation=int(x["member"])) for t in j.f.get("sweeps", []) for x in j.f["members"] if x["event"] == "joined" and x["t"] < t]
        for x in sorted(events, key=lambda x: x["ns"]):
            if x["event"] == "fence":
                gone.add(x["incarnation"])
            elif x["event"] == "mode" and x["incarnation"] not in gone:
                j.count["changes of mode"] += 1
                held = holders[x["lock"]]
                held.pop(x["incarnation"], None)
                for y in [y for y in held.values() if y["incarnation"] not in gone] * (x["mode"] != "UN"):
                    if x["mode"] == "EX" or x["mode"] != y["mode"]:
                        j.flag("conflicting modes", f"at {x['ns'] / 1e9 - j.zero:.6f}\n{y}\n{x}")
                if x["mode"] != "UN":
                    held[x["incarnation"]] = x

    # ---- One file
    def file(j, key, calls):
        import clients
        shape = clients.KINDS[key.split(".")[0]](j.plan, key)
        cells = shape.cells
        did = lambda o: o.err is None or o.err in UNSURE or o.err == "ENOSPC"
        changes = [o for o in calls if o.op in ("write", "append", "mswap", "truncate", "fallocate", "set") and did(o) and o.res != -1]
        syncs = [o for o in calls if o.op in ("fsync", "msync") and not o.err]
        refused = [o for o in calls if o.op in ("fsync", "msync") and o.err == "ENOSPC"]  # a loss is reported only once
        reports, closes = j.reports(calls), j.closes(calls)
        j.expose(changes, lambda o: [o] if o.op == "write" and o.args[3] == "sync" and not o.err else itertools.chain(
                 (s for s in syncs if s.op == "fsync" and (o.op != "set" or s.args[0] != "data") or o.op == "mswap" and s.args[0] == o.args[0]), closes if o.op == "write" else []),
                 lambda o, s: reports(o, s) or o.args[-1] == s.args[-1] and not any(x.node == o.node and o.t0 < x.t1 and x.t0 < s.t1 for x in refused),
                 lambda o, s: s.op == "fsync" and (o.op in ("mswap", "set") if s.args[0] != "data" else o.op == "mswap" and s.args[1] not in ("rw", "ro")))  # those get mapped
        sound = {o.args[2 if o.op == "write" else 1] for o in changes if o.op in ("write", "mswap", "set") and not o.loss and not o.err}
        regs, ghosts = collections.defaultdict(list), {}  # ghosts: (tag, node) of stores that may live only in that node's kernel
        sizes = sorted({o.res[0] for o in calls if o.op == "stat" and not o.err} | {o.res for o in calls if o.op in ("seekend", "lockend", "fionread") and not o.err})
        def put(reg, o, v, guard=None):
            regs[reg].append((o, guard, lambda s: (v,), False))
        def saw(reg, o, v):
            if reg == "size" and v == 1 << 62:
                return j.flag(f"a size of 2^62: {o.op} ({'its node was fenced' if any(w == 'fenced' and b < o.t1 for _, b, w in j.losses[o.node]) else 'no fencing'})", f"{key} {o.show(j.zero)}")
            if reg == "size" and v % PAGE == 0 and any(x.t1 > o.t0 and (x.op == "append" or x.op == "write" and x.args[0] < v < x.args[0] + x.args[1])
                                                      for x in calls[max(bisect.bisect(starts, o.t1) - 300, 0):bisect.bisect(starts, o.t1)]):
                return  # a write in flight may grow the file a page at a time, as it does on tmpfs
            bug = ghosts.get((v, o.node)) or j.named(o)
            regs[reg].append((o, lambda s: s == v, bug and (lambda s: (s,)), v in sound and reg not in ("size", "mode")))
            if bug:
                regs[reg][-1][2].bug = bug
        def grow(o, to):
            change = lambda s: (max(s, to(s)),)
            change.loosely = lambda s: [max(s, to(s))] + [x for x in sizes if s < x < to(s) and x % PAGE == 0]  # it may survive in part
            if o.op == "append" and o.args[1] == "ring":
                change.bug, change.loosely = "RWF_APPEND through an io_uring lands at an old end", lambda s: {s, to(s)} | {x for x in sizes if s < x < to(s)}
            regs["size"].append((o, None, change, False))
        cuts = [o for o in changes if o.op == "truncate"]
        def inside(o):  # surely, since it was last cut off, the file was made or seen to reach this place
            cut = max([x.limit for x in cuts if x.args[0] <= o.args[0] and x.t0 < o.t1], default=0)
            return any(x.t1 < o.t0 and not x.err and not x.loss and o.args[0] < reach(x)
                       for x in calls[bisect.bisect(starts, cut):bisect.bisect(starts, o.t0)])
        def reach(x):
            op, a = x.op, x.args
            return x.res[0] if op == "stat" else x.res if op == "seekend" else a[0] + x.res if op == "write" else a[0] if op == "truncate" else \
                a[0] + a[1] if op == "fallocate" and not a[2] & 1 else a[0] + x.res[0] if op == "read" and x.res[0] and a[2] != "sendfile" else 0
        starts, WIPED = [o.t0 for o in calls], "a store sees the result of a truncate or punch in flight, and is then wiped by it"
        wipes = [o for o in changes if o.op == "truncate" or o.op == "fallocate" and o.args[2] & 18]
        wipe_starts, cut_starts = [o.t0 for o in wipes], [o.t0 for o in cuts]
        def size(o, test, apart="size"):
            regs[apart].append((o, test, None, False))
            if j.named(o):
                test.bug = j.named(o)
        def being_cut(o, x):  # Linux shows a truncate's new size before it takes the pages out of mappings, so the end then says nothing of this cell
            return any(c.t1 > o.t0 and c.args[0] <= x for c in cuts[max(bisect.bisect(cut_starts, o.t1) - 50, 0):bisect.bisect(cut_starts, o.t1)])
        def growing(o, v):  # as in `saw`
            return v % PAGE == 0 and any(x.t1 > o.t0 and x.op in ("append", "write") for x in calls[max(bisect.bisect(starts, o.t1) - 300, 0):bisect.bisect(starts, o.t1)])
        for o in calls:
            op, a = o.op, o.args
            if op in ("write", "append", "mswap", "truncate", "fallocate", "set") and not did(o):
                continue
            if op in ("write", "append"):
                put("mtime", o, -1)
            elif op in ("truncate", "fallocate"):
                regs["mtime"].append((o, None, lambda s: (s, -1), False))
            if op == "write":
                end = a[0] + (a[1] if o.err else o.res)
                grow(o, lambda s, end=end: end)
                [put(x, o, a[2]) for x in cells if a[0] <= x < end]
            elif op == "append":
                grow(o, lambda s, n=a[0] if o.err else o.res: s + n)
            elif op == "truncate":
                put("size", o, a[0])
                [put(x, o, 0) for x in cells if x >= a[0]]
            elif op == "fallocate":
                a[2] & 1 or grow(o, lambda s, end=a[0] + a[1]: end)
                for x in cells:
                    if a[2] & 18 and a[0] <= x < a[0] + a[1]:
                        put(x, o, 0)
                        if any(o.t1 < e["start"] + 3 and o.t0 > e["start"] - 1 and e["end"] > e["start"] + 24 and "store_gone" in e["kinds"] for e in j.episodes):
                            regs[x][-1][2].bug = "a punch that had returned is undone by an outage of the store"
                        if o.err or o.loss:  # it may have been done in part
                            regs[x].append((o, None, lambda s: (s, 0), False))
                        else:
                            again = lambda s: (s,)
                            again.loosely, again.bug = lambda s: (s, 0), WIPED
                            regs[x].append((o, None, again, False))
            elif op == "set":
                put(a[0], o, a[1])
            elif op in ("mswap", "mload") and o.res == -1:
                j.count["SIGBUS"] += 1
                j.may_fail(o) or size(o, lambda s, page=a[0] & -PAGE: s <= page, "SIGBUS inside a file")
            elif op == "mswap":
                put(a[0], o, a[1], None if o.res is None else lambda s, v=o.res: s == v)
                bug = ghosts.get((o.res, o.node)) or j.named(o) or o.known or not o.res and not inside(o) and "a store past the end is accepted, and dropped"
                if any(x.node == o.node and x.t0 < o.t1 and x.t1 > o.t0 for x in wipes[max(bisect.bisect(wipe_starts, o.t1) - 200, 0):bisect.bisect(wipe_starts, o.t1)]):
                    bug = bug or WIPED
                if a[2] == "pinned":
                    bug = "a direct read, or a write through /proc/PID/mem, into a mapping is lost"
                if o.loss and any(e.get("full") for e in j.during(o)):
                    bug = "a store that a full volume lost can still be read on its node"
                if bug:
                    regs[a[0]][-1][2].bug = ghosts[a[1], o.node] = bug
            elif op == "stat" and o.err == "ENOENT" and not shape.orphan:
                saw("size", o, 0), saw("uid", o, 0)
            elif op == "getxattr" and o.err in (None, "ENODATA"):
                saw("xattr", o, 0 if o.err else o.res[0] if len(o.res) == 1 else None)
            elif op == "seekdata" and o.err in (None, "ENXIO"):
                [saw(x, o, 0) for x in cells if a[0] <= x and (not being_cut(o, x) if o.err else x < o.res)]
            elif o.err:
                pass
            elif op == "lockend":
                growing(o, o.res) or j.losses_near(o) or size(o, lambda s, v=o.res: s == v, "a lock counted from SEEK_END covers the wrong bytes")
            elif op == "fionread":
                growing(o, o.res) or size(o, lambda s, v=o.res: s % 2**32 == v, "FIONREAD is wrong")
            elif op == "mload":
                saw(a[0], o, o.res)
            elif op == "seekend":
                saw("size", o, o.res)
            elif op == "stat":
                for reg, v in zip(("size", "mode", "uid", "mtime"), o.res):
                    saw(reg, o, -1 if reg == "mtime" and v > 10**9 else 0 if reg == "uid" and v == clients.USER else v)
                o.res[4] in (1, 1 - shape.orphan) or j.flag("link count", f"{key} {o.show(j.zero)}")
            elif op == "read":
                n, values, foreign = o.res
                foreign and j.flag("another file's bytes, or torn words", f"{key} {o.show(j.zero)}")
                n and size(o, lambda s, end=a[0] + n: s >= end, f"{a[2]} goes past the end" if a[2] in ("sendfile", "copy") else "size")
                if n < a[1] and not (n and (j.losses_near(o) or j.may_fail(o))) and not growing(o, a[0] + n):  # a read that fails part way is short
                    size(o, lambda s, end=a[0] + n: s <= end, f"{a[2]} stops short of the end" if a[2] in ("sendfile", "copy") else "size")
                [saw(x, o, values.get(str(x), 0)) for x in cells if a[0] <= x < a[0] + (n if a[2] in ("sendfile", "copy") or n and (j.losses_near(o) or j.may_fail(o)) else a[1])
                 and (x < a[0] + n or not being_cut(o, x))]
        if any(o.op == "mswap" for o in calls):
            regs.pop("mtime", None)
        for name in [x for x in regs if " " in str(x)]:  # apart, so that they hide nothing else
            j.check(name, "size", 0, sorted(regs.pop(name) + [x for x in regs["size"] if x[2]], key=lambda x: x[0].t0))
        for reg, items in regs.items():
            j.check("with the shared cache, " * ("peers" in j.ops and key.startswith("texture")) + "stale or lost " + (reg if isinstance(reg, str) else "data"), f"{reg}", dict(mode=0o644, mtime=-1).get(reg, 0), items)
        return shape, changes

    def punch(j, key, calls):
        """As a file; and if no fault came near, all cells together must be linearizable, with each punch as one step."""
        before = sum(map(len, j.found.values()))
        (shape, changes), items = j.file(key, calls), []
        if sum(map(len, j.found.values())) > before or any(o.loss or o.known or o.err for o in changes) or any(j.named(o) for o in calls):
            return
        for o in calls:
            i = shape.cells.index(o.args[0]) if o.op in ("mswap", "mload") and not o.err and o.res != -1 else None
            if o.op == "fallocate" and o.args[2] & 18 and not o.err:
                items.append((o, None, lambda s, a=o.args: [tuple(v * (not a[0] <= x < a[0] + a[1]) for x, v in zip(shape.cells, s))], False))
            elif i is not None:
                items.append((o, lambda s, i=i, v=o.res: s[i] == v, o.op == "mswap" and (lambda s, i=i, v=o.args[1]: [s[:i] + (v,) + s[i + 1:]]) or None, False))
        j.check("a punch is not atomic for mappings", "", (0,) * len(shape.cells), items)

    # ---- A log
    def log(j, key, calls):
        import clients
        appends, copies = [o for o in calls if o.op == "append"], [open(f"{j.record}/{o.res}", "rb").read() for o in calls if o.op == "whole" and o.res]
        [j.flag("an append leaves the position at 2^62", f"{key} {o.show(j.zero)}") for o in appends if (o.res or 0) >> 62]
        if not copies:
            return
        j.count["histories"] += 1
        text, by_tag, place, at = copies[0], {o.args[0]: o for o in appends}, {}, 0
        copies[-1] == text or j.flag("appends: the log changed after a remount", key)
        syncs = [o for o in calls if o.op == "fsync" and not o.err]
        reports = j.reports(calls)
        j.expose(appends, lambda o: syncs, lambda o, s: o.args[-1] == s.args[-1] or reports(o, s))
        while at < len(text):
            head = text[at:at + 24].split(b":")[0]
            o = by_tag.get(int(head)) if head.isdigit() else None
            if not o or not text.startswith(clients.Log.line(*o.args[:2]), at):
                return j.flag("appends overwritten with zeros" if 0 in text else "appends torn", f"{key} at {at} of {len(text)}: {text[at:at + 60]} {o and o.show(j.zero)}")
            o in place and j.flag("appends doubled", f"{key} {o.show(j.zero)}")
            o.err and o.err not in UNSURE and j.flag("appends: a refused one is there", f"{key} {o.show(j.zero)}")
            place[o], at = at, at + o.args[1]
        for x, held in j.frozen(key):
            n, crc = held or (0, 0)
            synced = {s.node: s.t0 for s in syncs if s.t1 < x["t0"]}
            if zlib.crc32(text[:n]) != crc or n > len(text) or any(at < n and o.t0 > x["t1"] or at + o.args[1] > n and not o.err and o.t1 < synced.get(o.node, 0) for o, at in place.items()):
                j.flag("a snapshot has the wrong log", f"{key} in {x['name']}: {held} of {len(text)}")
        latest = None
        for o in place:
            if latest and o.limit < latest.t0:
                j.flag("appends reordered", f"{key}\n{latest.show(j.zero)}\n is before\n{o.show(j.zero)}")
            latest = o if not latest or o.t0 > latest.t0 else latest
        lost = [o for o in appends if o not in place and not o.err]
        j.count["histories with an allowed loss"] += bool(lost)
        for o in [o for o in lost if not o.loss][:1]:
            j.flag("appends lost", f"{key} {o.show(j.zero)}")
        ends, gone = {0} | {place[o] + o.args[1] for o in place}, [o for o in appends if o not in place and o.loss]
        reads = [o for o in calls if o.op in ("tail", "peek") and not o.err and not any(x.node == o.node and x.t0 < o.t1 for x in gone)]
        def floor(points):  # how long the log surely was at a time, and the call that shows it
            points = list(itertools.accumulate(sorted(points, key=lambda p: p[0]), lambda a, b: b if b[1] > a[1] else (b[0], *a[1:]), initial=(0, 0, None)))
            return lambda t: points[bisect.bisect(points, t, key=lambda p: p[0]) - 1][1:]
        done = floor((o.t1, place[o] + o.args[1], o) for o in place if not o.err)
        seen = floor((o.t1, min(max(o.res[1] and sum(o.res[:2]), o.res[4] or 0), len(text)), o) for o in reads if o.op == "tail")
        begun = floor((o.t0, place[o] + o.args[1], o) for o in place)
        j.positions(key, appends, place)
        said = set()
        def flag(o, name, more):
            name = j.named(o) or f"appends: {name} ({'fault' if j.during(o, 8) else 'no fault'})"
            name in said or j.flag(name, f"{key} {o.show(j.zero)}; {more}"), said.add(name)
        for o in reads:
            how = "a mapping" if o.op == "peek" or o.args[0] is True else o.args[0] or "read"
            sizer = "SEEK_END" if how == "SEEK_END" else "fstat"
            if o.op == "peek":  # past the end are zeros, and then SIGBUS
                at, word = o.args[0], b"" if o.res == -1 else o.res.to_bytes(8, "little").rstrip(b"\0")
                n, crc, to_end, size = len(word), zlib.crc32(word), len(word) < 8 and not (o.res == -1 and j.may_fail(o)), None
                if 0 in word:  # bytes that are being copied in need not appear in order
                    continue
            else:
                at, n, crc, to_end, size = o.res
                to_end = to_end and not (n and j.may_fail(o))  # a read that fails part way is short
            if zlib.crc32(text[at:at + n]) != crc or n and at + n > len(text) or (size or 0) > len(text):
                flag(o, f"{how} showed what is not there now", f"final size {len(text)}")
            elif (size or 0) > begun(o.t1)[0]:
                flag(o, f"{sizer} counts an append that failed, or had not begun", f"at most {begun(o.t1)[0]} bytes were there")
            for (least, proof), what in ((done(o.t0), "an append that had returned"), (seen(o.t0), "what another reader had seen")):
                if to_end and at + n < least or size is not None and size < least:
                    flag(o, f"{how if size is None or size >= least else sizer} missed {what}", f"{least} bytes were there:\n{proof.show(j.zero)}")
                    break
            if o.op == "tail" and any(x not in ends and x % PAGE for x in [size or 0, (at + n) * bool(n and to_end)]):
                flag(o, f"{how} ended inside an append", "and not at the end of a page")
            if o.op == "tail" and to_end and any(x.t1 < o.t0 and o.t1 < x.loss[0] for x in gone if not x.err):
                flag(o, f"{how} missed an append that was lost later", "")

    def positions(j, key: str, appends: list[Call], place: dict[Call, int]) -> None:
        """An append that overlaps no other node's must leave the position at its own end."""
        starts, reach = [o.t0 for o in appends], collections.Counter()  # until when each node's appends so far may have acted
        for i, o in enumerate(appends):
            reach[o.node] = max(reach[o.node], o.limit if o in place else o.t1)
            if o.err or o.args[2] != "append" or o not in place or o.res >> 62:
                continue
            if any(node != o.node and until > o.t0 for node, until in reach.items()) or any(x.node != o.node for x in appends[i:bisect.bisect(starts, o.t1)]):
                j.count["wrong positions after a race"] += o.res != place[o] + o.args[1]
                continue
            j.count["positions"] += 1
            j.ops.add("position")
            if o.res != place[o] + o.args[1]:
                failed = [x for x in appends[:i] if x not in place and x.t1 > o.t0 - 8]
                cause = "as its node was fenced" if any(what == "fenced" and began < o.t1 and o.t0 < t + 1 for t, began, what in j.losses[o.node]) else "after a lost append" if any(not x.err for x in failed) else "after a failed append" if failed else "with no cause"
                j.flag(f"a lone append's position is wrong, {cause}", "\n".join([f"{key}: it ends at {place[o] + o.args[1]}"] + [x.show(j.zero) for x in failed[-3:] + appends[max(i - 4, 0):i + 1]]))

    # ---- Names. A state is (each name's label, the directories that have a child, what each link() has looked up).
    def names(j, key, calls):
        import clients
        shape = clients.KINDS[key.split(".")[0]](j.plan, key)
        count, items = len(shape.names), []
        CHANGES = "excl creat mkdir symlink unlink rmdir rename link linkfd mkchild rmchild tmplink".split()
        changes = [o for o in calls if o.op in CHANGES and (o.err in UNSURE or not o.err and (o.op != "creat" or o.res[0] == o.args[1]))]
        dirsyncs, fsyncs = [o for o in calls if o.op == "syncdirs" and not o.err], {o.args[0]: [o] for o in calls if o.op == "fsync" and not o.err}
        j.expose(changes, lambda o: [] if "child" in o.op else [o] if o.op == "rmdir" and not o.err else
                 dirsyncs + fsyncs.get(o.op in ("excl", "creat", "tmplink") and o.args[1], []), anywhere=lambda o, s: True)
        fills = {o.args[0]: o for o in calls if o.op == "fill"}
        j.expose(fills.values(), lambda o: fsyncs.get(o.args[0], []))
        inos, whole = {}, {}
        for o in calls:
            if o.op in ("excl", "creat", "lstat", "hold", "fstat") and not o.err:
                if inos.setdefault(o.res[0], o.res[2]) != o.res[2] or o.res[0] % 4 != o.res[3] or o.op == "fstat" and o.res[0] != o.args[0]:
                    j.flag("another inode's attributes", f"{key} {o.show(j.zero)}")
            elif o.op == "inherited" and o.res is False:
                j.flag("a new inode lacks the list that it inherits", f"{key} {o.show(j.zero)}")
            elif o.op == "content" and not o.err:
                fill, first = fills.get(o.args[0]), whole.get(o.args[0])
                if o.res == "full":
                    fill and o.node != fill.node and whole.setdefault(o.args[0], o)
                elif o.res == "part" and any(o.t0 < t < o.t1 + .5 for t, _, _ in j.losses[o.node]):
                    pass  # a read that fails part way is short
                elif o.res != "part" or first and first.t1 < o.t0 or fill and not fill.err and fill.t1 < o.t0 and fill.res == len(
                        clients.Names.body(o.args[0])) and not (fill.loss and o.t1 > fill.loss[0]):
                    j.flag("contents of a renamed or deleted file", f"{key}\n{fill and fill.show(j.zero)}\n{o.show(j.zero)}")
        def outcome(op, a, s, source=None):
            """The errors that the call may give in state s, or else the next state."""
            n, full, slots = s
            def to(*pairs):
                m = list(n)
                for i, v in pairs:
                    m[i] = v
                return tuple(m), full, slots
            if op in ("excl", "creat", "mkdir", "symlink", "tmplink"):
                return ("EEXIST" if op != "creat" else ["", "", "EISDIR", "ELOOP"][n[a[0]] % 4]) if n[a[0]] else to((a[0], a[1]))
            if op in ("unlink", "rmdir"):
                x = n[a[0]]
                return "ENOENT" if not x else ("EISDIR" if op == "unlink" else "ENOTDIR") if (x % 4 == 2) != (op == "rmdir") else \
                    "ENOTEMPTY" if x in full else to((a[0], 0))
            if op == "rename":
                x, y = n[a[0]], n[a[1]]
                return "ENOENT" if not x or a[2] == 2 and not y else "EEXIST" if a[2] == 1 and y else s if x == y else \
                    to((a[0], y), (a[1], x)) if a[2] == 2 else ("ENOTDIR" if x % 4 == 2 else "EISDIR") if y and (x % 4 == 2) != (y % 4 == 2) else \
                    "ENOTEMPTY EEXIST" if y in full else to((a[0], 0), (a[1], x))
            if op in ("link", "linkfd"):
                x = a[0] if op == "linkfd" else source
                return "ENOENT" * (not x or x not in n) + " EEXIST" * bool(x and n[a[1]]) + " EPERM" * (x % 4 == 2) or to((a[1], x))
            if a[0] not in n:
                return "ENOENT"
            return ("EEXIST" if a[0] in full else (n, full | {a[0]}, slots)) if op == "mkchild" else (n, full - {a[0]}, slots) if a[0] in full else "ENOENT"
        def guard(o, test, bug=None):
            items.append((o, test, None, False))
            if bug:
                test.bug = bug
        def link(o):
            me = id(o)
            def look(s):
                return [(s[0], s[1], s[2] | {(me, s[0][o.args[0]])})]
            def finish(s, loosely=False):
                for slot in s[2]:
                    if slot[0] == me:
                        s = (s[0], s[1], s[2] - {slot})
                        t = outcome("link", o.args, s, slot[1])
                        fine = not isinstance(t, str)
                        return [s] + [t] * fine if loosely else [t] * fine if not o.err else [s] * (not fine and o.err in t)
                return ()
            look.always = finish.always = True
            finish.loosely = lambda s: finish(s, True)
            items.extend([(o, None, look, False), (o, None, finish, False)])
        changed, moves = set(changes), [o for o in changes if o.op in ("rename", "link", "linkfd")]
        starts, RACED = [o.t0 for o in moves], "a rename that raced another node's gives an impossible answer"
        def raced(o):
            last = bisect.bisect(starts, o.t1)
            return any(x.node != o.node and x.t1 > o.t0 and {*x.args[:2]} & {*o.args[:2]} for x in moves[max(last - 40, 0):last])
        for o in calls:
            op, a = o.op, o.args
            expected = o.err in ERRORS.get(op, "").split()
            if op == "link" and (o in changed or expected and not j.losses_near(o)):
                link(o)
            elif o in changed:
                items.append((o, None, lambda s, op=op, a=a: [t for t in [outcome(op, a, s)] if not isinstance(t, str)], False))
                if op == "rename" and raced(o):
                    items[-1][2].bug = RACED
            elif op == "rename" and o.err in ("EEXIST", "EISDIR", "ENOTDIR") and raced(o):
                items.append((o, lambda s, o=o: isinstance(t := outcome(o.op, o.args, s), str) and o.err in t, lambda s: (s,), False))
                items[-1][2].bug = RACED
            elif op in CHANGES and op != "link" and expected:
                guard(o, lambda s, o=o: isinstance(t := outcome(o.op, o.args, s), str) and o.err in t,
                      "child" in op and o.err == "ENOENT" and "a live directory is dead on one node")
            elif op in ("lstat", "hold") and expected:
                guard(o, lambda s, i=a[0], e=o.err: s[0][i] % 4 == (3 if e == "ELOOP" else 0))
            elif op == "cwd" and o.err in (None, "ENOENT") and not j.losses_near(o):
                guard(o, lambda s, x=a[0], e=o.err: (x in s[0]) == (not e), "getcwd is wrong about whether its directory is there")
            elif op == "byhandle" and o.err == "ESTALE":
                guard(o, lambda s, x=a[0]: x not in s[0], "a handle is stale on a dead mount" if any(
                    n == o.node and what != "fenced" and o.since < t + .5 and t < o.t1 + .05 for n, t, what, *_ in j.f["losses"]) else
                    "a handle is stale where any other call would give EIO" if j.may_fail(o) and any(o.t1 > e["start"] + 17 for e in j.during(o)) else
                    f"the handle of a {'directory' if a[0] % 4 == 2 else 'file'} that has a name is stale" +
                    (f", {'after 3 s' if o.t1 > o.t0 + 3 else 'at once'}, beside a rename" if any(x.t0 < o.t1 and x.t1 > o.t0 for x in moves[:bisect.bisect(starts, o.t1)][-40:]) else ""))
            elif op == "list" and not o.err:
                for i in a[0]:
                    for ino in [ino for k, ino in o.res if k == i] or [None]:
                        guard(o, lambda s, i=i, ino=ino: not s[0][i] if ino is None else s[0][i] and inos.get(s[0][i], ino) == ino)
            if op in ("excl", "creat", "lstat", "hold", "fstat") and not o.err:
                x, links = o.res[:2]
                if op != "fstat" and o not in changed:
                    guard(o, lambda s, i=a[0], x=x: s[0][i] == x)
                guard(o, lambda s, x=x, links=links: s[0].count(x) * (2 if x % 4 == 2 else 1) == links, "wrong link count")
        j.check("names", "", ((0,) * count, frozenset(), frozenset()), items)
        tick = -INF if j.plan["real"] else .02  # the control's clock is coarse
        for d in shape.dirs:  # between a look at a directory's times and the next, they have changed if its names have
            looks = [o for o in calls if o.op == "times" and not o.err and o.args[0] == d and not j.losses_near(o)]
            ended = sorted(looks, key=lambda o: o.t1)
            for o in [o for o in changes if looks and o.op in CHANGES[:6] and not o.err and not o.loss and shape.names[o.args[0]].rsplit("/", 1)[0] == d]:
                i, k = bisect.bisect(ended, o.t0, key=lambda x: x.t1), bisect.bisect(looks, o.t1, key=lambda x: x.t0)
                if i and k < len(looks) and any(x == y and x / 1e9 < j.f["wall"] + o.t0 - tick for x, y in zip(ended[i - 1].res, looks[k].res)):
                    j.flag("a directory's times have not changed", "\n".join([key] + [x.show(j.zero) for x in (ended[i - 1], o, looks[k])]))

    def losses_near(j, o):
        return any(began - WINDOW < o.t1 and o.t0 < t + 1 for t, began, what in j.losses[o.node] if what != "outage")

    # ---- A tree. A state is each directory's parent.
    def tree(j, key, calls):
        import clients
        n, items, ups = clients.Tree(j.plan, key).n, [], []
        moves = [o for o in calls if o.op == "move" and (not o.err or o.err in UNSURE)]
        syncs = [o for o in calls if o.op == "syncdirs" and not o.err]
        j.expose(moves, lambda o: syncs)
        def under(s, q, i):
            return q == i or q != 0 and under(s, s[q], i)
        for o in calls:
            op, a, test = o.op, o.args, None
            if op == "move" and (not o.err or o.err in UNSURE):
                items.append((o, None, lambda s, i=a[0], p=a[1], q=a[2]: [s[:i] + (q,) + s[i + 1:]] * (s[i] == p and not under(s, q, i)), False))
            elif op == "move" and o.err in ("ENOENT", "EINVAL"):
                test = lambda s, i=a[0], p=a[1], q=a[2], e=o.err: s[i] != p if e == "ENOENT" else s[i] == p and under(s, q, i)
                if o.err == "EINVAL":
                    ups.append(("a refused move", (o, test, None, False)))
                    continue
            elif op == "look" and o.err in (None, "ENOENT"):
                test = lambda s, p=a[0], i=a[1], e=o.err: (s[i] == p) == (not e)
            elif op == "nlink" and not o.err:
                test = lambda s, p=a[0], links=o.res: 2 + s.count(p) == links
            elif op == "dotdot" and not o.err:
                ups.append(("..", (o, lambda s, i=a[0], p=o.res: s[i] == p, None, False)))
            elif op == "reached" and o.res != n:
                j.flag("tree: a directory is out of reach", f"{key} {o.show(j.zero)}")
            test and items.append((o, test, None, False))
        state = (-1,) + (0,) * n
        j.check("tree", "", state, items)
        for kind in {k for k, _ in ups}:  # apart, so that one kind of wrong answer does not hide the others
            j.check("tree", kind, state, sorted([x for x in items if x[2]] + [x for k, x in ups if k == kind], key=lambda x: x[0].t0))

    # ---- File locks
    def locks(j, key, calls):
        holds, current, refused = [], {}, []  # [surely from, surely until, perhaps until, the lock call]
        for o in calls:
            if o.op == "free" and o.err == "EAGAIN":
                j.flag("locks: never freed", f"{key} {o.show(j.zero)}")
            h = current.get(o.cid)
            if o.op == "lock":
                holds.append([o.t1, 0, INF if not o.err else o.limit, o])
                o.err in ("EAGAIN", "ETXTBSY") and refused.append(o)
                current[o.cid] = None if o.err else holds[-1]
            elif h and o.op in ("get", "put") and not o.err:
                h[1] = o.t0
            elif h and o.op in ("unlock", "close"):
                safe = not j.losses_near(o) and not j.losses_near(h[3])
                h[1], h[2] = o.t0 if safe and o.res is not False else h[1], o.limit if safe else o.limit + 12
                current[o.cid] = None
        def clash(a, b):
            if a.args[0] == "program":
                return a.args[1] != b.args[1]
            return a is not b and "ex" in (a.args[1], b.args[1]) and a.args[2] < b.args[3] and b.args[2] < a.args[3]
        live, what = [], dict(directory="locks on a directory", program="ETXTBSY").get(holds and holds[0][3].args[0] or None, "locks")
        for h in sorted((h for h in holds if h[1] > h[0]), key=lambda h: h[0]):
            live = [g for g in live if g[1] > h[0]] + [h]
            for g in live:
                if clash(g[3], h[3]):
                    return j.flag(f"{what}: two holders", f"{key}\n{g[3].show(j.zero)} held until {g[1] - j.zero:.6f}\n{h[3].show(j.zero)}")
        starts = [h[3].t0 for h in holds]
        for o in refused:
            before = holds[:bisect.bisect(starts, o.t1)]
            if not any(h[2] > o.t0 and h[3].err not in ("EAGAIN", "ETXTBSY") and clash(h[3], o) for h in reversed(before)):
                rival = what == "ETXTBSY" and any(h[2] > o.t0 and clash(h[3], o) for h in before[-50:])
                j.flag(f"{what}: refused {'because of a call that was itself refused' if rival else 'though free'} ({'fault' if j.during(o) else 'no fault'})",
                       "\n".join([key] + [("  >>" if x is o else "    ") + x.show(j.zero) for x in [x for x in calls if x.t0 < o.t1][-12:]]))
        puts = [o for o in calls if o.op == "put"]
        j.expose(puts, lambda o: [])
        for i in range(4):
            j.check("stale or lost counter under a lock", i, 0,
                    [(o, None, lambda s, v=o.args[1]: (v,), False) if o.op == "put" else (o, lambda s, v=o.res: s == v, None, False)
                     for o in calls if (o.op == "put" or o.op == "get" and not o.err) and o.args[0] == i])

    def holders(j, key: str, calls: list[Call]) -> None:
        """As locks; and whoever had one before its node was lost must be dead by the time that node works again."""
        j.locks(key, calls)
        held: dict[int, Call] = {}
        for o in calls:
            if (lock := held.pop(o.cid, None)) and any(lock.t1 < e["start"] < t < e["end"] < o.t0 for e in j.episodes for node, t, *_ in j.f["losses"] if node == o.node):
                j.flag("a holder outlives its lock", f"{key}\n{lock.show(j.zero)}\n{o.show(j.zero)}")
            if o.op == "lock" and not o.err:
                held[o.cid] = o

    # ---- Frames
    def frames(j, key, calls):
        renders, whole = {o.args[0]: o for o in calls if o.op == "render"}, {}
        fsyncs = {o.args[0]: [o] for o in calls if o.op == "fsync" and not o.err}
        closes = {o.args[0]: [o] for o in j.closes(calls)}
        j.expose(renders.values(), lambda o: fsyncs.get(o.args[0], []) + closes.get(o.args[0], []) * (o.args[1] != "mapped"), lambda o, s: True)
        for o in [o for o in calls if o.op == "view" and not o.err]:
            j.count["frames read"] += 1
            made, first = renders.get(o.res[0]), whole.get(o.res[0])
            text = "\n".join([key] + [x.show(j.zero) for x in (made, *fsyncs.get(o.res[0], []), first, o) if x])
            if not made or o.res[2] not in ("full", "part"):
                j.flag("another file's bytes in a frame", text)
            elif o.res[2] == "full":
                o.node != made.node and whole.setdefault(o.res[0], o)
            elif first and first.t1 < o.t0 or not (made.loss and o.t1 > made.loss[0]):
                j.flag(j.named(o) or made.known or f"stale or lost frame ({'fault' if any(e['start'] < o.t1 for e in j.episodes) else 'no fault'})", text)

    # ---- Rights. A state is a mode and an owner.
    def rights(j, key, calls):
        import clients
        j.expose([o for o in calls if o.op in ("grant", "give", "unbar")], lambda o: [])
        for x, needs in clients.KINDS[key.split(".")[0]].NEEDS.items():
            items, refusals = [], []
            for o in [o for o in calls if o.op in ("grant", "give", "unbar", "try", "owner") and o.args[0] == x]:
                a, did = o.args, not o.err or o.err in UNSURE
                if o.op == "give" and did:
                    items.append((o, None, lambda s, uid=a[1]: [(s[0], uid, s[2])], False))
                elif o.op == "unbar" and did:
                    items.append((o, None, lambda s: [(*s[:2], None)], False))
                elif o.op == "grant" and did:
                    items.append((o, None, lambda s, a=a: [(a[2], s[1], a[3] if a[3:] else s[2])] * (a[1] in (0, s[1])), False))
                elif o.op == "grant" and o.err == "EPERM":
                    refusals.append((o, lambda s, uid=a[1]: uid not in (0, s[1]), None, False))
                elif o.op == "owner" and not o.err:
                    items += [(o, lambda s, i=i, v=v: s[i] == v, None, False) for i, v in enumerate(o.res)]
                elif o.op == "try" and o.err in (None, "EACCES", "ENODATA", "ENOENT"):
                    test = lambda s, uid=a[1], bits=needs[a[2]], ok=o.err != "EACCES": (s[0] >> 6 * (s[1] == uid) & bits == bits and (s[1] == uid or s[2] != uid)) == ok
                    (refusals if o.err == "EACCES" else items).append((o, test, None, False))
            state = (0o755 if x == "dir" else 0o644, 0, None)
            prefix = "with lists, " * key.startswith("lists")
            j.check(prefix + "rights: allowed wrongly, or stale", x, state, items)
            j.check(prefix + "rights: refused wrongly", x, state, sorted(refusals + [i for i in items if i[2]], key=lambda i: i[0].t0))

    handles, quiet, popular, lists, texture, streams = names, log, names, rights, file, frames

    def heirs(j, key, calls):
        j.rights(key, calls)
        items, made = collections.defaultdict(list), {}
        changes = [o for o in calls if o.op in ("set", "make", "own", "try") and o.args != ["unnamed"] and (not o.err or o.err in UNSURE)]
        j.expose(changes, lambda o: [])
        for o in changes:
            what, v = o.args if o.op == "set" else ("time of a directory", 0)
            items[what].append((o, None, lambda s, v=v: (v,), False))
        for o in calls:
            if o.op == "make":
                made[o.cid] = o
            for what, v in o.res.items() if o.op == "got" and not o.err else []:
                items[what].append((made[o.cid] if o.args else o, lambda s, v=v: s == v, None, False))
                if o.args:
                    made[o.cid].res = o.res
        first = {"inherited list": 4242 * any(g["kind"] == "handles" for g in j.plan["groups"])}
        [j.check("stale or lost " + what, "value", first.get(what, 0), sorted(some, key=lambda x: x[0].t0)) for what, some in items.items()]

    def sweep(j, key, calls):
        j.expose([o for o in calls if o.op == "set"], lambda o: [])
        items = collections.defaultdict(list)
        for o in calls:
            o.op == "set" and items[o.args[0]].append((o, None, lambda s, v=o.args[1]: (v,), False))
            o.op == "group" and not o.err and items[o.args[0]].append((o, lambda s, v=o.res: s == v, None, False))
            o.op == "list" and not o.err and len(o.res) != 100 and j.flag("a listing misses or repeats a lasting entry", key)
        [j.check("stale or lost group", n, 0, some) for n, some in items.items()]

    def publish(j, key, calls):
        pass

    def frozen(j, key):
        found = [(x, x["holds"][key]) for x in j.f["snapshots"] if key in x.get("holds", [])]
        j.count["files judged in snapshots"] += len(found)
        found and j.ops.add("frozen")
        return found

    def tiles(j, key, calls):
        shape, changes = j.file(key, calls)
        for x, held in j.frozen(key):
            syncs = [s for s in calls if s.op in ("fsync", "msync") and not s.err and s.t1 < x["t0"]]
            for cell, value in zip(shape.cells, held or [0] * 99):
                puts = {o.args[1 + (o.op == "write")]: o for o in changes if o.t0 < x["t1"] and (o.op == "mswap" and o.args[0] == cell or o.op == "write" and o.args[0] <= cell < o.args[0] + (o.args[1] if o.err else o.res))}
                synced = {(s.node, op): s.t0 for s in syncs for op in ("mswap", "write") if s.op == "fsync" or op == "mswap" and s.args[0] == cell}
                newest = max([o.t0 for o in puts.values() if not o.err and not o.loss and o.t1 <= synced.get((o.node, o.op), 0)], default=0)
                if (puts[value].limit if value in puts else -1 if value else 0) < newest:
                    j.flag("a snapshot has the wrong tile", f"{key} {cell} in {x['name']}: {value}")

    def slot(j, key, calls):
        j.names(key, calls)
        made = [o for o in calls if o.op in ("excl", "creat", "fill", "fsync", "rename", "unlink", "link") and (not o.err or o.err in UNSURE or o.err == "ENOSPC")]
        own, text = {o.op: o for o in made}, lambda: "\n".join([key] + [o.show(j.zero) for o in calls])
        if len(own) < len(made) or len({o.cid for o in made}) > 1 or "excl" not in own or own["excl"].args[0] or {"creat", "link"} & {*own}:
            return
        if "rename" in own and not own["fill"].err:
            for look, read in zip(seen := [o for o in calls if o.op in ("lstat", "hold", "content")], seen[1:]):
                if look.op != "content" and look.args == [1] and not look.err and read.cid == look.cid and read.res == "part" and not j.losses_near(read):
                    j.flag("a rename outlived what was written before it", text())
        for x, (first, last) in j.frozen(key):
            began = {op for op, o in own.items() if o.t0 < x["t1"]}
            synced = "fsync" in own and not any(o.err for o in made) and own["fsync"].t1 < x["t0"] and "unlink" not in began
            if first and last or first and "excl" not in began or last and not ("rename" in began and (last[1] or own["fill"].err)) or synced and (first or last) != [own["excl"].args[1], True]:
                j.flag("a snapshot has the wrong output", f"{x['name']}: {first} {last} {text()}")

    def crowd(j, key, calls):
        import clients
        unsure = set()
        for o in calls:
            if o.op == "census" and o.res and o.res != [clients.FIXED] * 2:
                j.flag("a listing misses or repeats a lasting entry", f"{key} {o.show(j.zero)}")
            elif o.op == "own" and o.err in UNSURE:
                unsure.add(o.cid)
            elif o.op == "own" and o.err == "ENOENT" and o.cid not in unsure and not any(t < o.t1 + 1 for t, _, what in j.losses[o.node] if what not in MAPPED):
                j.flag("a name vanished", f"{key} {o.show(j.zero)}")

    def run(j):
        for promise, text in j.f["trouble"]:
            j.flag(promise, text)
        j.calls()
        j.ops |= {k.split(".")[0] for k in j.keys} & {"lists", "slot", "holders"} | {"killed" for _ in j.f["kills"]} | {"peers" for n in j.f["notes"] if n.endswith("from peers") and n[0] != "0"}
        os.path.exists(f"{j.record}/trace") and j.trace()
        for key, calls in j.keys.items():
            key == "-" or getattr(j, key.split(".")[0])(key, calls)
        j.deaths(), j.fencings(), j.others_losses()
        j.ops |= {*j.plan.get("farm", []), *j.f["spots"], *["hard"] * j.plan["hard"]}
        with open(f"{j.record}/../violations.txt", "w") as out:
            print({k: v for k, v in j.plan.items() if k in ("seed", "nodes", "size", "policy", "memory", "faults")}, file=out)
            for e in j.episodes:
                print(f"episode {e['start'] - j.zero:.2f}-{e['end'] - j.zero:.2f} {e['what']}", file=out)
            for node, t, *what in j.f["losses"]:
                print(f"node-{node} lost at {t - j.zero:.3f} {what}", file=out)
            for promise, texts in j.found.items():
                for text in texts[:3]:
                    print(f"\n== {promise} ({len(texts)} times)\n{text}", file=out)
        return dict(seed=j.plan["seed"], violations={k: len(v) for k, v in j.found.items()}, counts=+j.count, longest=j.longest,
                    faults=collections.Counter(k for e in j.episodes for k in e["kinds"]), episodes=len(j.episodes),
                    overlapping=sum(len(e["kinds"]) > 1 for e in j.episodes), hosts_hit=sum("hit_host" in e for e in j.episodes),
                    seconds=round(max(j.f["ended"].values()) - j.zero), notes=j.f["notes"], ops=sorted(j.ops), policy=j.plan["policy"])


if __name__ == "__main__":
    verdict = Judge(*sys.argv[1:]).run()
    print(json.dumps(verdict))
    sys.exit(bool(verdict["violations"]))
