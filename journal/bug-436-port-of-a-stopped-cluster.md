# `prepare-upgrade` failed if another program had a stopped cluster's port

**Found by** a test that failed once beside other tests.

**How it showed.** For a stopped directory of `rollex up`, the command exited with "frame has 1347703880 bytes", which is `HTTP` read as a length.

**Cause.** It asked the saved ports whether the cluster was running, and `rollex up` chooses those among the system's ephemeral ones.

**Fix.** If the ports refuse the command and nothing holds the directory's lock, the cluster is stopped.

**Cost.** None.

**Test.** `test_stopped_local_directory_is_prepared_while_another_program_has_its_port`.
