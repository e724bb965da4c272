# A transformer that is bit-exact everywhere

## Problem

A ban rests on re-execution, so an honest worker and a verifier must compute the same bytes. The
prototype measurements that preceded this code showed that float32 does not: 99.6% of samples had
other log-probabilities under another batch size, BLAS kernel or teacher forcing, 74% with two
threads, and one sample in 500,000 had another token. At 1.2 million samples an hour that is an honest
ban every few hours even if only tokens are compared.

## Options

| Option | Result |
|---|---|
| float32 with a tolerance | Needs a doubtful band, inside which a forger is free. It is left to policies that have no choice |
| int64 matrices | Exact, but NumPy has no BLAS for integers. It is the reference in the tests |
| Integers carried in float32, with integer division (the prototype) | Exact. 1,482 samples/s decoding at batch 256, 2,250 verifying (prototype's figures) |
| The same, with IEEE element-wise operations in place of integer division | Exact. 2,604 decoding, 4,825 verifying. **Chosen** |

The prototype ran on a shared host at another time, so its figures and these are not a controlled
comparison.

The prototype treated every operation as a risk, and used integer square roots and divisions. Only
*sums* are a risk, because their order varies. A single multiplication, division or square root has
one correctly rounded result, and NumPy never fuses two calls. So normalization is one multiplication
by a per-row scale, and the shifts are folded into the weight matrices as powers of two.

Two layout choices went in at the same time, and I did not time them separately: attention scores
have the key position as their first axis, and verification runs 16 rows at a time.

## Verification needs no second definition of a valid sample

My first plan was a list of rules: too long, an end token in the middle, no end token, a token outside
the vocabulary. Instead the verifier teacher-forces the claimed tokens, predicts one step past them,
cuts the predictions with the function that decoding uses, and compares. Up to the first mismatch the
claimed prefix is the true one, so that position is always what decoding would give. A property test
checks this on arbitrary token lists.

## Evidence

150 requests on three sets of weights, one with every weight at -128, give the same digest at batch
sizes 1, 7, 64 and 150, with 1, 2 and 4 threads, on five OpenBLAS kernels, and with NumPy's SIMD dispatch
off. The logits equal those of an int64 implementation. No table entry is within 1,000 units in the
last place of a rounding boundary, so the math library cannot matter. This code has not run on ARM,
MKL or Accelerate; the fingerprint turns such a machine away at enrollment if it differs.
