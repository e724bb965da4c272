"""A Hub that accepts connections and never answers stops a worker whose model files are cached.

The worker's engines are killed once, and their successors wait for the Hub. With --verifier, the
verifier's process is killed instead. With --control, the Hub answers 503. It needs the
`huggingface` extra, and downloads nothing.
"""

import asyncio
import hashlib
import json
import os
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
from worker_harness import HOST, IS_CONTROL, poll_until, run_scenario, wait_until

MODEL, COMMIT = "example/model", "a" * 40
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 90))
CONFIG = {"model_type": "gpt2", "vocab_size": 2, "n_embd": 8, "n_head": 1, "n_layer": 1}
TOKENIZER = {
    "version": "1.0",
    "added_tokens": [],
    "model": {"type": "WordLevel", "vocab": {"a": 0, "b": 1}, "unk_token": "a"},
}
FILES = {
    "config.json": json.dumps(CONFIG).encode(),
    "tokenizer.json": json.dumps(TOKENIZER).encode(),
}
outage = threading.Event()


class HubHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if outage.is_set():
            time.sleep(0 if IS_CONTROL else 3600)
            return self.send_error(503)
        if "/resolve/" in self.path:
            body = FILES[self.path.rpartition("/")[2]]
        elif "/tree/" in self.path:
            entries = [
                {"type": "file", "path": name, "size": len(data), "oid": COMMIT}
                for name, data in FILES.items()
            ]
            body = json.dumps(entries).encode()
        else:
            body = json.dumps({"id": MODEL, "sha": COMMIT}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", hashlib.sha256(body).hexdigest())
        self.send_header("X-Repo-Commit", COMMIT)
        self.end_headers()
        return self.wfile.write(body * (self.command == "GET"))

    def do_HEAD(self):
        self.do_GET()

    def log_message(self, *_arguments):
        pass


def check_scenario(cluster):
    server = ThreadingHTTPServer((HOST, cluster.base_port + 49), HubHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ["HF_ENDPOINT"] = f"http://{HOST}:{server.server_port}"
    os.environ["HF_HOME"] = str(cluster.directory / "hub")
    os.environ["HF_HUB_ETAG_TIMEOUT"] = "10"
    cluster.start_servers(
        {
            "run.policy": {"name": "huggingface", "options": {"model": MODEL}},
            "run.environment": {"name": "arithmetic"},
            "run.sampling": {"max_tokens": 8},
            "run.min_batch_samples": 8,
            "run.max_batch_samples": 8,
        }
    )
    cluster.start_process("trainer", [sys.executable, __file__, "--trainer"])
    cluster.start_worker("worker", "--invite", cluster.create_invite(), "--cores", 1, "--dedicated")
    wait_until(lambda: cluster.get_published_version() > 10, "version 11")
    outage.set()
    name = "verifier-0" if "--verifier" in sys.argv else "worker"
    for child in psutil.Process(cluster.processes[name].pid).children():
        child.kill()
    target_version = cluster.get_published_version() + 15
    has_resumed = poll_until(lambda: cluster.get_published_version() > target_version, TIMEOUT_S)
    print(f"version {cluster.get_published_version()}; expected over {target_version}")
    print(f"the worker's activity is {cluster.read_worker_status('worker')['activity']!r}")
    return not has_resumed


async def run_trainer():
    from rollex import TrainerState, connect_learner
    from rollex.policies.huggingface import HuggingFacePolicy, export_weights

    state = TrainerState(export_weights(HuggingFacePolicy(MODEL).files.create_model()), b"x")
    async with connect_learner("operator.toml") as client:
        await client.open_session(lambda: state)
        while True:
            async for _ in client.stream_batches():
                await asyncio.sleep(0.5)
            print("version", await client.publish_version(state), flush=True)


if "--trainer" in sys.argv:
    asyncio.run(run_trainer())
else:
    run_scenario(check_scenario)
