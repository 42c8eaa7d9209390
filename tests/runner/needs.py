"""What a test needs of the machine. It is written in a comment in the test's own source, such as `# needs: kind=busy cores=4 seconds=30`."""
import dataclasses, math, pathlib, re

COMMENT = r"[ ]*(?:#|//) needs:(.*)\n"


@dataclasses.dataclass(frozen=True)
class Needs:
    #: A `busy` test has its cores to itself. One that `waits` shares them.
    kind: str = "busy"
    cores: int = 4
    #: Not a limit: the longest tests start first.
    seconds: int = 30
    gigabytes: int = 2


class BadNeeds(Exception):
    pass


@dataclasses.dataclass(frozen=True)
class Place:
    """Where a test's needs are written: on the line above a Rust function, or else on a file's first line."""

    file: pathlib.Path
    function: str = None

    def find(self, text):
        """The match is the comment, or is empty and where the comment belongs."""
        if not self.function:
            return re.match(f"(?:{COMMENT})?", text)
        return re.search(rf"^(?:{COMMENT})?(?=[ ]*(?:pub )?fn {self.function}\()", text, re.MULTILINE)

    def written(self):
        found = self.find(self.file.read_text())
        words = found[1].split() if found and found[1] else []
        if bad := [word for word in words if not re.fullmatch(r"kind=(busy|waits)|(cores|seconds|gigabytes)=[1-9]\d*", word)]:
            raise BadNeeds(f"{self.file} needs `{bad[0]}`, which is none of kind=busy, kind=waits, cores=N, seconds=N and gigabytes=N.")
        return {key: value if key == "kind" else int(value) for key, value in (word.split("=") for word in words)}

    def needs(self, otherwise=Needs()):
        return dataclasses.replace(otherwise, **self.written())

    def renew(self, needs, usage):
        """Writes down what a run measured. Small differences are noise, and would change every file each time."""
        changes = {}
        if abs(usage.seconds - needs.seconds) > max(10, needs.seconds / 4):
            changes["seconds"] = math.ceil(usage.seconds)
        if not needs.gigabytes / 2 - 1 <= usage.gigabytes <= needs.gigabytes:
            changes["gigabytes"] = math.ceil(usage.gigabytes * 1.2)
        text = self.file.read_text()
        if changes and (found := self.find(text)):
            indent = re.match(" *", text[found.start():])[0]
            words = " ".join(f"{key}={value}" for key, value in (self.written() | changes).items())
            self.file.write_text(f"{text[:found.start()]}{indent}{'#' if self.file.suffix == '.py' else '//'} needs: {words}\n{text[found.end():]}")
