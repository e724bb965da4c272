"""Environments: problems and their scorers, loaded by entry point."""

import inspect
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from rollex.environments.interface import Environment, Score, StreamingEnvironment
from rollex.environments.tools import check_tool_options
from rollex.plugins import check_option_types, load_plugin
from rollex.protocol.run import MIX_ENVIRONMENT_NAME, PluginSpec, Problem

# Takes a problem, a completion, and a function that returns the completion's final text.
Scorer = Callable[[Problem, str, Callable[[], str]], Score]


def load_environment(spec: PluginSpec) -> Environment:
    """Construct the environment that `spec` names, or raise `PluginError`."""
    environment: Environment = load_plugin("rollex.environments", spec)
    return environment


def check_environment_options(spec: PluginSpec) -> None:
    """Raise `PluginError` if an option of a new `spec`, or of one of its sets, has another type."""
    if spec.name != MIX_ENVIRONMENT_NAME:
        check_option_types("rollex.environments", spec)
        return
    # The mix's constructor reports a malformed set.
    for entry in spec.options.values():
        match entry:
            case {"name": str(name), "options": dict(options)}:
                check_environment_options(PluginSpec(name, options))


def iterate_problems(environment: Environment) -> Iterable[Problem]:
    if isinstance(environment, StreamingEnvironment):
        return environment.iterate_problems()
    return environment.load_problems()


def iterate_new_problems(spec: PluginSpec) -> Iterator[Problem]:
    """Yield the problems of a `spec` that no run has yet, after the checks of its options."""
    check_environment_options(spec)
    for problem in iterate_problems(load_environment(spec)):
        if problem.tool is not None:
            check_tool_options(problem.tool)
        yield problem


def bind_scorer(environment: Environment) -> Scorer:
    """Return a scorer that computes `final_text` only if the environment has that parameter."""
    takes_final_text = "final_text" in inspect.signature(environment.score_completion).parameters
    has_true_score = getattr(environment, "has_true_score", environment.is_deterministic)

    def score_completion(problem: Problem, completion: str, get_text: Callable[[], str]) -> Score:
        keywords = {"final_text": get_text()} if takes_final_text else {}
        score = environment.score_completion(problem, completion, **keywords)
        if not has_true_score:
            score = replace(score, has_true_value=False)
        return score if environment.is_deterministic else replace(score, is_reproducible=False)

    return score_completion
