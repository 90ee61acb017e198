"""Every link in the manual leads to a file, and to a heading if it names one."""

import re
import tempfile
import unittest
from pathlib import Path

from cluster import ROOT


def prose_of(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors_of(page: Path) -> set[str]:
    """Spells each heading as GitHub does."""
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links_of(page: Path) -> list[str]:
    broken = []
    for link in re.findall(r"\]\((?!https?:)([^)]+)\)", prose_of(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            broken.append(link)
    return broken


class ManualLinksTest(unittest.TestCase):
    def test_no_link_is_broken(self) -> None:
        pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), ROOT / "journal/README.md"]
        broken = [f"{page.name}: {link}" for page in pages for link in broken_links_of(page)]
        self.assertEqual(broken, [])

    def test_a_missing_file_or_heading_is_noticed(self) -> None:
        page = Path(self.enterContext(tempfile.TemporaryDirectory())) / "page.md"
        page.write_text("# A node's `log`\n[a](page.md#a-nodes-log) [b](#gone) [c](gone.md)\n")
        self.assertEqual(broken_links_of(page), ["#gone", "gone.md"])
