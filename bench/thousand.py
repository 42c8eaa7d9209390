#!/usr/bin/python3
"""Usage: scripts/isolated thousand.py NODES STEP...    YARDSTICK names the yardstick.
A step is WORKLOAD:RATE, or kill:RATE, which kills a quarter of the daemons under `render`. Costs are ms of processor above idle, in the last 8 of 14 s."""
from farm import *
import collections, datetime
NODES = int(sys.argv[1])
def safely(f, *arguments):
    try: return f(*arguments)
    except Exception: return 0
def complaints():
    found = collections.Counter(re.sub(r" \w+=.*", "", re.split("WARN|ERROR", line)[1]).strip()[-45:] for line in logged("WARN") + logged("ERROR"))
    print(len(logged("member marked dead")), "dead;", *(f"{n}x {text};" for text, n in found.most_common(5)), flush=True)
began, used = time.time(), cores()
up = safely(lambda: gw("up", DIR, "--nodes", str(NODES), timeout=200))
print(f"{NODES} up in {time.time() - began:.0f} s, cpu {sum(cores()[:2]) - sum(used[:2]):.0f} s", up.stderr[-200:] if up else f"TIMEOUT, {open('/proc/mounts').read().count(DIR)} mounts", flush=True)
if not up or up.returncode: complaints(); sys.exit()
time.sleep(16)
ROLES = collections.defaultdict(list)
for p in (int(p) for p in os.listdir("/proc") if p.isdigit()):
    words = safely(lambda: open(f"/proc/{p}/cmdline").read().split("\0")) or [""]
    if role := re.search("mount|master|store|etcd|superv|undert", " ".join(map(os.path.basename, words[:2]))): ROLES[role[0]].append(p)
def spent():
    return {"all": sum(cores()[:2]), "t": time.time(), **{role: sum(safely(time.clock_gettime, (~p << 3) | 2) for p in pids) for role, pids in ROLES.items()},
            "loops": sum(safely(lambda: int(open(f"/proc/{p}/schedstat").read().split()[0]) / 1e9) for p in ROLES["mount"])}
def wakes():
    return {role: sum(safely(lambda: int(open(f"/proc/{p}/task/{t}/schedstat").read().split()[2])) for p in pids for t in safely(os.listdir, f"/proc/{p}/task") or []) for role, pids in ROLES.items()}
w = wakes(); a = spent(); time.sleep(8); b = spent(); v = wakes()
idle = {key: (b[key] - a[key]) / (b["t"] - a["t"]) for key in a}
print(f"idle % a node: ours {100 * sum(idle[role] for role in ROLES) / NODES:.3f} machine {100 * idle['all'] / NODES:.3f};", *(f"{role} {100 * idle[role] / NODES:.3f}/{(v[role] - w[role]) / 8 / NODES:.1f}w" for role in ROLES), flush=True)
try:
  for step in sys.argv[2:]:
    work, rate = step.split(":")
    load = [os.environ["YARDSTICK"], work.replace("kill", "render"), "--seed", str(time.time_ns() % 10**9), "--procs", str(max(NODES, 384)), "--textures", "256", "--rate", rate, "--seconds", "14", "--check-seconds", "40", *map(mount, range(NODES))]
    subprocess.run(load + ["--phase", "prepare"], stdout=subprocess.DEVNULL, timeout=60); at = time.time() + 2.5
    job = subprocess.Popen(load + ["--phase", "run+check", "--at", str(at)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    time.sleep(at + 6 - time.time()); a = spent(); struck = time.time()
    if work == "kill":
        for p in [pid(f"node-{n}") for n in range(1, NODES, 4)]: os.kill(p, signal.SIGKILL)
    time.sleep(max(0, at + 13.8 - time.time())); b = spent()
    if work == "kill":
        job.send_signal(signal.SIGSTOP); gw("up", DIR); job.send_signal(signal.SIGCONT)    # the check reads through every mount
    r = json.loads(job.communicate(timeout=100)[0]); count = max(1, r["per_s"] * (b["t"] - a["t"]))
    print(step, f"{r['per_s']:.0f}/s ms {r['p50_ms']:.0f}/{r['p99_ms']:.0f}/{r['max_ms']:.0f}", *(f"{k}={r[k]}" for k in "missed errors hung wrong".split() if r[k]), "" if r["checked"] else "UNCHECKED", end="")
    if work == "kill":
        when = lambda text: [round(f(datetime.datetime.fromisoformat(line.split()[1][:26] + "+00:00").timestamp() for line in logged(text)) - struck, 1) for f in (min, max)]
        print(" dead", safely(when, "member marked dead"), "removed", safely(when, "member removed"), *(f"{s}={safely(max, [int(re.search(s + '_ms=([0-9]+)', l)[1]) for l in logged('fencing done')])}" for s in "preempt notice anchor lease replay free".split()))
    else:
        print("|", *(f"{key} {ms:.3g}" for key in a if key not in ("t", "etcd", "superv", "undert") for ms in [(b[key] - a[key] - idle[key] * (b["t"] - a["t"])) * 1000 / count]), flush=True)
except Exception as error: print("FAILED", repr(error)[-100:])
print(re.search(r"TCP: inuse \d+", open("/proc/net/sockstat").read())[0], "threads", open("/proc/loadavg").read().split()[3], sum(safely(status, p, "RssAnon") for pids in ROLES.values() for p in pids) >> 10, "MiB")
complaints()
subprocess.run(["umount", "-l", DIR], capture_output=True)
