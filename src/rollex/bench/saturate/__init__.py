"""`rollex bench saturate`: the whole intake path at the highest rate that it accepts."""
