"""Expected failures, for the bugs that the README lists."""

import pytest


class BrokenPromiseError(AssertionError):
    """The promise under test does not hold. A failed set-up raises something else."""


def require_promise(is_kept: object, description: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(description)


def expect_failure(journal_name: str, *, is_race: bool = False) -> pytest.MarkDecorator:
    """Marks a test that fails in require_promise, because of journal/bugs/{journal_name}.md."""
    reason = f"journal/bugs/{journal_name}.md"
    return pytest.mark.xfail(raises=BrokenPromiseError, strict=not is_race, reason=reason)
