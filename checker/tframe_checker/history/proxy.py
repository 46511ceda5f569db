"""`tframe proxy` processes, which take the faults of a daemon."""

from collections.abc import Iterable

from ..daemon import Daemon
from ..lab import Lab
from ..network import PORT, Host

# As in history/src/node/grpc.rs.
BACKEND_ADDRESS, LISTEN_ADDRESS = "127.0.0.1:9000", "127.0.0.1:9001"


class Proxy(Daemon):
    def __init__(self, lab: Lab, host: Host, config: str, targets: Iterable[str]) -> None:
        options = f"--bind {host.address}:{PORT} --backend {BACKEND_ADDRESS} --listen {LISTEN_ADDRESS}"
        super().__init__(lab, host, config, f"{options} --allow-remote-peers --to {','.join(targets)}")

    def get_subcommand(self) -> str:
        return "proxy"

    def check_log(self) -> None:
        assert self.child.poll() is None, self.log_path.read_text()
