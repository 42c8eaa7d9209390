"""From a test's exit status and output, says how it ended."""
import dataclasses, enum, re, typing


class Outcome(enum.Enum):
    PASSED = "passed"
    FAILED = "failed"
    SKIPPED = "skipped"
    #: The test of an open bug did not do what the bug's file says. It guards no fix, so the run goes on.
    REPORTED = "reported"


@dataclasses.dataclass(frozen=True)
class Verdict:
    outcome: Outcome
    words: str

    def leniently(self) -> "Verdict":
        return Verdict(Outcome.REPORTED, self.words) if self.outcome is Outcome.FAILED else self


Judge = typing.Callable[[int, str], Verdict]


def passed(words: str = "ok") -> Verdict:
    return Verdict(Outcome.PASSED, words)


def failed(words: str) -> Verdict:
    return Verdict(Outcome.FAILED, words)


def by_status(status: int, output: str) -> Verdict:
    return passed() if status == 0 else failed(f"status {status}")


def by_verdict(must_show: bool, may_show: bool) -> Judge:
    def judge(status: int, output: str) -> Verdict:
        # The status alone would not do: Python also exits with 1 on a syntax error.
        if status == 1 and "BUG SHOWN" in output.splitlines():
            return passed("ok, fails as expected") if must_show or may_show else failed("the bug shows")
        if status == 0 and "not shown" in output.splitlines():
            if must_show:
                return failed("an open bug lists it, but it no longer shows")
            return passed("ok, open but not shown this time" if may_show else "ok")
        if status == 0 and (reason := re.search(r"^skipped: (.*)", output, re.MULTILINE)):
            return Verdict(Outcome.SKIPPED, reason[1])
        return failed(f"no verdict (status {status})")

    return judge


def by_status_unless_shown(status: int, output: str) -> Verdict:
    return by_verdict(must_show=False, may_show=True)(status, output) if status else by_status(status, output)


def by_count(status: int, output: str) -> Verdict:
    """A name that matches nothing would pass too."""
    if status != 0:
        return by_status(status, output)
    if re.search(r"^test result: ok\. 0 passed; 0 failed; 1 ignored", output, re.MULTILINE):
        return Verdict(Outcome.SKIPPED, "it is marked `ignore`")
    return passed() if re.search(r"^test result: ok\. 1 passed", output, re.MULTILINE) else failed("no test ran")
