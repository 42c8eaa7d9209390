"""A farm that an earlier release sets up by its manual, and that is upgraded machine by machine while the clients work.

`up` runs nothing here but Ceph. Each machine has its own copy of the program, which an installation replaces, as the package does.
"""
import argparse
import json
import os
import re
import shutil
import signal
import subprocess as sp
import sys
from pathlib import Path
from random import Random

from audit import Run, now, sleep
from farm import Episode, Farm, output

# Each word is a `step_` method, with its arguments after colons. `new` and `old` install that release, and restart what they name.
ORDERS = {
    # As docs/upkeep.md says.
    "manual": "new:master-0 certify:master-0 new:master-1 new:master-2 new:store "
              "new:node-0 new:node-1 mappers benches new:node-2 new:node-3 raise features",
    # The nodes first, with each release's commands against the mixed farm.
    "reverse": "new:node-3 install:node-2 remount:node-2 new:node-2 commands new:node-1 new:node-0 new:store "
               "new:master-2 new:master-1 commands new:master-0 raise features",
    # All but the last step, and then undone. The earlier release checks the volume.
    "back": "new:master-0 new:master-1 new:master-2 new:store new:node-0 new:node-1 new:node-2 new:node-3 benches "
            "old:master-0 old:node-0 old:store old:node-1 old:master-1 old:master-2 old:node-2 old:node-3",
    # Each release replays the other's journals. A daemon that crashes comes back as the release that is installed.
    "kills": "new:master-0 kill:master-1 kill:master-0 new:node-0 kill:node-0 new:node-1 install:node-2 kill:node-2 "
             "install:store kill:store new:master-1 new:master-2 off:node-1 off:node-3 new:node-3 raise kill:node-0 features",
    # One machine loses its power in the middle of its work, and misses the upgrade.
    "straggler": "new:master-0 new:master-1 new:master-2 new:store new:node-0 new:node-1 new:node-2 miss:node-3 features",
}
BLOCK = "127.77"
COUNT_IN_TURN = """
import fcntl, mmap, os, sys, time
files, counter = [os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:]], os.getpid()
if not os.fork():
    while os.getppid() == counter:
        for file in files[:2]:
            os.pwrite(file, b"hot", 1 << 20)
        time.sleep(.01)
    os._exit(0)
time.sleep(.5)
pages = []
for file in files:
    fcntl.flock(file, fcntl.LOCK_SH)
    pages.append(mmap.mmap(file, 4096))
for page in pages * 5:
    page[0] += 1
assert pages[0][0] == 5 * len(pages), pages[0][0]
"""
CEPH = "mon-0,mon-1,mon-2,mgr-0,osd-0,osd-1,osd-2"


class Servers(Run):
    """What `up` and `down` would do for the store, etcd and the masters. Each has a folder with its program and its configuration."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments)
        self.daemons: dict[str, sp.Popen[bytes]] = {}

    def servers(self) -> list[str]:
        return self.etcds + ["store"] * (not self.a.ceph) + self.masters

    def program(self, name: str) -> str:
        return f"{self.c}/{name}/glockworks"

    def start(self, name: str) -> None:
        if last := self.daemons.get(name):
            last.wait()  # until its last thread has ended, it has the port
        role, _, index = name.partition("-")
        command = [self.program(name), role, "--config", f"{self.c}/{name}"]
        command += ["--index", index] * bool(index) + ["--data", f"{self.c}/{name}/data"] * (role == "etcd")
        with open(f"{self.c}/log/{name}.log", "a") as log:
            daemon = self.daemons[name] = sp.Popen(command, stdout=log, stderr=log, start_new_session=True)
        Path(f"{self.c}/run/{name}.pid").write_text(str(daemon.pid))

    def stop(self, name: str) -> None:
        self.send(self.pids(name), signal.SIGTERM)
        deadline = now() + 30
        while self.pids(name):
            if now() > deadline:
                self.trouble("a daemon does not stop", name)
                self.send(self.pids(name), signal.SIGKILL)
            sleep(.02)

    def gw(self, *words: str, limit: int = 100) -> tuple[int, str]:
        if words[0] == "down":
            for name in reversed(self.servers()):
                self.stop(name)
        elif words[0] == "up":
            for name in words[-1].split(",") if "--only" in words else self.servers():
                if not self.pids(name):
                    self.start(name)
        else:
            return super().gw(*words, limit=limit)
        return 0, ""


class Upgrade(Farm, Servers):
    def __init__(self, arguments: argparse.Namespace) -> None:
        arguments.nodes, arguments.faults = 4, arguments.faults or "none"
        super().__init__(arguments)
        self.plan.update(size="4G", small_store=False, etcds=3, policy="defer", memory="256M", counted=False, mixed=True)
        self.etcds, self.gigabytes = [f"etcd-{index}" for index in range(3)], 4
        self.releases = {"old": f"{self.dir}/old", "new": f"{self.dir}/new"}
        shutil.copy(arguments.upgrade_from, self.releases["old"])
        shutil.copy(arguments.binary, self.releases["new"])
        self.a.binary, self.is_raised, self.renders = self.releases["old"], False, 0

    def install(self, release: str, name: str) -> None:
        os.link(self.releases[release], f"{self.program(name)}.draft")
        os.replace(f"{self.program(name)}.draft", self.program(name))
        Path(f"{self.program(name)}.draft").unlink(missing_ok=True)  # a rename onto the same file does nothing

    def create(self, _flags: list[str]) -> tuple[int, str]:
        old, self.config = self.releases["old"], f"{self.c}/store"
        for part in "run", "log", "mnt", "trace":
            os.makedirs(f"{self.c}/{part}")
        for number, name in enumerate(["store", *self.etcds, *self.masters], 1):
            Path(f"{self.c}/run/{name}.ip").write_text(f"{BLOCK}.0.{number}")
        disk = ["--store", self.read("store", "ip")]
        if self.a.ceph:
            output(old, "up", f"{self.dir}/ceph", "--disk", "ceph", "--size", "4G", "--only", CEPH)
            disk = ["--ceph", "glockworks/volume", "--ceph-configuration", f"{self.dir}/ceph/ceph.conf"]
        masters, etcds = (",".join(self.read(name, "ip") for name in names) for names in (self.masters, self.etcds))
        output(old, "init", self.config, "--size", "4G", *disk, "--masters", masters, "--etcd", etcds,
               "--fence-agent", str(Path(__file__).with_name("agent")), "--allow-file-leases")
        settings, listed = Path(self.config, "cluster.toml"), ", ".join(f'"{name}" = {{}}' for name in self.nodes)
        text = re.sub(r"(?m)^# machines =.*", f"machines = {{ {listed} }}", settings.read_text())
        settings.write_text(text.replace("trace = false", f"trace = {json.dumps(self.plan['trace'])}"))
        output(old, "format", "--config", self.config)
        for name in self.etcds + self.masters + self.nodes:
            output(old, "certify", name, f"{self.c}/{name}", "--config", self.config, *["--server"] * (name not in self.nodes))
        for name in ["store", *self.etcds, *self.masters, *self.nodes]:
            self.install("old", name)
            Path(self.c, name, "trace").symlink_to("../trace")
        self.add_machines()
        for machine in self.machines:
            machine.programs = f"{self.c}/{machine.name}"
            for helper in "mount", "umount":
                os.symlink("glockworks", f"{machine.programs}/{helper}.glockworks")
        outcome = self.gw("up", self.c)
        self.await_health("the start")
        self.render(self.plan["mounts"], 1).communicate()  # old files, for `scrub`
        return outcome

    # ---- The operator
    def command(self, release: str, *words: str) -> tuple[int, str]:
        done = sp.run(["timeout", "100", self.releases[release], *words], stdout=sp.PIPE, stderr=sp.STDOUT, text=True,
                      env={**os.environ, "GLOCKWORKS_CONFIG": self.config})
        return done.returncode, done.stdout

    def expect(self, release: str, words: str, status: int = 0, saying: str = "") -> None:
        found, said = self.command(release, *words.split())
        with open(f"{self.c}/log/operator", "a") as log:
            print(f"$ {release} {words}\n{said}[{found}]", file=log)
        is_busy_scrub = (status, found) == (0, 3) and "Folders kept changing" in said and "no checksums" not in said
        if found != status and not is_busy_scrub or saying not in said:
            self.trouble(f"a command fails ({release} {words.split()[0]})", f"{words}: wanted {status} and {saying!r}, got {found}: {said[-1500:]}")

    def await_health(self, after: str) -> None:
        """The manual goes on to the next machine when `status` says that all is well."""
        deadline = now() + 30
        while "All is well" not in (said := self.gw("status")[1]):
            if now() > deadline:
                return self.trouble("status does not say that all is well", f"after {after}: {said}")
            sleep(.2)

    def render(self, mounts: list[str], seconds: int) -> sp.Popen[str]:
        """Returns once the main job is at work."""
        self.renders += 1
        command = [self.releases["new"], "bench", "render", "--seconds", str(seconds), "--textures", "32", "--procs", str(2 * len(mounts)),
                   "--seed", str(self.renders), "--json", *(f"{mount}/w" for mount in mounts)]
        os.makedirs(f"{mounts[0]}/w", exist_ok=True)
        job = sp.Popen(command, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
        assert job.stdout
        for line in job.stdout:
            if line.startswith("Rendering"):
                return job
        raise RuntimeError(f"the main job did not start: {line}")

    def disturb(self) -> bool:
        """Each step has a run of the main job around it, on the machines that it leaves alone. Any faults come between the steps."""
        for step in ORDERS.get(self.a.steps, self.a.steps).split():
            verb, *names = step.split(":")
            if self.a.ceph and names == ["store"]:
                continue
            job = self.render([machine.mount_point for machine in self.machines if machine.name not in names], 3)
            sleep(self.r.uniform(.5, 1.5))
            e = self.current = dict(start=now(), kinds=[f"upgrade: {verb}"], single=True, chaos=False, victims=[], what=[], hosts=[])
            self.say(e, step)
            getattr(self, f"step_{verb}")(e, *names)
            has_recovered = self.recover(e)
            self.await_health(step)
            self.facts["episodes"].append(e)
            said = job.communicate()[0]
            e["end"] = now()
            if job.returncode:
                self.trouble(f"the main job fails ({verb})", f"{step}: {said[-1500:]}")
            else:
                self.facts["notes"].append("{}: {tasks} tasks, the slowest in {max_ms:.0f} ms".format(step, **json.loads(said.splitlines()[-1])))
            if not has_recovered or self.plan["faults"] != "none" and not self.episode():
                return False
        return True

    # ---- Steps
    def restart(self, e: Episode, release: str, name: str) -> None:
        self.install(release, name)
        if name in self.nodes:
            self.cycle(e, self.machine(name), Random(self.r.random()))
        else:
            self.stop(name)
            self.start(name)
        if pids := self.pids(name):
            assert os.path.samefile(f"/proc/{pids[0]}/exe", self.releases[release]), f"{name} does not run the {release} release"

    def step_new(self, e: Episode, name: str) -> None:
        self.a.binary = self.releases["new"]
        self.restart(e, "new", name)

    def step_old(self, e: Episode, name: str) -> None:
        self.a.binary = self.releases["old"]
        self.restart(e, "old", name)

    def step_wait(self, _e: Episode) -> None:
        """Lets the farm work as it is. Nothing may get stuck."""
        for _ in range(10):
            sleep(1)
            status, said = self.gw("locks")
            if status == 3:
                self.trouble("something is stuck", said + self.gw("top")[1])

    def step_install(self, _e: Episode, name: str) -> None:
        self.install("new", name)

    def step_certify(self, e: Episode, name: str) -> None:
        """The changelog has servers certified anew, and machines of the earlier release must still accept them."""
        fresh = f"{self.dir}/certified-{name}"
        self.expect("new", f"certify {name} {fresh} --server")
        shutil.copytree(fresh, f"{self.c}/{name}", dirs_exist_ok=True)
        self.restart(e, "new", name)

    def step_remount(self, e: Episode, name: str) -> None:
        self.remount(e, self.machine(name), Random(self.r.random()))

    def step_kill(self, e: Episode, name: str) -> None:
        if name in self.nodes:
            e["victims"].append(self.machine(name).number)
        self.kill(e, [name])
        self.revive(e, [name], 1)

    def step_off(self, e: Episode, name: str) -> None:
        e["victims"].append(self.machine(name).number)
        self.switch_off(self.machine(name))
        self.cut(e, name, [], 7)  # a machine that is off refuses no connection

    def step_miss(self, e: Episode, name: str) -> None:
        machine = self.machine(name)
        self.expect("new", "raise-level", 1, name)
        e["victims"].append(machine.number)
        e["end"] = now()  # so that the power controller does not boot it
        self.switch_off(machine)
        deadline = now() + 30
        while self.command("new", "raise-level")[0] and now() < deadline:
            sleep(.2)
        self.step_raise(e)
        refusal = machine.mount().communicate(timeout=30)[0]
        if not re.search("install (the cluster's|a later) release", refusal):
            self.trouble("the earlier release is not refused", refusal)
        self.install("new", name)

    def step_raise(self, _e: Episode) -> None:
        self.expect("new", "raise-level")
        self.is_raised = True

    def step_benches(self, _e: Episode) -> None:
        for bench in "append", "hotdir":
            self.expect("new", f"bench {bench} --seconds 2 " + " ".join(f"{mount}/w" for mount in self.plan["mounts"]))

    def step_mappers(self, _e: Episode) -> None:
        """The nodes count in turn in a mapped file that each has locked, as LMDB's users do. The first two keep it hot, so one of them is its host."""
        for first in 0, 2:
            paths = [f"{machine.mount_point}/w/counter-{self.renders}-{first}" for machine in self.machines[first:] + self.machines[:first]]
            counting = sp.run(["timeout", "--foreground", "-s9", "20", sys.executable, "-c", COUNT_IN_TURN, *paths], capture_output=True, text=True)
            if counting.returncode:
                self.trouble("the mappers of a locked file fail", f"{paths[0]}: status {counting.returncode} {counting.stderr[-500:]}")

    def step_commands(self, _e: Episode) -> None:
        """Each release's commands, while the farm is mixed."""
        for release in self.releases:
            self.gigabytes += 1
            for words in "status", "locks", "top", "drain master-1", "drain --undo master-1", f"grow --size {self.gigabytes}G", \
                    f"snapshot create {release}", f"fsck --snapshot {release}", f"snapshot delete {release}":
                self.expect(release, words)
        self.expect("new", "raise-level", 1, "cannot speak protocol")
        for mount in self.plan["mounts"]:
            self.expect("new", f"quota set {mount}/w --bytes 1T", 1)
            self.expect("new", f"scrub {mount}/w/h0", 1)

    def step_features(self, _e: Episode) -> None:
        """What the changelog says to do last, and what the level has brought."""
        first, *_, last = self.plan["mounts"]
        self.expect("new", f"scrub {first}", saying="Damaged files: 0. Not checked: 0")
        self.expect("new", f"quota set {first}/w")  # counts the old files, while they are in use
        os.mkdir(f"{first}/w/limited")
        self.expect("new", f"quota set {first}/w/limited --bytes 1M")
        filling = sp.run(["dd", "if=/dev/zero", f"of={last}/w/limited/file", "bs=64k", "count=64", "conv=fsync"], capture_output=True, text=True)
        if "quota exceeded" not in filling.stderr:
            self.trouble("a quota does not hold", filling.stderr)
        self.expect("new", f"quota list {last}")
        self.expect("old", "status", 1, "install the cluster's release on this machine")

    def check_spots(self) -> None:
        """Some of those promises begin with the level."""
        if self.is_raised:
            super().check_spots()

    def check_upkeep(self) -> None:
        if self.is_raised:
            super().check_upkeep()
