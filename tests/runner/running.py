"""Runs tests side by side as the schedule allows, and reports on them."""
import dataclasses, os, pathlib, re, shutil, subprocess, sys, tempfile, time

from .catalogue import PROJECT, Test
from .schedule import Schedule
from .usage import Meter, Usage

#: Far beyond what any test needs. It turns a hang into a failure.
LIMIT_SECONDS = 900
#: The rest is left to the page cache.
SHARE_OF_MEMORY = 0.8


@dataclasses.dataclass
class Result:
    test: Test
    passed: bool
    verdict: str
    log: pathlib.Path
    usage: Usage

    def lines(self):
        return self.log.read_text(errors="replace").splitlines()

    def complaints(self):
        """The last warnings of a script's daemons."""
        logs = sorted(daemons_logs(self.log).glob("*"))
        return [f"{log.stem}: {line}" for log in logs for line in re.findall(r".*(?:WARN|ERROR|panicked).*", log.read_text(errors="replace"))[-5:]]


def daemons_logs(log):
    return log.with_suffix(".daemons")


def choose(tests, words):
    """A word chooses the tests that have it as a whole part, or several parts, of their names."""
    is_meant = lambda word, test: f"/{word.replace('::', '/')}/" in f"/{test.name}/"
    if unknown := [word for word in words if not any(is_meant(word, test) for test in tests)]:
        sys.exit(f"No test or group of tests is called {unknown[0]}.")
    return [test for test in tests if not words or any(is_meant(word, test) for word in words)]


def available_gigabytes():
    return int(re.search(r"MemAvailable: *(\d+)", pathlib.Path("/proc/meminfo").read_text())[1]) / (1 << 20)


def side_by_side(tests, logs):
    """Yields each test's result as it ends."""
    machine, meter, running = os.sched_getaffinity(0), Meter(), {}
    schedule = Schedule(tests, machine, available_gigabytes() * SHARE_OF_MEMORY)
    # A test that lowers its load on a small machine must not take its own few cores for that.
    environment = {**os.environ, "TEST_MACHINE_CORES": str(len(machine))}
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
        is_late = lambda child: time.monotonic() - running[child][2] > LIMIT_SECONDS
        while not (ended := [child for child in running if child.poll() is not None or is_late(child)]):
            time.sleep(0.05)
        for child in ended:
            test, log, began = running.pop(child)
            if child.returncode is None:
                child.kill()
                passed, verdict = False, f"it did not end in {LIMIT_SECONDS} s"
            else:
                passed, verdict = test.judge(child.returncode, log.read_text(errors="replace"))
            schedule.ended(test)
            yield Result(test, passed, verdict, log, meter.take(child.pid, time.monotonic() - began))


def run(tests, renew=False):
    """Returns whether all passed."""
    (PROJECT / "target/test-runs").mkdir(parents=True, exist_ok=True)
    logs = pathlib.Path(tempfile.mkdtemp(prefix=time.strftime("%Y-%m-%d-%H%M%S-"), dir=PROJECT / "target/test-runs"))
    logs.chmod(0o755)
    began, failures = time.monotonic(), []
    with (logs / "usage.tsv").open("w", buffering=1) as table:
        print("test", "kind", "cores", "ended at", "seconds", "processor seconds", "gigabytes", "verdict", sep="\t", file=table)
        for count, result in enumerate(side_by_side(tests, logs), 1):
            test, usage = result.test, result.usage
            figures = (f"{figure:.1f}" for figure in (time.monotonic() - began, usage.seconds, usage.processor_seconds, usage.gigabytes))
            print(test.name, test.needs.kind, test.needs.cores, *figures, result.verdict, sep="\t", file=table)
            print(f"{count:3}/{len(tests)} {usage.seconds:4.0f} s  {test.name:54}  {'' if result.passed else 'FAILED: '}{result.verdict}", flush=True)
            if len(tests) == 1:
                print("".join(f"    {line}\n" for line in result.lines()), end="")
            if not result.passed:
                failures.append(result)
                continue
            result.log.unlink()
            shutil.rmtree(daemons_logs(result.log), ignore_errors=True)
            if renew and test.place:
                test.place.renew(test.needs, usage)
    # Last, since the end of a long log is often all that its reader is shown.
    for result in failures:
        print(f"\nfailed: {result.test.name}: {result.verdict}", *(line[:200] for line in result.lines()[-25:] + result.complaints()), f"All of it: {result.log}", sep="\n    ")
    print(f"\nThis took {time.monotonic() - began:.0f} s. What each test used is in {logs / 'usage.tsv'}")
    print("".join(f"failed: {result.test.name}\n" for result in failures), end="")
    print(f"{len(tests) - len(failures)} passed, {len(failures)} failed")
    return not failures
