"""Up to 0.6.0, the `huggingface` policy did not use `AutoTokenizer`."""

from rollex.exchange.migration.records import Record


def keep_plain_tokenizer(state: Record) -> None:
    """Other prompt tokens would fail the audits of stored samples, and the run's fingerprint."""
    for owner in (state.cell, state.root):
        for holder in (owner.settings, *([owner.run.description] if owner.run else [])):
            if holder.policy.name == "huggingface":
                holder.policy.options["use_auto_tokenizer"] = False
