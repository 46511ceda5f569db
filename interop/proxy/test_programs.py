"""Unchanged gRPC programs through `tframe proxy`."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import grpc
import pyarrow
import pyarrow.flight
import pytest
from conftest import INTEROP, TIMEOUT_SECONDS, Testbed, allocate_address, read_line, wait_until
from grpcio_service import messages, run_client_cases, services


def test_grpcio_client_reaches_a_rust_server_through_one_proxy(testbed: Testbed, tmp_path: Path) -> None:
    proxy = testbed.start_client_proxy(testbed.start_rust_server(), listen=f"unix:{tmp_path}/proxy")
    with grpc.insecure_channel(proxy.listen, [("grpc.default_authority", "localhost")]) as channel:
        run_client_cases(channel)
    proxy.wait_until_idle()
    assert proxy.read_metrics()['tframe_framed_sessions{engine="0"}'] == 1


def test_grpcio_client_uses_a_unix_socket_with_its_default_authority(
    testbed: Testbed, tmp_path: Path
) -> None:
    proxy = testbed.start_client_proxy(testbed.start_rust_server(), listen=f"unix:{tmp_path}/proxy")
    testbed.create_stub(proxy).EmptyCall(messages.Empty())


def test_grpcio_client_uses_a_list_of_addresses_with_its_default_authority(testbed: Testbed) -> None:
    server = testbed.start_rust_server()
    addresses = ",".join(testbed.start_client_proxy(server).listen for _ in range(2))
    services.TestServiceStub(testbed.open_channel(f"ipv4:{addresses}")).EmptyCall(messages.Empty())


def test_rust_client_reaches_a_grpcio_server_through_one_proxy(testbed: Testbed, tmp_path: Path) -> None:
    testbed.start_grpcio_server(f"unix:{tmp_path}/server")
    proxy = testbed.start_proxy("--backend", f"unix:{tmp_path}/server")
    # These two need a server that shows whether a request was compressed. The next test has one.
    excluded_cases = ["--except", "client_compressed_unary", "--except", "client_compressed_streaming"]
    subprocess.run([INTEROP, proxy.address, "check", *excluded_cases], check=True)
    proxy.wait_until_idle()


def test_rust_client_reaches_an_http2_tonic_server_through_one_proxy(testbed: Testbed) -> None:
    proxy = testbed.start_proxy("--backend", testbed.start_rust_server("--http2", "1"))
    subprocess.run([INTEROP, proxy.address, "check"], check=True)
    proxy.wait_until_idle()


def test_grpcio_reaches_grpcio_through_two_proxies(testbed: Testbed) -> None:
    backend = allocate_address()
    testbed.start_grpcio_server(backend)
    proxies = testbed.start_proxies(backend)
    run_client_cases(testbed.open_channel(proxies[0].listen))
    for proxy in proxies:
        proxy.wait_until_idle()


class TableStore(pyarrow.flight.FlightServerBase):  # type: ignore[misc]
    def do_put(
        self, _: object, __: object, reader: pyarrow.flight.MetadataRecordBatchReader, ___: object
    ) -> None:
        self.table = reader.read_all()

    def do_get(self, _: object, __: object) -> pyarrow.flight.RecordBatchStream:
        return pyarrow.flight.RecordBatchStream(self.table)


def test_pyarrow_moves_a_table_both_ways_through_two_proxies(testbed: Testbed) -> None:
    backend = allocate_address()
    testbed.stack.enter_context(TableStore(f"grpc://{backend}"))
    proxy, _ = testbed.start_proxies(backend)
    table = pyarrow.table({"value": pyarrow.array(range(5_000_000))})
    with pyarrow.flight.connect(f"grpc://{proxy.listen}") as client:
        writer, _ = client.do_put(pyarrow.flight.FlightDescriptor.for_path("table"), table.schema)
        # Batches of 8 MB exceed an endpoint's max_message_bytes.
        writer.write_table(table, max_chunksize=1_000_000)
        writer.close()
        assert client.do_get(pyarrow.flight.Ticket(b"table")).read_all().equals(table)


def test_pyarrow_client_reads_from_the_arrow_flight_crate(testbed: Testbed) -> None:
    proxy = testbed.start_client_proxy(testbed.start_rust_server())
    with pyarrow.flight.connect(f"grpc://{proxy.listen}") as client:
        table = client.do_get(pyarrow.flight.Ticket(b"20 50000")).read_all()
    assert table["value"].to_pylist() == [
        value for start in range(20) for value in range(start, start + 50000)
    ]


@pytest.fixture
def etcd_address(testbed: Testbed, tmp_path: Path) -> Iterator[str]:
    address = allocate_address()
    urls = [f"--{name}-client-urls=http://{address}" for name in ("listen", "advertise")]
    peer_url = f"--listen-peer-urls=http://{allocate_address()}"
    testbed.start_process(
        "etcd", f"--data-dir={tmp_path}/etcd", "--logger=zap", "--log-level=error", peer_url, *urls
    )
    check_health = ["etcdctl", f"--endpoints={address}", "endpoint", "health"]
    wait_until(lambda: subprocess.run(check_health, capture_output=True).returncode == 0)
    yield address


def test_etcd_works_through_two_proxies(testbed: Testbed, etcd_address: str, tmp_path: Path) -> None:
    proxies = testbed.start_proxies(etcd_address)
    timeouts = [f"--{name}-timeout={TIMEOUT_SECONDS}s" for name in ("command", "dial")]
    etcdctl = ["etcdctl", f"--endpoints={proxies[0].listen}", *timeouts]

    def run_command(*arguments: str, text: str = "") -> str:
        return subprocess.run(
            [*etcdctl, *arguments], input=text, stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    watch = testbed.start_process(*etcdctl, "watch", "--rev=1", "--prefix", "key")
    for index in range(5):
        assert run_command("put", f"key{index}", f"value{index}") == "OK\n"
        assert [read_line(watch) for _ in range(3)] == ["PUT\n", f"key{index}\n", f"value{index}\n"]
    long_value = "0123456789" * 100_000
    run_command("put", "long", text=long_value)
    assert run_command("get", "long", "--print-value-only") == long_value + "\n"
    lease = run_command("lease", "grant", "600").split()[1]
    assert "keepalived" in run_command("lease", "keep-alive", "--once", lease)
    # The client verifies the snapshot's checksum.
    run_command("snapshot", "save", f"{tmp_path}/snapshot")
    assert (tmp_path / "snapshot").stat().st_size > len(long_value)
    watch.kill()
    for proxy in proxies:
        proxy.wait_until_idle()
