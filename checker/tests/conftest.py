import json
import os
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tframe_checker.certificates import Authority
from tframe_checker.cluster import Cluster
from tframe_checker.lab import Lab


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--full", action="store_true", help="run every test at its full size")
    parser.addoption("--benchmark", action="store_true", help="run the benchmarks and enforce their targets")
    parser.addoption("--soak-minutes", type=float, default=0, help="run the soak test alone for this long")
    parser.addoption("--history", action="store_true", help="run the history check alone")
    parser.addoption("--capture-router", action="store_true", help="write router.pcapng for each test")
    parser.addoption(
        "--device", choices=["auto", "packet", "xdp"], default="auto", help="the endpoints' device"
    )
    parser.addoption(
        "--guests", type=Path, help="run the guest tests alone, with this output of guests/prepare"
    )
    parser.addoption(
        "--tls", action="store_true", help="require TLS of each endpoint that the checker starts"
    )
    parser.addoption("--seed", type=int, default=1, help="seed of loads, faults and impairments")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    def is_selected(item: pytest.Item) -> bool:
        if (item.get_closest_marker("guest") is None) != (config.option.guests is None):
            return False
        if (item.get_closest_marker("history") is not None) != config.option.history:
            return False
        is_soak = item.get_closest_marker("soak") is not None
        if is_soak or config.option.soak_minutes:
            return is_soak and config.option.soak_minutes > 0
        if config.option.benchmark:
            return item.get_closest_marker("benchmark") is not None
        return config.option.full or item.get_closest_marker("full") is None

    config.hook.pytest_deselected(items=[item for item in items if not is_selected(item)])
    items[:] = filter(is_selected, items)


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if "kernel" in metafunc.fixturenames:
        directory = metafunc.config.option.guests
        kernels = sorted(directory.resolve().glob("kernels/*")) if directory else []
        metafunc.parametrize("kernel", kernels, ids=[f"linux_{kernel.name}_" for kernel in kernels])


@pytest.fixture
def raise_priority() -> Iterator[None]:
    """Keeps other tests' CPU load out of a wall-clock limit. The test's processes inherit it."""
    niceness = os.getpriority(os.PRIO_PROCESS, 0)
    os.setpriority(os.PRIO_PROCESS, 0, -20)
    yield
    os.setpriority(os.PRIO_PROCESS, 0, niceness)


@pytest.fixture
def binary() -> Path:
    if "TFRAME" not in os.environ:
        pytest.exit("TFRAME is not set; start the tests with checker/run")
    return Path(os.environ["TFRAME"])


@pytest.fixture
def lab(request: pytest.FixtureRequest, binary: Path, tmp_path: Path) -> Iterator[Lab]:
    options = request.config.option
    with ExitStack() as resources:
        lab = Lab(
            Cluster(binary, tmp_path, options.seed, options.device),
            resources,
            options.full,
            options.benchmark,
            request.node.get_closest_marker("benchmark") is not None,
            options.capture_router,
        )
        if options.tls and request.node.get_closest_marker("own_credentials") is None:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            directory.chmod(0o755)
            lab.cluster.tls_settings = Authority(directory / "root").issue_shared_certificate()
        yield lab
        lab.cluster.close()
    if lab.figures:
        request.node.user_properties.append(("figures", json.dumps(round_figures(lab.figures))))


def round_figures(value: object) -> object:
    if isinstance(value, dict):
        return {key: round_figures(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [round_figures(each) for each in value]
    return round(value, 3) if isinstance(value, float) else value


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    terminalreporter.section("figures (wall-clock)")
    for report in terminalreporter.stats.get("", []):
        for name, value in getattr(report, "user_properties", []):
            if name == "figures":
                terminalreporter.line(f"{report.nodeid.removeprefix('tests/')} {value}")
    seed, device = terminalreporter.config.option.seed, terminalreporter.config.option.device
    mode = "full" if terminalreporter.config.option.full else "quick"
    if terminalreporter.config.option.guests:
        mode = "guests --full"
    if terminalreporter.config.option.history:
        mode = "history"
    if terminalreporter.config.option.tls:
        mode += " --tls"
    for report in terminalreporter.stats.get("failed", []):
        terminalreporter.line(f"replay: checker/run {mode} --seed {seed} --device {device} '{report.nodeid}'")
