"""A regular package, because pyarrow 17 installs one that would hide a namespace package."""
