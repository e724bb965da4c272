"""An outage of the Hub ends a worker whose cache has only some of the model's files.

Another program has downloaded `config.json` alone. With --outdated, the cache has all files, of an
earlier commit. With --control, it is empty. The script needs the `huggingface` extra, and downloads
nothing.
"""

import asyncio
import hashlib
import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from worker_harness import HOST, IS_CONTROL, poll_until, run_scenario, wait_until

MODEL = "example/model"
IS_OUTDATED = "--outdated" in sys.argv
OUTAGE_S = 30
CONFIG = {"model_type": "gpt2", "vocab_size": 2, "n_embd": 8, "n_head": 1, "n_layer": 1}
TOKENIZER = {
    "version": "1.0",
    "added_tokens": [],
    "model": {"type": "WordLevel", "vocab": {"a": 0, "b": 1}, "unk_token": "a"},
}
files = {
    "config.json": json.dumps(CONFIG).encode(),
    "tokenizer.json": json.dumps(TOKENIZER).encode(),
}
outage = threading.Event()


class HubHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if outage.is_set():
            return self.send_error(503)
        commit = hashlib.sha256(files["config.json"]).hexdigest()[:40]
        if "/resolve/" in self.path:
            body = files[self.path.rpartition("/")[2]]
        elif "/tree/" in self.path:
            entries = [
                {"type": "file", "path": name, "size": len(data), "oid": commit}
                for name, data in files.items()
            ]
            body = json.dumps(entries).encode()
        else:
            body = json.dumps({"id": MODEL, "sha": commit}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", hashlib.sha256(body).hexdigest())
        self.send_header("X-Repo-Commit", commit)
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
    os.environ["HF_HUB_ETAG_TIMEOUT"] = "10"
    os.environ["HF_HOME"] = worker_cache = str(cluster.directory / "worker-cache")
    if not IS_CONTROL:
        call = "snapshot_download(name)" if IS_OUTDATED else "hf_hub_download(name, 'config.json')"
        program = f"from huggingface_hub import *; name = {MODEL!r}; {call}"
        subprocess.run([sys.executable, "-c", program], check=True, capture_output=True)
    if IS_OUTDATED:
        files["config.json"] = json.dumps(CONFIG | {"n_positions": 512}).encode()
    os.environ["HF_HOME"] = str(cluster.directory / "operator-cache")
    cluster.start_servers(
        {
            "run.policy": {"name": "huggingface", "options": {"model": MODEL}},
            "run.environment": {"name": "arithmetic"},
            "run.sampling": {"max_tokens": 8},
        }
    )
    cluster.start_process("trainer", [sys.executable, __file__, "--trainer"])
    invite = cluster.create_invite()
    wait_until(lambda: cluster.get_published_version() == 0, "version 0")
    outage.set()
    os.environ["HF_HOME"] = worker_cache
    worker = cluster.start_worker("worker", "--invite", invite, "--cores", 1, "--dedicated")
    poll_until(lambda: worker.poll() is not None, OUTAGE_S)
    outage.clear()
    wait_until(
        lambda: worker.poll() is not None or cluster.get_accepted_count("worker"), "a sample"
    )
    print(f"the worker's exit code is {worker.poll()}; expected None")
    print(cluster.read_log("worker").splitlines()[-1])
    return worker.poll() is not None


async def run_trainer():
    from rollex import TrainerState, connect_learner
    from rollex.policies.huggingface import HuggingFacePolicy, export_weights

    state = TrainerState(export_weights(HuggingFacePolicy(MODEL).files.create_model()), b"x")
    async with connect_learner("operator.toml") as client:
        await client.open_session(lambda: state)
        print("version 0", flush=True)
        async for _ in client.stream_batches():
            pass


if "--trainer" in sys.argv:
    asyncio.run(run_trainer())
else:
    run_scenario(check_scenario)
