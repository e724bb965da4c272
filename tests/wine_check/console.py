"""Runs on Windows: `console.py PID` gives CTRL_CLOSE_EVENT to that process.

Wine has no console window to close. Windows delivers the event by starting a thread at
`CtrlRoutine`, and so does this.
"""

import ctypes
import sys

CTRL_CLOSE_EVENT = 2
PROCESS_ALL_ACCESS = 0x1FFFFF

kernel32 = ctypes.windll.kernel32
handle = kernel32.OpenProcess(PROCESS_ALL_ACCESS, False, int(sys.argv[1]))
routine, event = ctypes.windll.kernelbase.CtrlRoutine, ctypes.c_void_p(CTRL_CLOSE_EVENT)
if not kernel32.CreateRemoteThread(handle, None, None, routine, event, 0, None):
    raise ctypes.WinError()
