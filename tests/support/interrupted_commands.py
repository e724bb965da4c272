"""Fails or kills an in-process command at one of its file operations, and tracks its syncs."""

import contextlib
import errno
import io
import os
import shutil
import sys
import tarfile
from pathlib import Path
from unittest import mock

from rollex.protocol.errors import RollexError

_DIRECTORY_CHANGES = ("rename", "replace", "unlink", "mkdir", "rmdir", "link")
_READS = ("stat", "lstat", "listdir", "scandir")
_SYNCS = ("fsync", "fdatasync")
_CALLER_COUNT = 3
_get_status = os.stat


class Killed(BaseException):
    """Every later operation raises it too, so no handler can clean up."""


class FileFaults:
    """Inside it, operation number `fault_index` under `root` fails. No sync takes time."""

    def __init__(self, root, fault_index=None, is_kill=False):
        self.root, self.fault_index, self.is_kill = str(root), fault_index, is_kill
        # For each operation: its name, the file's name, and its callers.
        self.operations = []
        self._unsynced_directories = {}

    def __enter__(self):
        self._patches = contextlib.ExitStack()
        targets = [(os, name) for name in (*_DIRECTORY_CHANGES, *_READS, *_SYNCS, "open")]
        for module, name in [*targets, (os, "pwritev"), (io, "open"), (tarfile, "bltn_open")]:
            wrapper = self._wrap_function(name, getattr(module, name))
            self._patches.enter_context(mock.patch.object(module, name, wrapper))
        return self

    def __exit__(self, *_exception):
        self._patches.close()

    def list_unsynced_directories(self):
        return [path for path in self._unsynced_directories.values() if path.exists()]

    def _wrap_function(self, name, function):
        def call_function(target, *arguments, **options):
            is_relative = isinstance(target, int) or options.get("dir_fd") is not None
            if is_relative or str(target).startswith(self.root):
                self._begin_operation(name, target)
            if name in _SYNCS:
                return self._unsynced_directories.pop(os.fstat(target).st_ino, None) and None
            result = function(target, *arguments, **options)
            if name in _DIRECTORY_CHANGES and not is_relative:
                self._record_changes([target, *arguments])
            return result

        return call_function

    def _record_changes(self, arguments):
        for path in (Path(each) for each in arguments if isinstance(each, str | Path)):
            if str(path).startswith(self.root) and path.suffix != ".rollex-lock":
                self._unsynced_directories[_get_status(path.parent).st_ino] = path.parent

    def _begin_operation(self, name, target):
        index = len(self.operations)
        file_name = "" if isinstance(target, int) else Path(target).name
        callers = _list_callers() if self.fault_index is None else ()
        self.operations.append((name, file_name, callers))
        if self.is_kill and index >= self.fault_index:
            raise Killed
        if index == self.fault_index:
            raise OSError(errno.EIO, "injected error", file_name)


def _list_callers():
    callers, frame = [], sys._getframe()
    while frame := frame.f_back:
        if frame.f_globals["__name__"].startswith("rollex."):
            callers.append((frame.f_code.co_name, frame.f_lineno))
    return tuple(callers)


def iterate_faults(template, directory, run_command):
    """Yield whether `run_command` has succeeded, each time on a new copy and with the next fault.

    It is killed before each change of a directory. An error is injected into the first operation
    of each call site, as identified by its innermost callers. A fault is skipped if an earlier one
    has left the same files.
    """

    def run_with_fault(*fault):
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(template, directory)
        with FileFaults(directory, *fault) as faults:
            run_command()
        return faults

    faults = run_with_fault()
    assert faults.list_unsynced_directories() == []
    yield True
    indexes_by_stack = {}
    for index, (name, _, callers) in enumerate(faults.operations):
        indexes_by_stack.setdefault((name, callers[:_CALLER_COUNT]), index)
    cases = [(index, False) for index in indexes_by_stack.values()]
    cases += [
        (i, True) for i, each in enumerate(faults.operations) if each[0] in _DIRECTORY_CHANGES
    ]
    outcomes = set()
    for index, is_kill in cases:
        print(f"{'Kill' if is_kill else 'Error'} at {faults.operations[index]}")
        has_succeeded = False
        with contextlib.suppress(Killed, OSError, RollexError):
            run_with_fault(index, is_kill)
            has_succeeded = True
        if (outcome := (has_succeeded, _summarize_files(directory, template))) not in outcomes:
            outcomes.add(outcome)
            yield has_succeeded


def _summarize_files(directory, template):
    """Keys are random, so a file counts only with its line count and whether it has changed."""
    summary = set()
    for path in directory.rglob("*"):
        original = template / path.relative_to(directory)
        content = path.read_bytes() if path.is_file() else b""
        is_changed = original.is_file() and original.read_bytes() != content
        summary.add((path, is_changed, len(content.splitlines())))
    return frozenset(summary)
