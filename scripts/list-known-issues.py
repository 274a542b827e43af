#!/usr/bin/env python3
"""Lists every script that is expected to fail at the end of docs/known-issues.md. With --check it changes nothing."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PAGE = ROOT / "docs/known-issues.md"
MARK = "<!-- scripts/list-known-issues.py writes the rest. -->\n"
LOSSES = "Lost data and wrong answers"
# The folders of testing/regressions under each heading. A script marked `loss` comes under the first instead.
HEADINGS = {
    LOSSES: "",
    "Failures and links": "controller deaths fate fleet history library links record size",
    "Memory and programs": "gate idle memory outside paged pager pool shmem stock tracer",
    "Containers": "containers",
    "Storage and backups": "backups client clients disk mounts recover storage",
    "Services and commands": "move operator ops report services use",
}


def listing() -> str:
    heading_of = {folder: heading for heading, folders in HEADINGS.items() for folder in folders.split()}
    entries = dict.fromkeys(HEADINGS, "")
    for script in sorted(ROOT.glob("testing/regressions/*/*.py")):
        text = script.read_text()
        for sentence in re.findall(r"^# expected to fail(?: when (?:un)?traced)?: (.+)$", text, re.MULTILINE):
            heading = LOSSES if re.search(r"^# loss: ", text, re.MULTILINE) else heading_of[script.parent.name]
            entries[heading] += f"- {sentence} ([script](../{script.relative_to(ROOT)}))\n"
    return "".join(f"\n### {heading}\n\n{lines}" for heading, lines in entries.items() if lines)


def main() -> None:
    wanted = PAGE.read_text().partition(MARK)[0] + MARK + listing()
    if sys.argv[1:] != ["--check"]:
        PAGE.write_text(wanted)
    elif PAGE.read_text() != wanted:
        sys.exit("docs/known-issues.md is out of date: run scripts/list-known-issues.py")


if __name__ == "__main__":
    main()
