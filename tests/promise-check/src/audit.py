"""One run: start a cluster, load it, break it, read everything back twice, run fsck, and judge the record."""
import argparse, contextlib, datetime, itertools, json, math, os, random, re, shlex, shutil, signal, subprocess as sp, sys, threading, time
import clients, features
from damage import Damage

clients.KINDS |= features.KINDS

now, sleep = time.monotonic, time.sleep
MIXES = [["file"], ["names"], ["names", "names", "tree"], ["file", "file", "log"], ["file", "log", "names", "tree", "locks"],
         ["file", "log", "names", "tree", "locks", "crowd"], ["locks", "log"], ["names", "names", "crowd"], ["names", "file", "crowd"],
         ["log"], ["frames"], ["frames", "file", "names"], ["punch", "file", "log"], ["rights", "names"], ["file", "log", "rights", "punch", "locks"],
         ["publish", "publish", "popular"], ["publish", "tiles", "quiet"], ["quiet", "quiet", "log"], ["tiles", "file"], ["lists", "sweep", "names"],
         ["handles"], ["handles", "handles", "publish"], ["handles", "tree", "lists"], ["texture", "log"], ["heirs"], ["heirs", "publish"],
         ["holders", "file"], ["holders", "log", "names"], ["quota"], ["quota", "publish"], ["sealed"], ["sealed", "file", "quota"], ["relic", "frames", "log"]]


def make_plan(a):
    r = random.Random(a.seed)
    nodes, mix = a.nodes or r.choice([3, 3, 3, 4, 4, 5, 6, 9]), a.work.split(",") if a.work else r.choice(MIXES)
    mix = [k for k in mix if a.binary != "local" or k not in features.KINDS] or ["file"]
    groups = []
    for g in range(max(len(mix), r.choice([3, 5, 7]))):
        on = r.sample(range(nodes), (nodes if mix[0] == "log" else 8) if nodes > 8 and g == 0 else r.randint(2, min(nodes, 4)))
        on = [*range(nodes)] if mix[g % len(mix)] in ("popular", "texture") else on
        groups.append(dict(id=g, kind=mix[g % len(mix)], period=r.choice([.05, .3, 1, 1, 3, 3, 8]), signals=r.random() < .15,
                           nodes=on + r.sample(on, r.randint(0, 1))))
    for node in r.sample(range(nodes), 2):  # what nobody else looks at is made durable only by fsync
        groups.append(dict(id=len(groups), kind=r.choice([k for k in mix if k in ("file", "names", "log")] or mix), period=r.choice([.05, .3]),
                           signals=False, nodes=[node] * r.choice([1, 1, 2])))
    # A few lasting keys have watchers. Each makes one kind of call that caches can answer, and so goes on while its node is cut off.
    for kind in r.sample([k for k in mix if clients.KINDS[k].WATCH] * 2, k=r.choice([0, 1, 1, 2])) if any(clients.KINDS[k].WATCH for k in mix) else []:
        writers = r.sample(range(nodes), r.choice([1, 2, 3]))
        groups.append(dict(id=len(groups), kind=kind, period=r.choice([20, 1000]), signals=False, writers=len(writers), nodes=writers + [*range(min(nodes, 6))] * 2))
    if a.binary != "local":  # any run may meet `rot`
        groups.append(dict(id=len(groups), kind="relic", period=1000, signals=False, nodes=r.sample(range(nodes), 1)))
    for g in groups:
        g["user"] = r.random() < .3 and g["kind"] not in ("rights", "lists", "sweep", "handles", "heirs", *features.KINDS)
    size = "1T" if "fill_store" in (a.faults or "") else r.choice(["1G", "1G", "1G" if "fill" in (a.faults or "") else "1T"])
    size = "2G" if a.ceph else "16G" if a.tight or {"streams", "sweep"} & {*mix} else size
    [g.update(period=1000) for g in groups if g["kind"] in ("holders", "quota")]
    [g.update(period=8) for g in groups if g["kind"] == "streams"]
    return dict(size=size, small_store=size == "1T" and ("fill_store" in (a.faults or "") or r.random() < .5) and not a.disk and "go_back" not in (a.faults or ""), trace=r.random() < .6, etcds=r.choice([1, 1, 1, 3]),
                seed=a.seed, nodes=nodes, groups=groups, think=r.choice([0, 0, .001]), real=int(a.binary != "local"), without=a.without.split(","),
                faults=a.faults or r.choice(["none", "single", "single", "any", "any", "any"]),
                policy=a.policy or r.choice(["defer"] * 7 + ["bounce"]), memory=r.choice(["256M", "256M", "32M"]),
                binary=a.binary, hard=a.hard, counted=r.random() < .4 and a.binary != "local" and not a.tight)


class Run(Damage):
    def __init__(s, a):
        s.a, s.plan, s.dir, s.r = a, make_plan(a), a.folder, random.Random(f"faults/{a.seed}")
        s.c, s.procs, s.cid, s.tables = f"{s.dir}/cluster", {}, 0, itertools.count(1)
        s.facts = dict(episodes=[], losses=[], trouble=[], ended={}, notes=[], deaths=[], kills=[], pids={}, snapshots=[], unmounts=[], members=[], sweeps=[], spots=[], rot=[], wall=time.time() - now())
        s.plan.update(record=f"{s.dir}/record", stop=f"{s.dir}/stop",
                      mounts=[f"{s.c}/local" if a.binary == "local" else f"{s.c}/mnt/{i}" for i in range(s.plan["nodes"])])
        s.config, s.current = s.c, dict(kinds=[], victims=[], what=[], single=True, chaos=False)  # for commands, and the latest episode
        s.nodes = [f"node-{i}" for i in range(s.plan["nodes"])]
        s.etcds = [f"etcd-{i}" for i in range(s.plan["etcds"])]
        threading.excepthook = lambda x: s.trouble("harness", f"a fault failed: {x.exc_value!r}")
        s.masters, s.killed, s.gigabytes = [f"master-{i}" for i in range(3)], set(), 1 if s.plan["size"] == "1G" else 1024

    def trouble(s, promise, text):
        s.facts["trouble"].append([promise, f"at {now() - s.plan.get('start', now()):.1f} s: {text}"])

    def gw(s, *args, limit=100):
        args = [s.a.binary, *args] + (["--config", s.config] if args[0] not in ("up", "down") else [])
        try:
            p = sp.run(args, capture_output=True, text=True, timeout=limit)
            return p.returncode, p.stdout + p.stderr * (p.returncode != 0 and not ("--json" in args and p.stdout))
        except sp.TimeoutExpired:
            return -1, "timed out"

    def read(s, name, what):
        return open(f"{s.c}/run/{name}.{what}").read().strip()

    def pids(s, name):  # the process, and a node's supervisor
        try:
            pid = int(s.read(name, "pid"))
            if open(f"/proc/{pid}/stat").read().split(") ")[1][0] == "Z":
                return []
            return [pid] + [int(x) for x in open(f"/proc/{pid}/task/{pid}/children").read().split()]
        except (OSError, ValueError):
            return []

    def undertaker(s, name):  # it has left the node's family, but not its log
        found = []
        for pid in sp.getoutput("pgrep -x undertaker").split():
            with contextlib.suppress(OSError):
                os.readlink(f"/proc/{pid}/fd/2").endswith(f"/{name}.log") and found.append(int(pid))
        return found

    def send(s, pids, sig):
        for pid in pids:
            try:
                os.kill(pid, sig)
            except ProcessLookupError:
                pass

    SPAWNING = threading.RLock()

    def spawn(s, *place):
        with s.SPAWNING:
            return s.spawn_one(*place)

    def mourn(s):
        """Notes each client that is killed, and starts another in its place."""
        while not os.path.exists(s.plan["stop"]):
            with s.SPAWNING:
                for cid, (p, *place) in list(s.procs.items()):
                    if (p.poll() or 0) < 0 and s.procs.pop(cid, None):
                        s.facts["ended"][cid] = now()
                        s.facts["deaths"].append([cid, p.pid, place[0], now(), p.returncode]), s.spawn(*place)
            sleep(.02)

    def spawn_one(s, node, group, rank, keys=None):
        s.cid += 1
        p = sp.Popen([sys.executable, "-S", __file__, "client"], stdin=sp.PIPE, stderr=open(f"{s.dir}/clients.err", "a"))
        p.stdin.write(json.dumps([s.plan, s.cid, node, group, rank, keys]).encode()), p.stdin.close()
        s.procs[s.cid], s.facts["pids"][p.pid] = (p, node, group, rank), s.cid
        return p

    # ---- Faults. Each undoes itself, and notes in the episode `e` what it may cost if it comes alone:
    # `victims` may be fenced, and wait; `spared` ones may only wait; without `single` anybody may wait, and with `chaos` be fenced.
    def say(s, e, text):
        e["what"].append(f"{now() - s.plan['start']:.2f} {text}")

    def victim(s, e, r):
        """Mostly a node that hosts something hot."""
        name = r.choice(s.nodes)
        if r.random() < .7 and e["hosts"]:
            name = r.choice(e["hosts"])
            e["hit_host"] = True
        e["victims"].append(int(name[5:]))
        return name

    def kill(s, e, names, sig=signal.SIGKILL, both=False):
        pids = [p for n in names for p in s.pids(n)[:2 if both else 1] + (s.undertaker(n) if both == "three" else [])]
        s.killed.update(names)
        s.send(pids, sig)
        s.say(e, f"{sig.name} {','.join(names)}{' and supervisor' * bool(both)}{' and undertaker' * (both == 'three')}")
        s.facts["losses"] += [[int(n[5:]), now(), "all" if sig == signal.SIGKILL else "mapped"] for n in names if n in s.nodes]
        return pids

    def buried(s, e, name, pids):
        """A killed node's threads must all end within 10 s. If they do not, its mount is forced off, so that the run can go on."""
        for _ in range(100):
            if not (left := [x for x in sp.getoutput(f"ps -Lo stat=,wchan:24=,comm= -p {','.join(map(str, pids or [1 << 21]))}").splitlines() if x[0] != "Z"]):
                return
            sleep(.1)
        s.trouble("a killed node cannot exit, and its mount hangs" + " (undertaker killed too)" * (len(pids) > 2), f"{e['what']}\n" + "\n".join(left))
        clients.libc.umount2(s.plan["mounts"][int(name[5:])].encode(), 1), s.say(e, f"forced {name} off")

    def revive(s, e, names, after):
        sleep(after)
        for _ in range(600):
            if not any(s.pids(n) for n in names):
                break
            sleep(.05)
        s.gw("up", s.c, "--only", ",".join(names))
        s.say(e, f"started {','.join(names)}")

    def pause(s, e, name, seconds, both=False):
        pids = s.pids(name)[:2 if both else 1]
        s.send(pids, signal.SIGSTOP), s.say(e, f"paused {name}{' and supervisor' * both}")
        sleep(seconds)
        s.send(pids, signal.SIGCONT), s.say(e, f"resumed {name}")

    def cut(s, e, name, others, seconds, ways=(0, 1), how="drop"):
        table, ip = f"cut{next(s.tables)}", s.read(name, "ip")
        rest = "{" + ",".join(s.read(o, "ip") for o in others) + "}" if others else "0.0.0.0/0"
        rules = [f"ip saddr {ip} ip daddr {rest} {how};", f"ip daddr {ip} ip saddr {rest} {how};"]
        sp.run(["nft", "-f", "-"], text=True, check=True,
               input=f"table ip {table} {{ chain c {{ type filter hook input priority 0; {' '.join(rules[w] for w in ways)} }};}}")
        s.say(e, f"cut {name} from {others or 'all'}, ways {ways}: {how}")
        sleep(seconds)
        sp.run(["nft", "delete", "table", "ip", table], check=True), s.say(e, f"healed {name}")
        e["healed"] = now()

    def slow(s, e, name, others, seconds, ms):
        """Delays each packet between `name` (or anybody) and `others` (or anybody) by `ms`."""
        queue, one = str(next(s.tables)), s.read(name, "ip") if name else "0.0.0.0/0"
        rest = ",".join(s.read(o, "ip") for o in others) or "0.0.0.0/0"
        holder = sp.Popen(["nice", "-n", "-15", f"{s.dir}/delay", queue, str(ms)], stdout=sp.PIPE)
        holder.stdout.readline()
        def rules(verb):
            for a, b in {(one, rest), (rest, one)}:
                sp.run(["iptables", "-w", verb, "OUTPUT", "-s", a, "-d", b, "-j", "NFQUEUE", "--queue-num", queue, "--queue-bypass"], check=True)
        rules("-A"), s.say(e, f"delayed {name or 'all'} and {others or 'all'} by {ms} ms each way")
        sleep(seconds)
        rules("-D"), sleep(ms / 1000 + .1), holder.kill(), holder.wait(), s.say(e, f"healed {name or 'all'}")
        e["healed"] = now()

    def order(s, e, *args):
        s.say(e, " ".join(args))
        rc, out = s.gw(*args)
        if rc:
            s.say(e, f"failed: {out.strip()[:200]}")
            e["single"] and s.trouble(f"a command fails ({args[0]})", f"{' '.join(args)}: {out[:200]}")
        return rc

    def f_kill_node(s, e, r):
        n = s.victim(e, r)
        pids, after = s.kill(e, [n], both=r.random() < .5), r.choice([0, .5, 3])
        after and s.buried(e, n, pids), s.revive(e, [n], after)

    def f_kill_three(s, e, r):
        n = s.victim(e, r)
        e.setdefault("three", []).append([int(n[5:]), now()])
        s.buried(e, n, s.kill(e, [n], both="three")), s.revive(e, [n], r.choice([0, 3]))

    def f_kill_supervisor(s, e, r):
        n, began = s.victim(e, r), now()
        s.send(s.pids(n)[1:], signal.SIGKILL), s.say(e, f"SIGKILL the supervisor of {n}"), sleep(2)
        if e["single"]:  # it must start another, and nobody may notice
            return e["victims"].remove(int(n[5:]))
        s.killed.add(n), s.facts["losses"].append([int(n[5:]), began, "mapped"])

    def f_kill_two(s, e, r):  # often a host, and then its heir or its fencer
        e["single"], a = False, s.victim(e, r)
        b = r.choice([x for x in s.nodes if x != a])
        e["victims"].append(int(b[5:]))
        s.kill(e, [a]), sleep(r.choice([0, r.random() / 2])), s.kill(e, [b]), s.revive(e, [a, b], r.choice([0, 2]))

    def f_kill_node_and_master(s, e, r):
        e["single"], names = False, r.sample([s.victim(e, r), r.choice(s.masters)], 2)
        s.kill(e, names[:1]), sleep(r.choice([0, r.random() / 3])), s.kill(e, names[1:]), s.revive(e, names, r.choice([0, 2]))

    def f_lost_on_bridge(s, e, r):  # a node is lost while the masters bridge its lease
        e["single"] = False
        (away := threading.Thread(target=s.pause, args=(e, "store", 7))).start()
        sleep(r.choice([.1, 3, 6.7])), r.choice([s.f_kill_node, s.f_fence, s.f_cut_node, s.f_cut_masters])(e, r), away.join()

    def f_freeze(s, e, r):  # a whole machine, programs and all
        n = s.victim(e, r)
        cids = [c for c, x in list(s.procs.items()) if x[1] == int(n[5:])]
        e["stopped"], pids = e.get("stopped", []) + cids, [s.procs[c][0].pid for c in cids] + s.pids(n) + s.undertaker(n)
        s.send(pids, signal.SIGSTOP), s.say(e, f"froze all of {n}"), sleep(r.choice([6, 8]))
        e.setdefault("woke", []).append([int(n[5:]), now()])
        s.send(r.sample(pids, len(pids)), signal.SIGCONT), s.say(e, f"woke {n}")

    def f_term_node(s, e, r):
        n = s.victim(e, r)
        s.kill(e, [n], signal.SIGTERM), s.revive(e, [n], .2)

    def f_lazy_umount(s, e, r):  # the node serves on for the programs that still use it, until it is stopped
        n = s.victim(e, r)
        s.killed.add(n), clients.libc.umount2(s.plan["mounts"][int(n[5:])].encode(), 2), s.say(e, f"umount -l {n}")
        e.setdefault("detached", []).append([int(n[5:]), now()])
        sleep(r.choice([3, 6])), s.kill(e, [n], signal.SIGTERM), s.revive(e, [n], .2)

    def f_pause_node(s, e, r):
        n, t = s.victim(e, r), r.choice([2.5, 4.8, 5.2, 6, 8])
        e["spared"] = [int(n[5:])] * (t < 3)
        s.pause(e, n, t)

    def f_cut_node(s, e, r):
        s.cut(e, s.victim(e, r), [], r.choice([2.5, 4.8, 5.2, 6, 8]), r.choice([(0, 1), (0, 1), (0,), (1,)]))

    def f_cut_disk(s, e, r):
        s.cut(e, s.victim(e, r), ["store"], r.choice([3, 6, 8]))

    def f_cut_masters(s, e, r):
        s.cut(e, s.victim(e, r), s.masters, r.choice([3, 5, 7]))

    def f_cut_peers(s, e, r):
        n = s.victim(e, r)
        e["victims"].remove(int(n[5:]))
        s.cut(e, n, r.sample([x for x in s.nodes if x != n], r.choice([1, len(s.nodes) - 1])), r.choice([2.6, 4, 6]))

    def f_cut_one_master(s, e, r):
        s.cut(e, r.choice(s.nodes), [r.choice(s.masters)], r.choice([3, 5]))

    def f_slow_node(s, e, r):
        s.slow(e, s.victim(e, r), r.choice([[], [], ["store"], s.masters]), r.choice([4, 8, 14]), r.choice([10, 30, 60, 200, 1500]))

    def f_slow_master(s, e, r):
        s.slow(e, r.choice(s.masters), r.choice([[], [r.choice(s.nodes)]]), r.choice([4, 8, 14]), r.choice([10, 40, 80, 200, 1500]))

    def f_slow_peers(s, e, r):
        n, *others = r.sample(s.nodes, r.choice([2, len(s.nodes)]))
        s.slow(e, n, others, r.choice([4, 8]), r.choice([10, 60, 200, 1500]))

    def f_small_packets(s, e, r):
        s.cut(e, r.choice([lambda: s.victim(e, r), lambda: r.choice(s.masters)])(), [], r.choice([4, 9]), how="meta length > 1400 drop")

    def f_slow_disk(s, e, r):
        e["single"], seconds = False, r.choice([5, 12, 40])
        if r.random() < .6:
            return s.slow(e, "store", [], seconds, r.choice([10, 30, 75, 150]))
        pids, end, gap = s.pids("store"), now() + seconds, r.choice([.05, .3, 1.5])
        s.say(e, f"the store runs for 10 ms in each {gap} s")
        while now() < end:
            s.send(pids, signal.SIGSTOP), sleep(gap), s.send(pids, signal.SIGCONT), sleep(.01)
        e["healed"] = now()

    def f_bad_store_link(s, e, r):
        e["single"] = False
        s.cut(e, "store", [], r.choice([5, 12]), how=f"meta length > 1400 numgen random mod 100 <= {r.choice([4, 19, 99])} drop")

    def f_slow_all(s, e, r):
        e["single"] = False
        s.slow(e, None, [], r.choice([5, 12]), r.choice([2, 10, 40, 100]))

    def f_starve(s, e, r):  # some programs of one node get a thousandth of a processor
        node, cores = r.choice([x[1] for x in list(s.procs.values())]), os.sched_getaffinity(0)
        cids, core = [c for c, x in list(s.procs.items()) if x[1] == node and x[2]["kind"] != "locks"], {r.choice(sorted(cores))}
        cids = r.sample(cids, min(len(cids), r.choice([1, 3])))
        e["stopped"], e["starved"], pids = e.get("stopped", []) + cids, node, [s.procs[c][0].pid for c in cids]
        def place(policy, cores):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(pid, cores), os.sched_setscheduler(pid, policy, os.sched_param(0))
        hogs = [sp.Popen(["taskset", "-c", str(*core), "sh", "-c", "while :; do :; done"]) for _ in range(r.choice([1, 3]))]
        place(os.SCHED_IDLE, core), s.say(e, f"starved clients {cids} of node-{node}"), sleep(r.choice([4, 9]))
        [(p.kill(), p.wait()) for p in hogs], place(os.SCHED_OTHER, cores)

    def f_fence(s, e, r):
        s.order(e, "fence", s.victim(e, r))

    def f_kill_master(s, e, r):
        m = r.choice(s.masters)
        s.kill(e, [m], r.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])), s.revive(e, [m], r.choice([0, 1]))

    def f_pause_master(s, e, r):
        s.pause(e, r.choice(s.masters), r.choice([2.9, 3.3, 5]))

    def f_cut_master(s, e, r):
        s.cut(e, r.choice(s.masters), [], r.choice([2.9, 3.3, 5]))

    def f_drain(s, e, r):
        m = r.choice(s.masters)
        s.order(e, "drain", m), sleep(r.random())
        for _ in range(60):  # another fault may be in the way
            if not s.order(e, "drain", "--undo", m):
                break
            sleep(1)

    def f_kill_store(s, e, r):
        s.kill(e, ["store"]), s.revive(e, ["store"], 0)

    def f_kill_osd(s, e, r, kind="osd"):
        name = f"{kind}-{r.randrange(3)}"
        s.kill(e, [name]), s.revive(e, [name], r.choice([0, 3])), sleep(8)

    def f_kill_mon(s, e, r):
        s.f_kill_osd(e, r, "mon")

    def f_pause_osd(s, e, r):
        s.pause(e, f"osd-{r.randrange(3)}", r.choice([2, 8])), sleep(8)

    def f_snapshot(s, e, r):  # a copy that outlasts the hold is refused, as documented
        name, began = f"s{next(s.tables)}", now()
        s.say(e, f"snapshot {name}")
        rc, out = s.gw("snapshot", "create", name)
        s.say(e, f"refused: {out.strip()[:200]}" if rc else "taken")
        s.facts["notes"].append(f"snapshot refused in {e['kinds']}: {out.strip()[:160]}") if rc else s.facts["snapshots"].append(dict(name=name, t0=began, t1=now()))
        if len(kept := s.facts["snapshots"]) > 3:  # they are copies, in memory
            s.order(e, "snapshot", "delete", kept.pop(r.randrange(3))["name"])

    def read_snapshots(s, keys):
        """Checks three of the snapshots, and has a client copy out what each holds."""
        keys = [k for k in keys if hasattr(clients.KINDS[k.split(".")[0]], "frozen")]
        for x in s.r.sample(s.facts["snapshots"], min(3, len(s.facts["snapshots"]))):
            rc, out = s.gw("fsck", "--snapshot", x["name"])
            rc and s.trouble("fsck of a snapshot", out[:1500])
            os.mkdir(view := f"{s.dir}/{x['name']}")
            rc, out = s.gw("snapshot", "mount", x["name"], view)
            if rc:
                s.trouble("a snapshot cannot be mounted", out[:500])
                continue
            try:
                x["holds"] = {k: clients.KINDS[k.split(".")[0]](s.plan, k).frozen(f"{view}/w") for k in keys}
            except OSError as error:
                s.trouble("a snapshot cannot be read", repr(error))
            sp.run(["umount", view])

    def f_grow(s, e, r):
        s.gigabytes += 1
        s.order(e, "grow", "--size", f"{s.gigabytes}G")

    def f_kill_clients(s, e, r):
        for _ in range(8):
            with s.SPAWNING:
                cid = r.choice(list(s.procs))
                p, *place = s.procs.pop(cid)
            p.kill(), p.wait()
            s.facts["ended"][cid] = now()
            s.spawn(*place), sleep(.1)
        s.say(e, "killed 8 clients")

    def f_stop_clients(s, e, r):  # as a render manager suspends jobs: nobody else may notice
        cids = r.sample([c for c, x in s.procs.items() if x[2]["kind"] != "locks"], k=min(5, len(s.procs) // 3))
        e["stopped"], pids = e.get("stopped", []) + cids, [s.procs[c][0].pid for c in cids]
        for _ in range(r.choice([1, 1, 30])):
            s.send(pids, signal.SIGCONT), sleep(.01), s.send(pids, signal.SIGSTOP), sleep(.01)
        s.say(e, f"stopped clients {cids}"), sleep(r.choice([3, 3, 12]))
        s.send(pids, signal.SIGCONT)

    def f_fill(s, e, r):
        if s.gigabytes > 100 and "fill" in e["kinds"]:  # too large to fill, so the record must say what was done in its place
            e["kinds"][e["kinds"].index("fill")] = "fill_store" if s.plan["small_store"] else "kill_store"
        if s.gigabytes > 100 and not s.plan["small_store"]:
            return s.f_kill_store(e, r)
        e["full"], path = True, f"{r.choice(s.plan['mounts'])}/w/filler{r.random()}"
        s.say(e, "filling the store's own disk" if s.plan["small_store"] else "filling")
        sp.run([sys.executable, "-S", __file__, "pour" if s.plan["small_store"] else "fill", path, str(r.choice([1, 3]))])
        s.say(e, "filler deleted"), sleep(2.5)

    f_fill_store = f_fill

    def f_store_away(s, e, r):
        e["single"], t = False, r.choice([2.5, 7, 13, 19.5, 19.5])
        e["no error"] = e["kinds"] == ["store_away"]
        s.pause(e, "store", t) if r.random() < .5 else (s.kill(e, ["store"]), s.revive(e, ["store"], t))
        e["healed"] = now()

    def f_resets(s, e, r):  # connections break with messages in flight, but can be made again at once
        e["single"] = False
        how = f"tcp flags & (syn|rst) == 0 numgen random mod 10000 < {r.choice([5, 30, 200])} reject with tcp reset"
        name = s.victim(e, r) if r.random() < .5 else r.choice(["store", r.choice(s.masters)])
        s.cut(e, name, r.choice([[], s.nodes]), r.choice([1, 4]), how=how)

    def f_lossy(s, e, r):
        s.cut(e, s.victim(e, r), [], r.choice([2, 5]), how=f"numgen random mod 100 < {r.choice([2, 10, 30])} drop")

    @staticmethod
    def outage(e, r):  # so long that calls run out of time and are dropped half done, or just as it ends
        e["single"] = False
        return r.choice([r.uniform(22.5, 25.5), r.uniform(25.5, 28), r.uniform(31, 36)])

    def f_store_gone(s, e, r):
        t = s.outage(e, r) + 10 * s.a.hard
        e["no error"] = s.a.hard and e["kinds"] == ["store_gone"]
        s.pause(e, "store", t) if r.random() < .5 else (s.kill(e, ["store"]), s.revive(e, ["store"], t))
        e["healed"] = now()

    def f_master_stuck(s, e, r):  # a master that cannot be replaced holds no lock, so the 30 s stand
        names, e["no_masters"] = s.etcds + [r.choice(s.masters)], True
        s.kill(e, names), s.revive(e, names, s.outage(e, r))

    def f_node_gone(s, e, r):
        s.cut(e, s.victim(e, r), [], s.outage(e, r))

    def f_node_stuck(s, e, r):  # nobody can be fenced meanwhile
        e["unfenced"], n, t = True, s.victim(e, r), s.outage(e, r)
        s.kill(e, s.etcds), s.pause(e, n, t) if r.random() < .5 else s.cut(e, n, s.nodes + s.masters, t)
        s.revive(e, s.etcds, 0)

    def f_masters_away(s, e, r):
        e["chaos"], e["no_masters"], t = True, True, s.outage(e, r) + 2
        if r.random() < .5:
            return s.kill(e, s.masters), s.revive(e, s.masters, t)
        pids = [p for m in s.masters for p in s.pids(m)]
        s.send(pids, signal.SIGSTOP), s.say(e, "paused all masters"), sleep(t), s.send(pids, signal.SIGCONT), s.say(e, "resumed them")

    def f_empty_etcd(s, e, r, others=[]):
        s.kill(e, s.etcds + others), sleep(.3)
        [shutil.rmtree(f"{s.c}/{x}", ignore_errors=True) for x in s.etcds], s.say(e, "emptied etcd"), s.revive(e, s.etcds + others, r.choice([0, 2]))
        sleep(2)

    def f_new_era(s, e, r):
        e["single"], e["chaos"] = False, True
        s.f_empty_etcd(e, r, s.masters)

    def f_kill_etcd(s, e, r):
        some = r.sample(s.etcds, r.randint(1, len(s.etcds)))
        s.kill(e, some), s.revive(e, some, r.choice([1, 3]))

    def f_hiccups(s, e, r):  # leases run out again and again, but nobody should be fenced
        e["single"] = False
        for _ in range(4):
            s.pause(e, r.choice(["store", r.choice(e["hosts"] or s.nodes), r.choice(s.nodes)]), r.uniform(1.2, 2.6)), sleep(r.uniform(.8, 1.3))

    def f_storm(s, e, r):  # so that those who recover from one failure meet the next
        e["single"], e["chaos"] = False, True
        for _ in range(r.choice([5, 12])):
            name = s.victim(e, r) if r.random() < .5 else r.choice(["store"] * 2 + s.masters + s.etcds[:1])
            s.kill(e, [name], both=r.random() < .5), s.revive(e, [name], 0), sleep(r.choice([0, .1, .5, 1.9]) + r.random() / 5)

    def f_kill_masters(s, e, r):
        e["single"], e["chaos"] = False, True
        s.kill(e, s.masters), s.revive(e, s.masters, r.choice([0, 2]))

    def f_kill_node_and_store(s, e, r):
        e["single"], names = False, ["store", s.victim(e, r)]
        s.kill(e, names), s.revive(e, names, 0)

    def f_kill_all(s, e, r):
        e["single"], names = False, ["store"] + s.nodes + (s.masters + s.etcds) * r.randrange(2)
        e["victims"] += range(len(s.nodes))
        s.kill(e, names, both=True), sleep(.2)

    SINGLE = ("kill_node " * 6 + "fence " * 3 + "pause_node " * 2 + "cut_node " * 2 + "kill_master kill_store " * 2 + "term_node cut_disk "
              "cut_masters cut_peers cut_one_master pause_master cut_master drain grow kill_clients stop_clients fill fill kill_etcd "
              "kill_three kill_supervisor freeze starve starve slow_node slow_node slow_master slow_peers small_packets lossy empty_etcd lazy_umount snapshot snapshot scrub rot").split()
    HARSH = ("store_away kill_masters kill_node_and_store kill_node_and_store kill_all kill_all resets resets resets "
             "store_gone master_stuck node_gone node_stuck masters_away "
             "slow_disk slow_disk slow_all bad_store_link new_era hiccups storm storm kill_two kill_two kill_node_and_master lost_on_bridge go_back").split()

    def watch(s, e, command):
        began = now()
        s.gw(command, "--json", limit=20)
        now() - began > 7 and s.trouble("status or locks is slow", f"{command} took {now() - began:.1f} s in {e['what']}")

    def episode(s):
        r, mode = s.r, s.plan["faults"]
        menu = {"single": s.SINGLE, "any": s.SINGLE + s.HARSH}.get(mode) or re.split("[,+]", mode)
        kinds = menu if "+" in mode else r.choices(menu, k=r.choice([1, 2, 2, 3]) if mode == "any" else 1)
        if not s.a.faults and not s.facts["episodes"]:  # so that consecutive seeds go through every kind of fault
            every = sorted({*s.SINGLE, *s.HARSH})
            while math.gcd(len(every), 10) > 1:  # `check` chooses the kind of run by a seed's last digit
                every.append("kill_node")
            kinds = [every[s.a.seed % len(every)]]
        try:
            hosts = [p["host"] for p in json.loads(s.gw("top", "--json", "--interval", "0.15")[1])["paths"] if p["host"]]
        except ValueError:
            hosts = []
        e = s.current = dict(start=now(), kinds=kinds, single=len(kinds) == 1, chaos=len(kinds) > 1, victims=[], what=[], hosts=hosts)
        threads = [threading.Timer(i and r.choice([0, .02, .3, 2, 2.1, 5]) + r.random() / 10, getattr(s, "f_" + k), (e, random.Random(r.random())))
                   for i, k in enumerate(kinds)]
        threads.append(threading.Timer(r.random(), s.watch, (e, r.choice(["status", "locks"]))))
        [t.start() for t in threads], [t.join() for t in threads]
        ok = s.recover(e)
        e["end"] = now()
        s.facts["episodes"].append(e)
        return ok

    def recover(s, e):
        e["recovering"] = now()
        for name in s.nodes + s.masters + ["store"] * (not s.a.ceph):
            if name not in s.killed and not s.pids(name):
                s.trouble("daemon ended by itself", name)
                name in s.nodes and s.facts["losses"].append([int(name[5:]), now(), "all"])
        s.killed.clear()
        deadline = now() + 70
        while now() < deadline:
            rc, out = s.gw("up", s.c)
            probes = [sp.Popen(["timeout", "-s9", "35", "dd", "if=/dev/zero", f"of={m}/w/probe{i}", "count=1", "conv=fsync"], stderr=sp.DEVNULL)
                      for i, m in enumerate(s.plan["mounts"])]
            if not any([p.wait() for p in probes]) and not rc:
                return True
            sleep(.3)
        s.trouble(f"no recovery ({'+'.join(e.get('kinds', ['no fault']))})", f"70 s after {e['what']}: {out}\n{s.gw('status')[1]}\n{s.gw('locks')[1]}")

    # ---- The run
    def wait(s, seconds):
        deadline = now() + seconds
        for cid, (p, node, *_) in s.procs.items():
            try:
                p.wait(max(deadline - now(), .1)) > 0 and s.trouble("harness", f"client {cid} exited with {p.returncode}")
                p.returncode < 0 and s.facts["deaths"].append([cid, p.pid, node, now(), p.returncode])
            except sp.TimeoutExpired:
                s.trouble("30 s", f"client {cid} on node {node} is stuck\n{s.gw('locks')[1]}")
                p.kill()
            s.facts["ended"][cid] = now()
        s.procs = {}

    def read_back(s):
        keys = sorted({json.loads(line)[1] for name in os.listdir(s.plan["record"]) if name[0] == "c"
                       for line in open(f"{s.plan['record']}/{name}") if '"open"' in line or '"excl"' in line or '"creat"' in line
                       or '"mkdir"' in line or '"symlink"' in line or '"tmplink"' in line} - {"-"})
        s.facts.get("snapshots read") or s.read_snapshots(keys)
        s.plan["end"], s.facts["snapshots read"] = now() + 60, True
        for i in range(2):
            s.spawn(s.r.randrange(len(s.nodes)), None, 0, keys[i::2])
        s.wait(90)

    def check_spots(s) -> None:
        """On the nodes that have been through the faults."""
        command = [sys.executable, f"{os.path.dirname(__file__)}/spots.py", s.a.binary, s.config, str(len(s.nodes)), *s.r.sample(s.plan["mounts"], 2)]
        done = sp.run(["timeout", "-s9", "60", *command], capture_output=True, text=True)
        done.returncode and s.trouble("harness", f"spots.py ended with {done.returncode}: {done.stdout[-200:]} {done.stderr[-800:]}")
        for number, complaint in map(json.loads, done.stdout.splitlines()):
            s.facts["spots"].append(f"spot{number}")
            complaint and s.trouble(f"the spot check of P{number} fails", complaint)

    def fsck(s, empty=False):
        rc, out = s.gw("down", s.c)
        rc and s.trouble("a command fails (down)", f"down: {out}")
        rc, out = s.gw("fsck", "--json")
        rc and s.trouble("fsck", out[:1500])
        if not rc and empty:
            f = json.loads(out)
            if f["files"] > f["orphans"] or f["used_inodes"] > 1 + f["orphans"] + f["pending_inodes"]:
                s.trouble("space returns", out)
            f["orphans"] and s.facts["notes"].append(f"{f['orphans']} orphans")

    def reads_from_peers(s):
        """Asks the metrics port of each node of this cluster."""
        import tomllib, urllib.request
        total, metrics = 0, tomllib.load(open(f"{s.c}/cluster.toml", "rb"))["metrics"]
        for n in s.nodes:
            with contextlib.suppress(OSError):
                text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{s.read(n, 'ip')}:{metrics.get('node_port', 7412)}/metrics", timeout=3).read().decode()
                total += sum(map(int, re.findall(r"(?m)^glockworks_node_reads_from_peers_total\S* (\d+)", text)))
        return total

    def save(s):
        json.dump(dict(plan=s.plan, **s.facts), open(f"{s.plan['record']}/facts.new", "w"), indent=1)
        os.rename(f"{s.plan['record']}/facts.new", f"{s.plan['record']}/facts.json")

    def after_power_cut(s):
        """The last run in this folder lost its power. Takes that as one more fault, and goes on to the end."""
        s.facts = json.load(open(f"{s.plan['record']}/facts.json"))
        s.plan, files = s.facts.pop("plan"), [n for n in os.listdir(s.plan["record"]) if n[0] == "c"]
        s.cid = max(int(n[1:].split(".")[0]) for n in files)
        cut = max(os.stat(f"{s.plan['record']}/{n}").st_mtime for n in files) - s.facts["wall"]
        s.facts["ended"] = {**{str(c): cut + .5 for c in range(s.cid + 1)}, **s.facts["ended"]}
        s.facts["losses"] += [[n, cut + .5, "all"] for n in range(len(s.nodes))]
        e = dict(start=cut - 1, kinds=["power_loss"], single=False, chaos=True, victims=[], what=["power cut"])
        s.killed = set(s.nodes + s.masters + ["store"])
        ok = s.recover(e)
        s.facts["episodes"].append(dict(e, end=now()))
        s.finish(ok)

    def create(s, flags: list[str]) -> tuple[int, str]:
        return s.gw("up", s.c, "--nodes", str(s.plan["nodes"]), *flags)

    def disturb(s) -> bool:
        """The faults, while the clients work. Returns whether the cluster has recovered from them all."""
        ok, stop = True, now() + s.a.seconds
        while ok and now() < stop:
            sleep(min(s.r.uniform(.7, 2.5), max(stop - now(), 0)))
            if s.a.binary != "local" and s.plan["faults"] != "none" and now() < stop - 1:
                ok = s.episode()
        return ok

    def go(s):
        p, real = s.plan, s.a.binary != "local"
        if os.path.exists(p["record"]):
            return s.after_power_cut()
        os.makedirs(p["record"])
        if s.a.disk:
            os.makedirs(s.a.disk), os.symlink(s.a.disk, s.c)
        if real and p["small_store"]:
            os.makedirs(f"{s.c}/store"), sp.run(["mount", "-t", "tmpfs", "-o", "size=1200M,mode=700", "none", f"{s.c}/store"], check=True)
        if real:
            rc, out = s.create([*["--trace"] * p["trace"], *["--metrics"] * s.a.far, "--etcd-members", str(p["etcds"]), "--size", p["size"], "--hot-policy", p["policy"],
                                "--node-memory", p["memory"], *(["--disk", "ceph"] if s.a.ceph else ["--lose-unflushed"] * (not s.a.disk))])
            assert rc == 0, out
        top, mask = p["mounts"][0], os.umask(0)
        for i in range(clients.SHARED):
            os.makedirs(f"{top}/w/h{i}")
            [os.mknod(f"{top}/w/h{i}/fixed{n}") for n in range(clients.FIXED)]
            if any(g["kind"] == "handles" for g in p["groups"]):
                os.setxattr(f"{top}/w/h{i}", "system.posix_acl_default", clients.Handles.DEFAULT)
        os.umask(mask)
        real and s.prepare_features()
        s.a.tight and sp.run(["fallocate", "-l", str(shutil.disk_usage(top).free - (3 << 29)), f"{top}/w/ballast"], check=True)
        sp.run(["sync", top, f"{top}/w", *(f"{top}/w/h{i}" for i in range(clients.SHARED))], check=True)
        s.a.disk and sp.run(["sync", "-f", s.a.disk])
        p["start"], p["end"] = now(), now() + s.a.seconds + 300
        for g in p["groups"]:
            for rank, node in enumerate(g["nodes"]):
                s.spawn(node, g, rank)
        while len(os.listdir(p["record"])) < s.cid and now() < p["start"] + 30:
            sleep(.05)
        s.a.disk and s.save()
        s.a.far and threading.Thread(target=s.slow, args=(dict(what=[]), "store", [], s.a.seconds, 4)).start()
        (mourner := threading.Thread(target=s.mourn, daemon=True)).start()
        ok = s.disturb()
        open(p["stop"], "w").close(), mourner.join()
        s.wait(45)
        s.a.far and s.facts["notes"].insert(0, f"{s.reads_from_peers()} reads from peers")
        if s.a.disk:  # leave the end to the run that follows the power cut
            sleep(1000)
        s.finish(ok)

    def finish(s, ok):
        p, real = s.plan, s.a.binary != "local"
        if ok:
            sleep(.3 * real)
            s.read_back()
        if ok and real:
            s.recover(dict(what="the end"))
            s.check_spots()
            s.fsck()
            s.gw("up", s.c)
            s.read_back()
            s.check_upkeep()
            rm = sp.run(["timeout", "60", "rm", "-rf", f"{p['mounts'][-1]}/w"], capture_output=True, text=True)
            rm.returncode and s.trouble("cannot delete", rm.stderr[:500])
            s.fsck(empty=True)
        real and p["trace"] and shutil.copytree(f"{s.c}/trace", f"{p['record']}/trace")
        for name in os.listdir(f"{s.c}/log") if real else []:
            for line in open(f"{s.c}/log/{name}", errors="replace"):
                if name.startswith("node") and "this incarnation is over" in line and "it left" not in line:
                    t = datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp() - s.facts["wall"]
                    s.facts["losses"].append([int(name[5:-4]), t, "fenced", line.split("reason=")[-1].strip()])
                if found := re.search(r": (joined|fencing a dead member|fencing step done|fencing done) (node=.*)", line):
                    t = datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp() - s.facts["wall"]
                    s.facts["members"].append(dict(x.split("=", 1) for x in shlex.split(found[2])) | dict(t=t, event=found[1]))
                if "the disk holds nothing from earlier eras" in line:
                    s.facts["sweeps"].append(datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp() - s.facts["wall"])
                if "killed a program" in line:
                    t = datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp() - s.facts["wall"]
                    s.facts["kills"].append([int(name[5:-4]), t, int(re.search(r"process=(\d+)", line)[1]), line.split("killed a program: ")[1].strip()])
                if "panicked" in line or " ERROR " in line and not name.startswith("etcd") and not re.search("been fenced from|no lease|failing the calls that need a silent|the fence agent failed|locks wait for proof", line) \
                        and not s.explains(line, datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp() - s.facts["wall"]):
                    s.facts["trouble"].append(["panic" if "panicked" in line else "error logged", f"{name}: {line.strip()[:400]}"])
        s.save()


def pour(path, seconds):
    with contextlib.suppress(OSError):
        fd, end, data = os.open(path, os.O_RDWR | os.O_CREAT), None, b"f" * (1 << 20)
        os.unlink(path)
        while not end or now() < end:
            try:
                os.write(fd, data)
            except OSError:
                end = end or now() + seconds
                sleep(.05)


def fill(path, seconds):
    try:
        fd, at = os.open(path, os.O_RDWR | os.O_CREAT), 0
        os.unlink(path)
        end = now() + seconds
        while now() < end:
            for step in (64 << 20, 1 << 20, 4096):
                while clients.libc.fallocate(fd, 0, at, step) == 0:
                    at += step
            sleep(.2)
    except OSError:
        pass


if __name__ == "__main__":
    if sys.argv[1] == "client":
        *place, keys = json.load(sys.stdin)
        c = clients.Client(*place)
        c.run() if keys is None else c.final(keys)
    elif sys.argv[1] in ("fill", "pour"):
        globals()[sys.argv[1]](sys.argv[2], float(sys.argv[3]))
    else:
        ap = argparse.ArgumentParser(prog="run")
        ap.add_argument("binary", help="glockworks, or 'local' to run on a local folder as a control")
        ap.add_argument("seed", type=int), ap.add_argument("seconds", type=float)
        ap.add_argument("--faults", help="none, single, any, a list such as kill_node,fence, or kill_node+fill for both at once")
        ap.add_argument("--work", help="a list of " + ", ".join(sorted({*clients.KINDS} - {"slot"})))
        ap.add_argument("--without", default="", help="calls to leave out, such as dotdot,punch")
        ap.add_argument("--nodes", type=int), ap.add_argument("--policy"), ap.add_argument("--folder")
        ap.add_argument("--disk", help="keep the cluster here, and wait for a real power cut; after it, run again with the same $WORK")
        ap.add_argument("--ceph", action="store_true")
        ap.add_argument("--far", action="store_true", help="the store is 8 ms away, so that the shared cache is used")
        ap.add_argument("--tight", action="store_true", help="a tenth of the volume is free, so that each fault on a hole takes its room at once")
        ap.add_argument("--agent", action="store_true", help="nodes are mounted by the helper, on machines whose power a mock fence agent cuts")
        ap.add_argument("--device", type=int, choices=[512, 4096], help="as --agent, on loop devices with sectors of this size")
        ap.add_argument("--hard", action="store_true", help="as --agent, with hard mounts")
        ap.add_argument("--upgrade-from", help="as --agent, on a farm of this earlier program, which is upgraded meanwhile")
        ap.add_argument("--steps", default="manual", help="of the upgrade: one of the ORDERS in src/upgrade.py, or a list like them")
        a = ap.parse_args()
        from farm import Farm
        from upgrade import Upgrade
        (Upgrade if a.upgrade_from else Farm if a.agent or a.device or a.hard else Run)(a).go()
