#!/usr/bin/env python3
"""Checks that the manual's links lead somewhere, and that the commands and options that it mentions exist.

Prints one line for each error, and returns 1 if there is any.
"""

import os
import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parents[1]
REFERENCE = ROOT / "docs/reference.md"
SOURCES = ("crates", "examples", "packaging", "scripts", "tests", "tools", "Makefile")

FENCE = re.compile(r"^```.*?^```$", re.MULTILINE | re.DOTALL)
INDENTED = re.compile(r"(?<=\n\n)(?: {4}.*\n)+")
SPAN = re.compile(r"`([^`]+)`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
PAGE = re.compile(r"(?<![\w/-])(?:\.\./)*(docs/[\w/-]+\.md)(?:#([\w-]+))?")
OPTION = re.compile(r"(?<![\w-])--[a-z][a-z-]*[a-z]")
# A command ends where the shell would end it, or where the command line of another program begins.
COMMAND = re.compile(r"(?:^\s*(?:\$ )?|[\"(] ?|(?:&&|\|\||if|until|=0) )cutline (.*?)(?=$|[|;&#\")]| -- )")

# The options of other programs, which the manual names on their own. `cutline run` translates those of the launchers.
FOREIGN_OPTIONS = {
    "launchers": """--allow-run-as-root --app --chdir --cpu-bind --depth --distribution --export --gmca --hint
        --het-group --kill-on-bad-exit --line-buffer --mca --mpi --no-kill --no-transfer --nodelist
        --ntasks-per-socket --quiet --tag-output --unbuffered""",
    "sbatch": "--mem",
    "an MPI's configure": "--enable-debug --with-device --with-libfabric",
    "the test tools": "--run-ignored",
}


def blank(match: re.Match[str]) -> str:
    """Removes the text, and keeps the numbers of the lines."""
    return "\n" * match[0].count("\n")


def place(file: Path, text: str, offset: int) -> str:
    line = text.count("\n", 0, offset) + 1
    return f"{file.relative_to(ROOT)}:{line}"


@cache
def anchors(page: Path) -> set[str]:
    """The names that GitHub gives to the page's headings."""
    found: set[str] = set()
    for heading in re.findall(r"^#+ (.*)", FENCE.sub("", page.read_text()), re.MULTILINE):
        name = base = re.sub(r"[^\w -]", "", LINK.sub("", heading).lower()).replace(" ", "-")
        repeats = 0
        while name in found:
            repeats += 1
            name = f"{base}-{repeats}"
        found.add(name)
    return found


def fault_of(target: Path, anchor: str | None) -> str | None:
    if not target.exists():
        return "there is no such file"
    if anchor and target.suffix == ".md" and anchor not in anchors(target):
        return "that page has no such heading"
    return None


def broken_links(page: Path) -> Iterator[str]:
    prose = SPAN.sub(blank, FENCE.sub(blank, page.read_text()))
    for link in LINK.finditer(prose):
        if re.match(r"[a-z]+:", link[1]):
            continue
        path, _, anchor = unquote(link[1]).partition("#")
        if fault := fault_of(page.parent / path if path else page, anchor):
            yield f"{place(page, prose, link.start())}: {link[1]}: {fault}"


def source_files() -> Iterator[Path]:
    for source in (ROOT / name for name in SOURCES):
        if source.is_file():
            yield source
        for folder, folders, files in os.walk(source):
            folders[:] = [name for name in folders if name not in ("target", "__pycache__")]
            # A patch names the pages of the tree that it applies to.
            yield from (Path(folder, name) for name in files if not name.endswith(".patch"))


def missing_pages(source: Path) -> Iterator[str]:
    text = source.read_text(errors="replace") if source.is_file() else ""
    for page in PAGE.finditer(text):
        if fault := fault_of(ROOT / page[1], page[2]):
            yield f"{place(source, text, page.start())}: {page[1]}: {fault}"


@cache
def commands() -> dict[str, set[str]]:
    """Each command of the reference, such as `node off`, with its options."""
    sections = re.findall(
        r"^### `cutline ([a-z]+(?:[ -][a-z]+)*).*?$(.*?)(?=^#|\Z)", REFERENCE.read_text(), re.MULTILINE | re.DOTALL
    )
    found = {
        name: set(OPTION.findall(" ".join(re.findall(r"^\| `([^`]*)`", body, re.MULTILINE))))
        for name, body in sections
    }
    return found | {"help": set(), "--help": set(), "--version": set()}


def code(text: str) -> Iterator[tuple[int, str, bool]]:
    """Each line of a block and each span in backquotes, with its offset and whether it is a span."""
    for block in (*FENCE.finditer(text), *INDENTED.finditer(text)):
        for line in re.finditer(r".+", block[0]):
            yield block.start() + line.start(), line[0], False
    for span in SPAN.finditer(FENCE.sub(lambda block: " " * len(block[0]), text)):
        yield span.start(), span[1].replace("\n", " "), True


def unknown_words(line: str, is_span: bool) -> Iterator[str]:
    foreign = set(" ".join(FOREIGN_OPTIONS.values()).split())
    for command in COMMAND.finditer(line):
        name = next((name for name in commands() if f"{command[1].strip()} ".startswith(f"{name} ")), None)
        if name is None:
            yield f"cutline {command[1].strip()}"
            continue
        known = commands()[name] | (foreign if name == "run" else {name})
        yield from (f"cutline {name} {option}" for option in OPTION.findall(command[1]) if option not in known)
    if is_span and line.startswith("--"):
        known = foreign.union(commands(), *commands().values())
        yield from (option for option in OPTION.findall(line) if option not in known)


def unknown_commands(page: Path) -> Iterator[str]:
    text = page.read_text()
    for offset, line, is_span in code(text):
        for words in unknown_words(line, is_span):
            yield f"{place(page, text, offset)}: {words}: this is not in docs/reference.md"


def main() -> int:
    pages = [ROOT / name for name in ("README.md", "CONTRIBUTING.md", "CHANGELOG.md")]
    pages += sorted((ROOT / "docs").rglob("*.md"))
    errors = [error for page in pages for error in (*broken_links(page), *unknown_commands(page))]
    errors += [error for source in source_files() for error in missing_pages(source)]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
