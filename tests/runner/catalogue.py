"""Finds the tests: the scripts of bugs, the audit's short runs, the guests, and what cargo builds."""
import dataclasses, json, pathlib, re, subprocess, sys, typing

from .needs import Needs, Place

PROJECT = pathlib.Path(__file__).resolve().parent.parent.parent
ISOLATED = PROJECT / "scripts/isolated"
sys.path.append(str(PROJECT / "scripts"))
import journal


def by_status(status, output):
    return (True, "ok") if status == 0 else (False, f"status {status}")


@dataclasses.dataclass(eq=False)
class Test:
    name: str
    command: list
    needs: Needs
    #: None if the needs are not the test's own to renew.
    place: Place = None
    #: From the exit status and the output, says whether the test passed, and how.
    judge: typing.Callable = by_status
    folder: pathlib.Path = PROJECT
    environment: dict = dataclasses.field(default_factory=dict)


def by_verdict(must_show, may_show):
    def judge(status, output):
        # The status alone would not do: Python also exits with 1 on a syntax error.
        if status == 1 and "BUG SHOWN" in output.splitlines():
            return (True, "ok, fails as expected") if must_show or may_show else (False, "the bug shows")
        if status == 0 and "not shown" in output.splitlines():
            if must_show:
                return False, "an open bug lists it, but it no longer shows"
            return True, "ok, open but not shown this time" if may_show else "ok"
        return False, f"no verdict (status {status})"

    return judge


def scripts(programs):
    """Their rig isolates them."""
    issues = [bug.keys for bug in journal.bugs() if bug.is_known_issue]
    always, sometimes = ({name for keys in issues for name in keys.get(key, [])} for key in ("scripts", "races"))
    folder = PROJECT / "tests/bugs"
    environment = {"GLOCKWORKS": str(programs / "glockworks"), "PYTHONPATH": str(folder), "PYTHONDONTWRITEBYTECODE": "1"}
    for path in sorted(folder.glob("*/*.py")):
        judge, place = by_verdict(path.stem in always, path.stem in sometimes), Place(path)
        yield Test(f"bugs/{path.parent.name}/{path.stem}", [sys.executable, path], place.needs(), place, judge, environment=environment)


def output_of(*command, folder=PROJECT):
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


def audit_runs(programs):
    # With fewer than eight cores the audit lowers its load.
    needs = Needs(cores=8, seconds=100, gigabytes=4)
    for name in output_of(programs / "audit", "short", "--list"):
        yield Test(f"audit-short/{name}", [ISOLATED, programs / "audit", "short", name], needs)


def by_status_unless_shown(status: int, output: str) -> tuple[bool, str]:
    return by_verdict(must_show=False, may_show=True)(status, output) if status else by_status(status, output)


def guests(programs):
    """Each runs on both of Debian 12's kernels, in an emulated machine."""
    folder = PROJECT / "tests/guest"
    failing, racing = ({name for bug in journal.bugs() if bug.is_known_issue for name in bug.keys.get(key, [])} for key in ("guests", "races"))
    for path in sorted(folder.glob("*.sh")):
        for version in ["6.1", "6.12"]:
            name = f"{path.stem}/{version}"
            judge = by_verdict(must_show=True, may_show=False) if name in failing else by_status_unless_shown if name in racing else by_status
            yield Test(f"guest/{name}", [folder / "boot", version, programs / "glockworks", path], Place(path).needs(), judge=judge)


def by_count(status, output):
    """A name that matches nothing would pass too."""
    if status != 0:
        return by_status(status, output)
    if re.search(r"^test result: ok\. 0 passed; 0 failed; 1 ignored", output, re.MULTILINE):
        return True, "ok, ignored"
    return (True, "ok") if re.search(r"^test result: ok\. 1 passed", output, re.MULTILINE) else (False, "no test ran")


def tests_of(artifact):
    """A program's tests run together, unless its first line has needs. Then each runs alone, with those or with its own."""
    folder, root = pathlib.Path(artifact["manifest_path"]).parent, pathlib.Path(artifact["target"]["src_path"])
    kind, program = artifact["target"]["kind"][0], artifact["executable"]
    name = f"{folder.name}/{'lib' if kind == 'lib' else artifact['target']['name']}"
    if not Place(root).written():
        yield Test(name, [ISOLATED, program], Needs(), folder=folder)
        return
    listed = [line.removesuffix(": test") for line in output_of(program, "--list", folder=folder) if line.endswith(": test")]
    if not listed:
        sys.exit(f"{program} lists no tests.")
    for test in listed:
        *modules, function = test.split("::")
        files = [root.parent.joinpath(*modules).with_suffix(".rs"), root.parent.joinpath(*modules, "mod.rs")] if modules else []
        place = Place(next(filter(pathlib.Path.exists, files), root), function)
        command = [ISOLATED, program, "--exact", test, "--nocapture"]
        yield Test("/".join([name, *modules, function]), command, place.needs(Place(root).needs()), place, by_count, folder)


def rust_tests(profile):
    cargo = ["cargo", "test", "--workspace", "--locked", "--offline", "--profile", profile]
    for message in map(json.loads, output_of(*cargo, "--quiet", "--no-run", "--message-format=json-render-diagnostics")):
        if message.get("executable") and message["profile"]["test"]:
            yield from tests_of(message)
    yield Test("doc-tests", [*cargo, "--doc", "--no-fail-fast"], Needs())


def own_tests():
    yield Test("runner", [sys.executable, "-B", "-m", "unittest", "runner.own_tests"], Needs(cores=1, seconds=5), folder=PROJECT / "tests")
