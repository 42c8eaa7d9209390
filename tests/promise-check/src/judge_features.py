"""The part of the judge that reads the records of `features.py`."""
import collections
from typing import Any

from features import PAGE, Quota

Call = Any
UNSURE = {"EIO", "ENOTCONN", "ECONNABORTED", "ENOLCK", "NOREPLY"}
ERRORS = dict(charge="EDQUOT EEXIST", empty="ENOENT", cross="EXDEV", meddle="EPERM EEXIST ENOENT")
UNSYNCED_SECONDS = 6
DELETED_COUNTS_SECONDS = 10  # "a few seconds more"
CAN_SILENCE_ANY_NODE = {"cut_peers", "slow_peers"}


class Level:
    """A sum over slots, each of which is set at times."""

    def __init__(self, settings: list[tuple[float, str, int]]) -> None:
        self.steps, slots = [(0., 0)], collections.Counter[str]()
        for time, slot, amount in sorted(settings):
            slots[slot] = amount
            self.steps.append((time, slots.total()))

    def between(self, start: float, end: float) -> list[int]:
        return [x for time, x in self.steps if time <= start][-1:] + [x for time, x in self.steps if start < time <= end]


class Features:
    """Mixed into `Judge`."""

    def quota(self: Any, key: str, calls: list[Call]) -> None:
        for call in calls:
            if call.op == "cross" and not call.err:
                self.flag("quota: a name crosses the border", f"{key} {call.show(self.zero)}")
        entries = [x for x in calls if x.op in ("empty", "charge", "fsync")]
        slots = len({x.args[0] for x in entries})
        self.ledger(key, [x for x in entries if x.args[0].startswith("few")], Quota.FILES - 1, 0, DELETED_COUNTS_SECONDS)
        self.ledger(key, [x for x in entries if not x.args[0].startswith("few")] + [x for x in calls if x.op == "usage"], Quota.BYTES, (slots + 4) * PAGE, 0)

    def was_unheard(self: Any, call: Call) -> bool:
        return any(e["start"] - UNSYNCED_SECONDS < call.t1 and call.t0 < e["end"] and
                   (call.node in e["victims"] or not e["single"] or CAN_SILENCE_ANY_NODE & {*e["kinds"]}) for e in self.episodes)

    def ledger(self: Any, key: str, calls: list[Call], limit: int, overhead: int, lingers: float) -> None:
        """What is surely there must fit the limit, a refusal needs as much to be perhaps there, and a count lies between the two."""
        sure, heard, perhaps = [], [], []
        for call in (x for x in calls if x.op != "usage"):
            slot = call.args[0]
            if call.op == "empty":
                sure.append((call.t0, slot, 0))
                heard.append(sure[-1])
                if not call.err and lingers:  # the inode counts on, beside any new one of its name
                    faults_end = max([call.t1] + [e["end"] for e in self.episodes if e["start"] < call.t1 + lingers and call.t0 < e["end"]])
                    perhaps += [(call.t0, f"{slot} {call.t0}", 1), (faults_end + lingers, f"{slot} {call.t0}", 0)]
                if not call.err:
                    perhaps.append((call.t1, slot, 0))
            elif call.op == "charge" and call.err != "EEXIST":
                perhaps.append((call.t0, slot, call.args[1]))
                if call.err == "EDQUOT" and call.args[2] != "fallocate" or not call.err and call.args[2] == "write":
                    perhaps.append((call.t1, slot, call.res or 0))
            elif call.op == "fsync" and not call.err:
                sure.append((call.t1, slot, call.args[1]))
                if not self.was_unheard(call):
                    heard.append(sure[-1])
        least, most = Level(sure), Level(perhaps)
        time, peak = max(Level(heard).steps, key=lambda step: step[1])
        if peak > limit:
            self.flag("quota: the limit is exceeded", f"{key}: {peak} of {limit} at {time - self.zero:.3f}")
        for call in calls:
            if call.err == "EDQUOT" or call.op == "usage" and not call.err:
                low, high = min(least.between(call.t0, call.t1)), max(most.between(call.t0, call.t1)) + overhead
                text, fault = f"{key} {call.show(self.zero)}: from {low} to {high} of {limit}", "fault" if self.during(call) else "no fault"
                self.count["refusals by a quota" if call.err else "counts of a quota"] += 1
                if call.err and high <= limit:
                    self.flag(f"quota: refused though there is room ({fault})", text)
                elif not call.err and not low <= call.res <= high:
                    self.flag(f"quota: the count is wrong ({fault})", text)

    def sealed(self: Any, key: str, calls: list[Call]) -> None:
        """A state is the flag and the file's first word. No crash may undo a change of the flag."""
        self.expose([x for x in calls if x.args[:1] == ["write"]], lambda _: [])
        items = []
        for call in calls:
            may_have_acted = not call.err or call.err in UNSURE
            if call.op == "seal" and may_have_acted:
                items.append((call, None, lambda state, flag=call.args[0]: [(flag, state[1])], False))
            elif call.op == "meddle" and call.args[0] == "write" and may_have_acted:
                items.append((call, None, lambda state, word=call.args[1]: [] if state[0] else [(False, word)], False))
            elif call.op == "meddle" and call.err in (None, "EPERM") or call.op == "flag" and not call.err:
                flag = call.res if call.op == "flag" else bool(call.err)
                items.append((call, lambda state, flag=flag: state[0] == flag, None, True))
            elif call.op == "word" and not call.err:
                items.append((call, lambda state, word=call.res: state[1] == word, None, False))
        self.check("immutable", "", (False, 0), items)

    def relic(self: Any, key: str, calls: list[Call]) -> None:
        for call in calls:
            if call.op == "inspect" and call.res is False:
                self.flag("damaged data is believed", f"{key} {call.show(self.zero)}")

    def meets_rot(self: Any, call: Call) -> bool:
        return call.op == "inspect" and any(0 <= block - call.args[0] < call.args[1] and start < call.t1 and call.t0 < end for block, start, end in self.f["rot"])
