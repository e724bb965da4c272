# `rollex health` failed with a certificate that has only a common name

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a healthy host, the check on loopback said "certificate is not valid for '127.0.0.1'", so the documented rolling restart would not proceed.

**Cause.** The fix of bug 68 took the expected name only from the subject alternative names.

**Fix.** Without those, it takes the common name, as OpenSSL does. The first fix missed a certificate whose only alternative name is an email address or a URI,
which another independent model tester found (`test_health_check_expects_the_common_name_if_no_alternative_name_is_a_host`).

**Also found.** A relay reads its own certificate only at its start. No document promised otherwise, and docs/internals/weights.md now says so.

**Test.** `test_health_check_on_loopback_expects_the_name_of_its_own_host`.
