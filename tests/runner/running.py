"""Runs tests side by side as the schedule allows, and reports on them."""
import collections, dataclasses, os, pathlib, re, shutil, subprocess, sys, tempfile, time, typing

from .catalogue import Test
from .schedule import Schedule
from .usage import Meter, Usage
from .verdicts import Outcome, Verdict, failed

#: Outside the checkout, so that a failure's evidence outlives a clone.
RUNS = pathlib.Path("/var/tmp/glockworks-test-runs")
#: Far beyond what any test needs. It turns a hang into a failure.
LIMIT_SECONDS = 900
#: The rest is left to the page cache.
SHARE_OF_MEMORY = 0.8
#: A commit that has passed must pass again. `make fuzz` has fresh seeds.
SEEDS = {"PROPTEST_RNG_SEED": "1"}


@dataclasses.dataclass
class Result:
    test: Test
    verdict: Verdict
    log: pathlib.Path
    usage: Usage

    def lines(self) -> list[str]:
        return self.log.read_text(errors="replace").splitlines()

    def complaints(self) -> list[str]:
        """The last warnings of a script's daemons."""
        logs = sorted(daemons_logs(self.log).glob("*"))
        return [f"{log.stem}: {line}" for log in logs for line in re.findall(r".*(?:WARN|ERROR|panicked).*", log.read_text(errors="replace"))[-5:]]

    def summary(self) -> str:
        return f"{self.verdict.outcome.value}: {self.test.name}: {self.verdict.words}"


def daemons_logs(log: pathlib.Path) -> pathlib.Path:
    return log.with_suffix(".daemons")


def choose(tests: list[Test], words: list[str]) -> list[Test]:
    """A word chooses the tests that have it as a whole part, or several parts, of their names."""
    is_meant = lambda word, test: f"/{word.replace('::', '/')}/" in f"/{test.name}/"
    if unknown := [word for word in words if not any(is_meant(word, test) for test in tests)]:
        sys.exit(f"No test or group of tests is called {unknown[0]}.")
    return [test for test in tests if not words or any(is_meant(word, test) for word in words)]


def available_gigabytes() -> float:
    return int(re.search(r"MemAvailable: *(\d+)", pathlib.Path("/proc/meminfo").read_text())[1]) / (1 << 20)


def side_by_side(schedule: Schedule, logs: pathlib.Path) -> typing.Iterator[Result]:
    """Yields each test's result as it ends. Tests may be added to the schedule meanwhile."""
    meter, running = Meter(), {}
    # A test that lowers its load on a small machine must not take its own few cores for that.
    environment = {**SEEDS, **os.environ, "TEST_MACHINE_CORES": str(len(schedule.cores))}
    while schedule.waiting or running:
        for test, cores in schedule.starts():
            log = logs / f"{test.name.replace('/', '.')}.log"
            # Not a pipe, which a program that cannot be killed would hold open.
            with log.open("a") as output:
                child = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *test.command], cwd=test.folder,
                                         env=environment | test.environment | {"KEPT_LOGS": str(daemons_logs(log))},
                                         stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            meter.watch(child.pid)
            running[child] = test, log, time.monotonic()
        limit = lambda test: max(LIMIT_SECONDS, test.needs.seconds)
        is_late = lambda child: time.monotonic() - running[child][2] > limit(running[child][0])
        while not (ended := [child for child in running if child.poll() is not None or is_late(child)]):
            time.sleep(0.05)
        for child in ended:
            test, log, began = running.pop(child)
            if child.returncode is None:
                child.kill()
                verdict = failed(f"it did not end in {limit(test)} s")
            else:
                verdict = test.judge(child.returncode, log.read_text(errors="replace"))
            schedule.ended(test)
            yield Result(test, verdict, log, meter.take(child.pid, time.monotonic() - began))


def run(tests: list[Test], is_strict: bool, renew: bool = False) -> bool:
    """Returns whether none failed. Only in a strict run can the test of an open bug fail."""
    RUNS.mkdir(exist_ok=True)
    logs = pathlib.Path(tempfile.mkdtemp(prefix=time.strftime("%Y-%m-%d-%H%M%S-"), dir=RUNS))
    logs.chmod(0o755)
    schedule = Schedule(tests, os.sched_getaffinity(0), available_gigabytes() * SHARE_OF_MEMORY)
    began, total, results = time.monotonic(), len(tests), collections.defaultdict(list)
    with (logs / "usage.tsv").open("w", buffering=1) as table:
        print("test", "kind", "cores", "ended at", "seconds", "processor seconds", "gigabytes", "verdict", sep="\t", file=table)
        for count, result in enumerate(side_by_side(schedule, logs), 1):
            test, usage = result.test, result.usage
            if test.is_of_open_bug and not is_strict:
                result.verdict = result.verdict.leniently()
            outcome = result.verdict.outcome
            results[outcome].append(result)
            words = ("" if outcome is Outcome.PASSED else f"{outcome.name}: ") + result.verdict.words
            figures = (f"{figure:.1f}" for figure in (time.monotonic() - began, usage.seconds, usage.processor_seconds, usage.gigabytes))
            print(test.name, test.needs.kind, test.needs.cores, *figures, words, sep="\t", file=table)
            print(f"{count:3}/{total} {usage.seconds:4.0f} s  {test.name:54}  {words}", flush=True)
            if total == 1:
                print("".join(f"    {line}\n" for line in result.lines()), end="")
            if outcome is Outcome.PASSED:
                result.log.unlink()
                shutil.rmtree(daemons_logs(result.log), ignore_errors=True)
                unlocked = test.unlocks()
                schedule.add(unlocked)
                total += len(unlocked)
                if renew and test.place:
                    test.place.renew(test.needs, usage)
    print(f"\nThis took {time.monotonic() - began:.0f} s. What each test used, and all the output of those that did not pass, is in {logs}")
    report(results)
    return not results[Outcome.FAILED]


def report(results: dict[Outcome, list[Result]]) -> None:
    """Failures come last, since the end of a long log is often all that its reader is shown."""
    failures = results[Outcome.FAILED]
    for result in results[Outcome.SKIPPED] + results[Outcome.REPORTED]:
        print(result.summary())
    for result in failures:
        print(f"\n{result.summary()}", *(line[:200] for line in result.lines()[-25:] + result.complaints()), f"All of it: {result.log}", sep="\n    ")
    print("".join(f"failed: {result.test.name}\n" for result in failures), end="")
    if reported := len(results[Outcome.REPORTED]):
        print(f"{reported} tests of open bugs did not do as listed. That fails only `make bugs`, so they count as skipped.")
    print(f"{len(results[Outcome.PASSED])} passed, {len(failures)} failed, {len(results[Outcome.SKIPPED]) + reported} skipped")
