"""A queue that shared a busy test's cores, or took a failure for a pass, would spoil every other test unseen."""
import contextlib, io, pathlib, random, tempfile, unittest, unittest.mock

from . import running
from .catalogue import Test
from .needs import BadNeeds, Needs, Place
from .schedule import SHARERS, Schedule
from .usage import Usage
from .verdicts import Outcome, by_count, by_verdict


def replay(tests, cores, gigabytes):
    """Runs tests for just the seconds that they need. Yields the time, what starts, and all that is then running."""
    schedule, ends, now = Schedule(tests, range(cores), gigabytes), {}, 0
    while schedule.waiting or ends:
        started = [test for test, _ in schedule.starts()]
        ends.update({test: now + test.needs.seconds for test in started})
        yield now, started, schedule.running
        first = min(ends, key=ends.get)
        now = ends.pop(first)
        schedule.ended(first)


def starts(cores, *needs):
    tests = [Test(number, [], it) for number, it in enumerate(needs)]
    times = {test: now for now, started, _ in replay(tests, cores, 100) for test in started}
    return [times[test] for test in tests]


class Scheduling(unittest.TestCase):
    def test_every_test_runs_once_with_what_it_needs(self):
        for seed, cores in enumerate([1, 2, 3, 4, 7, 8, 32] * 3):
            pick = random.Random(seed).choice
            tests = [Test("", [], Needs(pick(["busy", "waits"]), pick([2, 4, 8]), pick(range(1, 99)), pick([1, 2, 9, 30]))) for _ in range(100)]
            ran = []
            for _, started, running in replay(tests, cores, 20):
                ran += started
                self.assertTrue(len(running) == 1 or sum(test.needs.gigabytes for test in running) <= 20)
                for test, own in running.items():
                    self.assertEqual(len(set(own)), min(test.needs.cores, cores))
                    for core in own:
                        users = sum(core in theirs for theirs in running.values())
                        self.assertLessEqual(users, SHARERS if test.needs.kind == "waits" else 1)
            self.assertCountEqual(ran, tests)

    def test_tests_that_wait_share(self):
        self.assertEqual(starts(2, *[Needs("waits", 2, 10)] * (SHARERS + 1)), [0] * SHARERS + [10])

    def test_builds_end_first_and_pins_and_open_bugs_wait_for_the_rest(self) -> None:
        kinds = [{"is_of_open_bug": True}, {"pins_pages": True}, {}, {"is_build": True}]
        tests = [Test("", [], Needs(cores=1, seconds=40 - 10 * number), **kind) for number, kind in enumerate(kinds)]
        self.assertEqual([(now, started) for now, started, _ in replay(tests, 8, 100)], [(0, tests[3:]), (10, tests[2:3]), (30, tests[1:2]), (60, tests[:1])])

    def test_short_tests_do_not_keep_a_wide_one_waiting(self):
        self.assertEqual(starts(8, Needs(seconds=50), Needs(cores=8, seconds=40), Needs(seconds=39)), [0, 50, 90])


class Judging(unittest.TestCase):
    def test_a_script_passes_only_with_the_verdict_that_its_bug_allows(self):
        endings = [(0, "not shown\n"), (1, "BUG SHOWN\n"), (1, "SyntaxError\n"), (0, ""), (-9, "not shown\n")]
        passes = lambda *listed: [by_verdict(*listed)(*ending).outcome is Outcome.PASSED for ending in endings]
        self.assertEqual(passes(False, False), [True, False, False, False, False])
        self.assertEqual(passes(True, False), [False, True, False, False, False])
        self.assertEqual(passes(False, True), [True, True, False, False, False])

    def test_a_script_that_cannot_run_here_is_skipped(self) -> None:
        outcome = lambda status: by_verdict(False, False)(status, "skipped: no filter\n").outcome
        self.assertEqual([outcome(0), outcome(2)], [Outcome.SKIPPED, Outcome.FAILED])

    def test_a_rust_test_must_have_run(self) -> None:
        endings = [(0, "ok. 1 passed; 0 failed; 0 ignored"), (0, "ok. 0 passed; 0 failed; 0 ignored"), (101, "ok. 1 passed; 0 failed; 0 ignored")]
        outcomes = [by_count(status, f"test result: {counts}").outcome for status, counts in endings]
        self.assertEqual(outcomes, [Outcome.PASSED, Outcome.FAILED, Outcome.FAILED])


class Running(unittest.TestCase):
    def run_queue(self, *tests: Test, is_strict: bool = False) -> tuple[bool, str]:
        self.runs = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        with unittest.mock.patch.object(running, "RUNS", self.runs), contextlib.redirect_stdout(io.StringIO()) as output:
            return running.run(list(tests), is_strict), output.getvalue()

    def shell(self, name: str, command: str, **more: object) -> Test:
        return Test(name, ["sh", "-c", command], Needs(cores=1), **more)

    def test_an_open_bug_fails_only_a_strict_run(self) -> None:
        passes = lambda is_open, is_strict: self.run_queue(self.shell("a", "false", is_of_open_bug=is_open), is_strict=is_strict)[0]
        self.assertEqual([passes(True, False), passes(True, True), passes(False, False)], [True, False, False])

    def test_a_build_unlocks_its_tests_only_if_it_succeeds(self) -> None:
        last_line = lambda command: self.run_queue(self.shell("build", command, unlocks=lambda: [self.shell("a", "false")]))[1].splitlines()[-1]
        self.assertEqual([last_line("true"), last_line("false")], ["1 passed, 1 failed, 0 skipped", "0 passed, 1 failed, 0 skipped"])

    def test_a_failure_keeps_its_evidence_and_ends_the_output(self) -> None:
        failing = self.shell("bad", 'echo last words; mkdir "$KEPT_LOGS"; echo WARN fenced >"$KEPT_LOGS/node-0.log"; false')
        output = self.run_queue(failing, self.shell("good", "true"))[1]
        self.assertRegex(output, r"failed: bad: status 1\n +last words\n +node-0: WARN fenced\n")
        self.assertCountEqual([path.name for path in self.runs.glob("*/*")], ["bad.log", "bad.daemons", "usage.tsv"])


class Comments(unittest.TestCase):
    def file(self, name, text):
        path = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()), name)
        path.write_text(text)
        return path

    def test_renewing_changes_only_one_tests_figures(self):
        path = self.file("a.rs", "#[test]\n// needs: cores=8 seconds=5\nfn one() {}\n#[test]\nfn one_more() {}\n")
        for function, usage in ("one", Usage(60, 1)), ("one_more", Usage(31, 10)):
            Place(path, function).renew(Place(path, function).needs(), usage)
        self.assertEqual(path.read_text(), "#[test]\n// needs: cores=8 seconds=60\nfn one() {}\n#[test]\n// needs: gigabytes=12\nfn one_more() {}\n")

    def test_a_misspelt_need_is_refused(self):
        self.assertRaises(BadNeeds, Place(self.file("a.py", "# needs: kind=idle\n")).needs)
