"""A distribution kernel with real NIC drivers, under QEMU's software emulation."""

import itertools
import shlex
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from .lab import Lab
from .namespace import Namespace
from .network import PORT, Host, Network
from .process import PipeProcess

BOOT_TIMEOUT_S = 300
PANIC_EXIT_TIMEOUT_S = 5
BOOT_ATTEMPT_COUNT = 3
# Serial ports for processes. Each is used once.
PROCESS_PORTS = range(2, 10)
MAC_INDICES = itertools.count(1)


@dataclass(frozen=True)
class NicModel:
    driver: str
    device_options: str
    queue_count: int = 1


# The platform's DMA interface is a condition of zero-copy AF_XDP.
VIRTIO_OPTIONS = "virtio-net-pci,mq=on,vectors=10,iommu_platform=on,disable-legacy=on,speed=10000,duplex=full"
NIC_MODELS = {
    "virtio": NicModel("virtio_net", VIRTIO_OPTIONS, 2),
    "virtio_rss": NicModel("virtio_net", f"{VIRTIO_OPTIONS},rss=on", 2),
    "e1000e": NicModel("e1000e", "e1000e"),
    "vmxnet3": NicModel("vmxnet3", "vmxnet3"),
}


class Guest:
    """A guest whose NICs are attached to new TAP interfaces in a namespace. It sees the host's files."""

    def __init__(self, lab: Lab, kernel: Path, namespace: Namespace, nics: Sequence[tuple[str, str]]) -> None:
        """Starts the boot. Each entry of nics is a TAP interface's name and a key of NIC_MODELS."""
        self._lab, self._kernel, self.namespace, self._nics = lab, kernel, namespace, nics
        self._name = nics[0][0]
        self._console_path = lab.output_directory / f"{self._name}.console"
        self._free_ports = iter(PROCESS_PORTS)
        self._process_ids: dict[PipeProcess, int] = {}
        for tap, model in nics:
            queue_option = "multi_queue" if NIC_MODELS[model].queue_count > 1 else ""
            namespace.run_ip(f"tuntap add {tap} mode tap vnet_hdr {queue_option}", f"link set {tap} up")
        self._start_emulator()

    def _start_emulator(self) -> None:
        tools = self._kernel.parent.parent / "tools"
        libraries = tools / "usr/lib/x86_64-linux-gnu"
        (image,) = self._kernel.glob("boot/vmlinuz-*")
        command = shlex.split(f"""
            env LD_LIBRARY_PATH={libraries}:{tools}/lib/x86_64-linux-gnu QEMU_MODULE_DIR={libraries}/qemu
            {tools}/usr/bin/qemu-system-x86_64 -L {tools}/usr/share/qemu -L {tools}/usr/share/seabios
            -M q35 -accel tcg,thread=multi -cpu Westmere -smp 2 -m 1536 -nodefaults -display none -no-reboot
            -kernel {image} -initrd {self._kernel}/initramfs -serial file:{self._console_path}
            -append 'console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests no_timer_check
                KERNEL_DIRECTORY={self._kernel} TOOLS_DIRECTORY={tools}'
            -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap
            -device virtio-rng-pci -device virtio-serial-pci""")
        for port in (1, *PROCESS_PORTS):
            command += shlex.split(f"""
                -chardev socket,id=p{port},path={self._name}-{port},abstract=on,server=on,wait=off
                -device virtserialport,chardev=p{port},nr={port}""")
        for tap, name in self._nics:
            model, mac = NIC_MODELS[name], f"02:00:00:00:{next(MAC_INDICES).to_bytes(2).hex(':')}"
            command += shlex.split(f"""
                -netdev tap,id={tap},ifname={tap},script=no,downscript=no,vhost=off,queues={model.queue_count}
                -device {model.device_options},netdev={tap},mac={mac},romfile=""")
        self._emulator = self._lab.start_program(self.namespace, command, f"{self._name}.qemu.log")

    def _connect_shell(self) -> bool:
        """Returns False if the emulator exits or hangs before the guest's shell runs."""
        with self.namespace.enter():
            shell = self._lab.resources.enter_context(socket.socket(socket.AF_UNIX))
        while shell.connect_ex(f"\0{self._name}-1") != 0:
            if self._emulator.poll() is not None:
                return False
            time.sleep(0.05)
        shell.settimeout(BOOT_TIMEOUT_S)
        self._shell, self._shell_output = shell, shell.makefile()
        try:
            return self._shell_output.readline() == "ready\n"
        except TimeoutError:
            self._emulator.kill()
            return False

    def _load_drivers(self) -> bool:
        """Returns False if the guest's kernel panics, which ends the emulator."""
        drivers = " ".join(NIC_MODELS[model].driver for _, model in self._nics)
        try:
            self.run_command(f"modprobe -a virtio_rng {drivers} && ip link set lo up")
        except (RuntimeError, ConnectionError) as error:
            try:
                self._emulator.wait(PANIC_EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                raise error from None
            print(error)  # The next boot overwrites the console's file.
            return False
        return True

    def wait_for_boot(self) -> None:
        """Waits for the shell, and loads the NICs' drivers. Software emulation loses about one boot in 40."""
        for attempt_index in range(BOOT_ATTEMPT_COUNT):
            if attempt_index > 0:
                self._start_emulator()
            if self._connect_shell() and self._load_drivers():
                return
            self._emulator.wait()
        raise RuntimeError(f"the guest did not boot; see {self._console_path.parent}")

    def run_command(self, command: str) -> str:
        """Runs a shell command in the guest and returns its output."""
        self._shell.sendall(f"({command}) </dev/null 2>&1; printf '\\nstatus %d\\n' $?\n".encode())
        lines: list[str] = []
        for line in self._shell_output:
            if line == "status 0\n":
                return "".join(lines)
            if line.startswith("status "):
                break
            lines.append(line)
        raise RuntimeError(f"{command!r} failed in the guest: {''.join(lines)}{self.read_console()}")

    def run_ip(self, *commands: str) -> None:
        self.run_command(f"printf '%s\\n' {shlex.join(commands)} | ip -batch -")

    def wait_for_reply(self, address: str) -> None:
        ping = f"busybox ping -c 1 -W 1 {address} >/dev/null"
        self.run_command(f"for _ in $(seq 30); do {ping} && exit; sleep 0.5; done; ip -brief address; false")

    def read_console(self) -> str:
        """Returns the end of the kernel's messages and of the processes' standard error."""
        return self._console_path.read_text(errors="replace")[-2000:]

    def start_process(
        self, name: str, host: Host, config: str = "", port: int = PORT, wrapper: Sequence[str] = ()
    ) -> PipeProcess:
        """Starts `tframe pipe` in the guest, and returns it once it is ready."""
        index = next(self._free_ports)
        # A read fails until the relay has connected.
        script = 'until read -r command; do sleep 0.1; done; eval "exec $command"'
        process_id = self.run_command(
            f"sh -c '{script}' 0<>${{PORT_PREFIX}}{index} >&0 2>/dev/console & echo $!"
        )
        relay = [sys.executable, str(Path(__file__).with_name("guest_relay.py")), f"{self._name}-{index}"]
        cluster = self._lab.cluster
        process = cluster.spawn_process(
            name,
            replace(host, namespace=self.namespace),
            config=config,
            port=port,
            wrapper=[*relay, *wrapper],
        )
        self._process_ids[process] = int(process_id)
        cluster.wait_until(
            lambda: process.is_ready or not self.run_command(f"kill -0 {process_id}"), 120, "ready line"
        )
        return process

    def signal_process(self, process: PipeProcess, signal_name: str) -> None:
        self.run_command(f"kill -{signal_name} {self._process_ids[process]}")


def connect_interfaces(namespace: Namespace, first: str, second: str) -> None:
    """Forwards every frame between two interfaces, as a cable does."""
    namespace.run_nft(f"""table netdev cable_{first} {{
        chain up {{ type filter hook ingress device {first} priority 0; fwd to {second}; }}
        chain down {{ type filter hook ingress device {second} priority 0; fwd to {first}; }}
    }}""")


def replace_host(lab: Lab, kernel: Path, network: Network, hosts: Sequence[Host], model: str) -> Guest:
    """Boots a guest whose interface ethN has the link of hosts[N]. Only eth0 is configured."""
    guest = Guest(lab, kernel, network.wire, [(f"tap{host.index}", model) for host in hosts])
    for host in hosts:
        network.wire.run_nft(f"delete table netdev link{host.index}")
        connect_interfaces(network.wire, f"tap{host.index}", f"r{host.index}")
    guest.wait_for_boot()
    guest.run_ip(
        f"address add {hosts[0].address}/24 dev eth0",
        "link set eth0 up",
        f"route add default via {hosts[0].gateway}",
    )
    guest.wait_for_reply(hosts[0].gateway)
    return guest
