"""Format 5 reserved fixed shares of `disk_limit_mb`."""

from rollex.exchange.migration.records import Record


def remove_reserves(state: Record) -> None:
    cell = state.cell
    del cell.upload_reserve_bytes, cell.growth_reserve_bytes, cell.reserved_staged_bytes
