"""The independent check of fleet records, on constructed files."""

import json
from pathlib import Path

import pytest

from tframe_checker.fleet import ALIVE, FORMAT, RESUMED, SENT_SHORT, SESSIONS, FleetCheck


@pytest.mark.parametrize(("elapsed_ms", "expected"), [(200, []), (2100, ["outcome by timeout"])])
def test_open_call_of_an_interrupted_phase_is_a_violation_only_if_overdue(
    tmp_path: Path, elapsed_ms: int, expected: list[str]
) -> None:
    header = {"format": FORMAT, "run": "", "start_unix_ms": 0, "endpoint": 0, "epoch": 0, "ready_ms": 0}
    records = [SENT_SHORT, 0, 1, *[ALIVE, 100] * (elapsed_ms // 100), SESSIONS, 0, 1, 0, 0]
    path = tmp_path / "e0.tfr"
    path.write_bytes(json.dumps(header | {"timeout_ms": 1000}).encode() + b"\n" + bytes(records))
    check = FleetCheck([path], clock_tolerance_ms=100)
    assert [violation.promise for violation in check.violations] == expected


@pytest.mark.parametrize(("running_ms", "expected"), [(200, []), (2100, ["outcome by timeout"])])
def test_pause_until_the_end_of_a_phase_excuses_only_its_own_duration(
    tmp_path: Path, running_ms: int, expected: list[str]
) -> None:
    """An endpoint that resumes after its phase's end writes SESSIONS without another poll."""
    header = {"format": FORMAT, "run": "", "start_unix_ms": 0, "endpoint": 0, "epoch": 0, "ready_ms": 0}
    pause_of_12800_ms = [RESUMED, 0x80, 100]
    records = [SENT_SHORT, 0, 1, *[ALIVE, 100] * (running_ms // 100), *pause_of_12800_ms]
    records += [SESSIONS, 0, 1, 0, 0]
    path = tmp_path / "e0.tfr"
    path.write_bytes(json.dumps(header | {"timeout_ms": 1000}).encode() + b"\n" + bytes(records))
    check = FleetCheck([path], clock_tolerance_ms=100)
    assert [violation.promise for violation in check.violations] == expected
