"""Mutual TLS between real processes, with certificates from openssl."""

import base64
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from tframe_checker.certificates import KEY_OPTIONS, Authority, run_openssl
from tframe_checker.daemon import Daemon
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import by_address, by_name, mix_lengths
from tframe_checker.network import HOST_INTERFACE, Host, Network
from tframe_checker.payload import encode_payload
from tframe_checker.record import CONFIRMED_FRAMED, CONFIRMED_TCP, Outcome

pytestmark = pytest.mark.own_credentials

UNAUTHENTICATED = Outcome("failed", "unauthenticated", "no")
# Each is also its endpoint's name.
CLIENT, SERVER = "urn:secret-client", "urn:secret-server"
BACK_ENDS = {"framed": "", "chunks": "tags = false", "fallback": "tcp_only = true", "daemon": ""}
STATUS_PORT = 9100
STATUS_CONFIG = f'metrics_address = "127.0.0.1:{STATUS_PORT}"'


@pytest.fixture
def authority() -> Iterator[Authority]:
    with tempfile.TemporaryDirectory() as directory:
        yield Authority(Path(directory) / "root")


def start_pair(lab: Lab, network: Network, configs: list[str], daemon: Daemon | None = None) -> Pair:
    """The server attaches to daemon, if there is one."""
    client = lab.cluster.start_process(CLIENT, network.hosts[0], config=configs[0])
    if daemon:
        server = daemon.start_client(SERVER, config=configs[1])
    else:
        server = lab.cluster.start_process(SERVER, network.hosts[1], config=configs[1])
    return Pair(client, server, by_address(server), by_name(client))


def issue_pair(authority: Authority, config: str = "", key_options: str = KEY_OPTIONS) -> list[str]:
    names = {"client": CLIENT, "server": SERVER}
    return [authority.issue_certificate(stem, name, key_options) + config for stem, name in names.items()]


def run_tframe(
    lab: Lab, host: Host, arguments: str, config: str, wrapper: str = ""
) -> subprocess.CompletedProcess[str]:
    path = lab.output_directory / "command.toml"
    path.write_text(config)
    command = [*wrapper.split(), str(lab.cluster.binary), *arguments.split(), "--config", str(path)]
    with host.namespace.enter():
        return subprocess.run(command, input="", capture_output=True, text=True, check=False, timeout=60)


@pytest.mark.parametrize("back_end", BACK_ENDS)
def test_capture_has_no_payload_and_no_name(lab: Lab, authority: Authority, back_end: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    daemon = Daemon(lab, network.hosts[1]) if back_end == "daemon" else None
    capture, path = lab.start_capture(network.hosts[0].namespace, "capture", "-i", HOST_INTERFACE)
    pair = start_pair(lab, network, issue_pair(authority, BACK_ENDS[back_end]), daemon)
    messages = []
    for length in (100, 5000, 300_000):
        for sender, destination in pair.directions:
            index = cluster.send(sender, destination, length)
            expected = CONFIRMED_TCP if back_end == "fallback" else CONFIRMED_FRAMED
            assert cluster.wait_for_outcome(index) == expected
            messages.append(base64.b64decode(encode_payload(index, length)))
    for process, expected_principal in ((pair.client, SERVER), (pair.server, CLIENT)):
        status = cluster.run_pipe_command(process, command="status")
        assert [peer["principal"] for peer in status["peers"]] == [expected_principal]
    cluster.wait_until(lambda: path.stat().st_size > sum(map(len, messages)), 10, "complete capture")
    capture.terminate()
    capture.wait()
    packets = path.read_bytes()
    markers = [b"secret-", *(message[offset:][:16] for message in messages for offset in (20, -16))]
    assert not [marker for marker in markers if marker in packets]
    cluster.check_promises()
    assert network.get_hit_count("invalid") == 0, network.describe_invalid_packets()


def test_long_chain_passes_an_mtu_black_hole(lab: Lab, authority: Authority) -> None:
    network = lab.create_network()
    for host in network.hosts:
        host.namespace.set_sysctl("net.ipv4.tcp_mtu_probing", 0)
        host.set_offloads("tso off gso off")
        network.router.run_command(f"ethtool -K {host.router_interface} gro off")
    network.set_rules("black_hole", "meta length > 1000 drop")
    pair = start_pair(lab, network, issue_pair(authority, key_options="-newkey rsa:2048 -noenc"))
    assert lab.cluster.send_and_wait(pair.client, pair.to_server, 100_000) == CONFIRMED_FRAMED


@pytest.mark.parametrize("back_end", ["framed", "daemon"])
def test_rotation_fails_no_message_and_a_removed_root_ends_its_paths(
    lab: Lab, authority: Authority, back_end: str
) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    daemon = Daemon(lab, network.hosts[1]) if back_end == "daemon" else None
    new = Authority(authority.directory.with_name("new"))
    old_root, new_root = authority.root_path.read_text(), new.root_path.read_text()
    roots_path = authority.directory / "roots.pem"
    roots_path.write_text(old_root)
    configs = [config.replace("root.pem", roots_path.name) for config in issue_pair(authority, STATUS_CONFIG)]
    pair = start_pair(lab, network, configs, daemon)
    guest_config = authority.issue_certificate("guest", "urn:guest").replace("root.pem", "both.pem")
    (authority.directory / "both.pem").write_text(old_root + new_root)
    guest = cluster.start_process("urn:guest", network.hosts[2], config=guest_config)
    assert cluster.send_and_wait(guest, pair.to_server) == CONFIRMED_FRAMED
    lab.connect_pair(pair)
    loads = lab.start_traffic(pair, 200, mix_lengths(0.01))

    def get_tls_status(index: int) -> dict[str, object]:
        page = network.hosts[index].namespace.fetch_page(STATUS_PORT, "/status")
        return dict(json.loads(page.partition("\r\n\r\n")[2])["tls"])

    def wait_for_reload(count: int) -> None:
        cluster.wait_until(
            lambda: all(get_tls_status(index)["reload_count"] == count for index in (0, 1)), 10, "reload"
        )

    roots_path.write_text(old_root + new_root)
    wait_for_reload(1)
    issue_pair(new)
    for suffix in ("pem", "key"):
        for stem in ("client", "server"):
            (new.directory / f"{stem}.{suffix}").replace(authority.directory / f"{stem}.{suffix}")
        if suffix == "pem":
            cluster.wait_until(
                lambda: "not the key of" in str(get_tls_status(1)["reload_error"]), 10, "error"
            )
    wait_for_reload(2)
    roots_path.write_text(new_root)
    start = time.monotonic()
    cluster.wait_until(
        lambda: cluster.send_and_wait(guest, pair.to_server).detail == "unauthenticated", 10, "refusal"
    )
    lab.figures["removal_s"] = time.monotonic() - start
    assert cluster.send_and_wait(pair.client, pair.to_server) == CONFIRMED_FRAMED
    assert get_tls_status(1)["reload_error"] is None
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed([index for load in loads for index in load.indices])


def test_client_of_a_restarted_daemon_still_requires_tls(lab: Lab, authority: Authority) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    daemon = Daemon(lab, network.hosts[1])
    pair = start_pair(lab, network, issue_pair(authority), daemon)
    lab.connect_pair(pair)
    daemon.drain()
    daemon.start()
    lab.wait_for_confirmation(pair.client, pair.to_server, 10)
    stranger = cluster.start_process("stranger", network.hosts[2])
    assert cluster.send_and_wait(stranger, pair.to_server) == UNAUTHENTICATED
    assert cluster.send_and_wait(pair.server, by_address(stranger)) == UNAUTHENTICATED
    cluster.wait_until(lambda: "the peer has no certificate" in daemon.log_path.read_text(), 10, "log line")


def test_ping_and_doctor_name_the_principal_or_the_cause(lab: Lab, authority: Authority) -> None:
    network = lab.create_network()
    host, (config, server_config) = network.hosts[0], issue_pair(authority)
    server = lab.cluster.start_process(SERVER, network.hosts[1], config=server_config)
    assert f"principal={SERVER}" in run_tframe(lab, host, f"ping -c 1 {server.address}", config).stdout
    other = Authority(authority.directory.with_name("other"))
    untrusting = other.issue_certificate("client", CLIENT)
    (other.directory / "both.pem").write_text(other.root_path.read_text() + authority.root_path.read_text())
    for probe_config, expected_verdict, expected_detail in (
        (config, "ok", f"the peer proves {SERVER}"),
        ("", "failure", "the peer requires TLS"),
        (untrusting, "failure", "no trust root has issued"),
        (untrusting.replace("root.pem", "both.pem"), "failure", "UnknownCA"),
        (f'{config}tls.allowed_principals = ["urn:other"]', "failure", "not in allowed_principals"),
        (f'{config}tls.expected_principals."0.0.0.0/0" = []', "failure", "not in expected_principals"),
        (f'{config}name = "other"', "failure", "does not prove the name"),
    ):
        result = run_tframe(lab, host, f"doctor --json {server.address}", probe_config)
        findings = [finding for finding in json.loads(result.stdout)["findings"] if finding["check"] == "tls"]
        assert findings[-1]["verdict"] == expected_verdict, findings
        assert expected_detail in findings[-1]["detail"]
    lab.cluster.wait_until(lambda: "no trust root has issued" in server.log_path.read_text(), 10, "log line")


def test_doctor_names_the_cause_of_each_unusable_certificate(lab: Lab, authority: Authority) -> None:
    host, config = lab.create_network(1).hosts[0], issue_pair(authority)[0]
    Authority(authority.directory.with_name("other"))
    leaf, name = "-addext basicConstraints=CA:FALSE", f"-addext subjectAltName=URI:{CLIENT}"

    def issue_with(stem: str, extensions: str, offset_days: int = 0) -> str:
        arguments = f"req -x509 -CA root.pem -CAkey root.key -key client.key -subj /CN={stem}"
        run_openssl(authority.directory, f"{arguments} {extensions} -out {stem}.pem", offset_days)
        return config.replace("client.pem", f"{stem}.pem")

    for probe_config, expected_detail in (
        (config.replace("client.pem", "absent.pem"), "No such file"),
        (issue_with("old", f"{leaf} {name}", -31), "expired"),
        (issue_with("early", f"{leaf} {name}", 1), "not valid yet"),
        (config.replace("client.key", "server.key"), "it is not the key of"),
        (config.replace("root.pem", "../other/root.pem"), "no trust root has issued"),
        (config.replace("root.pem", "server.pem"), "no certificate of an authority"),
        (issue_with("authority", name), "basicConstraints=CA:FALSE"),
        (issue_with("nameless", leaf), "no URI or DNS name"),
        (issue_with("ambiguous", f"{leaf} {name},URI:{SERVER}"), "has 2 URIs"),
        (issue_with("wildcard", f"{leaf} -addext subjectAltName=DNS:*.example.org"), "wildcard"),
        (issue_with("one_role", f"{leaf} {name} -addext extendedKeyUsage=serverAuth"), "needs both"),
    ):
        result = run_tframe(lab, host, "doctor --json", probe_config)
        (finding,) = (each for each in json.loads(result.stdout)["findings"] if each["check"] == "tls")
        assert finding["verdict"] == "failure", finding
        assert expected_detail in finding["detail"]


def test_files_load_as_tools_save_them_or_the_error_names_path_and_cause(
    lab: Lab, authority: Authority
) -> None:
    host, directory = lab.create_network(1).hosts[0], authority.directory
    authority.issue_certificate("ec", CLIENT)
    authority.issue_certificate("rsa", CLIENT, "-newkey rsa:2048 -noenc")
    for arguments in (
        "pkey -in ec.key -traditional -out sec1.key",
        "pkey -in rsa.key -traditional -out pkcs1.key",
        "pkey -in ec.key -aes128 -passout pass:word -out encrypted.key",
        "pkey -in rsa.key -traditional -aes128 -passout pass:word -out legacy.key",
        "pkey -in ec.key -outform der -out der.key",
        "x509 -in ec.pem -outform der -out der.pem",
        "x509 -in ec.pem -text -out text.pem",
        "ecparam -name prime256v1 -out parameters.pem",
    ):
        run_openssl(directory, arguments)
    root, leaf, key, sec1_key, parameters = (
        (directory / name).read_text()
        for name in ("root.pem", "ec.pem", "ec.key", "sec1.key", "parameters.pem")
    )
    for name, text in {
        "windows.pem": "".join(f"\ufeff{part}" for part in (key, leaf)).replace("\n", "\r\n"),
        "reversed.pem": root.strip() + leaf.strip() + key,
        "indented.pem": "".join(f"  {line}\n" for line in (leaf + parameters + sec1_key).splitlines()),
    }.items():
        (directory / name).write_bytes(text.encode())
    (directory / "utf16.pem").write_text(leaf, encoding="utf-16")
    for certificate, private_key, expected_error in (
        ("text.pem", "sec1.key", None),
        ("rsa.pem", "pkcs1.key", None),
        *((name, name, None) for name in ("windows.pem", "reversed.pem", "indented.pem")),
        ("ec.pem", "encrypted.key", 'encrypted.key": the private key is encrypted'),
        ("rsa.pem", "legacy.key", 'legacy.key": the private key is encrypted'),
        ("ec.pem", "der.key", 'der.key": it is DER'),
        ("der.pem", "ec.key", 'der.pem": it is DER'),
        ("utf16.pem", "ec.key", 'utf16.pem": it is UTF-16'),
        ("ec.pem", "rsa.key", 'rsa.key": it is not the key of'),
        ("ec.pem", "absent.key", 'absent.key": No such file'),
        ("ec.pem", ".", "it is not a regular file"),
    ):
        # The paths start at the directory of the configuration.
        path = directory / "endpoint.toml"
        path.write_text(
            f'[tls]\ncertificate = "{certificate}"\nprivate_key = "{private_key}"\ntrust_roots = "root.pem"'
        )
        command = [
            str(lab.cluster.binary),
            "pipe",
            "--tcp-only",
            "--bind",
            f"{host.address}:0",
            "--config",
            str(path),
        ]
        with host.namespace.enter():
            result = subprocess.run(command, input="", capture_output=True, text=True, check=False)
        assert result.returncode == bool(expected_error), (certificate, private_key, result.stderr)
        assert (expected_error or "") in result.stderr
        assert key.splitlines()[2] not in result.stderr


def test_daemon_refuses_credentials_of_its_own(lab: Lab, authority: Authority) -> None:
    arguments = f"daemon --socket {authority.directory}/daemon.sock"
    result = run_tframe(lab, lab.create_network(1).hosts[0], arguments, issue_pair(authority)[0])
    assert result.returncode == 1
    assert "tls is a setting of each application" in result.stderr


def test_private_key_goes_only_to_a_daemon_that_owns_its_directory(lab: Lab, authority: Authority) -> None:
    host = lab.create_network(1).hosts[0]
    directory = Path(lab.resources.enter_context(tempfile.TemporaryDirectory()))
    directory.chmod(0o1777)
    binary, socket_path = shutil.copy(lab.cluster.binary, directory), directory / "daemon.sock"
    capabilities = "+net_raw,+net_admin"
    command = f"setpriv --reuid=nobody --inh-caps={capabilities} --ambient-caps={capabilities}"
    lab.start_program(
        host.namespace, f"{command} {binary} daemon --socket {socket_path}".split(), "daemon.log"
    )
    lab.cluster.wait_until(socket_path.is_socket, 10, "socket")
    config = f'daemon = "{socket_path}"\n{issue_pair(authority)[0]}'
    arguments = f"pipe --bind {host.address}:7000"
    result = run_tframe(lab, host, arguments, config)
    assert result.returncode == 1
    assert "does not get tls.private_key" in result.stderr
    shutil.chown(directory, "nobody")
    result = run_tframe(lab, host, arguments, config)
    assert result.returncode == 0, result.stderr
    link_path = authority.directory / "link.sock"
    link_path.symlink_to(socket_path)
    result = run_tframe(lab, host, arguments, config.replace(str(socket_path), str(link_path)))
    assert "does not get tls.private_key" in result.stderr


@pytest.mark.parametrize(("mode", "is_accepted"), [(0o1777, False), (0o755, True)])
def test_private_key_goes_to_an_unmapped_user_only_in_a_directory_that_no_other_can_write(
    lab: Lab, authority: Authority, mode: int, is_accepted: bool
) -> None:
    host = lab.create_network(1).hosts[0]
    directory = Path(lab.resources.enter_context(tempfile.TemporaryDirectory()))
    directory.chmod(mode)
    shutil.chown(directory, 1001 if is_accepted else 1002)
    binary, socket_path = shutil.copy(lab.cluster.binary, directory), directory / "daemon.sock"
    capabilities = "+net_raw,+net_admin"
    command = f"setpriv --reuid=1001 --inh-caps={capabilities} --ambient-caps={capabilities}"
    lab.start_program(
        host.namespace, f"{command} {binary} daemon --socket {socket_path}".split(), "daemon.log"
    )
    lab.cluster.wait_until(socket_path.is_socket, 10, "socket")
    config = f'daemon = "{socket_path}"\n{issue_pair(authority)[0]}'
    arguments = f"pipe --bind {host.address}:7000"
    result = run_tframe(lab, host, arguments, config, wrapper="unshare --user --map-root-user")
    assert result.returncode == int(not is_accepted), result.stderr
    assert is_accepted or "does not get tls.private_key" in result.stderr


def start_attached_client(lab: Lab, daemon: Daemon, host: Host, config: str) -> None:
    lab.cluster.start_process(
        f"client{len(lab.cluster.processes)}",
        host,
        config=f'daemon = "{daemon.socket_path}"\n{config}',
        has_default_name=True,
    )


def test_daemon_labels_the_certificates_of_clients_with_one_address_apart(
    lab: Lab, authority: Authority
) -> None:
    network = lab.create_network(1)
    host = network.hosts[0]
    daemon = Daemon(lab, host, STATUS_CONFIG)
    for config in issue_pair(authority):
        container = Host(host.index, network.create_container(host).namespace, "127.0.0.1")
        container.namespace.run_ip("link set lo up")
        start_attached_client(lab, daemon, container, f"tcp_only = true\n{config}")
    lines = host.namespace.fetch_page(STATUS_PORT, "/metrics").splitlines()
    series = [
        line.split()[0] for line in lines if line.startswith(("tframe_tls_expiry", "tframe_tls_reload"))
    ]
    assert len(set(series)) == len(series) == 4, series


@pytest.mark.parametrize("has_entry", [False, True])
def test_doctor_checks_that_the_peer_accepts_the_name(
    lab: Lab, authority: Authority, has_entry: bool
) -> None:
    network, (client_config, server_config) = lab.create_network(), issue_pair(authority)
    owners = f'tls.name_owners = {{ "shard-" = "{CLIENT}" }}'
    server = lab.cluster.start_process(SERVER, network.hosts[1], config=server_config + owners * has_entry)
    config = f'name = "shard-1"\n{client_config}{owners}'
    result = run_tframe(lab, network.hosts[0], f"doctor --json {server.address}", config)
    verdicts = [each["verdict"] for each in json.loads(result.stdout)["findings"] if each["check"] == "tls"]
    assert ("failure" not in verdicts) == has_entry, result.stdout
