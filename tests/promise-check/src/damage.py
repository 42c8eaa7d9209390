"""Faults of the disk's contents, and the commands that check them: `scrub`, `quota` and `scan`. Mixed into `Run`."""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess as sp
import time
from pathlib import Path
from random import Random
from typing import Any

from features import PAGE, Quota, Relic

Episode = dict[str, Any]
now, sleep = time.monotonic, time.sleep
DELETIONS_PATIENCE = 15  # seconds


def find_relic(files: list[Path]) -> dict[int, tuple[Path, int]]:
    """Where each of its blocks lies."""
    places = {}
    for path in files:
        with open(path, "rb", 0) as file, contextlib.suppress(OSError):  # the search ends with ENXIO
            end = 0
            while True:
                start = file.seek(end, os.SEEK_DATA)
                end = min(file.seek(start, os.SEEK_HOLE), start + (16 << 20))
                for found in re.finditer(rb"(relic +(\d+)\n)\1{255}", os.pread(file.fileno(), end - start, start)):
                    places[int(found[2])] = path, start + found.start()
    return places


def save(path: str, data: bytes, offset: int = 0) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb", 0) as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file)


class Damage:
    def tool(self: Any, *words: str) -> sp.CompletedProcess[str]:
        """A command that works through a mount."""
        return sp.run(["timeout", "-s9", "90", self.a.binary, *words], capture_output=True, text=True)

    def prepare_features(self: Any) -> None:
        top = f"{self.plan['mounts'][0]}/w"
        def limit(path: str, *words: str) -> None:
            done = self.tool("quota", "set", path, *words)
            assert not done.returncode, done.stderr
        save(f"{top}/{Relic.NAME}", b"".join(map(Relic.block, range(Relic.BLOCKS))))
        self.places = find_relic([Path(self.disk)] if self.a.device else [*Path(self.c, "store").glob("stripes-*")])
        if self.plan["counted"]:
            limit(top, "--bytes", "100T", "--files", "100000000")
        for group in (x for x in self.plan["groups"] if x["kind"] == "quota"):
            os.makedirs(f"{(tree := top + '/' + Quota.tree(group['id']))}/few")
            for name in ["anchor"] + [f"{rank}.{slot}" for rank in range(len(group["nodes"])) for slot in range(Quota.SLOTS)]:
                os.mknod(f"{tree}/{name}")
            limit(tree, "--bytes", str(Quota.BYTES))
            limit(f"{tree}/few", "--files", str(Quota.FILES))
        sp.run(["sync", "-f", top], check=True)

    def scrub(self: Any, path: str) -> tuple[int, list[str], str]:
        """Its status, the damage that it names, and all that it said."""
        done = self.tool("scrub", path)
        said = done.stdout + done.stderr
        return done.returncode, re.findall(r"(?m)^damaged: .*/w/(.*)", said), said[-1500:]

    # ---- Faults
    def f_scrub(self: Any, e: Episode, r: Random) -> None:
        """It must find nothing, and disturb nobody."""
        self.say(e, "scrub")
        _, damaged, said = self.scrub(f"{r.choice(self.plan['mounts'])}/w")
        if damaged and "rot" not in e["kinds"]:
            self.trouble("scrub calls sound data damaged", said)

    def f_rot(self: Any, e: Episode, r: Random) -> None:
        """A block is changed, lost or replaced by its neighbour. Scrub must name just that, and writing over it must mend it."""
        block = r.choice(list(self.places))
        (disk, offset), right = self.places.pop(block), Relic.block(block)
        self.facts["rot"].append(window := [block, now(), now() + 1e6])
        save(str(disk), r.choice([right[:14] + b"x" + right[15:], bytes(PAGE), Relic.block(block + 1)]), offset)
        self.say(e, f"spoiled block {block}")
        sleep(2)
        status, damaged, said = self.scrub(f"{r.choice(self.plan['mounts'])}/w/{Relic.NAME}")
        if e["single"] and (status, damaged) != (1, [f"{Relic.NAME}: bytes {block * PAGE}-{(block + 1) * PAGE - 1}"]):
            self.trouble("scrub does not name the damage", f"block {block}: {status} {said}")
        for _ in range(300):  # another fault may be in the way
            try:
                save(f"{r.choice(self.plan['mounts'])}/w/{Relic.NAME}", right, block * PAGE)
                break
            except OSError as error:
                if e["single"]:
                    self.trouble("damaged data cannot be written over", repr(error))
                sleep(.1)
        else:
            save(str(disk), right, offset)
        window[2] = now()
        self.say(e, f"wrote over block {block}")

    def f_go_back(self: Any, e: Episode, r: Random) -> None:
        """The store comes back as it was some seconds ago, perhaps after a crash of everything. Then the right one is attached again."""
        if self.plan["small_store"] or len(e["kinds"]) > 1:  # its folder is a mount point, or another fault might start it
            e["kinds"][e["kinds"].index("go_back")] = "kill_store"
            return self.f_kill_store(e, r)
        store, old, right = (Path(self.c, name) for name in ("store", "store.old", "store.right"))
        forgets = bool(os.environ.get("AUDIT_FORGET"))  # for `selftest-features`: nobody is left who could know
        canaries, is_power_cut = [f"{mount}/w/canary" for mount in self.plan["mounts"]], forgets or r.random() < .5
        e["single"], e["went back"] = False, True
        save(canary := r.choice(canaries), b"old")
        self.send(self.pids("store"), signal.SIGSTOP)
        sp.run(["cp", "-a", "--sparse=always", store, old], check=True)
        self.send(self.pids("store"), signal.SIGCONT)
        if forgets or r.random() < .7:  # as a replica beneath the store would be, which it cannot tell from its own folder
            (old / "provenance").unlink(missing_ok=True)
        save(canary, b"new")
        sleep(6 if is_power_cut else r.choice([0, 2]))
        names = ["store"] + (self.nodes + self.masters + self.etcds) * is_power_cut
        e["victims"] += range(len(self.nodes))  # one that refuses a disk gives up its locks, and ends
        self.kill(e, names, both=True)
        sleep(.5)
        store.rename(right)
        old.rename(store)
        if forgets:
            sp.run(f"rm -rf {self.c}/etcd-? {self.c}/master-?.notes", shell=True, check=True)
        self.say(e, "the store has gone back")
        self.revive(e, names, 0)
        sleep(5)
        readers = [sp.Popen(["timeout", "-s9", "2", "dd", f"if={path}", "iflag=direct"], stdout=sp.PIPE, stderr=sp.DEVNULL) for path in canaries[:9]]
        sleep(2)
        self.kill(e, ["store"])
        while self.pids("store"):
            sleep(.05)
        shutil.rmtree(store)
        right.rename(store)
        self.killed.update(self.nodes)
        self.revive(e, ["store"], 0)
        if any(reader.communicate()[0] == b"old" for reader in readers):
            self.trouble("a disk that has gone back is believed", str(e["what"]))

    def explains(self: Any, line: str, time: float) -> bool:
        """Whether one of those faults calls for this ERROR line."""
        return bool(re.search("checksum|rotten|rotted", line) and any(start < time < end + 1 for _, start, end in self.facts["rot"]) or
                    re.search("old or empty|old copy", line) and any(e.get("went back") and e["start"] < time < e["end"] for e in self.facts["episodes"]))

    # ---- On the quiet farm, after the faults and a restart
    def check_upkeep(self: Any) -> None:
        top = f"{self.plan['mounts'][0]}/w"
        status, damaged, said = self.scrub(top)
        if status and (damaged or status != 3 or not any(e.get("full") for e in self.facts["episodes"])):
            self.trouble("scrub calls sound data damaged", f"{status}: {said}")
        trees = [top] * self.plan["counted"] + [f"{top}/{Quota.tree(x['id'])}" for x in self.plan["groups"] if x["kind"] == "quota"]
        for tree in trees:
            self.check_count(tree)
        found = sp.run(["find", "./w", "!", "-type", "d", "-print0"], cwd=self.plan["mounts"][0], capture_output=True, text=True).stdout
        status, listed = self.gw("scan", "w", "--print0")
        if differences := status or {*found.split("\0")} ^ {*listed.split("\0")}:
            self.trouble("scan and find differ", f"{differences!r:.500} {listed[-300:]}")
        self.facts["spots"] += ["scrubbed", "scanned"] + ["counted"] * bool(trees)

    def check_count(self: Any, tree: str) -> None:
        """Blocks that a crashed node had lent to holes are in `du` alone, and deleted files may still be on their way out."""
        inodes = dict(line.split() for line in sp.run(["find", tree, "-printf", "%i %b\n"], capture_output=True, text=True).stdout.splitlines())
        files, size = len(inodes), sum(512 * int(sectors) // PAGE * PAGE for sectors in inodes.values())  # a tiny file has one sector, and is free
        may_have_loans = tree.endswith("/w") and any(e["victims"] or not e["single"] or e.get("full") for e in self.facts["episodes"])
        for _ in range(DELETIONS_PATIENCE):
            said = self.tool("quota", "get", "--json", tree)
            own = min(json.loads(said.stdout or '{"quotas": [{"files": -1, "bytes": -1}]}')["quotas"], key=lambda x: x["files"])
            if own["files"] == files and (own["bytes"] == size or may_have_loans and own["bytes"] < size):
                return
            sleep(1)
        self.trouble("quota: the count differs from du", f"{tree}: {files} files and {size} bytes, but {said.stdout} {said.stderr}")
