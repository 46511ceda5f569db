"""`doctor`, `ping` and `fleet run` give the right verdict, and accept a service's settings."""

import json
import shutil
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.network import PORT, TAGGED, Host, Network


def run_doctor(lab: Lab, host: Host, arguments: str) -> tuple[str | None, dict[str, dict[str, Any]]]:
    """Returns the mode, and the last finding of each check."""
    output = host.namespace.run_command(f"{lab.cluster.binary} doctor --json {arguments}", statuses=(0, 1))
    assert output, "doctor printed no findings"
    diagnosis = json.loads(output)
    return diagnosis["mode"], {finding["check"]: finding for finding in diagnosis["findings"]}


def write_config(lab: Lab, text: str) -> Path:
    path = lab.output_directory / "service.toml"
    path.write_text(text)
    return path


@pytest.mark.own_credentials
def test_doctor_accepts_a_file_that_drops_capabilities(lab: Lab) -> None:
    network = lab.create_network()
    server = lab.cluster.start_process("server", network.hosts[1])
    path = write_config(lab, "drop_capabilities = true")
    mode, findings = run_doctor(lab, network.hosts[0], f"{server.address} --config {path}")
    assert mode == "tagged", findings
    assert "failure" not in {finding["verdict"] for finding in findings.values()}


def test_doctor_names_its_own_allowed_subnets(lab: Lab) -> None:
    network = lab.create_network()
    server = lab.cluster.start_process("server", network.hosts[1])
    path = write_config(lab, f'allowed_subnets = ["{network.hosts[0].address}/32"]')
    mode, findings = run_doctor(lab, network.hosts[0], f"{server.address} --config {path}")
    assert (mode, findings["subnets"]["verdict"]) == (None, "failure")
    assert "kernel tcp" not in findings


@pytest.mark.own_credentials
def test_doctor_finds_a_black_hole_on_kernel_tcp(lab: Lab) -> None:
    network = lab.create_network()
    network.hosts[0].namespace.set_sysctl("net.ipv4.tcp_mtu_probing", 0)
    network.router.run_command("ethtool -K port0 gro off")
    network.set_rules("black_hole", "meta length > 1400 drop")
    server = lab.cluster.start_process("server", network.hosts[1])
    mode, findings = run_doctor(lab, network.hosts[0], f"{server.address} --tcp-only")
    assert (mode, findings["kernel tcp"]["verdict"]) == (None, "failure")
    assert "MTU" in findings["kernel tcp"]["fix"]


@pytest.mark.own_credentials
def test_doctor_finds_a_black_hole_on_the_return_path(lab: Lab) -> None:
    network = lab.create_network()
    network.set_rules("black_hole", f"ip daddr {network.hosts[0].address} meta length > 1400 drop")
    server = lab.cluster.start_process("server", network.hosts[1])
    finding = run_doctor(lab, network.hosts[0], f"{server.address} --tcp-only")[1]["kernel tcp"]
    require_promise(finding["verdict"] == "failure", finding["detail"])


@pytest.mark.parametrize(("limit", "expected_detail"), [(100_000, "chunk frames"), (4000, "not tested")])
@pytest.mark.own_credentials
def test_doctor_tests_tags_below_the_peers_size_limit(lab: Lab, limit: int, expected_detail: str) -> None:
    network = lab.create_network()
    network.set_rules("tags", f"{TAGGED} drop")
    config = f"[limits]\nmax_message_bytes = {limit}"
    server = lab.cluster.start_process("server", network.hosts[1], config=config)
    finding = run_doctor(lab, network.hosts[0], server.address)[1]["long messages"]
    assert finding["verdict"] == "warning"
    assert expected_detail in finding["detail"]


@pytest.mark.own_credentials
def test_ping_names_the_new_owner_of_an_address(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    former = cluster.start_process("former", network.hosts[1])
    command = [str(cluster.binary), "ping", former.address, "--count", "1000", "--interval-ms", "20"]
    lab.start_program(network.hosts[0].namespace, command, "ping.log")
    log_path = lab.output_directory / "ping.log"
    cluster.wait_until(lambda: "to former" in log_path.read_text(), 10, "answer from former")
    assert cluster.terminate_process(former) == 0
    cluster.start_process("latter", network.hosts[1])
    cluster.wait_until(lambda: "to latter" in log_path.read_text(), 10, "answer from latter")


def run_fleet_machine(lab: Lab, network: Network, start_s: int, options: str) -> None:
    """Runs the first of two machines, which must exit with status 0."""
    hosts = ",".join(host.address for host in network.hosts)
    network.hosts[0].namespace.run_command(
        f"{lab.cluster.binary} fleet run --hosts {hosts} --start {start_s} --duration-s 1 --timeout-ms 500"
        f" --output {lab.output_directory}/records {options}"
    )


@pytest.mark.parametrize("config", ["drop_capabilities = true", 'metrics_address = "127.0.0.1:9400"'])
def test_fleet_accepts_a_services_settings(lab: Lab, config: str) -> None:
    options = f"--endpoints 2 --rounds 2 --no-baseline --config {write_config(lab, config)}"
    run_fleet_machine(lab, lab.create_network(), int(time.time()) + 1, options)


def start_fleet_machine(lab: Lab, network: Network, host: Host, options: str) -> subprocess.Popen[bytes]:
    hosts = ",".join(each.address for each in network.hosts)
    arguments = f"fleet run --hosts {hosts} --rate 100 --long-share 0 --output {lab.output_directory}/records"
    command = [str(lab.cluster.binary), *f"{arguments} {options}".split()]
    return lab.start_program(host.namespace, command, f"machine{host.index}.log")


@pytest.mark.parametrize("mode", ["", "--emulator"], ids=["direct", "emulator"])
def test_fleet_serves_metrics_on_the_host_in_every_framed_phase(lab: Lab, mode: str) -> None:
    network, incarnations = lab.create_network(), set()
    path = write_config(lab, 'metrics_address = "127.0.0.1:9400"')
    options = f"{mode} --start {int(time.time()) + 2} --duration-s 1 --timeout-ms 500 --config {path}"
    machine = start_fleet_machine(lab, network, network.hosts[0], f"{options} --rounds 20 --no-baseline")

    def has_served_two_phases() -> bool:
        assert machine.poll() is None
        # The port is closed between phases, which also truncates a response.
        with suppress(ConnectionError, ValueError):
            page = network.hosts[0].namespace.fetch_page(9400, "/status")
            incarnations.add(json.loads(page.partition("\r\n\r\n")[2])["incarnation"])
        return len(incarnations) == 2

    lab.cluster.wait_until(has_served_two_phases, 30, "status of two framed phases")


def test_fleet_applies_allowed_subnets_to_real_addresses_behind_the_emulator(lab: Lab) -> None:
    """The first machine allows only the second, so the third connects to the second alone."""
    network = lab.create_network(3)
    options = f"--emulator --no-baseline --start {int(time.time()) + 2} --duration-s 60"
    for host in network.hosts:
        # The second subnet has every emulated address, and no real one.
        subnets = [f"{network.hosts[1].address}/32", "10.0.0.0/16"] if host.index == 0 else []
        path = lab.output_directory / f"machine{host.index}.toml"
        path.write_text(f'metrics_address = "127.0.0.1:9400"\nallowed_subnets = {json.dumps(subnets)}')
        start_fleet_machine(lab, network, host, f"{options} --config {path}")

    def list_peer_names(host: Host) -> set[str]:
        with suppress(ConnectionRefusedError):
            page = host.namespace.fetch_page(9400, "/status")
            return {peer["name"] for peer in json.loads(page.partition("\r\n\r\n")[2])["peers"]}
        return set()

    expected = {"fleet-0", "fleet-2"}
    lab.cluster.wait_until(lambda: expected <= list_peer_names(network.hosts[1]), 30, "allowed sessions")
    lab.cluster.run_for(0.5)
    assert "fleet-2" not in list_peer_names(network.hosts[0])


def test_fleet_skips_a_phase_that_ends_while_its_endpoint_starts(lab: Lab) -> None:
    """The framed phase ends after 2.5 s, and a framed endpoint needs 300 ms to become ready."""
    network, start_s = lab.create_network(), int(time.time()) - 1
    time.sleep(max(0, start_s + 2.25 - time.time()))
    run_fleet_machine(lab, network, start_s, "--endpoints 3")
    paths = list(lab.output_directory.glob("records/*.tfr"))
    assert len(paths) <= 3, f"an endpoint has a file for the phase that had ended: {paths}"


def test_endpoint_binds_under_valgrind(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    command = f"valgrind --quiet --tool=none {lab.cluster.binary} pipe --tcp-only --bind {host.address}:7000"
    with host.namespace.enter():
        result = subprocess.run(command.split(), input=b"", capture_output=True, check=True, timeout=120)
    assert json.loads(result.stdout)["event"] == "ready"


def test_commands_use_the_address_of_a_host_name_that_answers(lab: Lab) -> None:
    host = lab.create_network(1).hosts[0]
    config = 'metrics_address = "127.0.0.1:9400"'
    lab.cluster.start_process("server", host, config=config, bound_address="127.0.0.1")
    hosts_path, script_path = lab.output_directory / "hosts", lab.output_directory / "with-hosts"
    hosts_path.write_text("::1 service\n127.0.0.1 service\n")
    script_path.write_text(f'mount --bind {hosts_path} /etc/hosts\nexec "$@"\n')
    for arguments in (f"ping --count 1 service:{PORT}", f"doctor service:{PORT}", "stat --json service:9400"):
        host.namespace.run_command(f"unshare --mount sh -e {script_path} {lab.cluster.binary} {arguments}")


def test_fleet_does_not_count_the_session_of_another_program(lab: Lab) -> None:
    network = lab.create_network()
    options = f"--no-baseline --start {int(time.time()) + 3} --duration-s 4 --timeout-ms 1000"
    machines = [start_fleet_machine(lab, network, host, options) for host in network.hosts]
    namespace, peer = network.hosts[0].namespace, network.hosts[1].address
    lab.cluster.wait_until(lambda: namespace.can_connect(peer, 7000), 10, "listener")
    namespace.run_command(f"{lab.cluster.binary} ping --tcp-only --count 1 {peer}:7000")
    assert [machine.wait(60) for machine in machines] == [0, 0]
    command = f"{lab.cluster.binary} fleet merge --json {lab.output_directory}/records"
    sessions = json.loads(namespace.run_command(command))["sessions"]
    assert sessions["stayed_framed"] + sessions["used_tcp"] == 2, sessions


def test_command_reports_its_error_at_the_limit_on_threads(lab: Lab) -> None:
    binary = shutil.copy(lab.cluster.binary, lab.resources.enter_context(tempfile.TemporaryDirectory()))
    Path(binary).parent.chmod(0o755)
    command = f"setpriv --reuid=1003 prlimit --nproc=1 {binary} pipe --bind 127.0.0.1:0 --config /absent"
    result = subprocess.run(command.split(), capture_output=True, text=True, check=False, timeout=60)
    assert (result.returncode, result.stderr[:6]) == (1, "error:"), result.stderr
