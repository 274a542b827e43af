"""Finds every test of the repository, as a command to run."""

import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MARKS = "expected to fail(?: when (?:un)?traced)?|race|variants|alone|timing|(?:un)?traced only|both ways|one way|guest only"
IMPORT = r"^\s*(?:from|import) (?:regressions\.\w+\.)?(\w+)"


@dataclass(eq=False)
class Case:
    """One test. docs/contributing/testing.md describes its `marks`."""

    name: str
    kind: str
    command: list[str]
    folder: Path = ROOT
    env: dict[str, str] = field(default_factory=dict)
    marks: dict[str, str] = field(default_factory=dict)
    seconds_max: int = 600

    @property
    def is_unit(self) -> bool:
        """Whether it runs within one process, and starts no rack."""
        return self.kind == "rust" and not self.name.startswith(("fatewire/cluster::", "cargo/"))


def find(build: Path, profile: str) -> tuple[str, list[Case]]:
    """The binary and the tests. `build` holds the JSON messages of Cargo's build of the workspace and its tests."""
    built = [message for line in build.read_text().splitlines() if (message := json.loads(line)).get("executable")]
    binary = next(it["executable"] for it in built if it["target"]["name"] == "fatewire" and not it["profile"]["test"])
    cases = [*scripts(ROOT / "testing/regressions", binary), *cargo_cases(profile, Path(binary).parents[1])]
    for it in built:
        if it["profile"]["test"]:
            package, source = Path(it["manifest_path"]).parent, Path(it["target"]["src_path"])
            cases += rust_tests(it["executable"], package, it["target"]["name"], source)
    return binary, cases


def scripts(folder: Path, binary: str) -> Iterator[Case]:
    """Every Python file in the folders of `folder`, but for the helpers that others import."""
    texts = {file: file.read_text() for file in sorted(folder.glob("*/**/*.py"))}
    imported = set(re.findall(IMPORT, "\n".join(texts.values()), re.MULTILINE))
    for file in folder.glob("*/**/*.sh"):
        raise ValueError(f"{file} would never run, since a regression script must be a Python file")
    for file, text in texts.items():
        if file.stem in imported:
            continue
        marks = dict(re.findall(rf"^# ({MARKS}): (.+)$", text, re.MULTILINE))
        if os.environ.get("CONTROL") == "1":
            marks = {mark: reason for mark, reason in marks.items() if not mark.startswith("expected to fail")}
        if "guest only" in marks:
            marks["ignored"] = f"it runs only under testing/guest/guest: {marks['guest only']}"
        name = str(file.relative_to(folder).with_suffix(""))
        for variant in ["", *marks.get("variants", "").split()]:
            env = {"FATEWIRE": os.environ.get("FATEWIRE", binary), "FATEWIRE_SRC": str(ROOT)}
            env["PYTHONPATH"] = str(ROOT / "testing")
            env |= dict(setting.split("=") for setting in variant.split(",") if setting)
            yield Case(f"{name}:{variant}".rstrip(":"), "script", [sys.executable, "-B", str(file)], ROOT, env, marks)


def rust_tests(executable: str, package: Path, target: str, source: Path) -> Iterator[Case]:
    """The tests in one of Cargo's test programs, whose root module is `source`."""

    def listed(*options: str) -> list[str]:
        text = subprocess.check_output([executable, "--list", "--format=terse", *options], text=True)
        return re.findall(r"^(.+): test$", text, re.MULTILINE)

    marks: dict[str, dict[str, str]] = {}
    for file in source.parent.rglob("*.rs"):
        for comments, function in re.findall(r"((?:// .+\n\s*)+)#\[test\]\s*fn (\w+)", file.read_text()):
            marks[function] = dict(re.findall(rf"// ({MARKS}): (.+)", comments))
    ignored = listed("--ignored")
    for test in listed():
        own = {"ignored": "it is marked #[ignore]"} if test in ignored else marks.get(test.split("::")[-1], {})
        name = f"{package.name}/{target if source.parent.name != 'src' else source.stem}::{test}"
        yield Case(name, "rust", [executable, "--exact", test], package, {"CARGO_MANIFEST_DIR": str(package)}, own)


def cargo_cases(profile: str, target: Path) -> Iterator[Case]:
    """The tests that need Cargo, which runs as the checkout's owner so that root leaves no file in `target`."""
    cargo = ["setpriv", f"--reuid={ROOT.stat().st_uid}", f"--regid={ROOT.stat().st_gid}", "--clear-groups", "cargo"]
    marks = {"first": "a build would starve other tests, and hold up their syncs"}
    examples = [*cargo, "test", "--workspace", "--locked", "--doc", "--profile", profile]
    yield Case("cargo/doc-tests", "rust", examples, marks=marks)
    first_command = ["sh", "-c", '"$@" build --release --locked && "$0" demo', str(target / "release/fatewire")]
    yield Case("cargo/release-build-runs-the-demo", "rust", [*first_command, *cargo], marks=marks, seconds_max=3600)
