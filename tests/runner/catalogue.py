"""Finds the tests: the scripts of bugs, the audit's short runs, the guests, and what cargo builds."""
import dataclasses, enum, json, os, pathlib, re, subprocess, sys, typing

from .needs import Needs, Place
from .verdicts import Judge, by_count, by_status, by_status_unless_shown, by_verdict

PROJECT = pathlib.Path(__file__).resolve().parent.parent.parent
ISOLATED = PROJECT / "scripts/isolated"
sys.path.append(str(PROJECT / "scripts"))
import journal


class Stage(enum.IntEnum):
    """Each begins when all earlier ones have ended."""

    #: They take the memory's bandwidth and the disk from tests that judge time, whatever cores they have.
    BUILDS = enum.auto()
    TESTS = enum.auto()
    #: Every daemon goes by the whole machine's count of pinned pages.
    PINS = enum.auto()
    #: They cannot fail the run, so they must not disturb those that can.
    OPEN_BUGS = enum.auto()


@dataclasses.dataclass(eq=False)
class Test:
    name: str
    command: list
    needs: Needs
    #: None if the needs are not the test's own to renew.
    place: Place | None = None
    judge: Judge = by_status
    folder: pathlib.Path = PROJECT
    environment: dict = dataclasses.field(default_factory=dict)
    #: It shows a bug that is not fixed, and so guards no fix.
    is_of_open_bug: bool = False
    #: For a build: finds the tests that can run once it has succeeded.
    unlocks: typing.Callable[[], list["Test"]] = list
    is_build: bool = False
    pins_pages: bool = False

    @property
    def stage(self) -> Stage:
        return Stage.BUILDS if self.is_build else Stage.OPEN_BUGS if self.is_of_open_bug else Stage.PINS if self.pins_pages else Stage.TESTS


Tests = typing.Iterator[Test]


def listed_by_open_bugs(key: str) -> set[str]:
    return {name for bug in journal.bugs() if bug.is_known_issue for name in bug.keys.get(key, [])}


def scripts(programs: pathlib.Path) -> Tests:
    """Their rig isolates them."""
    always, sometimes = listed_by_open_bugs("scripts"), listed_by_open_bugs("races")
    folder = PROJECT / "tests/bugs"
    environment = {"GLOCKWORKS": str(programs / "glockworks"), "PYTHONPATH": str(folder), "PYTHONDONTWRITEBYTECODE": "1"}
    for path in sorted(folder.glob("*/*.py")):
        judge, place = by_verdict(path.stem in always, path.stem in sometimes), Place(path)
        yield Test(f"bugs/{path.parent.name}/{path.stem}", [sys.executable, path], place.needs(), place, judge,
                   environment=environment, is_of_open_bug=path.stem in always | sometimes,
                   pins_pages=bool(re.search(r"^from pins import", path.read_text(), re.MULTILINE)))


def output_of(*command: object, folder: pathlib.Path = PROJECT) -> list[str]:
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


def audit_runs(programs: pathlib.Path) -> Tests:
    # With fewer than eight cores the audit lowers its load.
    needs = Needs(cores=8, seconds=100, gigabytes=4)
    for name in output_of(programs / "audit", "short", "--list"):
        yield Test(f"audit-short/{name}", [ISOLATED, programs / "audit", "short", name], needs)


def guests(programs: pathlib.Path) -> Tests:
    """Each runs on both of Debian 12's kernels, in an emulated machine. One that an open bug lists checks promises too, so it can always fail the run."""
    folder = PROJECT / "tests/guest"
    failing, racing = listed_by_open_bugs("guests"), listed_by_open_bugs("races")
    for path in sorted(folder.glob("*.sh")):
        for version in ["6.1", "6.12"]:
            name = f"{path.stem}/{version}"
            judge = by_verdict(must_show=True, may_show=False) if name in failing else by_status_unless_shown if name in racing else by_status
            yield Test(f"guest/{name}", [folder / "boot", version, programs / "glockworks", path], Place(path).needs(), judge=judge)


def of_programs(programs: pathlib.Path) -> list[Test]:
    """All that need only `glockworks` and `audit`."""
    return [*scripts(programs), *audit_runs(programs), *guests(programs)]


def tests_of(artifact: dict, stories: set[str]) -> Tests:
    """A program's tests run together, but for those of open bugs. If its first line has needs, each runs alone, with those or with its own."""
    folder, root = pathlib.Path(artifact["manifest_path"]).parent, pathlib.Path(artifact["target"]["src_path"])
    kind, program = artifact["target"]["kind"][0], artifact["executable"]
    name = f"{folder.name}/{'lib' if kind == 'lib' else artifact['target']['name']}"
    alone = [line.removesuffix(": test") for line in output_of(program, "--list", folder=folder) if line.endswith(": test")]
    is_story = lambda test: any(f"::{test}".endswith(f"::{story}") for story in stories)
    usual = Place(root).needs()
    if not Place(root).written():
        alone, usual = list(filter(is_story, alone)), Needs(cores=1, seconds=5)
        yield Test(name, [ISOLATED, program, "--exact", *(f"--skip={test}" for test in alone)], Needs(), folder=folder)
    elif not alone:
        sys.exit(f"{program} lists no tests.")
    for test in alone:
        *modules, function = test.split("::")
        files = [root.parent.joinpath(*modules).with_suffix(".rs"), root.parent.joinpath(*modules, "mod.rs")] if modules else []
        place = Place(next(filter(pathlib.Path.exists, files), root), function)
        command = [ISOLATED, program, "--exact", test, "--nocapture"]
        yield Test("/".join([name, *modules, function]), command, place.needs(usual), place, by_count, folder, is_of_open_bug=is_story(test))


def cargo_test(profile: str) -> list[str]:
    return ["cargo", "test", "--workspace", "--locked", "--offline", "--profile", profile]


def rust_tests(profile: str) -> Tests:
    stories = listed_by_open_bugs("stories")
    for message in map(json.loads, output_of(*cargo_test(profile), "--quiet", "--no-run", "--message-format=json-render-diagnostics")):
        if message.get("executable") and message["profile"]["test"]:
            yield from tests_of(message, stories)
    yield Test("doc-tests", [*cargo_test(profile), "--doc", "--no-fail-fast"], Needs())


def builds(programs: pathlib.Path, profile: str) -> Tests:
    """Each has stretches on few cores, so they run side by side on all of them."""
    # The queue runs as root, and what is built should belong to whoever has the checkout.
    owner = PROJECT.stat()
    make = ["setpriv", f"--reuid={owner.st_uid}", f"--regid={owner.st_gid}", "--keep-groups", "make", "--no-print-directory"]
    offline, first = {"CARGO_NET_OFFLINE": "true"}, 10_000
    shared = Needs(kind="waits", cores=len(os.sched_getaffinity(0)), seconds=first, gigabytes=6)
    yield Test("build", [*make, "build"], shared, environment=offline, is_build=True, unlocks=lambda: of_programs(programs))
    yield Test("build-tests", [*make, "build-tests"], shared, environment=offline, is_build=True, unlocks=lambda: list(rust_tests(profile)))
    yield Test("lint", [*make, "lint"], shared, environment=offline, is_build=True)


def own_tests() -> Tests:
    yield Test("runner", [sys.executable, "-B", "-m", "unittest", "runner.own_tests"], Needs(cores=1, seconds=5), folder=PROJECT / "tests")
