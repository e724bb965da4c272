"""Reads the formulas and the labeled choices of a prompt."""

import re
from functools import lru_cache

from rollex.environments.math_problems.latex import FUNCTION_NAME
from rollex.environments.math_problems.notation import WORD, remove_formatting

_MAX_FORMULA_LENGTH = 300
_DELIMITED_FORMULA = re.compile(r"(?s)(?<!\\)\$+([^$]+)\$+|\\\((.+?)\\\)|\\\[(.+?)\\\]")
_PROSE = re.compile(
    rf"(?<![\\a-zA-Z])(?!(?:{FUNCTION_NAME}|sqrt|pi|[xyz]{{2}})(?![a-z]))[a-zA-Z]{{2,}}"
    r"|[?$\n]|[.,:;](?!\S)(?![^()]*\))"
)
_FUNCTION_VALUE = re.compile(r"(?<![\\a-zA-Z])([a-zA-Z]|\\(?:var)?phi|\\sigma|\\tau)\([a-z]\)")
_LABELED_VALUE = re.compile(r"\(? ?(?P<label>[A-Z]) ?[).:] ?(?P<value>.+)")
_CHOICE_LABEL = re.compile(
    r"(?:\\[a-z]+ ?\{ ?\(?|(?<![^\s$])\(|^)([A-Z])(?:[).:][ \\]*\}|\)|[.:] )", re.MULTILINE
)
_ORDER_REQUEST = re.compile(
    r"""(?ix) \b(?: (?: (?:list|enter|write|give|express|arrange|order|put|sort|rank) \b
            [^.?!]{0,120}?
        # After "find", an order in a subordinate clause is a condition on each answer.
        | (?:find|determine|state|what\ are) \b (?: (?!\b(?:which|whose|where|when
            |if|with|having|is|are|be|not|written|arranged)\b|\bthat\ (?!order)) [^.?!] ){0,120}? )
        \b(?: in\ (?:[ia]n?[cs]\w+ing|de[cs]\w+ing|that|this)\ order
            | from\ (?:the\ )?(?:least|smallest|lowest|greatest|largest|highest)\ to )
    | (?:then|followed\ by)\ a\ comma,?\ (?:and|then|followed)
    | (?:find|list|write|give|what\ are)\ (?:out\ )?the\ (?:first|next)\ \w+\ terms
    | (?:find|give|state|what\ are) \b(?!\ (?:all|the\ possible)\b)
        # If one quantity is requested, "respectively" belongs to the given numbers.
        (?!\ the\ \w+(?<!s)\ (?:between|of|from)\b [^.?!]{0,120}? \b(?:with|if|whose)\b
            [^.?!]{0,120}? \d\$?,\ respectively)
        [^.?!]{0,120}? ,\ respectively(?=[.?]) )\b"""
)
_CLAUSE_START = re.compile(r"(?i)(?:^|[.?!:,\n]|\b(?:please|then|and))[\s$]*\Z")
# A request whose object is the ordered list itself or the working is no other question.
_OTHER_REQUEST = re.compile(
    r"""(?ix) \b(?:find|determine|compute|calculate|what|how\ (?:many|much))\b
    (?! \ that\b | (?:\ (?!(?:of|in|from|for|with|if)\b)\w+){0,3}
        \ (?:result|list|order|sequence|answer|they|them|step|you\ get)\b(?!') )"""
)
_ARTICLE = re.compile(r"\ba (?!and\b)(?=[a-z]{3})")
_OPERATION = re.compile(r"[\w{}\\]+(?: ?[-+*/^=<>] ?[-\w{}\\]+)+|\b\d+[a-zA-Z]\b")
# As in "y-intercept" and "x-axis".
_HYPHEN = re.compile(r"-(?=[a-z]{4})")
_HINT = re.compile(r"(?i)\bhint\b[^.?!]*")
_VALUE_ORDER = re.compile(r"(?i)ing order|st to\b")
_COMPARATIVE = re.compile(
    r"(?i)\b(?:(?:larg|small|great|less|bigg|high|low)e(?:r|st)|least|m(?:ax|in)(?:im\w+)?)\b"
)
_NAME_TUPLE = re.compile(r"\( ?([a-zA-Z](?: ?, ?[a-zA-Z])+) ?\)")
_ITEM_LABEL = re.compile(r"(?<![\\\w])[a-z]{4,}\b")
# Of three letters, only a few nouns and adjectives are labels. Most such words are function words.
_SHORT_ITEM_LABEL = re.compile(r"(?<![\\\w])(?:sum|age|gcd|lcm|max|min|old|new)\b")
_VALUE_DIRECTION = re.compile(
    r"""(?ix) \b(?: (?P<increasing> (?:increas|ascend)ing\ order | (?:least|smallest|lowest)\ to )
    | (?:decreas|descend)ing\ order | (?:greatest|largest|highest)\ to )"""
)
_REQUEST_VERB = re.compile(r"^(?:what are|\w+) ")
_REQUEST_CLAUSE = re.compile(
    r"(?i)\b(?:find|determine|compute|calculate|what|give|state|list|write|enter)\b(?=([^.?!]*))"
)
_TERM_REQUEST = re.compile(r"(?i)\bthe (?:first|next) \w+ terms\b")
_NEGATED_REQUEST = re.compile(
    r"""(?ix) \b(?:find|determine|what|which|how|state|give|list|identify)\b
    # A negation in a condition, or in an event whose probability is requested, excludes no value.
    (?: (?!\b(?:if(?!\ any\b)|(?<!the\ )(?<!a\ )(?:given|provided)|assuming|probability)\b)
         [^.?!] ){0,120}?
    (?: \b(?:not|cannot|never|excluded|undefined|impossible|restrict\w+) | n't )\b"""
)
_MISTAKE = re.compile(
    r"(?i)\b(?:wrong|incorrect|mistak|error|erroneous|false|invalid|untrue|except"
    r"|not (?:\w+ )?(?:correct|true|valid|right|hold|fit))"
)
_PROOF_REQUEST = re.compile(r"(?:[Pp]rove|[Ss]how) that\b")
_VALUE_REQUEST = re.compile(r"(?i)\b(?:find|determine|compute|calculate|what|how)\b")
_FORM_REQUEST = re.compile(
    r"""(?isx) \s*(expand|factor)(?:i[sz]e)?\b
    (?! \ the\ (?:numerator|denominator) | .*\bthe\ (?:\w+\ )?(?:coefficient|term)\b )"""
)
# After a number, a percent sign belongs to the problem's data.
_PERCENT_REQUEST = re.compile(r"(?i)(?<![\d\\])(?<!\d )(?:\bper ?cent|\\?%)")


@lru_cache(maxsize=256)
def list_formulas(prompt: str) -> tuple[str, ...]:
    """Return the delimited formulas and the runs of symbols in plain text, without formatting."""
    formulas: list[str] = []

    def remove_formula(match: re.Match[str]) -> str:
        # Two currency signs also enclose text.
        if WORD.search(formula := remove_formatting("".join(match.groups("")))):
            return match[0]
        formulas.append(formula)
        return "\n"

    plain_text = _DELIMITED_FORMULA.sub(remove_formula, prompt.replace("...", "…"))
    runs = (run for run in _PROSE.split(plain_text) if 0 < len(run.strip()) <= _MAX_FORMULA_LENGTH)
    formulas += map(remove_formatting, runs)
    texts = (each.strip(" .,?=") for each in formulas if len(each) <= _MAX_FORMULA_LENGTH)
    return tuple(dict.fromkeys(filter(None, texts)))


def is_variable(letter: str, prompt: str) -> bool:
    formulas = " ".join(map("".join, _DELIMITED_FORMULA.findall(prompt)))
    letter = re.escape(letter)
    return bool(re.search(rf"(?<![\\a-zA-Z'/]){letter}(?![a-zA-Z])", formulas)) and not re.search(
        rf"\\(?:text|mathrm) ?\{{[ ~]*{letter}\b", formulas
    )


@lru_cache(maxsize=256)
def list_function_names(prompt: str) -> frozenset[str]:
    """Return the names that `prompt` applies to a variable, and `f` unless it is a variable."""
    names = frozenset(_FUNCTION_VALUE.findall(prompt))
    return names if is_variable("f", prompt) and "f:" not in prompt else names | {"f"}


def is_percentage_requested(prompt: str) -> bool:
    return _PERCENT_REQUEST.search(prompt) is not None


def is_order_requested(prompt: str) -> bool:
    return _find_order_request(prompt) is not None


def _find_order_request(prompt: str) -> str | None:
    """Before a question, only an imperative counts, and only if the question asks for its list."""
    for match in _ORDER_REQUEST.finditer(prompt):
        is_imperative = _CLAUSE_START.search(prompt[: match.start()][-20:])
        later_request = _OTHER_REQUEST if is_imperative else _VALUE_REQUEST
        if not later_request.search(_HINT.sub("", prompt[match.end() :])):
            return match[0]
    return None


def sort_names(names: list[str], prompt: str) -> list[str] | None:
    """Return distinct names such as `a_2` in the requested order, or None if they give none.

    That is their order in the request for an order, or in the last request that lists them all,
    and otherwise that of their subscripts. An operand of a formula is not listed. The prompt's own
    names have no order if it asks to sort their values.
    """
    request, text = (
        re.sub(r"_\{(\d+)\}", r"_\1", each) for each in (_find_order_request(prompt) or "", prompt)
    )
    patterns = {x: re.compile(rf"(?<![\\a-zA-Z']){re.escape(x)}(?![\w(])") for x in names}
    if _VALUE_ORDER.search(request):
        if any(pattern.search(text) for pattern in patterns.values()):
            return None
    elif not _TERM_REQUEST.search(request):
        for clause in [request, *reversed(_REQUEST_CLAUSE.findall(_HINT.sub("", text)))]:
            clause = _OPERATION.sub("", _HYPHEN.sub(" ", _ARTICLE.sub("", clause)))
            offsets = {x: match.start() for x in names if (match := patterns[x].search(clause))}
            if len(offsets) == len(names):
                return sorted(names, key=offsets.__getitem__)
    parts = {name: re.split("[_(]", name.removesuffix(")")) for name in names}
    # In "the first and second smallest", the subscripts count as the request does.
    if _COMPARATIVE.search(request) and not ("first" in request or _VALUE_ORDER.search(request)):
        return None
    if len({(each[0], len(each)) for each in parts.values()}) > 1:
        return None
    return sorted(names, key=lambda name: int(parts[name][1]))


def find_tuple_order(names: list[str], prompt: str) -> list[str] | None:
    """Return `names` in the requested order, or else in that of every requested tuple of them."""
    if len(set(names)) < len(names):
        return None
    if is_order_requested(prompt):
        return sort_names(names, prompt)
    requests = " ".join(_REQUEST_CLAUSE.findall(prompt))
    tuples = {tuple(re.split(" ?, ?", each)) for each in _NAME_TUPLE.findall(requests)}
    orders = [list(each) for each in tuples if sorted(each) == sorted(names)]
    return orders[0] if len(orders) == 1 else None


def is_exclusion_requested(prompt: str) -> bool:
    """Whether the request itself has a negation, as in "What value can x not take?"."""
    return _NEGATED_REQUEST.search(prompt) is not None


def mentions_mistake(prompt: str) -> bool:
    """Then a correct answer may be called wrong, as for "Which step is incorrect?"."""
    return _MISTAKE.search(prompt) is not None


def list_item_labels(prompt: str) -> list[str]:
    """Return a distinct word for each item of "Find the length and the width, respectively"."""
    request, separator, _ = (_find_order_request(prompt) or "").lower().rpartition(", respectively")
    items = re.split(r",? and |, ", _REQUEST_VERB.sub("", request)) if separator else []
    words = [_ITEM_LABEL.findall(item) + _SHORT_ITEM_LABEL.findall(item) for item in items]
    labels = [
        next((word for word in own if sum(word in each for each in words) == 1), "")
        for own in words
    ]
    return labels if len(labels) > 1 and all(labels) else []


def find_order_sign(prompt: str) -> str:
    """Return the sign between the items if the prompt asks to sort their values, or ""."""
    matches = list(_VALUE_DIRECTION.finditer(_find_order_request(prompt) or ""))
    return "" if not matches else "<" if matches[-1]["increasing"] else ">"


def are_terms_requested(prompt: str) -> bool:
    return _TERM_REQUEST.search(_find_order_request(prompt) or "") is not None


def is_proof_requested(prompt: str) -> bool:
    return bool(_PROOF_REQUEST.search(prompt)) and not _VALUE_REQUEST.search(prompt)


def find_requested_form(prompt: str) -> str:
    """Return "expand" or "factor" if the prompt starts with that request for its result, or ""."""
    return match[1].lower() if (match := _FORM_REQUEST.match(prompt)) else ""


def split_label(text: str) -> tuple[str, str] | None:
    """Return `(C)` and `12` for `(C) 12`."""
    match = _LABELED_VALUE.fullmatch(text)
    return (f"({match['label']})", match["value"]) if match else None


def map_listed_choices(prompt: str) -> dict[str, str]:
    """Return the text that follows each label of `prompt`, by the label's letter."""
    _, *pieces = _CHOICE_LABEL.split(prompt)
    return dict(zip(pieces[::2], pieces[1::2], strict=True))


def split_listed_choice(text: str, prompt: str) -> tuple[str, str] | None:
    """Return the label and value of `text` if the prompt lists that choice."""
    if not (parts := split_label(text)):
        return None
    choices = map_listed_choices(prompt)
    choice = choices.get(parts[0][1], "").strip().partition("\n")[0]
    is_listed = len(choices) > 1 and remove_formatting(choice).rstrip(" ,;.") == parts[1]
    return parts if is_listed else None
