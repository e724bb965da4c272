# `make test` failed without PyTorch

**Found by** an independent model tester, in a fresh clone.

**How it showed.** test_huggingface_architectures.py and test_huggingface_texts.py raised `ImportError` during collection.

**Cause.** Both import from test_huggingface.py. pytest had already skipped that module, and it stayed in `sys.modules` without its functions.

**Fix.** Both call `pytest.importorskip` before the import.

**Test.** `make install`, then `.venv/bin/pytest --collect-only`, in a fresh clone. CI installs PyTorch, so it does not cover this.
