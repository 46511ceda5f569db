"""The checker catches a transport that is broken on purpose, in a temporary copy of the source."""

import fcntl
import re
import shutil
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import pytest
import test_fallback
import test_faults
import test_incarnations

from tframe_checker.lab import Lab

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = REPOSITORY / "target/mutants"


class Mutation(NamedTuple):
    # Each patch is a file under crates/, a regular expression and its replacement.
    patches: list[tuple[str, str, str]]
    run_scenario: Callable[[Lab], None]
    broken_promise: str


MUTATIONS = {
    "deduplication": Mutation(
        [("tframe-proto/src/peer/inbox.rs", r"self\.inbox\.(accepted|confirmed)\.insert\(.*?\);", "")],
        partial(test_fallback.test_block_under_load, kind="drop_from_server", is_behind_nat=False),
        "exactly once",
    ),
    "checksum": Mutation(
        [("tframe-proto/src/wire/checksum.rs", r"hash_bytes\(.*?\)", "0")],
        partial(
            test_faults.test_impaired_link_delivers_every_message_once, corruption=0.002, application="pipe"
        ),
        "integrity",
    ),
    "receipt": Mutation(
        [
            (
                "tframe-proto/src/peer/inbox.rs",
                r"self\.inbox\.message_count \+= 1;",
                r"\g<0> self.confirm_message("
                "now, self.build_message_id(number, AckPolicy::Immediate), context);",
            )
        ],
        partial(
            test_incarnations.test_receiver_killed_with_unread_output_confirmed_only_what_it_printed,
            path="framed",
        ),
        "confirmed means received",
    ),
    "lease": Mutation(
        [("tframe-proto/src/peer/inbox.rs", r"self\.lease\.valid_until", "u64::MAX")],
        partial(
            test_incarnations.test_receiver_paused_across_sender_restart, path="framed", application="pipe"
        ),
        "no previous incarnation",
    ),
    "lease_of_a_lent_message": Mutation(
        [("tframe-proto/src/peer/inbox.rs", r"\(recipient\.read_clock\)\(\)", "0")],
        partial(
            test_incarnations.test_receiver_paused_across_sender_restart, path="framed", application="handler"
        ),
        "no previous incarnation",
    ),
}


def build_mutant(mutation: Mutation, directory: Path) -> Path:
    # Plain copies have new modification times, so cargo rebuilds them in the shared target directory.
    ignored = shutil.ignore_patterns("target", ".*", "checker")
    shutil.copytree(REPOSITORY, directory, ignore=ignored, copy_function=shutil.copy)
    for name, pattern, replacement in mutation.patches:
        path = directory / "crates" / name
        text, count = re.subn(pattern, replacement, path.read_text())
        assert count > 0, f"{pattern!r} no longer occurs in {name}; update the mutation"
        path.write_text(text)
    command = [
        "cargo",
        "build",
        "--offline",
        "--package",
        "tframe-cli",
        "--bins",
        "--example=handler_pipe",
        "--target-dir",
        str(TARGET_DIRECTORY),
    ]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    (directory / "examples").mkdir()
    shutil.move(TARGET_DIRECTORY / "debug/examples/handler_pipe", directory / "examples")
    return Path(shutil.move(TARGET_DIRECTORY / "debug/tframe", directory))


@pytest.mark.full
@pytest.mark.parametrize("name", MUTATIONS)
def test_checker_catches_the_mutation(lab: Lab, name: str) -> None:
    mutation = MUTATIONS[name]
    TARGET_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (TARGET_DIRECTORY / "mutation.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        lab.cluster.binary = build_mutant(mutation, lab.output_directory / "mutant")
    with pytest.raises(AssertionError, match=f"broken promise {mutation.broken_promise!r}") as failure:
        mutation.run_scenario(lab)
    lab.figures = {"report": re.findall("broken promise .*", str(failure.value))}
