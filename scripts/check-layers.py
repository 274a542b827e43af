#!/usr/bin/env python3
"""Checks the layers of the code. It prints whatever breaks a rule, and exits with 1 if anything does.

- The crates under crates/protocol and crates/core depend on nothing that does I/O. crates/core/clippy.toml keeps the
  standard library's I/O out of the same crates.
- In the crates that `CYCLE_FILES_MAX` names, no more files than that depend on each other in a cycle. A file depends on
  those that it imports from, and on those whose `impl` blocks it calls, since a method needs no import.
"""

import json
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent

# For each folder of I/O-free crates, the folders whose crates they may use.
LAYERS = {"crates/protocol": {"crates/protocol"}, "crates/core": {"crates/protocol", "crates/core"}}

# The libraries that these crates may use. Add one only if they need no file, socket, thread or clock from it.
LIBRARIES = {
    "annotate-snippets",
    "arc-swap",
    "bytesize",
    "foldhash",
    "humantime",
    "lz4_flex", "minicbor",
    "postcard",
    "serde",
    "serde_bytes",
    "serde_json",
    "strsim",
    "strum",
    "thiserror",
    "toml",
    "tracing",
    "xxhash-rust",
    "zerocopy",
}
TEST_LIBRARIES = {"lzma-rs", "proptest", "rand"}

# For each crate, the most files that a cycle may have.
CYCLE_FILES_MAX = {"crates/access/pager": 8, "crates/access/paging": 8}

# A module's path within its crate.
Module = tuple[str, ...]
# For each module, the others that it depends on, each with the names that it uses there.
Graph = dict[Module, dict[Module, set[str]]]

USE = re.compile(r"^ *(pub(?:\([^)]*\))? )?use ([^;]*);", re.MULTILINE)
IMPL = re.compile(r"^impl(?:<[^>]*>)? (\w+)(?:<[^>]*>)? \{\n(.*?)^\}", re.MULTILINE | re.DOTALL)


def layer(crate: Path) -> str:
    """The folder that holds a crate's folder, relative to the repository."""
    return str(crate.parent).removeprefix(f"{ROOT}/")


def violations(package: dict[str, Any]) -> Iterator[str]:
    """Describes each dependency that a package of `cargo metadata` may not have."""
    own = layer(Path(package["manifest_path"]).parent)
    if own not in LAYERS:
        return
    for dependency in package["dependencies"]:
        name = dependency["name"]
        if "path" in dependency:
            other = layer(Path(dependency["path"]))
            if other not in LAYERS[own]:
                yield f"{package['name']} is in {own}, so it may not depend on {name}, which is in {other}"
        elif name not in LIBRARIES and not (dependency["kind"] == "dev" and name in TEST_LIBRARIES):
            yield f"{package['name']} is in {own}, so it may not depend on {name}, which is not listed as free of I/O"


def read_modules(crate: Path) -> dict[Module, str]:
    """The code of each file of a crate, without its comments and its tests."""
    modules = {}
    for file in (crate / "src").rglob("*.rs"):
        module = tuple(part for part in file.relative_to(crate / "src").with_suffix("").parts if part not in ("lib", "mod"))
        if "tests" not in module:
            modules[module] = re.sub(r"//.*", "", file.read_text().split("#[cfg(test)]\nmod tests {")[0])
    return modules


def expand(tree: str) -> Iterator[list[str]]:
    """The paths in a `use` declaration, such as `a::{b, c::{self, d}}`."""
    prefixes: list[list[str]] = [[]]
    path: list[str] = []
    for token in re.findall(r"\w+|[{},*]", re.sub(r" as \w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token not in ",}":
            path.append(token)
            continue
        elif path:
            yield prefixes[-1] + ([] if path == ["self"] else path)
        if token == "}":
            prefixes.pop()
        path = []


def imports(modules: dict[Module, str]) -> Iterator[tuple[Module, Module, str]]:
    """Each module, with one whose item it names, and that name. A re-export counts as the item that it stands for."""
    scopes = {
        module: {path[-1]: path for _, tree in USE.findall(code) for path in expand(tree)}
        for module, code in modules.items()
    }

    def resolve(module: Module, path: list[str]) -> tuple[Module, str] | None:
        first, rest = path[0], path[1:]
        inner = {"crate": (), "self": module, "super": module[:-1]}.get(first, (*module, first))
        if inner in modules:
            return resolve(inner, rest) if rest else None
        if (imported := scopes[module].get(first)) and imported[0] != first:
            return resolve(module, imported + rest)
        is_defined = re.search(rf"\b(fn|struct|enum|type|const|static|trait) {re.escape(first)}\b", modules[module])
        return (module, first) if is_defined or first == "*" else None

    for module, code in modules.items():
        body = USE.sub("", code)
        paths = [path for is_exported, tree in USE.findall(code) for path in expand(tree) if not is_exported]
        paths += [path.split("::") for path in re.findall(r"\w+(?:::\w+)*", body) if path.split("::")[0] in scopes[module] or "::" in path]
        for path in paths:
            if found := resolve(module, path):
                yield module, *found


@cache
def function_names() -> Counter[str]:
    """How many functions of the product have each name."""
    files = ROOT.glob("crates/**/*.rs")
    return Counter(name for file in files for name in re.findall(r"\bfn (\w+)", file.read_text()))


def method_calls(modules: dict[Module, str]) -> Iterator[tuple[Module, Module, str]]:
    """Each module, with one whose method it calls, and the method's name.

    A call counts if its receiver is `self` or is named after the type, or if no other function has that name of several words.
    """
    methods = [
        (module, owner, name)
        for module, code in modules.items()
        for owner, block in IMPL.findall(code)
        for name in re.findall(r"^    (?:pub\S* |pub\(in \S+ )?(?:const )?fn (\w+)", block, re.MULTILINE)
    ]
    for module, code in modules.items():
        calls = set(re.findall(r"(\w*)\s*(?:\.(?=\w+\()|::)(\w+)", code))
        for owner, block in IMPL.findall(code):
            calls |= {(owner, name) for name in re.findall(r"\b(?:self\s*\.(?=\w+\()|Self::)(\w+)", block)}
        names = {name for receiver, name in calls if not receiver[:1].isupper()}
        for home, owner, name in methods:
            is_distinct = function_names()[name] == 1 and "_" in name and not name.startswith("as_")
            if {(owner, name), (owner.lower(), name)} & calls or (is_distinct and name in names):
                yield module, home, f"{owner}::{name}"


def dependencies(modules: dict[Module, str]) -> Graph:
    graph: Graph = {module: {} for module in modules}
    for module, other, name in [*imports(modules), *method_calls(modules)]:
        if other != module:
            graph[module].setdefault(other, set()).add(name)
    return graph


def cycles(graph: Graph) -> set[frozenset[Module]]:
    """The largest sets of modules that all depend on each other, directly or not."""
    reach = {module: {module, *others} for module, others in graph.items()}
    for between in graph:
        for reached in reach.values():
            if between in reached:
                reached |= reach[between]
    return {frozenset(other for other in reach[module] if module in reach[other]) for module in graph}


def large_cycles(crate: str, most: int) -> Iterator[str]:
    """Describes each cycle of more than `most` files, with what each uses of the others."""
    graph = dependencies(read_modules(ROOT / crate))
    for cycle in cycles(graph):
        if len(cycle) > most:
            yield f"{len(cycle)} files of {crate} depend on each other, and at most {most} may:"
            for module in sorted(cycle):
                for other in sorted(cycle & graph[module].keys()):
                    yield f"  {'::'.join(module)} uses {'::'.join(other)}: {', '.join(sorted(graph[module][other]))}"


def main() -> int:
    command = ["cargo", "metadata", "--format-version=1", "--no-deps"]
    packages = json.loads(subprocess.check_output(command, cwd=ROOT))["packages"]
    found = [text for package in packages for text in violations(package)]
    layers = {layer(Path(package["manifest_path"]).parent) for package in packages}
    found += [f"{folder} has no crates; update {Path(__file__).name}" for folder in LAYERS if folder not in layers]
    found += [text for crate, most in CYCLE_FILES_MAX.items() for text in large_cycles(crate, most)]
    for text in found:
        print(text, file=sys.stderr)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
