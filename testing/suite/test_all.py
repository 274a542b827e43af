"""The verdict on a test that conftest.py has run."""

import re

import pytest
from cases import Case
from sandbox import Outcome


def test(case: Case, outcome: Outcome, is_strict: bool) -> None:
    # Python itself exits with 1 on an uncaught error, so the status alone is no verdict.
    bug = outcome.status == 1 and case.kind == "script" and re.search(r"^BUG.*", outcome.output, re.MULTILINE)
    is_open = "expected to fail" in case.marks
    if bug and is_open:
        pytest.xfail(case.marks["expected to fail"])
    if bug:
        pytest.fail(bug[0], pytrace=False)
    if outcome.status:
        panics = re.findall(r"^thread '.* panicked at .*(?:\n(?!stack backtrace).*){0,4}", outcome.output, re.MULTILINE)
        pytest.fail(f"status {outcome.status}: " + "\n".join(panics or [outcome.output.strip()[-500:]]), pytrace=False)
    if is_open and "race" not in case.marks:
        advice = "its bug did not show: delete `# expected to fail` if it is fixed, or add `# race`"
        if is_strict:
            pytest.fail(advice, pytrace=False)
        pytest.skip(advice)
