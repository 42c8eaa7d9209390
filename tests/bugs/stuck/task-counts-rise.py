# needs: kind=busy cores=4 seconds=25
"""A change makes one task of the main job cause more events. Each such rise looks harmless, and together they can halve the farm's speed.
Right: none is more than a fifth above its figure here. Lower a figure when its count falls. Raise one only with a reason in the journal."""
from rig import *
import json

#: For each task, on the release build. Unlike times, these repeat while no task waits for a processor.
USUAL = {"kernel requests": 1, "calls": 1, "lock requests": 1, "commits": 1, "disk requests": 1, "reads of /proc": 1}
MARGIN, RATE, WARMING, COUNTED = 1.2, 40, 4, 12
COUNT_EVENTS = os.path.dirname(sys.argv[0]) + "/../../../scripts/count-events"


def main() -> bool:
    load = ["--procs=32", f"--rate={RATE}", f"--seconds={WARMING + COUNTED + 1}", "--textures=256", "--seed=1"]
    job = subprocess.Popen([BIN, "bench", "render", *load, *M], stdout=subprocess.PIPE, text=True)
    assert any(line.startswith("Rendering") for line in job.stdout)
    time.sleep(WARMING)
    counted = json.loads(subprocess.check_output([COUNT_EVENTS, DIR, str(COUNTED), str(RATE * COUNTED)]))
    print(job.stdout.read(), counted); assert job.wait() == 0
    events = counted["events"]
    counts = {"kernel requests": counted["fuse"]["all"], "calls": events["calls"], "lock requests": events["lock_requests"],
              "commits": events["commits"], "disk requests": counted["disk"]["all"], "reads of /proc": events["proc_reads"]}
    for name, count in counts.items():
        print(f"{name}: {count}, usually {USUAL[name]}")
    return any(count > USUAL[name] * MARGIN for name, count in counts.items())


M[:] = [f"{DIR}/mnt/{node}" for node in range(8)]
run(main, "--size", "8G", "--metrics")
