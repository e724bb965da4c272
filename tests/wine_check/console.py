"""Runs on Windows: `console.py PID` sends Ctrl-Break to the console of that process."""

import ctypes
import signal
import sys
import time

CTRL_BREAK_EVENT = 1

kernel32 = ctypes.windll.kernel32
signal.signal(signal.SIGBREAK, signal.SIG_IGN)
kernel32.FreeConsole()
if not (
    kernel32.AttachConsole(int(sys.argv[1]))
    and kernel32.GenerateConsoleCtrlEvent(CTRL_BREAK_EVENT, 0)
):
    raise ctypes.WinError()
time.sleep(1)
