"""The README's known issues and the expected failures in tests/known_bugs must agree."""

import re

from local_cluster import REPOSITORY


def test_manual_names_exactly_the_expected_failures():
    directory = REPOSITORY / "tests/known_bugs"
    test_names = set(re.findall(r'"(\w+)\.py', (directory / "test_known_bugs.py").read_text()))
    for path in set(directory.glob("test_*.py")) - {directory / "test_known_bugs.py"}:
        test_names.update(re.findall(r"^def test_(\w+)", path.read_text(), re.MULTILINE))
    page = (REPOSITORY / "README.md").read_text().partition("## Known issues")[2]
    test_cells = re.findall(r"\| ([^|]+) \|$", page, re.MULTILINE)

    assert set(re.findall(r"`(\w+)`", " ".join(test_cells))) == test_names
