"""Named limits of the worker protocol and of ledger commands."""

from typing import Annotated

from msgspec import Meta

MAX_TOKENS_PER_SAMPLE = 131_072
MAX_OBSERVATION_COUNT = 48
# The header takes up to 36 bytes, each of `MAX_LAG` + 1 segments up to 15, and each observation up
# to 8 more than its tokens' share.
MAX_PAYLOAD_BYTES = 8 * MAX_TOKENS_PER_SAMPLE + 1024
MAX_MESSAGE_BYTES = MAX_PAYLOAD_BYTES + 256
# The largest `Hello` has about 10,000 bytes. The rest is for pings during a ledger outage.
MAX_BYTES_BEFORE_WELCOME = 32 * 1024
# A verifier keeps a check to itself for this long after its assignment or its last renewal.
CHECK_LEASE_MS = 3_000
# Scores that differ by no more than this agree.
SCORE_TOLERANCE = 1e-6
# Keeps sums of squared rewards finite.
MAX_ABSOLUTE_SCORE = 1e6

# The largest `run.max_lag`.
MAX_LAG = 32
MAX_LEASES_PER_SESSION = 1024
MAX_SEGMENTS_PER_DEMAND = 2048
MAX_SESSIONS_PER_WORKER = 4
# Bounds the time that one log entry holds the state machine.
MAX_SAMPLES_PER_COMMAND = 2048
# Verifiers split their work into commands of this size, which take 1 to 2 ms.
SAMPLES_PER_SHORT_COMMAND = 128
SAMPLES_PER_ARCHIVE_PAGE = 2048
DEFAULT_WORKER_NAME = "volunteer"
MAX_NAME_LENGTH = 100
MAX_BAN_DETAIL_LENGTH = 1000
MAX_KEPT_BACKUP_COUNT = 10_000
MAX_RELEASE_DETAIL_LENGTH = 200
# The rest of `disk_limit_mb` is for the log, snapshots and garbage that awaits collection.
BLOB_SHARE_OF_DISK = 0.8

HEARTBEAT_INTERVAL_S = 8.0
# A gateway reports a session to the ledger after this much silence.
MISSED_HEARTBEAT_S = 1.5 * HEARTBEAT_INTERVAL_S
# A gateway process that watches a session sends an operation at least this often.
GATEWAY_RENEWAL_INTERVAL_S = 1.0
# The ledger reopens the tasks of a session that was silent for this long.
SESSION_TIMEOUT_S = 30.0

Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
PublicKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
Salt = Annotated[bytes, Meta(min_length=16, max_length=16)]
Natural = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
DownloadToken = Annotated[str, Meta(max_length=64)]


MAX_RANK_COUNT = 4096


MAX_METRICS = 64
# For an invite without `max_uses`. Each machine is a permanent record in the ledger's memory.
DEFAULT_MAX_INVITE_USES = 200_000
MAX_LEARNER_ERROR_LENGTH = 500
# Health fails for this long after a sample was rejected because no store had its payload.
LOST_PAYLOAD_REPORT_MS = 3_600_000
# The detail of a verifier's error on such a sample.
NO_PAYLOAD_DETAIL = "no payload"
