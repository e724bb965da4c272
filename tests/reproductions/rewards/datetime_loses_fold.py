"""`python` drops the `fold` of a returned `datetime`, which moves it back by one hour.

New York repeats 01:30 on 1 November 2020. With --control, the date is one day later.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario
from wrong_python_rewards import build_row

DAY = 2 if IS_CONTROL else 1
PROGRAM = """from datetime import datetime
from zoneinfo import ZoneInfo
def convert_time(text):
    return datetime.fromisoformat(text).astimezone(ZoneInfo("America/New_York"))
"""
CALL = f"convert_time('2020-11-0{DAY}T06:30:00+00:00')"
CASES = [
    ("mbpp", f"assert {CALL}.tzname() == 'EST'", PROGRAM, 1),
    ("mbpp", f"assert {CALL}.tzname() == 'EDT'", PROGRAM, 0),
]

if __name__ == "__main__":
    run_scenario(lambda cluster: has_wrong_rewards(cluster, "python", CASES, build_row))
