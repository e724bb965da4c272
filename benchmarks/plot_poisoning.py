"""Plot the poisoning experiment. It needs matplotlib.

rollex bench forgery --experiment poisoning --json \
    | python benchmarks/plot_poisoning.py docs/images/poisoning.png
"""

import json
import sys

from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

STYLES = {
    "all_honest": ("all workers honest", "tab:gray"),
    "verification_on": ("20% poisoning, verification on", "tab:blue"),
    "verification_off": ("20% poisoning, rescoring only", "tab:red"),
}


def plot_accuracies(arms: dict, output_path: str) -> None:
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    for name, (label, color) in STYLES.items():
        for index, accuracies in enumerate(arms[name]["accuracies"]):
            steps, values = list(map(int, accuracies)), list(accuracies.values())
            axes.plot(steps, values, color=color, label=None if index else label)
    axes.set(xlabel="learner step", ylabel="held-out accuracy, one line per seed")
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    axes.legend(frameon=False)
    figure.savefig(output_path, dpi=110)


if __name__ == "__main__":
    plot_accuracies(json.loads(sys.stdin.readlines()[-1])["poisoning"], sys.argv[1])
