"""Selects recorded histories. Usage: select_histories.py INPUT_DIRECTORY OUTPUT_DIRECTORY"""

import gzip
import sys
import zlib
from pathlib import Path

MAX_HISTORY_BYTES = 250_000
SMALL_HISTORY_BUDGET_BYTES = 900_000


def main() -> None:
    input_directory, output_directory = map(Path, sys.argv[1:])
    features = {
        path.read_bytes(): set(path.with_suffix(".features").read_text().splitlines())
        for path in input_directory.glob("*.history")
    }
    ordered = sorted(features)
    # An engine that a test has abandoned leaves a prefix of another history.
    sizes = {
        history: size
        for history, successor in zip(ordered, [*ordered[1:], b""], strict=True)
        if features[history]
        and not successor.startswith(history)
        and (size := len(zlib.compress(history))) <= MAX_HISTORY_BYTES
    }
    selected: list[bytes] = []
    covered: set[str] = set()
    while True:
        best = max(sizes, key=lambda history: len(features[history] - covered) / sizes[history])
        if features[best] <= covered:
            break
        covered |= features[best]
        selected.append(best)
        del sizes[best]
    # Each small history comes from a test of one rule.
    remaining_bytes = SMALL_HISTORY_BUDGET_BYTES
    for history in sorted(sizes, key=sizes.__getitem__):
        remaining_bytes -= sizes[history]
        if remaining_bytes >= 0:
            selected.append(history)
    content = b"".join(len(history).to_bytes(4, "little") + history for history in selected)
    (output_directory / "0.3.0.gz").write_bytes(gzip.compress(content, mtime=0))
    (output_directory / "0.3.0-coverage.txt").write_text("\n".join(sorted(covered)) + "\n")
    feature_count = len(set().union(*features.values()))
    print(f"{len(selected)} histories cover {len(covered)} of {feature_count} features")


if __name__ == "__main__":
    main()
