"""`account move --to 1` reports success although a second command sent the account to cell 2.

--control leaves out the second command.
"""

import time

from deployment import wait_until
from scenario import run_script

from rollex.protocol.cells import WORKER_IDS_PER_CELL


def has_bug(scenario, is_control):
    def start_move(name, cell_index):
        flags = [f"--to={cell_index}", "--config", scenario.fleet_directory]
        scenario.spawn_process(name, [scenario.rollex, "account", "move", "alice", *flags])
        wait_until(lambda: "Moving" in (scenario.directory / f"{name}.log").read_text(), "a move")
        time.sleep(1.5)

    scenario.start_servers()
    invite = scenario.create_invite("--account=alice")
    scenario.start_worker("worker", invite)
    scenario.train_until_version(1)
    # The account's samples wait for the next trainer, and so does its move.
    time.sleep(1)
    start_move("first", 1)
    if not is_control:
        start_move("second", 2)
    if scenario.processes["first"].poll() is not None:
        raise RuntimeError((scenario.directory / "first.log").read_text())
    scenario.start_worker("other-worker", scenario.create_invite("--account=bob"))
    scenario.start_trainer(until_version=1000)
    exit_code = scenario.processes["first"].wait(120)
    print(f"--to 1 exited with {exit_code}: {(scenario.directory / 'first.log').read_text()}")
    time.sleep(2)
    machines = scenario.read_json("account", "machines")
    cells = [
        m["moved_to_cell"] for m in machines if m["account"] == "alice" and m.get("moved_to_cell")
    ]
    cells = cells or [
        m["worker_id"] // WORKER_IDS_PER_CELL for m in machines if m["account"] == "alice"
    ]
    print(f"expected cell 1 or a failure; the account is in cells {cells}")
    return exit_code == 0 and 1 not in cells


run_script(has_bug, cell_count=3)
