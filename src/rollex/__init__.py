"""rollex: a rollout exchange between untrusted volunteers and one learner.

The names here, and the modules that the documentation names, are the public API. Each is imported
on first use, so that a plug-in on a volunteer's machine does not load the learner's dependencies.
"""

from importlib import import_module
from typing import TYPE_CHECKING

_NAMES_BY_MODULE = {
    "rollex.cluster.exit_codes": ["exit_on_error"],
    "rollex.cluster.trainer": ["connect_learner", "connect_learner_sync"],
    "rollex.environments.interface": ["Environment", "Score", "ScoreStatus"],
    "rollex.environments.tools": ["Tool"],
    "rollex.learner.batches": [
        "Batch",
        "Claim",
        "ExternalCheckpoint",
        "Rank",
        "ResumePoint",
        "TrainerState",
        "TrainingSample",
        "TrainingSequence",
    ],
    "rollex.learner.checkpoints": [
        "create_checkpoint_path",
        "delete_checkpoints",
        "finish_checkpoint",
        "verify_checkpoint",
    ],
    "rollex.learner.client": ["LearnerClient"],
    "rollex.learner.importance": ["compute_importance_weights"],
    "rollex.learner.screen": ["create_screen"],
    "rollex.learner.synchronous": ["SyncLearnerClient"],
    "rollex.policies.interface": ["Agreement", "Comparison", "GenerationRequest", "Policy"],
    "rollex.protocol.batches": ["SampleRecord"],
    "rollex.protocol.blobs": ["compute_digest"],
    "rollex.protocol.errors": [
        "ConfigError",
        "CorruptDataError",
        "Reason",
        "RefusedError",
        "RollexError",
        "UnavailableError",
    ],
    "rollex.protocol.manifests": ["Weights"],
    "rollex.protocol.payloads": ["FinishReason", "Generation"],
    "rollex.protocol.rewards": ["Baseline"],
    "rollex.protocol.run": ["PluginSpec", "Problem", "SamplingParameters"],
    "rollex.protocol.settings": ["RunSettings"],
}
_MODULES_BY_NAME = {name: module for module, names in _NAMES_BY_MODULE.items() for name in names}

if TYPE_CHECKING:
    from rollex.cluster.exit_codes import exit_on_error as exit_on_error
    from rollex.cluster.trainer import connect_learner as connect_learner
    from rollex.cluster.trainer import connect_learner_sync as connect_learner_sync
    from rollex.environments.interface import Environment as Environment
    from rollex.environments.interface import Score as Score
    from rollex.environments.interface import ScoreStatus as ScoreStatus
    from rollex.environments.tools import Tool as Tool
    from rollex.learner.batches import Batch as Batch
    from rollex.learner.batches import Claim as Claim
    from rollex.learner.batches import ExternalCheckpoint as ExternalCheckpoint
    from rollex.learner.batches import Rank as Rank
    from rollex.learner.batches import ResumePoint as ResumePoint
    from rollex.learner.batches import TrainerState as TrainerState
    from rollex.learner.batches import TrainingSample as TrainingSample
    from rollex.learner.batches import TrainingSequence as TrainingSequence
    from rollex.learner.checkpoints import create_checkpoint_path as create_checkpoint_path
    from rollex.learner.checkpoints import delete_checkpoints as delete_checkpoints
    from rollex.learner.checkpoints import finish_checkpoint as finish_checkpoint
    from rollex.learner.checkpoints import verify_checkpoint as verify_checkpoint
    from rollex.learner.client import LearnerClient as LearnerClient
    from rollex.learner.importance import compute_importance_weights as compute_importance_weights
    from rollex.learner.screen import create_screen as create_screen
    from rollex.learner.synchronous import SyncLearnerClient as SyncLearnerClient
    from rollex.policies.interface import Agreement as Agreement
    from rollex.policies.interface import Comparison as Comparison
    from rollex.policies.interface import GenerationRequest as GenerationRequest
    from rollex.policies.interface import Policy as Policy
    from rollex.protocol.batches import SampleRecord as SampleRecord
    from rollex.protocol.blobs import compute_digest as compute_digest
    from rollex.protocol.errors import ConfigError as ConfigError
    from rollex.protocol.errors import CorruptDataError as CorruptDataError
    from rollex.protocol.errors import Reason as Reason
    from rollex.protocol.errors import RefusedError as RefusedError
    from rollex.protocol.errors import RollexError as RollexError
    from rollex.protocol.errors import UnavailableError as UnavailableError
    from rollex.protocol.manifests import Weights as Weights
    from rollex.protocol.payloads import FinishReason as FinishReason
    from rollex.protocol.payloads import Generation as Generation
    from rollex.protocol.rewards import Baseline as Baseline
    from rollex.protocol.run import PluginSpec as PluginSpec
    from rollex.protocol.run import Problem as Problem
    from rollex.protocol.run import SamplingParameters as SamplingParameters
    from rollex.protocol.settings import RunSettings as RunSettings
else:
    __all__ = sorted(_MODULES_BY_NAME)

    def __getattr__(name: str) -> object:
        if name not in _MODULES_BY_NAME:
            raise AttributeError(f"module 'rollex' has no attribute {name!r}")
        return getattr(import_module(_MODULES_BY_NAME[name]), name)

    def __dir__() -> list[str]:
        return __all__
