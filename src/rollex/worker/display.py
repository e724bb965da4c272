"""Shows a worker's status: live on a terminal, and as log lines anywhere else."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from rich.console import Console
from rich.filesize import decimal
from rich.live import Live
from rich.logging import RichHandler
from rich.table import Table
from rich.text import Text

from rollex.weights.swarm.pacing import BYTES_PER_MBIT
from rollex.worker.status import Status

REFRESH_INTERVAL_S = 0.5
SUMMARY_INTERVAL_S = 30.0
# Shorter waits are part of normal work.
MIN_SHOWN_IDLE_S = 3.0

logger = logging.getLogger(__name__)


def configure_logging(console: Console) -> None:
    if console.is_terminal:
        handler: logging.Handler = RichHandler(console=console, show_path=False)
        handler.setFormatter(logging.Formatter("%(message)s", "%H:%M:%S"))
    else:
        handler = logging.StreamHandler(console.file)
        handler.setFormatter(logging.Formatter("%(asctime)s %(levelname)s %(message)s"))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def list_status_fields(status: Status) -> list[tuple[str, str]]:
    """Return labels and values, leaving out what is not known yet."""
    is_idle = status.idle_s >= MIN_SHOWN_IDLE_S
    fields = [("Now", status.activity + (f" (idle for {status.idle_s:.0f} s)" if is_idle else ""))]
    if status.task_name is not None:
        fields.append(("Run", status.task_name))
    if status.engine is not None:
        fields.append(("Engine", status.engine))
    if status.account is not None:
        fields.append(("Account", f"{status.account}, worker {status.worker_id}"))
    if credit := status.credit:
        text = "{token_count:,} tokens in {sample_count:,} samples".format_map(credit)
        fields.append(("Credit", text + (f", rank {credit['rank']:,}" if credit["rank"] else "")))
    fields += [("Warning", warning) for warning in status.warnings]
    if status.upgrade is not None:
        fields.append(("Upgrade", status.upgrade))
    if status.gateway_url is not None:
        fields.append(("Gateway", status.gateway_url))
    if status.newest_version is not None:
        installed = "none" if status.installed_version is None else status.installed_version
        fields.append(("Version", f"{installed} here, {status.newest_version} newest"))
    fields.append(("Download", _describe_downloads(status)))
    rate = f"{status.accepted_per_minute:,.1f} a minute"
    fields += [
        ("Samples", f"{status.generating_count} generating, {status.unacknowledged_count} to send"),
        ("Accepted", f"{status.accepted_count:,} ({rate})"),
    ]
    for label, losses in (("Refused", status.refused), ("Dropped", status.dropped)):
        fields += [
            (label, f"{loss.count:,} {cause}: {loss.detail}") for cause, loss in losses.items()
        ]
    return fields


def _describe_downloads(status: Status) -> str:
    text = f"{decimal(status.downloaded_bytes)} this month"
    if max_gb := status.max_download_gb_per_month:
        text += f" of at most {max_gb:g} GB"
    if needed := status.needed_download_bytes_per_s:
        text += f"; this run needs {decimal(round(3600 * needed))} an hour"
        if needed > (status.max_download_bytes_per_s or needed):
            text += f", so --max-download-mbit-s must exceed {needed / BYTES_PER_MBIT:.1f}"
    return text


def render_status(status: Status) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_column(style="bold", no_wrap=True)
    table.add_column(overflow="fold")
    for label, value in list_status_fields(status):
        table.add_row(label, Text(value))
    return table


async def show_status(console: Console, get_status: Callable[[], Status]) -> None:
    """Run until cancelled, and then leave the final status on the screen or in the log."""
    if not console.is_terminal:
        try:
            while True:
                await asyncio.sleep(SUMMARY_INTERVAL_S)
                _log_status(get_status())
        finally:
            _log_status(get_status())
    # A closed terminal's EIO may replace the `CancelledError`, and must not restart the display.
    with contextlib.suppress(OSError), Live(console=console, auto_refresh=False) as live:
        try:
            while True:
                live.update(render_status(get_status()), refresh=True)
                await asyncio.sleep(REFRESH_INTERVAL_S)
        finally:
            live.update(render_status(get_status()))


def _log_status(status: Status) -> None:
    fields = list_status_fields(status)
    logger.info("%s", " | ".join(f"{label.lower()}: {value}" for label, value in fields))
