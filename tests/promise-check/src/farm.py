"""A farm as docs/deployment.md sets one up: the mount helpers, a fence agent, and the store or a shared device.

`up` runs only the servers. Each node has a `Machine`, whose power the mock agent can cut.
"""
import argparse
import contextlib
import json
import os
import re
import signal
import subprocess as sp
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

from audit import Run, now, sleep
from machine import Machine

Episode = dict[str, Any]
# These act on the store, and a machine can mount a device only once.
NOT_ON_A_DEVICE = set("go_back second_mount kill_store cut_disk slow_node store_away store_gone kill_node_and_store resets slow_disk bad_store_link hiccups lost_on_bridge".split())
VARIABLES = {f"GLOCKWORKS_{name}" for name in ("NODE", "ADDRESS", "INCARNATION", "CAUSE")}


def output(*words: str) -> str:
    return sp.run(words, check=True, capture_output=True, text=True).stdout.strip()


class Farm(Run):
    SINGLE = Run.SINGLE + ("umount " * 8 + "power_off " * 4 + "force_umount remount second_mount").split()
    HARSH = Run.HARSH + "umount_all umount_all umount_fencer umount_fencer umount_without_etcd failing_agent power_off_all".split()

    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments)
        self.machines: list[Machine] = []
        self.devices: list[str] = []
        self.disk, self.orders = f"{self.dir}/disk", Path(self.dir, "orders")
        self.refusals = 0  # how many more orders the power controller will fail
        self.facts["agent"] = []
        self.plan["farm"] = ["agent"] + ["device"] * bool(arguments.device)
        if arguments.device:
            self.plan.update(size="1G", small_store=False)
            self.gigabytes = 4
            self.SINGLE, self.HARSH = ([x for x in some if x not in NOT_ON_A_DEVICE] for some in (self.SINGLE, self.HARSH))

    # ---- Setting up
    def create(self, flags: list[str]) -> tuple[int, str]:
        status, said = super().gw("up", self.c, "--nodes", "0", *flags)
        assert status == 0, said
        for helper in "mount", "umount":
            os.symlink(self.a.binary, f"{self.dir}/{helper}.glockworks")
        self.add_machines()
        for name in self.nodes:
            self.configure(name)
        self.config = self.configure("server")
        if self.a.device:
            status, said = self.gw("format")
            assert status == 0, said
        return self.gw("up", self.c)

    def add_machines(self) -> None:
        self.orders.mkdir()
        os.environ["AUDIT_ORDERS"] = str(self.orders)
        output("mount", "--bind", "--make-shared", f"{self.c}/mnt", f"{self.c}/mnt")
        block = self.read("store", "ip").rsplit(".", 2)[0]
        for number, name in enumerate(self.nodes):
            self.machines.append(machine := Machine(self.dir, number, f"{block}.100.{number + 1}", self.a.hard and not os.environ.get("AUDIT_SOFT")))
            os.mkdir(machine.mount_point)
            Path(f"{self.c}/run/{name}.ip").write_text(machine.address)
        threading.Thread(target=self.control_power, daemon=True).start()

    def configure(self, name: str) -> str:
        text = Path(f"{self.c}/cluster.toml").read_text()
        text = text.replace('fence_agent = "none"', f'fence_agent = "{Path(__file__).with_name("agent")}"')
        text = text.replace('folder = "store"', f'folder = "{self.c}/store"')
        listed = ", ".join(f'"{x}" = {{}}' for x in self.nodes)
        text = re.sub(r"(?m)^# machines =.*", f"machines = {{ {listed} }}", text)
        if self.a.device:
            text = re.sub(r"(?ms)^\[(store|local)\].*?(?=^\[|\Z)", "", text)
            text = text.replace('create = ""', f"create = 'cp --sparse=always {self.disk} $TARGET'")
            text += f'[device]\npath = "{self.attach()}"\nfencing = "agent"\n'
            if name == "server":  # `grow` joins under this machine's own name
                text = text.replace("\nmachines = {", f'\nmachines = {{ "{os.uname().nodename}" = {{}},')
        (folder := Path(self.c, name)).mkdir()
        (folder / "cluster.toml").write_text(text)
        for shared in "tls", "trace", "run":
            (folder / shared).symlink_to(f"../{shared}")
        return str(folder)

    def attach(self) -> str:
        """One more loop device over the one file. It goes when this process does."""
        output("truncate", "-s", f"{self.gigabytes}G", self.disk)
        self.devices.append(path := output("losetup", "--find", "--show", "--sector-size", str(self.a.device), self.disk))
        os.open(path, os.O_RDONLY)
        output("losetup", "--detach", path)
        return path

    # ---- What `up` and `down` would do for the nodes
    def gw(self, *words: str, limit: int = 100) -> tuple[int, str]:
        if words[0] == "down":
            for machine in self.machines:
                self.unmount(dict(what=[], single=True), machine)
        if words[0] != "up":
            return super().gw(*words, limit=limit)
        if "--only" in words:
            names = words[-1].split(",")
            for name in {*names} & {*self.nodes}:
                self.machine(name).start()
            servers = ",".join({*names} - {*self.nodes})
            return super().gw(*words[:-1], servers) if servers else (0, "")
        for machine in self.machines:  # first, since `up` waits for masters, which may wait for a fencing
            machine.start()
        outcome, deadline = super().gw(*words), now() + 60
        while waiting := [m for m in self.machines if not (m.daemon() and m.is_mounted())]:
            if now() > deadline:
                return 1, f"{[m.name for m in waiting]} did not mount"
            for machine in waiting:
                machine.start()
            sleep(.2)
        return outcome

    def machine(self, name: str) -> Machine:
        return self.machines[self.nodes.index(name)]

    def pids(self, name: str) -> list[int]:
        return self.machine(name).daemon() if name in self.nodes else super().pids(name)

    def revive(self, e: Episode, names: list[str], after: float) -> None:
        """A node that has crashed is started again by its helper, and one that was stopped by `recover`."""
        servers = [name for name in names if name not in self.nodes]
        super().revive(e, servers, after) if servers else sleep(after)

    # ---- The power controller
    def control_power(self) -> None:
        r = Random(f"power/{self.a.seed}")
        while True:
            for path in self.orders.glob("*.order"):
                order = dict(line.split("=", 1) for line in path.read_text().splitlines())
                path.unlink()
                threading.Timer(r.choice([0, .3, 1.5]), self.obey, (order, path, r.choice([.5, 3, None]))).start()
            sleep(.02)

    def obey(self, order: dict[str, str], path: Path, boot_after: float | None) -> None:
        e, machine = self.current, self.machine(order["nodename"])
        if (order["arguments"], order["action"], order["plug"]) != ("0", "off", machine.name) or "GLOCKWORKS_CAUSE" in order and VARIABLES - {*order}:
            self.trouble("the agent is told the wrong things", str(order))
        if not os.path.exists(f"/proc/{path.stem}/fd/1"):
            return self.say(e, f"the order for {machine.name} was withdrawn")
        if self.refusals:
            self.refusals -= 1
            path.with_suffix(".answer").write_text("1")
            return self.say(e, f"the agent failed for {machine.name}")
        self.say(e, f"the agent has {machine.name} forced off: {order.get('GLOCKWORKS_CAUSE')}")
        kinds = "+".join(e["kinds"]) or "no fault"
        if machine.number not in e["victims"] and not e["chaos"] or machine.number in e.get("spared", []) and e["single"]:
            self.trouble(f"a healthy machine loses its power ({kinds})", str(e["what"]))
        elif machine.number not in e["victims"] and "new_era" not in e["kinds"]:  # that fences all, and a machine in use is not spared
            self.trouble("a healthy machine loses its power, as faults overlapped", str(e["what"]))
        self.switch_off(machine)
        self.facts["agent"].append([machine.number, now()])
        path.with_suffix(".answer").write_text("0")
        if boot_after:
            sleep(boot_after)
            if "end" not in e:
                machine.start()

    def take_clients(self, machine: Machine) -> dict[int, Any]:
        with self.SPAWNING:
            return {cid: self.procs.pop(cid) for cid, (_, node, *_) in list(self.procs.items()) if node == machine.number}

    def switch_off(self, machine: Machine) -> None:
        taken = self.take_clients(machine)
        self.killed.add(machine.name)
        machine.switch_off([process.pid for process, *_ in taken.values()])
        self.facts["losses"].append([machine.number, now(), "all"])
        for cid, (_, *place) in taken.items():
            self.facts["ended"][cid] = now()
            self.spawn(*place)

    # ---- Unmounting
    @contextlib.contextmanager
    def vacated(self, machine: Machine, r: Random) -> Iterator[None]:
        """The machine's jobs end, or are killed, and others begin afterwards."""
        taken, notice = self.take_clients(machine), Path(f"{self.plan['stop']}.{machine.number}")
        notice.touch()
        deadline = now() + r.choice([0, 1, 5])
        for cid, (process, *_) in taken.items():
            with contextlib.suppress(sp.TimeoutExpired):
                process.wait(max(deadline - now(), 0))
            process.kill()
            process.wait()
            self.facts["ended"][cid] = now()
        notice.unlink(missing_ok=True)
        yield
        for _, *place in taken.values():
            self.spawn(*place)

    def complete(self, e: Episode, machine: Machine, what: str, helper: sp.Popen[str]) -> str:
        """Returns the helper's complaint. With no other fault, only an earlier loss excuses one."""
        complaint = helper.communicate()[0].strip() or "killed" * bool(helper.returncode)
        self.say(e, f"{what} {machine.name}: {complaint or 'done'}")
        has_lost = any(node == machine.number for node, *_ in self.facts["losses"]) or \
            any(x.get("full") or x["chaos"] or machine.number in x["victims"] for x in self.facts["episodes"])
        if complaint and e["single"] and "is busy" not in complaint and not (has_lost and "not synced may be lost" in complaint):
            is_inherited = "not synced may be lost" in complaint and any(x.get("twice") == machine.number for x in self.facts["episodes"])
            self.trouble("a new mount reports a loss of the detached one's changes" if is_inherited else f"{what} fails", f"{complaint} in {e['what']}")
        return complaint

    def unmount(self, e: Episode, machine: Machine) -> None:
        self.killed.add(machine.name)
        for _ in range(8):  # a killed client's program may run on for 5 s
            began, daemon = now(), machine.daemon()[:1]
            if "is busy" not in (complaint := self.complete(e, machine, "umount", machine.helper("umount", machine.mount_point))):
                break
        if complaint:
            if not e["single"]:
                self.facts["losses"].append([machine.number, now(), "all"])
            elif "is busy" in complaint:
                self.trouble("umount fails", complaint)
            return
        self.facts["unmounts"].append([machine.number, began, now()])
        if e["single"]:
            has_view = any(map(self.pids, self.etcds))
            members = [node["name"] for node in json.loads(self.gw("status", "--json")[1])["nodes"]] if has_view else []
            if machine.name in members or {*daemon} & {*machine.processes()}:
                self.trouble("umount returns before the node has left", f"{machine.name} in {e['what']}")

    def cycle(self, e: Episode, machine: Machine, r: Random) -> None:
        with self.vacated(machine, r):
            self.unmount(e, machine)
            if r.random() < .4:  # as at a shutdown, which must then lose nothing
                machine.switch_off([])
                self.say(e, f"shut down {machine.name}")
            sleep(r.choice([0, 0, .5, 3]))
            machine.start()
            deadline = now() + 20
            while not machine.is_mounted() and now() < deadline:
                sleep(.05)

    def bystander(self, e: Episode, r: Random) -> Machine:
        """Chosen as a victim is, but excused nothing."""
        machine = self.machine(self.victim(e, r))
        e["victims"].remove(machine.number)
        return machine

    # ---- Faults
    def f_kill_node(self, e: Episode, r: Random) -> None:
        super().f_kill_node(e, r)
        if e["single"]:  # the helper must start another, unless the machine loses its power first
            machine, deadline = self.machines[e["victims"][-1]], now() + 35
            while machine.keeper and not machine.daemon():
                if now() > deadline:
                    return self.trouble("a crashed node is not started again", str(e["what"]))
                sleep(.1)

    def f_grow(self, e: Episode, r: Random) -> None:
        if not self.devices:
            return super().f_grow(e, r)
        self.gigabytes += 1
        os.truncate(self.disk, self.gigabytes << 30)
        for device in self.devices:
            output("losetup", "--set-capacity", device)
        self.order(e, "grow")

    def f_umount(self, e: Episode, r: Random) -> None:
        self.cycle(e, self.bystander(e, r), r)

    def f_umount_all(self, e: Episode, r: Random) -> None:
        some = r.sample(self.machines, len(self.machines) - r.randrange(2))
        with ThreadPoolExecutor(len(some)) as pool:
            list(pool.map(self.cycle, [e] * len(some), some, [Random(r.random()) for _ in some]))

    def f_umount_fencer(self, e: Episode, r: Random) -> None:
        """The survivors leave while one of them is fencing."""
        e["single"], dead = False, self.machine(self.victim(e, r))
        with ThreadPoolExecutor(len(self.machines)) as pool:
            if r.random() < .5:
                self.switch_off(dead)
                self.say(e, f"{dead.name} is forced off")
            else:
                self.kill(e, [dead.name])
            sleep(r.choice([0, 1, 3.5]))
            others = [m for m in self.machines if m is not dead]
            list(pool.map(self.cycle, [e] * len(others), others, [Random(r.random()) for _ in others]))

    def f_umount_without_etcd(self, e: Episode, r: Random) -> None:
        machine = self.bystander(e, r)
        self.kill(e, self.etcds)
        with self.vacated(machine, r):
            self.unmount(e, machine)
            self.revive(e, self.etcds, 14)
            self.gw("up", self.c)

    def f_force_umount(self, e: Episode, r: Random) -> None:
        machine = self.machine(self.victim(e, r))
        self.killed.add(machine.name)
        self.facts["losses"].append([machine.number, now(), "mapped"])
        self.complete(e, machine, "umount -f", machine.helper("umount", "-f", machine.mount_point))

    def f_remount(self, e: Episode, r: Random) -> None:
        self.remount(e, self.bystander(e, r), r)

    def remount(self, e: Episode, machine: Machine, r: Random) -> None:
        with self.vacated(machine, r):
            self.complete(e, machine, "remount", machine.mount("remount,ro"))
            touch = sp.run(["timeout", "-s9", "35", "touch", f"{machine.mount_point}/w/h0"], capture_output=True, text=True)
            if e["single"] and "Read-only" not in touch.stderr:
                self.trouble("a read-only mount takes a change", touch.stderr)
            sleep(r.choice([0, 2]))
            self.complete(e, machine, "remount", machine.mount("remount,rw"))

    def f_second_mount(self, e: Episode, r: Random) -> None:
        """After `umount -l`, the old jobs go on with the old node, beside a new one on the same folder."""
        machine = self.bystander(e, r)
        e["twice"], old = machine.number, machine.daemon()[:1]
        self.complete(e, machine, "umount -l", machine.helper("umount", "-l", machine.mount_point))
        self.complete(e, machine, "mount", machine.mount())
        sleep(r.choice([0, 3]))
        with self.vacated(machine, r):
            deadline = now() + 30
            while {*old} & {*machine.processes()}:
                if now() > deadline:
                    return self.trouble("a detached node does not leave", str(e["what"])) if e["single"] else None
                sleep(.1)

    def f_power_off(self, e: Episode, r: Random) -> None:
        machine = self.machine(self.victim(e, r))
        threading.Timer(.1, self.switch_off, (machine,)).start()
        self.say(e, f"{machine.name} is forced off")
        self.cut(e, machine.name, [], r.choice([1, 4.8, 8]))  # a machine that is off refuses no connection

    def f_power_off_all(self, e: Episode, r: Random) -> None:
        e["single"] = False
        e["victims"] += range(len(self.machines))
        self.kill(e, ["store"] + self.masters + self.etcds)
        with ThreadPoolExecutor(len(self.machines)) as pool:
            list(pool.map(self.switch_off, self.machines))

    def f_failing_agent(self, e: Episode, r: Random) -> None:
        e["single"], e["unfenced"], self.refusals = False, True, r.choice([1, 3, 6])
        r.choice([self.f_cut_node, self.f_cut_masters, self.f_freeze, self.f_kill_three, self.f_pause_node])(e, r)
        sleep(3)
        self.refusals = 0
