"""`account import` omits the rows that a sort has moved above the header, and exits with 0.

With --control, the header stays on the first line.
"""

from scenario import run_script

HEADER = "account,machines,reputation"
ROWS = ["42lab,2,300", "Alice,3,1000", "aaron,1,50", "north-lab,250,40000"]


def has_bug(scenario, is_control):
    lines = [HEADER, *ROWS] if is_control else sorted([HEADER, *ROWS])
    (scenario.directory / "accounts.csv").write_text("\n".join(lines) + "\n")
    scenario.start_ledger_nodes()
    result = scenario.run_command("account", "import", "accounts.csv", is_checked=False)
    names = [account["name"] for account in scenario.read_json("account", "list")]
    print(f"exit code {result.returncode}; imported {names} of {len(ROWS)} accounts")
    return len(names) != (0 if result.returncode else len(ROWS))


run_script(has_bug)
