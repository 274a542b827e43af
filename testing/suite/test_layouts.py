"""Pins what one release passes to another to the version by which they tell each other apart.

Messages are positional and shared memory has no names, so a reader of another layout gets wrong values and no error.
"""

import hashlib
import re

import pytest
from cases import ROOT

# A type that is encoded, from its attributes to its end. rustfmt puts that at the start of a line.
ENCODED = re.compile(
    r"^#\[derive\([^)]*\b(?:Serialize|IntoBytes)\b[^)]*\)\]\n(?:#.*\n|//.*\n)*(?:.*[;}]$|(?s:.*?)^(?:}|\);))",
    re.MULTILINE,
)
MESSAGES = [
    "protocol/wire/src/**/*.rs",
    "core/control-state/src/report/**/*.rs",
    "host/controller/src/*.rs",
    "host/controller/src/raft/**/*.rs",
    "host/net/src/**/*.rs",
]
# These files place words in shared memory by their code, so all of that counts.
SHARED_MEMORY = ["protocol/wire/src/control_page.rs", "protocol/wire/src/pool.rs"]
SAVED_STATE = [
    "host/checkpoint/src/*.rs",
    "access/pager/src/supervise/will.rs",
    "access/pager/src/trace/moving/*.rs",
    "access/paging/src/bequest/*.rs",
]

# For each version: its file, its constant, its sources of types and of code, and the digest at each of its values.
PINS = [
    ("protocol/wire/src/lib.rs", "PROTOCOL_VERSION", MESSAGES, SHARED_MEMORY, {7: "b413e7685c985074"}),
    ("host/checkpoint/src/lib.rs", "STATE_VERSION", SAVED_STATE, [], {2: "86e8f3ca405a38e8"}),
]


def digest(types: list[str], code: list[str]) -> str:
    """Covers the encoded types in the first texts and all of the others, but no comment, spacing or unit test."""
    parts = sorted(item for text in types for item in ENCODED.findall(text))
    parts += [text.partition("#[cfg(test)]")[0] for text in code]
    return hashlib.sha256(re.sub(r"//.*|\s", "", "\n".join(parts)).encode()).hexdigest()[:16]


def read(patterns: list[str]) -> list[str]:
    found = [sorted((ROOT / "crates").glob(pattern)) for pattern in patterns]
    assert all(found), f"one of {patterns} has gone"
    return [file.read_text() for files in found for file in files]


@pytest.mark.in_quick
@pytest.mark.parametrize(("file", "constant", "types", "code", "pins"), PINS, ids=[pin[1] for pin in PINS])
def test_a_layout_changes_only_with_its_version(
    file: str, constant: str, types: list[str], code: list[str], pins: dict[int, str]
) -> None:
    (version,) = re.findall(rf"const {constant}: \w+ = (\d+);", read([file])[0])
    found = digest(read(types), read(code))
    assert pins.get(int(version)) == found, (
        f"what {constant} covers now has the digest {found}. If a layout has changed and version {version} is released, "
        "raise the version and say so in the changelog. Then pin that digest in testing/suite/test_layouts.py"
    )


@pytest.mark.in_quick
def test_the_digest_sees_fields_and_their_order_and_nothing_else() -> None:
    text = "#[derive(Debug, Serialize)]\npub enum Call {\n    /// Asks.\n    Ask { a: u8 },\n    Tell,\n}\n\nfn f() {}\n"
    changes = [("u8", "u16"), ("    Tell,\n", ""), ("    /// Asks.\n", "    First,\n"), ("Asks", "Begs"), ("f()", "g()")]
    differs = [digest([text.replace(*change)], []) != digest([text], []) for change in changes]
    assert differs == [True, True, True, False, False]
