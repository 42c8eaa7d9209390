"""Decides which tests start, and on which cores. It starts nothing itself."""
import collections

#: How many tests that wait may have one core.
SHARERS = 3


class Schedule:
    def __init__(self, tests, cores, gigabytes):
        self.cores, self.gigabytes = sorted(cores), gigabytes
        self.waiting, self.running = [], {}
        self.add(tests)

    def add(self, tests: list) -> None:
        # One that must run alone goes first, or the whole machine would later drain for it.
        self.waiting = sorted([*self.waiting, *tests], key=lambda test: (test.stage, test.needs.gigabytes <= self.gigabytes, -test.needs.seconds))

    def starts(self):
        """The tests that can start now, each with its cores.

        Within a stage they go longest first. Once one has to wait, the cores and memory that come free are kept for it,
        and later ones may only join cores that are shared already."""
        started, is_held_up = [], False
        for test in list(self.waiting):
            is_short_of_memory = self.running and sum(it.needs.gigabytes for it in [test, *self.running]) > self.gigabytes
            if is_short_of_memory or any(it.stage < test.stage for it in [self.waiting[0], *self.running]):
                break
            if cores := self.cores_for(test, may_take_free_cores=not is_held_up):
                self.waiting.remove(test)
                self.running[test] = cores
                started.append((test, cores))
            else:
                is_held_up = True
        return started

    def ended(self, test):
        del self.running[test]

    def cores_for(self, test, may_take_free_cores):
        load = collections.Counter()
        for other, cores in self.running.items():
            load.update(dict.fromkeys(cores, 1 if other.needs.kind == "waits" else SHARERS))
        shared = sorted((core for core in self.cores if 0 < load[core] < SHARERS), key=load.get) if test.needs.kind == "waits" else []
        free = [core for core in self.cores if not load[core]] if may_take_free_cores else []
        wanted = min(test.needs.cores, len(self.cores))
        return sorted((shared + free)[:wanted]) if len(shared + free) >= wanted else None
