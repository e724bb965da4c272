"""`rollex bench fanout`: one file to many receivers over rate-limited links, by each method."""
