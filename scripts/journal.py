"""Reads the journal's files. Each begins with TOML between two lines of `+++`, and tests/bugs/README.md explains a bug's keys."""
import dataclasses, pathlib, tomllib

PROJECT = pathlib.Path(__file__).resolve().parent.parent
JOURNAL = PROJECT / "journal"


@dataclasses.dataclass
class Entry:
    path: pathlib.Path
    title: str
    keys: dict

    @property
    def is_known_issue(self):
        return self.keys.get("status") in ("open", "limit")


class BadEntry(Exception):
    pass


def read(path):
    text = path.read_text()
    front, found, body = text.removeprefix("+++\n").partition("\n+++\n")
    title = body.lstrip().partition("\n")[0]
    if not (text.startswith("+++\n") and found and title.startswith("# ")):
        raise BadEntry(f"{path.relative_to(PROJECT)} must begin with its keys between two lines of +++, and then a title.")
    try:
        return Entry(path, title.removeprefix("# "), tomllib.loads(front))
    except tomllib.TOMLDecodeError as error:
        raise BadEntry(f"The keys of {path.relative_to(PROJECT)} are not TOML: {error}") from None


def decisions():
    return [read(path) for path in sorted(JOURNAL.glob("*.md")) if path.name != "README.md"]


def bugs():
    return [read(path) for path in sorted(JOURNAL.glob("bugs/*.md"))]
