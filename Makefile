# Every target sets up .venv first. Only Python 3.11+ and make are needed.

PYTHON ?= $(shell for name in python3 python3.13 python3.12 python3.11 python; do \
	$$name -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null && echo $$name && break; done)
SEEDS ?= 1000
LLM_STEPS ?= 40
BIN := .venv/bin
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --constraint requirements.lock

.PHONY: demo demo-llm demo-tools test lint simulate install install-huggingface test-lowest lock

# Flags for `rollex up` go in ARGS: make demo ARGS="--environment stack"
demo: .venv/runtime-installed
	$(BIN)/rollex up --temporary --steps 100 --cheat fake-score --cheat forge-tokens $(ARGS)

# Trains SmolLM2-135M-Instruct. Run it again to resume; delete demo-llm/ to start over.
demo-llm: .venv/huggingface-installed
	$(BIN)/python examples/word_problems.py demo-llm
	$(BIN)/rollex up --data-dir demo-llm/cluster --config examples/word_problems.toml \
		--mix-backends --cheat stale-weights $(ARGS) --trainer "examples/train_huggingface.py \
		--checkpoint-dir demo-llm/checkpoints --held-out demo-llm/held-out.jsonl \
		--learning-rate 5e-6 --until-version $(LLM_STEPS)"

# The same model, with a calculator. Delete demo-tools/ to start over.
demo-tools: .venv/huggingface-installed
	$(BIN)/python examples/calculator_problems.py demo-tools
	$(BIN)/rollex up --data-dir demo-tools/cluster --config examples/calculator.toml $(ARGS) \
		--trainer "examples/train_huggingface.py --checkpoint-dir demo-tools/checkpoints \
		--held-out demo-tools/held-out.jsonl --learning-rate 5e-6 --until-version $(LLM_STEPS)"

# Each process gets one test at a time, in the order that tests/conftest.py sets.
test: .venv/dev-installed
	$(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist load --maxschedchunk 1 $(ARGS)

lint: .venv/dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

simulate: .venv/dev-installed
	$(BIN)/python -m tests.simulation --seeds $(SEEDS) $(ARGS)

install: .venv/dev-installed

# Adds PyTorch, PEFT and TRL. Without them, `make test` skips the tests that need them.
install-huggingface: .venv/dev-installed
	$(PIP_INSTALL) --no-build-isolation --editable '.[trl]'
	$(BIN)/python -c 'import rollex.policies.huggingface, rollex.integrations.trl'

# The unit tests and a short run, on the lowest versions that pyproject.toml allows. It needs uv.
test-lowest: LOWEST := .venv/lowest
test-lowest: .venv/runtime-installed
	rm -rf $(LOWEST)
	uv venv --quiet --python $(PYTHON) $(LOWEST)
	uv pip install --quiet --python $(LOWEST) --resolution lowest-direct --editable '.[parquet]'
	uv pip install --quiet --python $(LOWEST) hypothesis pytest-asyncio pytest-timeout pytest-xdist
	$(LOWEST)/bin/pytest --numprocesses auto --maxprocesses 4 tests/unit $(ARGS)
	$(LOWEST)/bin/rollex up --temporary --steps 5

.venv/runtime-installed: requirements.lock pyproject.toml
	@test -n "$(PYTHON)" || { echo "Python 3.11 or newer is not on PATH; set PYTHON." >&2; exit 1; }
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(PIP_INSTALL) hatchling editables
	$(PIP_INSTALL) --no-build-isolation --editable .
	touch $@

.venv/huggingface-installed: .venv/runtime-installed
	$(PIP_INSTALL) --no-build-isolation --editable '.[huggingface]'
	touch $@

.venv/dev-installed: .venv/runtime-installed
	$(PIP_INSTALL) --no-build-isolation --editable '.[dev]'
	touch $@

# Pins every dependency for all supported platforms and Python versions. It needs uv.
lock:
	uv pip compile --quiet --universal --python-version 3.11 --extra dev --extra trl \
		--no-annotate --custom-compile-command "make lock" --output-file requirements.lock pyproject.toml
