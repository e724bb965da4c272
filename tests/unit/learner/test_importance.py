import numpy as np
import pytest

from rollex import compute_importance_weights

TRAINER = np.log([0.5, 0.1, 0.9, 0.3])
SAMPLED = np.log([0.4, 0.4, 0.1, 1e-300]).astype(np.float32)
SAMPLED.flags.writeable = False


def test_ratios_are_truncated_only_from_above():
    assert compute_importance_weights(TRAINER, SAMPLED) == pytest.approx([1.25, 0.25, 2, 2])
    assert compute_importance_weights(TRAINER, SAMPLED, 10) == pytest.approx([1.25, 0.25, 9, 10])


def test_weighted_samples_of_another_policy_give_the_gradient_of_the_trainer():
    torch = pytest.importorskip("torch")
    logits = torch.tensor([0.3, -0.2, 0.1], requires_grad=True)
    rewards, sampled = torch.tensor([1.0, 0.0, -2.0]), torch.tensor([0.3, 0.4, 0.3])
    [expected] = torch.autograd.grad(logits.softmax(0) @ rewards, logits)
    current = logits.log_softmax(0)
    weights = compute_importance_weights(current, sampled.log())
    [actual] = torch.autograd.grad(sampled @ (weights * rewards * current), logits)
    torch.testing.assert_close(actual, expected)


@pytest.mark.filterwarnings("error")
def test_bfloat16_tensor_and_read_only_array_give_float32():
    torch = pytest.importorskip("torch")
    weights = compute_importance_weights(torch.tensor(TRAINER).bfloat16(), SAMPLED)
    assert weights.dtype == torch.float32
    assert weights.tolist() == pytest.approx([1.25, 0.25, 2, 2], rel=0.01)


def test_shapes_that_would_broadcast_are_refused():
    with pytest.raises(ValueError, match=r"shape \(4, 1\)"):
        compute_importance_weights(TRAINER[:, None], SAMPLED)


@pytest.mark.parametrize("max_weight", [0.5, float("nan")])
def test_max_weight_below_one_is_refused(max_weight):
    with pytest.raises(ValueError, match="max_weight"):
        compute_importance_weights(TRAINER, SAMPLED, max_weight)
