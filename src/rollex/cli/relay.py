"""`rollex relay`."""

import re
from pathlib import Path
from typing import Annotated

import typer


def run_relay(
    upstream_urls: Annotated[
        list[str], typer.Option("--upstream", help="URL of a gateway or relay. Can be repeated.")
    ],
    listen_address: Annotated[str, typer.Option("--listen", help="HOST:PORT.")] = "127.0.0.1:7490",
    admin_address: Annotated[
        str | None,
        typer.Option("--admin-listen", help="HOST:PORT for /health and /metrics, with no token."),
    ] = None,
    cache_mb: Annotated[int, typer.Option(min=1, help="Memory for cached chunks.")] = 4096,
    egress_mbit_s: Annotated[
        float | None, typer.Option(min=0.001, help="Cap on the rate at which it sends.")
    ] = None,
    ca_file: Annotated[
        Path | None, typer.Option(help="The upstreams' CA certificate, unless a public CA is.")
    ] = None,
    certificate_file: Annotated[Path | None, typer.Option(help="Serve HTTPS with this.")] = None,
    key_file: Annotated[Path | None, typer.Option(help="The key of --certificate-file.")] = None,
) -> None:
    """Run a cache for weights. It holds no credentials, and workers check all that it sends."""
    from rollex.cluster.config.credentials import load_authority, load_certificate
    from rollex.cluster.config.schema import LogConfig
    from rollex.cluster.logs import configure_logging
    from rollex.cluster.relay import serve_relay
    from rollex.runtime import run_event_loop, run_until_signal
    from rollex.weights.swarm.pacing import BYTES_PER_MBIT
    from rollex.weights.swarm.relay import RelayOptions

    for url in upstream_urls:
        if not re.match("https?://[^/]", url):
            raise typer.BadParameter(f"--upstream is {url!r}, which is not http[s]://HOST[:PORT]")
    if (certificate_file is None) != (key_file is None):
        raise typer.BadParameter("--certificate-file and --key-file must be set together")
    configure_logging(LogConfig(), "relay")
    options = RelayOptions(
        upstream_urls=upstream_urls,
        cache_bytes=cache_mb * 10**6,
        egress_bytes_per_s=None if egress_mbit_s is None else egress_mbit_s * BYTES_PER_MBIT,
        upstream_ssl=None if ca_file is None else load_authority(ca_file),
    )
    context = (
        load_certificate(certificate_file, key_file) if certificate_file and key_file else None
    )
    run_event_loop(run_until_signal(serve_relay(options, listen_address, admin_address, context)))
