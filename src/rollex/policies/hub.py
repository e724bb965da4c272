"""Settings of the Hugging Face Hub's client."""

# The client raises `OverflowError` with an `HF_HUB_ETAG_TIMEOUT` above 2**31 milliseconds.
_MAX_ETAG_TIMEOUT_S = 86_400


def limit_etag_timeout() -> None:
    """The variable overrides every call's `etag_timeout`, also in a trainer's `from_pretrained`."""
    from huggingface_hub import constants

    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, _MAX_ETAG_TIMEOUT_S)
