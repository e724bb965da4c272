"""NATS JetStream on three separate machines, to compare with one cell of `bench saturate --hosts`.

On each of the three:  python -m benchmarks.jetstream A B C --serve INDEX --directory DIRECTORY
On a fourth:           python -m benchmarks.jetstream A B C
"""

import argparse
import logging
import os
from pathlib import Path

from rollex.bench.saturate.jetstream import find_best_trial, write_server_config
from rollex.runtime import run_event_loop

CLIENT_PORT = 4222
ROUTE_PORT = 6222


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("hosts", nargs=3)
    parser.add_argument("--serve", type=int, metavar="INDEX", help="run nats-server, from PATH")
    parser.add_argument("--directory", type=Path, default=Path())
    parser.add_argument("--trial-duration-s", type=float, default=15.0)
    arguments = parser.parse_args()
    clients = [f"{host}:{CLIENT_PORT}" for host in arguments.hosts]
    if arguments.serve is not None:
        routes = [f"{host}:{ROUTE_PORT}" for host in arguments.hosts]
        path = write_server_config(arguments.directory, arguments.serve, clients, routes)
        os.execlp("nats-server", "nats-server", "--config", path)
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    urls = [f"nats://{address}" for address in clients]
    print("best:", run_event_loop(find_best_trial(urls, [], arguments.trial_duration_s)))


if __name__ == "__main__":
    main()
