"""After a reboot, damage to a log counts as a loss, and a torn last write does not."""

import pytest

from rollex.consensus.durability import Record, Write
from rollex.consensus.log import Entry, Snapshot
from rollex.storage.log_damage import SECTOR_BYTES
from tests.unit.consensus.test_storage import load_state, open_storage, perform_writes

RECORD_COUNT = 4
COMMAND_BYTES = 700


def create_write(index, has_lost_data=False):
    entry = Entry(1, index, bytes([index]) * COMMAND_BYTES)
    record = Record(1, 0, Snapshot(), index, [entry], index - 1, has_lost_data)
    return Write(record, None, is_disk_current=False)


@pytest.fixture
def segment(tmp_path):
    """Return the path and the content of a segment, and the offset of its last frame."""
    with open_storage(tmp_path) as storage:
        storage.load_state()
        for index in range(1, RECORD_COUNT):
            storage.perform_write(create_write(index))
        [path] = (tmp_path / "data").iterdir()
        last_offset = len(path.read_bytes().rstrip(b"\0"))
        storage.perform_write(create_write(RECORD_COUNT))
    return path, path.read_bytes().rstrip(b"\0"), last_offset


def load_content(root, path, content):
    path.write_bytes(content + bytes(2 * SECTOR_BYTES))
    return load_state(root)


def test_any_flipped_bit_before_the_last_frame_is_a_loss(tmp_path, segment):
    path, content, last_offset = segment
    for offset in range(last_offset):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << offset % 8
        assert load_content(tmp_path, path, damaged).has_lost_data, offset


def test_flipped_bit_in_the_header_or_the_command_of_the_last_frame_is_a_loss(tmp_path, segment):
    path, content, last_offset = segment
    for offset in [*range(last_offset, last_offset + 8), len(content) - COMMAND_BYTES // 2]:
        damaged = bytearray(content)
        damaged[offset] ^= 0x10
        assert load_content(tmp_path, path, damaged).has_lost_data, offset


def test_zeroed_sector_before_the_last_frame_is_a_loss(tmp_path, segment):
    path, content, last_offset = segment
    for offset in range(0, last_offset - SECTOR_BYTES, SECTOR_BYTES):
        damaged = content[:offset] + bytes(SECTOR_BYTES) + content[offset + SECTOR_BYTES :]
        assert load_content(tmp_path, path, damaged).has_lost_data, offset


def test_torn_last_frame_is_no_loss(tmp_path, segment):
    path, content, last_offset = segment
    torn_contents = [content[:end] for end in range(last_offset, len(content))]
    torn_contents.append(content[:-300] + b"\x92garbage" * 40)
    for start in range(last_offset - last_offset % SECTOR_BYTES, len(content), SECTOR_BYTES):
        kept, end = content[: max(start, last_offset)], start + SECTOR_BYTES
        torn_contents.append(kept.ljust(end, b"\0") + content[end:])
    for torn in torn_contents:
        state = load_content(tmp_path, path, torn)
        assert (state.has_lost_data, len(state.entries)) == (False, RECORD_COUNT - 1)


def test_damage_counts_only_until_the_node_has_recovered(tmp_path, segment):
    path, content, _ = segment
    offset = content.index(bytes([2]) * COMMAND_BYTES)
    state = load_content(tmp_path, path, content[:offset] + b"x" + content[offset + 1 :])
    assert (state.has_lost_data, len(state.entries)) == (True, 1)

    perform_writes(tmp_path, create_write(2, has_lost_data=True))
    assert load_state(tmp_path).has_lost_data
    perform_writes(tmp_path, create_write(3))
    state = load_state(tmp_path)
    assert (state.has_lost_data, len(state.entries)) == (False, 3)
