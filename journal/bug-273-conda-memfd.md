# On conda-forge's Python, the sandbox failed every case and weights went to /dev/shm

**Found by** an independent model tester who followed the newcomer's guides.

**How it showed.** `module 'fcntl' has no attribute 'F_SEAL_WRITE'` for each case, after the self-test had passed. A container's worker hung on a full /dev/shm, and each kill leaked the model.

**Cause.** A Python that is built for an old C library lacks `os.memfd_create` and the names of the seals. The weights' cache took that for macOS, and the self-test ran only one of the two harnesses.

**Fix.** `memory_files.py` calls the C library's function, for both users. The self-test runs both harnesses.

**Tests.** `test_shared_buffer_is_visible_through_its_handle_until_it_is_dropped` removes the function. The sandbox's tests were run on conda-forge's 3.12 and 3.15; CI has no such build.
