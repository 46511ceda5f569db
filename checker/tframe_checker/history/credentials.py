"""Credentials that all processes share, and the replacement of their root."""

import time
from pathlib import Path

from ..certificates import Authority

# An endpoint adopts files that are unchanged at two of its polls.
RELOAD_S = 2


class RotatingCredentials:
    def __init__(self, directory: Path) -> None:
        self._authority = Authority(directory / "credentials")
        self.settings = self._authority.issue_shared_certificate()
        self.rotation_count = 0

    def _replace_files(self, contents: dict[str, str]) -> None:
        for name, text in contents.items():
            temporary_path = self._authority.directory / "temporary"
            temporary_path.write_text(text)
            temporary_path.replace(self._authority.directory / name)
        time.sleep(RELOAD_S)

    def rotate_root(self) -> None:
        """Adds a root, moves to a certificate of it and removes the old root, which replaces every path."""
        self.rotation_count += 1
        successor = Authority(self._authority.directory / f"root{self.rotation_count}")
        successor.issue_shared_certificate()
        root = successor.root_path.read_text()
        self._replace_files({"root.pem": self._authority.root_path.read_text() + root})
        self._replace_files(
            {name: (successor.directory / name).read_text() for name in ("shared.key", "shared.pem")}
        )
        self._replace_files({"root.pem": root})
