"""After three rotations and `prepare-root`, `rotate` and `retire` each require the other first.

With --control, there are two rotations.
"""

from scenario import run_script


def has_bug(scenario, is_control):
    for _ in range(2 if is_control else 3):
        scenario.run_command("credentials", "rotate")
    exit_codes = {}
    for step in ("prepare-root", "rotate", "retire"):
        result = scenario.run_command("credentials", step, is_checked=False)
        print(step, "exited with", result.returncode, result.stderr.strip())
        exit_codes[step] = result.returncode
    return exit_codes["rotate"] and exit_codes["retire"]


run_script(has_bug)
