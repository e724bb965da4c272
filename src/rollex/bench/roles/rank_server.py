"""Starts ranks for rank 0 on each of the learner's other nodes."""

import contextlib
import multiprocessing
from multiprocessing.connection import Listener
from pathlib import Path

from rollex.bench.roles.ranks import Launch, load_learner_secret, receive_message, start_rank
from rollex.bench.workload.schema import Workload
from rollex.cluster.config.schema import Config
from rollex.learner.batches import Rank


def run_rank_server(config: Config, workload: Workload, history_directory: Path, port: int) -> None:
    """Each connection gets a process, which ends when it is fenced or the connection closes."""
    with Listener((config.listen_host, port), authkey=load_learner_secret(config)) as listener:
        while True:
            with (
                contextlib.suppress(multiprocessing.AuthenticationError, EOFError, ConnectionError),
                listener.accept() as connection,
            ):
                incarnation, rank = receive_message(connection, tuple[int, Rank])
                launch = Launch(config, workload, history_directory, incarnation)
                start_rank(launch, rank, connection)
