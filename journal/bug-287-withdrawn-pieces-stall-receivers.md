# One peer that sent no bytes stopped all of its receivers

**Found by** an independent model tester of weight delivery.

**How it showed.** A new key withdrew each chosen piece and offered it again in the same write. Four workers installed no version for 60 s, beside an idle gateway and two honest uploaders.

**Cause.** A withdrawal reopened the piece, and the next offer reserved it with a new timer before any other source could answer. The gateway judges links only when a download ends.

**Fix.** A source that withdraws twice gets no other piece of that transfer, and is asked for none. It then costs at most twice what a stalled source costs. The download ends, so the
gateway replaces the idle link.

The first version allowed no withdrawal, and broke the test of an honest source that drops a file and gets it again. A source whose piece is only overdue is not excluded. It can take another only after it has delivered that one, and slow honest uplinks are often overdue.

**Cost.** None measured.

**Test.** tests/unit/weights/test_downloader.py.
