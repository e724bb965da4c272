"""`python -m rollex`, which is how a supervisor starts its children."""

from rollex.cli.main import main

if __name__ == "__main__":
    main()
