#!/usr/bin/env python3
"""Checks that each relative link in a directory's Markdown files names a file and a heading."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path


def read_prose(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_dead_links(root: Path) -> Iterator[str]:
    for page in sorted(root.rglob("*.md")):
        for link in re.findall(r"\]\(([^):]+)\)", read_prose(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                yield f"{page}: dead link {link}"


if __name__ == "__main__":
    sys.exit("\n".join(find_dead_links(Path(sys.argv[1]))) or None)
