"""The workload, faults and expectations of one history run."""

from dataclasses import dataclass

HOST_COUNT = 6
# Each host's interface and number of engines.
PROFILES = (("endpoint", 4), ("poller", 4), ("endpoint", 1), ("endpoint", 1), ("handler", 4), ("poller", 1))
PARTITIONS = ("partition", "one_way", "isolate", "flush")
IMPAIRMENTS = ("block", "reset", "block_tags", "loss", "corrupt", "corrupt_header")


@dataclass(frozen=True)
class Scenario:
    duration_s: float = 60

    # Of each process, without replies.
    messages_per_second: int = 3000
    # If set, every process is an `Endpoint` that opens this many ordered streams, and sends nothing else.
    streams_per_second: int = 0
    # Makes those streams RPCs over HTTP/2, through a proxy on each host, which gets the daemons' faults.
    has_proxies: bool = False
    # Each `Endpoint` also makes this many calls through a `ReplicaSet` of the other hosts.
    replica_calls_per_second: int = 0
    long_per_100k: int = 60
    timeout_ms: int = 4000
    # The longest delay of the rare replies and receipts that are late, and of the rare late reads of a reply.
    slow_reply_ms: int = 0
    late_read_ms: int = 0
    # One send in this many is cancelled, and a fifth of the long ones. 0 cancels none.
    cancellation_period: int = 30
    # Adds short timeouts and wrong addresses.
    has_client_faults: bool = True
    # Adds sends by name and by `PeerId`, fail-fast and waiting sends, and oversized replies.
    has_variety: bool = True

    # Shifts PROFILES against the hosts, of which 3 and 4 are behind NAT.
    rotation: int = 0
    has_fencing_tokens: bool = False
    # 0 keeps the default. Daemons do not get this setting.
    lease_ms: int = 0
    # Lets each `Endpoint` choose between one and four engines.
    scales_engines: bool = False
    # Requires TLS, and replaces the root and all certificates again and again.
    rotates_credentials: bool = False
    # Pins each `Endpoint`'s engine, and submits from two threads in turn, so that it opens shards.
    alternates_threads: bool = False
    anonymous_host: int | None = None
    tcp_only_host: int | None = None
    daemon_hosts: tuple[int, ...] = ()
    # Daemon hosts that use the DPDK device. Their processes keep one address.
    dpdk_hosts: tuple[int, ...] = ()

    # Each names a method `inject_NAME` in injector.py.
    process_faults: tuple[str, ...] = ("kill", "pause", "pause", "pause_kill", "move", "stale_resume")
    network_faults: tuple[str, ...] = PARTITIONS + IMPAIRMENTS
    daemon_faults: tuple[str, ...] = ("kill_daemon", "drain_daemon", "pause_daemon", "pause_daemon")
    # Of `reconnect`, `force_tcp`, `lower_mtu`, `flap_link`, `raise_rate`, `send_burst` and `slow_reader`.
    host_faults: tuple[str, ...] = ()
    # The mean gap between the process faults of one host. The other groups scale with it.
    fault_gap_s: float = 4
    # If set, 30% of the faults last from 3 s to this long.
    long_outage_s: float = 0
    # The medium-sized messages of one `send_burst`.
    burst_count: int = 2000
    # Adds a translated address whose backends move.
    has_balancer: bool = False

    forbids_fallback: bool = False
    # Forbids every failure that does not have the delivery `no`.
    forbids_unknown: bool = False

    @property
    def has_slow_readers(self) -> bool:
        return "slow_reader" in self.host_faults

    @property
    def is_overloaded(self) -> bool:
        return self.has_slow_readers or not {"raise_rate", "send_burst"}.isdisjoint(self.host_faults)
