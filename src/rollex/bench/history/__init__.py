"""The recorded history of a run: what clients sent and received."""
