"""Certificates from the openssl commands that docs/security.md gives."""

import subprocess
from pathlib import Path

KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
SHARED_PRINCIPAL = "spiffe://example.org/checker"


def run_openssl(directory: Path, arguments: str, offset_days: int = -2) -> None:
    """Certificates are valid for 30 days from offset_days, because some tests set the clock back."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    command = ["env", f"LD_PRELOAD={library}", f"FAKETIME={offset_days:+}d", "openssl", *arguments.split()]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


class Authority:
    """A root in root.pem of a new directory."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.root_path = directory, directory / "root.pem"
        directory.mkdir()
        run_openssl(
            directory, f"req -x509 {KEY_OPTIONS} -subj /CN={directory.name} -keyout root.key -out root.pem"
        )

    def issue_certificate(self, stem: str, principal: str, key_options: str = KEY_OPTIONS) -> str:
        """Writes STEM.pem and STEM.key, and returns the first lines of a configuration that names them."""
        run_openssl(
            self.directory,
            f"req -x509 -CA root.pem -CAkey root.key {key_options} -subj /CN={stem}"
            f" -addext basicConstraints=CA:FALSE -addext subjectAltName=URI:{principal}"
            f" -keyout {stem}.key -out {stem}.pem",
        )
        path = self.directory / stem
        # Some tests run their endpoints as another user.
        path.with_suffix(".key").chmod(0o644)
        files = {"certificate": f"{path}.pem", "private_key": f"{path}.key", "trust_roots": self.root_path}
        return "".join(f'tls.{key} = "{file}"\n' for key, file in files.items())

    def issue_shared_certificate(self) -> str:
        """Returns settings with which every endpoint may take any name."""
        settings = self.issue_certificate("shared", SHARED_PRINCIPAL)
        return f'{settings}tls.name_owners = {{ "" = "{SHARED_PRINCIPAL}" }}\n'
