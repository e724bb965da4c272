"""In an unreadable working directory, commands fail before they look in /etc/rollex.

The documented `runuser -u rollex -- rollex backup ...` commands meet that in /root. As root, this
script needs `setpriv`, to drop its capabilities. With --control, the directory is readable.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
has_bug = False
with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    Path(directory).chmod(0o700 if "--control" in sys.argv else 0)
    for name in ("create", "restore"):
        command = [Path(sys.executable).with_name("rollex"), "backup", name, f"{directory}/backup"]
        result = subprocess.run([*prefix, *command], capture_output=True, text=True)
        print(f"backup {name} exited with {result.returncode}: {result.stderr.strip()}")
        has_bug |= "error: rollex.toml: Permission denied" in result.stderr
print("BUG" if has_bug else "PASS")
sys.exit(has_bug)
